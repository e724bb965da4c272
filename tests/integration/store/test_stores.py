import asyncio
import contextlib
import dataclasses
import os
import shutil
from pathlib import Path
from unittest import mock

import pytest

from rollex.ledger.blobstore import maintenance as store_maintenance
from rollex.ledger.client import store_connection
from rollex.ledger.client.blobs import MAX_UNANSWERED_PUBLIC_READS
from rollex.ledger.client.samples import fetch_page
from rollex.ledger.client.store_connection import StoreConnection
from rollex.protocol.blobs import SAMPLE_RECEIPT_LIFETIME_MS, compute_digest
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.volumes import Volume, encode_page_address, encode_volume
from rollex.storage import pack_directory, pack_writer
from rollex.storage.blob_batch import create_blob, encode_batch
from rollex.storage.page_cache import PageCacheReader
from rollex.transport.server import Request
from tests.support.stores import (
    NODE_INDEXES,
    SECURITY,
    StoreCluster,
    create_blobs,
    get_receipt_nodes,
    listen_silently,
    store_everywhere,
)
from tests.support.waiting import wait_until


def count_disk_bytes(directory: Path) -> int:
    try:
        return sum(path.stat().st_size for path in directory.iterdir())
    except FileNotFoundError:
        return count_disk_bytes(directory)


def flip_bit(directory: Path, content: bytes) -> None:
    """Damage the one stored occurrence of `content`."""
    (path,) = [path for path in directory.iterdir() if content in path.read_bytes()]
    with path.open("r+b") as file:
        file.seek(path.read_bytes().index(content))
        file.write(bytes([content[0] ^ 1]))


@pytest.mark.parametrize("is_bulk", [False, True])
async def test_blobs_round_trip(cluster: StoreCluster, is_bulk: bool) -> None:
    blobs = [b"", b"twice", b"twice", *create_blobs(300, 16_000), os.urandom(5_000_000)]
    digests = cluster.pin_upload(await cluster.client.put_blobs(blobs, is_bulk=is_bulk))

    found = await cluster.client.get_blobs([*digests, bytes(32), b"short"], is_bulk=is_bulk)

    assert found == [*blobs, None, None]


async def test_store_registers_if_the_run_changes_as_it_starts(cluster: StoreCluster) -> None:
    await cluster.stop_store(0)
    await cluster.stop_store(1)
    cluster.run_id, cluster.next_run_id = b"old run", b"new run"

    await cluster.start_store(0)

    assert get_receipt_nodes(await cluster.client.put_blobs(create_blobs(1))) == {0, 2}


@pytest.mark.parametrize(("blob_bytes", "expected_count"), [(100, 8), (2**17, 4), (2**19, 2)])
async def test_bulk_read_asks_for_more_blobs_if_they_are_small(
    cluster: StoreCluster, blob_bytes: int, expected_count: int
) -> None:
    blobs = create_blobs(10, blob_bytes)
    digests = cluster.pin_upload(await cluster.client.put_blobs(blobs, is_bulk=True))

    with mock.patch.object(
        cluster.client, "_read_store", wraps=cluster.client._read_store
    ) as read_store:
        found = await cluster.client.get_blobs(digests, is_bulk=True, max_blob_bytes=blob_bytes)

    assert found == blobs
    assert max(len(call.args[1]) for call in read_store.call_args_list) == expected_count


async def test_public_reads_are_bounded_and_absent_blobs_do_not_block_them(
    cluster: StoreCluster,
) -> None:
    requested_digests: set[bytes] = set()
    may_answer = asyncio.Event()

    async def answer_only_first_request(_store, digests, *_arguments) -> bool:
        is_first = digests[0] not in requested_digests
        requested_digests.update(digests)
        return await (may_answer if is_first else asyncio.Event()).wait()

    digests = [compute_digest(blob) for blob in create_blobs(10, 16)]
    with mock.patch.object(cluster.client, "_read_store", answer_only_first_request):
        reads = [
            asyncio.create_task(cluster.client.get_blobs([digest], is_bulk=True, public_only=True))
            for digest in digests
        ]
        await wait_until(lambda: len(requested_digests) >= MAX_UNANSWERED_PUBLIC_READS)
        assert len(requested_digests) == MAX_UNANSWERED_PUBLIC_READS
        may_answer.set()
        await wait_until(lambda: requested_digests == set(digests))
        for read in reads:
            read.cancel()
        await asyncio.wait(reads)


