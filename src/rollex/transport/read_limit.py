"""A temporary limit on the bytes that a connection passes to its protocol."""

import asyncio

from rollex.transport.forwarding import ForwardingProtocol


class ReadLimit(ForwardingProtocol):
    """Aborts `transport` if it receives more than `max_bytes` in total before `remove`."""

    def __init__(self, transport: asyncio.Transport, max_bytes: int) -> None:
        super().__init__(transport.get_protocol())
        self._transport = transport
        self._remaining_bytes = max_bytes
        transport.set_protocol(self)

    def remove(self) -> None:
        if not self._transport.is_closing():
            self._transport.set_protocol(self._protocol)

    def data_received(self, data: bytes) -> None:
        self._remaining_bytes -= len(data)
        if self._remaining_bytes < 0:
            self._transport.abort()
        else:
            self._protocol.data_received(data)
