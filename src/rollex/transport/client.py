"""The RPC client: concurrent calls and one-way messages on one connection to one server."""

import asyncio
import itertools
import math
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass

from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.transport.addresses import parse_address
from rollex.transport.backoff import Backoff
from rollex.transport.connection import Connection
from rollex.transport.frames import Buffer, Frame, FrameKind, decode_refusal, encode_frame
from rollex.transport.security import Security

DEFAULT_SILENCE_TIMEOUT_S = 5.0
DEFAULT_MAX_BACKLOG_BYTES = 64 * 2**20
MAX_RECONNECT_DELAY_S = 0.25
# Silence is counted in checks, not in seconds, so that a pause of this process is not taken for
# silence of the server.
CHECKS_PER_SILENCE_TIMEOUT = 5


@dataclass
class LinkActivity:
    """When a client last heard from its server, by `time.monotonic`."""

    # Bytes of a reply arrived, or the server reported that bytes of a request had.
    progress_at: float = -math.inf
    # The server answered a ping, and so had received every frame before that ping.
    pong_at: float = -math.inf


class _ClientConnection(Connection):
    """One attempt to connect and, if it succeeds, the connection until it ends."""

    def __init__(
        self, security: Security, activity: LinkActivity, on_close: Callable[[], None]
    ) -> None:
        super().__init__(security, "client")
        self.calls: dict[int, asyncio.Future[memoryview]] = {}
        self._activity = activity
        self._on_close = on_close
        # Frames wait here until the handshake completes.
        self._queued_buffers: list[Buffer] = []
        self._queued_bytes = 0

    @property
    def backlog_bytes(self) -> int:
        if self.is_authenticated:
            return self.transport.get_write_buffer_size()
        return self._queued_bytes

    @property
    def has_partial_frame(self) -> bool:
        return self._parser.has_partial_frame

    def send_buffers(self, buffers: list[Buffer]) -> None:
        if self.is_authenticated:
            self.write_buffers(buffers)
        else:
            self._queued_buffers += buffers
            self._queued_bytes += sum(map(len, buffers))

    def handle_open(self) -> None:
        buffers, self._queued_buffers = self._queued_buffers, []
        if buffers:
            self.write_buffers(buffers)

    def handle_frame(self, frame: Frame) -> None:
        if frame.kind == FrameKind.PONG:
            self._activity.pong_at = time.monotonic()
            return
        self._activity.progress_at = time.monotonic()
        if frame.kind == FrameKind.PROGRESS:
            return
        if frame.kind == FrameKind.CHALLENGE:
            self._send_proof(self._list_secrets(), self._nonces or b"")
            return
        if frame.kind not in (FrameKind.REPLY, FrameKind.REFUSAL):
            raise RefusedError(Reason.MALFORMED, f"server sent frame kind {frame.kind}")
        refusal = decode_refusal(frame.body) if frame.kind == FrameKind.REFUSAL else None
        future = self.calls.pop(frame.request_id, None)
        if future is None or future.done():
            return
        if refusal is None:
            future.set_result(frame.body)
        else:
            future.set_exception(refusal)

    def handle_partial_frame(self) -> None:
        self._activity.progress_at = time.monotonic()

    def handle_close(self) -> None:
        self._on_close()


