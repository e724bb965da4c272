"""The worker's network link: one WebSocket to a gateway, directly or through a proxy."""

import asyncio
import contextlib
import ssl
import time
from collections import deque
from functools import lru_cache
from typing import Protocol

import aiohttp

from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.messages import SESSION_PATH
from rollex.transport.http import describe_connection_error
from rollex.transport.proxies import find_proxy
from rollex.worker.upload_pacer import UploadPacer

# Bounds a manifest, which is the largest message from a gateway.
MAX_RECEIVED_MESSAGE_BYTES = 16 * 2**20
# How long `close` waits for the closing handshake.
CLOSE_TIMEOUT_S = 0.2
# Frames up to this size, such as pings and heartbeats, do not wait for the pacing of larger ones.
MAX_CONTROL_FRAME_BYTES = 2048


class Connection(Protocol):
    def send(self, data: bytes) -> None:
        """Queue one frame without blocking. On a failed connection it is dropped."""

    async def receive(self) -> bytes:
        """Return the next frame, or raise `UnavailableError`."""

    async def close(self) -> None:
        """Release the connection without waiting long for the peer."""


class Link(Protocol):
    async def connect(self, gateway_url: str) -> Connection:
        """Open a connection or raise `UnavailableError`. The caller sets the timeout."""


class RetryAfterError(UnavailableError):
    """A server refused the connection for now, and may have said for how long."""

    def __init__(self, detail: str, retry_after_s: float | None) -> None:
        super().__init__(detail)
        self.retry_after_s = retry_after_s


class UntrustedCertificateError(UnavailableError):
    """`first_frame` is what the unauthenticated server sends first, or else empty."""

    def __init__(self, detail: str, first_frame: bytes) -> None:
        super().__init__(detail)
        self.first_frame = first_frame


class WebSocketLink:
    """Uses the proxy of `find_proxy`. Construct it on the event loop.

    A `connector` replaces the default one, and with it `ssl_context`.
    """

    def __init__(
        self,
        ssl_context: ssl.SSLContext | None = None,
        upload_bytes_per_s: float | None = None,
        *,
        connector: aiohttp.BaseConnector | None = None,
    ) -> None:
        self._upload_bytes_per_s = upload_bytes_per_s
        self.upload_pacer = UploadPacer(upload_bytes_per_s)
        connector = connector or aiohttp.TCPConnector(ssl=ssl_context or True, limit=0)
        self._session = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())

    async def connect(self, gateway_url: str) -> Connection:
        try:
            return await self._open_connection(gateway_url, verifies_certificate=True)
        except aiohttp.ClientConnectorCertificateError as error:
            first_frame = await self._fetch_first_frame(gateway_url)
            raise UntrustedCertificateError(describe_connection_error(error), first_frame) from None
        except aiohttp.WSServerHandshakeError as error:
            retry_after = error.headers.get("Retry-After", "") if error.headers else ""
            raise RetryAfterError(
                describe_connection_error(error),
                float(retry_after) if retry_after.isdecimal() else None,
            ) from None
        except (aiohttp.ClientError, OSError, ValueError) as error:
            raise UnavailableError(describe_connection_error(error)) from None

    async def close(self) -> None:
        await self._session.close()

    async def _open_connection(self, gateway_url: str, *, verifies_certificate: bool) -> Connection:
        socket = await self._session.ws_connect(
            gateway_url.rstrip("/") + SESSION_PATH,
            proxy=find_proxy(gateway_url),
            ssl=verifies_certificate,
            max_msg_size=MAX_RECEIVED_MESSAGE_BYTES,
        )
        return _WebSocketConnection(socket, self._upload_bytes_per_s, self.upload_pacer)

    async def _fetch_first_frame(self, gateway_url: str) -> bytes:
        """Read one frame from a server with any certificate, and send none."""
        # aiohttp would also accept any certificate from the proxy, and send it the password.
        if (proxy := find_proxy(gateway_url)) and proxy.scheme == "https":
            return b""
        with contextlib.suppress(aiohttp.ClientError, OSError, ValueError, UnavailableError):
            connection = await self._open_connection(gateway_url, verifies_certificate=False)
            try:
                return await connection.receive()
            finally:
                await connection.close()
        return b""


class _WebSocketConnection:
    """The queue is bounded by its senders: the outbox, and one ping or demand per timer."""

    def __init__(
        self,
        socket: aiohttp.ClientWebSocketResponse,
        upload_bytes_per_s: float | None,
        pacer: UploadPacer | None = None,
    ) -> None:
        self._socket = socket
        self._pacer = pacer or UploadPacer(upload_bytes_per_s)
        self._upload_bytes_per_s = upload_bytes_per_s
        # Each with the earliest time at which the cap allows it.
        self._frames: deque[tuple[bytes, float]] = deque()
        self._has_frames = asyncio.Event()
        self._writer = asyncio.create_task(self._write_frames())

    def send(self, data: bytes) -> None:
        self._frames.append((data, time.monotonic() + self._pacer.get_delay_s()))
        self._pacer.charge_bytes(len(data))
        self._has_frames.set()

    async def receive(self) -> bytes:
        message = await self._socket.receive()
        if message.type is aiohttp.WSMsgType.BINARY:
            data: bytes = message.data
            return data
        if message.type is aiohttp.WSMsgType.TEXT:
            raise UnavailableError("the server sent text, so it is not a rollex gateway")
        raise UnavailableError("the connection closed")

    async def close(self) -> None:
        self._writer.cancel()
        # aiohttp closes the socket when the timeout cancels the closing handshake.
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CLOSE_TIMEOUT_S):
                await self._socket.close()

    async def _write_frames(self) -> None:
        # `receive` reports a failed connection.
        with contextlib.suppress(aiohttp.ClientError, OSError, RuntimeError):
            while True:
                await self._has_frames.wait()
                while self._frames:
                    frame, send_at = self._frames.popleft()
                    is_control_frame = len(frame) <= MAX_CONTROL_FRAME_BYTES
                    if not is_control_frame and send_at > time.monotonic():
                        await asyncio.sleep(send_at - time.monotonic())
                    await self._socket.send_bytes(frame)
                    if is_control_frame and self._upload_bytes_per_s is not None:
                        await asyncio.sleep(len(frame) / self._upload_bytes_per_s)
                self._has_frames.clear()


@lru_cache(maxsize=1)
def create_ssl_context(*ca_certificates: bytes | None) -> ssl.SSLContext:
    """Trust only `ca_certificates` (DER). None stands for the system's authorities."""
    try:
        context = ssl.create_default_context(cadata=b"".join(filter(None, ca_certificates)))
    except ssl.SSLError as error:
        raise RefusedError(
            Reason.INVALID_INVITE, "the invite's certificate is damaged; copy the invite again"
        ) from error
    if None in ca_certificates and any(ca_certificates):
        context.load_default_certs()
    return context
