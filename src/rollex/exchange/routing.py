"""Routes each command and query to the owner of the state that it needs."""

from collections.abc import Callable
from typing import Any, TypeVar

from rollex.exchange import abandonment, disk_limit, enrollment, hosting, moves, runs, task_changes
from rollex.exchange.blobs import BlobState
from rollex.exchange.cell import bans, reports, submissions, updates
from rollex.exchange.cell.batches import claims, seals
from rollex.exchange.cell.retention import archive, compaction, volumes
from rollex.exchange.cell.scheduling import demands, sessions
from rollex.exchange.cell.state import CellState, get_run
from rollex.exchange.cell.verification import assignments, votes
from rollex.exchange.root import batches as root_batches
from rollex.exchange.root import cells, evidence, invites, learner, releases
from rollex.exchange.root.backups import forget_checkpoints, release_checkpoint
from rollex.exchange.root.state import RootState
from rollex.exchange.state import State
from rollex.protocol import commands, operations, queries
from rollex.protocol.commands import Command
from rollex.protocol.errors import RefusedError
from rollex.protocol.messages import Refusal
from rollex.protocol.queries import Query

_Owner = TypeVar("_Owner")
_Handlers = dict[type, Callable[[_Owner, Any], Any]]


def handle_request(state: State, request: Command[Any] | Query[Any]) -> Any:
    request_type = type(request)
    if request_type in _CELL_HANDLERS:
        return _CELL_HANDLERS[request_type](state.cell, request)
    if request_type in _ROOT_HANDLERS:
        return _ROOT_HANDLERS[request_type](state.root, request)
    return _HOST_HANDLERS[request_type](state, request)


def _get_run_position(state: State, query: queries.GetRunPosition) -> queries.RunPosition:
    """A cell acknowledges samples only after this read of the root."""
    state.root.check_not_abandoned(query.cell_index)
    return updates.get_run_position(state.cell)


def _apply_intake(state: State, command: commands.Intake) -> list[operations.OperationResult]:
    cell = state.cell
    get_run(cell)
    results: list[operations.OperationResult] = []
    for operation in command.operations:
        try:
            if type(operation) is operations.AttachSession:
                results.append(enrollment.attach_session(state, operation))
            else:
                results.append(_OPERATION_HANDLERS[type(operation)](cell, operation))
        except RefusedError as error:
            results.append(Refusal(error.reason, error.detail))
    return results


_OPERATION_HANDLERS: _Handlers[CellState] = {
    operations.UpdateSessions: demands.update_sessions,
    operations.CheckCommit: submissions.check_commit,
    operations.RevealBundle: submissions.reveal_bundle,
    operations.ReleaseLeases: sessions.release_leases,
    operations.DetachSession: sessions.detach_session,
}

_CELL_HANDLERS: _Handlers[CellState] = {
    commands.RegisterStore: lambda state, command: state.blobs.register_store(
        command.node_index, command.incarnation
    ),
    commands.ArchivePage: archive.archive_page,
    commands.BundlePayloads: compaction.bundle_payloads,
    commands.ReducePage: compaction.reduce_page,
    commands.StoreVolume: volumes.store_volume,
    commands.TakeChecks: assignments.take_checks,
    commands.ReportVerdicts: votes.report_verdicts,
    commands.RetireVoter: votes.retire_voter,
    commands.ClearVoter: votes.clear_voter,
    commands.ClaimSamples: claims.claim_samples,
    commands.AddBan: bans.add_ban,
    queries.CountPendingBans: bans.count_pending_bans,
    commands.FenceCommands: lambda _state, _command: None,
    commands.ReleaseSamples: seals.release_samples,
    queries.ListSteps: reports.list_steps,
    queries.GetHistory: lambda state, _query: state.batches.history,
    queries.ReadSamples: archive.read_samples,
    queries.ReadLocalSamples: archive.read_samples,
    queries.ListDeletedBlobs: lambda state, query: [
        digest for digest in query.digests if state.blobs.get_state(digest) is BlobState.DELETED
    ],
    queries.ListFinishedPages: archive.list_finished_pages,
    queries.GetCompaction: compaction.get_compaction,
    queries.ListBundles: compaction.list_bundles,
    queries.GetBatch: seals.get_batch,
    queries.GetPreviousWorkerId: lambda state, query: state.previous_worker_ids.get(
        query.worker_id, query.worker_id
    ),
    queries.CheckCellUpdate: lambda state, query: updates.check_update(state, query.update),
    queries.HasPreparedSamples: bans.has_prepared_samples,
    queries.CountConsumedSamples: reports.count_consumed_samples,
    queries.ListUndecidedChecks: reports.list_undecided_checks,
    queries.ListBans: reports.list_bans,
    queries.ListBanChanges: bans.list_ban_changes,
    queries.ListAccounts: reports.list_accounts,
    queries.GetLeaderboard: reports.get_leaderboard,
}

