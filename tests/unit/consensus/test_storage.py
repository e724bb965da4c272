"""The write-ahead log, snapshot files and marker, on real files."""

import contextlib
import errno
import shutil
import tempfile
from pathlib import Path
from unittest import mock

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rollex.consensus.durability import Record, Write
from rollex.consensus.log import Entry, Snapshot
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.storage import write_ahead_log
from rollex.storage.disk import Disk
from rollex.storage.framing import encode_frame
from rollex.storage.replica_storage import ReplicaStorage
from rollex.storage.snapshot_files import CHUNK_BYTES, SnapshotFiles


class ForgetfulDisk(Disk):
    """Records which byte ranges are durable. A failed fsync forgets the dirty ones, like Linux."""

    def __init__(self):
        self.is_failing = False
        self.synced_ranges = []
        self._dirty_ranges = []

    def write_parts_at(self, descriptor, parts, offset):
        super().write_parts_at(descriptor, parts, offset)
        self._dirty_ranges.append((offset, offset + sum(map(len, parts))))

    def sync_file(self, descriptor):
        dirty_ranges, self._dirty_ranges = self._dirty_ranges, []
        if self.is_failing:
            raise OSError(errno.EIO, "Input/output error")
        self.synced_ranges += dirty_ranges


def open_storage(root, disk=None, cluster_id=b"cluster"):
    storage = ReplicaStorage(root / "data", root / "marker", cluster_id, disk or ForgetfulDisk())
    return contextlib.closing(storage)


def load_state(root):
    with open_storage(root) as storage:
        return storage.load_state()[0]


def create_entries(term, count):
    return [Entry(term, index, b"command %d" % index) for index in range(count)]


def create_write(first_index, entries, snapshot=None, chunks=None, is_disk_current=True):
    # `count_record_bytes` requires that a record's last byte, its commit index, is not zero.
    record = Record(9, 1, snapshot or Snapshot(), first_index, entries, commit_index=1)
    return Write(record, chunks, is_disk_current)


def perform_writes(root, *writes):
    with open_storage(root) as storage:
        storage.load_state()
        for write in writes:
            storage.delete_files(storage.perform_write(write))


def count_record_bytes(root):
    return sum(len(path.read_bytes().rstrip(b"\0")) for path in (root / "data").glob("log-*"))


def test_records_overwrite_zeros_and_rarely_extend_the_segment(tmp_path):
    entry = Entry(1, 0, b"x" * (write_ahead_log.ZERO_FILL_BYTES // 10))
    file_sizes = set()
    with open_storage(tmp_path) as storage:
        storage.load_state()
        for index in range(1, 26):
            storage.perform_write(create_write(index, [entry]))
            (segment,) = (tmp_path / "data").glob("log-*")
            file_sizes.add(segment.stat().st_size)
    assert len(file_sizes) == 3
    state = load_state(tmp_path)
    assert (state.entries, state.is_current) == ([entry] * 25, True)


def test_new_directory_is_not_current(tmp_path):
    state = load_state(tmp_path)
    assert (state.term, state.entries, state.is_current) == (0, [], False)


def test_later_records_replace_entries_across_restarts(tmp_path):
    perform_writes(tmp_path, create_write(1, create_entries(1, 5)))
    perform_writes(tmp_path, create_write(4, create_entries(2, 1)))
    state = load_state(tmp_path)
    assert state.entries == create_entries(1, 3) + create_entries(2, 1)
    assert (state.term, state.voted_for, state.is_current) == (9, 1, True)


def test_old_copy_is_not_current_even_after_it_has_grown(tmp_path):
    perform_writes(tmp_path, create_write(1, create_entries(1, 1)))
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    perform_writes(tmp_path, create_write(2, create_entries(1, 1)))
    shutil.rmtree(tmp_path / "data")
    shutil.move(tmp_path / "copy", tmp_path / "data")

    perform_writes(tmp_path, *[create_write(2, create_entries(1, 1), is_disk_current=False)] * 5)
    state = load_state(tmp_path)
    assert (state.is_current, state.has_lost_data) == (False, True)


@pytest.mark.parametrize("synced_count", [0, 2])
def test_record_whose_fsync_failed_is_written_again_by_the_next_process(tmp_path, synced_count):
    disk = ForgetfulDisk()
    with open_storage(tmp_path, disk) as storage:
        storage.load_state()
        for index in range(synced_count):
            storage.perform_write(create_write(index + 1, create_entries(1, 1)))
        synced_bytes = count_record_bytes(tmp_path)
        disk.is_failing = True
        with pytest.raises(OSError, match="Input/output"):
            storage.perform_write(create_write(synced_count + 1, create_entries(1, 1)))
    (segment,) = (tmp_path / "data").iterdir()
    content = segment.read_bytes()

    disk = ForgetfulDisk()
    with open_storage(tmp_path, disk) as storage:
        assert len(storage.load_state()[0].entries) == synced_count + 1
        storage.perform_write(create_write(synced_count + 2, []))
    assert disk.synced_ranges[0] == (synced_bytes, len(content.rstrip(b"\0")))
    assert segment.read_bytes() == content


def test_failed_write_leaves_the_marker_and_succeeds_when_repeated(tmp_path):
    disk, write = ForgetfulDisk(), create_write(2, create_entries(2, 1))
    with open_storage(tmp_path, disk) as storage:
        storage.load_state()
        storage.perform_write(create_write(1, create_entries(1, 1)))
        marker, synced_bytes = (tmp_path / "marker").read_bytes(), count_record_bytes(tmp_path)
        disk.is_failing = True
        with pytest.raises(OSError, match="Input/output"):
            storage.perform_write(write)
        assert (tmp_path / "marker").read_bytes() == marker
        disk.is_failing = False
        storage.perform_write(write)
    assert disk.synced_ranges[1][0] == synced_bytes
    assert [entry.term for entry in load_state(tmp_path).entries] == [1, 2]


def test_snapshot_frees_older_segments_and_snapshots(tmp_path, monkeypatch):
    monkeypatch.setattr(write_ahead_log, "SEGMENT_BYTES", 1)
    writes = [create_write(index, create_entries(1, 1)) for index in range(1, 11)]
    writes += [create_write(11, [], Snapshot(index, 1, 0, 1), [b"state"]) for index in (4, 8)]
    perform_writes(tmp_path, *writes)
    assert len(list((tmp_path / "data").glob("snapshot-*"))) == 1
    assert len(list((tmp_path / "data").glob("log-*"))) == 4
    state = load_state(tmp_path)
    assert (state.snapshot.index, len(state.entries), state.is_current) == (8, 2, True)


def test_snapshot_chunks_are_read_singly_and_checked(tmp_path):
    files, chunks = SnapshotFiles(tmp_path, Disk()), [bytes([1]) * CHUNK_BYTES, b"rest"]
    snapshot = Snapshot(5, 1, 0, files.write_snapshot(5, chunks))
    assert files.read_chunks(snapshot) == chunks
    (path,) = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-1])
    assert files.read_chunk(snapshot, 0) == chunks[0]
    with pytest.raises(CorruptDataError, match="chunk 1"):
        files.read_chunk(snapshot, 1)


