"""Evicts files in one order, and only when `disk_limit_mb` leaves no space for another step.

Payloads that are kept for export go first (`admission.enforce_retention`), and then optional
weights. Evidence and audits' weights follow. Those are *protected*: they cannot be replaced, so a
backlog of samples displaces them only down to half of the spare space. Volunteers cause all of
these, so none of them displaces an old checkpoint.
"""

import math

from rollex.exchange.cell.bans import set_evidence_route
from rollex.exchange.cell.retention import disk_space
from rollex.exchange.cell.state import CellState
from rollex.exchange.root import artifacts
from rollex.exchange.root.checkpoints import count_kept_bytes, get_next_kept_version
from rollex.exchange.root.evidence import release_excess_evidence
from rollex.exchange.root.file_use import get_reservation, measure_file_use
from rollex.exchange.state import HOST_CELL_INDEX, State
from rollex.exchange.uploads import FileUse, unpin_blobs
from rollex.protocol.manifests import Artifact
from rollex.protocol.settings import RunSettings

# A file that exceeds its reservation may take this much beyond the blobs' share of the disk.
_SLACK_SHARE_OF_BLOBS = 0.125
# Checkpoint 0 often lacks the optimizer's state, which for Adam triples its size.
_INITIAL_CHECKPOINT_GROWTH_FACTOR = 3


def count_slack_bytes(settings: RunSettings) -> float:
    return disk_space.get_blob_limit_bytes(settings) * _SLACK_SHARE_OF_BLOBS


def update_file_use(state: State) -> None:
    """Call it when a file, a staging, the reservation or the limit has changed."""
    root, cell = state.root, state.cell
    if cell.run is None or cell.settings.retention.disk_limit_mb is None:
        cell.retention.file_use = FileUse()
        return
    files = cell.retention.file_use = measure_file_use(root, cell.stagings.values())
    if root.checkpoint is None:
        return
    checkpoint_bytes = get_reservation(root).checkpoint_bytes or 0
    kept_sizes = [count_kept_bytes(root)]
    # Samples that are leased now may still be stored when the next checkpoint is kept.
    if len(root.kept_checkpoints) < root.settings.retention.kept_checkpoint_count and (
        root.version + root.settings.context_lag_limit >= get_next_kept_version(root)
    ):
        weight_bytes = get_reservation(root).snapshot_bytes + root.reservation.merged_delta_bytes
        kept_sizes.append(kept_sizes[0] + checkpoint_bytes + weight_bytes)
    limit_bytes = compute_kept_limit_bytes(cell, root.settings, files)
    kept_bytes = max((size for size in kept_sizes if size <= limit_bytes), default=0)
    files.growth_bytes = max(0, kept_bytes - files.kept_bytes)
    if root.checkpoint.version == 0 and root.reservation.checkpoint_bytes is None:
        # Until a trained checkpoint's size is known, leases leave room for two grown ones.
        spare_bytes = disk_space.get_blob_limit_bytes(cell.settings) - files.count_needed_bytes()
        growth_bytes = _INITIAL_CHECKPOINT_GROWTH_FACTOR * checkpoint_bytes
        files.growth_bytes += 2 * min(growth_bytes, max(0, int(spare_bytes / 3)))


def compute_kept_limit_bytes(cell: CellState, settings: RunSettings, files: FileUse) -> int:
    """Old checkpoints get half of what the reservation leaves, if records and a step still fit."""
    limit_bytes = disk_space.get_blob_limit_bytes(settings)
    spare_bytes = limit_bytes - files.required_bytes - files.reserved_bytes
    required_bytes = disk_space.estimate_required_bytes(cell, settings)
    return max(0, int(min(spare_bytes / 2, spare_bytes - required_bytes)))


def limit_checkpoints(state: State) -> None:
    """Only the learner's commands call it, and no backlog or evidence lowers the limit."""
    root, cell, kept = state.root, state.cell, state.root.kept_checkpoints
    update_file_use(state)
    if cell.settings.retention.disk_limit_mb is not None:
        limit_bytes = compute_kept_limit_bytes(cell, root.settings, cell.retention.file_use)
        # The run's last checkpoint stays on the disks in any case.
        while count_kept_bytes(root) > limit_bytes and kept[0].point.checkpoint != root.checkpoint:
            unpin_blobs(cell, kept.pop(0).blobs)
            update_file_use(state)


def evict_files(state: State) -> None:
    cell = state.cell
    if cell.run is None or cell.settings.retention.disk_limit_mb is None:
        return
    step_bytes = disk_space.estimate_step_bytes(cell)
    while (available_bytes := disk_space.count_available_bytes(cell)) <= step_bytes:
        if cell.retention.file_use.optional_bytes and _evict_oldest_artifact(
            state, artifacts.find_audit_artifacts(state.root)
        ):
            continue
        is_displaced = available_bytes < -count_slack_bytes(cell.settings) or (
            2 * disk_space.count_protected_bytes(cell) > disk_space.estimate_spare_bytes(cell)
        )
        if not (is_displaced and _evict_protected_file(state)):
            return


def limit_evidence(state: State, limit_bytes: float = math.inf) -> None:
    """Release the oldest bans' weights beyond `limit_bytes` or `evidence_limit_mb`."""
    limit_bytes = min(limit_bytes, state.root.settings.retention.evidence_limit_mb * 1e6)
    for route in (routes := release_excess_evidence(state.root, state.cell, limit_bytes)):
        if route.cell_index == HOST_CELL_INDEX:
            set_evidence_route(state.cell, route.ban_index, [])
    if routes:
        update_file_use(state)


def _evict_protected_file(state: State) -> bool:
    root, cell, file_bytes = state.root, state.cell, state.cell.retention.file_use.protected_bytes
    evidence = {pinned.artifact for pinned in root.evidence_artifacts.values()}
    # Either kind of evidence is useless without the other, so the larger kind goes first.
    is_larger = file_bytes > cell.retention.evidence_payload_bytes
    if is_larger and evidence - artifacts.find_required_artifacts(root):
        limit_evidence(state, sum(artifact.file.size for artifact in evidence) - 1)
    elif payload_sizes := cell.retention.evidence_payload_sizes:
        digest = next(iter(payload_sizes))
        cell.retention.evidence_payload_bytes -= payload_sizes.pop(digest)
        cell.blobs.remove_permanent(digest)
    else:
        # A verifier that finds its audit's weights deleted reports that, which ends the audit.
        return bool(file_bytes) and _evict_oldest_artifact(state, set())
    return True


def _evict_oldest_artifact(state: State, kept: set[Artifact]) -> bool:
    root, kept = state.root, kept | artifacts.find_required_artifacts(state.root)
    stored = [pinned.artifact for pinned in root.artifacts]
    if not (candidates := [artifact for artifact in stored if artifact not in kept]):
        return False
    # Of the merged deltas to one version, that from the oldest base serves the fewest machines.
    oldest = min(candidates, key=lambda each: (each.version, each.base_version or 0))
    artifacts.retain_artifacts(root, state.cell, set(stored) - {oldest})
    root.revision += 1
    update_file_use(state)
    return True
