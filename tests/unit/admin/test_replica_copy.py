"""The choice of the node whose files a backup copies."""

import itertools
from unittest import mock

import msgspec
import pytest

from rollex.admin import replica_copy
from rollex.consensus.durability import DurableState
from rollex.consensus.log import Snapshot
from rollex.ledger.client.replica_protocol import KEPT_BLOBS_REASON, NodeStatus
from rollex.protocol.errors import UnavailableError

LEADER = NodeStatus(1, "leader", commit_index=5, durable_index=5)
FOLLOWER = NodeStatus(0, "follower", commit_index=5, durable_index=5)
UNREADY_STATUSES = [
    None,
    NodeStatus(0, "recovering", waiting_reason="recovering"),
    NodeStatus(0, "follower", commit_index=5, durable_index=4),
]


def create_ledger(first_node_statuses):
    replies = ([status, LEADER, None] for status in first_node_statuses)
    return mock.Mock(get_node_statuses=mock.AsyncMock(side_effect=replies))


@pytest.mark.parametrize("status", UNREADY_STATUSES)
async def test_backup_waits_for_a_node_that_is_briefly_unready(status):
    ledger = create_ledger([status, None, FOLLOWER])
    assert await replica_copy._wait_for_durable_commits(ledger, 0) == FOLLOWER


@pytest.mark.parametrize("status", UNREADY_STATUSES)
async def test_backup_fails_if_its_node_stays_unready(status, monkeypatch):
    monkeypatch.setattr(replica_copy, "CATCH_UP_TIMEOUT_S", 0.2)
    with pytest.raises(UnavailableError, match="back up another node"):
        await replica_copy._wait_for_durable_commits(create_ledger(itertools.repeat(status)), 0)


async def test_backup_copies_the_log_of_a_node_whose_store_is_verifying_its_archive():
    status = msgspec.structs.replace(FOLLOWER, waiting_reason=KEPT_BLOBS_REASON)
    assert await replica_copy._wait_for_durable_commits(create_ledger([status] * 2), 0) == status


@pytest.mark.parametrize("node_index", [None, 0])
async def test_backup_copies_another_node_if_a_log_is_damaged(node_index, monkeypatch, caplog):
    async def load_replica(_ledger, _cell_id, index):
        return DurableState(snapshot=Snapshot(index=5 * (index == LEADER.node_index))), []

    monkeypatch.setattr(replica_copy, "_load_replica", load_replica)
    ledger = create_ledger(itertools.repeat(FOLLOWER))
    assert (await replica_copy.copy_replica(ledger, b"", node_index)).entries == []
    assert "the log of node 0 lacks committed entries" in caplog.text
