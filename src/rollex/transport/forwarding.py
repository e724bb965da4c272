"""The base of protocols that stand between a transport and its protocol."""

import asyncio
from typing import cast


class ForwardingProtocol(asyncio.Protocol):
    """Forwards the events of an open connection, except for its data."""

    def __init__(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = cast(asyncio.Protocol, protocol)

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()
