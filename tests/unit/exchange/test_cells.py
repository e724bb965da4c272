"""Placement of accounts, and what the root and a cell refuse from each other."""

import pytest

from rollex.exchange.machine import Exchange
from rollex.protocol import commands
from rollex.protocol.cells import WORKER_IDS_PER_CELL
from rollex.protocol.errors import RefusedError
from rollex.protocol.merging import merge_accounts
from rollex.protocol.messages import Welcome
from rollex.protocol.operations import AttachSession
from rollex.protocol.queries import (
    GetCellUpdate,
    GetCredits,
    GetLeaderboard,
    GetRun,
    ListAccounts,
    ListWorkers,
    LocateAccount,
)
from tests.support.exchange import Harness, hash_text


class TwoCells(Harness):
    def __init__(self, cell_count=2):
        super().__init__()
        self.remote = Exchange()
        self.epoch = self.apply(
            commands.OpenSession(-1, self.settings, cell_count=cell_count)
        ).epoch
        self.reconcile_cell()

    def reconcile_cell(self):
        report = self.remote.apply(commands.FollowRoot(self.exchange.query(GetCellUpdate(1))), 0)
        self.apply(commands.ReportCell(report, ["https://1"]))
        self.apply(commands.Tick())

    def list_credits(self):
        accounts = [exchange.query(ListAccounts()) for exchange in (self.exchange, self.remote)]
        return {account.name: account.consumed_count for account in merge_accounts(accounts)}

    def add_credited_accounts(self, **sample_counts):
        # Cell 1 then counts as down, so the accounts enroll in cell 0.
        self.advance_time(5)
        for name, count in sample_counts.items():
            self.import_account(name, 1)
            self.add_volunteer(name, name).submit_samples(count)
        self.verify_all()
        self.consume()
        self.reconcile_cell()

    def enroll_key(self, name, account="open"):
        """Return the index of the cell that the key is sent to."""
        session_id = next(self.identifiers)
        operation = AttachSession(hash_text(name), session_id, hash_text(account), name, 1, [])
        [result] = self.apply(commands.Intake([operation]))
        return 0 if isinstance(result, Welcome) else int(result.gateway_urls[0][-1])


def test_new_account_goes_to_the_smaller_cell_and_its_machines_follow_with_their_reputation():
    cells = TwoCells()
    cells.import_account("lab", 3, reputation=7)
    assert cells.enroll_key("a") == 0
    assert [cells.enroll_key(name, "lab") for name in "bcd"] == [1, 1, 1]
    assert [cells.enroll_key(name) for name in "efb"] == [0, 0, 1]
    for _ in range(2):
        cells.reconcile_cell()
        workers = cells.remote.query(ListWorkers())
        assert [(w.worker_id - WORKER_IDS_PER_CELL, w.passed_audit_count) for w in workers] == [
            (index, 7) for index in range(3)
        ]
    assert cells.root.invites[hash_text("lab")].use_count == 3


def test_no_account_goes_to_a_cell_that_is_down_or_that_the_learner_does_not_read():
    unread, down = TwoCells(cell_count=1), TwoCells()
    down.advance_time(5)
    assert [cells.enroll_key(name) for cells in (unread, down) for name in "ab"] == [0] * 4


def test_learner_that_omits_a_cell_with_workers_is_refused():
    cells = TwoCells()
    assert [*map(cells.enroll_key, "ab")] == [0, 1]
    with pytest.raises(RefusedError, match="cell 1 has workers"):
        cells.open_session()


def test_enrollment_that_an_account_ban_overtakes_is_banned():
    cells = TwoCells()
    cells.import_account("lab", 2)
    cells.enroll_key("a")
    cells.enroll_key("b", "lab")
    cells.reconcile_cell()
    cells.enroll_key("c", "lab")
    cells.remote.apply(commands.SetAccountBan("lab", True), 0)
    cells.reconcile_cell()
    assert cells.remote.query(ListWorkers())[1].is_banned


def test_cell_that_has_lost_all_its_disks_does_not_start_again_from_its_first_id():
    cells = TwoCells()
    assert [*map(cells.enroll_key, "ab")] == [0, 1]
    cells.reconcile_cell()
    cells.remote = Exchange()
    with pytest.raises(RefusedError, match="has lost its data"):
        cells.reconcile_cell()


def test_account_moves_with_its_credit_once_its_samples_have_ended():
    cells = TwoCells()
    cells.import_account("lab", 2, reputation=7)
    cells.add_volunteer("a", "lab").submit_samples(2)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.reconcile_cell()
    for name in "ab":
        with pytest.raises(RefusedError, match="is moving"):
            cells.add_volunteer(name, "lab")
    cells.verify_all()
    assert len(cells.consume()) == 2
    cells.reconcile_cell()
    assert cells.exchange.query(LocateAccount("lab")) is None
    assert cells.list_credits() == {"lab": 2}
    cells.reconcile_cell()
    assert [cells.enroll_key(name, "lab") for name in "ab"] == [1, 1]
    assert cells.exchange.query(GetLeaderboard()) == []
    assert [account.consumed_count for account in cells.remote.query(GetLeaderboard())] == [2]
    assert cells.remote.query(ListWorkers())[0].passed_audit_count == 7
    assert cells.remote.state.cell.workers[WORKER_IDS_PER_CELL].trust.token_count == 200


