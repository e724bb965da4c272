"""Three machines that reboot unmounted, while no server runs, found no ledger."""

import shutil
import sys

import pytest

from rollex.ledger.client.replica_protocol import NO_LOG_REASON
from rollex.ledger.replica.start_record import StartRecord
from tests.support.named_hosts import LEDGER_HOSTS, open_fleet
from tests.support.scenario import poll_until


@pytest.mark.skipif(sys.platform != "linux", reason="needs all of 127.0.0.0/8")
async def test_three_machines_that_reboot_unmounted_found_no_ledger(tmp_path):
    async with open_fleet(tmp_path) as fleet:
        await fleet.run_command("invite", "create", "--label=on the volumes")
        for host in LEDGER_HOSTS:
            await fleet.stop_role(host, "ledger")
            shutil.rmtree(tmp_path / host / "memory")
            (tmp_path / host / "data").rename(tmp_path / host / "volume")
        for host in LEDGER_HOSTS:
            fleet.start_role(host, "ledger")

        async def is_every_node_waiting():
            status = await fleet.get_status()
            assert not status["has_quorum"]
            return all(node and node["waiting_reason"] == NO_LOG_REASON for node in status["nodes"])

        await poll_until(is_every_node_waiting)
        for host in LEDGER_HOSTS:
            await fleet.stop_role(host, "ledger")
            shutil.rmtree(tmp_path / host / "data")
            (tmp_path / host / "volume").rename(tmp_path / host / "data")
            fleet.start_role(host, "ledger")
        await fleet.wait_until_healthy(LEDGER_HOSTS[0], "ledger")
        assert "on the volumes" in (await fleet.run_command("invite", "list")).stdout


def test_start_record_that_cannot_be_written_rules_out_no_log(tmp_path):
    assert StartRecord(tmp_path / "writable" / "node").rules_out_earlier_log()
    (tmp_path / "file").touch()
    assert not StartRecord(tmp_path / "file" / "node").rules_out_earlier_log()
