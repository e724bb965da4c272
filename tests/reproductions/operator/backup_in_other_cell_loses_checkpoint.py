"""After the restore of an older backup, the trainer may delete the newest backup's checkpoint.

Both backups are taken on a ledger machine of cell 1, which also restores that cell. With --control
they are taken on the machine that restores cell 0.
"""

import json

from deployment import TRAINER_HOST
from scenario import run_script

TRAINER_SOURCE = """
import asyncio, json, struct, sys
from rollex import ExternalCheckpoint, TrainerState, connect_learner

def build_state(version):
    header = json.dumps({"data": {"dtype": "U8", "shape": [32], "data_offsets": [0, 32]}})
    data = version.to_bytes(32)
    weights = struct.pack("<Q", 72) + header.ljust(72).encode() + data
    return TrainerState(weights, ExternalCheckpoint(f"checkpoint-{version}", data))

async def run_training():
    async with connect_learner(sys.argv[1]) as client:
        await client.open_session(lambda: build_state(0))
        while client.step < int(sys.argv[2]):
            async for _ in client.stream_batches():
                pass
            await client.publish_version(build_state(client.step + 1))
        print(json.dumps(sorted(await client.list_needed_checkpoints())))

asyncio.run(run_training())
"""


def has_bug(scenario, is_control):
    def list_needed_uris(until_version):
        arguments = TRAINER_SOURCE, scenario.get_host_directory(TRAINER_HOST), until_version
        return json.loads(scenario.run_program([scenario.python, "-c", *arguments]).stdout)

    scenario.start_servers()
    scenario.start_worker("worker", scenario.create_invite())
    host = scenario.ledger_hosts[0 if is_control else 3]
    for name, version in (("older", 1), ("newer", 3)):
        list_needed_uris(version)
        (scenario.directory / name).mkdir()
        scenario.run_command("backup", "create", f"{name}/backup.tar", host=host)
    print("needed before the restore:", list_needed_uris(4))
    scenario.restore_backup("older/backup.tar")
    scenario.start_servers()
    print("needed after the restore: ", uris := list_needed_uris(0))
    return "checkpoint-3" not in uris


run_script(has_bug, cell_count=2)