class RpcClient:
    """Connects on demand, and again after any failure. It never resends a frame.

    A call fails with RefusedError if the server refuses it or the credentials. It fails with
    UnavailableError, and may have taken effect, if the connection cannot be made or ends, if more
    than `max_backlog_bytes` are still unsent, or if the server sends nothing for
    `silence_timeout_s`. A transfer or a handler may take any time: the server reports progress or
    answers pings meanwhile.

    `on_disconnect` is called whenever a connection, or an attempt to make one, ends.
    """

    def __init__(
        self,
        address: str,
        security: Security,
        *,
        silence_timeout_s: float = DEFAULT_SILENCE_TIMEOUT_S,
        max_backlog_bytes: int = DEFAULT_MAX_BACKLOG_BYTES,
        on_disconnect: Callable[[], None] | None = None,
    ) -> None:
        self.address = address
        self.activity = LinkActivity()
        parse_address(address)
        self._configured_address = address
        self._security = security
        self.silence_timeout_s = silence_timeout_s
        self._max_backlog_bytes = max_backlog_bytes
        self._on_disconnect = on_disconnect
        self._request_ids = itertools.count()
        self._connection: _ClientConnection | None = None
        self._connection_task: asyncio.Task[None] | None = None
        self._backoff = Backoff(0.005, MAX_RECONNECT_DELAY_S)
        self._reconnect_at = 0.0
        self._last_failure: RefusedError | str = "not connected"

    @property
    def is_connected(self) -> bool:
        return self._connection is not None and self._connection.is_authenticated

    @property
    def is_receiving(self) -> bool:
        """Whether only a part of a reply has arrived."""
        return self._connection is not None and self._connection.has_partial_frame

    @property
    def refusal(self) -> RefusedError | None:
        """Why the handshake failed, unless it has succeeded since."""
        error = None if self.is_connected else self._create_error()
        return error if isinstance(error, RefusedError) else None

    @property
    def backlog_bytes(self) -> int:
        """Bytes accepted for sending that the kernel has not yet taken."""
        return 0 if self._connection is None else self._connection.backlog_bytes

    async def call(self, method: int, *parts: Buffer, timeout_s: float | None = None) -> memoryview:
        """Send the concatenation of `parts` and return the body of the reply."""
        try:
            async with asyncio.timeout(timeout_s):
                return await self.start_call(method, *parts)
        except TimeoutError:
            raise UnavailableError(f"{self.address}: no reply within {timeout_s:g} s") from None

    def start_call(self, method: int, *parts: Buffer) -> asyncio.Future[memoryview]:
        """Like `call`, without a task. Every error is delivered through the returned future."""
        future: asyncio.Future[memoryview] = asyncio.get_running_loop().create_future()
        request_id = next(self._request_ids)
        try:
            buffers = encode_frame(FrameKind.REQUEST, method, request_id, parts)
            connection = self._acquire_connection()
        except (RefusedError, UnavailableError) as error:
            # The traceback would form a cycle with `future`, and keep `parts` until a collection.
            future.set_exception(error.with_traceback(None))
        else:
            connection.calls[request_id] = future
            connection.send_buffers(buffers)
        return future

    def send_message(self, method: int, *parts: Buffer) -> bool:
        """Send a one-way message, in order with other frames. Return False if it was dropped."""
        buffers = encode_frame(FrameKind.MESSAGE, method, 0, parts)
        try:
            self._acquire_connection().send_buffers(buffers)
        except (RefusedError, UnavailableError):
            return False
        return True

    def close(self) -> None:
        """Drop the connection and fail the open calls. A later call connects again."""
        if self._connection is not None:
            self._end_connection(self._connection, "closed by the client")

    def _acquire_connection(self) -> _ClientConnection:
        if self._connection is None:
            if asyncio.get_running_loop().time() < self._reconnect_at:
                raise self._create_error()
            connection: _ClientConnection = _ClientConnection(
                self._security,
                self.activity,
                lambda: self._end_connection(connection, "connection lost"),
            )
            self._connection = connection
            self._connection_task = asyncio.create_task(self._run_connection(connection))
        elif self._connection.backlog_bytes > self._max_backlog_bytes:
            raise UnavailableError(
                f"{self.address}: more than {self._max_backlog_bytes} bytes are unsent"
            )
        return self._connection

    async def _run_connection(self, connection: _ClientConnection) -> None:
        context = self._security.client_context
        self.address = self._security.resolve_address(self._configured_address)
        try:
            async with asyncio.timeout(self.silence_timeout_s):
                transport, _ = await asyncio.get_running_loop().create_connection(
                    lambda: connection, *parse_address(self.address), ssl=context
                )
        except ssl.SSLCertVerificationError as error:
            connection.failure = RefusedError(Reason.UNAUTHENTICATED, str(error))
            self._end_connection(connection, str(error))
        except OSError as error:
            self._end_connection(connection, f"cannot connect: {error!r}")
        else:
            try:
                self._end_connection(connection, await self._watch_connection(connection))
            finally:
                transport.abort()

    async def _watch_connection(self, connection: _ClientConnection) -> str:
        """Return the cause once the server is silent, is replaced or has a retired secret."""
        silent_check_count = 0
        while silent_check_count < CHECKS_PER_SILENCE_TIMEOUT:
            received_bytes = connection.received_bytes
            await asyncio.sleep(self.silence_timeout_s / CHECKS_PER_SILENCE_TIMEOUT)
            if connection.has_retired_secret:
                return "the connection's secret is retired"
            if self._security.resolve_address(self._configured_address) != self.address:
                return "the node has another address"
            if connection.received_bytes > received_bytes:
                silent_check_count = 0
                continue
            silent_check_count += 1
            if connection.is_authenticated:
                connection.write_frame(FrameKind.PING)
        return f"silent for {self.silence_timeout_s:g} s"

    def _end_connection(self, connection: _ClientConnection, cause: str) -> None:
        if connection is not self._connection:
            return
        self._connection = None
        if self._connection_task is not None:
            self._connection_task.cancel()
        if connection.is_authenticated:
            self._backoff.reset()
            # Open calls may have taken effect, so their error must not be a refusal.
            self._last_failure = str(connection.failure or cause)
        else:
            self._reconnect_at = asyncio.get_running_loop().time() + self._backoff.draw_delay()
            self._last_failure = connection.failure or cause
        for future in connection.calls.values():
            if not future.done():
                future.set_exception(self._create_error())
        connection.calls.clear()
        if self._on_disconnect is not None:
            self._on_disconnect()

    def _create_error(self) -> RefusedError | UnavailableError:
        failure = self._last_failure
        if isinstance(failure, RefusedError):
            return RefusedError(failure.reason, f"{self.address}: {failure.detail}")
        return UnavailableError(f"{self.address}: {failure}")
