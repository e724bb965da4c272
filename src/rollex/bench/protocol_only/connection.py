"""Minimal WebSocket and HTTP clients. They trust their server, so they validate nothing."""

import asyncio
import re
import ssl
from collections.abc import Callable
from typing import cast
from urllib.parse import urlsplit

from aiohttp import WSMsgType

from rollex.gateway.channel import encode_frame_header
from rollex.gateway.tls import TlsConnection
from rollex.protocol.messages import SESSION_PATH

_UPGRADE_REQUEST = (
    f"GET {SESSION_PATH} HTTP/1.1\r\nHost: gateway\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n"
).encode()
_HEADER_END = b"\r\n\r\n"
_CONTENT_LENGTH = re.compile(rb"content-length: (\d+)", re.IGNORECASE)
_BINARY_FRAME_BYTE = 0x80 | WSMsgType.BINARY
_MASK_BIT = 0x80
# Saves the client's XOR, but not the server's.
_ZERO_MASK = bytes(4)
_CONNECT_TIMEOUT_S = 10.0


class ClientConnection(asyncio.Protocol):
    """Connects to `url` and sends `request`. `on_close` is called once, unless `close` is."""

    def __init__(
        self,
        url: str,
        ssl_context: ssl.SSLContext,
        local_host: str | None,
        request: bytes,
        on_close: Callable[[], None],
    ) -> None:
        self._request = request
        self._on_close: Callable[[], None] | None = on_close
        self._transport: asyncio.Transport | None = None
        self._tcp_transport: asyncio.Transport | None = None
        self._buffer = b""
        self._opened = asyncio.Event()
        self._task = asyncio.create_task(self._connect(url, ssl_context, local_host))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(self._request)
        self._opened.set()

    def connection_lost(self, exc: Exception | None) -> None:
        on_close = self._on_close
        self.close()
        if on_close is not None:
            on_close()

    def close(self) -> None:
        self._on_close = self._transport = None
        self._task.cancel()
        if self._tcp_transport is not None:
            self._tcp_transport.close()

    def get_local_port(self) -> int:
        assert self._transport is not None
        return int(self._transport.get_extra_info("sockname")[1])

    async def _connect(self, url: str, ssl_context: ssl.SSLContext, local_host: str | None) -> None:
        parts = urlsplit(url)
        host, has_tls = parts.hostname or "", parts.scheme == "https"
        protocol = TlsConnection(ssl_context, lambda: self, host) if has_tls else self
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                self._tcp_transport, _ = await asyncio.get_running_loop().create_connection(
                    lambda: protocol,
                    host,
                    parts.port or (443 if has_tls else 80),
                    local_addr=(local_host, 0) if local_host else None,
                )
                await self._opened.wait()
        except OSError as error:
            self.connection_lost(error)


class FrameConnection(ClientConnection):
    """A WebSocket to a gateway. `on_frame` gets the body of each binary frame."""

    def __init__(
        self,
        url: str,
        ssl_context: ssl.SSLContext,
        local_host: str | None,
        on_frame: Callable[[bytes], None],
        on_close: Callable[[], None],
    ) -> None:
        super().__init__(url, ssl_context, local_host, _UPGRADE_REQUEST, on_close)
        self._on_frame = on_frame
        self._is_upgraded = False
        self._loop = asyncio.get_running_loop()
        self._unsent: list[bytes | bytearray] = []

    def send_frame(self, body: bytes) -> None:
        """The frames of one iteration of the event loop share a write."""
        if not self._unsent:
            self._loop.call_soon(self._flush_frames)
        header = bytearray(encode_frame_header(WSMsgType.BINARY, len(body)))
        header[1] |= _MASK_BIT
        self._unsent += (header, _ZERO_MASK, body)

    def _flush_frames(self) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(b"".join(self._unsent))
        self._unsent.clear()

    def data_received(self, data: bytes) -> None:
        data, offset = self._buffer + data, 0
        if not self._is_upgraded and _HEADER_END in data:
            if not data.startswith(b"HTTP/1.1 101"):
                self.connection_lost(None)
                return
            self._is_upgraded, offset = True, data.index(_HEADER_END) + len(_HEADER_END)
        while self._is_upgraded and offset + 2 <= len(data) and self._transport is not None:
            start, size = offset + 2, data[offset + 1]
            if size >= 126:
                start += 2 if size == 126 else 8
                size = int.from_bytes(data[offset + 2 : start])
            if start + size > len(data):
                break
            if data[offset] == _BINARY_FRAME_BYTE:
                self._on_frame(data[start : start + size])
            offset = start + size
        self._buffer = data[offset:]


class DownloadConnection(ClientConnection):
    """Discards response bodies. `on_end` is called after each, and when the connection is lost."""

    def __init__(
        self,
        url: str,
        ssl_context: ssl.SSLContext,
        local_host: str | None,
        request: bytes,
        on_end: Callable[[], None],
    ) -> None:
        super().__init__(url, ssl_context, local_host, request, on_end)
        self._on_end = on_end
        self._remaining_bytes = 0

    def send_request(self, request: bytes) -> bool:
        """Return False if the connection is not open."""
        if self._transport is None or self._transport.is_closing():
            return False
        self._transport.write(request)
        return True

    def data_received(self, data: bytes) -> None:
        if not self._remaining_bytes:
            self._buffer += data
            header, separator, data = self._buffer.partition(_HEADER_END)
            if not separator:
                return
            match = _CONTENT_LENGTH.search(header)
            self._buffer, self._remaining_bytes = b"", int(match[1]) if match else len(data)
        self._remaining_bytes -= len(data)
        if not self._remaining_bytes:
            self._on_end()
