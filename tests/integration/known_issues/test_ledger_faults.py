"""Disks that fail or hang, slow links, and nodes that are cut off or slow to answer."""

import contextlib

from rollex.ledger.replica.reconciler import run_reconciler
from tests.support.exchange import Harness
from tests.support.known_issues import is_true_within, mark_known_issue
from tests.support.replicas import Ledger
from tests.support.stores import NODE_INDEXES
from tests.support.volunteers import MemoryLedger
from tests.support.waiting import wait_until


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


@mark_known_issue(
    "only the leader reaches the root, and no transfer follows", is_deterministic=False
)
async def test_cell_follows_the_root_while_only_its_leader_is_cut_off(tmp_path):
    root, cell = Harness(), Ledger(tmp_path)
    links = [MemoryLedger() for _ in NODE_INDEXES]
    for link in links:
        link.exchange = root.exchange
    cell._lead = lambda index: run_reconciler(links[index], cell.client, 1, ["https://1"])

    def get_reported_version():
        remote_cell = root.root.remote_cells.get(1)
        return remote_cell and remote_cell.report.version

    async with run_ledger(cell):
        await wait_until(lambda: get_reported_version() == 0)
        leader_index, *_ = await cell.list_nodes()
        links[leader_index].has_quorum.clear()
        root.publish()
        assert await is_true_within(lambda: get_reported_version() == 1, 8)
