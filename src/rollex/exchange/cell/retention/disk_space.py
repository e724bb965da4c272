"""A cell's share of `disk_limit_mb`: what is free for leases, and what a checkpoint would free."""

import math

from rollex.exchange.cell.lifecycle import ACKNOWLEDGED, CONSUMED, LEASED
from rollex.exchange.cell.state import CellState
from rollex.protocol.cells import CellDiskUse
from rollex.protocol.limits import BLOB_SHARE_OF_DISK, SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.samples import Sample
from rollex.protocol.settings import RunSettings

# Records are never deleted, so the archiver reduces them beyond this share.
RECORD_SHARE_OF_BLOBS = 0.25
# Beyond this share, the released payloads of pinned bundles make gateways write smaller bundles.
_UNUSED_SHARE_OF_BLOBS = 1 / 16
# Each batch moves `mean_consumed_size` by this weight per sample, of which it measures so many.
_SIZE_WEIGHT, _MEASURED_SAMPLE_COUNT = 1 / 512, 64
# New samples may be this much larger than the consumed ones before a step's estimate ignores it.
_MAX_SIZE_GROWTH = 1.5
# Until its page is archived, a sample takes this much in the replica's snapshot. The disk also has
# the next snapshot, and a log of up to that size.
_SNAPSHOT_BYTES_PER_SAMPLE, _SNAPSHOT_COPY_COUNT = 192, 3
# A snapshot may have this much beyond its share of the limit, which the documented margin covers.
_SNAPSHOT_MARGIN_BYTES = 4 * 2**20


def get_blob_limit_bytes(settings: RunSettings) -> float:
    disk_limit_mb = settings.retention.disk_limit_mb
    return float("inf") if disk_limit_mb is None else disk_limit_mb * 1e6 * BLOB_SHARE_OF_DISK


def get_unarchived_sample_limit(settings: RunSettings) -> float:
    """Return how many samples' records fit in the part of the limit that blobs do not get."""
    replica_bytes = get_blob_limit_bytes(settings) * (1 / BLOB_SHARE_OF_DISK - 1)
    snapshot_bytes = replica_bytes / _SNAPSHOT_COPY_COUNT + _SNAPSHOT_MARGIN_BYTES
    return snapshot_bytes / _SNAPSHOT_BYTES_PER_SAMPLE


def count_free_bytes(state: CellState) -> float:
    """Return the size of the new leases' payloads for which both blobs and records have space."""
    unarchived_count = len(state.samples.pages) * SAMPLES_PER_ARCHIVE_PAGE
    free_count = get_unarchived_sample_limit(state.settings) - unarchived_count
    record_bound = free_count * (state.retention.mean_payload_size or math.inf)
    return min(count_free_blob_bytes(state), record_bound)


def count_free_blob_bytes(state: CellState) -> float:
    files = state.retention.file_use
    reserved_bytes = max(0, files.reserved_bytes + files.growth_bytes - files.upload_bytes)
    return _count_unused_bytes(state) - reserved_bytes


def needs_small_bundles(state: CellState) -> bool:
    """A bundle stays until its last payload is released, so a smaller one is freed sooner."""
    limit_bytes = get_blob_limit_bytes(state.settings)
    return (
        state.blobs.unused_bytes > _UNUSED_SHARE_OF_BLOBS * limit_bytes
        and count_free_blob_bytes(state) < limit_bytes / 2
    )


def count_available_bytes(state: CellState) -> float:
    """Return the free space once backups and uploads have ended. Nothing is evicted for those."""
    retention, files = state.retention, state.retention.file_use
    batches = (*retention.covered_batches, *retention.backup_batches.values())
    count = retention.released_sample_count + sum(len(batch.sample_ids) for batch in batches)
    covered_bytes = count * retention.mean_payload_size
    transient_bytes = covered_bytes + files.upload_bytes + files.reader_bytes
    return _count_unused_bytes(state) + transient_bytes - files.reserved_bytes


def estimate_spare_bytes(state: CellState) -> float:
    """Return the available space with nothing evictable, and only one minimal step unconsumed."""
    stored_count = sum(state.state_counts[ACKNOWLEDGED:CONSUMED]) - len(state.batches.prepared_ids)
    live_count = stored_count + _count_pending_tasks(state)
    backlog_bytes = live_count * state.retention.mean_payload_size - estimate_step_bytes(state)
    backlog_bytes += state.blobs.unused_bytes
    return count_available_bytes(state) + backlog_bytes + count_evictable_bytes(state)


def count_evictable_bytes(state: CellState) -> int:
    return state.retention.file_use.optional_bytes + count_protected_bytes(state)


def count_protected_bytes(state: CellState) -> int:
    """Return the size of what can be evicted but not replaced."""
    return state.retention.file_use.protected_bytes + state.retention.evidence_payload_bytes


