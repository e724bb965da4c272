"""Ends a run and keeps its volunteers, so that the next learner can create another."""

from rollex.exchange.cell.batches.seals import list_invalid_batch_ids
from rollex.exchange.cell.retention.disk_space import describe_disk_use
from rollex.exchange.cell.runs import end_cell_run
from rollex.exchange.cell.updates import apply_update, check_update, get_progress
from rollex.exchange.cell.verification.checks import list_audit_versions
from rollex.exchange.cell.verification.delays import describe_pending_checks
from rollex.exchange.eviction import update_file_use
from rollex.exchange.root import backups, checkpoints
from rollex.exchange.root.learner import list_ended_tokens
from rollex.exchange.root.state import RemoteCell, RootState
from rollex.exchange.state import State
from rollex.exchange.uploads import Staging, pin_blobs, stage_uploads
from rollex.protocol.batches import BatchId
from rollex.protocol.cells import CellReport, CellUpdate, RunSeries
from rollex.protocol.commands import DrainChecks, EndRun, PendingChecks, StageUploads
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import (
    ListNeededCheckpoints,
    ListReleasedCheckpoints,
    ListRestartPoints,
    ListSuspectedWorkers,
    RestartPoints,
)
from rollex.protocol.records import Checkpoint, RestartPoint

_MAX_REPORTED_SUSPICIONS = 16


def list_restart_points(state: State, _query: ListRestartPoints) -> RestartPoints:
    root = state.root
    points, lost_version = checkpoints.list_run_points(root, state.cell.run_series), None
    if root.checkpoint is not None and all(p.checkpoint != root.checkpoint for p in points):
        lost_version = root.checkpoint.version
    # Between runs, the cell still has the last run's settings.
    policy = state.cell.settings.policy
    fingerprint = root.run.description.fingerprint if root.run else root.ended_fingerprint
    other_points = _list_unattributed_points(state)
    return RestartPoints(
        points,
        root.start_point,
        policy,
        lost_version,
        other_points,
        fingerprint,
        root.ancestor_run_ids,
        root.policy_file,
    )


def _list_unattributed_points(state: State) -> list[RestartPoint]:
    """The first run of a series has checkpoints with other run IDs only if it was restored.

    A later run has them until it publishes version 1, if it started from an external checkpoint.
    """
    if not (run_points := checkpoints.list_run_points(state.root, state.cell.run_series)):
        return [] if state.root.run else checkpoints.list_all_points(state.root)
    is_first_run = state.cell.run_series.ended_count == (0 if state.root.run else 1)
    checkpoint = run_points[-1].checkpoint
    if not (is_first_run or (checkpoint.version == 0 and isinstance(checkpoint.location, str))):
        return []
    return [point for point in checkpoints.list_all_points(state.root) if point not in run_points]


def list_needed_checkpoints(state: State, query: ListNeededCheckpoints) -> list[Checkpoint]:
    points = (staging.restart_point for staging in state.cell.stagings.values())
    staged = (point.checkpoint for point in points if point)
    return list(dict.fromkeys((*backups.list_needed_checkpoints(state.root, query), *staged)))


def list_released_checkpoints(state: State, _query: ListReleasedCheckpoints) -> list[str]:
    needed = {
        each.location
        for each in list_needed_checkpoints(state, ListNeededCheckpoints())
        if isinstance(each.location, str)
    }
    return [uri for uri in state.root.known_checkpoint_uris if uri not in needed]


def list_suspected_workers(state: State, _query: ListSuspectedWorkers) -> list[int]:
    worker_ids = list(state.cell.verification.suspicions)
    for remote in state.root.remote_cells.values():
        worker_ids += remote.report.suspected_worker_ids
    return worker_ids


def drain_checks(state: State, command: DrainChecks) -> PendingChecks:
    cell = state.cell
    if cell.run is not None:
        cell.drain_end_ms = cell.time_ms + command.duration_ms
    return describe_pending_checks(cell)


def stage_files(state: State, command: StageUploads) -> None:
    if command.restart_point is None:
        blobs = checkpoints.list_artifact_blobs(state.root, command.artifacts)
        stage_uploads(state.cell, command, blobs)
        if command.uploads:
            update_file_use(state)
    elif kept := checkpoints.find_checkpoint(state.root, command.restart_point):
        stage_uploads(state.cell, command, kept.blobs)
        state.cell.stagings[command.staging_id].restart_point = kept.point
    else:
        raise RefusedError(Reason.NOT_FOUND, "that checkpoint is no longer kept")


