"""The RPC server: dispatches requests and one-way messages to handlers by method number."""

import asyncio
import contextlib
import logging
import math
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence
from typing import cast

import msgspec

from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.roles import Role, check_role
from rollex.transport.addresses import format_address, parse_address
from rollex.transport.connection import HANDSHAKE_TIMEOUT_S, Connection
from rollex.transport.frames import Buffer, Frame, FrameKind, encode_refusal
from rollex.transport.listeners import create_listeners
from rollex.transport.security import Security

MAX_REQUESTS_PER_CONNECTION = 65_536
# A client that leaves this many reply bytes unread is not read from until it catches up. With TLS
# they are then copied in one step, which every other client waits for.
MAX_UNSENT_REPLY_BYTES = 2 * 2**20
# One read can hold hundreds of requests, so pausing reads alone does not bound their replies.
MAX_CONCURRENT_LARGE_REPLIES = 8
LISTEN_BACKLOG = 1024
SECRET_CHECK_INTERVAL_S = 1.0
MIN_PROGRESS_INTERVAL_S = 0.1

_logger = logging.getLogger(__name__)


class Request:
    """A call or a one-way message. Only the first answer to a call is sent."""

    __slots__ = ("_request_id", "body", "connection")

    def __init__(
        self, connection: "ServerConnection", request_id: int | None, body: memoryview
    ) -> None:
        self.connection = connection
        self.body = body
        self._request_id = request_id

    def reply(self, *parts: Buffer) -> None:
        """Answer with the concatenation of `parts`, which must not be modified afterwards."""
        try:
            self._send_answer(FrameKind.REPLY, parts)
        except RefusedError as error:
            self.refuse(error)

    def refuse(self, error: RefusedError) -> None:
        self._send_answer(FrameKind.REFUSAL, [encode_refusal(error)])

    def _send_answer(self, kind: int, parts: Sequence[Buffer]) -> None:
        if self._request_id is not None:
            self.connection.write_frame(kind, 0, self._request_id, parts)
            self.connection.open_request_count -= 1
            self.connection.answered_at = time.monotonic()
            self._request_id = None


Handler = Callable[[Request], Awaitable[None] | None]
"""Answers a call with `reply` or `refuse`, at once or later, or by raising RefusedError.

A coroutine handler runs as a task, which is cancelled if the connection ends. A msgspec decoding
error becomes a MALFORMED refusal. Any other exception is logged and closes the connection.
"""


class ServerConnection(Connection):
    """One client's connection. Handlers may use it as a key for per-connection state."""

    def __init__(self, server: "RpcServer") -> None:
        super().__init__(server.security, "server")
        self.open_request_count = 0
        self.answered_at = self._progress_sent_at = -math.inf
        self._server = server
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_writable = asyncio.Event()
        self._is_writable.set()
        self._large_reply_slots = asyncio.Semaphore(MAX_CONCURRENT_LARGE_REPLIES)
        self._challenges: list[asyncio.Future[bool]] = []

    def send_challenge(self) -> asyncio.Future[bool]:
        """The result is whether the client has the newest secret of its role."""
        self._challenges.append(asyncio.get_running_loop().create_future())
        self.write_frame(FrameKind.CHALLENGE)
        return self._challenges[-1]

    @contextlib.asynccontextmanager
    async def reserve_large_reply(self) -> AsyncIterator[None]:
        """Wait until the client has read earlier replies. Build and send the reply inside."""
        async with self._large_reply_slots:
            await self._is_writable.wait()
            yield

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        # With TLS this runs after the handshake, during which the server may have been closed.
        if self._server.is_closed:
            cast(asyncio.Transport, transport).abort()
        super().connection_made(transport)
        self._server.connections.add(self)

    def handle_open(self) -> None:
        self.transport.set_write_buffer_limits(MAX_UNSENT_REPLY_BYTES)
        # Keepalive frees the connections of clients that lost power.
        client_socket = self.transport.get_extra_info("socket")
        client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)

    def handle_close(self) -> None:
        self._server.connections.discard(self)
        for task in self._tasks:
            task.cancel()
        if self.is_authenticated and self._server.on_disconnect is not None:
            self._server.on_disconnect(self)

    def pause_writing(self) -> None:
        self._is_writable.clear()
        self.transport.pause_reading()

    def resume_writing(self) -> None:
        self._is_writable.set()
        self.transport.resume_reading()

    def handle_frame(self, frame: Frame) -> None:
        if frame.kind == FrameKind.REQUEST:
            self.open_request_count += 1
            self._dispatch_request(frame.method, Request(self, frame.request_id, frame.body))
        elif frame.kind == FrameKind.MESSAGE:
            self._dispatch_request(frame.method, Request(self, None, frame.body))
        elif frame.kind == FrameKind.PING:
            self.write_frame(FrameKind.PONG)
        elif frame.kind == FrameKind.PROOF and self._challenges:
            self._challenges.pop(0).set_result(self._proves_newest_secret(frame))
        else:
            raise RefusedError(Reason.MALFORMED, f"client sent frame kind {frame.kind}")

    def handle_partial_frame(self) -> None:
        if (now := time.monotonic()) - self._progress_sent_at >= MIN_PROGRESS_INTERVAL_S:
            self._progress_sent_at = now
            # An answer also shows progress, and most puts arrive in several reads.
            if now - self.answered_at >= MIN_PROGRESS_INTERVAL_S:
                self.write_frame(FrameKind.PROGRESS)
            if self._server.on_progress is not None:
                self._server.on_progress(self)

    def _dispatch_request(self, method: int, request: Request) -> None:
        try:
            awaitable = self._get_handler(method)(request)
        except Exception as error:
            self._report_error(request, error)
            return
        if awaitable is not None:
            task = asyncio.create_task(self._await_handler(awaitable, request))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    def _get_handler(self, method: int) -> Handler:
        if self.open_request_count > MAX_REQUESTS_PER_CONNECTION:
            raise RefusedError(
                Reason.RATE_LIMITED, f"more than {MAX_REQUESTS_PER_CONNECTION} open requests"
            )
        handler = self._server.handlers.get(method)
        if handler is None:
            raise RefusedError(Reason.UNSUPPORTED_FORMAT, f"method {method} is unknown")
        roles = self._server.roles_by_method.get(method, ())
        check_role(self.role, roles, "this method")
        return handler

    async def _await_handler(self, awaitable: Awaitable[None], request: Request) -> None:
        try:
            await awaitable
        except Exception as error:
            self._report_error(request, error)

    def _report_error(self, request: Request, error: Exception) -> None:
        if isinstance(error, RefusedError):
            request.refuse(error)
        elif isinstance(error, msgspec.DecodeError | UnicodeDecodeError):
            request.refuse(RefusedError(Reason.MALFORMED, f"request does not parse: {error}"))
        else:
            # A refusal would promise that the request had no effect, which is unknown here.
            _logger.error("request handler failed", exc_info=error)
            self.transport.abort()


