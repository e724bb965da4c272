"""The state of the quorum and of the run, in one report."""

import asyncio
import contextlib
import statistics
import time
from collections.abc import Iterator
from functools import partial
from typing import TypeVar

from msgspec import Struct, structs

from rollex.admin.cells import OTHER_RUN_PROBLEM
from rollex.admin.reward_signal import explain_missing_signal
from rollex.admin.stalls import explain_stall
from rollex.admin.voters import describe_missing_pool, describe_tolerance, list_voter_problems
from rollex.cluster.clients import Clients
from rollex.ledger.client.overload import MAX_OVERLOAD_WAIT_S
from rollex.ledger.client.replica_protocol import RECOVERY_REASONS, NodeStatus
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.cells import LOST_VERSIONS_PROBLEM, RECENT_SUSPENSION_MS
from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.protocol.manifests import Manifest
from rollex.protocol.merging import merge_statuses
from rollex.protocol.operations import IntakeStage
from rollex.protocol.queries import (
    GetRun,
    GetStatus,
    ListCellsAhead,
    ListSilentCells,
    ListUnreachableCells,
    Query,
    RunView,
    Status,
)

R = TypeVar("R")

# Long enough for an election.
QUORUM_TIMEOUT_S = 3.0
_STAGE_NAMES = {
    IntakeStage.GATEWAYS: "overloaded gateways",
    IntakeStage.STORES: "overloaded blob stores",
    IntakeStage.LEDGER: "overloaded ledger leader",
    IntakeStage.FOLLOWERS: "overloaded ledger followers",
    IntakeStage.DISK_LIMIT: "space that checkpoints free within run.retention.disk_limit_mb",
}


class CellStatus(Struct):
    """`run` is None without a quorum of replicas. A node that does not answer is None."""

    run: Status | None
    nodes: list[NodeStatus | None]
    # By node index: why a node, such as one of another release, refuses this client.
    refusals: dict[int, str] = {}
    weight_shortfall_mbit_s: float = 0.0
    run_id: str | None = None
    is_abandoned: bool = False
    # The time that a query took, if it exceeded `QUORUM_TIMEOUT_S` because of a backlog.
    overload_latency_s: float | None = None

    @property
    def quorum_problem(self) -> str | None:
        """Why no sample can be acknowledged, which needs two replicas and two blob stores."""
        if self.is_abandoned:
            return None
        if not self.nodes:
            return "this rollex.toml does not list it; use the one that `rollex cell add` wrote"
        if self.run is None:
            reasons = {node.waiting_reason for node in self.nodes if node}
            if reason := next((each for each in RECOVERY_REASONS if each in reasons), None):
                return reason
            if self.overload_latency_s is not None:
                return f"the ledger is overloaded, and gave no answer in {MAX_OVERLOAD_WAIT_S:g} s"
            return "fewer than two ledger replicas form a quorum"
        if _lacks_majority(self.nodes):
            return "fewer than two ledger replicas answer"
        nodes = [node for node in self.nodes if node is not None]
        if 2 * sum(node.is_log_writable for node in nodes) <= len(self.nodes):
            return "fewer than two ledger replicas can write to their disks"
        nodes = [node for node in nodes if not node.is_store_silent]
        if 2 * len(nodes) <= len(self.nodes):
            return "fewer than two blob stores answer"
        if 2 * sum(node.is_store_registered for node in nodes) <= len(self.nodes):
            return "fewer than two blob stores have registered with the ledger"
        if 2 * sum(n.is_store_registered and n.is_store_writable for n in nodes) <= len(self.nodes):
            return "fewer than two blob stores can write to their disks"
        return None

    @property
    def can_read_samples(self) -> bool:
        leaders = (node for node in self.nodes if node is not None and node.role == "leader")
        return not (self.quorum_problem or any(node.is_root_silent for node in leaders))


