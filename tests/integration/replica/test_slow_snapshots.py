"""A snapshot transfer in which one chunk takes longer than an election timeout."""

import contextlib
import dataclasses
import shutil
from collections import Counter

import pytest

from rollex.consensus.config import Config
from rollex.consensus.log import Snapshot
from rollex.consensus.messages import Probe, SnapshotChunk
from rollex.consensus.node import Node
from rollex.ledger.client.replica_protocol import Method
from rollex.ledger.replica import applier_client, snapshots
from rollex.ledger.replica.peers import Peers, decode_peer_message
from rollex.storage import snapshot_files
from rollex.transport.server import RpcServer
from tests.support.slow_link import SlowLink
from tests.support.stores import NODE_INDEXES, SECURITY
from tests.support.waiting import wait_until

CHUNK_BYTES = 64 * 2**10


@pytest.fixture(autouse=True)
def use_small_chunks(monkeypatch):
    for module in (applier_client, snapshots, snapshot_files):
        monkeypatch.setattr(module, "CHUNK_BYTES", CHUNK_BYTES)


@pytest.mark.parametrize("has_leader", [True, False])
async def test_snapshot_transfer_does_not_flood_a_slow_link(ledger, has_leader, monkeypatch):
    chunk_counts, receive = Counter(), Node.receive

    def count_chunk(node, message):
        if isinstance(part := getattr(message, "part", message), SnapshotChunk):
            chunk_counts[node.state.node_index, part] += 1
        receive(node, message)

    def has_repeated_chunk():
        # The node may ignore the leader's first copy, fetch one, and then follow the leader.
        return any(count > 3 for count in chunk_counts.values())

    monkeypatch.setattr(Node, "receive", count_chunk)
    await ledger.list_nodes()
    for index in (0, 1):
        while (await ledger.wait_for_status(index, bool)).snapshot_bytes < 4 * CHUNK_BYTES:
            await ledger.write_invites(100)
    await ledger.stop(*NODE_INDEXES)
    shutil.rmtree(ledger.options[2].directory)

    async with contextlib.aclosing(SlowLink(bytes_per_s=45_000)) as link:
        addresses = [*ledger.addresses[:2], await link.open_proxy(ledger.addresses[2])]
        if not has_leader:
            addresses[:2] = [f"127.0.0.1:{ledger.ports.reserve_port()}"] * 2
        for index in (0, 1):
            options = ledger.options[index]
            ledger.options[index] = dataclasses.replace(options, replica_addresses=addresses)
        ledger.start(*NODE_INDEXES)
        await ledger.wait_for_status(
            2, lambda status: status.snapshot_index or has_repeated_chunk()
        )
        assert not has_repeated_chunk()


async def test_chunk_is_sent_again_only_after_its_previous_copy_has_arrived():
    requests, chunk = [], SnapshotChunk(0, 1, Snapshot(9, 1, 0, 27), 0)

    async def send_chunks(count):
        """Return the number of chunks received so far. The probe arrives after them."""
        for message in [*[chunk] * count, Probe(0, 1, 1)]:
            peers.send_message(1, message)
        await wait_until(lambda: requests and decode_peer_message(requests[-1].body) != chunk)
        requests.pop()
        return len(requests)

    with contextlib.closing(RpcServer(SECURITY, {Method.PEER_MESSAGE: requests.append})) as server:
        addresses = [await server.listen("127.0.0.1:0")] * 3
        with contextlib.closing(Peers(Config(0), addresses, SECURITY, lambda _: None)) as peers:
            assert await send_chunks(3) == 1
            assert await send_chunks(3) == 1
            requests[0].reply()
            await peers.fetch_checksums()
            assert await send_chunks(3) == 2
