"""An admin command whose entry is in a log when it times out."""

import signal
from unittest import mock

import pytest

from rollex.cluster.config.schema import LEDGER_NODE_COUNT
from rollex.cluster.local.processes import LocalCluster
from rollex.ledger.client.replica_protocol import Method
from rollex.protocol.commands import ImportAccounts, ImportedAccount
from rollex.protocol.errors import UnavailableError
from rollex.protocol.queries import GetPosition
from rollex.transport.client import RpcClient
from tests.support.cluster import SYNTHETIC_RUN, run_rollex, train_steps
from tests.support.scenario import poll_until


async def test_timed_out_command_reports_an_unknown_outcome_and_the_next_names_its_cell(tmp_path):
    async with LocalCluster(tmp_path / "cluster", cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        await train_steps(cluster.config_path, 0)
        ledger = cluster.clients.cells[1].ledger

        async def has_run():
            return (await ledger.query(GetPosition())).run_id

        await poll_until(has_run)
        statuses = await ledger.get_node_statuses()
        follower_names = [
            f"ledger-{LEDGER_NODE_COUNT + index}"
            for index, status in enumerate(statuses)
            if status is None or status.role != "leader"
        ]
        start_call = RpcClient.start_call

        def pause_followers_at_submit(client, method, *parts):
            if method == Method.SUBMIT:
                for name in follower_names:
                    cluster.signal_process(name, signal.SIGSTOP)
            return start_call(client, method, *parts)

        command = ImportAccounts([ImportedAccount("late", 1, 0, bytes(32))])
        with (
            mock.patch.object(RpcClient, "start_call", pause_followers_at_submit),
            pytest.raises(UnavailableError, match="outcome unknown"),
        ):
            await ledger.submit(command, timeout_s=2)
        result = await run_rollex("invite", "create", "--config", cluster.directory)
        for name in follower_names:
            cluster.signal_process(name, signal.SIGCONT)
        assert "timed out in cell 1 may still take effect" in result.stderr
