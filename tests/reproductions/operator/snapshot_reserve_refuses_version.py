"""The space reserved for a snapshot makes the ledger demand a checkpoint that frees nothing.

The trainer has 30 MB of weights, and a checkpoint of 32 bytes with every fifth version. The limit
is 100 MB. With --control, weights have 10 MB.
"""

from deployment import TRAINER_HOST
from scenario import run_script

TRAINER_SOURCE = """
import asyncio, json, os, struct, sys
from rollex import TrainerState, connect_learner

data = bytearray(os.urandom(size := int(sys.argv[2]) * 10**6))

def build_state(version):
    header = json.dumps({"data": {"dtype": "U8", "shape": [size], "data_offsets": [0, size]}})
    data[::16384] = os.urandom(len(data[::16384]))
    weights = struct.pack("<Q", 96) + header.ljust(96).encode() + data
    return TrainerState(weights, None if version % 5 else os.urandom(32))

async def run_training():
    async with connect_learner(sys.argv[1]) as client:
        await client.open_session(lambda: build_state(0))
        while client.step < 40:
            async for _ in client.stream_batches():
                pass
            await client.publish_version(build_state(client.step + 1))

asyncio.run(run_training())
"""


def has_bug(scenario, is_control):
    command = [scenario.python, "-c", TRAINER_SOURCE, scenario.get_host_directory(TRAINER_HOST)]
    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    result = scenario.run_program([*command, 10 if is_control else 30], is_checked=False)
    print(f"exit code {result.returncode}:", *result.stderr.splitlines()[-1:])
    return result.returncode != 0


run_script(has_bug, {"run.retention.disk_limit_mb": 100})
