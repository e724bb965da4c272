"""Server-side TLS with a small, fixed amount of memory per connection.

The event loop's own TLS gives each connection a 256 KiB buffer, which becomes resident as the heap
is reused, and two `MemoryBIO`s that keep the size of the largest read and write
(journal/gateway-memory.md).
"""

import asyncio
import contextlib
import ssl
from collections.abc import Callable
from typing import Any, cast

# Bounds the handshake, and the time for which `close` waits for unsent data.
TLS_TIMEOUT_S = 30.0
# TLS's limit on a record's plaintext. No more is put into a `MemoryBIO` at once.
_RECORD_BYTES = 16384


class TlsConnection(asyncio.Protocol, asyncio.Transport):
    """The protocol of a TCP transport, and the transport of the application's protocol.

    `create_protocol` is called after the handshake. The TCP transport does all flow control.
    With `server_hostname` it is a client.
    """

    __slots__ = (
        "_create_protocol",
        "_incoming",
        "_outgoing",
        "_protocol",
        "_timer",
        "_tls",
        "_transport",
    )

    def __init__(
        self,
        context: ssl.SSLContext,
        create_protocol: Callable[[], asyncio.BaseProtocol],
        server_hostname: str | None = None,
    ) -> None:
        self._create_protocol = create_protocol
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(
            self._incoming, self._outgoing, server_hostname is None, server_hostname
        )
        # None until the handshake has finished, and after the connection is lost.
        self._protocol: asyncio.Protocol | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._start_timer()
        if not self._tls.server_side:
            self._read_records()

    def data_received(self, data: bytes) -> None:
        try:
            for start in range(0, len(data), _RECORD_BYTES):
                if self._transport.is_closing():
                    return
                self._incoming.write(data[start : start + _RECORD_BYTES])
                self._read_records()
        except ssl.SSLError:
            # The alert tells the client why.
            self._flush_records()
            self.abort()

    def eof_received(self) -> None:
        self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        protocol, self._protocol = self._protocol, None
        if protocol is not None:
            protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        if self._protocol is None:
            self.abort()
        else:
            self._protocol.pause_writing()

    def resume_writing(self) -> None:
        if self._protocol is not None:
            self._protocol.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._transport.is_closing():
            return
        records = []
        try:
            for start in range(0, len(data), _RECORD_BYTES):
                self._tls.write(data[start : start + _RECORD_BYTES])
                records.append(self._outgoing.read())
        except ssl.SSLError:
            self.abort()
        else:
            self._transport.writelines(records)

    def close(self) -> None:
        """Send close_notify after the buffered data, and do not wait for the client's."""
        if not self._transport.is_closing():
            with contextlib.suppress(ssl.SSLError):
                self._tls.unwrap()
            self._flush_records()
            self._transport.close()
            self._timer.cancel()
            self._start_timer()

    def abort(self) -> None:
        self._transport.abort()

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()

    def get_write_buffer_size(self) -> int:
        return self._transport.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "sslcontext":
            return self._tls.context
        return self._transport.get_extra_info(name, default)

    def get_protocol(self) -> asyncio.BaseProtocol:
        assert self._protocol is not None
        return self._protocol

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = cast(asyncio.Protocol, protocol)

    def _read_records(self) -> None:
        """Process all of `_incoming`. OpenSSL keeps the part of an incomplete record."""
        try:
            if self._protocol is None:
                self._tls.do_handshake()
                self._timer.cancel()
                self._protocol = cast(asyncio.Protocol, self._create_protocol())
                self._protocol.connection_made(self)
            while self._incoming.pending and not self._transport.is_closing():
                if plaintext := self._tls.read(_RECORD_BYTES):
                    self._protocol.data_received(plaintext)
                else:
                    self.close()
        except ssl.SSLWantReadError:
            pass
        self._flush_records()

    def _flush_records(self) -> None:
        if self._outgoing.pending and not self._transport.is_closing():
            self._transport.write(self._outgoing.read())

    def _start_timer(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(TLS_TIMEOUT_S, self.abort)
