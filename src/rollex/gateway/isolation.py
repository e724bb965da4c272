"""Tells a gateway that is cut off from the ledger from an outage of the ledger itself.

In an outage, workers should stay connected: moving them all only causes a storm of handshakes.
But if another gateway does reach the ledger, they should move there at once. The same holds for
the blob stores, of which a write needs two, and for cell 0's stores, which hold the weights.
"""

import asyncio
import logging
import math
import secrets
import ssl
import time
from collections.abc import Awaitable, Callable, Sequence

import aiohttp
from aiohttp import web

from rollex.gateway import metrics
from rollex.gateway.calls import CallTracker
from rollex.gateway.intake import IntakeQueue
from rollex.gateway.listener import mark_authenticated
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient

logger = logging.getLogger(__name__)

_LEDGER_PATH = "/v1/ledger-reachability"
_STORES_PATH = "/v1/store-reachability"
_WEIGHTS_PATH = "/v1/weight-reachability"

_POLL_INTERVAL_S = 0.2
# Longer than an election, including the time that it takes to notice a silent leader.
_STALL_S = 1.4
_PROBE_TIMEOUT_S = 0.5
_MAX_REPLY_BYTES = 32
# When an outage ends, another gateway may be answered a moment before this one.
_LEDGER_CONFIRMATION_COUNT = 2
_STORES_CONFIRMATION_COUNT = 6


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
        self._weight_calls = CallTracker()
        self._weight_read_duration_s = 0.0
        # The probe paths of the services that only other gateways reach.
        self._isolated_paths: set[str] = set()
        # All gateways of a run have the same. Without it, probes would wait behind handshakes.
        self.probe_token = secrets.token_hex()

    @property
    def is_isolated(self) -> bool:
        return bool(self._isolated_paths)

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.get(_LEDGER_PATH, self._handle_ledger_probe),
            web.get(_STORES_PATH, self._handle_stores_probe),
            web.get(_WEIGHTS_PATH, self._handle_weights_probe),
        ]

    async def run(self, on_isolation: Callable[[], None]) -> None:
        connector = aiohttp.TCPConnector(ssl=self._ssl_context or True)
        timeout = aiohttp.ClientTimeout(total=_PROBE_TIMEOUT_S)
        async with (
            aiohttp.ClientSession(connector=connector, timeout=timeout) as self._http,
            asyncio.TaskGroup() as tasks,
        ):
            for arguments in (
                (_LEDGER_PATH, self._is_partitioned_from_ledger, _LEDGER_CONFIRMATION_COUNT),
                (_STORES_PATH, self._is_partitioned_from_stores, _STORES_CONFIRMATION_COUNT),
                (_WEIGHTS_PATH, self._is_partitioned_from_weights, _STORES_CONFIRMATION_COUNT),
            ):
                tasks.create_task(self._monitor_service(*arguments, on_isolation))

    async def poll_weight_stores(self, blobs: BlobClient, digest: bytes) -> None:
        """Read `digest`, a small blob that cell 0 keeps for the whole run, until cancelled.

        Downloads cannot serve as the test: they are cached, and end when the workers leave.
        """
        while True:
            started_at = time.monotonic()
            await self._weight_calls.track_call(blobs.get_blobs([digest]))
            self._weight_read_duration_s = time.monotonic() - started_at
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _monitor_service(
        self,
        path: str,
        is_partitioned: Callable[[], Awaitable[bool]],
        required_count: int,
        on_isolation: Callable[[], None],
    ) -> None:
        confirmation_count = 0
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            confirmation_count = confirmation_count + 1 if await is_partitioned() else 0
            if confirmation_count == 0:
                self._isolated_paths.discard(path)
            elif confirmation_count == required_count:
                logger.warning("only other gateways pass %s; sending workers to them", path)
                self._isolated_paths.add(path)
                on_isolation()
            metrics.ISOLATED.set(self.is_isolated)

    async def _handle_ledger_probe(self, request: web.Request) -> web.Response:
        """Answer with the seconds since the ledger last answered this process."""
        return self._answer_probe(request, self._intake.ledger_calls.get_answer_age_s())

    async def _handle_stores_probe(self, request: web.Request) -> web.Response:
        """Overloaded stores answer often but late, so a write in progress counts by its age."""
        calls = self._intake.store_calls
        return self._answer_probe(request, max(calls.get_answer_age_s(), calls.get_stall_s()))

    async def _handle_weights_probe(self, request: web.Request) -> web.Response:
        """Overloaded stores answer every gateway late, so a slow read counts by its duration."""
        age_s = max(self._weight_calls.get_answer_age_s(), self._weight_read_duration_s)
        return self._answer_probe(request, age_s)

    def _answer_probe(self, request: web.Request, age_s: float) -> web.Response:
        token = request.headers.get("Authorization", "").removeprefix("Bearer ")
        if token.isascii() and secrets.compare_digest(token, self.probe_token):
            mark_authenticated(request)
        return web.Response(text=f"{age_s:.3f}")

    async def _is_partitioned_from_weights(self) -> bool:
        is_stalled = self._weight_calls.get_stall_s() >= _STALL_S
        return is_stalled and await self._is_any_served(_WEIGHTS_PATH)

    async def _is_partitioned_from_ledger(self) -> bool:
        if not _is_unanswered(self._intake.ledger_calls):
            return False
        has_leader, is_served = await asyncio.gather(
            self._probe_leader(), self._is_any_served(_LEDGER_PATH)
        )
        return is_served and not has_leader and _is_unanswered(self._intake.ledger_calls)

    async def _is_partitioned_from_stores(self) -> bool:
        return _is_unanswered(self._intake.store_calls) and await self._is_any_served(_STORES_PATH)

    async def _probe_leader(self) -> bool:
        """A leader that answers is only overloaded, and moving workers would add to its load."""
        statuses = await self._ledger.get_node_statuses()
        return any(status is not None and status.role == "leader" for status in statuses)

    async def _is_any_served(self, path: str) -> bool:
        """Return whether any gateway has been answered since this one stalled."""
        urls = [url.rstrip("/") + path for url in self._gateway_urls]
        ages_s = await asyncio.gather(*map(self._fetch_answer_age_s, urls))
        return any(age_s < _STALL_S / 2 for age_s in ages_s)

    async def _fetch_answer_age_s(self, url: str) -> float:
        headers = {"Authorization": f"Bearer {self.probe_token}"}
        try:
            async with self._http.get(url, headers=headers) as response:
                return float(await response.content.read(_MAX_REPLY_BYTES))
        except (aiohttp.ClientError, TimeoutError, ValueError):
            return math.inf


def _is_unanswered(calls: CallTracker) -> bool:
    """A service that answers some calls late is overloaded, and not out of reach."""
    return min(calls.get_stall_s(), calls.get_answer_age_s()) >= _STALL_S
