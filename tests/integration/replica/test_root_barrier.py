"""A cell of three real replicas, each with its own link to an in-memory root."""

import asyncio

import pytest

from rollex.ledger.replica.reconciler import run_reconciler
from rollex.ledger.replica.root_barrier import RootBarrier
from rollex.protocol.commands import EndRun, TakeChecks
from rollex.protocol.queries import GetPosition, GetStatus, ReadSamples
from tests.support.exchange import Harness
from tests.support.replicas import TIMEOUT_S, Ledger
from tests.support.scenario import poll_until
from tests.support.stores import NODE_INDEXES
from tests.support.volunteers import MemoryLedger


class RemoteCell(Ledger):
    def __init__(self, directory):
        super().__init__(directory)
        self.root = Harness()
        self.links = [MemoryLedger() for _ in NODE_INDEXES]
        for link in self.links:
            link.exchange = self.root.exchange
        self.root_barriers = [RootBarrier(link, 1) for link in self.links]

    async def _lead(self, index):
        await run_reconciler(self.links[index], self.client, 1, ["https://1"])

    async def query_after_barrier(self, query):
        await self.client.query(ReadSamples([1]), timeout_s=TIMEOUT_S)
        return await self.client.query(query)


@pytest.fixture
async def cell(tmp_path):
    cell = RemoteCell(tmp_path)
    cell.start(*NODE_INDEXES)
    assert (await cell.query_after_barrier(GetStatus())).version == 0
    yield cell
    await cell.stop(*NODE_INDEXES)
    await cell.client.close()
    cell.ports.close()


async def test_cell_follows_the_root_while_only_its_leader_is_cut_off(cell):
    leader_index, *_ = await cell.list_nodes()
    cell.links[leader_index].has_quorum.clear()
    cell.root.publish()
    async with asyncio.timeout(8):
        assert (await cell.query_after_barrier(GetStatus())).version == 1
    await cell.wait_for_status(leader_index, lambda status: status.is_root_silent)


async def test_cut_off_cell_pauses_ledger_time_and_ends_the_run_before_it_answers(cell):
    for link in cell.links:
        link.has_quorum.clear()
    cell.root.apply(EndRun(cell.root.state.run_id, None))
    reading = asyncio.create_task(cell.query_after_barrier(GetPosition()))
    for index in NODE_INDEXES:
        await cell.wait_for_status(index, lambda status: status.is_root_silent)
    elapsed_times_ms = []
    for _ in range(2):
        await asyncio.sleep(0.3)
        await cell.write_invites(1)
        elapsed_times_ms.append((await cell.client.query(GetStatus())).time_ms)
    assert elapsed_times_ms[0] == elapsed_times_ms[1]
    assert not reading.done()
    for link in cell.links:
        link.has_quorum.set()
    assert (await reading).run_id == b""


async def test_verifier_times_out_while_ledger_time_is_paused(cell):
    for link in cell.links:
        link.has_quorum.clear()
    for index in NODE_INDEXES:
        await cell.wait_for_status(index, lambda status: status.is_root_silent)
    await cell.client.submit(TakeChecks("host", 1, 0, 1, 1, 1), timeout_s=TIMEOUT_S)

    async def has_timed_out():
        status = await cell.client.query(GetStatus())
        return status.voters and not status.verifier_count

    await poll_until(has_timed_out, TIMEOUT_S)
