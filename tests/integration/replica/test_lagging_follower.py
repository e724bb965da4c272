"""A follower whose applier is paused, while the quorum needs its log and its store."""

import asyncio
import contextlib
import shutil

import msgspec
import pytest

from rollex.consensus.config import Config
from rollex.ledger.blobstore import server as store_server
from rollex.ledger.client.store_connection import StoreConnection
from rollex.ledger.replica import snapshots
from rollex.ledger.replica.server import ReplicaOptions
from rollex.protocol.blobs import Receipt, compute_digest
from rollex.protocol.errors import RollexError
from rollex.storage.blob_batch import create_blob, encode_batch
from tests.integration.replica.test_appliers import find_applier
from tests.support.replicas import TIMEOUT_S
from tests.support.scenario import poll_until
from tests.support.stores import NODE_INDEXES, SECURITY

MAX_UNAPPLIED_BYTES = 100_000


@pytest.fixture
def small_limits(monkeypatch):
    def get_config(options):
        return Config(
            options.node_index,
            max_unapplied_bytes=MAX_UNAPPLIED_BYTES,
            max_unreported_bytes=1000,
            trailing_log_bytes=0,
        )

    monkeypatch.setattr(ReplicaOptions, "config", property(get_config))
    for name in "SKIP_LAG_MS", "UNCONFIRMED_SKIP_LAG_MS":
        monkeypatch.setattr(snapshots, name, 500, raising=False)
    # A snapshot would otherwise count as 1 MiB, and the log would have to reach that size.
    monkeypatch.setattr(snapshots, "CHUNK_BYTES", 1)
    monkeypatch.setattr(snapshots, "FIRST_SNAPSHOT_TIMEOUT_S", 1.0)


@pytest.mark.parametrize("is_state_large", [False, True])
async def test_paused_applier_neither_stops_commits_nor_grows_its_log(
    small_limits, ledger, monkeypatch, is_state_large
):
    if is_state_large:
        monkeypatch.setattr(snapshots, "LARGE_STATE_BYTES", 0)
        monkeypatch.setattr(snapshots, "MAX_SNAPSHOT_DEFERRAL", 10**6)
    leader_index, paused_index, current_index = await ledger.list_nodes()
    applier = find_applier(paused_index)
    applier.suspend()
    await ledger.write_invites(100)
    await ledger.wait_for_status(paused_index, lambda status: status.waiting_reason is not None)
    await ledger.stop(leader_index)
    # Each entry counts as over 200 bytes.
    for _ in range(3 * MAX_UNAPPLIED_BYTES // 200 // 100):
        await ledger.write_invites(100)
    leader = await ledger.wait_for_status(current_index, lambda status: status.role == "leader")
    await ledger.wait_for_status(paused_index, lambda s: s.snapshot_index >= leader.snapshot_index)

    applier.resume()
    await ledger.wait_for_status(paused_index, lambda s: s.applied_index >= leader.commit_index)
    # The node that has skipped entries has the right state.
    ledger.start(leader_index)
    await ledger.list_nodes()
    for node_index in {*NODE_INDEXES} - {paused_index}:
        find_applier(node_index).suspend()
    await ledger.check_invites()


async def put_sample(ledger, node_index):
    reply = asyncio.Future()
    blob = create_blob(compute_digest(b"payload"), 0, b"payload")
    with contextlib.closing(
        StoreConnection(ledger._store_addresses[node_index], SECURITY)
    ) as store:
        store.start_put(encode_batch([blob]), reply.set_result)
        data = await reply
    return None if isinstance(data, RollexError) else msgspec.msgpack.decode(data, type=Receipt)


async def test_receipts_follow_the_log_while_the_applier_is_paused(ledger):
    _, paused_index, _ = await ledger.list_nodes()
    find_applier(paused_index).suspend()
    first_receipt = await put_sample(ledger, paused_index)

    async def is_receipt_later():
        receipt = await put_sample(ledger, paused_index)
        return receipt.expires_at_ms > first_receipt.expires_at_ms + 2000

    await poll_until(is_receipt_later, TIMEOUT_S)


async def test_store_that_cannot_delete_stops_taking_samples(ledger, monkeypatch):
    _, paused_index, _ = await ledger.list_nodes()
    assert await put_sample(ledger, paused_index) is not None
    monkeypatch.setattr(store_server, "MAX_SAMPLE_FEED_LAG_S", 1.0, raising=False)
    find_applier(paused_index).suspend()

    async def is_put_refused():
        return await put_sample(ledger, paused_index) is None

    await poll_until(is_put_refused, TIMEOUT_S)


async def test_emptied_node_causes_a_snapshot_that_would_be_too_expensive_otherwise(
    ledger, monkeypatch
):
    monkeypatch.setattr(snapshots, "MIN_EARLY_SNAPSHOT_PAUSE_S", 0)
    monkeypatch.setattr(snapshots, "EARLY_SNAPSHOT_LOG_BYTES", 2000)
    for name in "MAX_EARLY_SNAPSHOT_TIME_SHARE", "MAX_NEEDED_SNAPSHOT_TIME_SHARE":
        monkeypatch.setattr(snapshots, name, 1e-9)
    _, emptied_index, follower_index = await ledger.list_nodes()
    first_status = await ledger.wait_for_status(follower_index, lambda s: s.snapshot_index)
    await ledger.stop(emptied_index)
    shutil.rmtree(ledger.options[emptied_index].directory)
    await ledger.write_invites(100)
    # Without its store, the node stays in recovery.
    ledger.start(emptied_index)
    ledger.tasks[emptied_index][1].cancel()
    await ledger.wait_for_status(
        follower_index, lambda status: status.snapshot_index > first_status.commit_index + 50
    )
