import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import pytest

from rollex.ledger.client import blobs, store_connection
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.store_connection import ReplyCallback, StoreConnection, StoreMethod
from rollex.protocol.blobs import Receipt
from rollex.protocol.errors import Reason, RefusedError
from rollex.storage.blob_batch import COUNT, encode_batch
from rollex.transport.client import LinkActivity
from rollex.transport.server import RpcServer
from tests.simulation.world import World
from tests.support.stores import SECURITY, listen_silently
from tests.support.virtual_time import VirtualLoop
from tests.unit.store.test_packs import hash_blob


async def test_put_that_is_cancelled_as_its_receipts_arrive_is_cancelled(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    callbacks: list[ReplyCallback] = []
    monkeypatch.setattr(
        StoreConnection, "start_put", lambda _store, _parts, on_reply, _: callbacks.append(on_reply)
    )
    with (
        listen_silently() as address,
        contextlib.closing(BlobClient([address] * 3, SECURITY)) as client,
    ):
        put = asyncio.create_task(client.put_blobs([b"data"], timeout_s=60))
        await asyncio.sleep(0)
        for node_index, on_reply in enumerate(callbacks):
            on_reply(memoryview(msgspec.msgpack.encode(Receipt(node_index, 1, 10_000))))
        put.cancel()
        with pytest.raises(asyncio.CancelledError):
            await put
    assert len(callbacks) == 3


@pytest.mark.parametrize(
    ("reason", "expected_counts"), [(Reason.UNAVAILABLE, [1, 1, 2]), (Reason.FORBIDDEN, [1, 2, 3])]
)
async def test_store_that_refuses_all_puts_gets_none_for_a_pause(
    monkeypatch, reason, expected_counts
) -> None:
    clock, requests, counts, replies = SimpleNamespace(now_s=0.0), [], [], asyncio.Queue()
    monkeypatch.setattr(store_connection, "time", SimpleNamespace(monotonic=lambda: clock.now_s))

    def refuse_put(request):
        requests.append(request)
        raise RefusedError(reason, "refused")

    with contextlib.closing(RpcServer(SECURITY, {StoreMethod.PUT: refuse_put})) as server:
        address = await server.listen("127.0.0.1:0")
        with contextlib.closing(StoreConnection(address, SECURITY)) as store:
            for share in (0, 0.9, 1.1):
                clock.now_s = share * store_connection.REFUSAL_PAUSE_S
                store.start_put([b"batch"], replies.put_nowait)
                assert (await replies.get()).reason is reason
                counts.append(len(requests))
    assert counts == expected_counts


def count_store_reads(monkeypatch, latencies_s, *, round_count, concurrent_count):
    """Read a blob in simulated time. Return the reads of the stores that have it.

    A store with a latency of 0 has been emptied, and so answers at once that it lacks the blob.
    """
    world, blob, results, reads = World(seed=0), hash_blob(b"data"), [], []
    world.ms_per_tick = 1
    loop = VirtualLoop(world)

    def connect_store(address, *_arguments, **_options):
        def start_call(_method, request):
            found = [blob] if latency_s and blob.digest in request else []
            reads.extend(found)
            reply = memoryview(b"".join([COUNT.pack(1), *encode_batch(found)]))
            future = loop.create_future()
            loop.call_later(latency_s, future.set_result, reply)
            return future

        latency_s = latencies_s[int(address)]
        return SimpleNamespace(
            address=address, is_connected=True, start_call=start_call, activity=LinkActivity()
        )

    async def read_blob(client):
        for _ in range(round_count):
            results.extend(await client.get_blobs([blob.digest]))

    with contextlib.closing(loop), monkeypatch.context() as patch:
        patch.setattr(store_connection, "RpcClient", connect_store)
        for module in (blobs, store_connection):
            patch.setattr(module, "time", SimpleNamespace(monotonic=loop.time))
        client = BlobClient(["0", "1", "2"], SECURITY)
        for _ in range(concurrent_count):
            loop.create_task(read_blob(client))
        world.run_for(10_000)
    assert results == [b"data"] * round_count * concurrent_count
    return len(reads)


def test_one_fast_store_does_not_cause_hedges_to_the_others(monkeypatch) -> None:
    assert count_store_reads(monkeypatch, [0, 0.06, 0.06], round_count=40, concurrent_count=1) < 60


def test_reads_are_not_hedged_while_every_store_is_equally_slow(monkeypatch) -> None:
    assert count_store_reads(monkeypatch, [0.4] * 3, round_count=1, concurrent_count=100) == 100