class ClusterStatus(Struct):
    cells: list[CellStatus]
    # Those that cell 0 has stopped hearing from.
    silent_cell_indexes: list[int] = []
    # See `ListCellsAhead` and `ListUnreachableCells`.
    ahead_cell_indexes: list[int] = []
    unreachable_cell_indexes: list[int] = []
    recently_unreachable_cell_indexes: list[int] = []

    @property
    def has_quorum(self) -> bool:
        return bool(self.cells) and not any(cell.quorum_problem for cell in self.cells)

    @property
    def nodes(self) -> list[NodeStatus | None]:
        return [node for cell in self.cells for node in cell.nodes]

    @property
    def runs_by_cell(self) -> dict[int, Status]:
        """Omits the cells that have no quorum of replicas, or another run than cell 0."""
        cells = enumerate(self.cells)
        return {i: c.run for i, c in cells if c.run and c.run_id in (None, self.cells[0].run_id)}

    @property
    def run(self) -> Status | None:
        """The sum over all cells, or None if `runs_by_cell` omits one that is not abandoned."""
        runs = list(self.runs_by_cell.values())
        cell_count = sum(not cell.is_abandoned for cell in self.cells)
        return merge_statuses(runs) if runs and len(runs) == cell_count else None

    @property
    def weight_shortfall_mbit_s(self) -> float:
        return sum(cell.weight_shortfall_mbit_s for cell in self.cells)

    @property
    def stall_cause(self) -> str | None:
        """Why training has stopped, or None if it has not. Only cell 0 is needed for a step."""
        if problem := self.cells[0].quorum_problem:
            return problem if len(self.cells) == 1 else f"cell 0: {problem}"
        problems = self.find_cell_problems()
        cause = explain_stall(self._merge_supplying_cells())
        if cause and (omitted_indexes := [str(index) for index in problems if index]):
            return f"{cause}; no samples come from cell {', '.join(omitted_indexes)}"
        return cause

    @property
    def no_signal_cause(self) -> str | None:
        """Why the rewards of recent steps gave no gradient, or None if they did."""
        if not self.cells or self.cells[0].run is None:
            return None
        return explain_missing_signal(self._merge_supplying_cells())

    @property
    def fault_tolerance(self) -> str | None:
        """Which faults of verifiers the cells mask. None until one has polled."""
        runs = self.runs_by_cell.items()
        return (
            "; ".join(self._name_cell(i, describe_tolerance(r)) for i, r in runs if r.voters)
            or None
        )

    @property
    def redundancy_problem(self) -> str | None:
        """Which acknowledged data is lost or lacks a copy, or None if none does."""
        return (
            "; ".join(
                self._name_cell(cell_index, problem)
                for cell_index, cell in enumerate(self.cells)
                for problem in _list_redundancy_problems(cell)
            )
            or None
        )

    @property
    def overload_problem(self) -> str | None:
        problems = (
            self._name_cell(index, problem)
            for index, cell in enumerate(self.cells)
            for problem in _list_overload_problems(cell)
        )
        return "; ".join(problems) or None

    def list_voter_problems(self) -> list[str]:
        runs = self.runs_by_cell.items()
        return [self._name_cell(i, text) for i, run in runs for text in list_voter_problems(run)]

    def find_cell_problems(self) -> dict[int, str]:
        """Return, by index, why a cell supplies no samples. Empty for a cluster of one cell."""
        if len(self.cells) == 1:
            return {}
        problems = map(self._find_cell_problem, range(len(self.cells)))
        return {index: problem for index, problem in enumerate(problems) if problem}

    def to_fields(self) -> dict[str, object]:
        """Return one object, as `rollex status --json` prints it."""
        shortfall = {"weight_shortfall_mbit_s": self.weight_shortfall_mbit_s}
        fields = {
            "has_quorum": self.has_quorum,
            "stall_cause": self.stall_cause,
            "no_signal_cause": self.no_signal_cause,
            "redundancy_problem": self.redundancy_problem,
            "overload_problem": self.overload_problem,
            "fault_tolerance": self.fault_tolerance,
            "voter_problems": self.list_voter_problems(),
            **({} if (run := self.run) is None else structs.asdict(run) | shortfall),
            "nodes": self.nodes,
        }
        if len(self.cells) > 1:
            problems = self.find_cell_problems()
            fields["cells"] = [
                {"problem": problems.get(index), **structs.asdict(cell)}
                for index, cell in enumerate(self.cells)
            ]
        elif refusals := self.cells[0].refusals:
            fields["refusals"] = refusals
        return fields

    def _merge_supplying_cells(self) -> Status:
        problems = self.find_cell_problems()
        cells = [self.cells[0], *(c for i, c in enumerate(self.cells) if i and i not in problems)]
        return merge_statuses([cell.run for cell in cells if cell.run is not None])

    def _name_cell(self, index: int, text: str) -> str:
        return text if len(self.cells) == 1 else f"cell {index}: {text}"

    def _find_cell_problem(self, index: int) -> str | None:
        cell, root = self.cells[index], self.cells[0].run
        if root is not None and cell.run_id not in (None, self.cells[0].run_id):
            return OTHER_RUN_PROBLEM
        if cell.quorum_problem or cell.run is None or root is None or root.version is None:
            return cell.quorum_problem
        if index in self.ahead_cell_indexes:
            return LOST_VERSIONS_PROBLEM
        if index >= root.cell_count:
            return "the learner does not read it; restart the learner with the current rollex.toml"
        if (cell.run.version or 0) < root.version - 1:
            return f"it has not received version {root.version - 1} from cell 0"
        if index in self.silent_cell_indexes:
            return "it does not report to cell 0; it is cut off, or its leader logs why it refuses"
        if index in self.unreachable_cell_indexes:
            return "the learner gets no answer from its replicas or stores"
        if index in self.recently_unreachable_cell_indexes and cell.run.are_samples_skipped:
            return "the learner leaves out its samples, because its replicas or stores answer late"
        if missing_pool := describe_missing_pool(cell.run):
            return missing_pool
        if cell.run.are_audits_stalled:
            return "its verifiers finish no audit; run `rollex health verifier` on their machines"
        return None


