"""SIGKILL of a correct program's process on the verifier, as by the OOM killer, gives it reward 0.

With --control, the signal goes to the sandbox's other process, which runs the tests.
"""

import asyncio
import time
from collections import Counter
from contextlib import suppress

import psutil
from rewards_harness import IS_CONTROL, TIMEOUT_S, build_state, run_scenario, start_servers
from wrong_python_rewards import build_row, format_block

from rollex import connect_learner

KILL_COUNT = 5
PROGRAM = "import time\ndef add(a, b):\n    time.sleep(0.3)\n    return a + b\n"


def is_sandbox_process(process):
    return process.name() != "bwrap" and "/harness.py" in process.cmdline()


def kill_programs(verifier):
    kill_count, deadline = 0, time.monotonic() + TIMEOUT_S
    while kill_count < KILL_COUNT and time.monotonic() < deadline:
        time.sleep(0.7)
        with suppress(psutil.Error):
            for process in verifier.children(recursive=True):
                if is_sandbox_process(process) and is_sandbox_process(process.parent()):
                    (process.parent() if IS_CONTROL else process).kill()
                    kill_count += 1
                    time.sleep(2)


async def count_rewards(cluster):
    reward_counts = Counter()
    async with connect_learner(cluster.directory / "operator.toml") as client:

        async def train_step():
            async for batch in client.stream_batches():
                reward_counts.update(each.record.reward for each in batch.samples)
            await client.publish_version(build_state(client.step + 1))

        await client.open_session(lambda: build_state(0))
        await train_step()
        verifier = psutil.Process(cluster.processes["verifier-0"].pid)
        kill_task = asyncio.create_task(asyncio.to_thread(kill_programs, verifier))
        while not kill_task.done():
            await train_step()
        await kill_task
        for _ in range(2):
            await train_step()
    return reward_counts


def check_scenario(cluster):
    rows = [
        build_row("mbpp", f"assert add({i}, 2) == {i + 2}", format_block(f"{PROGRAM}# {i}\n"))
        for i in range(4)
    ]
    start_servers(cluster, "python", rows)
    cluster.start_worker("worker", "--invite", cluster.create_invite(), "--dedicated")
    reward_counts = asyncio.run(asyncio.wait_for(count_rewards(cluster), TIMEOUT_S))
    print(f"after {KILL_COUNT} kills, the trainer has got {dict(reward_counts)}; expected only 1.0")
    return set(reward_counts) != {1.0}


if __name__ == "__main__":
    run_scenario(check_scenario)
