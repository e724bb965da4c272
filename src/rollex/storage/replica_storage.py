"""A replica's data directory and marker: loads the durable state and performs `Write` effects."""

import contextlib
import logging
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from msgspec.structs import replace

from rollex.consensus.durability import DurableState, Replay, Write
from rollex.consensus.log import GENERATION_SIZE, Log, Snapshot
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.storage.disk import Disk
from rollex.storage.framing import FRAME_HEADER_BYTES, iterate_frames
from rollex.storage.locks import lock_directory
from rollex.storage.marker import MarkerFile
from rollex.storage.missing_files import (
    FILE_CHECK_INTERVAL_S,
    MissingFileError,
    check_same_directory,
)
from rollex.storage.page_cache import evict_cached_pages
from rollex.storage.snapshot_files import SnapshotFiles
from rollex.storage.unreadable_files import read_optional_file, report_unreadable
from rollex.storage.upgrade_barrier import derive_ledger_id
from rollex.storage.write_ahead_log import WriteAheadLog

_LEDGER_ID_BYTES = 8
# The node's replacement count when its log last had no loss. An absent file stands for 0.
_REPLACEMENT_COUNT_FILE_NAME = "replacement-count"

_logger = logging.getLogger(__name__)


def move_log_away(directory: Path) -> Path:
    """Return the new path of a replica's `directory`, which no process may be using."""
    try:
        with lock_directory(directory):
            path = directory.rename(tempfile.mkdtemp(prefix="discarded-", dir=directory.parent))
        Disk().sync_directory(directory.parent)
    except OSError as error:
        raise RollexError(f"cannot move {directory} away: {error}") from error
    return path


