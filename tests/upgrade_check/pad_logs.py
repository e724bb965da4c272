"""Makes every replica of an earlier release take a snapshot, with commands that change nothing.

The argument is the operator's directory.
"""

import asyncio
import sys
from pathlib import Path

from rollex.cluster.clients import open_clients
from rollex.cluster.config.schema import load_config
from rollex.protocol.commands import ResumeInvites

# Together they exceed the 32 MiB of log at which a snapshot is due.
COMMAND_COUNT = 520
UNKNOWN_INVITE_IDS = [bytes(32)] * 2048


async def pad_logs():
    async with open_clients(load_config(Path(sys.argv[1]))) as clients:
        for _ in range(COMMAND_COUNT):
            command = ResumeInvites(UNKNOWN_INVITE_IDS)
            await asyncio.gather(*(cell.ledger.submit(command) for cell in clients.cells))


if __name__ == "__main__":
    asyncio.run(pad_logs())
