"""The pins of a backup that began between two runs make the next run demand a checkpoint.

The trainer stores a 42 MB checkpoint with every fifth version, which fits in the limit. The backup
is paused once it has opened its output. With --control it ends before the next run starts.
"""

import signal

from deployment import TRAINER_HOST, wait_until
from scenario import run_script

TRAINER_SOURCE = """
import asyncio, json, os, struct, sys
from rollex import TrainerState, connect_learner

def build_state(version):
    header = json.dumps({"data": {"dtype": "U8", "shape": [32], "data_offsets": [0, 32]}})
    weights = struct.pack("<Q", 72) + header.ljust(72).encode() + version.to_bytes(32)
    return TrainerState(weights, None if version % 5 else os.urandom(42 * 10**6))

async def run_training():
    async with connect_learner(sys.argv[1]) as client:
        await client.open_session(lambda: build_state(0))
        while client.step < int(sys.argv[2]):
            async for _ in client.stream_batches():
                pass
            await client.publish_version(build_state(client.step + 1))

asyncio.run(run_training())
"""


def has_bug(scenario, is_control):
    command = [scenario.python, "-c", TRAINER_SOURCE, scenario.get_host_directory(TRAINER_HOST)]
    scenario.start_ledger_nodes()
    scenario.run_program([*command, 0])
    scenario.run_command("run", "new", "--yes")
    (output_directory := scenario.directory / "backup").mkdir()
    flags = ["--config", scenario.get_host_directory(scenario.ledger_hosts[0])]
    scenario.spawn_process("backup", [scenario.rollex, "backup", "create", "backup", *flags])
    if is_control:
        scenario.processes["backup"].wait(60)
    else:
        wait_until((output_directory / "private").exists, "the output", interval_s=0.001)
        scenario.signal_processes(["backup"], signal.SIGSTOP)
    scenario.start_gateways_and_verifiers()
    scenario.start_worker("worker", scenario.create_invite())
    result = scenario.run_program([*command, 7], is_checked=False)
    print(f"exit code {result.returncode}:", *result.stderr.splitlines()[-1:])
    return result.returncode != 0


run_script(has_bug, {"run.retention.disk_limit_mb": 100})
