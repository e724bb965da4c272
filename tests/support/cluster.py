"""Real clusters for tests, and the `rollex` command as a user runs it."""

import asyncio
import contextlib
import json
import subprocess
import sys
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any

import numpy as np
import psutil
import safetensors.numpy

from rollex.cluster.local.processes import LocalCluster
from rollex.cluster.local.supervisor import ROLLEX_COMMAND
from rollex.cluster.trainer import connect_learner
from rollex.learner.batches import TrainerState, TrainingSample
from rollex.protocol.queries import GetStatus, ListWorkers, Status
from tests.support.scenario import WAIT_TIMEOUT_S, poll_until

BATCH_SAMPLE_COUNT = 16
# The synthetic plug-ins need no warm start.
SYNTHETIC_RUN = {
    "run.policy": {"name": "synthetic", "options": {"median_tokens": 20}},
    "run.environment": {"name": "synthetic"},
    "run.group_size": 2,
    "run.min_batch_samples": BATCH_SAMPLE_COUNT,
    "run.max_batch_samples": BATCH_SAMPLE_COUNT,
}
# For a tiny language model, with the plug-ins of `install_plugins`.
PARITY_RUN = {
    "run.environment": {"name": "parity"},
    "run.sampling.max_tokens": 8,
    # The screen skips re-executed samples.
    "run.verification": {"max_audit_rate": 0.05, "probation_count": 0},
    "verifier.process_count": 1,
}


@contextlib.asynccontextmanager
async def open_cluster(directory: Path, **overrides: Any) -> AsyncIterator[LocalCluster]:
    """Three ledger nodes, a gateway and a verifier, with no learner and no worker."""
    async with LocalCluster(directory, overrides=SYNTHETIC_RUN | overrides) as cluster:
        yield cluster


async def start_worker(cluster: LocalCluster, name: str, account: str, cheat: str = "") -> None:
    """Start the shipped worker, or a cheat, under the name and the account that are given."""
    process_name = f"worker-{len(cluster.processes)}"
    command = [sys.executable, "-m", "rollex.bench.cheats", cheat]
    cluster.add_worker(
        process_name,
        await cluster.create_invite(account),
        [f"--name={name}", "--cores=1"],
        command if cheat else [*ROLLEX_COMMAND, "worker"],
    )
    cluster.start_process(process_name)


def build_trainer_state(version: int) -> TrainerState:
    weights = safetensors.numpy.save({"weights": np.full(64, version, np.uint16)})
    return TrainerState(weights, f"checkpoint {version}".encode(), {"accuracy": version / 100})


async def train_steps(config_path: Path, step_count: int) -> list[TrainingSample]:
    """Resume or create the run, publish `step_count` versions and return what was trained on."""
    samples = []
    async with asyncio.timeout(WAIT_TIMEOUT_S), connect_learner(config_path) as client:
        resume = await client.open_session(lambda: build_trainer_state(0))
        assert resume.checkpoint == build_trainer_state(client.step).checkpoint
        for _ in range(step_count):
            async for batch in client.stream_batches():
                samples += batch.samples
            await client.publish_version(build_trainer_state(client.step + 1))
    return samples


async def wait_for_status(cluster: LocalCluster, condition: Callable[[Status], object]) -> Status:
    async def get_matching_status() -> Status | None:
        cluster.check_processes()
        status = await cluster.ledger.query(GetStatus())
        return status if condition(status) else None

    return await poll_until(get_matching_status)


async def find_worker_id(cluster: LocalCluster, account: str) -> int:
    [worker] = [w for w in await cluster.ledger.query(ListWorkers()) if w.account == account]
    return worker.worker_id


async def run_rollex(
    *arguments: object, exit_code: int | None = 0
) -> subprocess.CompletedProcess[str]:
    """Run the command to its end. With `exit_code` None, any exit code is accepted."""
    command = [*ROLLEX_COMMAND, *map(str, arguments)]
    result = await asyncio.to_thread(
        subprocess.run, command, capture_output=True, encoding="utf-8", timeout=3 * WAIT_TIMEOUT_S
    )
    assert exit_code in (None, result.returncode), result.stdout + result.stderr
    assert "Traceback" not in result.stderr
    return result


async def run_rollex_json(*arguments: object, exit_code: int | None = 0) -> Any:
    result = await run_rollex(*arguments, "--json", exit_code=exit_code)
    return json.loads(result.stdout.splitlines()[-1])


def is_running(process: psutil.Process) -> bool:
    """An orphan stays a zombie until init collects it, which a container's init may never do."""
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False
