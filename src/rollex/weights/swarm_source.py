"""Downloads files along a gateway's plans, and replaces sources that fail."""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from typing import NamedTuple

from prometheus_client import Counter

from rollex.protocol.errors import CorruptDataError, RollexError, UnavailableError
from rollex.protocol.swarm import (
    MAX_REROUTES_PER_STRIPE,
    DownloadPlan,
    FileReceived,
    PlanRequest,
    Priority,
    Reroute,
    Route,
    SourceFailed,
    SwarmNotice,
    SwarmRequest,
)
from rollex.weights.download import Download
from rollex.weights.http_source import HttpSource
from rollex.weights.index import FileIndex, decode_index
from rollex.weights.transport import HttpTransport

logger = logging.getLogger(__name__)

# How long to wait for a plan that the gateway should push, and for the reply to a request.
PUSH_TIMEOUT_S = 0.5
REPLY_TIMEOUT_S = 2.0
MAX_STORED_PLANS = 4

# A source is replaced if it is silent for a third of the expected time, within these bounds...
MIN_SILENCE_TIMEOUT_S = 1.5
MAX_SILENCE_TIMEOUT_S = 5.0
# ...or falls behind the pace at which the stripe takes twice the expected time, within these.
MIN_STRIPE_TIMEOUT_S = 8.0
MAX_STRIPE_TIMEOUT_S = 3600.0
# After this many failed peer streams in a row, a firewall is the likely cause.
MAX_CONSECUTIVE_PEER_FAILURES = 32

RECEIVED_BYTES = Counter(
    "rollex_weight_received_bytes", "Bytes of chunks that this worker downloaded", ["source"]
)
_RECEIVED_BYTES_BY_IS_PEER = (RECEIVED_BYTES.labels("operator"), RECEIVED_BYTES.labels("peer"))


class _Connection(NamedTuple):
    gateway_url: str
    send: Callable[[SwarmRequest], None]


class _Transfer:
    """One attempt at a file. Without an estimate, the first stripe to finish sets the pace."""

    def __init__(self, download: Download, stripe_count: int, expected_s: float | None) -> None:
        self.download = download
        self.stripe_count = stripe_count
        self.expected_s = expected_s
        self.reroutes: dict[int, asyncio.Future[Route]] = {}

    def compute_deadline(self, started_at: float, now: float, received_share: float) -> float:
        expected_s = MAX_STRIPE_TIMEOUT_S if self.expected_s is None else self.expected_s
        silence_s = min(max(expected_s / 3, MIN_SILENCE_TIMEOUT_S), MAX_SILENCE_TIMEOUT_S)
        stripe_s = min(max(2 * expected_s, MIN_STRIPE_TIMEOUT_S), MAX_STRIPE_TIMEOUT_S)
        return min(now, started_at + stripe_s * received_share) + silence_s


