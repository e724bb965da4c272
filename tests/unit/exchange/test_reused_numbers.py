"""A root that resumes from old disks assigns again the numbers that a cell has acknowledged."""

import pytest

from rollex.protocol import commands
from rollex.protocol.cells import WORKER_IDS_PER_CELL
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import GetCellUpdate, ListCellsAhead, ListWorkers, LocateAccount
from rollex.protocol.task_changes import TaskChange
from tests.support.known_issues import mark_known_issue
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_survivors import copy_exchange


def create_moved_machines(count):
    cells = TwoCells()
    cells.add_credited_accounts(**{f"lab{index}": 1 for index in range(count)})
    cells.apply(commands.MoveAccounts([f"lab{index}" for index in range(count)], 1))
    reconcile_fully(cells)
    return cells


def reconcile_fully(cells):
    for _ in range(4):
        cells.reconcile_cell()


def list_ban_flags(cells):
    return [worker.is_banned for worker in cells.remote.query(ListWorkers())]


@pytest.mark.parametrize("new_count", [1, 2, 3])
@pytest.mark.parametrize("timing", ["before_update", "before_report", "after_report", "next_run"])
def test_forwarded_ban_arrives_although_a_lost_one_had_its_index(timing, new_count):
    cells = create_moved_machines(2 + new_count)
    old_root = copy_exchange(cells.exchange)
    for worker_id in range(2):
        cells.apply(commands.AddBan(worker_id, "lost"))
    reconcile_fully(cells)
    cells.exchange = old_root
    if timing in ("after_report", "next_run"):
        cells.reconcile_cell()
    if timing == "next_run":
        cells.apply(commands.EndRun(cells.state.run_id, None))
    report = cells.remote.apply(commands.FollowRoot(cells.exchange.query(GetCellUpdate(1))), 0)
    for worker_id in range(2, 2 + new_count):
        cells.apply(commands.AddBan(worker_id, "new"))
    if timing == "before_report":
        cells.apply(commands.ReportCell(report, []))
    reconcile_fully(cells)
    assert list_ban_flags(cells) == [True] * (2 + new_count)
    assert not cells.exchange.query(GetCellUpdate(1)).forwarded_bans


def test_forwarded_ban_arrives_although_it_repeats_a_lost_and_lifted_one():
    cells = create_moved_machines(1)
    old_root = copy_exchange(cells.exchange)
    cells.apply(commands.AddBan(0, "test"))
    reconcile_fully(cells)
    cells.remote.apply(commands.RemoveBan(WORKER_IDS_PER_CELL), 0)
    cells.advance_time(1)
    cells.exchange = old_root
    cells.apply(commands.AddBan(0, "test"))
    reconcile_fully(cells)
    assert list_ban_flags(cells) == [True]


def test_root_that_has_lost_nothing_repeats_no_forwarded_ban():
    cells = create_moved_machines(2)
    late_report = cells.remote.apply(commands.FollowRoot(cells.exchange.query(GetCellUpdate(1))), 0)
    cells.apply(commands.AddBan(0, "test"))
    reconcile_fully(cells)
    cells.remote.apply(commands.RemoveBan(WORKER_IDS_PER_CELL), 0)
    cells.apply(commands.ReportCell(late_report, []))
    reconcile_fully(cells)
    cells.apply(commands.EndRun(cells.state.run_id, None))
    cells.apply(commands.AddBan(1, "test"))
    reconcile_fully(cells)
    assert list_ban_flags(cells) == [False, True]
    assert len(cells.root.remote_cells[1].forwarded_bans) == 2


@pytest.mark.parametrize("new_names", ["x", "xy", "xyz", "cx"])
def test_enrollment_arrives_although_a_lost_one_had_its_id(new_names):
    cells = TwoCells()
    cells.import_account("lab", 9)
    assert [cells.enroll_key("a"), cells.enroll_key("b", "lab")] == [0, 1]
    reconcile_fully(cells)
    old_root = copy_exchange(cells.exchange)
    for name in "cd":
        cells.enroll_key(name, "lab")
    reconcile_fully(cells)
    cells.exchange = old_root
    for name in new_names:
        cells.enroll_key(name, "lab")
    reconcile_fully(cells)
    workers = cells.remote.query(ListWorkers())
    assert sorted(worker.name for worker in workers) == sorted({*"bcd", *new_names})
    assert [w.worker_id - WORKER_IDS_PER_CELL for w in workers] == [*range(len(workers))]
    assert cells.root.remote_cells[1].count_workers() == len(workers)


