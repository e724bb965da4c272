"""A restarted trainer's new `set_problem_weights` makes a repeated one override a later call.

In step 2, the first launch sets problem 0 to 1 and then to 0, and exits without publishing. The
second launch sets problem 1, except with --control, and then repeats the first of these calls.
"""

import asyncio

from rewards_harness import IS_CONTROL, build_math_row, build_state, run_scenario, start_servers

from rollex import connect_learner


async def train_step(client):
    batches = [batch async for batch in client.stream_batches()]
    await client.publish_version(build_state(client.step + 1))
    return {sample.record.problem_index for batch in batches for sample in batch.samples}


async def run_launches(config_path):
    """Return the problem indexes of the second launch's last six steps."""
    async with connect_learner(config_path) as client:
        await client.open_session(lambda: build_state(0))
        for _ in range(2):
            await train_step(client)
        await client.set_problem_weights({0: 1})
        await client.set_problem_weights({0: 0})
    async with connect_learner(config_path) as client:
        await client.open_session(lambda: build_state(0))
        if not IS_CONTROL:
            await client.set_problem_weights({1: 1})
        await client.set_problem_weights({0: 1})
        indexes = [await train_step(client) for _ in range(16)]
    return set().union(*indexes[-6:])


def check_scenario(cluster):
    start_servers(cluster, "math", [build_math_row(n, f"#### {n}") for n in ("18", "19", "20")])
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    indexes = asyncio.run(asyncio.wait_for(run_launches(cluster.directory / "operator.toml"), 200))
    print(f"the second launch trains on problems {indexes}; expected {{1, 2}}")
    return indexes != {1, 2}


if __name__ == "__main__":
    run_scenario(check_scenario)
