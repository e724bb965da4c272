"""The second rank of a restarted trainer repeats a startup call, and undoes a later change.

Each rank starts with a constant call, and then a call that depends on the step and shares one key
with it. With --weights, they are calls of `set_problem_weights`. With --resized, one rank sets
initial weights and then a weight of 0 in one step, and two ranks repeat the initial weights.
With --control, the second launch has one rank.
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

IS_RESIZED = "--resized" in sys.argv
USES_WEIGHTS = IS_RESIZED or "--weights" in sys.argv


def build_state():
    header = json.dumps({"data": {"dtype": "U8", "shape": [32], "data_offsets": [0, 32]}})
    return TrainerState(struct.pack("<Q", 72) + header.ljust(72).encode() + os.urandom(32), b"1")


async def make_startup_calls(client):
    if not USES_WEIGHTS:
        await client.change_task(temperature=0.8, max_tokens=500)
        await client.change_task(max_tokens=600 + client.step)
        return
    await client.set_problem_weights({key: int(key < 3) for key in range(len(client.problems))})
    if not IS_RESIZED:
        await client.set_problem_weights({1: 1 + client.step / 10})


@contextlib.asynccontextmanager
async def open_ranks(scenario, rank_count):
    token, path = secrets.randbits(63), scenario.get_host_directory(TRAINER_HOST)
    async with contextlib.AsyncExitStack() as stack:
        ranks = [Rank(index, rank_count, token) for index in range(rank_count)]
        clients = [await stack.enter_async_context(connect_learner(path)) for _ in ranks]
        await asyncio.gather(*(clients[r.index].open_session(build_state, r) for r in ranks))
        for client in clients:
            await make_startup_calls(client)
        yield clients


async def train_step(client):
    batches = [batch async for batch in client.stream_batches()]
    await client.publish_version(build_state())
    return [sample.record for batch in batches for sample in batch.samples]


async def train_steps(clients, step_count):
    steps = [await asyncio.gather(*map(train_step, clients)) for _ in range(step_count)]
    return [record for step in steps for records in step for record in records]


async def run_launches(scenario, is_control):
    """Return the records of the second launch's last four steps."""
    async with open_ranks(scenario, 1 if IS_RESIZED else 2) as clients:
        await train_steps(clients, 0 if IS_RESIZED else 2)
        if USES_WEIGHTS:
            await clients[0].set_problem_weights({0: 0})
        else:
            scenario.run_command("run", "change", "temperature=0.5")
        await train_steps(clients, 0 if IS_RESIZED else 2)
    async with open_ranks(scenario, 1 if is_control else 2) as clients:
        await train_steps(clients, 10)
        return await train_steps(clients, 4)


def has_bug(scenario, is_control):
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    records = asyncio.run(asyncio.wait_for(run_launches(scenario, is_control), 200))
    if USES_WEIGHTS:
        indexes = {record.problem_index for record in records}
        print(f"the last samples have problems {indexes}; expected no problem 0")
        return 0 in indexes
    temperatures = {record.sampling.temperature for record in records}
    print(f"the last samples have temperatures {temperatures}; expected 0.5")
    return temperatures != {0.5}


run_script(has_bug)
