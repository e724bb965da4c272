"""A worker counts what it downloads from every source, and keeps to its caps."""

import asyncio
import json
import secrets
import time

import pytest

from rollex.protocol.run import PluginSpec
from rollex.weights.swarm.download_meter import DownloadMeter
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker import quota
from rollex.worker.display import list_status_fields
from rollex.worker.host import PausePolicy
from rollex.worker.settings import Settings
from rollex.worker.status import Status
from tests.integration.weights.test_swarm import (
    Peer,
    deliver_versions,
    is_linked,
    swarm,  # noqa: F401
    with_scarce_egress,
)
from tests.support.volunteer_machine import open_machine, stop_worker
from tests.support.waiting import wait_until


def count_snapshot_bytes(chain):
    return chain.artifacts[0].file.size


async def test_pause_suspends_a_capped_download_and_loses_none_of_it(swarm):  # noqa: F811
    meter, size = DownloadMeter(50_000), count_snapshot_bytes(swarm.chain)
    started_at = time.monotonic()
    worker = swarm.add_worker(transport=HttpTransport(meter=meter))
    await wait_until(lambda: worker.follower.get_progress() and meter.byte_count > size / 4)
    worker.follower.set_paused(True)
    await wait_until(lambda: worker.follower.get_progress() is None)
    worker.follower.set_paused(False)
    worker.follower.follow_manifest(swarm.chain.manifest)
    await swarm.wait_for_newest()
    assert time.monotonic() - started_at > 0.9 * size / 50_000
    # The index has a quarter of the size of this small model.
    assert size <= meter.byte_count < 1.6 * size


@with_scarce_egress
async def test_bytes_from_peers_are_counted_and_capped(swarm):  # noqa: F811
    meter = DownloadMeter(10_000)
    held = swarm.chain.versions[0]
    swarm.add_worker(Peer(), held=held)
    worker = swarm.add_worker(Peer(0), transport=HttpTransport(meter=meter), held=held)
    await wait_until(lambda: is_linked(worker))
    started_at = time.monotonic()
    delta_bytes = await deliver_versions(swarm, 5)
    assert swarm.workers[0].follower.network.sent_bytes > 0
    assert meter.byte_count >= delta_bytes
    assert time.monotonic() - started_at > 0.6 * delta_bytes / 10_000


async def test_monthly_cap_pauses_the_worker_across_restarts(tmp_path, monkeypatch):
    async with open_machine(tmp_path, monkeypatch) as machine:
        process = await machine.start_worker("--max-download-gb-per-month=0.001")
        assert "the model is a download of 200.1 kB" in machine.read_log()
        activity = (
            "paused; downloads have reached --max-download-gb-per-month 0.001 until next month"
        )
        # Every version differs in all of its 200 kB.
        for version in range(1, 5):
            await machine.wait_for_status(installed_version=version - 1)
            await machine.cluster.publish_versions()
        await machine.wait_for_status(activity=activity)
        await stop_worker(process)
        usage = json.loads((machine.directory / quota.DOWNLOADS_FILE_NAME).read_text())
        assert 10**6 <= usage["byte_count"] < 2 * 10**6

        (machine.directory / "status.json").unlink()
        process = await machine.start_command("worker")
        await machine.wait_for_status(activity=activity)
        await stop_worker(process)
        await machine.cluster.publish_versions()
        await machine.start_command("worker", "--max-download-gb-per-month=1")
        await machine.wait_for_status(installed_version=5)


async def test_monthly_cap_suspends_the_download_of_problems(tmp_path, monkeypatch):
    path = tmp_path / "problems.jsonl"
    rows = ({"prompt": secrets.token_hex(2000), "answer": "1"} for _ in range(2000))
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    environment = PluginSpec("math", {"path": str(path)})
    async with open_machine(tmp_path, monkeypatch, environment=environment) as machine:
        invite_flag = f"--invite={machine.cluster.invite_text}"
        flags = "--cores=1", "--max-download-mbit-s=4", "--max-download-gb-per-month=0.001"
        process = await machine.start_command("worker", invite_flag, *flags)
        await wait_until(lambda: "paused; downloads have reached" in machine.read_log())
        usage_path = machine.directory / quota.DOWNLOADS_FILE_NAME
        byte_count = json.loads(usage_path.read_text())["byte_count"]
        # At the capped rate, another 1 MB would arrive.
        await asyncio.sleep(2)
        await stop_worker(process)
        assert json.loads(usage_path.read_text())["byte_count"] < byte_count + 500_000

        await machine.start_worker("--max-download-mbit-s=1000", "--max-download-gb-per-month=1")
        # Below its cap, a running worker saves the count too.
        await wait_until(lambda: json.loads(usage_path.read_text())["byte_count"] > 4 * 10**6)


def test_crash_loses_under_a_megabyte_of_the_count(tmp_path):
    meter = DownloadMeter()
    downloads = quota.MonthlyDownloads(tmp_path, meter)
    for _ in range(30):
        meter.record_bytes(300_000)
        downloads.update_count()
        downloads.save_count(quota.MAX_UNSAVED_BYTES)
        assert meter.byte_count - quota.MonthlyDownloads(tmp_path, meter).byte_count < 10**6


def test_count_starts_again_in_the_next_month(tmp_path, monkeypatch):
    meter = DownloadMeter()
    policy = PausePolicy(tmp_path, Settings(max_download_gb_per_month=2, dedicated=True), meter)
    meter.record_bytes(2 * 10**9)
    assert "--max-download-gb-per-month 2" in policy.find_pause_reason()
    monkeypatch.setattr(quota, "_get_month", lambda: "2999-01")
    meter.record_bytes(5)
    assert policy.find_pause_reason() is None
    policy.downloads.save_count(quota.MAX_UNSAVED_BYTES)
    assert quota.MonthlyDownloads(tmp_path, DownloadMeter()).update_count() == 5


@pytest.mark.parametrize(
    ("cap", "advice"), [(1e6, ""), (1e5, ", so --max-download-mbit-s must exceed 2.0")]
)
def test_display_names_a_cap_that_is_below_the_need(cap, advice):
    status = Status(
        downloaded_bytes=3 * 10**9,
        max_download_gb_per_month=200,
        needed_download_bytes_per_s=250_000,
        max_download_bytes_per_s=cap,
    )
    expected = f"3.0 GB this month of at most 200 GB; this run needs 900.0 MB an hour{advice}"
    assert dict(list_status_fields(status))["Download"] == expected