class SwarmSource:
    """A `FileSource` for one file at a time. `on_start` is called when a download can be served."""

    def __init__(self, transport: HttpTransport, on_start: Callable[[], None]) -> None:
        self._transport = transport
        self._on_start = on_start
        self._connection: _Connection | None = None
        self._plans: dict[bytes, DownloadPlan] = {}
        self._plan_added = asyncio.Event()
        self._pushed_digest: bytes | None = None
        # The file whose plan has just timed out in `fetch_index`.
        self._unplanned_digest: bytes | None = None
        self._transfer: _Transfer | None = None
        self._peer_failure_count = 0

    @property
    def can_reach_peers(self) -> bool:
        is_firewalled = self._peer_failure_count >= MAX_CONSECUTIVE_PEER_FAILURES
        return not (self._transport.has_proxy or is_firewalled)

    @property
    def current_download(self) -> Download | None:
        return None if self._transfer is None else self._transfer.download

    def connect(self, gateway_url: str, send: Callable[[SwarmRequest], None]) -> None:
        self._connection = _Connection(gateway_url, send)
        self._transport.add_gateway(gateway_url)
        self._peer_failure_count = 0

    def disconnect(self) -> None:
        self._connection = None
        self._plans.clear()
        self._pushed_digest = None

    def send_request(self, request: SwarmRequest) -> None:
        if self._connection is not None:
            self._connection.send(request)

    def expect_plan(self, index_digest: bytes) -> None:
        """Note that the gateway sends this file's plan without being asked."""
        self._pushed_digest = index_digest

    def handle_notice(self, notice: SwarmNotice) -> None:
        transfer = self._transfer
        is_current = transfer is not None and transfer.download.index_digest == notice.index_digest
        if isinstance(notice, Reroute):
            reply = transfer.reroutes.get(notice.stripe_index) if transfer and is_current else None
            if reply is not None and not reply.done():
                reply.set_result(notice.route)
        elif not is_current:
            self._plans[notice.index_digest] = notice
            if len(self._plans) > MAX_STORED_PLANS:
                del self._plans[next(iter(self._plans))]
            self._plan_added.set()
            self._plan_added.clear()

    def get_gateway_source(self) -> HttpSource:
        return HttpSource(self._transport, self._get_gateway_url())

    async def fetch_index(self, index_digest: bytes) -> FileIndex:
        plan = await self._obtain_plan(index_digest)
        if plan is not None:
            try:
                return decode_index(plan.encoded_index, index_digest)
            except CorruptDataError:
                del self._plans[index_digest]
                raise
        self._unplanned_digest = index_digest
        return await self.get_gateway_source().fetch_index(index_digest)

    async def complete_download(self, download: Download) -> None:
        self._on_start()
        index_digest = download.index_digest
        plan = await self._obtain_plan(index_digest)
        self._plans.pop(index_digest, None)
        self._unplanned_digest = None
        routes = plan.routes if plan else [Route("", False, Priority.CATCH_UP)]
        transfer = _Transfer(download, len(routes), plan.expected_s if plan else None)
        self._transfer = transfer
        try:
            async with asyncio.TaskGroup() as group:
                for stripe_index, route in enumerate(routes):
                    group.create_task(self._download_stripe(transfer, stripe_index, route))
        except* (RollexError, OSError) as errors:
            raise errors.exceptions[0] from None
        finally:
            self._transfer = None
        self.send_request(FileReceived(index_digest))

    async def _obtain_plan(self, index_digest: bytes) -> DownloadPlan | None:
        if index_digest == self._pushed_digest:
            self._pushed_digest = None
            await self._wait_for_plan(index_digest, PUSH_TIMEOUT_S)
        if index_digest not in self._plans and index_digest != self._unplanned_digest:
            self._get_gateway_url()
            self.send_request(PlanRequest(index_digest))
            await self._wait_for_plan(index_digest, REPLY_TIMEOUT_S)
        return self._plans.get(index_digest)

    async def _wait_for_plan(self, index_digest: bytes, timeout_s: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while index_digest not in self._plans:
                    await self._plan_added.wait()

    async def _download_stripe(self, transfer: _Transfer, stripe_index: int, route: Route) -> None:
        download = transfer.download
        chunks = download.index.get_stripe(stripe_index, transfer.stripe_count)
        if not download.find_missing(chunks):
            return
        loop = asyncio.get_running_loop()
        started_at = loop.time()
        reroute_count = 0
        while route.url and not await self._try_source(transfer, chunks, route):
            replacement = await self._request_reroute(transfer, stripe_index)
            reroute_count += 1
            if replacement is None or reroute_count > MAX_REROUTES_PER_STRIPE:
                replacement = Route("", False, route.priority)
            route = replacement
        if not route.url:
            count_bytes = _RECEIVED_BYTES_BY_IS_PEER[False].inc
            source = HttpSource(self._transport, self._get_gateway_url(), on_receive=count_bytes)
            await source.download_chunks(download, chunks, route.priority)
        if transfer.expected_s is None:
            transfer.expected_s = loop.time() - started_at

    async def _try_source(self, transfer: _Transfer, chunks: range, route: Route) -> bool:
        """Download from a relay or peer, and return whether it delivered everything in time."""
        download = transfer.download
        loop = asyncio.get_running_loop()
        started_at = loop.time()
        total_bytes = download.index.count_bytes(chunks)
        received_bytes = 0
        timeout = asyncio.timeout_at(transfer.compute_deadline(started_at, started_at, 0.0))

        def extend_deadline(byte_count: int) -> None:
            nonlocal received_bytes
            received_bytes += byte_count
            _RECEIVED_BYTES_BY_IS_PEER[route.is_peer].inc(byte_count)
            if not timeout.expired():
                share = received_bytes / total_bytes
                timeout.reschedule(transfer.compute_deadline(started_at, loop.time(), share))

        source = HttpSource(
            self._transport, route.url, is_peer=route.is_peer, on_receive=extend_deadline
        )
        try:
            async with timeout:
                await source.download_chunks(download, chunks, route.priority)
        except (RollexError, TimeoutError) as error:
            logger.debug("replacing source %s: %r", route.url, error)
            if route.is_peer:
                self._peer_failure_count = 0 if received_bytes else self._peer_failure_count + 1
            return False
        if route.is_peer:
            self._peer_failure_count = 0
        return True

    async def _request_reroute(self, transfer: _Transfer, stripe_index: int) -> Route | None:
        reply: asyncio.Future[Route] = asyncio.get_running_loop().create_future()
        transfer.reroutes[stripe_index] = reply
        self.send_request(SourceFailed(transfer.download.index_digest, stripe_index))
        try:
            return await asyncio.wait_for(reply, REPLY_TIMEOUT_S)
        except TimeoutError:
            return None

    def _get_gateway_url(self) -> str:
        if self._connection is None:
            raise UnavailableError("no gateway is connected")
        return self._connection.gateway_url
