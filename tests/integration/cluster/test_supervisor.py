import os
import signal
import sys

import psutil
import pytest

from rollex.cluster.exit_codes import ExitCode
from rollex.cluster.local import supervisor as supervisor_module
from rollex.cluster.local.supervisor import Process, Supervisor
from tests.support.cluster import is_running
from tests.support.waiting import wait_until


@pytest.fixture
async def supervisor():
    opened = Supervisor()
    opened.open()
    yield opened
    await opened.close()


def start_script(supervisor, tmp_path, script):
    command = [sys.executable, "-u", "-c", f"import os, signal, subprocess, sys, time\n{script}"]
    process = Process("script", command, tmp_path / "log", is_restarted=True)
    supervisor.start_process(process)
    return process


async def test_a_crash_is_restarted_and_takes_its_descendants_with_it(supervisor, tmp_path):
    script = "print(subprocess.Popen(['sleep', '600']).pid); time.sleep(600)"
    process = start_script(supervisor, tmp_path, script)
    await wait_until(process.log_path.read_text)
    descendant = psutil.Process(int(process.log_path.read_text()))
    os.kill(process.pid, signal.SIGKILL)
    await wait_until(lambda: len(process.log_path.read_text().split()) == 2)
    await wait_until(lambda: not is_running(descendant))
    assert process.consecutive_crash_count == process.crash_count == 1


async def test_only_automatic_restarts_share_a_launch_id(supervisor, tmp_path):
    def list_launch_ids():
        return process.log_path.read_text().splitlines()

    script = "print(os.environ['ROLLEX_LAUNCH_ID'] + '\\n', end=''); time.sleep(600)"
    process = start_script(supervisor, tmp_path, script)
    await wait_until(list_launch_ids)
    os.kill(process.pid, signal.SIGKILL)
    await wait_until(lambda: len(list_launch_ids()) == 2)
    await supervisor.stop_processes([process])
    supervisor.start_process(process)
    await wait_until(lambda: len(list_launch_ids()) == 3)
    first, restarted, new = list_launch_ids()
    assert first == restarted != new


@pytest.mark.parametrize(
    "code", [ExitCode.SUCCESS, ExitCode.INVALID_CONFIGURATION, ExitCode.REFUSED]
)
async def test_a_final_exit_code_is_not_restarted(supervisor, tmp_path, code):
    process = start_script(supervisor, tmp_path, f"sys.exit({int(code)})")
    await wait_until(lambda: process.is_finished)
    assert (process.exit_code, process.consecutive_crash_count) == (code, 0)


async def test_refusal_marker_of_an_earlier_run_does_not_prevent_a_restart(supervisor, tmp_path):
    process = Process("launcher", ["sleep", "600"], is_restarted=True, marker_directory=tmp_path)
    supervisor.start_process(process)
    first_path = process.refusal_marker_path
    for crash_count in 1, 2:
        os.kill(process.pid, signal.SIGKILL)
        await wait_until(lambda count=crash_count: process.crash_count == count and process.pid)
        first_path.touch()
    process.refusal_marker_path.touch()
    os.kill(process.pid, signal.SIGKILL)
    await wait_until(lambda: process.is_finished)
    assert process.exit_code == ExitCode.REFUSED


async def test_a_process_that_ignores_sigterm_is_killed(supervisor, tmp_path, monkeypatch):
    monkeypatch.setattr(supervisor_module, "STOP_TIMEOUT_S", 0.1)
    script = "signal.signal(signal.SIGTERM, signal.SIG_IGN); print('ready'); time.sleep(600)"
    process = start_script(supervisor, tmp_path, script)
    await wait_until(process.log_path.read_text)
    await supervisor.stop_processes([process])
    assert process.is_finished
    assert (process.exit_code, process.crash_count) == (-signal.SIGKILL, 0)
