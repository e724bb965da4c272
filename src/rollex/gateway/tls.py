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
        "_has_partial_record",
        "_incoming",
        "_outgoing",
        "_protocol",
        "_timer",
        "_tls",
        "_transport",
        "get_write_buffer_size",
        "is_closing",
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
        self._has_partial_record = False
        # None until the handshake has finished, and after the connection is lost.
        self._protocol: asyncio.Protocol | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        # Every write calls both, and a forwarding method would add a Python frame to each.
        self.is_closing = self._transport.is_closing  # type: ignore[method-assign]
        self.get_write_buffer_size = self._transport.get_write_buffer_size  # type: ignore[method-assign]
        self._start_timer()
        if not self._tls.server_side:
            self.data_received(b"")

    def data_received(self, data: bytes) -> None:
        """OpenSSL keeps the part of an incomplete record, so `_incoming` ends up empty."""
        if len(data) > _RECORD_BYTES:
            for start in range(0, len(data), _RECORD_BYTES):
                self.data_received(data[start : start + _RECORD_BYTES])
            return
        incoming = self._incoming
        if self.is_closing():
            return
        incoming.write(data)
        try:
            if self._protocol is None:
                self._tls.do_handshake()
                self._timer.cancel()
                self._protocol = cast(asyncio.Protocol, self._create_protocol())
                self._protocol.connection_made(self)
            while (byte_count := incoming.pending) and not self.is_closing():
                # `read` allocates this size. A record is longer than its plaintext.
                plaintext = self._tls.read(
                    _RECORD_BYTES if self._has_partial_record else byte_count
                )
                self._has_partial_record = False
                if plaintext:
                    self._protocol.data_received(plaintext)
                else:
                    self.close()
        except ssl.SSLWantReadError:
            self._has_partial_record = True
        except ssl.SSLError:
            # The alert tells the client why.
            self._flush_records()
            self.abort()
        if self._outgoing.pending:
            self._flush_records()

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
        if self.is_closing():
            return
        try:
            if 0 < len(data) <= _RECORD_BYTES:
                self._tls.write(data)
                self._transport.write(self._outgoing.read())
                return
            records = []
            for start in range(0, len(data), _RECORD_BYTES):
                self._tls.write(data[start : start + _RECORD_BYTES])
                records.append(self._outgoing.read())
        except ssl.SSLError:
            self.abort()
        else:
            self._transport.writelines(records)

    def close(self) -> None:
        """Send close_notify after the buffered data, and do not wait for the client's."""
        if not self.is_closing():
            with contextlib.suppress(ssl.SSLError):
                self._tls.unwrap()
            self._flush_records()
            self._transport.close()
            self._timer.cancel()
            self._start_timer()

    def abort(self) -> None:
        self._transport.abort()

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "sslcontext":
            return self._tls.context
        return self._transport.get_extra_info(name, default)

    def get_protocol(self) -> asyncio.BaseProtocol:
        assert self._protocol is not None
        return self._protocol

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = cast(asyncio.Protocol, protocol)

    def _flush_records(self) -> None:
        if self._outgoing.pending and not self.is_closing():
            self._transport.write(self._outgoing.read())

    def _start_timer(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(TLS_TIMEOUT_S, self.abort)
