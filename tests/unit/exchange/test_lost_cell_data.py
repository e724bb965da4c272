"""A cell that has lost data, or lacks an outcome, gives no answer that depends on it."""

from unittest.mock import Mock

import pytest

from rollex.admin.bans import fetch_ban_report
from rollex.admin.listing import list_accounts, list_bans
from rollex.cluster.clients import Clients
from rollex.exchange.backups import begin_restored_run, reconcile_cell, reduce_to_backup
from rollex.exchange.machine import Exchange
from rollex.ledger.client.cells import CellClients
from rollex.protocol import commands
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.cells import WORKER_IDS_PER_CELL
from rollex.protocol.errors import RefusedError, UnavailableError
from rollex.protocol.queries import GetCellUpdate
from tests.support.exchange import Harness
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_overlapping_bans import create_ledger


def copy_exchange(exchange):
    return Exchange.decode_snapshot(exchange.encode_snapshot())


def create_clients(cells):
    remote = CellClients(create_ledger(cells.remote), Mock())
    return Clients(create_ledger(cells.exchange), Mock(), [remote])


class CellsWithRemoteWorker(TwoCells):
    """`remote_harness` drives cell 1, where `volunteer` has a session."""

    def __init__(self):
        super().__init__()
        assert [*map(self.enroll_key, "ab")] == [0, 1]
        self.reconcile_cell()
        self.remote_harness = Harness()
        self.remote_harness.exchange, self.remote_harness.epoch = self.remote, self.epoch
        for node_index in range(3):
            self.remote_harness.apply(commands.RegisterStore(node_index, 1))
        self.volunteer = self.remote_harness.add_volunteer("b")


@pytest.mark.parametrize(
    "advance",
    [
        lambda cells: cells.publish(),
        lambda cells: cells.volunteer.submit_samples(1),
        lambda cells: cells.remote.apply(commands.AddBan(WORKER_IDS_PER_CELL, ""), 0),
        lambda cells: cells.apply(commands.EndRun(bytes(16), None)),
    ],
)
async def test_cell_that_is_rolled_back_alone_does_not_rejoin_and_is_not_listed(advance):
    cells = CellsWithRemoteWorker()
    backup = copy_exchange(cells.remote)
    advance(cells)
    cells.reconcile_cell()
    cells.remote = backup
    with pytest.raises(RefusedError, match="cell 1 has lost its data"):
        cells.reconcile_cell()
    if cells.root.run is not None:
        with pytest.raises(RefusedError, match="cell 1 has lost its data"):
            await list_bans(create_clients(cells))


def test_cells_that_are_restored_together_rejoin():
    cells = CellsWithRemoteWorker()
    cells.volunteer.submit_samples(1)
    cells.publish()
    cells.exchange, cells.remote = copy_exchange(cells.exchange), copy_exchange(cells.remote)
    state, remote = cells.exchange.state, cells.remote.state
    reconcile_cell(state, remote, 1, ["https://1"])
    reduce_to_backup(state, [remote])
    begin_restored_run(state, b"restored run ID.", 0, [remote])
    cells.reconcile_cell()
    assert cells.remote.state.cell.epoch == cells.root.epoch


def test_late_update_is_not_taken_for_a_loss():
    cells = CellsWithRemoteWorker()
    cells.volunteer.submit_samples(1)
    cells.reconcile_cell()
    late_update = cells.exchange.query(GetCellUpdate(1))
    cells.apply(commands.EndRun(bytes(16), None))
    cells.reconcile_cell()
    assert cells.remote.apply(commands.FollowRoot(late_update), 0).cell_index == 1


async def test_lists_fail_if_a_cell_is_empty_that_had_workers():
    new_cluster = Harness()
    new_cluster.remote = Exchange()
    assert await list_accounts(create_clients(new_cluster)) == []
    cells = CellsWithRemoteWorker()
    cells.remote = Exchange()
    with pytest.raises(RefusedError, match="cell 1 has lost its data"):
        await list_accounts(create_clients(cells))


async def test_ban_report_waits_for_the_outcome_of_a_prepared_batch():
    cells = CellsWithRemoteWorker()
    cell = cells.remote_harness
    cells.volunteer.submit_samples(1)
    cell.verify_all()
    request = cell.create_seal_request(cell.claim_samples()[0])
    cell.apply(commands.PrepareBatch(request))
    cells.apply(commands.CommitBatch(CommittedBatch(request.batch_id, (1,), 1)))
    cells.publish()
    cell.apply(commands.AddBan(WORKER_IDS_PER_CELL, ""))
    with pytest.raises(UnavailableError, match="has not heard"):
        await fetch_ban_report(create_clients(cells), WORKER_IDS_PER_CELL, 1000)

    cells.reconcile_cell()
    cell.advance_time()
    _, impact, _ = await fetch_ban_report(create_clients(cells), WORKER_IDS_PER_CELL, 1000)
    assert impact.consumed_counts == {1: 1}
