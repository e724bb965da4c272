"""The sizes of the root's files, and the space that is reserved for the learner's next ones."""

import math
from collections.abc import Collection, Iterable
from itertools import chain

from rollex.exchange.root import artifacts
from rollex.exchange.root.state import RootState
from rollex.exchange.uploads import BlobList, FileUse, Staging
from rollex.protocol.cells import AUDIT_GRACE_VERSIONS
from rollex.protocol.records import DiskReservation


def measure_file_use(root: RootState, stagings: Collection[Staging] = ()) -> FileUse:
    """A blob with several holders counts for the one that is released last."""
    sizes: dict[bytes, int] = {}

    def add_blobs(blob_lists: Iterable[BlobList]) -> int:
        known_bytes = sum(sizes.values())
        sizes.update(chain.from_iterable(blob_lists))
        return sum(sizes.values()) - known_bytes

    window, audited = artifacts.find_window_artifacts(root), artifacts.find_audit_artifacts(root)
    window_blobs = [pinned.blobs for pinned in root.artifacts if pinned.artifact in window]
    protected_blobs = [pinned.blobs for pinned in root.artifacts if pinned.artifact in audited]
    protected_blobs += (pinned.blobs for pinned in root.evidence_artifacts.values())
    reservation, snapshot_count = get_reservation(root), count_window_bases(root)
    # A checkpoint is on disk before its commit releases the previous one.
    peak_bytes = snapshot_count * reservation.snapshot_bytes + 2 * (
        reservation.checkpoint_bytes or 0
    )
    held_bytes = sum(artifact.file.size for artifact in window if artifact.base_version is None)
    held_bytes = min(held_bytes, snapshot_count * reservation.snapshot_bytes)
    held_bytes += sum(dict(root.checkpoint_blobs).values())
    merged_bytes = sum(artifact.file.size for artifact in window if artifact.is_merged_delta)
    peak_bytes += max(0, snapshot_count * reservation.merged_delta_bytes - merged_bytes)
    return FileUse(
        required_bytes=add_blobs([root.checkpoint_blobs, *window_blobs])
        + _count_run_file_bytes(root),
        route_bytes=add_blobs(pinned.blobs for pinned in artifacts.find_checkpoint_route(root)),
        kept_bytes=add_blobs(kept.blobs for kept in root.kept_checkpoints),
        protected_bytes=add_blobs(protected_blobs),
        optional_bytes=add_blobs(pinned.blobs for pinned in root.artifacts),
        upload_bytes=add_blobs(each.blobs for each in stagings if not each.is_reader),
        reader_bytes=add_blobs(each.blobs for each in stagings),
        reserved_bytes=peak_bytes - held_bytes + reservation.delta_bytes,
    )


def get_reservation(root: RootState) -> DiskReservation:
    """Return what the session has declared, or the size of the latest file if that is larger."""
    unmerged = (each.artifact for each in root.artifacts if not each.artifact.is_merged_delta)
    sizes = {artifact.base_version is None: artifact.file.size for artifact in unmerged}
    checkpoint_bytes = sum(size for _, size in root.checkpoint_blobs)
    latest = DiskReservation(checkpoint_bytes, sizes.get(True, 0), sizes.get(False, 0))
    return root.reservation.merge_sizes(latest)


def count_window_versions(root: RootState) -> int:
    """Return how many versions before the latest one keep their weights under any limit."""
    return root.settings.context_lag_limit + AUDIT_GRACE_VERSIONS


def count_window_bases(root: RootState) -> int:
    """Return the most snapshots, and the most merged deltas, that the window and an upload need.

    Each serves up to `snapshot_interval` of the window's versions.
    """
    return math.ceil(count_window_versions(root) / root.reservation.snapshot_interval) + 1


def _count_run_file_bytes(root: RootState) -> int:
    if root.run is None:
        return sum(dict(root.policy_file_blobs).values())
    return sum(file.size for file in root.run.list_files())
