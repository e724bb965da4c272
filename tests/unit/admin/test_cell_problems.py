"""The problem that status gives for a cell whose own nodes are healthy."""

import contextlib
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from rollex.admin.status import get_cluster_status
from rollex.learner.cells import MultiCellSupply
from rollex.ledger.client.cells import CellClients
from rollex.protocol import commands
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import CountReadySamples, ListCurrentCells, ListUnreachableCells
from tests.support.exchange import create_publication, create_upload
from tests.support.volunteers import MemoryLedger
from tests.support.waiting import wait_until
from tests.unit.admin.test_stalls import create_node_status
from tests.unit.exchange.test_lost_cell_data import (
    CellsWithRemoteWorker,
    copy_exchange,
    create_clients,
)


async def read_status(cells):
    clients = create_clients(cells)
    for cell in clients.cells:
        cell.ledger.get_node_statuses = AsyncMock(return_value=[create_node_status()] * 3)
        cell.ledger.get_refusals = dict
    for harness in (cells, cells.remote_harness):
        harness.take_checks(rescore_count=0)
    return await get_cluster_status(clients)


async def test_cut_off_cell_is_named_although_no_version_has_passed_it():
    cells = CellsWithRemoteWorker()
    cells.volunteer.submit_samples(2)
    cells.remote_harness.verify_all()
    assert (await read_status(cells)).find_cell_problems() == {}
    cells.advance_time(600)

    status = await read_status(cells)
    assert "does not report to cell 0" in status.find_cell_problems()[1]
    assert "cell 1" in status.stall_cause
    assert "does not publish" not in status.stall_cause
    cells.reconcile_cell()
    assert (await read_status(cells)).find_cell_problems() == {}


async def test_cell_that_the_learner_cannot_reach_is_named():
    cells, root, remote = CellsWithRemoteWorker(), MemoryLedger(), MemoryLedger()
    root.exchange, remote.exchange = cells.exchange, cells.remote
    remote.has_quorum.clear()
    clients = [CellClients(ledger, Mock()) for ledger in (root, remote)]
    with contextlib.closing(MultiCellSupply(clients, Mock(), cells.epoch, 0)) as supply:
        await supply.count_ready_samples(CountReadySamples(cells.epoch, 0), 0)
        await wait_until(lambda: cells.exchange.query(ListUnreachableCells()))
    assert "the learner gets no answer" in (await read_status(cells)).find_cell_problems()[1]
    cells.advance_time(5)
    cells.reconcile_cell()
    assert (await read_status(cells)).find_cell_problems() == {}


async def test_slow_cell_is_named_between_the_learners_attempts():
    cells = CellsWithRemoteWorker()
    cells.volunteer.submit_samples(2)
    cells.remote_harness.verify_all()
    cells.apply(commands.ReportUnreachableCell(cells.epoch, 1))
    cells.advance_time(20)
    cells.reconcile_cell()
    assert "leaves out its samples" in (await read_status(cells)).find_cell_problems()[1]
    remote = cells.remote_harness
    request = remote.create_seal_request(remote.claim_samples(1)[0])
    remote.apply(commands.PrepareBatch(request))
    cells.apply(commands.CommitBatch(CommittedBatch(request.batch_id, (1,), 1)))
    cells.reconcile_cell()
    assert (await read_status(cells)).find_cell_problems() == {}


def lose_root_versions(cells):
    """Cell 1 gets two more sessions and version 2, and the root returns to version 0."""
    old_root, old_epoch = copy_exchange(cells.exchange), cells.epoch
    for token in (-2, -3):
        cells.epoch = cells.apply(commands.OpenSession(token, cells.settings, cell_count=2)).epoch
    cells.publish(2)
    cells.reconcile_cell()
    cells.exchange, cells.epoch = old_root, old_epoch


async def test_root_behind_a_cell_is_named_publishes_nothing_and_recovers_with_a_new_run():
    cells = CellsWithRemoteWorker()
    lose_root_versions(cells)
    cells.reconcile_cell()
    assert "run new --from-version" in (await read_status(cells)).find_cell_problems()[1]
    for call in (cells.publish, cells.open_session):
        with pytest.raises(RefusedError, match="run new --from-version"):
            call()

    run = cells.root.run
    cells.apply(commands.EndRun(cells.state.run_id, None))
    run = replace(run, description=replace(run.description, run_id=b"n" * 16))
    uploads, publication = [create_upload("problems")], create_publication(0)
    cells.apply(commands.CreateRun(run, uploads, cells.settings, bytes(32), publication))
    epoch = cells.apply(commands.OpenSession(-4, cells.settings, cell_count=2)).epoch
    cells.reconcile_cell()
    assert cells.exchange.query(ListCurrentCells(epoch)) == [0, 1]
    assert (await read_status(cells)).find_cell_problems() == {}


def test_cell_refuses_a_root_that_has_published_its_versions_with_other_weights():
    cells = CellsWithRemoteWorker()
    lose_root_versions(cells)
    cells.publish(3)
    cells.root.weights_hashes[2] = bytes(32)
    with pytest.raises(RefusedError, match="versions that cell 0 has lost"):
        cells.reconcile_cell()
    cells.apply(commands.EndRun(cells.state.run_id, None))
    cells.reconcile_cell()
    assert cells.remote.state.cell.run is None
