"""Reserves space for the learner's publications, and refuses what cannot fit in `disk_limit_mb`.

See journal/disk-reservations.md.
"""

import math

from msgspec.structs import replace

from rollex.exchange.cell.retention import disk_space
from rollex.exchange.eviction import compute_kept_limit_bytes, count_slack_bytes, limit_checkpoints
from rollex.exchange.root import artifacts
from rollex.exchange.root.cells import find_usable_cells
from rollex.exchange.root.checkpoints import count_kept_bytes
from rollex.exchange.root.file_use import (
    count_window_bases,
    count_window_versions,
    get_reservation,
    measure_file_use,
)
from rollex.exchange.root.learner import check_epoch
from rollex.exchange.root.state import PinnedArtifact, RootState
from rollex.exchange.state import HOST_CELL_INDEX, State
from rollex.exchange.uploads import FileUse, end_upload_stagings, list_uploaded_blobs
from rollex.protocol.cells import CellReport, get_oldest_kept_version
from rollex.protocol.commands import CreateRun, OpenSession, Publication, ReserveSpace
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import BLOB_SHARE_OF_DISK
from rollex.protocol.queries import IsCheckpointDue
from rollex.protocol.records import Run
from rollex.protocol.settings import RunSettings


def reserve_space(state: State, command: ReserveSpace) -> None:
    root = state.root
    if command.new_run_settings is None and command.problem_bytes:
        root.get_run()
        _check_reservation(state, root, command.problem_bytes)
    elif command.new_run_settings is None:
        check_epoch(root, command.epoch)
        reservation = command.reservation.merge_sizes(root.reservation)
        if reservation.merged_delta_bytes > root.reservation.merged_delta_bytes:
            _check_merged_deltas(state, replace(root, reservation=reservation))
        _check_reservation(state, replace(root, reservation=reservation))
        root.reservation = reservation
        limit_checkpoints(state)
    elif root.run is None:
        new_root = RootState(settings=command.new_run_settings, reservation=command.reservation)
        _check_files(state, new_root, command.problem_bytes)
        # An interrupted creation had no session whose successor would release its uploads.
        end_upload_stagings(state.cell)


def check_new_run(state: State, command: CreateRun) -> None:
    root = RootState(run=command.run, settings=command.settings)
    _check_files(state, _preview_publication(root, command.publication))


def check_added_set(state: State, run: Run) -> None:
    """A set cannot be removed, so one that leaves no space for a step would stop the run."""
    _check_files(state, replace(state.root, run=run))


def check_new_session(state: State, command: OpenSession) -> None:
    """Refuse a limit that is too small before it evicts anything."""
    root = replace(state.root, settings=command.settings, reservation=command.reservation)
    artifacts.raise_min_versions(root)
    _check_reservation(state, root)


def check_publication(state: State, publication: Publication) -> None:
    """Refuse a version after which no step would fit in one of the cells."""
    root, cell = state.root, state.cell
    if root.settings.retention.disk_limit_mb is None:
        return
    files = _check_files(state, _preview_publication(root, publication))
    for index, remote in find_usable_cells(root, cell.time_ms).items():
        if remote.report.disk_use:
            _check_required_bytes(root.settings, remote.report.disk_use.required_bytes, index)
    if publication.checkpoint is None and (
        disk_space.is_checkpoint_required(cell, files.route_bytes, _count_added_bytes(state, files))
        or any(r.disk_use and r.disk_use.is_checkpoint_required for r in _list_reports(root))
    ):
        raise RefusedError(
            Reason.CONFLICT,
            f"publish version {publication.version} with a checkpoint, or raise "
            "run.retention.disk_limit_mb: the batches and weights that the last checkpoint needs "
            "leave no space for another step; see LearnerClient.is_checkpoint_due",
        )


def is_checkpoint_due(state: State, _query: IsCheckpointDue) -> bool:
    root = state.root
    if root.settings.retention.disk_limit_mb is None:
        return False
    preview = _preview_publication(root, Publication(root.version + 1, b"", [], None, [], {}))
    files = measure_file_use(preview)
    added_bytes = _count_added_bytes(state, files) + get_reservation(root).delta_bytes
    # A base that is committed before the publication can take this route out of the window.
    oldest_version = get_oldest_kept_version(preview.min_context_version)
    is_before_window = root.checkpoint is not None and root.checkpoint.version < oldest_version
    if is_before_window and disk_space.estimate_spare_bytes(state.cell) <= added_bytes:
        return True
    return disk_space.is_checkpoint_due(state.cell, files.route_bytes, added_bytes) or any(
        report.is_checkpoint_due for report in _list_reports(root)
    )


