"""A volunteer's limits hold, and outlast the command that set them."""

import sys
import time

import psutil
import pytest

from rollex.cluster.local.supervisor import ROLLEX_COMMAND
from tests.support.volunteer_machine import open_machine, stop_worker
from tests.support.waiting import wait_until


@pytest.fixture
async def machine(tmp_path, monkeypatch):
    async with open_machine(tmp_path, monkeypatch) as opened:
        yield opened


async def wait_for_session(machine):
    await wait_until(lambda: machine.cluster.state.scheduling.sessions)
    [session] = machine.cluster.state.scheduling.sessions.values()
    return session


async def test_bare_command_keeps_the_earlier_flags_until_they_are_reset(machine):
    flags = "--no-run-code", "--batch-size=3", "--max-disk-mb=77"
    await stop_worker(await machine.start_worker(*flags))
    await wait_until(lambda: not machine.cluster.state.scheduling.sessions)
    machine.log_path.unlink()

    process = await machine.start_command("worker")
    assert (await wait_for_session(machine)).slot_count == 3
    assert "--max-disk-mb 77" in machine.read_log()
    assert "--no-run-code" in machine.read_log()
    # A command that finds the directory locked stores nothing.
    assert await machine.run_command("worker", "--max-disk-mb=88") == 1
    assert "88" not in (machine.directory / "settings.json").read_text()
    await stop_worker(process)

    machine.log_path.unlink()
    await wait_until(lambda: not machine.cluster.state.scheduling.sessions)
    await machine.start_command("worker", "--reset-settings", "--cores=1")
    assert (await wait_for_session(machine)).slot_count != 3
    assert "--max-disk-mb" not in machine.read_log()


async def test_damaged_settings_stop_the_worker_instead_of_lifting_its_limits(machine):
    await stop_worker(await machine.start_worker("--no-run-code"))
    (machine.directory / "settings.json").write_text("{")
    assert await machine.run_command("worker") == 2
    assert "--reset-settings" in machine.read_log()


@pytest.mark.skipif(sys.platform != "linux", reason="taskset is a Linux command")
async def test_defaults_follow_cpu_affinity_and_do_not_disclose_the_host_name(machine):
    core = str(psutil.Process().cpu_affinity()[-1])
    await machine.start_command(
        *("worker", f"--invite={machine.cluster.invite_text}", "--batch-size=1"),
        command=["taskset", "--cpu-list", core, *ROLLEX_COMMAND],
    )
    assert (await wait_for_session(machine)).slot_count == 1
    [worker] = machine.cluster.state.workers.values()
    assert (worker.name, worker.account) == ("volunteer", "volunteer#0")


async def test_all_processes_have_the_lowest_priority_and_wait_for_their_hours(
    machine, monkeypatch
):
    monkeypatch.delenv("ROLLEX_DEDICATED")
    hour = time.localtime().tm_hour
    hours = f"{(hour + 3) % 24}-{(hour + 4) % 24}"
    process = await machine.start_command(
        "worker", f"--invite={machine.cluster.invite_text}", "--cores=1", f"--hours={hours}"
    )
    await wait_until(lambda: machine.cluster.state.scheduling.sessions, timeout_s=800)
    worker = psutil.Process(process.pid)
    assert worker.children()
    assert {member.nice() for member in [worker, *worker.children()]} == {19}
    assert f"paused; the time is outside --hours {hours}" in machine.read_log()
    assert machine.cluster.state.last_sample_id == 0


async def test_worker_over_its_memory_limit_shrinks_and_then_exits(machine):
    process = await machine.start_worker("--batch-size=2", "--max-memory-mb=1")
    assert await process.wait() == 2
    assert "continuing with" in machine.read_log()
    assert "--batch-size 1" in machine.read_log()
    assert "exceed --max-memory-mb 1, with one process" in machine.read_log()


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux shows another process's limits")
async def test_open_file_limit_is_raised_above_the_number_of_peer_connections(machine):
    process = await machine.start_command(
        *("worker", f"--invite={machine.cluster.invite_text}", "--cores=1"),
        command=["sh", "-c", 'ulimit -S -n 256 && exec "$@"', "sh", *ROLLEX_COMMAND],
    )
    await wait_for_session(machine)
    assert psutil.Process(process.pid).rlimit(psutil.RLIMIT_NOFILE)[0] >= 1024
