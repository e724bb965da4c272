"""The problem that status gives for a cell whose own nodes are healthy."""

from unittest.mock import AsyncMock

import pytest

from rollex.admin.status import get_cluster_status
from tests.unit.admin.test_stalls import create_node_status
from tests.unit.exchange.test_lost_cell_data import CellsWithRemoteWorker, create_clients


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


@pytest.mark.xfail(strict=True, reason="the ledger does not know that a rank has suspended a cell")
async def test_cell_that_the_learner_cannot_reach_is_named():
    cells = CellsWithRemoteWorker()
    remote = cells.remote_harness
    for _ in range(20):
        for lease in cells.volunteer.request_grant(1).leases:
            cells.volunteer.submit(lease)
        remote.verify_all()
        cells.publish()
        cells.advance_time(3)
        cells.reconcile_cell()
        remote.advance_time(3)
    status = await read_status(cells)
    assert status.cells[1].run.sample_counts["expired"] > 0
    assert 1 in status.find_cell_problems()
