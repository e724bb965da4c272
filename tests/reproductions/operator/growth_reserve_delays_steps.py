"""The reserve for the growth of checkpoint 0 delays each step of a trainer that counts samples.

The trainer takes `max_batch_samples` a step, and adds a checkpoint of 33 MB to every 50th version
and whenever `is_checkpoint_due()`. The limit is 300 MB. With --control, checkpoints have 20 MB.
"""

from deployment import TRAINER_HOST
from scenario import run_script

MAX_STEP_S = 30
TRAINER_SOURCE = """
import asyncio, json, os, struct, sys, time
from rollex import TrainerState, connect_learner

def build_state(has_checkpoint):
    header = json.dumps({"data": {"dtype": "U8", "shape": [32], "data_offsets": [0, 32]}})
    weights = struct.pack("<Q", 96) + header.ljust(96).encode() + os.urandom(32)
    return TrainerState(weights, os.urandom(int(sys.argv[2]) * 10**6) if has_checkpoint else None)

async def run_training():
    async with connect_learner(sys.argv[1]) as client:
        await client.open_session(lambda: build_state(True))
        while client.step < 2:
            sample_count, started_at = 0, time.monotonic()
            while sample_count < 128:
                claim = await client.claim_samples(128 - sample_count, min_count=4, wait_s=5)
                sample_count += len((await client.seal_batch(claim)).samples)
            is_due = await client.is_checkpoint_due()
            print(round(time.monotonic() - started_at, 1), "s; is_checkpoint_due:", is_due)
            await client.publish_version(build_state(is_due or client.step % 50 == 49))

asyncio.run(run_training())
"""


def has_bug(scenario, is_control):
    command = [scenario.python, "-c", TRAINER_SOURCE, scenario.get_host_directory(TRAINER_HOST)]
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    scenario.spawn_process("trainer", [*command, 20 if is_control else 33])
    scenario.processes["trainer"].wait(400)
    scenario.wait_for_trainer()
    lines = (scenario.directory / "trainer.log").read_text().splitlines()
    print(*lines, sep="\n")
    return float(lines[-1].split()[0]) > MAX_STEP_S


run_script(has_bug, {"run.retention.disk_limit_mb": 300, "run.max_batch_samples": 128})
