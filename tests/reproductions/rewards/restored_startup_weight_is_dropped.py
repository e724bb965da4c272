"""A restarted trainer cannot return a weight to its startup value in its first step.

The first launch sets problem 0 to 0, and exits. The second sets it to 0, 1 and 0, but the last call
has no effect. With --control, the first launch makes no call.
"""

import asyncio

from repeated_weights_undo_later_call import train_step
from rewards_harness import IS_CONTROL, build_math_row, build_state, run_scenario, start_servers

from rollex import connect_learner


async def run_launches(config_path):
    """Return the problem indexes of the second launch's last six steps."""
    async with connect_learner(config_path) as client:
        await client.open_session(lambda: build_state(0))
        if not IS_CONTROL:
            await client.set_problem_weights({0: 0})
    async with connect_learner(config_path) as client:
        await client.open_session(lambda: build_state(0))
        for weight in (0, 1, 0):
            await client.set_problem_weights({0: weight})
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
