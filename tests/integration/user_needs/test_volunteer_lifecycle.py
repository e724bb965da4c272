"""Limits change while a worker runs, and every way of ending it returns its leases."""

import asyncio
import json
import os
import pty
import signal
import sys

import pytest

from rollex.cluster.local.supervisor import ROLLEX_COMMAND
from rollex.protocol.commands import SetReleases
from rollex.worker import supervisor
from rollex.worker.control import ERROR_FILE_NAME
from tests.support.volunteer_machine import open_machine, stop_worker
from tests.support.waiting import wait_until

PACKAGE_URL = "https://example.org/rollex-99.0.0-py3-none-any.whl"
# Starts a program with its standard input as the controlling terminal.
LOGIN_SCRIPT = "import os, sys; os.login_tty(0); os.execv(sys.argv[1], sys.argv[1:])"


@pytest.fixture
async def machine(tmp_path, monkeypatch):
    async with open_machine(tmp_path, monkeypatch) as opened:
        yield opened


def list_slot_counts(machine):
    return [session.slot_count for session in machine.cluster.state.scheduling.sessions.values()]


async def start_supervisor(machine, variables):
    (machine.directory / supervisor.ENVIRONMENT_FILE_NAME).write_text(json.dumps(variables))
    command = supervisor.build_module_command(supervisor.__name__, str(machine.directory))
    machine.processes.append(await asyncio.create_subprocess_exec(*command))
    return machine.processes[-1]


def read_service_log(machine):
    path = machine.directory / supervisor.LOG_FILE_NAME
    return path.read_text() if path.exists() else ""


async def test_limits_change_without_a_new_process(machine):
    process = await machine.start_worker("--batch-size=3")
    session_ids = set(machine.cluster.state.scheduling.sessions)
    assert await machine.run_command("worker", "set", "--max-download-gb-per-month=7") == 0
    await machine.wait_for_status(max_download_gb_per_month=7)
    assert set(machine.cluster.state.scheduling.sessions) == session_ids

    flags = "--cores=2", "--unset=max-download-gb-per-month"
    assert await machine.run_command("worker", "set", *flags) == 0
    await wait_until(lambda: list_slot_counts(machine) == [6])
    await machine.wait_for_status(max_download_gb_per_month=None)
    await stop_worker(process)


async def test_invalid_change_keeps_the_limits(machine):
    assert await machine.run_command("worker", "set", "--cores=1") == 2
    await machine.start_worker("--max-download-gb-per-month=7")
    path = machine.directory / "settings.json"
    stored = path.read_bytes()
    for flag in ("--hours=never", "--threads-per-slot=9", "--unset=colour"):
        assert await machine.run_command("worker", "set", flag) == 2
    assert path.read_bytes() == stored
    path.write_text("{")
    await wait_until(lambda: "keeping the current settings" in machine.read_log())
    (machine.directory / "status.json").unlink(missing_ok=True)
    await machine.wait_for_status(max_download_gb_per_month=7)


@pytest.mark.parametrize("method", ["SIGHUP", "SIGTERM", "command"])
async def test_closed_terminal_returns_the_leases(machine, method):
    """Unless it gets SIGHUP, the worker outlives its terminal, on which writes raise EIO."""
    launcher = () if method == "SIGHUP" else ("sh", "-c", 'trap "" HUP; exec "$@"', "sh")
    controller, terminal = pty.openpty()
    process = await asyncio.create_subprocess_exec(
        *launcher,
        *(sys.executable, "-c", LOGIN_SCRIPT, *ROLLEX_COMMAND, "worker", "--cores=1", "--no-peers"),
        *(f"--invite={machine.cluster.invite_text}", f"--data-dir={machine.directory}"),
        stdin=terminal,
    )
    machine.processes.append(process)
    loop = asyncio.get_running_loop()
    loop.add_reader(controller, os.read, controller, 65536)
    await wait_until(lambda: machine.cluster.state.last_sample_id)
    loop.remove_reader(controller)
    os.close(controller)
    os.close(terminal)
    if method == "command":
        assert await machine.run_command("worker", "stop") == 0
    else:
        # A shell passes the signal on to the whole job.
        os.killpg(process.pid, getattr(signal, method))
    await wait_until(lambda: process.returncode is not None)
    assert process.returncode == 0
    assert not machine.cluster.state.scheduling.sessions


