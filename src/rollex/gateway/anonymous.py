"""Limits what connections cost before they have shown a key or a download token.

After a small allowance, such a connection is read one slice at a time, in the fair queue and at the
pace of new connections. So it takes only the CPU time that workers leave, whatever it sends
(journal/anonymous-connections.md).
"""

import asyncio
import time
from collections.abc import Callable
from typing import cast

from prometheus_client import Counter

from rollex.transport.forwarding import ForwardingProtocol
from rollex.transport.http import KEEPALIVE_TIMEOUT_S

# The allowance covers a TLS handshake, the upgrade and `hello`. Small reads count as a share of it.
FREE_BYTES = 4096
FREE_READ_COUNT = 8
# Bounds the unspent allowances together, so that a client cannot spend those of many at once.
MAX_TOTAL_FREE_BYTES = 8 * FREE_BYTES
SLICE_BYTES = 1024
MAX_ANONYMOUS_BYTES = 65_536
# Each takes a descriptor and, with TLS, about 60 KB.
MAX_ANONYMOUS_CONNECTIONS = 8192

DROPPED_CONNECTIONS = Counter(
    "rollex_dropped_connections",
    "Connections closed before their handshake, because the client had left or the queue was full",
)


class AnonymousConnections:
    def __init__(self) -> None:
        self.by_descriptor: dict[int, AnonymousConnection] = {}
        self.free_bytes = 0
        # The time that their data has held the event loop, mostly in TLS handshakes.
        self.busy_s = 0.0
        # Sources and their connections are oldest first.
        self._by_source: dict[str, dict[AnonymousConnection, None]] = {}
        # Updated only by `add_connection`, so it is approximate, but eviction needs no scan.
        self._largest: dict[AnonymousConnection, None] = {}

    def add_connection(self, connection: "AnonymousConnection") -> None:
        """Beyond the limit, close the oldest connection of the largest, or the oldest, source."""
        self.by_descriptor[connection.descriptor] = connection
        connections = self._by_source.setdefault(connection.source, {})
        connections[connection] = None
        self._largest = max(self._largest, connections, key=len)
        if len(self.by_descriptor) > MAX_ANONYMOUS_CONNECTIONS:
            evicted = (
                self._largest if len(self._largest) > 1 else next(iter(self._by_source.values()))
            )
            self.remove_connection(oldest := next(iter(evicted)))
            DROPPED_CONNECTIONS.inc()
            oldest.close()

    def remove_connection(self, connection: "AnonymousConnection") -> None:
        if self.by_descriptor.get(connection.descriptor) is connection:
            del self.by_descriptor[connection.descriptor]
        if (connections := self._by_source.get(connection.source)) is not None:
            connections.pop(connection, None)
            if not connections:
                del self._by_source[connection.source]


class AnonymousConnection(ForwardingProtocol):
    """Passes data to `protocol`. Beyond the allowance it calls `enqueue`, and waits for its turn.

    It is in `connections` until it is authenticated or lost.
    """

    def __init__(
        self,
        protocol: asyncio.BaseProtocol,
        enqueue: Callable[["AnonymousConnection"], None],
        connections: AnonymousConnections,
        source: str,
    ) -> None:
        super().__init__(protocol)
        self.source = source
        self._enqueue = enqueue
        self._connections = connections
        connections.free_bytes = min(connections.free_bytes + FREE_BYTES, MAX_TOTAL_FREE_BYTES)
        self._free_bytes, self._byte_count = FREE_BYTES, 0
        # While it has data, the connection is in the queue.
        self._buffer = b""
        self._timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.descriptor: int = transport.get_extra_info("socket").fileno()
        self._connections.add_connection(self)
        self.restart_timeout()
        self._protocol.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.cancel_timeout()
        self._connections.remove_connection(self)
        super().connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        connections, cost_bytes = self._connections, max(len(data), FREE_BYTES // FREE_READ_COUNT)
        self._free_bytes -= cost_bytes
        self._byte_count += len(data)
        if self._byte_count > MAX_ANONYMOUS_BYTES:
            self.close()
        elif not self._buffer and self._free_bytes >= 0 and cost_bytes <= connections.free_bytes:
            connections.free_bytes -= cost_bytes
            self._deliver_data(data)
        else:
            if not self._buffer:
                self._enqueue(self)
            self._buffer += data
            self._transport.pause_reading()

    def deliver_slice(self) -> None:
        if len(self._buffer) <= SLICE_BYTES:
            self._deliver_buffer()
        elif not self._transport.is_closing():
            data, self._buffer = self._buffer[:SLICE_BYTES], self._buffer[SLICE_BYTES:]
            self._enqueue(self)
            self._deliver_data(data)

    def restart_timeout(self) -> None:
        """Close the connection unless it completes a request within `KEEPALIVE_TIMEOUT_S`."""
        self.cancel_timeout()
        self._timer = asyncio.get_running_loop().call_later(KEEPALIVE_TIMEOUT_S, self.close)

    def cancel_timeout(self) -> None:
        if self._timer is not None:
            self._timer.cancel()

    def remove_limit(self) -> None:
        self.cancel_timeout()
        self._connections.remove_connection(self)
        if not self._transport.is_closing():
            self._transport.set_protocol(self._protocol)
            self._deliver_buffer()

    def close(self) -> None:
        self._transport.abort()

    def _deliver_buffer(self) -> None:
        data, self._buffer = self._buffer, b""
        if data and not self._transport.is_closing():
            self._transport.resume_reading()
            self._deliver_data(data)

    def _deliver_data(self, data: bytes) -> None:
        started_at = time.monotonic()
        self._protocol.data_received(data)
        self._connections.busy_s += time.monotonic() - started_at
