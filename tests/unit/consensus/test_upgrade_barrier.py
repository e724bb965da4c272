"""Which logs of an earlier format this release continues."""

from unittest import mock

import msgspec
import pytest

from rollex.consensus.durability import Record
from rollex.consensus.log import Entry, Snapshot
from rollex.storage import write_ahead_log
from rollex.storage.upgrade_barrier import derive_ledger_id, needs_upgrade_barrier
from rollex.storage.write_ahead_log import has_earlier_format
from tests.unit.consensus.test_storage import (
    create_entries,
    create_write,
    load_state,
    perform_writes,
)

SNAPSHOT = Snapshot(3, 1, 0, chunk_count=1)
BARRIER_CHUNKS = [msgspec.msgpack.encode((5, {}, True))]
# As this release loads it.
UPGRADED_SNAPSHOT = msgspec.structs.replace(SNAPSHOT, ledger_id=derive_ledger_id(BARRIER_CHUNKS))
# With it, a leader begins its term.
EMPTY_ENTRY = Entry(2, 0, b"")


def write_released_log(root, chunks, later_entries):
    writes = [create_write(1, create_entries(1, 3))]
    writes += [create_write(4, later_entries, SNAPSHOT, chunks)] if chunks else []
    with mock.patch.object(write_ahead_log, "_FORMAT_VERSION", 5):
        perform_writes(root, *writes)


@pytest.mark.parametrize(
    ("chunks", "later_entries", "expected"),
    [
        (None, [], True),
        ([msgspec.msgpack.encode((5, {}))], [], True),
        ([msgspec.msgpack.encode((4, {}))], [], True),
        (BARRIER_CHUNKS, [EMPTY_ENTRY, Entry(2, 0, b"cancellation")], True),
        ([msgspec.msgpack.encode((6, {}))], [], True),
        ([msgspec.msgpack.encode((-6, {}))], [Entry(2, 0, b"cancellation")], True),
        ([msgspec.msgpack.encode((-6, {}))], [EMPTY_ENTRY], False),
        (BARRIER_CHUNKS, [], False),
        (BARRIER_CHUNKS, [EMPTY_ENTRY], False),
    ],
)
def test_only_a_barrier_with_no_later_command_is_accepted(
    tmp_path, chunks, later_entries, expected
):
    write_released_log(tmp_path, chunks, later_entries)
    assert needs_upgrade_barrier(tmp_path / "data", b"cluster") == expected


def test_damaged_barrier_snapshot_is_refused(tmp_path):
    write_released_log(tmp_path, BARRIER_CHUNKS, [])
    [path] = (tmp_path / "data").glob("snapshot-*")
    path.write_bytes(path.read_bytes()[:-1])
    assert needs_upgrade_barrier(tmp_path / "data", b"cluster")


@pytest.mark.parametrize(
    "write",
    [
        create_write(5, create_entries(2, 1), UPGRADED_SNAPSHOT),
        create_write(10, [], Snapshot(9, 2, 0, chunk_count=1), [b"state of this release"]),
    ],
)
def test_format_rises_only_with_the_first_command_or_snapshot(tmp_path, write):
    write_released_log(tmp_path, BARRIER_CHUNKS, [])
    perform_writes(tmp_path, create_write(4, [EMPTY_ENTRY], UPGRADED_SNAPSHOT))
    assert has_earlier_format(tmp_path / "data")
    assert not needs_upgrade_barrier(tmp_path / "data", b"cluster")

    perform_writes(tmp_path, create_write(5, [], UPGRADED_SNAPSHOT), write)

    assert not has_earlier_format(tmp_path / "data")
    assert not needs_upgrade_barrier(tmp_path / "data", b"cluster")
    state = load_state(tmp_path)
    assert (state.snapshot, state.is_current) == (write.record.snapshot, True)
    assert [entry for entry in state.entries if entry.command] == write.record.entries


@pytest.mark.parametrize("flags", [[False], [False, True, True]])
def test_record_without_the_later_fields_decodes(flags):
    data = msgspec.msgpack.encode([1, None, SNAPSHOT, 4, [], 3, *flags])
    record = msgspec.msgpack.decode(data, type=Record)
    assert record == Record(1, None, SNAPSHOT, 4, [], 3, *flags)
    assert record.has_independent_witness == flags[-1]