async def test_blob_stored_under_a_wrong_digest_is_not_returned(cluster: StoreCluster) -> None:
    digests = [compute_digest(b"other")]
    await cluster.client.put_blobs([b"content"], digests=digests)
    assert await cluster.client.get_blobs(digests) == [None]


async def test_blob_damaged_in_transit_gets_no_receipt(cluster: StoreCluster) -> None:
    blob = create_blob(compute_digest(b"sent"), 0, b"sent")
    blob.data = b"bent"
    reply: asyncio.Future[object] = asyncio.Future()
    with contextlib.closing(StoreConnection(cluster.addresses[0], SECURITY)) as store:
        store.start_put(encode_batch([blob]), reply.set_result)
        error = await reply
    assert isinstance(error, RefusedError)
    assert "checksum" in error.detail


async def test_public_flag_hides_other_blobs_and_survives_repair(cluster: StoreCluster) -> None:
    await cluster.stop_store(2)
    digests = cluster.pin_upload(await cluster.client.put_blobs([b"public"], is_public=True))
    digests += cluster.pin_upload(await cluster.client.put_blobs([b"private", b"public"]))[:1]
    await cluster.start_store(2)
    await cluster.wait_for_copies(2, digests, 2)

    assert await cluster.client.get_blobs(digests, public_only=True) == [b"public", None]
    await cluster.stop_store(0)
    await cluster.stop_store(1)
    assert await cluster.client.get_blobs(digests[:1], public_only=True) == [b"public"]


