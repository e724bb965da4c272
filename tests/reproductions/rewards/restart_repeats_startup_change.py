"""A trainer calls `change_task` without `from_version` at each start, and undoes a later change.

With `--weights`, it calls `set_problem_weights` at each start instead. With `--evicted`, it names
`from_version`, and also schedules `max_tokens` in each of 260 steps. With `--control`, the trainer
is not restarted.
"""

import asyncio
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

from rollex import connect_learner

USES_WEIGHTS, IS_EVICTED = "--weights" in sys.argv, "--evicted" in sys.argv
RESTART_VERSION = 262 if IS_EVICTED else 14
FROM_VERSION = RESTART_VERSION + 3
TRAINER_TEMPERATURE, OPERATOR_TEMPERATURE = 0.8, 0.5


async def run_trainer():
    """Train up to the version in the file `max_version`."""
    async with connect_learner("operator.toml") as client:
        await client.open_session(lambda: build_state(0))
        if USES_WEIGHTS:
            await client.set_problem_weights({0: 5, 1: 1})
        elif IS_EVICTED:
            await client.change_task(from_version=FROM_VERSION, temperature=TRAINER_TEMPERATURE)
        else:
            await client.change_task(temperature=TRAINER_TEMPERATURE)
        while True:
            print("version", client.step, flush=True)
            while client.step >= int(await asyncio.to_thread(Path("max_version").read_text) or 0):
                await asyncio.sleep(0.1)
            if USES_WEIGHTS and client.step == 2:
                await client.set_problem_weights({0: 0})
            if IS_EVICTED:
                await client.change_task(from_version=client.step + 1, max_tokens=500 + client.step)
            async for batch in client.stream_batches():
                for record in (sample.record for sample in batch.samples):
                    print("sample", record.problem_index, record.sampling.temperature, flush=True)
            await client.publish_version(build_state(client.step + 1))


def check_scenario(cluster):
    def train_until(version):
        (cluster.directory / "max_version").write_text(str(version))
        worker_harness.wait_until(
            lambda: cluster.get_published_version() == version, "a version", timeout_s=300
        )

    command = [sys.executable, Path(__file__).absolute(), "--trainer", *sys.argv[1:]]
    start_servers(cluster, "math", [build_math_row(n, f"#### {n}") for n in ("18", "19")])
    cluster.start_worker("worker", "--invite", cluster.create_invite())
    cluster.start_process("trainer", command)
    train_until(2)
    flags = ["--from-version", FROM_VERSION] if IS_EVICTED else []
    cluster.run_command("run", "change", f"temperature={OPERATOR_TEMPERATURE}", *flags)
    train_until(RESTART_VERSION)
    if not IS_CONTROL:
        cluster.kill_process("trainer")
        cluster.start_process("trainer", command)
    train_until(RESTART_VERSION + 14)
    lines = cluster.read_log("trainer").splitlines()
    samples = [line.split()[1:] for line in lines if line.startswith("sample ")][-24:]
    indexes = {int(index) for index, _ in samples}
    temperatures = {float(temperature) for _, temperature in samples}
    print(f"the last samples have problems {indexes} and temperatures {temperatures}")
    return indexes != {1} if USES_WEIGHTS else temperatures != {OPERATOR_TEMPERATURE}


if __name__ == "__main__":
    if "--trainer" in sys.argv:
        asyncio.run(run_trainer())
    else:
        run_scenario(check_scenario)