def test_ban_cancels_a_move():
    cells = TwoCells()
    cells.import_account("lab", 2)
    worker_id = cells.add_volunteer("a", "lab").worker_id
    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.apply(commands.AddBan(worker_id, ""))
    cells.reconcile_cell()
    assert cells.enroll_key("b", "lab") == 0
    with pytest.raises(RefusedError, match="has had a ban"):
        cells.apply(commands.MoveAccounts(["lab"], 1))


def test_move_completes_after_a_slow_step():
    cells = TwoCells()
    cells.import_account("lab", 1)
    cells.add_volunteer("a", "lab").submit_samples(1)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    for _ in range(600):
        cells.advance_time(1)
        cells.reconcile_cell()
    cells.verify_all()
    cells.consume()
    cells.publish()
    cells.reconcile_cell()
    assert cells.enroll_key("a", "lab") == 1


@pytest.mark.parametrize(("outage_s", "cell_index"), [(5, 1), (60, 0)])
def test_move_outlasts_only_a_short_outage_of_its_destination(outage_s, cell_index):
    cells = TwoCells()
    cells.add_credited_accounts(lab=1)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.advance_time(outage_s)
    cells.advance_time(1)
    for _ in range(2):
        cells.reconcile_cell()
    assert (cells.enroll_key("lab", "lab"), cells.root.moves) == (cell_index, {})


def test_move_that_stalls_four_steps_is_cancelled():
    cells = TwoCells()
    cells.import_account("lab", 1)
    cells.add_volunteer("a", "lab").submit_samples(1)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    for _ in range(4):
        assert cells.root.is_account_stopped("lab")
        cells.time_ms += 5 * cells.state.scheduling.step_duration_ms
        cells.reconcile_cell()
        assert cells.enroll_key("a", "lab") == 0
        cells.publish()
        cells.reconcile_cell()
    assert cells.root.moves == cells.root.move_suspensions == {}


def test_move_that_stalls_the_step_is_suspended():
    cells = TwoCells()
    cells.import_account("lab", 1)
    cells.add_volunteer("a", "lab").submit_samples(1)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.advance_time(600)
    cells.reconcile_cell()
    assert cells.enroll_key("a", "lab") == 0


def test_moved_machine_has_one_ban_which_is_in_its_new_cell():
    cells = TwoCells()
    cells.import_account("lab", 1)
    old_id = cells.add_volunteer("a", "lab").worker_id
    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.reconcile_cell()
    for _ in range(2):
        cells.apply(commands.AddBan(old_id, ""))
        cells.reconcile_cell()
        assert cells.remote.query(ListWorkers())[0].is_banned
        with pytest.raises(RefusedError, match="has moved to cell 1"):
            cells.apply(commands.RemoveBan(old_id))
        cells.remote.apply(commands.RemoveBan(WORKER_IDS_PER_CELL), 0)
        assert not cells.exchange.query(ListWorkers())[0].is_banned


def test_move_to_a_cell_that_stops_reporting_is_suspended():
    cells = TwoCells()
    cells.import_account("lab", 1)
    cells.add_volunteer("a", "lab").submit_samples(1)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.advance_time(5)
    assert cells.enroll_key("a", "lab") == 0


def test_rank_counts_the_accounts_of_every_cell():
    cells = TwoCells()
    cells.add_credited_accounts(first=6, second=4, third=2)
    cells.apply(commands.MoveAccounts(["second"], 1))
    cells.reconcile_cell()
    cells.publish()
    cells.reconcile_cell()
    assert [credit.rank for credit in cells.exchange.query(GetCredits([0, 2]))] == [1, 3]
    assert cells.remote.query(GetCredits([WORKER_IDS_PER_CELL]))[0].rank == 2


def test_move_and_ban_in_flight_reach_their_cell_between_two_runs():
    cells = TwoCells()
    cells.add_credited_accounts(lab=2)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.reconcile_cell()
    cells.apply(commands.AddBan(0, ""))
    late_update = cells.exchange.query(GetCellUpdate(1))
    cells.apply(commands.EndRun(bytes(16), None))
    cells.reconcile_cell()
    cells.remote.apply(commands.FollowRoot(late_update), 0)
    assert cells.remote.query(GetRun()) is None
    assert cells.remote.query(ListWorkers())[0].is_banned
    assert cells.list_credits() == {"lab": 2}


def test_long_polls_wait_between_two_runs():
    cells = TwoCells()
    cells.apply(commands.EndRun(bytes(16), None))
    assert not any(map(cells.exchange.is_ready, [GetRun(), GetCellUpdate(1)]))


def test_cell_refuses_a_root_that_has_lost_the_run():
    cells = TwoCells()
    with pytest.raises(RefusedError, match="the root with none"):
        cells.remote.apply(commands.FollowRoot(Exchange().query(GetCellUpdate(1))), 0)


def test_no_account_goes_to_a_cell_that_the_learner_cannot_reach():
    cells = TwoCells()
    cells.add_credited_accounts(lab=1)
    cells.apply(commands.ReportUnreachableCell(cells.epoch, 1))
    assert cells.enroll_key("first") == 0
    with pytest.raises(RefusedError, match="not read by the learner"):
        cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.advance_time(70)
    cells.reconcile_cell()
    assert cells.enroll_key("second") == 1