def end_run(state: State, command: EndRun) -> None:
    root, cell = state.root, state.cell
    if command.run_id != cell.run_id:
        raise RefusedError(Reason.CONFLICT, f"run {command.run_id.hex()} has already ended")
    unattributed_points = _list_unattributed_points(state)
    points = checkpoints.list_run_points(root, cell.run_series) + unattributed_points
    start = command.start
    staged = checkpoints.find_staged_checkpoint(cell, start) if start and root.run else None
    if start is not None and start not in points and staged is None:
        raise RefusedError(Reason.NOT_FOUND, "that checkpoint is no longer kept")
    if root.run is not None:
        backups.record_checkpoint_uris(root)
        checkpoints.keep_checkpoint(root, cell)
        if not unattributed_points:
            checkpoints.release_earlier_runs(root, cell)
        if staged is not None:
            start = checkpoints.keep_staged_checkpoint(root, cell, staged)
        running_backup_ids = [key for key in root.started_backups if key in cell.stagings]
        series = RunSeries(cell.run_series.first_run_id, cell.run_series.ended_count + 1)
        state.cell = end_cell_run(cell, series)
        for kept in root.kept_checkpoints:
            pin_blobs(state.cell, kept.blobs)
        pin_blobs(state.cell, root.policy_file_blobs)
        for backup_id in running_backup_ids:
            # It pins nothing, but marks the backup as running.
            state.cell.stagings[backup_id] = Staging(cell.time_ms, is_reader=True)
        for index, remote in root.remote_cells.items():
            _carry_remote_cell(remote, root.unconfirmed_batch_ids.get(index, []))
        ancestor_ids = root.ancestor_run_ids if root.start_point or unattributed_points else ()
        state.root = RootState(
            revision=root.revision,
            invites=root.invites,
            releases=root.releases,
            is_restored=root.is_restored,
            are_invites_suspended=root.are_invites_suspended,
            remote_cells=root.remote_cells,
            cell_indexes_by_key=root.cell_indexes_by_key,
            cell_indexes_by_account=root.cell_indexes_by_account,
            moves=root.moves,
            abandoned_cell_indexes=root.abandoned_cell_indexes,
            bans_by_returning_key=root.bans_by_returning_key,
            banned_accounts_by_returning_key=root.banned_accounts_by_returning_key,
            epoch=_find_highest_epoch(root) + 1,
            cell_count=root.cell_count,
            kept_checkpoints=root.kept_checkpoints,
            backup_count=root.backup_count,
            started_backups=root.started_backups,
            copied_backup_ids=root.copied_backup_ids,
            ancestor_run_ids=(*ancestor_ids, command.run_id),
            complete_backups=root.complete_backups,
            backup_checkpoints=root.backup_checkpoints,
            kept_backup_count=root.kept_backup_count,
            known_checkpoint_uris=root.known_checkpoint_uris,
            ended_run_id=command.run_id,
            ended_fingerprint=root.run.description.fingerprint,
            ended_learner_tokens=list_ended_tokens(root),
            launch_ids=root.launch_ids,
            policy_file=root.policy_file,
            policy_file_blobs=root.policy_file_blobs,
        )
    state.root.start_point = start


def follow_series(state: State, update: CellUpdate) -> CellReport:
    """Outside cell 0: end the run if the root has ended it, and then apply `update`."""
    check_update(state.cell, update)
    if update.series.ended_count < state.cell.run_series.ended_count:
        # The update is late. The root ignores this report, which is of no series.
        return CellReport(update.cell_index)
    if update.series.ended_count > state.cell.run_series.ended_count:
        state.cell = end_cell_run(state.cell, update.series, update.ended_batch_ids)
    report = apply_update(state.cell, update)
    report.progress = get_progress(state.cell)
    state.cell.reported_ban_count = max(state.cell.reported_ban_count, update.ban_key_count)
    report.audit_versions = list_audit_versions(state.cell)
    report.suspected_batch_ids = list_invalid_batch_ids(state.cell)
    report.suspected_worker_ids = [*state.cell.verification.suspicions][:_MAX_REPORTED_SUSPICIONS]
    if state.cell.settings.retention.disk_limit_mb:
        report.disk_use = describe_disk_use(state.cell)
    return report


def _find_highest_epoch(root: RootState) -> int:
    """A cell's epoch exceeds the root's only if `--trust-disk` has lost sessions in the root."""
    cells = root.remote_cells.values()
    return max([root.epoch, *(cell.progress[0] for cell in cells if cell.progress)])


def _carry_remote_cell(remote: RemoteCell, unconfirmed_ids: list[BatchId]) -> None:
    """The cell ends the run when it next gets an update, which may be several runs later."""
    remote.ended_batch_ids += unconfirmed_ids
    remote.report = CellReport(
        remote.report.cell_index,
        worker_count=remote.report.worker_count,
        ban_count=remote.report.ban_count,
        forwarded_ban_count=remote.report.forwarded_ban_count,
        forwarded_ban_digest=remote.report.forwarded_ban_digest,
        top_token_counts=remote.report.top_token_counts,
    )
