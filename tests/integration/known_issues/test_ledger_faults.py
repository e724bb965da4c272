"""Disks that fail or hang, slow links, and nodes that are cut off or slow to answer."""

import contextlib

from tests.support.stores import NODE_INDEXES


@contextlib.asynccontextmanager
async def run_ledger(ledger):
    ledger.start(*NODE_INDEXES)
    try:
        yield ledger
    finally:
        for disk in ledger.disks:
            disk.failing_operation = None
            disk.is_running.set()
        await ledger.client.close()
        await ledger.stop(*list(ledger.tasks))
        ledger.ports.close()
