"""Server-side TLS with a small, fixed amount of memory per connection.

The event loop's own TLS gives each connection a 256 KiB buffer, which becomes resident as the heap
is reused, and two `MemoryBIO`s that keep the size of the largest read and write
(journal/gateway-memory.md).
"""

import asyncio
import contextlib
import ssl
from collections.abc import Callable
from enum import Enum, auto
from functools import partial
from typing import Any, cast

from rollex.gateway.handshake_threads import HandshakeThreads

# Bounds the handshake, and the time for which `close` waits for unsent data.
TLS_TIMEOUT_S = 30.0
# TLS's limit on a record's plaintext. No more is put into a `MemoryBIO` at once.
_RECORD_BYTES = 16384


class _HandshakeState(Enum):
    NEEDS_DATA = auto()
    FINISHED = auto()
    FAILED = auto()


def _run_handshake_step(tls: ssl.SSLObject) -> _HandshakeState:
    try:
        tls.do_handshake()
    except ssl.SSLWantReadError:
        return _HandshakeState.NEEDS_DATA
    except ssl.SSLError:
        return _HandshakeState.FAILED
    return _HandshakeState.FINISHED


class TlsConnection(asyncio.Protocol, asyncio.Transport):
    """The protocol of a TCP transport, and the transport of the application's protocol.

    `create_protocol` is called after the handshake. The TCP transport does all flow control.
    With `server_hostname` it is a client. Without `threads` the handshake runs on the event loop.
    """

    __slots__ = (
        "_create_protocol",
        "_early_data",
        "_has_partial_record",
        "_incoming",
        "_is_in_step",
        "_outgoing",
        "_protocol",
        "_threads",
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
        threads: HandshakeThreads | None = None,
    ) -> None:
        self._create_protocol = create_protocol
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(
            self._incoming, self._outgoing, server_hostname is None, server_hostname
        )
        self._has_partial_record = False
        self._threads = threads
        # During a step of the handshake, only its thread may use `_tls` and the two BIOs.
        self._is_in_step = False
        self._early_data = b""
        # None until the handshake has finished, and after the connection is lost.
        self._protocol: asyncio.Protocol | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        # Every write calls both, and a forwarding method would add a Python frame to each.
        self.is_closing = self._transport.is_closing  # type: ignore[method-assign]
        self.get_write_buffer_size = self._transport.get_write_buffer_size  # type: ignore[method-assign]
        self._start_timer()
        if not self._tls.server_side:
            self._start_handshake_step()

    def data_received(self, data: bytes) -> None:
        """OpenSSL keeps the part of an incomplete record, so `_incoming` ends up empty."""
        if self._protocol is None:
            self._early_data += data
            self._start_handshake_step()
            return
        if len(data) > _RECORD_BYTES:
            for start in range(0, len(data), _RECORD_BYTES):
                self.data_received(data[start : start + _RECORD_BYTES])
            return
        incoming = self._incoming
        if self.is_closing():
            return
        incoming.write(data)
        try:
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
        if self._is_in_step:
            self.abort()
        elif not self.is_closing():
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

    def _start_handshake_step(self) -> None:
        if self._is_in_step or self.is_closing():
            return
        self._incoming.write(self._early_data[:_RECORD_BYTES])
        self._early_data, self._is_in_step = self._early_data[_RECORD_BYTES:], True
        run_step = partial(_run_handshake_step, self._tls)
        if self._threads is None:
            self._finish_handshake_step(run_step())
        else:
            self._threads.submit_step(run_step, self._finish_handshake_step)

    def _finish_handshake_step(self, state: _HandshakeState) -> None:
        self._is_in_step = False
        if state is _HandshakeState.FINISHED and not self.is_closing():
            self._timer.cancel()
            self._protocol = cast(asyncio.Protocol, self._create_protocol())
            self._protocol.connection_made(self)
            data, self._early_data = self._early_data, b""
            self.data_received(data)
            return
        # After a failure, the alert tells the client why.
        self._flush_records()
        if state is _HandshakeState.FAILED:
            self.abort()
        elif self._early_data:
            self._start_handshake_step()

    def _flush_records(self) -> None:
        if self._outgoing.pending and not self.is_closing():
            self._transport.write(self._outgoing.read())

    def _start_timer(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(TLS_TIMEOUT_S, self.abort)