def count_record_bytes(state: CellState) -> int:
    return state.blobs.permanent_bytes - state.retention.evidence_payload_bytes


def estimate_step_bytes(state: CellState) -> float:
    return state.settings.min_batch_samples * _estimate_trained_size(state)


def record_consumed_sizes(state: CellState, samples: list[Sample]) -> None:
    if measured := samples[:: len(samples) // _MEASURED_SAMPLE_COUNT + 1]:
        retention = state.retention
        size = sum(sample.payload_size for sample in measured) / len(measured)
        weight = min(1.0, _SIZE_WEIGHT * len(samples)) if retention.mean_consumed_size else 1.0
        retention.mean_consumed_size += weight * (size - retention.mean_consumed_size)


def _estimate_trained_size(state: CellState) -> float:
    """The learner is refused on this estimate, so payloads that are never trained on are capped."""
    retention = state.retention
    max_size = _MAX_SIZE_GROWTH * retention.mean_consumed_size or math.inf
    return min(retention.mean_payload_size, max_size)


def estimate_sealed_bytes(state: CellState) -> float:
    return _count_sealed_samples(state) * _estimate_trained_size(state)


def _count_sealed_samples(state: CellState) -> int:
    return sum(len(batch.sample_ids) for batch in state.batches.committed_batches.values())


def estimate_required_bytes(state: CellState, settings: RunSettings) -> float:
    """Return the size of the cell's records and of its even share of a minimal step."""
    record_bytes: float = count_record_bytes(state)
    retention = state.retention
    reduced_count = retention.reduced_page_count
    if reduced_count < retention.bundled_page_count or reduced_count in retention.archived_pages:
        record_bytes = min(record_bytes, get_blob_limit_bytes(settings) * RECORD_SHARE_OF_BLOBS)
    size = _estimate_trained_size(state) if retention.mean_consumed_size else 0.0
    return record_bytes + settings.min_batch_samples / state.cell_count * size


def is_checkpoint_due(state: CellState, route_bytes: int = 0, added_bytes: int = 0) -> bool:
    """Return whether what a checkpoint releases takes half of the space that it can have.

    It releases the sealed batches and `route_bytes`. The next version needs `added_bytes`.
    """
    if 2 * _count_sealed_samples(state) > get_unarchived_sample_limit(state.settings):
        return True
    spare_bytes = estimate_spare_bytes(state) - added_bytes - state.retention.file_use.growth_bytes
    spare_bytes = max(spare_bytes - count_protected_bytes(state), spare_bytes / 2, 0)
    return estimate_sealed_bytes(state) + route_bytes > spare_bytes


def is_checkpoint_required(state: CellState, route_bytes: int = 0, added_bytes: int = 0) -> bool:
    """Return whether no step would fit after a version without a checkpoint."""
    if _count_sealed_samples(state) >= get_unarchived_sample_limit(state.settings):
        return True
    releasable_bytes = estimate_sealed_bytes(state) + route_bytes
    return releasable_bytes > 0 >= estimate_spare_bytes(state) - added_bytes


def describe_disk_use(state: CellState) -> CellDiskUse:
    required_bytes = int(estimate_required_bytes(state, state.settings))
    return CellDiskUse(required_bytes, is_checkpoint_required(state))


def count_evidence_payloads(state: CellState, limit: int) -> bool:
    """Make the payloads of up to `limit` new bans evictable, and return whether bans remain."""
    payloads, start = state.retention.evidence_payload_sizes, state.retention.counted_ban_count
    for ban in state.bans[start : start + limit]:
        state.retention.counted_ban_count += 1
        if ban.evidence is not None:
            digest = ban.evidence.sample.blob_digest
            if (size := state.blobs.permanent.get(digest)) is not None:
                # Several bans may have one payload, which then stays as long as the latest's would.
                state.retention.evidence_payload_bytes += size - payloads.pop(digest, 0)
                payloads[digest] = size
    return state.retention.counted_ban_count < len(state.bans)


def _count_unused_bytes(state: CellState) -> float:
    blobs, pending_bytes = (
        state.blobs,
        _count_pending_tasks(state) * state.retention.mean_payload_size,
    )
    used_bytes = blobs.pinned_bytes + blobs.permanent_bytes + pending_bytes
    return get_blob_limit_bytes(state.settings) - used_bytes


def _count_pending_tasks(state: CellState) -> int:
    """Their payloads arrive whether or not more groups open, also if a task is leased again."""
    counts = state.state_counts
    stored_count = sum(counts[ACKNOWLEDGED:CONSUMED])
    return max(counts[LEASED], state.scheduling.unfinished_task_count - stored_count)
