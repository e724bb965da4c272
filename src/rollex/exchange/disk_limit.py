"""Keeps the root's files within `disk_limit_mb`, and refuses what cannot fit.

*Required* bytes are those that nothing releases while the run goes on. Other files are deleted
before leases have to stop. See journal/bug-052-disk-limit-deadlock.md.
"""

import math

from msgspec.structs import replace

from rollex.exchange.cell import checkpoints
from rollex.exchange.cell.admission import BLOB_SHARE_OF_DISK, get_blob_limit_bytes
from rollex.exchange.cell.bans import set_evidence_route
from rollex.exchange.root import artifacts
from rollex.exchange.root.cells import find_usable_cells
from rollex.exchange.root.checkpoints import release_excess_checkpoints
from rollex.exchange.root.evidence import release_excess_evidence
from rollex.exchange.root.state import PinnedArtifact, RootState
from rollex.exchange.state import HOST_CELL_INDEX, State
from rollex.exchange.uploads import count_upload_only_bytes, list_uploaded_blobs
from rollex.protocol.cells import CellReport
from rollex.protocol.commands import CreateRun, Publication
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_CHECKPOINT_SHARE_OF_DISK
from rollex.protocol.queries import IsCheckpointDue
from rollex.protocol.settings import RunSettings

CHECKPOINT_SHARE_OF_DISK = 0.125
_EVIDENCE_SHARE_OF_DISK = 0.25
# Artifacts that no kept version needs stay only while everything but payloads fits in this share.
_FILE_SHARE_OF_DISK = 0.5
# An upload in progress may take this share of `disk_limit_mb` beyond BLOB_SHARE_OF_DISK.
_UPLOAD_SHARE_OF_DISK = 0.06
# Checkpoint 0 often lacks the optimizer's state, which for Adam triples its size.
_INITIAL_CHECKPOINT_GROWTH_FACTOR = 4


def check_new_run(command: CreateRun) -> None:
    root = RootState(run=command.run, settings=command.settings)
    root = _preview_publication(root, command.publication)
    required_bytes = _count_file_bytes(root) + _estimate_upload_reserve(root)
    _check_required_bytes(command.settings, required_bytes, HOST_CELL_INDEX)


def check_new_settings(state: State, settings: RunSettings) -> None:
    """Refuse a lowered limit that is too small, before it deletes anything."""
    limit_mb = settings.retention.disk_limit_mb or math.inf
    if limit_mb < (state.root.settings.retention.disk_limit_mb or math.inf):
        root = replace(state.root, settings=settings, kept_checkpoints=[])
        _check_required_bytes(settings, _count_required_bytes(state, root), HOST_CELL_INDEX)


def check_publication(state: State, publication: Publication) -> None:
    """Refuse a version after which no step would fit in one of the cells."""
    root = state.root
    if root.settings.retention.disk_limit_mb is None:
        return
    required_bytes = _count_required_bytes(state, _preview_publication(root, publication))
    if publication.checkpoint is None and (
        required_bytes > get_blob_limit_bytes(state.cell)
        or any(r.disk_use and r.disk_use.is_checkpoint_required for r in _list_reports(root))
    ):
        raise RefusedError(
            Reason.CONFLICT,
            f"publish version {publication.version} with a checkpoint, or raise "
            "run.retention.disk_limit_mb: the batches and weights that the last checkpoint needs "
            "leave no space for another step; see LearnerClient.is_checkpoint_due",
        )
    _check_required_bytes(root.settings, required_bytes, HOST_CELL_INDEX)
    for index, cell in find_usable_cells(root, state.cell.time_ms).items():
        if cell.report.disk_use:
            _check_required_bytes(root.settings, cell.report.disk_use.required_bytes, index)


def is_checkpoint_due(state: State, _query: IsCheckpointDue) -> bool:
    root = state.root
    # The next version adds a delta, and a snapshot may arrive in the background at any time.
    latest = {pinned.artifact.base_version is None: pinned for pinned in root.artifacts}
    artifact_bytes = sum(pinned.artifact.file.size for pinned in latest.values())
    artifact_bytes += state.cell.growth_reserve_bytes
    route_bytes = sum(p.artifact.file.size for p in artifacts.list_checkpoint_only_artifacts(root))
    return checkpoints.is_checkpoint_due(state.cell, artifact_bytes, route_bytes) or any(
        report.is_checkpoint_due for report in _list_reports(root)
    )


def release_excess_files(state: State) -> None:
    """Apply the limits to kept checkpoints, to evidence and to artifacts that no version needs."""
    root, limit_bytes = state.root, get_blob_limit_bytes(state.cell)
    _update_reserves(state)
    release_excess_checkpoints(root, state.cell, limit_bytes * CHECKPOINT_SHARE_OF_DISK)
    limit_evidence(state)
    if limit_bytes == math.inf:
        return
    required = artifacts.find_required_artifacts(root)
    optional = [pinned for pinned in root.artifacts if pinned.artifact not in required]
    used_bytes = _count_required_bytes(state, root, *root.evidence_artifacts.values())
    for pinned in sorted(optional, key=lambda pinned: -pinned.artifact.version):
        used_bytes += pinned.artifact.file.size
        if used_bytes <= limit_bytes * _FILE_SHARE_OF_DISK:
            required.add(pinned.artifact)
    if len(required) < len(root.artifacts):
        artifacts.retain_artifacts(root, state.cell, required)
        root.revision += 1


