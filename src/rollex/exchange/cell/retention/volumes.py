"""Merges the oldest archive pages into volumes, so that a run's age adds little to the state.

The volumes cover the cell's first pages without a gap. Each later page is a blob of its own.
"""

from bisect import bisect_right
from operator import attrgetter

from rollex.exchange.cell.state import CellState
from rollex.protocol.blobs import Upload
from rollex.protocol.cells import SAMPLE_IDS_PER_CELL
from rollex.protocol.commands import StoreVolume
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.samples import get_page_index
from rollex.protocol.volumes import Volume, encode_page_address

MAX_VOLUME_PAGES = 128
MAX_VOLUME_BYTES = 16 * 2**20
# A volume and its pages are on the disk together for a moment.
MAX_VOLUME_SHARE_OF_BLOBS = 1 / 128

_get_first_page_index = attrgetter("first_page_index")


def find_volume(state: CellState, page_index: int) -> Volume | None:
    volumes = state.retention.volumes
    count = bisect_right(volumes, page_index, key=_get_first_page_index)
    return volumes[count - 1] if count and page_index < volumes[-1].end_page_index else None


def find_page_address(state: CellState, page_index: int) -> bytes | None:
    """Return None unless the page is archived."""
    if (volume := find_volume(state, page_index)) is None:
        return state.retention.archived_pages.get(page_index)
    return encode_page_address(volume)


def list_mergeable_pages(state: CellState, blob_limit_bytes: float) -> range:
    """Return the pages of the next volume, or none while it would be incomplete."""
    retention, first_index = state.retention, _get_first_unmerged_index(state)
    # Bundling reads a page by its own digest.
    if first_index + MAX_VOLUME_PAGES > retention.bundled_page_count:
        return range(0)
    free_bytes = min(MAX_VOLUME_BYTES, blob_limit_bytes * MAX_VOLUME_SHARE_OF_BLOBS)
    for index in range(first_index, first_index + MAX_VOLUME_PAGES):
        free_bytes -= state.blobs.permanent[retention.archived_pages[index]]
        if free_bytes < 0:
            return range(first_index, max(index, first_index + 1))
    return range(first_index, first_index + MAX_VOLUME_PAGES)


def store_volume(state: CellState, command: StoreVolume) -> None:
    """It has no effect if its pages have been replaced since they were read."""
    retention, first_index = state.retention, command.first_page_index
    if len(command.upload.blobs) != 1:
        blob_count = len(command.upload.blobs)
        raise RefusedError(Reason.MALFORMED, f"a volume is one blob, not {blob_count}")
    [(digest, _)] = command.upload.blobs
    volume = Volume(first_index, command.page_count, digest, command.table_digest)
    if state.is_backup_running or command.reduced_page_count != retention.reduced_page_count:
        return
    if not command.is_reduction:
        is_next = first_index == _get_first_unmerged_index(state)
        if not (is_next and volume.end_page_index <= retention.bundled_page_count):
            return
        pages, indexes = retention.archived_pages, range(first_index, volume.end_page_index)
        replace_record_blobs(state, [pages[index] for index in indexes], command.upload)
        for index in indexes:
            del pages[index]
        retention.volumes.append(volume)
    else:
        old = find_volume(state, retention.reduced_page_count)
        if old is None or (old.first_page_index, old.page_count) != (
            first_index,
            volume.page_count,
        ):
            return
        replace_record_blobs(state, [old.digest], command.upload)
        position = bisect_right(retention.volumes, first_index, key=_get_first_page_index) - 1
        retention.volumes[position], retention.reduced_page_count = volume, volume.end_page_index


def replace_record_blobs(state: CellState, old_digests: list[bytes], upload: Upload) -> None:
    """Keep the one blob of `upload`, and let the stores delete `old_digests` at once."""
    blobs = state.blobs
    blobs.check_receipts(blobs.list_unrevoked_receipts(upload), state.time_ms)
    for digest in old_digests:
        blobs.remove_permanent(digest)
    blobs.keep_forever(*upload.blobs[0])
    # Their bulk receipts would keep them on the disks, outside `disk_limit_mb`.
    blobs.revoke_receipts(old_digests, state.time_ms)


def _get_first_unmerged_index(state: CellState) -> int:
    if volumes := state.retention.volumes:
        return volumes[-1].end_page_index
    return get_page_index(state.cell_index * SAMPLE_IDS_PER_CELL + 1)
