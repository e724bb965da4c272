"""A restarted trainer's `set_problem_weights` has no effect, although no launch made that call.

The first launch sets three weights at startup, and later sets problem 0 to 0. The second launch
sets only problem 0 back. With --control, it does so in its second step.

With --ranks, each of 17 ranks repeats the first launch's startup call, which undoes the later
change. The control has 16 ranks.
"""

import asyncio
import contextlib
import secrets
import sys

from rewards_harness import IS_CONTROL, build_math_row, build_state, run_scenario, start_servers

from rollex import Rank, connect_learner

HAS_RANKS = "--ranks" in sys.argv
RANK_COUNT = 17 - IS_CONTROL if HAS_RANKS else 1
OVERRIDES = {"run.min_batch_samples": 2 * RANK_COUNT + 6, "run.max_batch_samples": 16 * RANK_COUNT}
INITIAL_WEIGHTS = {0: 1, 1: 1, 2: 1}


async def train_step(client, weights):
    if weights:
        await client.set_problem_weights(weights)
    batches = [batch async for batch in client.stream_batches()]
    await client.publish_version(build_state(client.step + 1))
    return {sample.record.problem_index for batch in batches for sample in batch.samples}


async def run_launch(config_path, weights_by_step, step_count):
    """Return the problem indexes of the last six steps. Steps count from the launch's first."""
    token, indexes = secrets.randbits(63), []
    async with contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(connect_learner(config_path, OVERRIDES))
            for _ in range(RANK_COUNT)
        ]
        await asyncio.gather(
            *(
                client.open_session(lambda: build_state(0), Rank(index, RANK_COUNT, token))
                for index, client in enumerate(clients)
            )
        )
        for step in range(step_count):
            steps = (train_step(client, weights_by_step.get(step)) for client in clients)
            indexes.append(set().union(*await asyncio.gather(*steps)))
    return set().union(*indexes[-6:])


async def run_launches(config_path):
    print("first launch:", await run_launch(config_path, {0: INITIAL_WEIGHTS, 2: {0: 0}}, 16))
    calls = {0: INITIAL_WEIGHTS} if HAS_RANKS else {int(IS_CONTROL): {0: 1}}
    return await run_launch(config_path, calls, 16)


def check_scenario(cluster):
    start_servers(cluster, "math", [build_math_row(n, f"#### {n}") for n in ("18", "19", "20")])
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    indexes = asyncio.run(asyncio.wait_for(run_launches(cluster.directory / "operator.toml"), 200))
    expected = {1, 2} if HAS_RANKS else {0, 1, 2}
    print(f"the second launch trains on problems {indexes}; expected {expected}")
    return indexes != expected


if __name__ == "__main__":
    run_scenario(check_scenario)