@pytest.mark.parametrize("is_reported_first", [False, True])
def test_ban_of_an_old_id_arrives_although_the_root_has_lost_the_move(is_reported_first):
    cells = TwoCells()
    cells.add_credited_accounts(lab=2, other=1)
    old_root = copy_exchange(cells.exchange)
    cells.apply(commands.MoveAccounts(["lab", "other"], 1))
    reconcile_fully(cells)
    report = cells.remote.apply(commands.FollowRoot(cells.exchange.query(GetCellUpdate(1))), 0)
    cells.exchange = old_root
    cells.apply(commands.ReportCell(report, []))
    if is_reported_first:
        cells.reconcile_cell()
    cells.apply(commands.AddBan(0, "test"))
    reconcile_fully(cells)
    assert list_ban_flags(cells) == [True, False]
    assert cells.list_credits() == {"lab": 2, "other": 1}


def test_next_backup_gets_a_number_that_no_cell_has_seen():
    cells = TwoCells()
    old_root = copy_exchange(cells.exchange)
    for backup_id in range(1, 4):
        cells.apply(commands.RecordBackup(backup_id, kept_count=1, is_complete=False))
    cells.reconcile_cell()
    cells.exchange = old_root
    cells.reconcile_cell()
    cells.apply(commands.RecordBackup(4, kept_count=1, is_complete=False))
    assert cells.root.backup_count > cells.remote.state.cell.backup_count == 3


@pytest.mark.parametrize(
    "command", [commands.AddBan(1, "test"), commands.SetAccountBan("lab", True)]
)
@pytest.mark.parametrize("has_enrolled_again", [False, True])
def test_machine_whose_enrollment_the_root_has_lost_keeps_one_record(has_enrolled_again, command):
    cells = TwoCells()
    cells.import_account("lab", 2)
    cells.enroll_key("a")
    old_root = copy_exchange(cells.exchange)
    assert cells.enroll_key("b", "lab") == 1
    reconcile_fully(cells)
    cells.exchange = old_root
    # Cell 1 then counts as down.
    cells.advance_time(5)
    if has_enrolled_again:
        assert cells.enroll_key("b", "lab") == 0
    is_banned = has_enrolled_again or isinstance(command, commands.SetAccountBan)
    if is_banned:
        cells.apply(command)
    reconcile_fully(cells)
    assert list_ban_flags(cells) == [is_banned]
    assert cells.enroll_key("b", "lab") == cells.exchange.query(LocateAccount("lab")) == 1


def lose_command(cells, command):
    old_root = copy_exchange(cells.exchange)
    cells.apply(command)
    reconcile_fully(cells)
    assert not cells.exchange.query(ListCellsAhead())
    cells.exchange = old_root


@pytest.mark.parametrize("is_weight", [False, True])
def test_run_stops_if_a_cell_has_a_change_that_the_root_has_lost(is_weight):
    cells = TwoCells()
    change = commands.ChangeTask(TaskChange(0, max_tokens=9), cells.epoch)
    lose_command(cells, commands.SetProblemWeights(cells.epoch, {0: 0}) if is_weight else change)
    cells.reconcile_cell()
    with pytest.raises(RefusedError, match="run new --from-version"):
        cells.apply(commands.OpenSession(-2, cells.settings, cell_count=2))
    cells.apply(commands.EndRun(cells.state.run_id, None))
    reconcile_fully(cells)
    assert not cells.exchange.query(ListCellsAhead())


def test_cell_refuses_a_task_change_with_the_revision_of_a_lost_one():
    cells = TwoCells()
    lose_command(cells, commands.ChangeTask(TaskChange(0, max_tokens=9), cells.epoch))
    cells.apply(commands.ChangeTask(TaskChange(0, max_tokens=7), cells.epoch))
    with pytest.raises(RefusedError, match="run new --from-version"):
        cells.reconcile_cell()


@mark_known_issue("a cell ignores a weight with the number of a lost one (bug 524)")
def test_weight_that_precedes_the_first_report_arrives_or_stops_the_run():
    cells = TwoCells()
    lose_command(cells, commands.SetProblemWeights(cells.epoch, {0: 0}))
    cells.apply(commands.SetProblemWeights(cells.epoch, {1: 0}))
    reconcile_fully(cells)
    has_weight = cells.remote.state.cell.problem_weights.get_weight(1) == 0
    assert has_weight or cells.exchange.query(ListCellsAhead())
