"""Turns the connections that either end opens into one lasting link from a source to a receiver."""

import asyncio
import time
from functools import partial
from typing import Protocol

from rollex.protocol.swarm import DelayProbe, DelayReply, LinkReady, OpenLink, PeerMessage
from rollex.weights.swarm.connection import PeerConnection, compute_tag
from rollex.weights.swarm.network import PeerNetwork
from rollex.weights.swarm.uplink import DelayMeter

OPEN_TIMEOUT_S = 5.0
_MAX_UNMATCHED_CONNECTIONS = 256
# One that each end has dialed.
_MAX_CONNECTIONS_PER_LINK = 2


class LinkHandler(Protocol):
    def handle_open(self, link: "Link") -> None: ...

    def handle_message(self, link: "Link", message: PeerMessage) -> None:
        """Raise `CorruptDataError` to close the link."""

    def handle_close(self, link: "Link") -> None:
        """Called once, also for a link that never opened."""


class Link:
    def __init__(self, notice: OpenLink, handler: LinkHandler, network: PeerNetwork) -> None:
        self.link_id = notice.link_id
        self.receiver_value = notice.receiver_value or 0.0
        self.is_standby = notice.is_standby
        self.is_closed = False
        self._is_source = notice.receiver_value is not None
        self._key = notice.key
        self._handler = handler
        self._meters = network.uplink.meters
        self._download_meter = network.download_meter
        # Once the link is open, only the connection that it uses.
        self._connections: list[PeerConnection] = []
        self._is_open = False
        self._timer = asyncio.get_running_loop().call_later(OPEN_TIMEOUT_S, self.close)
        self._dialing: asyncio.Task[None] | None = None
        if notice.address is not None:
            create = partial(PeerConnection, lambda c, _: self.add_connection(c), is_dialed=True)
            dialing = network.connect(notice.address, notice.is_punched, create)
            self._dialing = asyncio.create_task(dialing)

    @property
    def unsent_bytes(self) -> int:
        return self._connections[0].unsent_bytes if self._is_open else 0

    def add_connection(self, connection: PeerConnection) -> None:
        if self._is_open or self.is_closed or len(self._connections) == _MAX_CONNECTIONS_PER_LINK:
            connection.close()
            return
        self._connections.append(connection)
        connection.on_message = lambda _: self._choose_connection(connection)
        connection.set_key(self._key, is_source=self._is_source)
        if not self._is_source:
            connection.send_message(LinkReady())

    def send_message(self, message: PeerMessage) -> None:
        if self._is_open:
            self._connections[0].send_message(message)

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed, self._is_open = True, False
            self._stop_opening()
            self._meters.pop(self, None)
            self._handler.handle_close(self)

    def _choose_connection(self, connection: PeerConnection) -> None:
        """The peer has proved on `connection` that it holds the key."""
        self._connections.remove(connection)
        self._stop_opening()
        self._connections, self._is_open = [connection], True
        self._meters[self] = DelayMeter(connection.send_message)
        connection.on_message = self._handle_message
        connection.on_close = self.close
        connection.meter = self._download_meter
        if self._is_source:
            connection.send_message(LinkReady())
        self._handler.handle_open(self)

    def _handle_message(self, message: PeerMessage) -> None:
        if isinstance(message, (DelayProbe, DelayReply)):
            self._meters[self].handle_message(message, time.monotonic())
        else:
            self._handler.handle_message(self, message)

    def _stop_opening(self) -> None:
        self._timer.cancel()
        if self._dialing is not None:
            self._dialing.cancel()
        for connection in self._connections:
            connection.close()
        self._dialing, self._connections = None, []


class LinkTable:
    """Matches inbound connections to links. A connection can arrive before its link's notice."""

    def __init__(self, network: PeerNetwork) -> None:
        self._network = network
        self._links_by_tag: dict[bytes, Link] = {}
        # Oldest first, each with its tag once that has arrived.
        self._unmatched: dict[PeerConnection, bytes | None] = {}

    async def listen(self) -> None:
        await self._network.listen(self._accept_connection)

    def list_links(self) -> list[Link]:
        return list(self._links_by_tag.values())

    def open_link(self, notice: OpenLink, handler: LinkHandler) -> None:
        links = self._links_by_tag.items()
        self._links_by_tag = {tag: link for tag, link in links if not link.is_closed}
        tag = compute_tag(notice.key)
        self._links_by_tag[tag] = Link(notice, handler, self._network)
        for connection in [each for each, other in self._unmatched.items() if other == tag]:
            self._match_connection(connection, tag)

    def close_links(self) -> None:
        for link in self.list_links():
            link.close()
        for connection in self._unmatched:
            connection.close()

    def _accept_connection(self) -> PeerConnection:
        if len(self._unmatched) == _MAX_UNMATCHED_CONNECTIONS:
            self._drop_if_unmatched(next(iter(self._unmatched)))
        connection = PeerConnection(self._match_connection, is_dialed=False)
        self._unmatched[connection] = None
        asyncio.get_running_loop().call_later(OPEN_TIMEOUT_S, self._drop_if_unmatched, connection)
        return connection

    def _match_connection(self, connection: PeerConnection, tag: bytes) -> None:
        if link := self._links_by_tag.get(tag):
            self._unmatched.pop(connection, None)
            link.add_connection(connection)
        elif connection in self._unmatched:
            self._unmatched[connection] = tag

    def _drop_if_unmatched(self, connection: PeerConnection) -> None:
        if connection in self._unmatched:
            del self._unmatched[connection]
            connection.close()