class RpcServer:
    """Serves `handlers`, keyed by method numbers from 0 to 255, to authenticated clients.

    A limited role may call only the methods for which `roles_by_method` lists it.
    `on_progress` is called periodically while a connection receives the parts of a large frame.
    """

    def __init__(
        self,
        security: Security,
        handlers: Mapping[int, Handler],
        *,
        roles_by_method: Mapping[int, Collection[Role]] | None = None,
        on_disconnect: Callable[[ServerConnection], None] | None = None,
        on_progress: Callable[[ServerConnection], None] | None = None,
    ) -> None:
        self.security = security
        self.handlers = handlers
        self.roles_by_method = roles_by_method or {}
        self.on_disconnect = on_disconnect
        self.on_progress = on_progress
        self.connections: set[ServerConnection] = set()
        self.is_closed = False
        self._servers: list[asyncio.Server] = []
        self._secret_timer: asyncio.TimerHandle | None = None

    async def listen(self, address: str) -> str:
        """Start accepting connections. Return the address with the port that was bound."""
        host, port = parse_address(address)
        context = self.security.server_context
        for listener in create_listeners(host, port, LISTEN_BACKLOG):
            server = await asyncio.get_running_loop().create_server(
                lambda: ServerConnection(self),
                sock=listener,
                ssl=context,
                ssl_handshake_timeout=None if context is None else HANDSHAKE_TIMEOUT_S,
                backlog=LISTEN_BACKLOG,
            )
            self._servers.append(server)
        self._drop_retired_connections()
        return format_address(host, self._servers[0].sockets[0].getsockname()[1])

    async def list_outdated_clients(self, timeout_s: float) -> list[str]:
        """Describe the clients that answer within `timeout_s`, and lack their newest secret."""
        names = {
            each.send_challenge(): f"{each.role} at {address[0]}"
            for each in self.connections
            if each.is_authenticated and (address := each.transport.get_extra_info("peername"))
        }
        answers = (await asyncio.wait(names, timeout=timeout_s))[0] if names else set()
        return sorted({names[answer] for answer in answers if not answer.result()})

    def close(self) -> None:
        """Stop listening and drop every connection."""
        self.is_closed = True
        for server in self._servers:
            server.close()
        if self._secret_timer is not None:
            self._secret_timer.cancel()
        for connection in list(self.connections):
            connection.transport.abort()

    def _drop_retired_connections(self) -> None:
        # Set first, so that an exception does not end the checks.
        self._secret_timer = asyncio.get_running_loop().call_later(
            SECRET_CHECK_INTERVAL_S, self._drop_retired_connections
        )
        for connection in [c for c in self.connections if c.has_retired_secret]:
            connection.transport.abort()
