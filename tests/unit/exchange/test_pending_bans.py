"""A ban outside cell 0 shows only once the root has it, and then outlives the cell's data."""

import pytest

from rollex.exchange.backups import begin_restored_run
from rollex.protocol import commands, operations, queries
from rollex.protocol.cells import WORKER_IDS_PER_CELL
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import SAMPLES_PER_SHORT_COMMAND
from rollex.protocol.messages import Welcome
from rollex.protocol.records import Trust
from tests.support.exchange import HOST, create_publication, create_upload, hash_text
from tests.unit.exchange.test_abandoned_cells import abandon_cell, attach_key
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_survivors import copy_exchange, move_account, recover_cells

BANNED_ID, OTHER_ID = WORKER_IDS_PER_CELL, WORKER_IDS_PER_CELL + 1


def create_cells():
    """Cell 1 has the machines "b" and "c", which have used up the invite of their account."""
    cells = TwoCells()
    cells.import_account("lab", 2)
    assert [cells.enroll_key("a"), *(cells.enroll_key(name, "lab") for name in "bc")] == [0, 1, 1]
    cells.reconcile_cell()
    return cells


def list_worker_requests(name, worker_id):
    demand = operations.LeaseRequest(worker_id, 1, 0, 1, 0, 1)
    reveal = operations.RevealSample(worker_id, None, b"", b"", 0, 0)
    attachment = operations.AttachSession(hash_text(name), 1, hash_text("lab"), name, 1, [])
    return [
        commands.AddBan(worker_id, "test"),
        queries.ScreenApplicants([queries.Applicant(hash_text(name), hash_text("lab"), b"")]),
        commands.Intake([attachment]),
        commands.Intake([operations.UpdateSessions(1, 1, [demand])]),
        commands.Intake([operations.CheckCommit(worker_id, None)]),
        commands.Intake([operations.RevealBundle([], [reveal])]),
        commands.Intake([operations.ReleaseLeases(worker_id, 1, None)]),
    ]


def test_no_reply_shows_a_ban_that_the_root_lacks():
    cells = create_cells()
    cells.remote.apply(commands.AddBan(BANNED_ID, "test"), 0)
    requests = [
        *list_worker_requests("b", BANNED_ID),
        commands.ReportVerdicts(HOST, 1, [commands.Verdict(1, True, commands.Outcome.FAIL)]),
        *(queries.ListBans(), queries.ListWorkers(), queries.ListBanChanges()),
        *(queries.ListAccounts(), queries.GetLeaderboard(), queries.ReadSamples([1])),
    ]
    # The first round tells the root of the ban, and the second tells the cell that it has.
    for is_pending in (True, True, False):
        assert {*map(cells.remote.is_reply_withheld, requests)} == {is_pending}
        status = cells.remote.query(queries.GetStatus())
        assert status.ban_count == status.banned_worker_count == (not is_pending)
        assert cells.remote.is_ready(queries.CountPendingBans()) == is_pending
        cells.reconcile_cell()


def test_pending_ban_delays_no_other_worker():
    cells = create_cells()
    cells.remote.apply(commands.AddBan(BANNED_ID, "test"), 0)
    assert not any(map(cells.remote.is_reply_withheld, list_worker_requests("c", OTHER_ID)))


def report_ban(cells):
    cells.remote.apply(commands.AddBan(BANNED_ID, "test"), 0)
    cells.reconcile_cell()


def test_survivor_that_lacks_a_reported_ban_gets_it_back():
    cells = create_cells()
    survivor = copy_exchange(cells.remote)
    report_ban(cells)
    cells.remote = survivor
    recover_cells(cells)
    assert [w.is_banned for w in cells.remote.query(queries.ListWorkers())] == [True, False]


def test_machines_that_a_survivor_lacks_enroll_again_with_their_bans():
    survivor, cells = TwoCells().remote, create_cells()
    run = cells.root.run
    report_ban(cells)
    cells.remote = survivor
    recover_cells(cells)
    cells.apply(commands.ResumeInvites([hash_text("lab")]))
    for node_index in range(3):
        cells.state.blobs.incarnations[node_index] = 1
    cells.root.start_point, uploads = None, [create_upload("problems")]
    cells.apply(commands.CreateRun(run, uploads, cells.settings, bytes(32), create_publication(0)))

    assert [attach_key(cells, name, "lab").reason for name in "bc"] == [Reason.OTHER_CELL] * 2

    cells.reconcile_cell()
    assert [w.is_banned for w in cells.remote.query(queries.ListWorkers())] == [True, False]
    assert attach_key(cells, "d", "lab").reason is Reason.INVALID_INVITE


def test_ban_that_a_survivor_has_outlives_a_later_loss_of_the_cell():
    cells = create_cells()
    report_ban(cells)
    survivor = copy_exchange(cells.remote)
    cells.remote.apply(commands.AddBan(OTHER_ID, "test"), 0)
    cells.reconcile_cell()
    cells.remote = survivor
    recover_cells(cells, reconciliation_count=0)
    abandon_cell(cells)
    assert cells.root.bans_by_returning_key == {hash_text("b"): True, hash_text("c"): True}


@pytest.mark.parametrize("is_restored", [False, True])
def test_root_without_the_keys_of_its_bans_trusts_no_account_of_the_cell(is_restored):
    cells = create_cells()
    report_ban(cells)
    # As after the migration from 0.6.0.
    cells.root.remote_cells[1].ban_keys = []
    if is_restored:
        begin_restored_run(cells.exchange.state, b"restored run ID.", 1000, [cells.remote.state])
    abandon_cell(cells)
    assert cells.state.accounts["lab"].prior_reputation == 0
    assert cells.root.bans_by_returning_key[hash_text("b")] == is_restored


