"""A repeated startup call of `set_problem_weights` restores a weight that a later call set to 0.

By default, both ranks set the weight to 0 at the start of step 2, and are restarted in that step.
Rank 0 repeats both calls before rank 1 does. With --control, the ranks alternate.
With --new-call-first, one rank starts with a call that depends on the step, and then repeats a
constant call that shares one key with it. With --control, the constant call is first.
"""

import asyncio
import contextlib
import json
import os
import secrets
import struct
import sys

from deployment import TRAINER_HOST
from scenario import run_script

from rollex import Rank, TrainerState, connect_learner

IS_NEW_CALL_FIRST = "--new-call-first" in sys.argv


def build_state():
    header = json.dumps({"data": {"dtype": "U8", "shape": [32], "data_offsets": [0, 32]}})
    return TrainerState(struct.pack("<Q", 72) + header.ljust(72).encode() + os.urandom(32), b"1")


async def set_initial_weights(client):
    await client.set_problem_weights({key: int(key < 3) for key in range(len(client.problems))})


async def set_step_weight(client):
    await client.set_problem_weights({1: 1 + client.step / 10})


async def disable_problem(client):
    await client.set_problem_weights({0: 0})


@contextlib.asynccontextmanager
async def open_ranks(scenario, rank_count):
    token, path = secrets.randbits(63), scenario.get_host_directory(TRAINER_HOST)
    async with contextlib.AsyncExitStack() as stack:
        ranks = [Rank(index, rank_count, token) for index in range(rank_count)]
        clients = [await stack.enter_async_context(connect_learner(path)) for _ in ranks]
        await asyncio.gather(*(clients[r.index].open_session(build_state, r) for r in ranks))
        yield clients


async def train_step(client):
    batches = [batch async for batch in client.stream_batches()]
    await client.publish_version(build_state())
    return [sample.record for batch in batches for sample in batch.samples]


async def train_steps(clients, step_count):
    steps = [await asyncio.gather(*map(train_step, clients)) for _ in range(step_count)]
    return [record for step in steps for records in step for record in records]


async def run_two_ranks(scenario, is_control):
    async with open_ranks(scenario, 2) as clients:
        await asyncio.gather(*map(set_initial_weights, clients))
        await train_steps(clients, 2)
        await asyncio.gather(*map(disable_problem, clients))
    async with open_ranks(scenario, 2) as clients:
        for group in [clients] if is_control else [clients[:1], clients[1:]]:
            await asyncio.gather(*map(set_initial_weights, group))
            await asyncio.gather(*map(disable_problem, group))
        await train_steps(clients, 10)
        return await train_steps(clients, 4)


async def run_one_rank(scenario, is_control):
    calls = [set_initial_weights, set_step_weight][:: 1 if is_control else -1]
    async with open_ranks(scenario, 1) as clients:
        for call in calls:
            await call(clients[0])
        await train_steps(clients, 2)
        await disable_problem(clients[0])
        await train_steps(clients, 2)
    async with open_ranks(scenario, 1) as clients:
        for call in calls:
            await call(clients[0])
        await train_steps(clients, 10)
        return await train_steps(clients, 4)


def has_bug(scenario, is_control):
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    run_launches = run_one_rank if IS_NEW_CALL_FIRST else run_two_ranks
    records = asyncio.run(asyncio.wait_for(run_launches(scenario, is_control), 200))
    indexes = {record.problem_index for record in records}
    print(f"the last samples have problems {indexes}; expected no problem 0")
    return 0 in indexes


run_script(has_bug)
