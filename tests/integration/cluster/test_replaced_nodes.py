"""A disk from before `ledger replace` never counts as current."""

import shutil
import signal
import sys

import pytest

from tests.support.cluster import run_rollex_json
from tests.support.named_hosts import LEDGER_HOSTS, open_fleet
from tests.support.scenario import poll_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs all of 127.0.0.0/8")

SPARE_HOST = "127.0.0.6"


@pytest.mark.parametrize("old_machine", ["restarted", "rebooted", "running", "uninformed"])
async def test_a_node_that_returns_to_its_old_machine_does_not_vote(tmp_path, old_machine):
    first, second, third = LEDGER_HOSTS
    async with open_fleet(tmp_path) as fleet:
        host_directory, copy = fleet.directory / "hosts" / first, tmp_path / "etc"
        await fleet.run_command("invite", "create", "--label=on every disk")
        await fleet.stop_role(first, "ledger")
        # The machine has a copy of its directory, which `ledger replace` does not change.
        shutil.copytree(host_directory, copy)
        await fleet.run_command("ledger", "replace", 0, SPARE_HOST)
        fleet.start_role(SPARE_HOST, "ledger")
        await fleet.wait_until_healthy(SPARE_HOST, "ledger")
        await fleet.stop_role(third, "ledger")
        await fleet.run_command("invite", "create", "--label=on two disks")
        for host in (SPARE_HOST, second):
            await fleet.stop_role(host, "ledger", signal.SIGKILL)

        async def has_started():
            result = await fleet.run_command("health", "ledger", "--host", first, exit_code=None)
            return "no leader" in result.stdout

        if old_machine in ("running", "uninformed"):
            fleet.start_role(first, "ledger", f"--config={copy}")
            await poll_until(has_started)
        elif old_machine == "rebooted":
            shutil.rmtree(tmp_path / first / "memory")
        await fleet.run_command("ledger", "replace", 0, first)
        if old_machine == "running":
            shutil.copy(host_directory / "rollex.toml", copy)
        elif old_machine != "uninformed":
            fleet.start_role(first, "ledger")
        fleet.start_role(third, "ledger")

        async def is_old_disk_left_out():
            status = await fleet.get_status()
            assert not status["has_quorum"]
            if old_machine == "uninformed":
                return "so it is left out" in (tmp_path / f"{third}-ledger.log").read_text()
            node = status["nodes"][0]
            # That is the advice if one of the two disks has lost data.
            return (
                node
                and "node 1; " in (reason := node["waiting_reason"] or "")
                and ("--from-survivor" in reason)
            )

        await poll_until(is_old_disk_left_out)
        fleet.start_role(second, "ledger")
        if old_machine == "uninformed":
            shutil.copy(host_directory / "rollex.toml", copy)
        await fleet.wait_until_healthy(first, "ledger")
        # The recovered disk counts as current after a restart.
        for host in (first, second):
            await fleet.stop_role(host, "ledger", signal.SIGKILL)
        fleet.start_role(first, "ledger")
        await fleet.wait_until_healthy(first, "ledger")
        assert "on two disks" in (await fleet.run_command("invite", "list")).stdout


@pytest.mark.parametrize("is_second_disk_empty", [False, True])
async def test_two_machines_with_the_earlier_file_form_no_quorum(tmp_path, is_second_disk_empty):
    first, second, third = LEDGER_HOSTS
    async with open_fleet(tmp_path) as fleet:
        for host in (first, third):
            shutil.copytree(fleet.directory / "hosts" / host, tmp_path / f"etc-{host}")
        await fleet.stop_role(first, "ledger")
        await fleet.run_command("ledger", "replace", 0, SPARE_HOST)
        fleet.start_role(SPARE_HOST, "ledger")
        await fleet.wait_until_healthy(SPARE_HOST, "ledger")
        await fleet.stop_role(third, "ledger")
        await fleet.run_command("invite", "create", "--label=on two disks")
        await fleet.stop_role(SPARE_HOST, "ledger", signal.SIGKILL)
        if is_second_disk_empty:
            # Only the second node can then tell the third of the replacement.
            shutil.rmtree(tmp_path / third)
        else:
            await fleet.stop_role(second, "ledger", signal.SIGKILL)
        for host in (first, third):
            fleet.start_role(host, "ledger", f"--config={tmp_path / f'etc-{host}'}")

        async def is_old_node_left_out():
            flags = ["--config", tmp_path / f"etc-{third}"]
            assert not (await run_rollex_json("status", *flags, exit_code=None))["has_quorum"]
            return "so it is left out" in (tmp_path / f"{third}-ledger.log").read_text()

        await poll_until(is_old_node_left_out)
        shutil.copy(fleet.directory / "hosts" / third / "rollex.toml", tmp_path / f"etc-{third}")
        fleet.start_role(SPARE_HOST, "ledger")
        await fleet.wait_until_healthy(third, "ledger")
        assert "on two disks" in (await fleet.run_command("invite", "list")).stdout
