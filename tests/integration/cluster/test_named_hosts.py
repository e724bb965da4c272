"""The procedures of docs/reference/operations.md, with loopback addresses as the machines."""

import asyncio
import json
import signal
import sys

import aiohttp
import pytest

from rollex.cluster.config.credentials import load_client_context
from rollex.cluster.config.schema import load_config
from rollex.cluster.monitoring import load_admin_token
from tests.support.cluster import train_steps
from tests.support.named_hosts import FRONT_HOST, LEDGER_HOSTS, open_fleet
from tests.support.scenario import poll_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs all of 127.0.0.0/8")

NEW_HOST = "127.0.0.6"


@pytest.fixture
async def fleet(tmp_path):
    async with open_fleet(tmp_path) as started:
        yield started


async def replace_last_host(fleet, hosts, new_host, *flags):
    """Afterwards the quorum needs `new_host`."""
    await fleet.run_command("ledger", "replace", 2, new_host, *flags)
    fleet.start_role(new_host, "ledger")
    await fleet.wait_until_healthy(new_host, "ledger")
    await fleet.stop_role(hosts[0], "ledger", signal.SIGKILL)


async def restart_without_markers(fleet, hosts, first_node_index):
    """Start two stopped nodes as after a reboot, and wait until they ask for `--trust-disk`."""
    for host in hosts:
        for marker in fleet.directory.parent.glob(f"{host}/memory/**/*marker"):
            marker.unlink()
        fleet.start_role(host, "ledger")

    async def has_trust_disk_advice():
        status = await fleet.get_status()
        assert not status["has_quorum"]
        nodes = status["nodes"][first_node_index:][:2]
        return all(node and "--trust-disk" in node["waiting_reason"] for node in nodes)

    # A node gives other advice until its running peer has replied.
    await poll_until(has_trust_disk_advice)


async def test_training_runs_over_tls_and_admin_ports_need_the_token(fleet, tmp_path):
    fleet.start_role(FRONT_HOST, "gateway")
    fleet.start_role(FRONT_HOST, "verifier", "--processes=1")
    invite = (await fleet.run_command("invite", "create")).stdout.strip()
    fleet.start_command(
        "worker", "worker", f"--invite={invite}", f"--data-dir={tmp_path}/w", "--cores=1"
    )
    assert len(await train_steps(fleet.directory, 2)) == 16
    await fleet.wait_until_healthy(FRONT_HOST, "gateway")
    await fleet.wait_until_healthy(FRONT_HOST, "verifier")

    config = load_config(fleet.directory)
    ports = {
        f"{LEDGER_HOSTS[0]}:{config.admin.replica_port}": "rollex_replica_term",
        f"{LEDGER_HOSTS[0]}:{config.admin.store_port}": "rollex_store_blobs",
        f"{FRONT_HOST}:{config.admin.gateway_port + 1}": "rollex_connected_workers",
        f"{FRONT_HOST}:{config.admin.verifier_port}": "rollex_verdicts_total",
    }
    valid = {"Authorization": f"Bearer {load_admin_token(config)}"}
    connector = aiohttp.TCPConnector(ssl=load_client_context(config))
    async with aiohttp.ClientSession(connector=connector) as http:
        for address, metric in ports.items():
            async with http.get(f"https://{address}/metrics", headers=valid) as response:
                assert metric in await response.text()
            for path in ("metrics", "health"):
                for headers in ({}, {"Authorization": "Bearer " + "0" * 64}):
                    async with http.get(f"https://{address}/{path}", headers=headers) as response:
                        assert response.status == 401

    assert await fleet.stop_role(FRONT_HOST, "gateway") == 0
    for line in (tmp_path / f"{LEDGER_HOSTS[0]}-ledger.log").read_text().splitlines():
        assert json.loads(line).keys() >= {"time", "level", "role", "message"}
    (fleet.directory / "credentials" / "cluster-secret").write_text("00" * 32)
    assert "unauthenticated" in (await fleet.run_command("invite", "list", exit_code=1)).stderr


