"""Reads the ledger for the dashboard, at a rate that does not depend on the number of visitors."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Awaitable, Callable
from functools import lru_cache, partial
from typing import Any

import msgspec

from rollex.admin.samples import SampleReporter
from rollex.admin.status import ClusterStatus, get_cluster_status
from rollex.cluster.clients import Clients
from rollex.dashboard import timeline
from rollex.dashboard.bans import BanIndex
from rollex.dashboard.leaderboard import PAGE_SIZE, Leaderboard, build_leaderboard, read_accounts
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.samples import read_samples
from rollex.protocol.cells import SAMPLE_IDS_PER_CELL
from rollex.protocol.errors import RollexError
from rollex.protocol.history import HistoryPoint
from rollex.protocol.merging import merge_histories, merge_statuses, merge_steps
from rollex.protocol.queries import GetHistory, GetPosition, ListSteps, Status
from rollex.protocol.records import Account, StepSummary
from rollex.protocol.samples import SampleState

POLL_INTERVAL_S = 2.0
DOCUMENT_LIFETIME_S = 1.0
READ_TIMEOUT_S = 3.0
# Above two polls that each wait for a node that does not answer, and the interval between them.
MAX_STATUS_AGE_S = 15.0
_SAMPLE_READ_TIMEOUT_S = 60.0
SHOWN_SAMPLE_COUNT = 8
MAX_SHOWN_TEXT_LENGTH = 400
_SAMPLE_SEARCH_RADIUS = 256
_CACHED_BAN_PAGE_COUNT = 64
_MIN_BAN_READ_INTERVAL_S = 0.02

_logger = logging.getLogger(__name__)


class CachedDocument:
    """A JSON document that is built at most once per `DOCUMENT_LIFETIME_S`."""

    def __init__(self, build: Callable[[], Awaitable[object]]) -> None:
        self._build = build
        self._lock = asyncio.Lock()
        self._body = b""
        self._expires_at_s = 0.0

    async def get_body(self) -> bytes:
        async with self._lock:
            if time.monotonic() >= self._expires_at_s:
                self._body = msgspec.json.encode(await self._build())
                self._expires_at_s = time.monotonic() + DOCUMENT_LIFETIME_S
            return self._body


class _CellReading(msgspec.Struct):
    status: Status
    history: list[HistoryPoint]
    steps: list[StepSummary]


class Monitor:
    """A cell without a quorum counts as it was last read. Without cell 0, no document changes.

    Documents are refreshed without visitors too, so the last read directly precedes an outage.
    """

    def __init__(self, clients: Clients) -> None:
        self.status = ClusterStatus([])
        self.overview = CachedDocument(self._build_overview)
        self.get_ban_page = lru_cache(_CACHED_BAN_PAGE_COUNT)(self._create_ban_page)
        self._clients = clients
        self._run_id = ""
        self._reporter: SampleReporter | None = None
        self._bans = BanIndex(clients.cells)
        self._ban_read_lock = asyncio.Lock()
        self._leaderboard: Leaderboard | None = None
        # By cell index, with cell 0 first.
        self._readings: dict[int, _CellReading] = {}
        # Each cell's version when the steps and the history were merged.
        self._versions: list[int | None] = []
        self._steps: list[StepSummary] = []
        self._history: list[HistoryPoint] = []
        self._sections: dict[str, Any] = {"run": None, "samples": None}
        self._sample_refresh: asyncio.Task[None] | None = None
        # When `status`, and the status in `_sections`, were read.
        self._polled_at_s = self._refreshed_at_s = time.monotonic()
        self._poll_started_at_s = self._polled_at_s
        self._has_refresh_failed = False

    async def run(self) -> None:
        has_new_status = asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_accounts())
            tasks.create_task(self._follow_documents(has_new_status))
            while True:
                started_at_s = time.monotonic()
                self.status = await get_cluster_status(self._clients)
                self._poll_started_at_s, self._polled_at_s = started_at_s, time.monotonic()
                has_new_status.set()
                await asyncio.sleep(POLL_INTERVAL_S)

    def describe_state(self) -> str:
        """Return the cluster's state in words that any visitor may see."""
        status = self.status
        if not status.nodes:
            return "connecting"
        root = status.cells[0]
        if root.run is None or root.quorum_problem:
            return "no quorum"
        age_s = time.monotonic() - self._poll_started_at_s
        if self._has_refresh_failed or age_s > MAX_STATUS_AGE_S:
            return "out of date"
        if root.run.version is None:
            return "waiting for version 0"
        if status.stall_cause:
            return "stalled"
        if status.no_signal_cause:
            return "no reward signal"
        if status.find_cell_problems():
            return "degraded"
        nodes = [node for index in status.runs_by_cell for node in status.cells[index].nodes]
        is_node_down = any(node is None or node.is_store_silent for node in nodes)
        return "ledger node down" if is_node_down else "live"

    def find_accounts(self, prefix: str, page_index: int) -> dict[str, Any]:
        page = {"state": self.describe_state(), **_create_unread_page()}
        if self._leaderboard is not None:
            page["rows"], page["row_count"] = self._leaderboard.find_page(prefix, page_index)
        return page

    async def _follow_accounts(self) -> None:
        accounts_by_cell: list[list[Account]] = [[] for _ in self._clients.cells]
        while True:
            with contextlib.suppress(RollexError):
                runs = self.status.runs_by_cell
                for index in runs[0].abandoned_cell_indexes if 0 in runs else ():
                    accounts_by_cell[index] = []
                for index in sorted({0, *runs}):
                    accounts_by_cell[index] = await read_accounts(self._clients.cells[index])
                self._leaderboard = await asyncio.to_thread(build_leaderboard, accounts_by_cell)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _follow_documents(self, has_new_status: asyncio.Event) -> None:
        while await has_new_status.wait():
            has_new_status.clear()
            try:
                await asyncio.gather(self.overview.get_body(), self.get_ban_page(0).get_body())
            except Exception:
                # For example, the run has ended between two queries. A request would get a 500.
                _logger.exception("the dashboard could not refresh its documents")

    def _create_ban_page(self, page_index: int) -> CachedDocument:
        return CachedDocument(partial(self._refresh_ban_page, page_index))

    async def _refresh_ban_page(self, page_index: int) -> object:
        """Page 0 has the newest bans."""
        offset, page = page_index * PAGE_SIZE, _create_unread_page()
        if 0 in (runs := self.status.runs_by_cell):
            with contextlib.suppress(RollexError, TimeoutError):
                async with asyncio.timeout(READ_TIMEOUT_S), self._ban_read_lock:
                    await self._bans.read_bans(runs, offset, PAGE_SIZE)
                    await asyncio.sleep(_MIN_BAN_READ_INTERVAL_S)
        if self._bans.is_read:
            page["rows"], page["row_count"] = self._bans.get_bans(offset, PAGE_SIZE)
        return page

    async def _build_overview(self) -> object:
        if 0 in (runs := self.status.runs_by_cell):
            deadline_s = time.monotonic() + READ_TIMEOUT_S
            try:
                async with asyncio.timeout(READ_TIMEOUT_S):
                    await self._refresh_sections(runs, self._polled_at_s)
            except (RollexError, TimeoutError) as error:
                self._has_refresh_failed = True
                _logger.warning("the dashboard shows earlier data: %r", error)
            else:
                self._has_refresh_failed = False
                # A slow read of samples continues in the background, and delays no figure.
                if self._sample_refresh is None or self._sample_refresh.done():
                    self._sample_refresh = asyncio.create_task(self._refresh_samples())
                    await asyncio.wait(
                        [self._sample_refresh], timeout=deadline_s - time.monotonic()
                    )
        return {
            "state": self.describe_state(),
            "stall_cause": self.status.stall_cause if self.status.nodes else None,
            "no_signal_cause": self.status.no_signal_cause,
            "cell_problems": self.status.find_cell_problems(),
            "fault_tolerance": self.status.fault_tolerance,
            "voter_problems": self.status.list_voter_problems(),
            "nodes": self.status.nodes,
            "data_age_s": time.monotonic() - self._refreshed_at_s,
            **self._sections,
        }

    async def _refresh_sections(self, runs: dict[int, Status], polled_at_s: float) -> None:
        # An outage may have begun since `runs` were read.
        await self._clients.cells[0].ledger.query(GetPosition())
        if (run_id := runs[0].run_id) != self._run_id:
            self._run_id, self._reporter, self._readings, self._versions = run_id, None, {}, []
            self._sections = {"run": None, "samples": None}
            if self._sample_refresh is not None:
                self._sample_refresh.cancel()
                self._sample_refresh = None
        for index, cell_status in runs.items():
            await self._read_cell(index, cell_status)
        for index in runs[0].abandoned_cell_indexes:
            self._readings.pop(index, None)
        readings, sections = self._readings.values(), self._sections
        status = merge_statuses([reading.status for reading in readings])
        # The overview can be public, and an exception's text can contain a secret.
        sections["run"] = msgspec.structs.replace(status, learner_error=None)
        if status.version is None:
            sections["samples"] = []
            return
        if (versions := [reading.status.version for reading in readings]) != self._versions:
            self._history = merge_histories([reading.history for reading in readings])
            self._steps = merge_steps([reading.steps for reading in readings])
            self._versions = versions
            sections["learning"] = timeline.build_learning_series(self._history, self._steps)
            sections["held_out"] = timeline.build_held_out_series(self._history)
        sections["supply"] = timeline.summarize_supply(status, self._steps)
        sections["fleet"] = timeline.build_fleet_series(self._history, status)
        self._refreshed_at_s = polled_at_s

    async def _refresh_samples(self) -> None:
        runs = self.status.runs_by_cell
        indexes = [index for index in runs if self.status.cells[index].can_read_samples]
        if 0 not in indexes or runs[0].version is None or runs[0].run_id != self._run_id:
            return
        count, samples = math.ceil(SHOWN_SAMPLE_COUNT / len(indexes)), []
        try:
            async with asyncio.timeout(_SAMPLE_READ_TIMEOUT_S):
                for index in indexes:
                    cell = self._clients.cells[index]
                    samples += await self._read_recent_samples(cell, runs[index], count)
        except (RollexError, TimeoutError) as error:
            _logger.warning("the dashboard shows earlier samples: %r", error)
        else:
            self._sections["samples"] = samples

    async def _read_cell(self, index: int, status: Status) -> None:
        ledger, reading = self._clients.cells[index].ledger, self._readings.get(index)
        if reading is not None and reading.status.version == status.version:
            reading.status = status
        else:
            history, steps = await ledger.query(GetHistory()), await ledger.query(ListSteps())
            self._readings[index] = _CellReading(status, history, steps)

    async def _read_recent_samples(
        self, cell: CellClients, status: Status, count: int
    ) -> list[dict[str, Any]]:
        """Only consumed samples are shown; an earlier look would reveal which are audited."""
        # Samples end roughly in order of ID, so the latest to end have IDs near their count.
        center = sum(status.sample_counts[s.name.lower()] for s in SampleState if s.is_terminal)
        center += status.cell_index * SAMPLE_IDS_PER_CELL
        sample_ids = range(max(1, center - _SAMPLE_SEARCH_RADIUS), center + _SAMPLE_SEARCH_RADIUS)
        samples = await read_samples(cell.ledger, cell.blobs, sample_ids)
        consumed = [s for s in reversed(samples) if s and s.state is SampleState.CONSUMED]
        # Neighbouring IDs belong to one worker and one problem, so the shown ones are spaced out.
        latest = consumed[:: max(1, len(consumed) // count)][:count]
        self._reporter = self._reporter or await SampleReporter.open(self._clients)
        return [
            {
                "sample_id": report.sample_id,
                "worker_name": report.worker_name,
                "lag": report.lag,
                "reward": report.reward,
                "prompt": report.prompt[:MAX_SHOWN_TEXT_LENGTH],
                "completion": (report.completion or "")[:MAX_SHOWN_TEXT_LENGTH],
            }
            for report in await self._reporter.report_samples(cell, latest, {})
        ]


def _create_unread_page() -> dict[str, Any]:
    return {"rows": None, "row_count": 0, "page_size": PAGE_SIZE}
