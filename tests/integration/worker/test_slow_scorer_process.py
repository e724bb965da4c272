"""The shipped worker, while the tests of its samples are still running."""

import contextlib
import os
import signal
import time
from pathlib import Path

import psutil
import pytest

from rollex.environments.synthetic import SyntheticEnvironment
from rollex.protocol.run import PluginSpec
from tests.support import volunteer_machine
from tests.support.cluster import is_running
from tests.support.plugins import install_plugins
from tests.support.waiting import wait_until


class GatedEnvironment(SyntheticEnvironment):
    """Scoring waits while the directory `SCORER_GATE` exists, and creates a file in it."""

    runs_code = True

    def score_completion(self, problem, completion):
        gate = Path(os.environ.get("SCORER_GATE", "/nonexistent"))
        with contextlib.suppress(FileNotFoundError):
            (gate / str(os.getpid())).touch()
        while gate.exists():
            time.sleep(0.01)
        return super().score_completion(problem, completion)


def install_gated_environment(directory, monkeypatch):
    install_plugins(directory, monkeypatch)
    path = next(directory.glob("*/entry_points.txt"))
    path.write_text(f"{path.read_text()}gated = {__name__}:GatedEnvironment\n")


@pytest.fixture
async def scoring_worker(tmp_path, monkeypatch):
    """Yield the machine, its worker, and a function that lets the scorer finish."""
    monkeypatch.setattr(volunteer_machine, "install_plugins", install_gated_environment)
    settings = {"policy": PluginSpec("synthetic", {"median_tokens": 20}), "max_lag": 2}
    async with volunteer_machine.open_machine(
        tmp_path, monkeypatch, environment=PluginSpec("gated"), **settings
    ) as machine:
        (gate := tmp_path / "scorer-gate").mkdir()
        monkeypatch.setenv("SCORER_GATE", str(gate))
        process = await machine.start_worker("--batch-size=2")
        await wait_until(lambda: any(gate.iterdir()))
        yield machine, process, lambda: gate.rename(tmp_path / "opened-gate")


def list_lease_ids(machine):
    return {
        key
        for session in machine.cluster.state.scheduling.sessions.values()
        for key in session.leases
    }


def count_acknowledged(machine):
    return machine.cluster.state.totals.acknowledged_count


async def test_pause_returns_the_leases_and_work_resumes(scoring_worker):
    machine, _, open_gate = scoring_worker
    assert await machine.run_command("worker", "pause") == 0
    await wait_until(lambda: not list_lease_ids(machine))
    open_gate()
    # The returned leases throttle a worker that has delivered none.
    machine.cluster.state.workers[0].throttled_until_ms = 0
    assert await machine.run_command("worker", "resume") == 0
    await wait_until(lambda: count_acknowledged(machine) > 4)


async def test_sample_outlasts_a_version_and_a_reconnection(scoring_worker):
    machine, _, open_gate = scoring_worker
    cluster, sample_id = machine.cluster, min(list_lease_ids(machine))
    await cluster.publish_versions()
    await machine.wait_for_status(installed_version=1)
    await cluster.stop_gateway(cluster.urls[0])
    await cluster.start_gateway(cluster.urls[0])
    await wait_until(lambda: machine.read_log().count("connected to") == 2)
    open_gate()
    await wait_until(lambda: cluster.state.samples[sample_id].payload_size)


@pytest.mark.parametrize("is_repeated", [False, True])
async def test_interrupt_waits_for_scores_unless_it_is_repeated(scoring_worker, is_repeated):
    machine, process, open_gate = scoring_worker
    children, sample_id = psutil.Process(process.pid).children(True), min(list_lease_ids(machine))
    process.send_signal(signal.SIGINT)
    await machine.wait_for_status(
        activity="finishing the current samples; press Ctrl-C again to exit now"
    )
    if is_repeated:
        with contextlib.suppress(ProcessLookupError):
            process.send_signal(signal.SIGINT)
    else:
        open_gate()
    assert await process.wait() == 0
    assert bool(machine.cluster.state.samples[sample_id].payload_size) != is_repeated
    assert not list_lease_ids(machine)
    await wait_until(lambda: not any(map(is_running, children)))
