"""Which archive pages become a volume, and which commands to store one are ignored."""

import pytest
from msgspec.structs import replace

from rollex.exchange.blobs import BlobState
from rollex.exchange.cell.retention import volumes
from rollex.exchange.cell.retention.archive import store_page
from rollex.protocol.blobs import BULK_RECEIPT_LIFETIME_MS
from rollex.protocol.commands import RecordBackup, ReducePage, StoreVolume
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.queries import GetCompaction, ReadSamples
from rollex.protocol.settings import RetentionSettings
from rollex.protocol.volumes import decode_page_address
from tests.support.exchange import Harness, create_upload

PAGE_COUNT = volumes.MAX_VOLUME_PAGES
MERGE = StoreVolume(0, PAGE_COUNT, 0, False, create_upload("volume"), bytes(32))


def create_harness(page_count=PAGE_COUNT + 1, page_bytes=1000, **retention):
    harness = Harness(retention=RetentionSettings(**retention))
    for index in range(page_count):
        store_page(harness.state, index, create_upload(f"page {index}", page_bytes))
    harness.state.retention.bundled_page_count = page_count
    return harness


@pytest.mark.parametrize(
    ("page_count", "page_bytes", "disk_limit_mb", "merged_count"),
    [
        (PAGE_COUNT - 1, 1000, None, 0),
        (PAGE_COUNT + 1, 1000, None, PAGE_COUNT),
        (PAGE_COUNT, volumes.MAX_VOLUME_BYTES // 10, None, 10),
        (PAGE_COUNT, 2 * volumes.MAX_VOLUME_BYTES, None, 1),
        (PAGE_COUNT, 100_000, 100, 6),
    ],
)
def test_volume_size_is_bounded(page_count, page_bytes, disk_limit_mb, merged_count):
    harness = create_harness(page_count, page_bytes, disk_limit_mb=disk_limit_mb)
    compaction = harness.exchange.query(GetCompaction())
    assert len(compaction.merged_digests if compaction else []) == merged_count


def test_volume_replaces_its_pages_once():
    harness = create_harness()
    state, digests = harness.state, dict(harness.state.retention.archived_pages)
    harness.apply(MERGE)
    harness.apply(replace(MERGE, upload=create_upload("repeated")))
    harness.apply(ReducePage(0, create_upload("reduced")))

    [volume] = state.retention.volumes
    assert state.blobs.permanent.keys() == {volume.digest, digests[PAGE_COUNT]}
    assert state.blobs.get_state(digests[0]) is BlobState.DELETED
    last_id = PAGE_COUNT * SAMPLES_PER_ARCHIVE_PAGE
    first, last, following = harness.exchange.query(ReadSamples([1, last_id, last_id + 1]))
    assert decode_page_address(first) == decode_page_address(last) == volume
    assert following == digests[PAGE_COUNT]


@pytest.mark.parametrize(
    "command",
    [RecordBackup(1, 1, is_complete=False), ReducePage(0, create_upload("reduced"))],
    ids=["backup", "reduction"],
)
def test_merge_is_ignored_after_a_command_that_conflicts(command):
    harness = create_harness()
    harness.apply(command)
    harness.apply(MERGE)
    assert not harness.state.retention.volumes
    assert len(harness.state.blobs.permanent) == PAGE_COUNT + 1


def test_pages_stay_if_the_volume_has_too_few_receipts():
    harness = create_harness()
    with pytest.raises(RefusedError) as refusal:
        harness.apply(replace(MERGE, upload=replace(MERGE.upload, receipts=[])))
    assert refusal.value.reason is Reason.INVALID_RECEIPT
    assert len(harness.state.retention.archived_pages) == PAGE_COUNT + 1


@pytest.mark.parametrize(
    "commands",
    [
        [ReducePage(0, create_upload("reduced"))],
        [MERGE],
        [MERGE, replace(MERGE, is_reduction=True, upload=create_upload("reduced"))],
    ],
    ids=["reduced page", "merged pages", "reduced volume"],
)
def test_receipts_of_replaced_records_are_revoked(commands):
    harness = create_harness()
    blobs = harness.state.blobs
    stored_digests = set(blobs.permanent)
    for command in commands:
        harness.apply(command)
        stored_digests |= blobs.permanent.keys()
    assert blobs.revocation_times_ms.keys() == stored_digests - blobs.permanent.keys() != set()


def test_page_that_replaces_itself_is_not_revoked():
    harness = create_harness()
    harness.apply(ReducePage(0, create_upload("page 0", 1000)))
    assert harness.state.retention.reduced_page_count == 1
    assert len(harness.state.blobs.permanent) == PAGE_COUNT + 1
    assert not harness.state.blobs.revocation_times_ms


def test_page_with_revoked_receipts_is_refused():
    harness, upload = create_harness(), create_upload("page 0", 1000)
    expires_at_ms = harness.state.time_ms + BULK_RECEIPT_LIFETIME_MS - 1
    receipts = [replace(receipt, expires_at_ms=expires_at_ms) for receipt in upload.receipts]
    harness.apply(ReducePage(0, create_upload("reduced")))
    with pytest.raises(RefusedError) as refusal:
        harness.apply(ReducePage(1, replace(upload, receipts=receipts)))
    assert refusal.value.reason is Reason.INVALID_RECEIPT
