"""Disks that fail or hang, slow links, and nodes that are cut off or slow to answer."""

import asyncio
import contextlib
import os

import pytest

from rollex.admin import backup
from rollex.consensus.log import Snapshot
from rollex.consensus.messages import SnapshotChunk
from rollex.consensus.state import State
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.store_connection import StoreConnection
from rollex.ledger.replica.reconciler import run_reconciler
from rollex.protocol.errors import RollexError
from tests.support.exchange import Harness
from tests.support.known_issues import is_true_within, mark_known_issue
from tests.support.replicas import Ledger
from tests.support.stores import NODE_INDEXES, SECURITY, StoreCluster
from tests.support.volunteers import MemoryLedger, cancel_task
from tests.support.waiting import wait_until
from tests.unit.consensus.test_scenarios import Nodes


@contextlib.asynccontextmanager
async def run_ledger(ledger):
    ledger.start(*NODE_INDEXES)
    try:
        yield ledger
    finally:
        for disk in ledger.disks:
            disk.failing_operation = None
            disk.is_running.set()
        await ledger.client.close()
        await ledger.stop(*list(ledger.tasks))
        ledger.ports.close()


@pytest.fixture
async def stores(tmp_path):
    cluster = StoreCluster(tmp_path)
    await cluster.start()
    yield cluster
    await cluster.stop()


@mark_known_issue(
    "only the leader reaches the root, and no transfer follows", is_deterministic=False
)
async def test_cell_follows_the_root_while_only_its_leader_is_cut_off(tmp_path):
    root, cell = Harness(), Ledger(tmp_path)
    links = [MemoryLedger() for _ in NODE_INDEXES]
    for link in links:
        link.exchange = root.exchange
    cell._lead = lambda index: run_reconciler(links[index], cell.client, 1, ["https://1"])

    def get_reported_version():
        remote_cell = root.root.remote_cells.get(1)
        return remote_cell and remote_cell.report.version

    async with run_ledger(cell):
        await wait_until(lambda: get_reported_version() == 0)
        leader_index, *_ = await cell.list_nodes()
        links[leader_index].has_quorum.clear()
        root.publish()
        assert await is_true_within(lambda: get_reported_version() == 1, 8)


@mark_known_issue("a blob counts as absent only once all three stores have said so")
async def test_backup_starts_again_after_a_deletion_while_a_store_is_down(stores, monkeypatch):
    monkeypatch.setattr(backup, "READ_TIMEOUT_S", 2)
    await stores.stop_store(2)
    with pytest.raises(RollexError) as raised:
        await backup._copy_blobs(stores.client, [os.urandom(32)], set(), writer=None)
    assert isinstance(raised.value, backup.SourceChangedError)


@mark_known_issue("a chunk is sent again every 200 ms, whatever is still queued")
def test_snapshot_chunk_is_sent_once_in_the_400_ms_that_it_needs_at_20_mbit_s(monkeypatch):
    nodes, chunks = Nodes(), []
    nodes.kill(nodes.c)
    nodes.commit(b"command")
    state, send = nodes.running[nodes.a].state, State.send
    entry = state.log.get_entry(state.commit_index)

    def record_chunk(sender, peer_index, message):
        if isinstance(message, SnapshotChunk):
            chunks.append(message)
        else:
            send(sender, peer_index, message)

    monkeypatch.setattr(State, "send", record_chunk)
    state.log.compact(Snapshot(state.commit_index, entry.term, entry.time_ms, 27), 0)
    nodes.start(nodes.c)
    for _ in range(500):
        if not chunks:
            nodes.run_for(10)
    if not chunks:
        pytest.fail("the follower was sent no snapshot")
    nodes.run_for(400)
    assert len(chunks) == 1


@contextlib.asynccontextmanager
async def serve_slow_link(port, bytes_per_s):
    """Yield the address of a proxy to `port` on loopback."""
    tasks = []

    async def forward_bytes(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(4096):
                writer.write(data)
                await asyncio.sleep(len(data) / bytes_per_s)

    async def connect_client(reader, writer):
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
        for pair in ((reader, server_writer), (server_reader, writer)):
            tasks.append(asyncio.create_task(forward_bytes(*pair)))

    server = await asyncio.start_server(connect_client, "127.0.0.1", 0)
    try:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    finally:
        server.close()
        await asyncio.gather(*map(cancel_task, tasks))


@mark_known_issue("progress in sending does not extend a put's timeout", is_deterministic=False)
async def test_upload_on_a_slow_link_is_sent_to_each_store_once(stores, monkeypatch):
    start_put, puts = StoreConnection.start_put, []

    def record_put(store, parts, on_reply):
        puts.append(store)
        start_put(store, parts, on_reply)

    monkeypatch.setattr(StoreConnection, "start_put", record_put)
    async with contextlib.AsyncExitStack() as stack:
        links = [serve_slow_link(port, bytes_per_s=200_000) for port in stores.ports]
        client = BlobClient([await stack.enter_async_context(link) for link in links], SECURITY)
        stack.callback(client.close)
        upload = asyncio.create_task(client.put_blobs([os.urandom(500_000)], is_bulk=True))
        stack.push_async_callback(cancel_task, upload)
        await wait_until(lambda: upload.done() or len(puts) > len(links))
        assert len(puts) <= len(links)
