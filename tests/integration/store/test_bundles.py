"""Reads of payloads as ranges of bundles."""

import contextlib
import random
from itertools import accumulate

import pytest
from msgspec.structs import replace

from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.store_connection import StoreConnection
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.samples import Sample
from rollex.storage.blob_batch import MAX_BLOB_BYTES, MAX_READ_BYTES
from rollex.storage.blob_ranges import MAX_RANGES_PER_READ, RangeStatus
from tests.support.stores import SECURITY, create_blobs, create_sample, fail_reads, store_everywhere


async def store_bundle(cluster, payloads):
    [digest] = await store_everywhere(cluster, [b"".join(payloads)])
    offsets = accumulate(map(len, payloads), initial=0)
    digest = digest if len(payloads) > 1 else b""
    return [
        create_sample(payload, bundle_digest=digest, payload_offset=offset)
        for payload, offset in zip(payloads, offsets, strict=False)
    ]


def open_client(cluster, node_index):
    return contextlib.closing(BlobClient([cluster.addresses[node_index]], SECURITY))


async def test_any_selection_of_payloads_is_read_in_the_requested_order(cluster):
    bundles = [
        create_blobs(40, 20_000),
        create_blobs(2 * MAX_RANGES_PER_READ + 1, 20),
        create_blobs(1, 3 * MAX_READ_BYTES),
    ]
    pairs = []
    for payloads in bundles:
        pairs += zip(await store_bundle(cluster, payloads), payloads, strict=True)
    for selection in (pairs, pairs[::2], random.Random(0).choices(pairs, k=3000), []):
        found = await cluster.client.get_payloads([sample for sample, _ in selection])
        assert found == [payload for _, payload in selection]


async def test_payload_that_is_not_at_its_location_is_absent(cluster):
    payloads = create_blobs(3)
    first, second, third = await store_bundle(cluster, payloads)
    samples = [
        replace(first, bundle_digest=bytes(32)),
        replace(first, payload_offset=1),
        replace(third, payload_offset=third.payload_offset + 1),
        Sample(*[0] * 8),
        first,
        second,
    ]
    assert await cluster.client.get_payloads(samples) == [None] * 4 + payloads[:2]


async def test_corrupt_range_is_not_returned_and_its_bundle_is_repaired(cluster):
    payloads = create_blobs(3)
    samples = await store_bundle(cluster, payloads)
    [path] = [p for p in cluster.directories[0].glob("*.pack*") if payloads[1] in p.read_bytes()]
    with path.open("r+b") as file:
        file.seek(file.read().index(payloads[1]))
        file.write(bytes(8))

    with open_client(cluster, 0) as client:
        assert await client.get_payloads(samples[1:2]) == [None]
        assert await cluster.client.get_payloads(samples) == payloads
        await cluster.wait_for_copies(0, [samples[0].blob_digest], 1)
        assert await client.get_payloads(samples) == payloads


async def test_unreadable_bundle_is_not_taken_for_deleted(cluster):
    payloads = create_blobs(3)
    samples = await store_bundle(cluster, payloads)
    with fail_reads(), pytest.raises(UnavailableError):
        await cluster.client.get_payloads(samples, timeout_s=0.5)
    # The range is valid in no file, so reads succeed, but none from the page cache.
    with fail_reads(offsets=range(2**40, 2**41)):
        assert await cluster.client.get_payloads(samples[::2]) == payloads[::2]


async def test_store_serves_no_bytes_outside_a_blob_and_bounds_a_reply(cluster):
    payloads = create_blobs(2)
    digest, _ = await store_everywhere(cluster, payloads)
    with contextlib.closing(StoreConnection(cluster.addresses[0], SECURITY)) as store:
        statuses, data = await store.fetch_ranges([(digest, 4990, 11), (digest, 4990, 10)])
        assert list(statuses) == [RangeStatus.ABSENT, RangeStatus.FOUND]
        assert data == payloads[0][4990:]
        with pytest.raises(RefusedError) as refusal:
            await store.fetch_ranges([(digest, 0, MAX_BLOB_BYTES), (digest, 0, 1)])
        assert refusal.value.reason is Reason.OVERSIZED
