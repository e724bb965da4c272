"""Where a backup cuts a cell's log, and what it does with enrollments in flight."""

import msgspec
import pytest

from rollex.admin.backup import _replay_remote_cell
from rollex.admin.replica_copy import ReplicaCopy, SourceChangedError
from rollex.consensus.log import Entry
from rollex.exchange.backups import begin_restored_run, reconcile_cell, reduce_to_backup
from rollex.exchange.machine import Exchange
from rollex.protocol.commands import AddBan, FollowRoot, MoveAccounts, RecordBackup, Tick
from rollex.protocol.envelopes import Envelope
from rollex.protocol.queries import GetCellUpdate, LocateAccount
from tests.unit.exchange.test_cells import TwoCells


def copy_exchange(exchange):
    return Exchange.decode_snapshot(exchange.encode_snapshot())


def test_backup_has_the_enrollments_before_its_start_and_no_later_update():
    cells = TwoCells()
    assert [*map(cells.enroll_key, "ab")] == [0, 1]
    cells.apply(RecordBackup(1, 1, is_complete=False))
    state, remote_snapshot = copy_exchange(cells.exchange).state, copy_exchange(cells.remote)
    assert [*map(cells.enroll_key, "cd")] == [0, 1]
    cells.epoch = cells.root.epoch
    cells.publish()
    command = msgspec.msgpack.encode(Envelope(FollowRoot(cells.exchange.query(GetCellUpdate(1)))))
    copy = ReplicaCopy(remote_snapshot, [Entry(term=1, time_ms=0, command=command)])

    remote = _replay_remote_cell(copy, state.root.backup_count)
    reconcile_cell(state, remote, 1, ["https://1"])
    cell = remote.cell
    assert ([worker.name for worker in cell.workers.values()], cell.version) == (["b"], 0)
    assert not state.root.remote_cells[1].enrollments

    cells.reconcile_cell()
    with pytest.raises(SourceChangedError):
        _replay_remote_cell(ReplicaCopy(cells.remote, copy.entries), state.root.backup_count)


def test_backup_has_the_credit_and_the_ban_of_an_account_between_two_cells():
    cells = TwoCells()
    cells.add_credited_accounts(lab=2)
    for command in (MoveAccounts(["lab"], 1), Tick(), AddBan(0, ""), RecordBackup(1, 1, False)):
        cells.apply(command)
    state, remote = cells.exchange.state, cells.remote.state
    assert not remote.cell.accounts
    reconcile_cell(state, remote, 1, ["https://1"])
    reduce_to_backup(state, [remote])
    begin_restored_run(state, b"restored run ID.", 0, [remote])
    cells.reconcile_cell()
    assert (cells.enroll_key("lab", "lab"), cells.list_credits()) == (1, {"lab": 2})
    assert [worker.ban_index for worker in remote.cell.workers.values()] == [0]


def test_account_is_located_only_once_its_cell_has_its_machines():
    cells, query = TwoCells(), LocateAccount("b#100000000")
    assert [*map(cells.enroll_key, "ab")] == [0, 1]
    assert cells.exchange.query(query) is None
    cells.reconcile_cell()
    assert cells.exchange.query(query) == 1