@pytest.mark.parametrize("fault", ["dead", "paused", "slow"])
async def test_one_failed_store_blocks_no_call(
    cluster: StoreCluster, fault: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(store_connection, "MAX_UNANSWERED_BYTES", 100_000)
    if fault == "slow":
        cluster.disks[0].is_running.clear()
    else:
        await cluster.stop_store(0)
    with listen_silently(cluster.ports[0] if fault == "paused" else 0):
        for _ in range(10):
            blobs = create_blobs(10)
            upload = await cluster.client.put_blobs(blobs, timeout_s=3)
            assert get_receipt_nodes(upload) == {1, 2}
            assert await cluster.client.get_blobs(cluster.pin_upload(upload), timeout_s=3) == blobs


async def test_lost_replies_are_retried(
    cluster: StoreCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(store_connection, "MIN_REPLY_TIMEOUT_S", 0.2)
    monkeypatch.setattr(store_connection, "MAX_UNANSWERED_BYTES", 1000)
    blobs = create_blobs(3)
    digests = await store_everywhere(cluster, blobs)
    with monkeypatch.context() as patch:
        patch.setattr(Request, "reply", lambda *_: None)
        put = asyncio.create_task(cluster.client.put_blobs(create_blobs(3), timeout_s=30))
        get = asyncio.create_task(cluster.client.get_blobs(digests, timeout_s=30))
        done, _ = await asyncio.wait([put, get], timeout=0.5)
        assert not done

    assert await get == blobs
    digests = cluster.pin_upload(await put)
    cluster.unpin_blobs(digests)
    cluster.time_ms += 2 * SAMPLE_RECEIPT_LIFETIME_MS
    await cluster.wait_for_copies(0, digests, 0)


async def test_absence_is_reported_only_by_all_stores(cluster: StoreCluster) -> None:
    await cluster.stop_store(0)
    with pytest.raises(UnavailableError):
        await cluster.client.get_blobs([bytes(32)], timeout_s=0.3)


@pytest.mark.parametrize("operation", ["write", "sync"])
async def test_failing_disk_gives_no_receipt_and_heals(
    cluster: StoreCluster, operation: str
) -> None:
    await cluster.stop_store(0)
    cluster.disks[1].failing_operation = operation
    with pytest.raises(UnavailableError):
        await cluster.client.put_blobs([b"refused"], timeout_s=0.5)
    await cluster.wait_for_copies(1, [compute_digest(b"refused")], 0)

    cluster.disks[1].failing_operation = None

    assert get_receipt_nodes(await cluster.client.put_blobs([b"x"], timeout_s=30)) == {1, 2}


async def test_store_survives_a_failure_to_measure_free_space(
    cluster: StoreCluster, caplog: pytest.LogCaptureFixture
) -> None:
    await cluster.stop_store(0)
    cluster.disks[1].failing_operation = "get_space"
    await wait_until(lambda: "cannot measure the free space" in caplog.text)
    cluster.disks[1].failing_operation = None
    assert get_receipt_nodes(await cluster.client.put_blobs([b"x"], timeout_s=30)) == {1, 2}


async def test_store_logs_once_that_its_replica_refuses_it(
    cluster: StoreCluster, caplog: pytest.LogCaptureFixture
) -> None:
    replica = cluster.replicas[0]
    replica.security = dataclasses.replace(SECURITY, secret=b"other")
    for connection in list(replica.connections):
        connection.transport.abort()
    await wait_until(lambda: "secret differs" in caplog.text)
    await asyncio.sleep(0.5)
    assert caplog.text.count("cannot follow this node's replica") == 1


async def test_stores_take_writes_without_a_ledger(cluster: StoreCluster) -> None:
    for replica in cluster.replicas:
        replica.close()
    upload = await cluster.client.put_blobs([b"x"], timeout_s=30)
    assert await cluster.client.get_blobs(cluster.pin_upload(upload)) == [b"x"]


async def test_restart_keeps_blobs_and_supersedes_receipts(cluster: StoreCluster) -> None:
    blobs = create_blobs(20)
    digests = await store_everywhere(cluster, blobs)
    upload = await cluster.client.put_blobs([b"not pinned in time"])
    for node_index in NODE_INDEXES:
        await cluster.stop_store(node_index)
    await cluster.start_store(0)
    assert await cluster.client.get_blobs(digests) == blobs

    await cluster.start_store(1)
    with pytest.raises(RefusedError) as caught:
        cluster.pin_upload(upload)
    assert caught.value.reason == Reason.INVALID_RECEIPT


async def test_receipt_from_a_lagging_node_is_not_used(cluster: StoreCluster) -> None:
    cluster.lags_ms[0] = 10 * SAMPLE_RECEIPT_LIFETIME_MS
    cluster.time_ms += cluster.lags_ms[0]
    for _ in range(10):
        await asyncio.sleep(0.02)
        upload = await cluster.client.put_blobs([b"x"])
    assert get_receipt_nodes(upload) == {1, 2}


@pytest.mark.parametrize("damage", ["empty", "old", "torn", "flipped_blob", "flipped_entry"])
async def test_damaged_store_is_repaired_before_the_check_completes(
    cluster: StoreCluster, damage: str, tmp_path: Path
) -> None:
    directory = cluster.directories[0]
    digests = await store_everywhere(cluster, create_blobs(10))
    shutil.copytree(directory, tmp_path / "old")
    blobs = create_blobs(10)
    digests += await store_everywhere(cluster, blobs)
    for node_index in NODE_INDEXES:
        await cluster.stop_store(node_index)
    if damage in ("empty", "old"):
        shutil.rmtree(directory)
    if damage == "old":
        shutil.copytree(tmp_path / "old", directory)
    elif damage == "torn":
        for path in directory.iterdir():
            os.truncate(path, max(0, path.stat().st_size - 20_000))
    elif damage.startswith("flipped"):
        flip_bit(directory, blobs[3] if damage == "flipped_blob" else digests[13])

    cluster.feeds[0].start_repair_check()
    await cluster.start_store(0)
    await asyncio.sleep(0.3)
    assert not cluster.feeds[0].is_repaired
    await cluster.start_store(1)
    await wait_until(lambda: cluster.feeds[0].is_repaired)
    await cluster.stop_store(1)

    await cluster.wait_for_copies(0, digests, len(digests))


async def test_store_is_not_current_before_it_has_repaired_an_archived_blob(
    cluster: StoreCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(store_maintenance, "SCRUB_PAUSE_S", 1e6)
    [page] = create_blobs(1)
    digests = cluster.pin_upload(await cluster.client.put_blobs([page], is_bulk=True))
    await cluster.wait_for_copies(0, digests, 1)
    for table in cluster.tables:
        table.keep_forever(digests[0], len(page))
    cluster.unpin_blobs(digests)
    await cluster.stop_store(0)
    directory = cluster.directories[0]
    flip_bit(directory, page)

    feed = cluster.feeds[0]
    with mock.patch.object(feed, "create_update", wraps=feed.create_update) as create_update:
        await cluster.start_store(0)
        await wait_until(
            lambda: any(
                call.args[0].is_registered and call.args[0].unrepaired_count == 0
                for call in create_update.call_args_list
            )
        )
    assert any(page in path.read_bytes() for path in directory.iterdir())


async def test_page_is_read_without_its_volume_and_from_an_intact_copy(
    cluster: StoreCluster,
) -> None:
    pages = create_blobs(8, 100_000)
    data, table_digest = encode_volume(pages)
    [digest] = await store_everywhere(cluster, [data])
    address = encode_page_address(Volume(10, len(pages), digest, table_digest))
    ledger = mock.Mock(query=mock.AsyncMock(return_value=[address]))
    with (
        mock.patch.object(PageCacheReader, "read_into", return_value=False),
        mock.patch.object(os, "pread", wraps=os.pread) as pread,
    ):
        assert await fetch_page(ledger, cluster.client, 13, address, bytes) == pages[3]
    assert max(call.args[1] for call in pread.call_args_list) == len(pages[3])

    await cluster.stop_store(2)
    flip_bit(cluster.directories[0], pages[7])
    assert await fetch_page(ledger, cluster.client, 17, address, bytes) == pages[7]


async def test_scrub_repairs_a_blob_that_nobody_reads(
    cluster: StoreCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(store_maintenance, "SCRUB_PAUSE_S", 0.05)
    await cluster.stop_store(0)
    await cluster.start_store(0)
    (blob,) = create_blobs(1)
    await store_everywhere(cluster, [blob])
    directory = cluster.directories[0]

    flip_bit(directory, blob)

    await wait_until(lambda: any(blob in path.read_bytes() for path in directory.iterdir()))


@pytest.mark.skipif(not hasattr(os, "posix_fadvise"), reason="needs posix_fadvise")
async def test_scrub_repairs_a_damaged_blob_whose_cached_pages_are_intact(
    cluster: StoreCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(store_maintenance, "SCRUB_PAUSE_S", 0.05)
    await cluster.stop_store(0)
    await cluster.start_store(0)
    (blob,) = create_blobs(1)
    await store_everywhere(cluster, [blob])
    directory = cluster.directories[0]
    (path,) = [path for path in directory.iterdir() if blob in path.read_bytes()]
    status, is_evicted = path.stat(), False

    def expose_disk_damage(descriptor: int, *arguments: int) -> None:
        """Simulate a damaged sector, which reads return only after the file's eviction."""
        nonlocal is_evicted
        is_pack = os.path.samestat(os.fstat(descriptor), status)
        if is_pack and arguments == (0, 0, os.POSIX_FADV_DONTNEED) and not is_evicted:
            flip_bit(directory, blob)
            is_evicted = True

    monkeypatch.setattr(os, "posix_fadvise", expose_disk_damage)

    await wait_until(lambda: is_evicted)
    await wait_until(lambda: any(blob in path.read_bytes() for path in directory.iterdir()))


async def test_disk_use_follows_live_bytes(
    cluster: StoreCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(pack_writer, "PACK_BYTES", 100_000)
    monkeypatch.setattr(pack_directory, "SPARE_LIFETIME_S", 0)
    monkeypatch.setattr(store_maintenance, "MIN_GARBAGE_BYTES", 0)
    survivors, dead_digests = [], []
    for _ in range(10):
        blobs = create_blobs(10, 20_000)
        dead_digests += (await store_everywhere(cluster, blobs))[1:]
        survivors.append(blobs[0])
    never_pinned = await cluster.client.put_blobs(create_blobs(10, 20_000))
    dead_digests += [digest for digest, _ in never_pinned.blobs]
    await cluster.wait_for_copies(0, dead_digests, 100)

    cluster.unpin_blobs(dead_digests[:90])
    cluster.time_ms += 2 * SAMPLE_RECEIPT_LIFETIME_MS

    await cluster.wait_for_copies(0, dead_digests, 0)
    await wait_until(lambda: count_disk_bytes(cluster.directories[0]) < 600_000)
    await cluster.stop_store(0)
    await cluster.stop_store(1)
    await cluster.stop_store(2)
    await cluster.start_store(0)
    assert await cluster.client.get_blobs(list(map(compute_digest, survivors))) == survivors
