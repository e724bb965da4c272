"""A trainer that stores its checkpoints itself, and deletes them as training.md says.

The arguments are the configuration's path and the last version to publish. It prints the
needed checkpoints at the end.
"""

import asyncio
import json
import os
import struct
import sys
from pathlib import Path

from rollex import ExternalCheckpoint, TrainerState, connect_learner


def build_state(version):
    header = json.dumps({"value": {"dtype": "U8", "shape": [32], "data_offsets": [0, 32]}})
    value, path = os.urandom(32), Path(f"checkpoint-{version}-{os.getpid()}")
    path.write_bytes(value)
    weights = struct.pack("<Q", 72) + header.ljust(72).encode() + value
    return TrainerState(weights, ExternalCheckpoint(str(path), value))


async def run_training():
    async with connect_learner(sys.argv[1]) as client:
        checkpoint = (await client.open_session(lambda: build_state(0))).checkpoint
        Path(checkpoint.uri).read_bytes()
        needed_uris = await client.list_needed_checkpoints()
        while client.step < int(sys.argv[2]):
            await client.publish_version(build_state(client.step + 1))
            previous_uris, needed_uris = needed_uris, await client.list_needed_checkpoints()
            for uri in previous_uris - needed_uris:
                Path(uri).unlink(missing_ok=True)
        print(*needed_uris)


asyncio.run(run_training())
