"""A backup's pins count against `disk_limit_mb`, so a version without a checkpoint is refused.

The trainer stores a 42 MB checkpoint with every fifth version, which fits in the limit. strace
delays each fsync of the backup command. With --control, no backup is taken.
"""

import json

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
        while client.step < 30:
            async for _ in client.stream_batches():
                pass
            await asyncio.sleep(0.5)
            await client.publish_version(build_state(client.step + 1))

asyncio.run(run_training())
"""


def has_bug(scenario, is_control):
    def read_version():
        return json.loads(scenario.run_command("status", "--json").stdout).get("version") or 0

    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    command = [scenario.python, "-c", TRAINER_SOURCE, scenario.get_host_directory(TRAINER_HOST)]
    scenario.spawn_process("trainer", command)
    wait_until(lambda: read_version() >= 6, "version 6")
    if not is_control:
        (scenario.directory / "backup").mkdir()
        command = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "--trace=fsync,fdatasync"]
        command += ["--inject=fsync,fdatasync:delay_enter=50000"]
        command += [scenario.rollex, "backup", "create", "backup"]
        command += ["--config", scenario.get_host_directory(scenario.ledger_hosts[0])]
        scenario.spawn_process("backup", command)
    exit_code = scenario.processes["trainer"].wait(180)
    print((scenario.directory / "trainer.log").read_text().splitlines()[-1:])
    return exit_code != 0


run_script(has_bug, {"run.retention.disk_limit_mb": 100})
