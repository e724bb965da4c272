"""`rollex up`, run as a user runs it."""

import asyncio
import contextlib
import json
import shutil
import signal
import subprocess

import psutil
import pytest

from rollex.cluster.config.schema import load_config
from rollex.cluster.config.writer import update_config_file
from rollex.cluster.local.ports import PortReservations
from rollex.cluster.local.processes import LocalCluster
from rollex.cluster.local.supervisor import ROLLEX_COMMAND
from rollex.cluster.trainer import connect_learner
from tests.support.cluster import (
    SYNTHETIC_RUN,
    is_running,
    run_rollex,
    run_rollex_json,
    train_steps,
)
from tests.support.scenario import WAIT_TIMEOUT_S, poll_until
from tests.support.waiting import wait_until

SMALL_STEPS = ["--set=run.min_batch_samples=32", "--set=run.max_batch_samples=32"]


@contextlib.asynccontextmanager
async def start_up(directory, *arguments, awaited_text="Add a worker"):
    """Yield the process, by default once it has a quorum and has started its workers."""
    command = [*ROLLEX_COMMAND, "up", f"--data-dir={directory}", "--json", *arguments]
    # Under `nohup`, the process would inherit an ignored SIGHUP.
    command = ["env", "--default-signal=HUP", *command]
    log_path = directory.with_name("up.log")
    with log_path.open("w") as log:
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
    with process:
        try:
            await wait_until(lambda: awaited_text in log_path.read_text(), WAIT_TIMEOUT_S)
            yield process
        finally:
            print(log_path.read_text())
            process.terminate()


def find_child(process, argument):
    children = [child for child in psutil.Process(process.pid).children() if is_running(child)]
    return next((child for child in children if argument in child.cmdline()), None)


async def wait_for_version(directory, version):
    async def has_version():
        status = await run_rollex_json("status", "--data-dir", directory, exit_code=None)
        return (status.get("version") or 0) >= version

    await poll_until(has_version)


async def test_a_run_bans_cheats_resumes_and_survives_its_learner(tmp_path, request):
    directory = tmp_path / "run"
    cheats = ["--cheat=fake-score", "--cheat=forge-tokens"]
    target = "--set=learner.until_version=2"
    first = await run_rollex_json("up", "--data-dir", directory, target, *SMALL_STEPS)
    assert first.keys() == {
        "version",
        "initial_accuracy",
        "final_accuracy",
        "consumed_count",
        "max_observed_lag",
        "banned_worker_count",
    }
    assert (first["version"], first["consumed_count"], first["banned_worker_count"]) == (2, 64, 0)
    settings = load_config(directory).run
    assert (settings.group_size, settings.baseline) == (2, "problem_set")
    urls = load_config(directory).gateway.urls
    # Between two starts, the kernel could give the port to a concurrent test.
    ports = PortReservations()
    request.addfinalizer(ports.close)
    ports.reserve_port(load_config(directory).gateway.port)

    update_config_file(directory / "rollex.toml", {"learner.until_version": 10**6})

    # The cheats alone publish nothing, so the run waits until both are banned.
    async with start_up(directory, "--workers=0", *cheats):

        async def are_both_banned():
            return len(await run_rollex_json("ban", "list", "--data-dir", directory)) == 2

        await poll_until(are_both_banned)
    version = (await run_rollex_json("up", "--data-dir", directory, "--steps=0"))["version"]

    async with start_up(directory, "--steps=30") as process:
        await wait_for_version(directory, version + 1)
        if learner := find_child(process, "learner"):
            learner.kill()
        last = json.loads((await asyncio.to_thread(process.communicate))[0])
    assert process.returncode == 0
    assert (last["version"], last["consumed_count"]) == (version + 30, 32 * (version + 30))
    assert (last["initial_accuracy"], last["banned_worker_count"]) == (first["initial_accuracy"], 2)
    assert last["max_observed_lag"] <= 4
    assert load_config(directory).gateway.urls == urls

    async with start_up(directory, "--workers=1") as process:
        await wait_for_version(directory, last["version"] + 1)
        async with connect_learner(directory) as client:
            await client.open_session(pytest.fail)
        await wait_until(lambda: "taken over" in (tmp_path / "up.log").read_text(), WAIT_TIMEOUT_S)
        assert process.poll() is None
        assert find_child(process, "learner") is None

    result = await run_rollex("up", "--data-dir", directory, "--environment=stack", exit_code=2)
    assert "this run was created with" in result.stderr.splitlines()[-1]
    assert "Banned" not in result.stderr
    assert load_config(directory).run.environment.name == "arithmetic"