def update_staged_bytes(state: State) -> None:
    """Call it when a staging has changed, so that the next checkpoint is not counted twice."""
    root, cell = state.root, state.cell
    cell.reserved_staged_bytes = 0
    if cell.stagings and root.settings.retention.disk_limit_mb:
        upload_bytes = sum(dict(root.checkpoint_blobs).values()) + _estimate_checkpoint_growth(root)
        cell.reserved_staged_bytes = min(upload_bytes, count_upload_only_bytes(cell))


def limit_evidence(state: State) -> None:
    cell, root = state.cell, state.root
    blob_limit_bytes = get_blob_limit_bytes(cell)
    limit_bytes = min(
        root.settings.retention.evidence_limit_mb * 1e6, blob_limit_bytes * _EVIDENCE_SHARE_OF_DISK
    )
    if (
        root.evidence_artifacts
        and blob_limit_bytes < math.inf
        and blob_limit_bytes < _count_required_bytes(state, root, *root.evidence_artifacts.values())
    ):
        limit_bytes = min(
            limit_bytes, max(0, blob_limit_bytes - _count_required_bytes(state, root))
        )
    for released in release_excess_evidence(root, cell, limit_bytes):
        if released.cell_index == HOST_CELL_INDEX:
            set_evidence_route(cell, released.ban_index, [])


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


def _count_required_bytes(state: State, root: RootState, *extra: PinnedArtifact) -> float:
    cell_bytes = checkpoints.estimate_required_bytes(state.cell, root.settings)
    return cell_bytes + _count_file_bytes(root, *extra) + _estimate_upload_reserve(root)


def _estimate_upload_reserve(root: RootState, growth_bytes: int = 0) -> int:
    """A checkpoint is on disk before its commit releases the previous one."""
    if (limit_mb := root.settings.retention.disk_limit_mb) is None:
        return 0
    upload_bytes = sum(dict(root.checkpoint_blobs).values()) + growth_bytes
    return max(0, upload_bytes - int(limit_mb * 1e6 * _UPLOAD_SHARE_OF_DISK))


def _estimate_checkpoint_growth(root: RootState) -> int:
    limit_mb = root.settings.retention.disk_limit_mb
    if limit_mb is None or root.checkpoint is None or root.checkpoint.version > 0:
        return 0
    # Equal chunks, such as an optimizer's zeros, are stored once and will then differ.
    grown_bytes = min(
        _INITIAL_CHECKPOINT_GROWTH_FACTOR * sum(size for _, size in root.checkpoint_blobs),
        int(limit_mb * 1e6 * MAX_CHECKPOINT_SHARE_OF_DISK),
    )
    return max(0, grown_bytes - sum(dict(root.checkpoint_blobs).values()))


def _update_reserves(state: State) -> None:
    """Unconsumed samples outlast a grown checkpoint, so they must leave room for two of them."""
    root, cell = state.root, state.cell
    total_bytes = _estimate_upload_reserve(root, 2 * _estimate_checkpoint_growth(root))
    cell.upload_reserve_bytes = _estimate_upload_reserve(root)
    cell.growth_reserve_bytes = total_bytes - cell.upload_reserve_bytes
    update_staged_bytes(state)


def _count_file_bytes(root: RootState, *extra: PinnedArtifact) -> int:
    """Count the problems, the checkpoints, the required artifacts and `extra`."""
    run, _ = root.get_run()
    problem_files = {run.problems, run.description.problems}
    problem_files.update(*((added.problems, added.prompts) for added in run.list_additions()))
    required = artifacts.find_required_artifacts(root)
    sizes = dict(root.checkpoint_blobs)
    for pinned in (*(each for each in root.artifacts if each.artifact in required), *extra):
        sizes.update(pinned.blobs)
    for kept in root.kept_checkpoints:
        sizes.update(kept.blobs)
    return sum(sizes.values()) + sum(file.size for file in problem_files)


def _check_required_bytes(settings: RunSettings, required_bytes: float, cell_index: int) -> None:
    limit_mb = settings.retention.disk_limit_mb
    required_mb = required_bytes / BLOB_SHARE_OF_DISK / 1e6
    if limit_mb is not None and required_mb > limit_mb:
        raise RefusedError(
            Reason.CONFLICT,
            f"run.retention.disk_limit_mb is {limit_mb:g}, but cell {cell_index} needs at least "
            f"{math.ceil(required_mb)} MB for weights, checkpoints including the next, problems, "
            "sample records and one step's samples; raise it with a margin for growth, and "
            "restart the learner",
        )
