"""Admits new connections with the CPU time that established ones leave.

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
from collections import deque
from collections.abc import AsyncIterator, Callable
from ssl import SSLContext

from aiohttp import web

from rollex.gateway import metrics
from rollex.protocol.errors import RollexError
from rollex.transport.http import LISTEN_BACKLOG, open_app_runner

logger = logging.getLogger(__name__)

# An event loop that is never idle still admits one connection per interval.
MAX_ADMISSION_INTERVAL_S = 0.02
MAX_QUEUED_CONNECTIONS = 4096
# A new connection's first bytes are processed within this many iterations of the event loop. The
# loop is idle if they take less than `_MAX_IDLE_PROBE_S` in total.
_ITERATIONS_PER_PROBE = 4
_MAX_IDLE_PROBE_S = 0.0003
# Bounds the admissions that follow a stall of the process.
_MAX_ADMISSIONS_PER_PROBE = 8
_MAX_ACCEPTS_PER_ITERATION = 128
_ACCEPT_RETRY_DELAY_S = 1.0
# Only Linux has POLLRDHUP, which reports a peer's close that follows unread data.
_HANGUP_EVENTS = getattr(select, "POLLRDHUP", select.POLLHUP)


@contextlib.asynccontextmanager
async def serve_with_admission(
    app: web.Application,
    host: str,
    port: int,
    ssl_context: SSLContext | None = None,
    *,
    reuse_port: bool = False,
) -> AsyncIterator[int]:
    """Serve `app` behind a `ConnectionQueue`, and yield its port."""
    async with open_app_runner(app) as runner, contextlib.AsyncExitStack() as stack:
        try:
            addresses = socket.getaddrinfo(
                host or None, port, type=socket.SOCK_STREAM, flags=socket.AI_PASSIVE
            )
            listeners = [
                stack.enter_context(
                    socket.create_server(
                        address, family=family, backlog=LISTEN_BACKLOG, reuse_port=reuse_port
                    )
                )
                for family, *_, address in dict.fromkeys(addresses)
            ]
        except OSError as error:
            raise RollexError(f"cannot listen on {host}:{port}: {error}") from error
        assert runner.server is not None
        queue = ConnectionQueue(listeners, runner.server, ssl_context)
        stack.push_async_callback(queue.close)
        yield int(listeners[0].getsockname()[1])


class ConnectionQueue:
    """Accepts TCP connections at once, and starts the protocol on the newest one first.

    The newest has the most time left before its client's timeout.
    """

    def __init__(
        self,
        listeners: list[socket.socket],
        create_protocol: Callable[[], asyncio.BaseProtocol],
        ssl_context: SSLContext | None,
    ) -> None:
        self._create_protocol = create_protocol
        self._ssl_context = ssl_context
        self._loop = asyncio.get_running_loop()
        # Oldest first.
        self._sockets: deque[socket.socket] = deque()
        self._has_sockets = asyncio.Event()
        coroutines = [self._admit_connections(), *map(self._accept_connections, listeners)]
        self._tasks = set(map(asyncio.create_task, coroutines))

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)
        for connection in self._sockets:
            connection.close()

    async def _accept_connections(self, listener: socket.socket) -> None:
        listener.setblocking(False)
        while True:
            try:
                self._add_connection((await self._loop.sock_accept(listener))[0])
                for _ in range(_MAX_ACCEPTS_PER_ITERATION):
                    self._add_connection(listener.accept()[0])
                await asyncio.sleep(0)
            except (BlockingIOError, ConnectionAbortedError):
                pass
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(_ACCEPT_RETRY_DELAY_S)

    def _add_connection(self, connection: socket.socket) -> None:
        if len(self._sockets) >= MAX_QUEUED_CONNECTIONS:
            _drop_connection(self._sockets.popleft())
        self._sockets.append(connection)
        self._has_sockets.set()

    async def _admit_connections(self) -> None:
        while await self._has_sockets.wait():
            remaining_count = await _wait_for_capacity()
            while self._sockets and remaining_count:
                connection = self._sockets.pop()
                if _is_closed_by_peer(connection):
                    _drop_connection(connection)
                    continue
                remaining_count -= 1
                task = asyncio.create_task(self._start_protocol(connection))
                self._tasks.add(task)
                task.add_done_callback(self._tasks.discard)
            if not self._sockets:
                self._has_sockets.clear()

    async def _start_protocol(self, connection: socket.socket) -> None:
        # After a failed handshake, the event loop closes the socket.
        with contextlib.suppress(OSError):
            await self._loop.connect_accepted_socket(
                self._create_protocol, connection, ssl=self._ssl_context
            )


async def _wait_for_capacity() -> int:
    """Wait for an idle loop or `MAX_ADMISSION_INTERVAL_S`, and return how many to admit."""
    started_at = now = time.monotonic()
    while now - started_at < MAX_ADMISSION_INTERVAL_S:
        for _ in range(_ITERATIONS_PER_PROBE):
            await asyncio.sleep(0)
        probed_at, now = now, time.monotonic()
        if now - probed_at < _MAX_IDLE_PROBE_S:
            return 1
    return min(round((now - started_at) / MAX_ADMISSION_INTERVAL_S), _MAX_ADMISSIONS_PER_PROBE)


def _is_closed_by_peer(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, _HANGUP_EVENTS)
    return bool(poller.poll(0))


def _drop_connection(connection: socket.socket) -> None:
    metrics.DROPPED_CONNECTIONS.inc()
    connection.close()
