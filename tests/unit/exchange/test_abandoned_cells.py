"""What the root does with a cell that is lost for good, and with its machines."""

import pytest

from rollex.protocol import commands
from rollex.protocol.batches import BatchId, CommittedBatch
from rollex.protocol.cells import WORKER_IDS_PER_CELL
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Welcome
from rollex.protocol.operations import AttachSession
from rollex.protocol.queries import GetCellUpdate, GetRunPosition, ListBanChanges
from tests.support.exchange import hash_text
from tests.unit.exchange.test_cells import TwoCells


def abandon_cell(cells):
    cells.advance_time(5)
    cells.apply(commands.AbandonCells([1]))


def attach_key(cells, name, account):
    session_id = next(cells.identifiers)
    operation = AttachSession(hash_text(name), session_id, hash_text(account), name, 1, [])
    [result] = cells.apply(commands.Intake([operation]))
    return result


def test_abandoned_cell_can_neither_follow_nor_acknowledge_nor_be_committed():
    cells = TwoCells()
    report = cells.remote.apply(commands.FollowRoot(cells.exchange.query(GetCellUpdate(1))), 0)
    abandon_cell(cells)
    batch = CommittedBatch(BatchId(cells.epoch, 0, 0, 0), (1,), 1)
    for command in (commands.ReportCell(report, []), commands.CommitBatch(batch)):
        with pytest.raises(RefusedError, match="abandoned"):
            cells.apply(command)
    # The learner is not fenced.
    cells.publish()
    cells.apply(commands.EndRun(cells.state.run_id, None))
    for query in (GetCellUpdate(1), GetRunPosition(1)):
        with pytest.raises(RefusedError, match="abandoned"):
            cells.exchange.query(query)


@pytest.mark.parametrize("index", [0, 2])
def test_cell_0_and_an_unknown_cell_are_refused(index):
    with pytest.raises(RefusedError, match="no other cell"):
        TwoCells().apply(commands.AbandonCells([index]))


def test_machines_enroll_again_with_a_used_up_invite_and_keep_their_bans():
    cells = TwoCells()
    cells.enroll_key("first")
    cells.import_account("lab", 2)
    assert [cells.enroll_key(name, "lab") for name in ("honest", "forger")] == [1, 1]
    cells.reconcile_cell()
    cells.remote.apply(commands.AddBan(WORKER_IDS_PER_CELL + 1, "test"), 0)
    cells.reconcile_cell()
    abandon_cell(cells)

    assert isinstance(attach_key(cells, "honest", "lab"), Welcome)
    for _ in range(2):
        assert attach_key(cells, "forger", "lab").reason is Reason.BANNED
    assert attach_key(cells, "third", "lab").reason is Reason.INVALID_INVITE


def test_machines_enroll_again_with_a_revoked_invite_unless_it_names_an_account():
    cells = TwoCells()
    cells.import_account("lab", 2)
    assert [cells.enroll_key(name) for name in ("first", "returning", "third")] == [0, 1, 0]
    cells.reconcile_cell()
    for account in ("open", "lab"):
        cells.apply(commands.RevokeInvite(hash_text(account)))
    abandon_cell(cells)

    assert attach_key(cells, "returning", "lab").reason is Reason.INVALID_INVITE
    assert isinstance(attach_key(cells, "returning", "open"), Welcome)
    assert attach_key(cells, "new", "open").reason is Reason.INVALID_INVITE


def test_moved_machines_get_their_records_back_and_keep_their_bans():
    cells = TwoCells()
    cells.add_credited_accounts(lab=2, cheats=2)
    cells.apply(commands.MoveAccounts(["lab", "cheats"], 1))
    for _ in range(2):
        cells.reconcile_cell()
    cells.remote.apply(
        commands.AddBan(cells.remote.state.cell.accounts["cheats"].worker_ids[0], "test"), 0
    )
    cells.reconcile_cell()
    changes = cells.exchange.query(ListBanChanges())
    assert changes.is_banned == {0: True, 1: True}
    abandon_cell(cells)

    assert attach_key(cells, "lab", "lab").worker_id == 0
    assert attach_key(cells, "cheats", "cheats").reason is Reason.BANNED
    query = ListBanChanges(changes.ban_count, changes.unban_count, changes.moved_count)
    assert cells.exchange.query(query).is_banned == {0: False, 1: True}


@pytest.mark.parametrize(("has_ban", "expected_reputation"), [(False, 1000), (True, 0)])
def test_imported_trust_returns_only_if_the_cell_had_no_ban(has_ban, expected_reputation):
    cells = TwoCells()
    cells.enroll_key("first")
    account = commands.ImportedAccount("lab", 2, 1000, hash_text("lab"))
    cells.apply(commands.ImportAccounts([account]))
    assert [cells.enroll_key(name, "lab") for name in ("accomplice", "forger")] == [1, 1]
    cells.reconcile_cell()
    if has_ban:
        cells.remote.apply(commands.AddBan(WORKER_IDS_PER_CELL + 1, "test"), 0)
        cells.reconcile_cell()
    abandon_cell(cells)
    welcome = attach_key(cells, "accomplice", "lab")
    assert cells.state.workers[welcome.worker_id].trust.reputation == expected_reputation
