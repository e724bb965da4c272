"""When a long poll ends. The applier tests every waiting one after each job."""

from collections.abc import Callable
from typing import Any

from rollex.exchange.cell import bans
from rollex.exchange.cell.batches import claims
from rollex.exchange.cell.retention import archive
from rollex.exchange.cell.verification import assignments
from rollex.exchange.root import batches as root_batches
from rollex.exchange.root import cells
from rollex.exchange.routing import handle_request
from rollex.exchange.state import State
from rollex.protocol import commands, queries


def is_request_ready(state: State, request: commands.Command[Any] | queries.Query[Any]) -> bool:
    condition = _CONDITIONS.get(type(request))
    return condition is None or condition(state, request)


def _has_other_revision(state: State, query: queries.GetRun) -> bool:
    revision = max(state.root.revision, state.cell.manifest_revision) if state.cell.run else 0
    return revision != query.after_revision


def _are_cells_current(state: State, _query: queries.ListCurrentCells) -> bool:
    usable_cells = cells.find_usable_cells(state.root, state.cell.time_ms).values()
    return all(cells.is_cell_current(state.root, remote) for remote in usable_cells)


def _has_result(state: State, query: queries.Query[Any]) -> bool:
    return handle_request(state, query) is not None


_CONDITIONS: dict[type, Callable[[State, Any], bool]] = {
    commands.TakeChecks: lambda state, command: assignments.has_checks(state.cell, command),
    commands.JoinSession: lambda state, command: (
        command.token in state.root.learner_tokens + state.root.ended_learner_tokens
    ),
    queries.GetStepPhase: lambda state, query: (
        query.epoch != state.cell.epoch
        or root_batches.find_step_phase(state.root, query.step) >= query.min_phase
    ),
    queries.CountReadySamples: lambda state, query: (
        query.epoch != state.cell.epoch or claims.has_ready_samples(state.cell, query)
    ),
    queries.GetRun: _has_other_revision,
    queries.ListMoves: lambda state, query: len(state.root.moves) != query.known_count,
    queries.GetCellUpdate: lambda state, query: cells.has_cell_update(state.root, query),
    queries.ListCurrentCells: _are_cells_current,
    queries.IsCheckpointDue: lambda state, _query: cells.are_batches_confirmed(
        state.root, state.cell.time_ms
    ),
    queries.LocateAccount: _has_result,
    queries.GetEvidenceRoute: _has_result,
    queries.GetBatch: lambda state, query: (
        query.batch_id not in state.cell.batches.prepared_batches
    ),
    queries.HasPreparedSamples: lambda state, query: (
        not bans.has_prepared_samples(state.cell, query)
    ),
    queries.CountPendingBans: lambda state, query: (
        bans.count_pending_bans(state.cell, query) != query.known_count
    ),
    queries.ListBanChanges: lambda state, query: bans.has_ban_changes(state.cell, query),
    queries.ListSteps: lambda state, query: state.cell.version > query.after_version,
    queries.ReadSamples: lambda state, query: archive.can_read_samples(state.cell, query),
    queries.GetCompaction: _has_result,
    queries.ListFinishedPages: lambda state, _query: bool(
        state.cell.retention.finished_page_indexes
    ),
}
