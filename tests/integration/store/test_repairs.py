"""What a store fetches from its peers, apart from a missing blob once."""

import contextlib
import math
from unittest import mock

from rollex.ledger.blobstore import public_flags, repair, repair_throttle
from rollex.ledger.blobstore.repair_throttle import RepairThrottle
from rollex.ledger.client.store_connection import StoreConnection
from rollex.storage.blob_batch import PUBLIC_FLAG
from tests.support.scenario import poll_until
from tests.support.stores import SECURITY, StoreCluster, create_blobs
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


async def test_full_store_downloads_a_missing_blob_once(cluster: StoreCluster, monkeypatch):
    monkeypatch.setattr(repair, "WRITE_RETRY_INTERVAL_S", 0.05, raising=False)
    disk, fetch_blobs, fetched_blobs = cluster.disks[2], StoreConnection.fetch_blobs, []

    async def fetch_and_record(*arguments):
        result = await fetch_blobs(*arguments)
        fetched_blobs.extend(result[1])
        return result

    monkeypatch.setattr(StoreConnection, "fetch_blobs", fetch_and_record)
    disk.failing_operation = "write"
    digests = cluster.pin_upload(await cluster.client.put_blobs([b"payload"]))
    await wait_until(lambda: fetched_blobs)
    with mock.patch.object(disk, "write_parts_at", wraps=disk.write_parts_at) as write:
        await wait_until(lambda: write.call_count >= 4)
    assert len(fetched_blobs) == 1

    disk.failing_operation = None
    await cluster.wait_for_copies(2, digests, 1)


async def test_repair_is_throttled_only_while_clients_write(cluster: StoreCluster, monkeypatch):
    # Repair is held until it is throttled, and then stops after one request.
    monkeypatch.setattr(repair_throttle, "MIN_BYTES_PER_S", 1)
    monkeypatch.setattr(repair_throttle, "PUT_TIMEOUT_S", math.inf)
    can_request, probed_addresses = RepairThrottle.can_request, set()
    monkeypatch.setattr(RepairThrottle, "can_request", lambda *_: False)
    record_latencies = RepairThrottle.record_latencies

    def record_addresses(throttle, latencies_s, now_s):
        probed_addresses.update(latencies_s)
        record_latencies(throttle, latencies_s, now_s)

    monkeypatch.setattr(RepairThrottle, "record_latencies", record_addresses)
    await cluster.stop_store(2)
    digests = cluster.pin_upload(
        await cluster.client.put_blobs(create_blobs(3, repair.REQUEST_BYTES))
    )
    await cluster.start_store(2)
    await cluster.stop_store(1)
    await cluster.client.put_blobs([b"payload"])
    await wait_until(lambda: probed_addresses == {cluster.addresses[0], cluster.addresses[2]})
    monkeypatch.setattr(RepairThrottle, "can_request", can_request)
    await cluster.wait_for_copies(2, digests, 1)

    monkeypatch.setattr(repair_throttle, "PUT_TIMEOUT_S", 0)
    await cluster.wait_for_copies(2, digests, len(digests))
