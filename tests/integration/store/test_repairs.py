"""What a store fetches from its peers, apart from a missing blob once."""

import asyncio
import contextlib
from unittest import mock

from rollex.ledger.blobstore import public_flags, repair
from rollex.ledger.client.store_connection import StoreConnection
from rollex.storage.blob_batch import PUBLIC_FLAG
from tests.support.scenario import poll_until
from tests.support.stores import SECURITY, StoreCluster
from tests.support.waiting import wait_until


async def test_store_that_missed_a_public_upload_gets_its_flag(cluster: StoreCluster, monkeypatch):
    monkeypatch.setattr(public_flags, "COMPARISON_INTERVAL_S", 0.1)
    upload = await cluster.client.put_blobs([b"weights", b"optimizer"], is_bulk=True)
    digests = cluster.pin_upload(upload)
    await cluster.wait_for_copies(2, digests, 2)
    await cluster.stop_store(2)
    await cluster.client.put_blobs([b"weights"], is_bulk=True, is_public=True)
    await cluster.start_store(2)

    with contextlib.closing(StoreConnection(cluster.addresses[2], SECURITY)) as store:

        async def list_public_digests():
            batches = store.iterate_blobs(digests, PUBLIC_FLAG)
            return [blob.digest async for blobs in batches for blob in blobs]

        assert await poll_until(list_public_digests) == digests[:1]