@pytest.mark.parametrize(
    "signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGHUP, signal.SIGKILL]
)
async def test_no_process_outlives_a_signal(tmp_path, signal_number):
    directory = tmp_path / "run"
    async with start_up(directory, "--no-learner", "--workers=1") as process:
        descendants = psutil.Process(process.pid).children(recursive=True)
        find_child(process, "gateway").suspend()
        process.send_signal(signal_number)
        await wait_until(lambda: process.poll() is not None, WAIT_TIMEOUT_S)
        await wait_until(lambda: not any(map(is_running, descendants)))
        assert len(descendants) >= 10
        if signal_number != signal.SIGKILL:
            assert process.returncode == 0
            assert json.loads(process.stdout.read())["version"] is None


async def test_a_directory_in_use_is_refused_and_a_killed_node_returns(tmp_path):
    directory = tmp_path / "run"
    async with start_up(directory, "--no-learner", "--workers=0") as process:
        result = await run_rollex("up", "--data-dir", directory, exit_code=1)
        assert "in use by another rollex process" in result.stderr
        killed = find_child(process, "replica")
        killed.kill()

        async def has_three_other_nodes():
            status = await run_rollex_json("status", "--data-dir", directory, exit_code=None)
            return all(node and node["process_id"] != killed.pid for node in status["nodes"])

        await poll_until(has_three_other_nodes)

        async def is_ledger_healthy():
            result = await run_rollex("health", "ledger", "--data-dir", directory, exit_code=None)
            return result.returncode == 0 and result.stdout.count(" ok\n") == 6

        await poll_until(is_ledger_healthy)
        result = await run_rollex("health", "learner", "--data-dir", directory, exit_code=1)
        assert "started no learner" in result.stderr
    status = await run_rollex_json("status", "--data-dir", directory, exit_code=1)
    assert "quorum" in status.pop("stall_cause")
    assert status.pop("redundancy_problem").count("does not answer") == 3
    assert status == {
        "has_quorum": False,
        "no_signal_cause": None,
        "fault_tolerance": None,
        "voter_problems": [],
        "overload_problem": None,
        "nodes": [None, None, None],
    }


@pytest.mark.parametrize(
    ("flag", "message"),
    [
        ("--environment=synthetic", "the built-in learner trains only"),
        ("--set=run.sampling.max_tokens=5", "max_tokens 5 is too low"),
    ],
)
async def test_a_run_that_the_learner_cannot_train_ends_without_restarts(tmp_path, flag, message):
    result = await run_rollex("up", "--data-dir", tmp_path, "--workers=0", flag, exit_code=2)
    assert message in result.stderr
    assert "restarting" not in result.stderr


async def test_nodes_keep_running_for_the_recovery_from_a_survivor(tmp_path):
    directory = tmp_path / "run"
    async with LocalCluster(directory, overrides=SYNTHETIC_RUN) as cluster:
        await train_steps(cluster.config_path, 0)
        nodes = await cluster.ledger.get_node_statuses()
    for index in {0, 1, 2} - {max(filter(None, nodes), key=lambda n: n.durable_index).node_index}:
        shutil.rmtree(cluster.get_data_directory(f"ledger-{index}"))
    async with start_up(directory, "--no-learner", awaited_text="--from-survivor"):
        flags = "--from-survivor", "--output", tmp_path / "survivor.tar", "--config", directory
        assert "with version 0" in (await run_rollex("ledger", "recover", *flags)).stdout


async def test_an_invalid_key_is_refused_before_anything_is_written(tmp_path):
    result = await run_rollex("up", "--data-dir", tmp_path, "--set=run.lag=1", exit_code=2)
    assert "unknown key run.lag" in result.stderr
    assert not (tmp_path / "rollex.toml").exists()
