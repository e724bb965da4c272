"""A trainer schedules a change when it starts, and its restart undoes the operator's revision.

With `--control`, the trainer is not restarted.
"""

import asyncio
import sys
from pathlib import Path

from rewards_harness import (
    IS_CONTROL,
    HarnessError,
    build_math_row,
    build_state,
    run_scenario,
    start_servers,
    worker_harness,
)

from rollex import connect_learner

FROM_VERSION = 8
TRAINER_TEMPERATURE, OPERATOR_TEMPERATURE = 0.8, 0.5


async def run_trainer():
    """Train up to the version in the file `max_version`."""
    async with connect_learner("operator.toml") as client:
        await client.open_session(lambda: build_state(0))
        await client.change_task(from_version=FROM_VERSION, temperature=TRAINER_TEMPERATURE)
        while True:
            print("version", client.step, flush=True)
            while client.step >= int(await asyncio.to_thread(Path("max_version").read_text) or 0):
                await asyncio.sleep(0.1)
            async for batch in client.stream_batches():
                print("temperature", batch.samples[-1].record.sampling.temperature, flush=True)
            await client.publish_version(build_state(client.step + 1))


def check_scenario(cluster):
    def train_until(version):
        (cluster.directory / "max_version").write_text(str(version))
        worker_harness.wait_until(lambda: cluster.get_published_version() == version, "a version")

    command = [sys.executable, Path(__file__).absolute(), "--trainer"]
    start_servers(cluster, "math", [build_math_row("18", "#### 18")])
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    cluster.start_process("trainer", command)
    train_until(2)
    cluster.run_command(
        "run", "change", f"temperature={OPERATOR_TEMPERATURE}", "--from-version", FROM_VERSION
    )
    train_until(4)
    if not IS_CONTROL:
        cluster.kill_process("trainer")
        cluster.start_process("trainer", command)
    train_until(FROM_VERSION + 10)
    temperature = float(cluster.read_log("trainer").rpartition("temperature")[2].split()[0])
    print(f"the last sample's temperature is {temperature}; expected {OPERATOR_TEMPERATURE}")
    if temperature not in (TRAINER_TEMPERATURE, OPERATOR_TEMPERATURE):
        raise HarnessError("neither change took effect")
    return temperature == TRAINER_TEMPERATURE


if __name__ == "__main__":
    if "--trainer" in sys.argv:
        asyncio.run(run_trainer())
    else:
        run_scenario(check_scenario)
