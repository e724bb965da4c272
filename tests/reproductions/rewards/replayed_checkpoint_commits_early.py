"""In a replayed step, rank 0 commits a checkpoint before rank 1 has called `publish_version`.

Each rank writes its shard of an external checkpoint before that call. Rank 1 is killed while it
writes, and the run can then no longer resume. With `--control`, the step is not a replayed one.
"""

import asyncio
import json
import os
import signal
import sys
from pathlib import Path

from rewards_harness import (
    IS_CONTROL,
    build_math_row,
    build_state,
    run_scenario,
    start_servers,
    worker_harness,
)

from rollex import ExternalCheckpoint, Rank, TrainerState, connect_learner

RANK_COUNT = 2
FIRST_LAUNCH_VERSION_COUNT = 3


async def run_trainer(rank_index, token, checkpoint_version, until_version):
    async with connect_learner("operator.toml") as client:
        rank = Rank(rank_index, RANK_COUNT, token)
        resume = await client.open_session(lambda: build_state(0), rank)
        print("resuming from checkpoint", resume.version, flush=True)
        sample_ids = read_shard(resume.checkpoint.uri, rank_index) if resume.version else []
        while client.step < until_version:
            async for batch in client.stream_batches():
                sample_ids += [sample.record.sample_id for sample in batch.samples]
            version, checkpoint = client.step + 1, None
            await asyncio.to_thread(synchronize_ranks, f"barrier-{token}-{version}", rank_index)
            if version == checkpoint_version:
                checkpoint = ExternalCheckpoint(f"checkpoint-{version}", bytes(32))
                write_shard(checkpoint.uri, rank_index, sample_ids)
            await client.publish_version(TrainerState(build_state(version).weights, checkpoint))


def synchronize_ranks(name, rank_index):
    """Stands for the reduction of the gradients."""
    Path(f"{name}.{rank_index}").touch()
    worker_harness.wait_until(Path(f"{name}.{1 - rank_index}").exists, "the other rank")


def write_shard(uri, rank_index, sample_ids):
    if rank_index == 1:
        os.kill(os.getpid(), signal.SIGKILL)
    Path(f"{uri}.{rank_index}").write_text(json.dumps(sample_ids))


def read_shard(uri, rank_index):
    return json.loads(Path(f"{uri}.{rank_index}").read_text())


def launch_ranks(cluster, token, checkpoint_version, until_version):
    """Return the exit codes. Like a launcher, kill a rank that outlives the other by 5 s."""
    names = [f"rank-{index}" for index in range(RANK_COUNT)]
    command = [sys.executable, Path(__file__).absolute(), "--trainer"]
    processes = [
        cluster.start_process(name, [*command, index, token, checkpoint_version, until_version])
        for index, name in enumerate(names)
    ]
    worker_harness.wait_until(lambda: any(p.poll() is not None for p in processes), "an exit")
    worker_harness.poll_until(lambda: all(p.poll() is not None for p in processes), 5)
    for name in names:
        cluster.kill_process(name)
    return [process.returncode for process in processes]


def check_scenario(cluster):
    start_servers(cluster, "math", [build_math_row("18", "#### 18")])
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    if any(launch_ranks(cluster, 1, -1, FIRST_LAUNCH_VERSION_COUNT)):
        raise worker_harness.HarnessError(cluster.read_log("rank-0") + cluster.read_log("rank-1"))
    version = FIRST_LAUNCH_VERSION_COUNT + IS_CONTROL
    print("exit codes of the interrupted launch:", launch_ranks(cluster, 2, version, version))
    exit_codes = launch_ranks(cluster, 3, -1, version + 1)
    log = cluster.read_log("rank-1")
    print("exit codes of the next launch:", exit_codes, log.splitlines()[-1])
    if any(exit_codes) and "FileNotFoundError" not in log:
        raise worker_harness.HarnessError(log)
    return any(exit_codes)


if __name__ == "__main__":
    if "--trainer" in sys.argv:
        asyncio.run(run_trainer(*map(int, sys.argv[2:])))
    else:
        run_scenario(check_scenario)
