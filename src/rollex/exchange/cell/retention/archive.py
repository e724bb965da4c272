"""Moves terminal samples out of memory, a page of consecutive IDs at a time."""

from collections import Counter
from collections.abc import Sequence
from itertools import islice

from rollex.exchange.blobs import add_payloads
from rollex.exchange.cell.retention.volumes import find_page_address, replace_record_blobs
from rollex.exchange.cell.state import CellState, increment_count
from rollex.protocol.blobs import Upload
from rollex.protocol.commands import ArchivePage
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.queries import ListFinishedPages, ReadLocalSamples, ReadSamples
from rollex.protocol.samples import EXPORTABLE_STATES, Sample, SampleState, get_page_index

_CONSUMED = SampleState.CONSUMED
# Unpinning a bundle costs as much as adding this many samples to `released_payloads`.
_TOTALLED_SAMPLES_PER_BUNDLE = 4
_MAX_RELEASED_BUNDLES = 131_072
# While pinned blobs exceed this share of `disk_limit_mb`, each second of a release lowers the
# sustained rate, so a tick releases several times as much (journal/payload-lifetime.md).
_URGENT_SHARE_OF_DISK, _URGENT_LIMIT_FACTOR = 0.4, 4


def register_sample(state: CellState, sample: Sample, page_index: int) -> None:
    """Store a new sample, whose ID follows the previous one's."""
    if page_index not in state.samples.pages:
        state.samples.pages[page_index] = []
        state.retention.page_reference_counts[page_index] = SAMPLES_PER_ARCHIVE_PAGE
    state.samples.pages[page_index].append(sample)


def release_sample(state: CellState, sample: Sample) -> None:
    """Record that neither `sample` nor its payload is needed for training any more."""
    if sample.payload_digest:
        is_exportable = sample.state in EXPORTABLE_STATES
        state.blobs.unpin_payloads(add_payloads({}, [sample]), state.time_ms, retain=is_exportable)
    _release_references(state, get_page_index(sample.sample_id), 1)


def release_covered_batches(state: CellState, limit: int) -> bool:
    """Unpin payloads that no learner can need again, and return whether any remain.

    A bundle's samples are in many batches, so all are totalled before `limit` bundles are unpinned.
    """
    disk_limit_mb = state.settings.retention.disk_limit_mb
    if disk_limit_mb and state.blobs.pinned_bytes > _URGENT_SHARE_OF_DISK * disk_limit_mb * 1e6:
        limit *= _URGENT_LIMIT_FACTOR
    retention, free_count = state.retention, _TOTALLED_SAMPLES_PER_BUNDLE * limit
    payloads, page_counts = retention.released_payloads, retention.released_page_counts
    while retention.covered_batches and free_count > 0 and not retention.is_unpinning:
        remaining_ids = retention.covered_batches[0].sample_ids
        sample_ids = remaining_ids[:free_count]
        del remaining_ids[:free_count]
        if not remaining_ids:
            del retention.covered_batches[0]
        free_count -= len(sample_ids)
        retention.released_sample_count += len(sample_ids)
        add_payloads(payloads, state.samples.find_all(sample_ids))
        for page_index, count in Counter(map(get_page_index, sample_ids)).items():
            increment_count(page_counts, page_index, count)
        is_full = len(payloads) >= _MAX_RELEASED_BUNDLES
        retention.is_unpinning = is_full or not retention.covered_batches
    if not retention.is_unpinning:
        return bool(retention.covered_batches)
    unpinned = {digest: payloads.pop(digest) for digest in [*islice(payloads, limit)]}
    retention.released_sample_count -= sum([count for count, _ in unpinned.values()])
    state.blobs.unpin_payloads(unpinned, state.time_ms, retain=True)
    if not payloads:
        retention.is_unpinning = False
        # A page is archived only after its payloads are retained.
        for page_index in [*page_counts]:
            _release_references(state, page_index, page_counts.pop(page_index))
    return bool(payloads or retention.covered_batches)


def _release_references(state: CellState, page_index: int, count: int) -> None:
    if reference_count := state.retention.page_reference_counts[page_index] - count:
        state.retention.page_reference_counts[page_index] = reference_count
    else:
        del state.retention.page_reference_counts[page_index]
        state.retention.finished_page_indexes.append(page_index)


def list_finished_pages(state: CellState, query: ListFinishedPages) -> list[int]:
    return state.retention.finished_page_indexes[: query.limit]


def archive_page(state: CellState, command: ArchivePage) -> None:
    if command.page_index not in state.retention.finished_page_indexes:
        return
    store_page(state, command.page_index, command.upload)
    state.retention.archive_times_ms[command.page_index] = state.time_ms
    state.retention.finished_page_indexes.remove(command.page_index)
    del state.samples.pages[command.page_index]


def store_page(state: CellState, page_index: int, upload: Upload) -> None:
    """Make the blob of `upload` the page's, in place of any earlier one."""
    if len(upload.blobs) != 1:
        raise RefusedError(Reason.MALFORMED, f"a page is one blob, not {len(upload.blobs)}")
    pages = state.retention.archived_pages
    replace_record_blobs(state, [pages[page_index]] if page_index in pages else [], upload)
    pages[page_index] = upload.blobs[0][0]


def can_read_samples(state: CellState, query: ReadSamples) -> bool:
    """Return False while a sample has aged out or is sealed, but no tick has recorded that yet."""
    for batch_id, offset in state.batches.consumed_offsets.items():
        if not set(query.sample_ids).isdisjoint(
            state.batches.committed_batches[batch_id].sample_ids[offset:]
        ):
            return False
    return not any(
        not state.is_fresh(sample) and SampleState.ACKNOWLEDGED <= sample.state < _CONSUMED
        for sample in map(state.samples.get, query.sample_ids)
        if sample is not None
    )


def read_samples(
    state: CellState, query: ReadSamples | ReadLocalSamples
) -> Sequence[Sample | bytes | None]:
    samples = state.samples.find_all(query.sample_ids)
    if len(samples) == len(query.sample_ids):
        return samples
    return [
        state.samples.get(sample_id) or find_page_address(state, get_page_index(sample_id))
        for sample_id in query.sample_ids
    ]