_ROOT_HANDLERS: _Handlers[RootState] = {
    commands.JoinSession: learner.join_session,
    commands.FinishStep: root_batches.finish_step,
    commands.CreateInvite: invites.create_invite,
    commands.RevokeInvite: invites.revoke_invite,
    commands.ResumeInvites: invites.resume_invites,
    commands.SetReleases: releases.set_releases,
    queries.GetStepPhase: root_batches.get_step_phase,
    queries.ListCellBatches: abandonment.list_cell_batches,
    queries.ListBatches: root_batches.list_batches,
    queries.GetEvidenceRoute: evidence.get_evidence_route,
    queries.ListMoves: lambda state, _query: list(state.moves),
    queries.ListCellsAhead: lambda state, _query: cells.list_cells_ahead(state),
    queries.AreInvitesIgnored: invites.are_invites_ignored,
    queries.ListInvites: invites.list_invites,
}

_HOST_HANDLERS: _Handlers[State] = {
    commands.Intake: _apply_intake,
    commands.Tick: hosting.apply_tick,
    commands.EndRun: runs.end_run,
    commands.FollowRoot: lambda state, command: runs.follow_series(state, command.update),
    commands.CreateRun: hosting.create_run,
    commands.OpenSession: hosting.open_session,
    commands.ReleaseCheckpoint: lambda state, command: release_checkpoint(state.root, command),
    commands.ForgetCheckpoints: lambda state, command: forget_checkpoints(state.root, command),
    commands.ReportLearnerError: lambda state, command: learner.record_error(
        state.root, command, state.cell.time_ms
    ),
    queries.GetStatus: hosting.get_status,
    queries.GetRunPosition: _get_run_position,
    commands.AbandonCells: abandonment.abandon_cells,
    commands.ReserveSpace: disk_limit.reserve_space,
    commands.ChangeTask: task_changes.change_task,
    commands.AddProblemSet: task_changes.add_problem_set,
    commands.SetProblemWeights: task_changes.set_problem_weights,
    queries.SumWeightChanges: task_changes.sum_weight_changes,
    commands.PrepareBatch: hosting.prepare_valid_part,
    commands.SealBatch: hosting.seal_batch,
    commands.CommitBatch: hosting.commit_prepared_batch,
    commands.PublishVersion: hosting.publish_version,
    commands.AddSnapshot: hosting.add_snapshot,
    commands.AddMergedDelta: hosting.add_merged_delta,
    commands.StageUploads: runs.stage_files,
    commands.EndStaging: hosting.end_staging,
    commands.AddCheckpoint: hosting.add_checkpoint,
    commands.RecordBackup: hosting.record_backup,
    commands.ImportAccounts: hosting.import_accounts,
    commands.SetAccountBan: hosting.set_account_ban,
    commands.RemoveBan: moves.remove_ban,
    commands.MoveAccounts: moves.begin_moves,
    commands.ReportCell: hosting.report_cell,
    commands.ReportUnreachableCell: hosting.report_unreachable_cell,
    queries.ListUnreachableCells: hosting.list_unreachable_cells,
    queries.GetCellUpdate: hosting.get_cell_update,
    queries.ListSilentCells: lambda state, _: [
        key for key, cell in state.root.remote_cells.items() if not cell.is_up(state.cell.time_ms)
    ],
    queries.CountReadySamples: hosting.count_ready_samples,
    queries.ListCurrentCells: hosting.list_current_cells,
    queries.GetRun: hosting.get_run_view,
    queries.GetPosition: lambda state, _: queries.LedgerPosition(
        state.cell.run_id, state.clients.call_count
    ),
    queries.IsCheckpointDue: disk_limit.is_checkpoint_due,
    queries.ListRestartPoints: runs.list_restart_points,
    queries.ListNeededCheckpoints: runs.list_needed_checkpoints,
    queries.ListReleasedCheckpoints: runs.list_released_checkpoints,
    commands.DrainChecks: runs.drain_checks,
    queries.ListSuspectedWorkers: runs.list_suspected_workers,
    queries.ListWorkers: moves.list_workers,
    queries.LocateAccount: enrollment.locate_account,
    queries.ScreenApplicants: enrollment.screen_applicants,
    queries.GetCredits: hosting.get_credits,
}