def _list_reports(root: RootState) -> list[CellReport]:
    """Return the reports of the remote cells that know of the last checkpoint."""
    version = root.checkpoint.version if root.checkpoint else 0
    return [cell.report for cell in root.remote_cells.values() if cell.report.version >= version]


def _preview_publication(root: RootState, publication: Publication) -> RootState:
    """Return a shallow copy of `root` with the files that it would have after `publication`."""
    added = [
        PinnedArtifact(stored.artifact, list_uploaded_blobs(stored.uploads))
        for stored in publication.artifacts
    ]
    preview = replace(root, version=publication.version, artifacts=[*root.artifacts, *added])
    artifacts.raise_min_versions(preview)
    if publication.checkpoint is not None:
        preview.checkpoint = publication.checkpoint
        preview.checkpoint_blobs = list_uploaded_blobs(publication.checkpoint_uploads)
    return preview


def _count_added_bytes(state: State, files: FileUse) -> int:
    return files.count_needed_bytes() - state.cell.retention.file_use.count_needed_bytes()


def _check_merged_deltas(state: State, root: RootState) -> None:
    """They get what old checkpoints leave of their space. Else the learner stores a snapshot."""
    if root.settings.retention.disk_limit_mb is None:
        return
    limit_bytes = compute_kept_limit_bytes(state.cell, root.settings, measure_file_use(root))
    size = root.reservation.merged_delta_bytes
    if count_window_bases(root) * size + count_kept_bytes(root) > limit_bytes:
        raise RefusedError(
            Reason.CONFLICT,
            f"run.retention.disk_limit_mb leaves no space for merged deltas of {size} bytes",
        )


def _check_reservation(state: State, root: RootState, problem_bytes: int = 0) -> None:
    """No sample is evicted, so a larger file must fit beside those that the cell has."""
    cell, files = state.cell, _check_files(state, root, problem_bytes)
    if None in (root.settings.retention.disk_limit_mb, cell.settings.retention.disk_limit_mb):
        return
    # The first checkpoint of a new size releases the sealed batches before the second is uploaded.
    added_bytes = _count_added_bytes(state, files)
    sizes = [get_reservation(each).checkpoint_bytes or 0 for each in (root, state.root)]
    added_bytes -= int(min(disk_space.estimate_sealed_bytes(cell), max(0, sizes[0] - sizes[1])))
    if added_bytes > count_slack_bytes(root.settings):
        free_bytes = disk_space.count_available_bytes(cell) + disk_space.count_evictable_bytes(cell)
        free_bytes += max(
            0, files.kept_bytes - compute_kept_limit_bytes(cell, root.settings, files)
        )
        used_bytes = disk_space.get_blob_limit_bytes(cell.settings) - free_bytes
        _check_required_bytes(root.settings, used_bytes + added_bytes, HOST_CELL_INDEX)


def _check_files(state: State, root: RootState, problem_bytes: int = 0) -> FileUse:
    """Refuse unless the files of `root`, `problem_bytes` and one step fit after a checkpoint."""
    files, reservation = measure_file_use(root), get_reservation(root)
    files.required_bytes += problem_bytes
    cell_bytes = disk_space.estimate_required_bytes(state.cell, root.settings)
    # The size in the error also holds the deltas that will accumulate until the next snapshot.
    delta_count = count_window_versions(root) + reservation.snapshot_interval
    delta_count -= sum(each.is_step_delta for each in artifacts.find_window_artifacts(root))
    required_bytes = cell_bytes + files.required_bytes + files.reserved_bytes
    margin_bytes = max(0, delta_count) * reservation.delta_bytes
    _check_required_bytes(root.settings, required_bytes, HOST_CELL_INDEX, margin_bytes)
    return files


def _check_required_bytes(
    settings: RunSettings, required_bytes: float, cell_index: int, margin_bytes: int = 0
) -> None:
    if required_bytes > disk_space.get_blob_limit_bytes(settings) + count_slack_bytes(settings):
        required_mb = math.ceil((required_bytes + margin_bytes) / BLOB_SHARE_OF_DISK / 1e6)
        raise RefusedError(
            Reason.CONFLICT,
            f"run.retention.disk_limit_mb is {settings.retention.disk_limit_mb:g}, but cell "
            f"{cell_index} needs at least {required_mb} MB for weights, two checkpoints, problems, "
            "sample records and samples; raise it with a margin, and restart the learner",
        )
