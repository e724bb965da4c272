"""Bounds the memory and the disk that archived pages use, oldest page first.

A page's retained payloads are merged into bundles while there are too many single ones. Its records
are reduced while they use too much of the disk limit. Then it joins a volume. See
journal/long-runs.md.
"""

from rollex.exchange.cell.retention.archive import store_page
from rollex.exchange.cell.retention.disk_space import (
    RECORD_SHARE_OF_BLOBS,
    count_record_bytes,
    get_blob_limit_bytes,
)
from rollex.exchange.cell.retention.volumes import find_page_address, list_mergeable_pages
from rollex.exchange.cell.state import CellState
from rollex.exchange.uploads import check_uploads
from rollex.protocol.commands import BundlePayloads, ReducePage
from rollex.protocol.queries import Compaction, GetCompaction, ListBundles


def get_compaction(state: CellState, _query: GetCompaction) -> Compaction | None:
    retention, pages = state.retention, state.retention.archived_pages
    max_payload_count = state.settings.retention.max_unbundled_payloads
    if state.blobs.retained_count > max_payload_count and retention.bundled_page_count in pages:
        index = retention.bundled_page_count
        return Compaction(index, pages[index], is_reduction=False)
    if state.is_backup_running:
        return None
    limit_bytes = get_blob_limit_bytes(state.settings)
    reduced_count = retention.reduced_page_count
    # A reduced record lacks the digest by which a single payload is read.
    if (
        count_record_bytes(state) > limit_bytes * RECORD_SHARE_OF_BLOBS
        and reduced_count < retention.bundled_page_count
        and (address := find_page_address(state, reduced_count))
    ):
        return Compaction(reduced_count, address, True, reduced_count)
    if indexes := list_mergeable_pages(state, limit_bytes):
        digests = [pages[index] for index in indexes]
        return Compaction(indexes.start, digests[0], False, reduced_count, digests)
    return None


def bundle_payloads(state: CellState, command: BundlePayloads) -> None:
    index = command.page_index
    if index != state.retention.bundled_page_count or index not in state.retention.archived_pages:
        return
    check_uploads(state, command.uploads)
    sizes = dict(blob for upload in command.uploads for blob in upload.blobs)
    state.blobs.add_bundles(index, sizes, _get_archive_time_ms(state, index))
    # A payload that was last retained before that lease belongs to this page or an earlier one.
    state.blobs.bundled_until_ms = command.last_leased_at_ms
    _advance_bundled_pages(state)


def reduce_page(state: CellState, command: ReducePage) -> None:
    index, retention = command.page_index, state.retention
    is_next_page = index == retention.reduced_page_count < retention.bundled_page_count
    if is_next_page and index in retention.archived_pages and not state.is_backup_running:
        store_page(state, command.page_index, command.upload)
        state.retention.reduced_page_count += 1


def list_bundles(state: CellState, query: ListBundles) -> list[bytes]:
    return state.blobs.bundled_pages.get(query.page_index, ([], 0))[0]


def skip_evicted_pages(state: CellState, limit: int) -> None:
    """Pass over up to `limit` pages that need no bundle, because their payloads are deleted."""
    blobs = state.blobs
    for index in range(
        state.retention.bundled_page_count, state.retention.bundled_page_count + limit
    ):
        if index not in state.retention.archived_pages:
            return
        # A bundle that is retained later may also hold payloads of this page.
        if blobs.retained_count and blobs.evicted_until_ms < _get_archive_time_ms(state, index):
            return
        _advance_bundled_pages(state)


def _get_archive_time_ms(state: CellState, page_index: int) -> int:
    """For a page that 0.4.0 archived, return an upper bound."""
    times_ms = state.retention.archive_times_ms
    if page_index in times_ms:
        return times_ms[page_index]
    return next(iter(times_ms.values()), state.time_ms)


def _advance_bundled_pages(state: CellState) -> None:
    state.retention.archive_times_ms.pop(state.retention.bundled_page_count, None)
    state.retention.bundled_page_count += 1
