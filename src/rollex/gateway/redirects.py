"""Redirects workers from a gateway process that is much slower than most gateways.

The latency that is compared starts when a reveal has arrived, so a volunteer's link has no part in
it. A slow ledger or a general overload raises it on every gateway, and then no worker moves
(journal/slow-gateway.md).
"""

import asyncio
import heapq
import logging
import math
import ssl
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from aiohttp import web

from rollex.gateway import metrics
from rollex.gateway.channel import Channel
from rollex.gateway.latency import LatencyWindow
from rollex.gateway.peers import open_gateway_probe
from rollex.protocol.messages import MAX_LISTED_GATEWAYS, Redirect

logger = logging.getLogger(__name__)

LATENCY_PATH = "/v1/reveal-latency"

CHECK_INTERVAL_S = 0.5
# Another gateway is faster if this process's latency exceeds its latency by both margins.
MIN_LATENCY_RATIO = 1.5
MIN_LATENCY_EXCESS_S = 0.03
# One stall stays in the `LatencyWindow` for two checks.
CONFIRMATION_COUNT = 3
# Per check and faster gateway. At 4 ms each, that is 8% of a core for a process that receives them.
REDIRECTS_PER_GATEWAY = 10
# A worker ignores a redirect if it cannot connect, or if its download does not end in time.
REPEAT_INTERVAL_S = 30.0


@dataclass(slots=True)
class _Candidate:
    channel: Channel
    slot_count: int
    redirected_at: float = -math.inf


class Redirector:
    def __init__(
        self,
        latencies: LatencyWindow,
        gateway_urls: Sequence[str],
        ssl_context: ssl.SSLContext | None,
    ) -> None:
        self._latencies = latencies
        self._gateway_urls = gateway_urls[:MAX_LISTED_GATEWAYS]
        self._ssl_context = ssl_context
        self._candidates: dict[Channel, _Candidate] = {}
        self._latency_s: float | None = None

    def add_worker(self, channel: Channel, slot_count: int) -> None:
        """Register a worker that can decode `Redirect`."""
        self._candidates[channel] = _Candidate(channel, slot_count)

    def remove_worker(self, channel: Channel) -> None:
        self._candidates.pop(channel, None)

    async def handle_probe(self, _request: web.Request) -> web.Response:
        """Answer with this process's latency in seconds, or infinity if it is unknown."""
        return web.Response(text="inf" if self._latency_s is None else f"{self._latency_s:.3f}")

    async def run(self) -> None:
        urls, slow_check_count = self._gateway_urls, 0
        async with open_gateway_probe(urls, LATENCY_PATH, self._ssl_context) as probe_gateways:
            while len(urls) > 1:
                await asyncio.sleep(CHECK_INTERVAL_S)
                latency_s = self._latency_s = self._latencies.end_interval()
                faster_urls = []
                if latency_s is not None and latency_s > MIN_LATENCY_EXCESS_S:
                    faster_urls = select_faster_urls(latency_s, await probe_gateways())
                slow_check_count = slow_check_count + 1 if faster_urls else 0
                if slow_check_count == CONFIRMATION_COUNT:
                    logger.warning(
                        "reveal latency p90 is %.3f s; redirecting workers to %s",
                        latency_s,
                        ", ".join(faster_urls),
                    )
                if slow_check_count >= CONFIRMATION_COUNT:
                    self._redirect_workers(faster_urls)

    def _redirect_workers(self, urls: list[str]) -> None:
        """Those with the most slots go first, since they move the most samples per handshake."""
        now = time.monotonic()
        cutoff = now - REPEAT_INTERVAL_S
        candidates = (each for each in self._candidates.values() if each.redirected_at < cutoff)
        max_count = REDIRECTS_PER_GATEWAY * len(urls)
        for candidate in heapq.nlargest(max_count, candidates, key=lambda each: each.slot_count):
            candidate.redirected_at = now
            candidate.channel.send_message(Redirect(urls))
            metrics.REDIRECTS.inc()


def select_faster_urls(latency_s: float, latencies_by_url: Mapping[str, float]) -> list[str]:
    """Return the gateways that are much faster than `latency_s`, if at least half of all are.

    A minority could not take the load of the others.
    """
    limit_s = min(latency_s / MIN_LATENCY_RATIO, latency_s - MIN_LATENCY_EXCESS_S)
    urls = [url for url, other_s in latencies_by_url.items() if other_s < limit_s]
    return urls if 2 * len(urls) >= len(latencies_by_url) else []
