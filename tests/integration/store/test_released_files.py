"""What the stores do with bulk blobs that the ledger releases, or that become public."""

import contextlib
import math
import shutil

import pytest

from rollex.exchange.uploads import (
    StoreState,
    check_uploads,
    end_upload_stagings,
    pin_uploads,
    stage_uploads,
    unpin_blobs,
)
from rollex.ledger.client.store_connection import StoreConnection
from rollex.protocol.commands import StageUploads
from rollex.protocol.errors import Reason, RefusedError
from rollex.storage import pack_directory
from rollex.storage.blob_batch import PUBLIC_FLAG
from tests.support.stores import NODE_INDEXES, SECURITY, create_blobs
from tests.support.waiting import wait_until


def list_states(cluster):
    return [StoreState(cluster.time_ms, table) for table in cluster.tables]


async def pin_file(cluster, blobs, node_indexes):
    upload = await cluster.client.put_blobs(blobs, is_bulk=True)
    for state in list_states(cluster):
        check_uploads(state, [upload])
        pin_uploads(state, [upload])
    await wait_for_copies(cluster, upload, len(blobs), node_indexes)
    return upload


async def wait_for_copies(cluster, upload, count, node_indexes):
    for node_index in node_indexes:
        await cluster.wait_for_copies(node_index, [digest for digest, _ in upload.blobs], count)


def release_upload(cluster, upload):
    cluster.time_ms += 1
    for state in list_states(cluster):
        unpin_blobs(state, upload.blobs)


async def test_released_checkpoint_is_deleted_at_once_and_its_receipts_pin_nothing(cluster):
    # A third store's write could finish after the release, and would then get a valid receipt.
    await cluster.stop_store(2)
    blobs = create_blobs(3)
    upload = await pin_file(cluster, blobs, [0, 1])
    release_upload(cluster, upload)
    await wait_for_copies(cluster, upload, 0, [0, 1])
    assert all(cluster.time_ms < receipt.expires_at_ms for receipt in upload.receipts)
    with pytest.raises(RefusedError, match=Reason.INVALID_RECEIPT):
        check_uploads(list_states(cluster)[0], [upload])
    await pin_file(cluster, blobs, [0, 1])


async def test_announced_upload_that_nothing_pinned_is_deleted_when_its_staging_ends(cluster):
    await cluster.stop_store(2)
    upload = await cluster.client.put_blobs(create_blobs(3), is_bulk=True)
    await wait_for_copies(cluster, upload, 3, [0, 1])
    command = StageUploads(1, [], announced_digests=[digest for digest, _ in upload.blobs])
    cluster.time_ms += 1
    for state in list_states(cluster):
        stage_uploads(state, command, [])
        end_upload_stagings(state)
    await wait_for_copies(cluster, upload, 0, [0, 1])
    assert all(cluster.time_ms < receipt.expires_at_ms for receipt in upload.receipts)


async def test_garbage_and_spare_packs_shrink_to_the_disk_limit(cluster, monkeypatch):
    def count_file_bytes():
        with contextlib.suppress(FileNotFoundError):
            return sum(path.stat().st_size for path in cluster.directories[0].iterdir())
        return math.inf

    monkeypatch.setattr(pack_directory, "SPARE_LIFETIME_S", math.inf)
    cluster.disk_limit_mb = 10
    await cluster.stop_store(2)
    # A store that gives receipts has had an update with the limit.
    await cluster.stop_store(0)
    await cluster.start_store(0)
    release_upload(cluster, await pin_file(cluster, create_blobs(12, 10**6), [0, 1]))
    await wait_until(lambda: count_file_bytes() <= 8e6)


async def test_rebuilt_store_takes_the_public_flag_from_either_peer(cluster):
    # Each peer has the flag for one blob, so the order in which they are asked does not matter.
    blobs = create_blobs(2)
    upload = await pin_file(cluster, blobs, NODE_INDEXES)
    for node_index, blob in zip((1, 2), blobs, strict=True):
        await cluster.stop_store(node_index)
        await cluster.client.put_blobs([blob], is_bulk=True, is_public=True)
        cluster.client.close()
        cluster.client = type(cluster.client)(cluster.addresses, SECURITY)
        await cluster.start_store(node_index)
    await cluster.stop_store(0)
    shutil.rmtree(cluster.directories[0])
    await cluster.start_store(0)
    await wait_for_copies(cluster, upload, 2, [0])
    digests = [digest for digest, _ in upload.blobs]
    with contextlib.closing(StoreConnection(cluster.addresses[0], SECURITY)) as store:
        public = [b async for batch in store.iterate_blobs(digests, PUBLIC_FLAG) for b in batch]
    assert len(public) == 2
