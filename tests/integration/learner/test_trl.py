"""The TRL trainer on a cluster. Runs only with the `trl` extra."""

import asyncio
import json
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from rollex.protocol.queries import GetStatus, ListSteps
from tests.support.cluster import BATCH_SAMPLE_COUNT, PARITY_RUN, open_cluster, start_worker
from tests.support.int8_models import write_seeded_model
from tests.support.plugins import install_plugins

pytest.importorskip("trl")

TORCHRUN_ARGUMENTS = [
    *("-m", "torch.distributed.run", "--nproc-per-node=2", "--rdzv-backend=c10d"),
    *("--rdzv-endpoint=127.0.0.1:0", "--local-addr=127.0.0.1"),
]


@pytest.fixture
async def cluster(request, tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    monkeypatch.setenv("OMP_NUM_THREADS", "1")
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo" if sys.platform == "linux" else "lo0")
    model_directory = write_seeded_model(tmp_path / "model")
    # TRL needs a token for padding.
    tokenizer_settings = {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": "end"}
    (model_directory / "tokenizer_config.json").write_text(json.dumps(tokenizer_settings))
    run = {
        "run.policy": {"name": request.param, "options": {"model": str(model_directory)}},
        **PARITY_RUN,
    }
    async with open_cluster(tmp_path / "cluster", **run) as cluster:
        await start_worker(cluster, "worker", "ana")
        yield cluster


async def run_trainer(cluster, *arguments, launcher=(), exit_code=0):
    command = [sys.executable, *launcher, "-m", "tests.support.trl_trainer", cluster.config_path]
    result = await asyncio.to_thread(
        subprocess.run,
        [*command, *map(str, arguments)],
        capture_output=True,
        text=True,
        cwd=Path(__file__).parents[3],
    )
    assert result.returncode == exit_code, result.stderr


def read_steps(directory, rank=0):
    """Return the step and the sample IDs of each optimizer step that the rank has begun."""
    lines = (directory / f"samples-{rank}.jsonl").read_text().splitlines()
    return [json.loads(line) for line in lines]


async def check_lineage(cluster, sample_ids, version):
    assert len(set(sample_ids)) == len(sample_ids) == version * BATCH_SAMPLE_COUNT
    status = await cluster.ledger.query(GetStatus())
    assert (status.sample_counts["consumed"], status.banned_worker_count) == (len(sample_ids), 0)
    steps = await cluster.ledger.query(ListSteps())
    assert len({step.weights_hash for step in steps}) == len(steps) == version + 1
    assert steps[-1].metrics["accuracy"] == version / 10
    assert steps[-1].metrics["kl"] > 0


@pytest.mark.parametrize("cluster", ["int8"], indirect=True)
async def test_killed_trainer_resumes_with_the_same_samples(cluster, tmp_path):
    import torch

    directory = tmp_path / "output"
    for kill_point in ("checkpoint_written", "published"):
        await run_trainer(cluster, directory, 4, kill_point, exit_code=-signal.SIGKILL)
    await run_trainer(cluster, directory, 4)

    steps = read_steps(directory)
    assert [step for step, _ in steps] == [0, 1, 1, 2, 3]
    assert steps.pop(1) == steps[1]
    await check_lineage(cluster, [each for _, ids in steps for each in ids], 4)
    paths = {path.name: path for path in directory.glob("*/checkpoint-*")}
    assert paths.keys() == {"checkpoint-4"}
    optimizer = torch.load(paths["checkpoint-4"] / "optimizer.pt")
    assert {int(state["step"]) for state in optimizer["state"].values()} == {4}


@pytest.mark.parametrize("cluster", ["int8"], indirect=True)
async def test_killed_trainer_replays_the_steps_since_a_sparse_checkpoint(cluster, tmp_path):
    directory = tmp_path / "output"
    await run_trainer(cluster, directory, 5, "published", 2, exit_code=-signal.SIGKILL)
    await run_trainer(cluster, directory, 5, "never", 2)

    steps = read_steps(directory)
    assert [step for step, _ in steps] == [0, 1, 2, 2, 3, 4]
    assert steps.pop(2) == steps[2]
    await check_lineage(cluster, [each for _, ids in steps for each in ids], 5)
    assert [path.name for path in directory.glob("*/checkpoint-*")] == ["checkpoint-5"]


@pytest.mark.parametrize("cluster", ["huggingface"], indirect=True)
async def test_one_rank_resumes_the_run_of_two(cluster, tmp_path):
    directory = tmp_path / "output"
    await run_trainer(cluster, directory, 2, launcher=TORCHRUN_ARGUMENTS)
    await run_trainer(cluster, directory, 3)

    steps = read_steps(directory) + read_steps(directory, 1)
    assert [(step, len(ids)) for step, ids in steps] == [(0, 8), (1, 8), (2, 16), (0, 8), (1, 8)]
    await check_lineage(cluster, [each for _, ids in steps for each in ids], 3)


@pytest.mark.parametrize("cluster", ["int8"], indirect=True)
async def test_example_publishes_versions_and_keeps_one_checkpoint(cluster, tmp_path):
    command = [sys.executable, Path(__file__).parents[3] / "examples" / "train_trl.py"]
    command += [f"--config={cluster.config_path}", f"--checkpoint-dir={tmp_path / 'output'}"]
    await asyncio.to_thread(subprocess.run, [*command, "--until-version=2"], check=True)
    assert len({step.weights_hash for step in await cluster.ledger.query(ListSteps())}) == 3
    assert [path.name for path in tmp_path.glob("output/*/checkpoint-*")] == ["checkpoint-2"]
