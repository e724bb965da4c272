"""A log of an earlier release has no ledger ID, and gets one from its state at the barrier."""

import shutil

import msgspec

from rollex.consensus.durability import Record, Write
from rollex.consensus.log import Snapshot
from rollex.exchange.state import State
from rollex.protocol.cells import RunSeries
from tests.unit.consensus.test_storage import load_state, open_storage


def prepare_directory(root, first_run_id, index):
    state = State()
    state.cell.ended_runs = RunSeries(first_run_id, 1)
    record = Record(1, None, Snapshot(index, 1, 0, 1), index + 1, [])
    with open_storage(root) as storage:
        storage.load_state()
        storage.perform_write(Write(record, [msgspec.msgpack.encode((-6, state))], False))
    return load_state(root).snapshot.ledger_id


def test_nodes_of_one_ledger_share_an_id_that_another_restore_lacks(tmp_path):
    ledger_id = prepare_directory(tmp_path / "a", b"first restore", index=10)
    assert prepare_directory(tmp_path / "b", b"first restore", index=11) == ledger_id
    assert prepare_directory(tmp_path / "c", b"second restore", index=10) != ledger_id


def test_disk_from_before_the_upgrade_is_older_than_the_marker(tmp_path):
    ledger_id = prepare_directory(tmp_path, b"", index=10)
    shutil.copytree(tmp_path / "data", tmp_path / "old")
    with open_storage(tmp_path) as storage:
        record = Record(1, None, storage.load_state()[0].snapshot, 11, [])
        storage.perform_write(Write(record, None, True, ledger_id))
    shutil.rmtree(tmp_path / "data")
    (tmp_path / "old").rename(tmp_path / "data")
    assert load_state(tmp_path).has_lost_data
