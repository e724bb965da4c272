"""Transfers that take longer than every timeout of the blob client, but make progress."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.samples import read_live_payloads
from rollex.ledger.client.store_connection import PROBE_INTERVAL_S, SLOW_LATENCY_S, StoreConnection
from rollex.protocol.errors import UnavailableError
from tests.support.slow_link import SlowLink
from tests.support.stores import SECURITY, create_blobs, create_sample, store_everywhere
from tests.support.waiting import wait_until

BLOB_BYTES = 500_000


@pytest.fixture
async def link():
    async with contextlib.aclosing(SlowLink(bytes_per_s=250_000)) as link:
        yield link


@pytest.fixture
async def client(cluster, link):
    addresses = [await link.open_proxy(address) for address in cluster.addresses]
    with contextlib.closing(BlobClient(addresses, SECURITY)) as client:
        yield client


async def test_upload_on_a_slow_link_is_sent_to_each_store_once(link, client, monkeypatch):
    start_put, puts = StoreConnection.start_put, []

    def record_put(store, *arguments):
        puts.append(store)
        start_put(store, *arguments)

    monkeypatch.setattr(StoreConnection, "start_put", record_put)
    await client.put_blobs(create_blobs(1, BLOB_BYTES), is_bulk=True, timeout_s=60)
    assert len(puts) == 3


async def test_read_on_a_slow_link_is_not_repeated_and_does_not_time_out(cluster, link, client):
    blobs = create_blobs(1, 2 * BLOB_BYTES)
    digests = await store_everywhere(cluster, blobs)
    # A first read is hedged, since no store's bandwidth is known yet.
    client = client.exclude_store(0).exclude_store(0)
    assert await client.get_blobs(digests, timeout_s=3) == blobs
    assert link.byte_count < 2.1 * BLOB_BYTES


async def test_read_on_a_slow_link_is_not_hedged_after_an_idle_period(cluster, link, client):
    blobs = create_blobs(1, BLOB_BYTES)
    digests = await store_everywhere(cluster, blobs)
    await asyncio.gather(*(store.fetch_blobs(digests) for store in client._readers[False]))
    await asyncio.sleep(PROBE_INTERVAL_S)
    link.byte_count = 0
    assert await client.get_blobs(digests) == blobs
    assert link.byte_count < 1.1 * BLOB_BYTES


async def test_probe_does_not_shorten_the_timeout_of_a_distant_store(cluster, client, monkeypatch):
    digests = await store_everywhere(cluster, create_blobs(1, 100))
    store = client._readers[False][0]
    start_call = store._client.start_call

    async def call_with_latency(*arguments):
        await asyncio.sleep(1.6)
        return await start_call(*arguments)

    monkeypatch.setattr(
        store._client, "start_call", lambda *args: asyncio.ensure_future(call_with_latency(*args))
    )
    with contextlib.suppress(UnavailableError):
        await store.fetch_blobs(digests)
    await wait_until(lambda: store.mean_read_latency_s)
    store.refresh_latency()
    assert (await store.fetch_blobs(digests))[0] == 1


async def test_finished_read_does_not_wait_for_a_slow_ledger(cluster, client):
    blobs = create_blobs(1, BLOB_BYTES)
    await store_everywhere(cluster, blobs)
    ledger = Mock(query=Mock(side_effect=lambda *_, **__: asyncio.Future()))
    async with asyncio.timeout(20):
        assert await read_live_payloads(ledger, client, [create_sample(blobs[0])]) == blobs
    ledger.query.assert_called_once()


async def test_read_is_hedged_if_only_one_store_has_a_slow_link(cluster, link, monkeypatch):
    blobs = create_blobs(1, BLOB_BYTES)
    digests = await store_everywhere(cluster, blobs)
    link.bytes_per_s = 30_000
    addresses = [await link.open_proxy(cluster.addresses[0]), *cluster.addresses[1:]]
    monkeypatch.setattr("rollex.ledger.client.blobs._rank_stores", list)
    with contextlib.closing(BlobClient(addresses, SECURITY)) as client:
        assert await client.get_blobs([bytes(32)]) == [None]
        assert await client.get_blobs(digests) == blobs
    assert link.byte_count < BLOB_BYTES / 2


async def test_slow_store_gets_no_backlog_of_completed_puts(cluster, link):
    link.bytes_per_s = 50_000
    addresses = [await link.open_proxy(cluster.addresses[0]), *cluster.addresses[1:]]
    with contextlib.closing(BlobClient(addresses, SECURITY)) as client:
        slow_store = client._writers[False][0]
        await client.put_blobs(create_blobs(1, 10 * BLOB_BYTES))
        await asyncio.sleep(SLOW_LATENCY_S)
        for _ in range(20):
            await client.put_blobs(create_blobs(1, BLOB_BYTES))
        assert slow_store._unanswered_bytes < 11 * BLOB_BYTES
