"""Wait for the verifiers to decide every pending check, whose evidence a run's end deletes."""

import asyncio
import logging
from dataclasses import dataclass, field
from time import monotonic

from msgspec.structs import replace

from rollex.admin.cells import list_cell_indexes
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.protocol.cells import get_worker_cell_index
from rollex.protocol.commands import DrainChecks, PendingChecks
from rollex.protocol.errors import RollexError, UnavailableError
from rollex.protocol.queries import GetCellUpdate, ListSilentCells, ListSuspectedWorkers

# For a cell in which no check is running, so that a verifier which restarts can still vote.
CONFIRMATION_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 0.2
_REMOTE_TIMEOUT_S = 3.0

_logger = logging.getLogger(__name__)


@dataclass
class _CellWait:
    cell_index: int
    last_progress_at: float
    last_running_at: float
    checks: PendingChecks = field(default_factory=PendingChecks)
    has_answered: bool = False
    # Whether the cell reports to the root, but has not answered this command.
    is_answer_due: bool = False

    def record_checks(self, checks: PendingChecks) -> None:
        last = self.checks
        if (checks.count, checks.suspected_worker_ids) != (last.count, last.suspected_worker_ids):
            self.last_progress_at = self.last_running_at = monotonic()
        elif checks.is_running:
            self.last_running_at = monotonic()
        self.checks = checks

    def is_finished(self) -> bool:
        now = monotonic()
        progress_timeout_s = max(CONFIRMATION_TIMEOUT_S, self.checks.timeout_ms / 1000)
        return (
            not (self.checks.count or self.checks.suspected_worker_ids or self.is_answer_due)
            or now - self.last_running_at >= CONFIRMATION_TIMEOUT_S
            or now - self.last_progress_at >= progress_timeout_s
        )


async def wait_for_confirmations(clients: Clients) -> None:
    """Stop intake, and return once each cell has no pending check or makes no progress."""
    cells = [
        _CellWait(index, monotonic(), monotonic()) for index in await list_cell_indexes(clients)
    ]
    await _poll_cells(clients, cells)
    if description := _describe_pending_checks(cells):
        _logger.warning("waiting for verifiers to decide %s", description)
    while not all(cell.is_finished() for cell in cells):
        await asyncio.sleep(_POLL_INTERVAL_S)
        await _poll_cells(clients, cells)
    if description := _describe_pending_checks(cells):
        _logger.warning(
            "no verifier makes progress on %s. They end undecided, which costs a worker with an "
            "audit or a mismatch the trust at stake",
            description,
        )


async def _poll_cells(clients: Clients, cells: list[_CellWait]) -> None:
    root = clients.ledger
    silent_indexes = await root.query(ListSilentCells(), timeout_s=ADMIN_TIMEOUT_S)

    async def poll_cell(cell: _CellWait) -> None:
        index, cell.is_answer_due = cell.cell_index, False
        timeout_s = _REMOTE_TIMEOUT_S if index else ADMIN_TIMEOUT_S
        try:
            checks = await clients.cells[index].ledger.submit(DrainChecks(), timeout_s=timeout_s)
            # The verifiers of a cell that is cut off hold checks while they wait for weights.
            checks.is_running &= index not in silent_indexes
            cell.has_answered = True
        except RollexError as error:
            if index == 0:
                raise
            reported_ids = await root.query(ListSuspectedWorkers(), timeout_s=ADMIN_TIMEOUT_S)
            worker_ids = {key for key in reported_ids if get_worker_cell_index(key) == index}
            worker_ids.update(cell.checks.suspected_worker_ids)
            checks = replace(cell.checks, suspected_worker_ids=sorted(worker_ids), is_running=False)
            is_reporting = isinstance(error, UnavailableError) and index not in silent_indexes
            if is_reporting and not cell.has_answered:
                update = await root.query(GetCellUpdate(index), timeout_s=ADMIN_TIMEOUT_S)
                cell.is_answer_due = update.worker_count > 0
        cell.record_checks(checks)

    await asyncio.gather(*map(poll_cell, cells))


def _describe_pending_checks(cells: list[_CellWait]) -> str:
    parts = []
    for cell in cells:
        if cell.checks.count:
            parts.append(f"{cell.checks.count} checks in cell {cell.cell_index}")
        if worker_ids := cell.checks.suspected_worker_ids:
            parts.append(f"mismatches in cell {cell.cell_index} (suspected workers: {worker_ids})")
    return " and ".join(parts)
