"""Withholds the replies that would show a ban outside cell 0 before the root knows of it.

The report that tells the root of a ban also names the prepared batches that the ban touches, which
the root then refuses. So every commit precedes the catch, and the ban outlives the cell.
Likewise, a vote for a ban returns only once its worker has no prepared sample.
"""

from collections.abc import Iterator
from typing import Any

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.checks import list_suspected_batch_ids
from rollex.exchange.state import HOST_CELL_INDEX, State
from rollex.protocol import commands, operations, queries

# `GetStatus` must answer in a cell that is cut off, so it omits pending bans instead.
_REQUESTS_THAT_SHOW_ANY_BAN = (
    commands.RemoveBan,
    queries.GetLeaderboard,
    queries.ListAccounts,
    queries.ListBanChanges,
    queries.ListBans,
    queries.ListWorkers,
)


def has_pending_suspicion(
    state: State, request: commands.Command[Any] | queries.Query[Any]
) -> bool:
    return (
        state.cell.cell_index != HOST_CELL_INDEX
        and bool(state.cell.verification.suspicions)
        and _has_failed_verdict(request)
        and bool(list_suspected_batch_ids(state.cell))
    )


def can_show_pending_ban(state: State, request: commands.Command[Any] | queries.Query[Any]) -> bool:
    cell = state.cell
    if (confirmed_count := cell.confirmed_ban_count) == len(cell.bans):
        return False
    if isinstance(request, queries.ReadSamples):
        return bool(request.sample_ids)
    if isinstance(request, _REQUESTS_THAT_SHOW_ANY_BAN) or _has_failed_verdict(request):
        return True
    workers = (cell.workers.get(key) for key in _iterate_worker_ids(cell, request))
    return any(w and w.ban_index is not None and w.ban_index >= confirmed_count for w in workers)


def _has_failed_verdict(request: object) -> bool:
    return isinstance(request, commands.ReportVerdicts) and any(
        verdict.outcome is commands.Outcome.FAIL for verdict in request.verdicts
    )


def _iterate_worker_ids(cell: CellState, request: object) -> Iterator[int]:
    """Yield the workers whose bans can show in the reply, with -1 for an unknown key."""
    match request:
        case commands.Intake():
            for operation in request.operations:
                yield from _iterate_worker_ids(cell, operation)
        case queries.ScreenApplicants():
            yield from (cell.worker_ids_by_key.get(a.public_key, -1) for a in request.applicants)
        case operations.AttachSession():
            yield cell.worker_ids_by_key.get(request.public_key, -1)
        case operations.UpdateSessions():
            yield from (each.worker_id for each in request.requests)
        case operations.RevealBundle():
            yield from (reveal.worker_id for reveal in request.reveals)
        case (
            commands.AddBan()
            | operations.CheckCommit()
            | operations.ReleaseLeases()
            | operations.DetachSession()
        ):
            yield request.worker_id
