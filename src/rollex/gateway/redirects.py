"""Redirects workers from a gateway process that is much slower than most gateways.

The latency that is compared starts when a reveal has arrived, so a volunteer's link has no part in
it. A slow ledger or a general overload raises it on every gateway, and then no worker moves
(journal/slow-gateway.md).
"""

import asyncio
import heapq
import logging
import math
import random
import ssl
import time
from collections import deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from aiohttp import web

from rollex.gateway import metrics
from rollex.gateway.channel import Channel
from rollex.gateway.latency import LatencyWindow
from rollex.gateway.peers import open_gateway_probe
from rollex.gateway.weights import Member
from rollex.protocol.messages import Redirect

logger = logging.getLogger(__name__)

LATENCY_PATH = "/v1/reveal-latency"

CHECK_INTERVAL_S = 0.5
# One stall stays in a `LatencyWindow` for two checks.
CONFIRMATION_COUNT = 3
# Another gateway is faster if, in that many checks, this process's lowest latency exceeds that
# gateway's highest by both margins.
MIN_LATENCY_RATIO = 1.3
MIN_LATENCY_EXCESS_S = 0.025
# Per check and faster gateway. At 4 ms each, that is 8% of a core for a process that receives them.
REDIRECTS_PER_GATEWAY = 10
# From a worker's connection or last redirect, so that two gateways cannot pass it back and forth.
MIN_REDIRECT_INTERVAL_S = 30.0
# A process that finishes no reveals may be stalled, so its last latency expires.
MAX_LATENCY_AGE_S = 2.0
_MAX_PROBED_URLS = 8
_LAG_SAMPLES_PER_CHECK = 20


@dataclass(slots=True)
class _Candidate:
    channel: Channel
    member: Member
    eligible_at: float

    def get_sort_key(self) -> tuple[bool, int]:
        """Workers with the most slots go first, since they move the most samples per handshake.

        Those that serve weights go last, or the others would download from this slow process.
        """
        return self.member.bytes_per_s > 0, -self.member.slot_count


class Redirector:
    def __init__(
        self,
        reveal_latencies: LatencyWindow,
        gateway_urls: Sequence[str],
        ssl_context: ssl.SSLContext | None,
    ) -> None:
        self._reveal_latencies = reveal_latencies
        self._loop_lags = LatencyWindow()
        self._gateway_urls = random.sample(gateway_urls, min(len(gateway_urls), _MAX_PROBED_URLS))
        self._ssl_context = ssl_context
        self._candidates: dict[Channel, _Candidate] = {}
        self._latencies_s = deque([math.inf] * CONFIRMATION_COUNT, CONFIRMATION_COUNT)
        self._measured_at = -math.inf

    def add_worker(self, channel: Channel, member: Member) -> None:
        """Register a worker that can decode `Redirect`."""
        eligible_at = time.monotonic() + MIN_REDIRECT_INTERVAL_S
        self._candidates[channel] = _Candidate(channel, member, eligible_at)

    def remove_worker(self, channel: Channel) -> None:
        self._candidates.pop(channel, None)

    async def handle_probe(self, _request: web.Request) -> web.Response:
        """Answer with the highest recent latency in seconds, or infinity if there is none."""
        is_recent = time.monotonic() - self._measured_at < MAX_LATENCY_AGE_S
        return web.Response(text=f"{max(self._latencies_s) if is_recent else math.inf:.3f}")

    async def run(self) -> None:
        urls, was_slow = self._gateway_urls, False
        async with open_gateway_probe(urls, LATENCY_PATH, self._ssl_context) as probe_gateways:
            while len(urls) > 1:
                self._latencies_s.append(await self._measure_latency())
                self._measured_at = time.monotonic()
                latency_s, faster_urls = min(self._latencies_s), []
                if latency_s > MIN_LATENCY_EXCESS_S and self._can_redirect():
                    faster_urls = select_faster_urls(latency_s, await probe_gateways())
                if faster_urls:
                    self._redirect_workers(faster_urls)
                if faster_urls and not was_slow:
                    logger.warning("latency is %.3f s; redirecting to %s", latency_s, faster_urls)
                was_slow = bool(faster_urls)

    async def _measure_latency(self) -> float:
        """Return the p90 of reveals plus that of the loop's lag, for which they wait in sockets."""
        reveal_s = lag_s = None
        while reveal_s is None or lag_s is None:
            await self._sample_loop_lag()
            reveal_s, lag_s = self._reveal_latencies.end_interval(), self._loop_lags.end_interval()
        return reveal_s + lag_s

    async def _sample_loop_lag(self) -> None:
        """Take evenly spaced samples for `CHECK_INTERVAL_S`, so a stall counts by its length."""
        started_at = time.monotonic()
        for index in range(1, _LAG_SAMPLES_PER_CHECK + 1):
            due_at = started_at + CHECK_INTERVAL_S * index / _LAG_SAMPLES_PER_CHECK
            if (delay_s := due_at - time.monotonic()) > 0:
                await asyncio.sleep(delay_s)
            self._loop_lags.add_latency(max(0.0, time.monotonic() - due_at))

    def _can_redirect(self) -> bool:
        """Not while a version is announced: that load is uneven, and ends within seconds."""
        is_announcing = any(each.member.is_held for each in self._candidates.values())
        return not is_announcing and math.inf not in self._latencies_s

    def _redirect_workers(self, urls: list[str]) -> None:
        now = time.monotonic()
        candidates = (each for each in self._candidates.values() if each.eligible_at <= now)
        max_count = REDIRECTS_PER_GATEWAY * len(urls)
        for candidate in heapq.nsmallest(max_count, candidates, key=_Candidate.get_sort_key):
            candidate.eligible_at = now + MIN_REDIRECT_INTERVAL_S
            candidate.channel.send_message(Redirect(urls))
            metrics.REDIRECTS.inc()


def select_faster_urls(latency_s: float, latencies_by_url: Mapping[str, float]) -> list[str]:
    """Return the gateways that are much faster than `latency_s`, if at least half of all are.

    A minority could not take the load of the others.
    """
    limit_s = min(latency_s / MIN_LATENCY_RATIO, latency_s - MIN_LATENCY_EXCESS_S)
    urls = [url for url, other_s in latencies_by_url.items() if other_s < limit_s]
    return urls if 2 * len(urls) >= len(latencies_by_url) else []
