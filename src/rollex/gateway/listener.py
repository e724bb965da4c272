"""Accepts new connections with the CPU time that established ones leave.

A handshake costs as much as several samples. Unlimited and in order of arrival, handshakes delay
established workers until they reconnect too, and each completes after its client's timeout
(journal/gateway-overload.md).
"""

import asyncio
import contextlib
import logging
import select
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from ssl import SSLContext

from aiohttp import web

from rollex.gateway.anonymous import DROPPED_CONNECTIONS, AnonymousConnection, AnonymousConnections
from rollex.gateway.fair_queue import FairQueue, compute_source
from rollex.gateway.handshake_threads import HandshakeThreads
from rollex.gateway.tls import TlsConnection
from rollex.runtime import run_with_restarts
from rollex.transport.http import DOWNLOAD_KEEPALIVE_TIMEOUT_S, LISTEN_BACKLOG, open_app_runner
from rollex.transport.listeners import create_listeners

logger = logging.getLogger(__name__)

# Each iteration of the event loop serves every established connection that has data. So one
# accept per this many iterations takes only the time that those leave, at any CPU speed.
ITERATIONS_PER_ACCEPT = 4
# A saturated event loop, whose iterations are long, still accepts one connection per interval.
MAX_ACCEPT_INTERVAL_S = 0.02
# The interval grows if those accepts would take more than this share of the time. Otherwise slow
# handshakes lengthen the iterations, which makes more accepts due.
MAX_FORCED_TIME_SHARE = 0.05
_COST_SMOOTHING = 0.125
# Applies separately to the connections that have sent data and to those that have not.
MAX_QUEUED_CONNECTIONS = 4096
SILENCE_TIMEOUT_S = 60.0
TCP_KEEPALIVE_S = 45
# Bounds the accepts that follow a stall of the process.
_MAX_ACCEPT_BATCH_SIZE = 8
_MAX_ACCEPTS_PER_ITERATION = 128
_ACCEPT_RETRY_DELAY_S = 1.0
# Only Linux has POLLRDHUP, which reports a peer's close that follows unread data.
_HANGUP_EVENTS = getattr(select, "POLLRDHUP", select.POLLHUP)
_ANONYMOUS_CONNECTIONS = web.AppKey("anonymous_connections", AnonymousConnections)

# A connection that waits in the queue, after its source.
_Turn = tuple[str, socket.socket | AnonymousConnection]


def mark_authenticated(request: web.Request) -> bool:
    """Read the connection of `request` without limits. Return whether it was anonymous."""
    if anonymous := _find_anonymous_connection(request):
        anonymous.remove_limit()
        # Keeps a router's mapping of an idle connection, and ends one whose client has vanished.
        with contextlib.suppress(AttributeError, OSError):
            connection = request.get_extra_info("socket")
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, TCP_KEEPALIVE_S)
    return anonymous is not None


def _find_anonymous_connection(request: web.Request) -> AnonymousConnection | None:
    if (connection := request.get_extra_info("socket")) is None:
        return None
    return request.app[_ANONYMOUS_CONNECTIONS].by_descriptor.get(connection.fileno())


async def _restart_anonymous_timeout(request: web.Request, response: web.StreamResponse) -> None:
    """A WebSocket has its own timeout."""
    if anonymous := _find_anonymous_connection(request):
        if isinstance(response, web.WebSocketResponse):
            anonymous.cancel_timeout()
        else:
            anonymous.restart_timeout()


@contextlib.asynccontextmanager
async def serve_with_accept_queue(
    app: web.Application,
    host: str,
    port: int,
    ssl_context: SSLContext | None = None,
    *,
    reuse_port: bool = False,
    min_batch_size: int = 1,
) -> AsyncIterator[int]:
    """Serve `app` behind a `ConnectionQueue`, and yield its port.

    A busy event loop still starts `min_batch_size` connections per turn. A server whose established
    connections are no more urgent than new ones raises it.
    """
    anonymous_connections = app[_ANONYMOUS_CONNECTIONS] = AnonymousConnections()
    app.on_response_prepare.append(_restart_anonymous_timeout)
    async with (
        open_app_runner(app, DOWNLOAD_KEEPALIVE_TIMEOUT_S) as runner,
        contextlib.AsyncExitStack() as stack,
    ):
        listeners = create_listeners(host, port, LISTEN_BACKLOG, reuse_port=reuse_port)
        for listener in listeners:
            stack.enter_context(listener)
        assert runner.server is not None
        create_protocol: Callable[[], asyncio.BaseProtocol] = runner.server
        threads = HandshakeThreads()
        if ssl_context is not None:
            create_protocol = partial(TlsConnection, ssl_context, runner.server, threads=threads)
        queue = ConnectionQueue(listeners, create_protocol)
        queue.handshake_threads = threads
        queue.min_batch_size = min_batch_size
        queue.anonymous_connections = anonymous_connections
        stack.push_async_callback(queue.close)
        yield int(listeners[0].getsockname()[1])


