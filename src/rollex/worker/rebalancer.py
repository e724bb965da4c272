"""Moves a worker back to its highest-ranked gateway, which evens the load after a failover.

The new connection is opened first, so a gateway that is still down costs the worker nothing
(journal/gateway-rebalancing.md).
"""

import asyncio
import contextlib
import math
import time
from typing import Protocol

from rollex.protocol.errors import RollexError
from rollex.transport.backoff import Backoff
from rollex.worker.channel import Channel
from rollex.worker.gateways import GatewayRotation
from rollex.worker.handshake import Handshake

FIRST_MOVE_DELAY_S = 30.0
MAX_MOVE_DELAY_S = 240.0
# The delays keep growing across connections, unless the last attempt is older than this.
_BACKOFF_RESET_S = 600.0
_IDLE_TIMEOUT_S = 10.0
_IDLE_POLL_INTERVAL_S = 0.1


class Client(Protocol):
    async def connect_gateway(self, gateway_url: str) -> Handshake:
        """Raise `RollexError` or `TimeoutError` if the gateway cannot serve."""

    def is_idle(self) -> bool:
        """Whether no request and no download is in progress."""


class Rebalancer:
    def __init__(self, gateways: GatewayRotation, client: Client) -> None:
        self._gateways = gateways
        self._client = client
        self._backoff = Backoff(FIRST_MOVE_DELAY_S, MAX_MOVE_DELAY_S)
        self._attempted_at = -math.inf
        self._search: asyncio.Task[None] | None = None
        self._handshake: Handshake | None = None

    @property
    def has_handshake(self) -> bool:
        return self._handshake is not None

    def start_search(self, channel: Channel) -> None:
        """End `channel` once a gateway of a higher rank has answered and the client is idle."""
        if self._search is None and self._gateways.list_preferred_urls():
            self._search = asyncio.create_task(self._search_gateways(channel))

    def cancel_search(self) -> None:
        if self._search is not None:
            self._search.cancel()
            self._search = None

    def take_handshake(self) -> Handshake | None:
        """Return the connection that the search has opened, and make its gateway current."""
        handshake, self._handshake = self._handshake, None
        if handshake is not None:
            self._gateways.select_url(handshake.gateway_url)
        return handshake

    async def aclose(self) -> None:
        if handshake := self.take_handshake():
            await handshake.connection.close()

    async def _search_gateways(self, channel: Channel) -> None:
        if time.monotonic() - self._attempted_at > _BACKOFF_RESET_S:
            self._backoff.reset()
        while True:
            await self._backoff.sleep()
            self._attempted_at = time.monotonic()
            for url in self._gateways.list_preferred_urls():
                if not self._gateways.is_blocked(url):
                    with contextlib.suppress(RollexError, TimeoutError):
                        self._handshake = await self._prepare_move(url)
                        channel.expire_deadline()
                        return

    async def _prepare_move(self, gateway_url: str) -> Handshake:
        await self._wait_until_idle()
        async with contextlib.AsyncExitStack() as on_error:
            handshake = await self._client.connect_gateway(gateway_url)
            on_error.push_async_callback(handshake.connection.close)
            await self._wait_until_idle()
            on_error.pop_all()
        return handshake

    async def _wait_until_idle(self) -> None:
        async with asyncio.timeout(_IDLE_TIMEOUT_S):
            while not self._client.is_idle():
                await asyncio.sleep(_IDLE_POLL_INTERVAL_S)