def remove_ban(cells, worker_id=BANNED_ID):
    """The first round tells the root of the removal, and the second tells the cell that it has."""
    cells.remote.apply(commands.RemoveBan(worker_id), 0)
    for _ in range(2):
        assert cells.remote.query(queries.CountPendingBans()) > 0
        cells.reconcile_cell()
    assert cells.remote.query(queries.CountPendingBans()) == 0


def test_removed_ban_is_not_repeated_after_the_cell_is_abandoned():
    cells = create_cells()
    report_ban(cells)
    cells.remote.apply(commands.AddBan(OTHER_ID, "test"), 0)
    remove_ban(cells)
    abandon_cell(cells)
    assert isinstance(attach_key(cells, "b", "lab"), Welcome)
    assert attach_key(cells, "c", "lab").reason is Reason.BANNED
    assert cells.state.accounts["lab"].prior_reputation == 0


def test_late_report_of_a_removal_ends_no_later_ban():
    cells = create_cells()
    report_ban(cells)
    cells.remote.apply(commands.RemoveBan(BANNED_ID), 0)
    update = cells.exchange.query(queries.GetCellUpdate(1))
    late_report = cells.remote.apply(commands.FollowRoot(update), 0)
    report_ban(cells)
    cells.apply(commands.ReportCell(late_report, []))
    abandon_cell(cells)
    assert attach_key(cells, "b", "lab").reason is Reason.BANNED


def test_removal_is_not_reported_before_the_key_of_a_replacing_ban():
    cells = create_cells()
    report_ban(cells)
    cells.remote.apply(commands.RemoveBan(BANNED_ID), 0)
    update = cells.exchange.query(queries.GetCellUpdate(1))
    cells.remote.apply(commands.SetAccountBan("lab", True), 0)
    report = cells.remote.apply(commands.FollowRoot(update), 0)
    report.ban_removals = None
    cells.apply(commands.ReportCell(report, []))
    # These fill the next report.
    for _ in range(SAMPLES_PER_SHORT_COMMAND):
        cells.remote.apply(commands.RemoveBan(OTHER_ID), 0)
        cells.remote.apply(commands.AddBan(OTHER_ID, "test"), 0)
    cells.remote.apply(commands.AddBan(BANNED_ID, "test"), 0)
    cells.reconcile_cell()
    abandon_cell(cells)
    assert attach_key(cells, "b", "lab").reason is Reason.BANNED


@pytest.mark.parametrize("is_banned_again", [False, True])
def test_removal_ends_only_the_forwarded_bans_that_precede_it(is_banned_again):
    cells = TwoCells()
    move_account(cells, lost_cell_index=1)
    cells.apply(commands.AddBan(0, "test"))
    cells.reconcile_cell()
    remove_ban(cells)
    if is_banned_again:
        cells.apply(commands.AddBan(0, "test"))
    cells.state.workers[0].trust.reputation = 1000
    abandon_cell(cells)
    [worker] = cells.exchange.query(queries.ListWorkers())
    assert worker.is_banned == is_banned_again
    assert cells.state.workers[0].trust == Trust()


def test_cell_that_has_lost_a_reported_removal_does_not_follow_the_root():
    cells = create_cells()
    report_ban(cells)
    survivor = copy_exchange(cells.remote)
    remove_ban(cells)
    cells.remote = survivor
    with pytest.raises(RefusedError, match="has lost its data"):
        cells.reconcile_cell()
    recover_cells(cells)
    abandon_cell(cells)
    assert cells.root.bans_by_returning_key == {hash_text("b"): True, hash_text("c"): False}


@pytest.mark.parametrize("is_enrollment_lost", [False, True])
def test_ban_that_a_survivor_lacks_puts_the_account_on_probation(is_enrollment_lost):
    cells = TwoCells()
    cells.import_account("lab", 2)
    cells.enroll_key("a")
    survivors = []
    for name in ("sibling", "forger"):
        cells.enroll_key(name, "lab")
        cells.reconcile_cell()
        survivors.append(copy_exchange(cells.remote))
    sibling_id, forger_id = cells.remote.state.cell.accounts["lab"].worker_ids
    cells.remote.apply(commands.AddBan(forger_id, "test"), 0)
    cells.reconcile_cell()
    expected_trust = cells.remote.state.cell.workers[sibling_id].trust
    cells.remote = survivors[0 if is_enrollment_lost else 1]
    recover_cells(cells)
    assert cells.remote.state.cell.workers[sibling_id].trust == expected_trust
    # A machine that enrolls later gets this reputation.
    assert cells.state.accounts["lab"].prior_reputation == 0


@pytest.mark.parametrize("has_ban", [False, True])
def test_repeated_move_brings_no_trust_that_a_lost_ban_has_ended(has_ban):
    cells, survivor = TwoCells(), TwoCells().remote
    cells.import_account("lab", 2)
    assert cells.enroll_key("sibling", "lab") == 0
    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.advance_time(1)
    assert cells.enroll_key("forger", "lab") == 1
    cells.reconcile_cell()
    if has_ban:
        cells.remote.apply(commands.AddBan(OTHER_ID, "test"), 0)
        cells.reconcile_cell()
    cells.remote = survivor
    recover_cells(cells)
    [sibling] = cells.remote.state.cell.workers.values()
    assert (sibling.trust == Trust()) == has_ban
