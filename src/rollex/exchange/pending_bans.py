"""Orders a ban outside cell 0 against the commits that are in flight to the root.

A ban is pending while the root may still commit a prepared sample of its worker. That ends when the
cell hears the outcome of the batch, or that the root has the ban and so refuses the commit. Until
then no reply may show the ban, so every commit that the root accepts precedes the catch.
Likewise, a vote for a ban returns only once its worker has no prepared sample.
"""

from typing import Any

from rollex.exchange.cell.bans import has_prepared_samples
from rollex.exchange.cell.verification.checks import list_suspected_batch_ids
from rollex.exchange.state import HOST_CELL_INDEX, State
from rollex.protocol import commands, queries

_REQUESTS_THAT_SHOW_BANS = (
    commands.Intake,
    commands.ReportVerdicts,
    commands.AddBan,
    commands.RemoveBan,
    commands.SetAccountBan,
    queries.ListAccounts,
    queries.ListBanChanges,
    queries.ListBans,
    queries.ListWorkers,
    queries.ScreenApplicants,
)


def has_pending_suspicion(
    state: State, request: commands.Command[Any] | queries.Query[Any]
) -> bool:
    return (
        isinstance(request, commands.ReportVerdicts)
        and state.cell.cell_index != HOST_CELL_INDEX
        and bool(list_suspected_batch_ids(state.cell))
        and any(verdict.outcome is commands.Outcome.FAIL for verdict in request.verdicts)
    )


def can_show_pending_ban(state: State, request: commands.Command[Any] | queries.Query[Any]) -> bool:
    cell = state.cell
    if cell.cell_index == HOST_CELL_INDEX or cell.reported_ban_count >= len(cell.bans):
        return False
    is_sample_read = isinstance(request, queries.ReadSamples) and bool(request.sample_ids)
    return (is_sample_read or isinstance(request, _REQUESTS_THAT_SHOW_BANS)) and any(
        has_prepared_samples(cell, queries.HasPreparedSamples(ban.worker_id))
        for ban in cell.bans[cell.reported_ban_count :]
    )
