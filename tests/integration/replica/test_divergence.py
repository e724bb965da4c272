"""A replica whose state differs from its peers' stops answering."""

import contextlib
import re

import pytest

from rollex.consensus.durability import Record, Write
from rollex.consensus.log import Snapshot
from rollex.exchange.machine import Exchange
from rollex.ledger.replica.applier import CHECKSUM_INTERVAL
from rollex.protocol.errors import UnavailableError
from rollex.protocol.queries import GetStatus
from rollex.storage.disk import Disk
from rollex.storage.replica_storage import ReplicaStorage
from tests.support.replicas import TIMEOUT_S
from tests.support.stores import NODE_INDEXES, SECURITY


async def replace_states(ledger, acknowledged_counts):
    """Stop all nodes, and give each a snapshot of one index with its own `acknowledged_count`."""
    await ledger.stop(*NODE_INDEXES)
    snapshot = Snapshot(100 * CHECKSUM_INTERVAL - 5, term=100, time_ms=0, chunk_count=1)
    record = Record(snapshot.term, None, snapshot, snapshot.index + 1, [])
    for options, count in zip(ledger.options, acknowledged_counts, strict=True):
        exchange = Exchange()
        exchange.state.cell.totals.acknowledged_count = count
        arguments = (options.directory, options.marker_path, SECURITY.cluster_id, Disk())
        with contextlib.closing(ReplicaStorage(*arguments)) as storage:
            storage.load_state()
            storage.perform_write(Write(record, [exchange.encode_snapshot()], True))


async def get_acknowledged_count(ledger, timeout_s=TIMEOUT_S):
    return (await ledger.client.query(GetStatus(), timeout_s=timeout_s)).totals.acknowledged_count


def is_disputed(status):
    return "differs from another node's" in (status.waiting_reason or "")


async def test_the_replica_that_differs_stops_until_its_directory_is_replaced(ledger):
    await replace_states(ledger, [7, 8, 7])
    ledger.start(*NODE_INDEXES)
    status = await ledger.wait_for_status(1, lambda status: status.role == "diverged")
    log_index = int(re.search(r"both other nodes' at log index (\d+)", status.waiting_reason)[1])
    assert 0 <= 100 * CHECKSUM_INTERVAL - log_index < 5
    assert await get_acknowledged_count(ledger) == 7

    await ledger.stop(1)
    ledger.start(1)
    assert (await ledger.wait_for_status(1, bool)).role == "diverged"

    await ledger.stop(1)
    ledger.options[1].directory.rename(ledger.options[1].directory.with_name("discarded"))
    ledger.start(1)
    await ledger.write_invites(2 * CHECKSUM_INTERVAL)
    await ledger.list_nodes()
    await ledger.stop(0)
    assert await get_acknowledged_count(ledger) == 7


async def test_two_replicas_that_differ_both_wait_for_the_third(ledger):
    await replace_states(ledger, [8, 7, 7])
    ledger.start(0, 1)
    for index in (0, 1):
        await ledger.wait_for_status(index, is_disputed)
    with pytest.raises(UnavailableError, match="differs"):
        await get_acknowledged_count(ledger, timeout_s=2)

    ledger.start(2)
    assert await get_acknowledged_count(ledger) == 7
    await ledger.wait_for_status(0, lambda status: status.role == "diverged")


async def test_three_different_states_stop_the_ledger(ledger):
    await replace_states(ledger, [7, 8, 9])
    ledger.start(*NODE_INDEXES)
    for index in NODE_INDEXES:
        await ledger.wait_for_status(index, is_disputed)
    with pytest.raises(UnavailableError):
        await get_acknowledged_count(ledger, timeout_s=1)