class ReplicaStorage:
    """Every method blocks. The directory is locked against other processes until `close`.

    A log of another `replacement_count` counts as lost: a second disk may have confirmed writes for
    this node since, which neither the log nor the marker can show.
    """

    def __init__(
        self,
        directory: Path,
        marker_path: Path,
        cluster_id: bytes,
        disk: Disk,
        replacement_count: int | None = None,
    ) -> None:
        if marker_path.resolve().is_relative_to(directory.resolve()):
            raise RollexError(f"marker {marker_path} must be outside the directory {directory}")
        with contextlib.ExitStack() as stack:
            stack.enter_context(lock_directory(directory, disk))
            with report_unreadable(directory):
                self._directory_status = directory.stat()
            self._count_path = directory / _REPLACEMENT_COUNT_FILE_NAME
            # Set while that file must change.
            self._unrecorded_count: bytes | None = None
            if replacement_count is not None:
                count = b"%d" % replacement_count
                if count != (read_optional_file(self._count_path) or b"0"):
                    self._unrecorded_count = count
            self._lock = stack.pop_all()
        self.snapshots = SnapshotFiles(directory, disk)
        self._directory = directory
        self._disk = disk
        self._log = WriteAheadLog(directory, cluster_id, disk)
        self._marker = MarkerFile(marker_path)
        self._snapshot = Snapshot()
        self._next_check_at = 0.0

    @property
    def durable_snapshot(self) -> Snapshot:
        """The snapshot that the last write has named. It does not block."""
        return self._snapshot

    @property
    def damaged_paths(self) -> list[Path]:
        return self._log.damaged_paths

    def load_state(
        self, *, is_store_lost: bool = False, other_marker_paths: Iterable[Path] = ()
    ) -> tuple[DurableState, list[bytes]]:
        """Return the state and its snapshot's chunks. Damage gives a state that is not current.

        A read error raises `UnreadableFileError`. If the marker is that of another ledger, it is
        deleted together with `other_marker_paths`.
        """
        marker, suffix = self._marker.read_marker_and_suffix()
        replay = Replay(marker)
        self._log.replay_records(replay)
        state, marked_ledger_id = replay.build_state(), int.from_bytes(suffix, "little")
        chunks: list[bytes] = []
        damage = None
        try:
            chunks = self.snapshots.read_chunks(state.snapshot)
        except CorruptDataError as error:
            damage = error
        snapshot = state.snapshot = replace(
            state.snapshot, ledger_id=state.snapshot.ledger_id or derive_ledger_id(chunks)
        )
        if not replay.has_marked_record and _has_other_ledger(state, marked_ledger_id):
            # That ledger was founded on empty directories, as on unmounted volumes.
            for path in other_marker_paths:
                path.unlink(missing_ok=True)
            self._marker.delete_marker()
            replay.marker = None
            state = replace(replay.build_state(), snapshot=snapshot)
        if damage is not None:
            _logger.error("starting with an empty log: %s", damage)
            loaded, state = state, DurableState(state.term, state.voted_for)
            state.has_witness = loaded.has_witness
            state.has_independent_witness = loaded.has_independent_witness
        state.is_current &= not is_store_lost
        if self._unrecorded_count is not None:
            state.is_current, state.has_lost_data = False, True
            if state.term:
                _logger.warning("%s predates a replacement, so it counts as lost", self._directory)
        if replay.has_marked_record and not state.is_current:
            # Otherwise a half-recovered disk could pass for a current one at the next start.
            self._marker.delete_marker()
        return state, chunks

    def perform_write(self, write: Write) -> list[Path]:
        """Make `write` durable; repeat it after an `OSError`. Return the files to delete."""
        if time.monotonic() >= self._next_check_at:
            self._check_files()
        snapshot = write.record.snapshot
        if write.snapshot_chunks is not None:
            self.snapshots.write_snapshot(snapshot.index, write.snapshot_chunks)
        name = self._log.append_record(write.record)
        if self._unrecorded_count is not None and not write.record.has_lost_data:
            self._disk.replace_file(self._count_path, self._unrecorded_count)
            self._unrecorded_count = None
        if write.is_disk_current:
            # A disk from before a restore is older than the marker, and must count as lost.
            ledger_id = write.ledger_id if snapshot.term < GENERATION_SIZE else 0
            self._marker.write_marker(name, ledger_id.to_bytes(_LEDGER_ID_BYTES, "little"))
        if snapshot == self._snapshot:
            return []
        obsolete_paths = self.snapshots.list_older_paths(snapshot)
        self._snapshot = snapshot
        return obsolete_paths + self._log.take_covered_paths(snapshot.index)

    def delete_files(self, paths: list[Path]) -> None:
        """May run concurrently with `perform_write`, since deleting a large file is slow."""
        for path in paths:
            try:
                self._disk.delete_file(path)
            except OSError as error:
                _logger.warning("cannot delete %s: %s", path, error)

    def check_directory(self) -> None:
        """Raise if another directory has taken this one's path. Any thread may call it."""
        check_same_directory(self._directory, self._directory_status)

    def verify_files(self) -> Iterator[int]:
        """Reread the log and the snapshot, and yield the size of each part. Any thread may call it.

        Raise `CorruptDataError` or `UnreadableFileError` for a file that a restart would need.
        """
        for path, end_offset in self._log.map_end_offsets().items():
            evict_cached_pages(path)
            frames = iterate_frames(read_optional_file(path, end_offset) or b"")
            valid_bytes = sum(FRAME_HEADER_BYTES + len(body) for body in frames)
            if valid_bytes < end_offset and path in self._log.map_end_offsets():
                raise CorruptDataError(f"offset {valid_bytes} of {path} fails its checksum")
            yield end_offset
        snapshot = self._snapshot
        evict_cached_pages(self.snapshots.get_path(snapshot.index))
        try:
            for chunk_index in range(snapshot.chunk_count):
                yield len(self.snapshots.read_chunk(snapshot, chunk_index))
        except CorruptDataError:
            if snapshot == self._snapshot:
                raise

    def close(self) -> None:
        self._log.close()
        self._marker.close()
        self._lock.close()

    def _check_files(self) -> None:
        """Raise unless every file that the last record depends on still exists."""
        self.check_directory()
        paths = self._log.list_paths()
        if self._snapshot.chunk_count:
            paths.append(self.snapshots.get_path(self._snapshot.index))
        for path in paths:
            try:
                path.stat()
            except FileNotFoundError:
                raise MissingFileError(path) from None
        self._next_check_at = time.monotonic() + FILE_CHECK_INTERVAL_S


def _has_other_ledger(state: DurableState, ledger_id: int) -> bool:
    log = Log(state.snapshot, state.entries[:1])
    return log.last_index > 0 and ledger_id not in (0, log.ledger_id)