async def get_cluster_status(clients: Clients) -> ClusterStatus:
    # Cell 0 is read first, so that a cell that keeps up with it never appears to lag.
    cells = [await get_cell_status(clients.ledger)]
    abandoned_indexes = cells[0].run.abandoned_cell_indexes if cells[0].run else []

    async def read_cell(index: int) -> CellStatus:
        if index in abandoned_indexes:
            return CellStatus(None, [], is_abandoned=True)
        return await get_cell_status(clients.cells[index].ledger)

    cells += await asyncio.gather(*map(read_cell, range(1, len(clients.cells))))
    unlisted_count = cells[0].run.cell_count - len(cells) if cells[0].run else 0
    status = ClusterStatus(cells + [CellStatus(None, [])] * unlisted_count)
    if clients.remote_cells and cells[0].run:
        with contextlib.suppress(RefusedError, UnavailableError):
            query_root = partial(clients.ledger.query, timeout_s=QUORUM_TIMEOUT_S)
            status.silent_cell_indexes = await query_root(ListSilentCells())
            status.ahead_cell_indexes = await query_root(ListCellsAhead())
            status.unreachable_cell_indexes = await query_root(ListUnreachableCells())
            status.recently_unreachable_cell_indexes = await query_root(
                ListUnreachableCells(RECENT_SUSPENSION_MS)
            )
    return status


