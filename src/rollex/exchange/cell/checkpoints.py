"""When `disk_limit_mb` calls for a checkpoint, which releases the payloads of sealed batches."""

from rollex.exchange.cell.admission import BLOB_SHARE_OF_DISK, count_free_bytes
from rollex.exchange.cell.compaction import RECORD_SHARE_OF_BLOBS, count_record_bytes
from rollex.exchange.cell.state import CellState
from rollex.exchange.uploads import count_backup_only_bytes
from rollex.protocol.cells import CellDiskUse
from rollex.protocol.commands import Publication
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import RunSettings


def is_checkpoint_due(state: CellState, artifact_bytes: int, route_bytes: int = 0) -> bool:
    """Return whether what a checkpoint releases takes half of the space that it can have.

    That is the sealed batches, and the `route_bytes` of the last checkpoint's weights.
    """
    releasable_bytes = _estimate_sealed_bytes(state) + route_bytes
    return releasable_bytes > max(0, _estimate_spare_bytes(state) - artifact_bytes)


def describe_disk_use(state: CellState) -> CellDiskUse:
    is_checkpoint_required = _estimate_sealed_bytes(state) > 0 >= _estimate_spare_bytes(state)
    return CellDiskUse(int(estimate_required_bytes(state, state.settings)), is_checkpoint_required)


def estimate_required_bytes(state: CellState, settings: RunSettings) -> float:
    """Return the size of the cell's records and of its even share of a minimal step."""
    record_bytes: float = count_record_bytes(state)
    limit_mb = settings.retention.disk_limit_mb
    # The archiver reduces records in the background until they fit in their share.
    if limit_mb and state.reduced_page_count in state.archived_pages:
        record_bytes = min(
            record_bytes, limit_mb * 1e6 * BLOB_SHARE_OF_DISK * RECORD_SHARE_OF_BLOBS
        )
    return record_bytes + settings.min_batch_samples / state.cell_count * state.mean_payload_size


def check_disk_space(state: CellState, publication: Publication) -> None:
    """Refuse a version after which the learner and the leases would wait for each other."""
    if publication.checkpoint is not None or not (sealed_bytes := _estimate_sealed_bytes(state)):
        return
    if _estimate_spare_bytes(state) <= sum(s.artifact.file.size for s in publication.artifacts):
        raise RefusedError(
            Reason.CONFLICT,
            f"publish version {publication.version} with a checkpoint, or raise "
            f"run.retention.disk_limit_mb: {sealed_bytes / 1e6:.1f} MB of batches since the last "
            "checkpoint leave no space for another step; see LearnerClient.is_checkpoint_due",
        )


def _estimate_sealed_bytes(state: CellState) -> float:
    counts = (len(batch.sample_ids) for batch in state.batches.values())
    return sum(counts) * state.mean_payload_size


def _estimate_spare_bytes(state: CellState) -> float:
    """Return the free bytes if one minimal step were all the unconsumed work, and no backup ran."""
    covered_batches = (*state.covered_batches, *state.backup_batches.values())
    covered_count = sum(len(batch.sample_ids) for batch in covered_batches)
    live_count = sum(state.state_counts[: SampleState.CONSUMED]) - len(state.prepared_ids)
    excess_count = covered_count + live_count - state.settings.min_batch_samples
    free_bytes = count_free_bytes(state) + count_backup_only_bytes(state)
    return free_bytes + state.growth_reserve_bytes + excess_count * state.mean_payload_size
