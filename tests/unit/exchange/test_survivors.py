"""The state that `--from-survivor` writes keeps every ban and checkpoint that some log has."""

import pytest

from rollex.exchange.backups import begin_restored_run, reduce_to_backup
from rollex.exchange.machine import Exchange
from rollex.exchange.survivors import end_incomplete_run, reconcile_survivor
from rollex.protocol import commands
from rollex.protocol.cells import MIN_SKIPPED_WORKER_IDS, WORKER_IDS_PER_CELL
from rollex.protocol.queries import ListWorkers
from rollex.protocol.records import is_account_ban
from tests.support.checkpoints import CheckpointHarness
from tests.support.exchange import hash_text
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_released_checkpoints import list_released_uris, publish_checkpoints

OLD_ID, NEW_ID = 0, WORKER_IDS_PER_CELL


def copy_exchange(exchange):
    return Exchange.decode_snapshot(exchange.encode_snapshot())


def recover_cells(cells, reconciliation_count=3):
    state, remote = cells.exchange.state, cells.remote.state
    assert not reconcile_survivor(state, remote, 1, ["https://1"])
    reduce_to_backup(state, [remote])
    end_incomplete_run(state, [remote], ())
    begin_restored_run(state, b"restored run ID.", 1000, [remote])
    for _ in range(reconciliation_count):
        cells.reconcile_cell()


def move_account(cells, lost_cell_index):
    """Return that cell's state from before the move."""
    cells.add_credited_accounts(lab=2)
    survivor = copy_exchange(cells.remote if lost_cell_index else cells.exchange)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    for _ in range(3):
        cells.reconcile_cell()
    return survivor


@pytest.mark.parametrize(
    "command", [commands.AddBan(OLD_ID, ""), commands.SetAccountBan("lab", True)]
)
def test_ban_in_cell_0_follows_a_machine_whose_arrival_was_lost(command):
    cells = TwoCells()
    survivor = move_account(cells, lost_cell_index=1)
    cells.apply(command)
    cells.reconcile_cell()
    cells.remote = survivor
    recover_cells(cells)
    [worker] = cells.remote.query(ListWorkers())
    assert (worker.public_key, worker.is_banned) == (hash_text("lab"), True)


@pytest.mark.parametrize("has_own_ban", [False, True])
def test_lost_ban_of_an_account_is_repeated_as_one(has_own_ban):
    cells = TwoCells()
    move_account(cells, lost_cell_index=1)
    survivor = copy_exchange(cells.remote)
    cells.apply(command := commands.SetAccountBan("lab", True))
    for each in [command, commands.AddBan(NEW_ID, "")][: 1 + has_own_ban]:
        cells.remote.apply(each, 0)
    cells.reconcile_cell()
    cells.remote = survivor
    recover_cells(cells)
    cell = cells.remote.state.cell
    ban = cell.bans[cell.workers[NEW_ID].ban_index]
    assert is_account_ban(ban.cause, ban.detail) != has_own_ban


def test_machine_whose_arrival_was_lost_keeps_its_credit_and_takes_no_lost_id():
    cells = TwoCells()
    cells.remote = move_account(cells, lost_cell_index=1)
    recover_cells(cells)
    assert cells.list_credits() == {"lab": 2}
    [worker] = cells.remote.state.cell.workers.values()
    assert worker.trust == cells.state.workers[OLD_ID].trust
    assert worker.worker_id >= NEW_ID + MIN_SKIPPED_WORKER_IDS


def test_machine_whose_departure_was_lost_stays_in_the_cell_that_has_its_ban():
    cells = TwoCells()
    survivor = move_account(cells, lost_cell_index=0)
    cells.remote.apply(commands.AddBan(NEW_ID, ""), 0)
    cells.exchange = survivor
    recover_cells(cells)
    assert cells.exchange.query(ListWorkers())[0].moved_to_cell == 1
    assert [worker.is_banned for worker in cells.remote.query(ListWorkers())] == [True]
    assert cells.list_credits() == {"lab": 2}


def test_cell_that_has_lost_a_forwarded_ban_without_effect_does_not_resume():
    """Cell 0 would never send it again, and the cell would wait for it before any later one."""
    cells = TwoCells()
    move_account(cells, lost_cell_index=1)
    cells.remote.apply(commands.AddBan(NEW_ID, ""), 0)
    survivor = copy_exchange(cells.remote)
    cells.apply(commands.AddBan(OLD_ID, ""))
    cells.reconcile_cell()
    cells.remote = survivor
    recover_cells(cells)
    assert cells.remote.state.cell.forwarded_ban_count == 1


def end_run_without(harness, missing_digests):
    reduce_to_backup(harness.exchange.state)
    harness.ended_run = harness.root.run or harness.ended_run
    end_incomplete_run(harness.exchange.state, [], missing_digests)


def test_next_run_starts_no_later_than_the_checkpoint_that_the_operator_chose():
    harness = CheckpointHarness()
    harness.restart_learner(keep_checkpoint_every_versions=2, kept_checkpoint_count=10)
    harness.publish(6)
    assert harness.list_point_versions() == [2, 4, 6]
    harness.end_run(harness.list_points()[1])
    end_run_without(harness, [harness.root.start_point.checkpoint.digest])
    assert harness.root.start_point.checkpoint.version == 2


def test_external_checkpoint_whose_weights_are_lost_is_never_released():
    """The trainer's file may be the only copy of the model."""
    harness = CheckpointHarness()
    harness.is_external = True
    publish_checkpoints(harness, 3)
    uri = harness.root.checkpoint.location
    end_run_without(harness, dict(harness.root.artifacts[-1].blobs))
    assert harness.root.start_point is None
    assert uri not in list_released_uris(harness)


def test_restore_resumes_a_move_that_the_lost_learner_has_suspended():
    cells = TwoCells()
    cells.add_credited_accounts(lab=1)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.apply(commands.ReportUnreachableCell(cells.epoch, 1))
    cells.advance_time(1)
    assert cells.root.move_suspensions["lab"].is_active
    state, remote = cells.exchange.state, cells.remote.state
    reduce_to_backup(state, [remote])
    begin_restored_run(state, b"restored run ID.", 1000, [remote])
    cells.reconcile_cell()
    cells.advance_time(1)
    assert cells.exchange.query(ListWorkers())[0].moved_to_cell == 1
