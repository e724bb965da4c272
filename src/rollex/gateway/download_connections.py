"""Bounds the download connections, which have a long idle timeout, that one worker keeps open."""

from collections.abc import Container

from aiohttp import web

from rollex.gateway.listener import mark_authenticated
from rollex.protocol.limits import MAX_SESSIONS_PER_WORKER
from rollex.weights.swarm.http_source import PATH_PREFIX
from rollex.weights.swarm.server import get_token
from rollex.weights.swarm.tokens import parse_worker_id

MAX_CONNECTIONS_PER_WORKER = 4 * MAX_SESSIONS_PER_WORKER


class DownloadConnections:
    def __init__(self) -> None:
        # By worker ID, oldest first.
        self._handlers: dict[int, list[web.RequestHandler]] = {}

    async def authenticate_download(
        self, request: web.Request, response: web.StreamResponse
    ) -> None:
        """Only a request with a valid download token gets this status on these paths."""
        is_download = response.status == web.HTTPOk.status_code and request.path.startswith(
            PATH_PREFIX
        )
        if is_download and mark_authenticated(request):
            self.add_connection(parse_worker_id(get_token(request)), request.protocol)

    def add_connection(self, worker_id: int, handler: web.RequestHandler) -> None:
        handlers = self._handlers.setdefault(worker_id, [])
        handlers.append(handler)
        if len(handlers) > MAX_CONNECTIONS_PER_WORKER:
            _close_when_idle(handlers.pop(0))

    def prune_connections(self, banned_worker_ids: Container[int]) -> None:
        """Forget the closed connections, and close those of banned workers."""
        for worker_id, handlers in list(self._handlers.items()):
            handlers[:] = [handler for handler in handlers if handler.transport is not None]
            while handlers and worker_id in banned_worker_ids:
                _close_when_idle(handlers.pop())
            if not handlers:
                del self._handlers[worker_id]


def _close_when_idle(handler: web.RequestHandler) -> None:
    """`close` ends a busy handler after its response, but leaves an idle one's socket open."""
    if handler._waiter is not None:
        handler.force_close()
    else:
        handler.close()
