"""Statements of the dashboard and of `ban list`."""

import json
from types import SimpleNamespace

import pytest

from rollex.admin.bans import summarize_ban
from rollex.admin.status import CellStatus, ClusterStatus
from rollex.dashboard import monitor
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.protocol.commands import AddBan
from rollex.protocol.queries import GetStatus
from tests.support.checkpoints import CheckpointHarness
from tests.support.volunteers import open_memory_cluster


async def test_overview_whose_refresh_has_timed_out_is_not_live(monkeypatch):
    monkeypatch.setattr(monitor, "READ_TIMEOUT_S", 0.1)
    async with open_memory_cluster() as cluster:
        cell = SimpleNamespace(ledger=cluster.ledger, blobs=cluster.stores)
        dashboard = monitor.Monitor(SimpleNamespace(cells=[cell]))
        nodes = [
            NodeStatus(index, role, is_store_registered=True, is_store_silent=False)
            for index, role in enumerate(["leader", "follower", "follower"])
        ]
        dashboard.status = ClusterStatus([CellStatus(await cell.ledger.query(GetStatus()), nodes)])
        if (state := dashboard.describe_state()) != "live":
            pytest.fail(f"the state before the outage is {state!r}")
        cluster.ledger.has_quorum.clear()
        assert json.loads(await dashboard.overview.get_body())["state"] != "live"


def test_summary_shows_that_a_ban_is_from_an_earlier_run():
    harness = CheckpointHarness()
    harness.publish(3)
    harness.apply(AddBan(harness.add_volunteer().worker_id, "planted"))
    summary_in_own_run = summarize_ban(harness.state.bans[0])
    harness.end_run()
    harness.create_next_run()
    assert summarize_ban(harness.state.bans[0]) != summary_in_own_run