async def get_cell_status(ledger: LedgerClient) -> CellStatus:
    latencies_s: list[float] = []

    async def query_ledger(query: Query[R]) -> R:
        started_at = time.monotonic()
        try:
            return await ledger.query(query, timeout_s=QUORUM_TIMEOUT_S)
        finally:
            latencies_s.append(time.monotonic() - started_at)

    async def get_run_status() -> tuple[Status | None, RunView | None]:
        try:
            return await query_ledger(GetStatus()), await query_ledger(GetRun())
        except (RefusedError, UnavailableError):
            return None, None

    (run, view), nodes = await asyncio.gather(get_run_status(), ledger.get_node_statuses())
    # The query waits longer than the nodes' statuses do, so an outage may have ended in between.
    if run is not None and _lacks_majority(nodes):
        nodes = await ledger.get_node_statuses()
    cell = CellStatus(run, nodes, _describe_refusals(ledger))
    # Only a client that waits during an overload outlasts the timeout.
    if max(latencies_s) > QUORUM_TIMEOUT_S and (run or max(latencies_s) >= MAX_OVERLOAD_WAIT_S):
        cell.overload_latency_s = max(latencies_s)
    if run is not None and view is not None:
        cell.weight_shortfall_mbit_s = compute_shortfall_mbit_s(view.manifest, run.version_spread)
        cell.run_id = view.manifest.run_id.hex()
    return cell


def compute_shortfall_mbit_s(manifest: Manifest, version_spread: dict[int, int]) -> float:
    """Return the rate at which the workers that are over one version behind need deltas."""
    sizes = [each.file.size for each in manifest.artifacts if each.is_step_delta]
    late_count = sum(n for version, n in version_spread.items() if version < manifest.version - 1)
    if not (sizes and manifest.step_duration_s):
        return 0.0
    return 8e-6 * late_count * statistics.fmean(sizes) / manifest.step_duration_s


async def trust_disks(ledger: LedgerClient) -> CellStatus:
    """Return the nodes' answers to `LedgerClient.trust_disks`, without the run's status."""
    nodes = await ledger.trust_disks()
    return CellStatus(None, nodes, _describe_refusals(ledger))


async def start_empty(ledger: LedgerClient) -> CellStatus:
    """Like `trust_disks`, for `LedgerClient.start_empty`."""
    return CellStatus(None, await ledger.start_empty(), _describe_refusals(ledger))


def _list_overload_problems(cell: CellStatus) -> Iterator[str]:
    if cell.run is not None and cell.overload_latency_s is not None:
        yield f"the ledger is overloaded, and answers after {cell.overload_latency_s:.0f} s"
    if cell.run is not None and cell.run.slow_stage is not None:
        yield f"leases follow the rate of the {_STAGE_NAMES[cell.run.slow_stage]}"


def _list_redundancy_problems(cell: CellStatus) -> Iterator[str]:
    leaders = (node for node in cell.nodes if node and node.role == "leader")
    if count := max((leader.lost_blob_count for leader in leaders), default=0):
        yield f"no store has a copy of {count} blobs, so acknowledged data is lost"
    if cell.run is not None and cell.run.is_payload_loss_recent:
        count = cell.run.lost_payload_count
        yield f"{count} samples were rejected, since no store has their payloads"
    for node_index, node in enumerate(cell.nodes):
        if problem := _describe_missing_copies(node):
            yield f"node {node_index} {problem}"
        if node is not None and node.file_damage:
            yield f"node {node_index} has a damaged file ({node.file_damage}); restart it"


def _describe_missing_copies(node: NodeStatus | None) -> str | None:
    if node is None or node.is_store_silent:
        return "does not answer" if node is None else "has no running blob store"
    if count := node.overdue_blob_count:
        return f"lacks a verified copy of {count} blobs"
    return None if node.has_current_data else "is not in service"


def _lacks_majority(nodes: list[NodeStatus | None]) -> bool:
    return 2 * nodes.count(None) >= len(nodes)


def _describe_refusals(ledger: LedgerClient) -> dict[int, str]:
    return {index: error.detail for index, error in ledger.get_refusals().items()}
