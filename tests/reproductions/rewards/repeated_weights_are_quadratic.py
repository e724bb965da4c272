"""A restart's repeat of a large `set_problem_weights` takes time quadratic in the number of keys.

Each rank sets every problem's weight at startup. The first launch exits in its first step, or with
--control after it has published a version.
"""

import asyncio
import contextlib
import os
import time

from rewards_harness import IS_CONTROL, build_state, run_scenario, worker_harness

from rollex import Rank, connect_learner

PROBLEM_COUNT = int(os.environ.get("PROBLEM_COUNT", "300000"))
RANK_COUNT = int(os.environ.get("RANK_COUNT", "4"))
MAX_SLOWDOWN = 2


async def train_step(client):
    async for _ in client.stream_batches():
        pass
    await client.publish_version(build_state(client.step + 1))


async def measure_launch(config_path, token, step_count):
    """Return the seconds that the startup calls of all ranks take."""
    weights = {index: 1 + index % 3 for index in range(PROBLEM_COUNT)}
    async with contextlib.AsyncExitStack() as stack:
        clients = [
            await stack.enter_async_context(connect_learner(config_path)) for _ in range(RANK_COUNT)
        ]
        await asyncio.gather(
            *(
                client.open_session(lambda: build_state(0), Rank(index, RANK_COUNT, token))
                for index, client in enumerate(clients)
            )
        )
        started_at = time.monotonic()
        await asyncio.gather(*(client.set_problem_weights(weights) for client in clients))
        elapsed_s = time.monotonic() - started_at
        print(f"launch {token}: set_problem_weights took {elapsed_s:.1f} s", flush=True)
        for _ in range(step_count):
            await asyncio.gather(*map(train_step, clients))
    return elapsed_s


def check_scenario(cluster):
    environment = {"name": "synthetic", "options": {"problem_count": PROBLEM_COUNT}}
    cluster.start_servers(worker_harness.SYNTHETIC_RUN_SETTINGS | {"run.environment": environment})
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    config_path = cluster.directory / "operator.toml"
    first_s = asyncio.run(measure_launch(config_path, 1, int(IS_CONTROL)))
    return asyncio.run(measure_launch(config_path, 2, 0)) > MAX_SLOWDOWN * first_s


if __name__ == "__main__":
    run_scenario(check_scenario)