def test_directory_of_another_cluster_or_process_is_refused(tmp_path):
    perform_writes(tmp_path, create_write(1, []))
    with open_storage(tmp_path, cluster_id=b"other") as storage:
        with pytest.raises(RollexError, match="belongs to cluster"):
            storage.load_state()
        with pytest.raises(RollexError, match="in use by another rollex process"):
            open_storage(tmp_path)


def test_marker_inside_the_directory_is_refused(tmp_path):
    with pytest.raises(RollexError, match="must be outside"):
        ReplicaStorage(tmp_path, tmp_path / "marker", b"cluster", Disk())


@settings(deadline=None, max_examples=150)
@given(st.data())
def test_damaged_file_gives_the_whole_state_or_one_that_is_not_current(data):
    snapshot = Snapshot(2, 1, 0, 1)
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        perform_writes(root, create_write(1, create_entries(1, 4)))
        perform_writes(root, create_write(5, create_entries(1, 2), snapshot, [b"state"]))
        perform_writes(root, *(create_write(6, create_entries(t, 2), snapshot) for t in (2, 3)))
        if data.draw(st.booleans(), label="last record ends in a zero byte"):
            record = Record(9, 1, snapshot, 8, create_entries(3, 1), commit_index=0)
            perform_writes(root, Write(record, None, is_disk_current=True))
        expected = load_state(root)

        path = data.draw(st.sampled_from([*sorted(root.rglob("*.bin")), root / "marker"]))
        content = path.read_bytes()
        offset = data.draw(st.integers(0, len(content.rstrip(b"\0"))))
        replacement = data.draw(st.binary(max_size=16))
        skipped_bytes = data.draw(st.sampled_from([0, len(replacement), len(content)]))
        path.write_bytes(content[:offset] + replacement + content[offset + skipped_bytes :])

        state = load_state(root)
        assert state == expected or not state.is_current
        # The directory can be written to again, and then holds what was written.
        next_index = state.snapshot.index + len(state.entries) + 1
        perform_writes(root, create_write(next_index, create_entries(4, 1), state.snapshot))
        repaired = load_state(root)
        assert repaired.entries == state.entries + create_entries(4, 1)
        assert repaired.is_current


@pytest.mark.parametrize("field_count", [5, 6])
@pytest.mark.parametrize("is_synced", [True, False])
def test_record_that_ends_in_zero_bytes_is_continued(tmp_path, field_count, is_synced):
    """A record of 0.5.0 has five fields and ends with a command. The sixth is `commit_index`."""
    disk, entries = ForgetfulDisk(), [Entry(1, 0, b"command" + bytes(16))]
    record = Record(9, 1, Snapshot(), 2, entries, commit_index=0)
    body = msgspec.msgpack.encode((2, msgspec.structs.astuple(record)[:field_count]))
    frame = encode_frame(body)
    assert frame.endswith(b"\0")
    with open_storage(tmp_path, disk) as storage:
        storage.load_state()
        storage.perform_write(create_write(1, entries))
        offset, disk.is_failing = count_record_bytes(tmp_path), not is_synced
        with (
            mock.patch.object(write_ahead_log, "encode_frame", return_value=frame),
            contextlib.nullcontext() if is_synced else pytest.raises(OSError, match="Input/output"),
        ):
            storage.perform_write(Write(record, None, is_disk_current=True))
    (segment,) = (tmp_path / "data").glob("log-*")
    assert segment.read_bytes()[offset:].startswith(frame)

    disk = ForgetfulDisk()
    with open_storage(tmp_path, disk) as storage:
        state = storage.load_state()[0]
        assert (state.entries, state.is_current) == (entries * 2, True)
        storage.perform_write(create_write(3, entries))
    assert is_synced or disk.synced_ranges[0] == (offset, offset + len(frame))
    state = load_state(tmp_path)
    assert (state.entries, state.is_current) == (entries * 3, True)


def test_log_of_a_later_format_is_refused(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(write_ahead_log, "_FORMAT_VERSION", 99)
        perform_writes(tmp_path, create_write(1, create_entries(1, 1)))
    with pytest.raises(RollexError, match="format version 99"):
        load_state(tmp_path)
