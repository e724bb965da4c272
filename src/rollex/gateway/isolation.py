"""Tells a gateway that is cut off from the ledger from an outage of the ledger itself.

In an outage, workers should stay connected: moving them all only causes a storm of handshakes.
But if another gateway does reach the ledger, they should move there at once.
"""

import asyncio
import logging
import ssl
from collections.abc import Callable, Sequence

from aiohttp import web

from rollex.gateway.intake import IntakeQueue
from rollex.gateway.peers import open_gateway_probe
from rollex.ledger.client import LedgerClient

logger = logging.getLogger(__name__)

REACHABILITY_PATH = "/v1/ledger-reachability"

_POLL_INTERVAL_S = 0.2
# Longer than an election, including the time that it takes to notice a silent leader.
_STALL_S = 1.4
_LEADER_TIMEOUT_S = 0.3
# When an outage ends, another gateway may be answered a moment before this one.
_CONFIRMATION_COUNT = 2


class IsolationMonitor:
    def __init__(
        self,
        ledger: LedgerClient,
        intake: IntakeQueue,
        gateway_urls: Sequence[str],
        ssl_context: ssl.SSLContext | None,
    ) -> None:
        self._ledger = ledger
        self._intake = intake
        self._gateway_urls = gateway_urls
        self._ssl_context = ssl_context
        self._confirmation_count = 0

    @property
    def is_isolated(self) -> bool:
        return self._confirmation_count >= _CONFIRMATION_COUNT

    async def handle_probe(self, _request: web.Request) -> web.Response:
        """Answer with the seconds since the ledger last answered this process."""
        return web.Response(text=f"{self._intake.get_answer_age_s():.3f}")

    async def run(self, on_isolation: Callable[[], None]) -> None:
        probe = open_gateway_probe(self._gateway_urls, REACHABILITY_PATH, self._ssl_context)
        async with probe as probe_gateways:
            while True:
                await asyncio.sleep(_POLL_INTERVAL_S)
                if self._intake.get_stall_s() < _STALL_S:
                    self._confirmation_count = 0
                    continue
                was_isolated = self.is_isolated
                has_leader, ages_s = await asyncio.gather(self._probe_leader(), probe_gateways())
                # Whether the ledger has answered any gateway since this one stalled.
                is_any_served = any(age_s < _STALL_S / 2 for age_s in ages_s.values())
                is_confirmed = is_any_served and not has_leader
                self._confirmation_count = self._confirmation_count + 1 if is_confirmed else 0
                if self.is_isolated and not was_isolated:
                    logger.warning("only other gateways reach the ledger; sending workers to them")
                    on_isolation()

    async def _probe_leader(self) -> bool:
        """A leader that answers is only overloaded, and moving workers would add to its load."""
        try:
            async with asyncio.timeout(_LEADER_TIMEOUT_S):
                statuses = await self._ledger.get_node_statuses()
        except TimeoutError:
            return False
        return any(status is not None and status.role == "leader" for status in statuses)