class ConnectionQueue:
    """Accepts TCP connections at once, queues those that send data, and paces their starts.

    An `AnonymousConnection` returns to the same queue for each slice of its data.
    """

    def __init__(
        self, listeners: list[socket.socket], create_protocol: Callable[[], asyncio.BaseProtocol]
    ) -> None:
        self._create_protocol = create_protocol
        self._loop = asyncio.get_running_loop()
        # Connections that have sent nothing, oldest first, with their timeouts.
        self._silent: dict[socket.socket, asyncio.TimerHandle] = {}
        self._queue: FairQueue[_Turn] = FairQueue()
        self.anonymous_connections = AnonymousConnections()
        self.handshake_threads = HandshakeThreads()
        self.min_batch_size = 1
        self._has_queued = asyncio.Event()
        loops: list[Callable[[], Awaitable[None]]] = [
            self._start_handshakes,
            *(partial(self._accept_connections, listener) for listener in listeners),
        ]
        self._tasks = {asyncio.create_task(run_with_restarts(run, "the listener")) for run in loops}

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)
        for connection in list(self._silent):
            self._drop_silent(connection)
        while self._queue:
            self._queue.pop_item()[1].close()

    async def _accept_connections(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        while True:
            try:
                self._add_silent(*await self._loop.sock_accept(listener))
                for _ in range(_MAX_ACCEPTS_PER_ITERATION):
                    self._add_silent(*listener.accept())
                await asyncio.sleep(0)
            except (BlockingIOError, ConnectionAbortedError):
                pass
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(_ACCEPT_RETRY_DELAY_S)

    def _add_silent(self, connection: socket.socket, address: tuple[str, int]) -> None:
        if len(self._silent) >= MAX_QUEUED_CONNECTIONS:
            self._drop_silent(next(iter(self._silent)))
        timer = self._loop.call_later(SILENCE_TIMEOUT_S, self._drop_silent, connection)
        self._silent[connection] = timer
        self._loop.add_reader(connection.fileno(), self._queue_connection, connection, address[0])

    def _remove_silent(self, connection: socket.socket) -> None:
        self._silent.pop(connection).cancel()
        self._loop.remove_reader(connection.fileno())

    def _drop_silent(self, connection: socket.socket) -> None:
        self._remove_silent(connection)
        _drop_connection(connection)

    def _queue_connection(self, connection: socket.socket, host: str) -> None:
        self._remove_silent(connection)
        self._add_turn(compute_source(host), connection)

    def _add_turn(self, source: str, connection: socket.socket | AnonymousConnection) -> None:
        if len(self._queue) >= MAX_QUEUED_CONNECTIONS:
            _drop_connection(self._queue.evict_item()[1])
        self._queue.add_item(source, (source, connection))
        self._has_queued.set()

    async def _start_handshakes(self) -> None:
        turn_cost_s, busy_s, turn_count = 0.0, 0.0, 1
        while await self._has_queued.wait():
            interval_s = max(MAX_ACCEPT_INTERVAL_S, turn_cost_s / MAX_FORCED_TIME_SHARE)
            remaining_count = max(await _wait_for_accept_budget(interval_s), self.min_batch_size)
            await self.handshake_threads.wait_for_free_thread()
            previous_busy_s = busy_s
            busy_s = self.anonymous_connections.busy_s + self.handshake_threads.busy_s
            turn_cost_s += _COST_SMOOTHING * ((busy_s - previous_busy_s) / turn_count - turn_cost_s)
            turn_count = min(remaining_count, len(self._queue)) or 1
            while self._queue and remaining_count:
                source, connection = self._queue.pop_item()
                if isinstance(connection, AnonymousConnection):
                    remaining_count -= 1
                    connection.deliver_slice()
                    continue
                if _is_closed_by_peer(connection):
                    _drop_connection(connection)
                    continue
                remaining_count -= 1
                task = asyncio.create_task(self._start_protocol(source, connection))
                self._tasks.add(task)
                task.add_done_callback(self._tasks.discard)
            if not self._queue:
                self._has_queued.clear()

    async def _start_protocol(self, source: str, connection: socket.socket) -> None:
        def create_protocol() -> AnonymousConnection:
            enqueue, connections = partial(self._add_turn, source), self.anonymous_connections
            return AnonymousConnection(self._create_protocol(), enqueue, connections, source)

        # After a failure, the event loop closes the socket.
        with contextlib.suppress(OSError):
            await self._loop.connect_accepted_socket(create_protocol, connection)


async def _wait_for_accept_budget(interval_s: float) -> int:
    """Let the event loop do its pending work, and return how many connections to accept."""
    started_at = time.monotonic()
    for _ in range(ITERATIONS_PER_ACCEPT):
        await asyncio.sleep(0)
    due_count = round((time.monotonic() - started_at) / interval_s)
    return max(1, min(due_count, _MAX_ACCEPT_BATCH_SIZE))


def _is_closed_by_peer(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, _HANGUP_EVENTS)
    return bool(poller.poll(0))


def _drop_connection(connection: socket.socket | AnonymousConnection) -> None:
    DROPPED_CONNECTIONS.inc()
    connection.close()
