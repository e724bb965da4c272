"""Wait for the verifiers to decide audits and mismatches, whose evidence a run's end deletes."""

import asyncio
import logging
import time
from dataclasses import dataclass, field

from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.protocol.cells import get_worker_cell_index
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import ListPendingAudits, ListSilentCells, ListSuspectedWorkers

# A verifier waits up to 30 s for another before it confirms its own mismatch.
CONFIRMATION_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 0.2
_QUERY_TIMEOUT_S = 3.0

_logger = logging.getLogger(__name__)


@dataclass
class _PendingChecks:
    """What the wait knows of one cell."""

    cell_index: int
    # Of the audits in the cell's first answer, those without a result. None before that answer.
    audit_ids: set[int] | None
    suspected_worker_ids: set[int] = field(default_factory=set)


async def wait_for_confirmations(clients: Clients) -> None:
    """Return once the audits from before the call have results, and no mismatch is pending.

    A stream of new mismatches delays that only until the timeout. A cell that does not report to
    the root is awaited only for mismatches, since it nearly always has audits.
    """
    deadline = time.monotonic() + CONFIRMATION_TIMEOUT_S
    silent_indexes = await clients.ledger.query(ListSilentCells(), timeout_s=ADMIN_TIMEOUT_S)
    cells = [
        _PendingChecks(index, set() if index in silent_indexes else None)
        for index in range(len(clients.cells))
    ]
    worker_ids = initial_ids = await _update_pending_checks(clients, cells)
    if description := _describe_pending_checks(cells):
        _logger.warning("waiting for verifiers to decide %s", description)
    while (worker_ids or any(cell.audit_ids for cell in cells)) and time.monotonic() < deadline:
        await asyncio.sleep(_POLL_INTERVAL_S)
        worker_ids = await _update_pending_checks(clients, cells)
        initial_ids = initial_ids & worker_ids
    if initial_ids or any(cell.audit_ids for cell in cells):
        raise RollexError(
            f"in {CONFIRMATION_TIMEOUT_S:g} s, no verifier has decided "
            f"{_describe_pending_checks(cells)}; start that cell or another verifier in it and "
            "repeat the command, or pass --discard-mismatches to end the run without their bans"
        )


async def _update_pending_checks(clients: Clients, cells: list[_PendingChecks]) -> set[int]:
    """Return the suspected workers of all cells. A cell that does not answer decides nothing."""

    async def query_cell(cell: _PendingChecks) -> None:
        ledger = clients.cells[cell.cell_index].ledger
        timeout_s = _QUERY_TIMEOUT_S if cell.cell_index else ADMIN_TIMEOUT_S
        try:
            audit_ids = set(await ledger.query(ListPendingAudits(), timeout_s=timeout_s))
            worker_ids = await ledger.query(ListSuspectedWorkers(), timeout_s=timeout_s)
            cell.audit_ids = audit_ids if cell.audit_ids is None else audit_ids & cell.audit_ids
        except RollexError:
            if cell.cell_index == 0:
                raise
            worker_ids = await clients.ledger.query(
                ListSuspectedWorkers(), timeout_s=ADMIN_TIMEOUT_S
            )
            worker_ids += cell.suspected_worker_ids
        cell.suspected_worker_ids = {
            key for key in worker_ids if get_worker_cell_index(key) == cell.cell_index
        }

    await asyncio.gather(*map(query_cell, cells))
    return {key for cell in cells for key in cell.suspected_worker_ids}


def _describe_pending_checks(cells: list[_PendingChecks]) -> str:
    parts = []
    for cell in cells:
        if cell.audit_ids:
            parts.append(f"{len(cell.audit_ids)} audits in cell {cell.cell_index}")
        if worker_ids := cell.suspected_worker_ids:
            parts.append(f"mismatches in cell {cell.cell_index} (first worker: {min(worker_ids)})")
    return " and ".join(parts)
