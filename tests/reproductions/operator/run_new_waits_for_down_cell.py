"""`run new --from-version` waits 5 s for a cell that is down, and training deletes that checkpoint.

The trainer publishes a checkpoint 4 s after the command starts. With --control, cell 1 is up.
"""

import time

from deployment import TRAINER_HOST, ScenarioError, wait_until
from scenario import run_script

PUBLICATION_DELAY_S = 4
TRAINER_SOURCE = """
import asyncio, json, os, struct, sys
from rollex import TrainerState, connect_learner

def build_state():
    header = json.dumps({"data": {"dtype": "U8", "shape": [32], "data_offsets": [0, 32]}})
    return TrainerState(struct.pack("<Q", 72) + header.ljust(72).encode() + os.urandom(32), b"1")

async def run_training():
    async with connect_learner(sys.argv[1]) as client:
        await client.open_session(build_state)
        await client.publish_version(build_state())
        while not os.path.exists("continue"):
            await asyncio.sleep(0.02)
        await client.publish_version(build_state())

asyncio.run(run_training())
"""


def has_bug(scenario, is_control):
    scenario.start_ledger_nodes()
    command = [scenario.python, "-c", TRAINER_SOURCE, scenario.get_host_directory(TRAINER_HOST)]
    scenario.spawn_process("trainer", command)
    wait_until(lambda: scenario.read_json("status").get("version") == 1, "version 1")
    if not is_control:
        scenario.kill_processes("ledger-3", "ledger-4", "ledger-5")
    flags = ["--yes", "--from-version=1", "--config", scenario.fleet_directory]
    scenario.spawn_process("command", [scenario.rollex, "run", "new", *flags])
    time.sleep(PUBLICATION_DELAY_S)
    (scenario.directory / "continue").touch()
    exit_code = scenario.processes["command"].wait(60)
    print(output := (scenario.directory / "command.log").read_text())
    if "has no kept checkpoint" in output:
        raise ScenarioError("the command started after the publication")
    return exit_code != 0


run_script(has_bug, cell_count=2)