async def test_a_dead_machine_is_replaced_under_another_name(fleet):
    await train_steps(fleet.directory, 0)
    await fleet.stop_role(LEDGER_HOSTS[2], "ledger", signal.SIGKILL)
    await fleet.run_command("invite", "create", "--label=while one node was dead")

    await replace_last_host(fleet, LEDGER_HOSTS, NEW_HOST)
    assert "while one node was dead" in (await fleet.run_command("invite", "list")).stdout
    await train_steps(fleet.directory, 0)


async def test_two_rebooted_nodes_wait_until_their_disks_are_trusted(fleet, tmp_path):
    await fleet.run_command("invite", "create", "--label=before the outage")
    await asyncio.gather(*(fleet.stop_role(host, "ledger") for host in LEDGER_HOSTS))
    await restart_without_markers(fleet, LEDGER_HOSTS[:2], first_node_index=0)
    result = await fleet.run_command("health", "ledger", "--host", LEDGER_HOSTS[0], exit_code=1)
    assert "its disk may be old" in result.stdout
    await fleet.run_command("ledger", "recover", exit_code=2)
    await fleet.run_command("ledger", "recover", "--trust-disk")
    assert "before the outage" in (await fleet.run_command("invite", "list")).stdout


async def test_a_cell_is_added_to_a_run_and_survives_a_rotation_and_an_outage(fleet, tmp_path):
    *ledger_hosts, front = (f"127.0.0.{number}" for number in range(6, 10))
    await train_steps(fleet.directory, 0)
    invite = (await fleet.run_command("invite", "create")).stdout.strip()
    ledger_flags = (f"--ledger={host}" for host in ledger_hosts)
    await fleet.run_command("cell", "add", *ledger_flags, "--gateway", front, "--verifier", front)
    for host in ledger_hosts:
        fleet.start_role(host, "ledger")
    for host in (FRONT_HOST, front):
        fleet.start_role(host, "gateway", "--processes=1")
    # Cell 0 has no verifier, so every trained sample comes from the new cell.
    fleet.start_role(front, "verifier", "--processes=1")
    await fleet.wait_until_healthy(front, "verifier")
    for step in ("rotate", "retire"):
        await fleet.run_command("credentials", step)
    await train_steps(fleet.directory, 0)
    for name in ("first", "second"):
        flags = [f"--invite={invite}", f"--data-dir={tmp_path / name}", "--name=pc", "--cores=1"]
        fleet.start_command(name, "worker", *flags)
    assert len(await train_steps(fleet.directory, 2)) == 16

    assert "Cell 1: ok" in (await fleet.run_command("status")).stdout
    assert "no verifier" in (await fleet.run_command("health", exit_code=1)).stdout
    await fleet.run_command("ban", "add", "--account=pc#100000000", "--reason=test")
    result = await fleet.run_command("backup", "create", tmp_path / "backup.tar")
    assert "2 accounts, 1 bans" in result.stdout

    await asyncio.gather(*(fleet.stop_role(host, "ledger") for host in ledger_hosts))
    await restart_without_markers(fleet, ledger_hosts[:2], first_node_index=3)
    await fleet.run_command("ledger", "recover", "--trust-disk", exit_code=2)
    await fleet.run_command("ledger", "recover", "--trust-disk", "--cell=1")
    assert "pc#100000000" in (await fleet.run_command("ban", "list")).stdout

    await replace_last_host(fleet, ledger_hosts, "127.0.0.10", "--cell=1")
    assert "pc#100000000" in (await fleet.run_command("ban", "list")).stdout
    await fleet.run_command("export", tmp_path / "samples.jsonl")
    rows = map(json.loads, (tmp_path / "samples.jsonl").read_text().splitlines())
    assert sum(bool(row["token_ids"]) for row in rows) == 16
