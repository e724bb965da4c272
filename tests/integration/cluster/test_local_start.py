"""When `LocalCluster.start` returns."""

import contextlib
import shutil
import socket

import pytest

from rollex.cluster.local import processes
from rollex.cluster.local.ports import PortReservations
from rollex.cluster.local.processes import LocalCluster
from rollex.protocol.commands import AbandonCells
from rollex.protocol.errors import ConfigError, RefusedError
from tests.support.cluster import SYNTHETIC_RUN, run_rollex, train_steps
from tests.support.scenario import poll_until


async def test_start_waits_for_two_stores(tmp_path):
    cluster = LocalCluster(tmp_path, overrides=SYNTHETIC_RUN)
    for name in ("store-0", "store-1"):
        process = cluster.processes[name]
        process.command = ["sh", "-c", 'sleep 3; exec "$@"', "sh", *process.command]
    async with cluster:
        nodes = filter(None, await cluster.ledger.get_node_statuses())
        assert sum(node.is_store_registered for node in nodes) >= 2


def test_named_ports_are_used_or_refused(tmp_path):
    with contextlib.closing(PortReservations()) as reservations:
        ports = {f"{role}.port": reservations.reserve_port() for role in ("gateway", "dashboard")}
        cluster = LocalCluster(tmp_path, overrides=ports)
        with cluster._resources:
            assert cluster.config.gateway.urls == [f"http://127.0.0.1:{ports['gateway.port']}"]
            assert cluster.config.dashboard.port == ports["dashboard.port"]
        with (
            socket.create_server(("127.0.0.1", ports["gateway.port"])),
            pytest.raises(ConfigError, match=r"gateway\.port is \d+, which is in use"),
        ):
            LocalCluster(tmp_path, overrides=ports)


async def test_start_neither_waits_for_nor_checks_an_abandoned_cell(tmp_path, monkeypatch):
    async with LocalCluster(tmp_path, cell_count=2, overrides=SYNTHETIC_RUN) as cluster:
        await train_steps(cluster.config_path, 0)
        for index in range(3, 6):
            await cluster.stop_process(f"ledger-{index}")

        async def abandon_cell():
            with contextlib.suppress(RefusedError):
                await cluster.ledger.submit(AbandonCells([1], {}))
                return True
            return False

        await poll_until(abandon_cell)
    lost_paths = [cluster.get_data_directory(f"ledger-{index}") for index in (3, 4)]
    for path in lost_paths:
        path.rename(tmp_path / path.name)
    async with LocalCluster(tmp_path) as cluster:
        assert list(cluster.get_active_cells()) == [0]

    def check_directory(config, *_directories):
        if config.cell_index == 1:
            raise ConfigError("it has the log of an earlier release")

    monkeypatch.setattr(processes, "check_directory_is_prepared", check_directory)
    # No snapshot shows the abandonment until the barrier.
    with pytest.raises(ConfigError, match="earlier release"):
        LocalCluster(tmp_path)
    # Without its quorum, the command would wait for the cell until its timeout.
    for path in lost_paths:
        shutil.rmtree(path)
        (tmp_path / path.name).rename(path)
    await run_rollex("ledger", "prepare-upgrade", "--config", tmp_path)
    with (cluster := LocalCluster(tmp_path))._resources:
        assert "replica-3" not in cluster.processes