async def test_nohup_keeps_the_worker_running(machine):
    process = await machine.start_command(
        *("worker", f"--invite={machine.cluster.invite_text}", "--cores=1"),
        command=["nohup", *ROLLEX_COMMAND],
    )
    await wait_until(lambda: machine.cluster.state.scheduling.sessions)
    process.send_signal(signal.SIGHUP)
    assert await machine.run_command("worker", "pause") == 0
    await wait_until(lambda: "paused; run" in machine.read_log() or process.returncode is not None)
    assert process.returncode is None


async def test_operator_recommends_and_then_requires_a_release(machine):
    process, ledger = await machine.start_worker(), machine.cluster.ledger
    requirement = f' @ {PACKAGE_URL}"'
    await ledger.submit(SetReleases("99.0", PACKAGE_URL))
    await wait_until(lambda: requirement in machine.read_log())
    assert "the operator recommends rollex 99.0" in machine.read_log()
    assert machine.cluster.state.scheduling.sessions

    await ledger.submit(SetReleases("99.0", PACKAGE_URL, "98"))
    assert await process.wait() == 3
    assert not machine.cluster.state.scheduling.sessions
    for arguments, exit_code in [(["worker", "status"], 1), (["worker"], 3), (["doctor"], 1)]:
        machine.log_path.unlink()
        assert await machine.run_command(*arguments) == exit_code
        assert "needs rollex '98' or later" in machine.read_log()
        assert requirement in machine.read_log()

    await ledger.submit(SetReleases("0.7", PACKAGE_URL, "0.7"))
    await machine.start_command("worker")
    await wait_until(lambda: machine.cluster.state.scheduling.sessions)
    assert not (machine.directory / ERROR_FILE_NAME).exists()


@pytest.mark.parametrize("method", ["command", "signal"])
async def test_supervised_worker_stops_with_its_supervisor(machine, method):
    process = await machine.start_worker()
    assert await machine.run_command("worker", "stop") == 0
    assert await process.wait() == 0
    assert not machine.cluster.state.scheduling.sessions

    process = await start_supervisor(machine, {"ALL_PROXY": "http://127.0.0.1:1", "no_proxy": "*"})
    await wait_until(lambda: machine.cluster.state.scheduling.sessions)
    if method == "command":
        assert await machine.run_command("worker", "stop") == 0
    else:
        process.terminate()
    assert await process.wait() == 0
    assert not machine.cluster.state.scheduling.sessions
    assert "directly, since NO_PROXY" in read_service_log(machine)


async def test_supervisor_outlasts_a_refusal(machine):
    await stop_worker(await machine.start_worker())
    await machine.cluster.ledger.submit(SetReleases("99", PACKAGE_URL, "99"))
    process = await start_supervisor(machine, {})
    await wait_until(lambda: "exited with 3; the next start" in read_service_log(machine))
    assert await machine.run_command("worker", "stop") == 0
    assert await process.wait() == 0


async def test_corrected_setting_ends_the_supervisors_wait(machine):
    await stop_worker(await machine.start_worker())
    assert await machine.run_command("worker", "set", "--name=a") == 0
    path = machine.directory / supervisor.SETTINGS_FILE_NAME
    path.write_text(path.read_text().replace('"a"', "1"))
    await start_supervisor(machine, {})
    await wait_until(lambda: "exited with 2; the next start" in read_service_log(machine))
    assert await machine.run_command("worker", "set", "--name=b") == 0
    await wait_until(lambda: machine.cluster.state.scheduling.sessions)
    assert await machine.run_command("worker", "stop") == 0
