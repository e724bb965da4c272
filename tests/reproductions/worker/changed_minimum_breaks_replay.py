"""A changed `min_batch_samples` divides a published step among the ranks in another way.

The step began with one rank, ended with three, and has no checkpoint. Its replay then fails.
With --control, `min_batch_samples` stays the same.
"""

import asyncio
import contextlib
import secrets

import numpy as np
import safetensors.numpy
from worker_harness import IS_CONTROL, SYNTHETIC_RUN_SETTINGS, run_scenario

from rollex import Rank, RefusedError, TrainerState, connect_learner

RANK_COUNT = 3
LIMITS = {"run.group_size": 4, "run.min_batch_samples": 16, "run.max_batch_samples": 16}


def build_state(sample_ids, checkpoint=None):
    return TrainerState(safetensors.numpy.save({"ids": np.array(sample_ids, np.int32)}), checkpoint)


async def read_sample_ids(client):
    return [s.record.sample_id async for batch in client.stream_batches() for s in batch.samples]


async def train_step(config_path, overrides):
    """The weights depend only on the sum of each rank's sample IDs."""
    token = secrets.randbits(63)
    async with contextlib.AsyncExitStack() as stack:
        clients = []
        for index in range(RANK_COUNT):
            clients.append(await stack.enter_async_context(connect_learner(config_path, overrides)))
            await clients[-1].open_session(None, Rank(index, RANK_COUNT, token))
        ids_by_rank = await asyncio.gather(*map(read_sample_ids, clients))
        print("samples by rank:", [len(sample_ids) for sample_ids in ids_by_rank])
        state = build_state([sum(sample_ids) for sample_ids in ids_by_rank])
        await asyncio.gather(*(client.publish_version(state) for client in clients))


async def is_replay_refused(config_path):
    async with connect_learner(config_path) as client:
        await client.open_session(lambda: build_state([0] * RANK_COUNT, b"x"))
        await read_sample_ids(client)
    await train_step(config_path, {})
    try:
        await train_step(config_path, {} if IS_CONTROL else {"run.min_batch_samples": 8})
    except RefusedError as error:
        print(error)
        return True
    return False


def check_scenario(cluster):
    cluster.start_servers(SYNTHETIC_RUN_SETTINGS | LIMITS)
    cluster.start_worker("worker", "--invite", cluster.create_invite(), "--cores", 1)
    return asyncio.run(
        asyncio.wait_for(is_replay_refused(cluster.directory / "operator.toml"), 120)
    )


run_scenario(check_scenario)
