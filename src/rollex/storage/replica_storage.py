"""A replica's data directory and marker: loads the durable state and performs `Write` effects."""

import contextlib
import logging
import time
from pathlib import Path

from rollex.consensus.durability import DurableState, Replay, Write
from rollex.consensus.log import Snapshot
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.storage.disk import Disk
from rollex.storage.locks import lock_directory
from rollex.storage.marker import MarkerFile
from rollex.storage.missing_files import FILE_CHECK_INTERVAL_S, MissingFileError
from rollex.storage.snapshot_files import SnapshotFiles
from rollex.storage.write_ahead_log import WriteAheadLog

_logger = logging.getLogger(__name__)


class ReplicaStorage:
    """Every method blocks. The directory is locked against other processes until `close`."""

    def __init__(self, directory: Path, marker_path: Path, cluster_id: bytes, disk: Disk) -> None:
        if marker_path.resolve().is_relative_to(directory.resolve()):
            raise RollexError(f"marker {marker_path} must be outside the directory {directory}")
        self._lock = contextlib.ExitStack()
        self._lock.enter_context(lock_directory(directory, disk))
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

    def load_state(self, *, is_store_lost: bool = False) -> tuple[DurableState, list[bytes]]:
        """Return the state and its snapshot's chunks. Damage gives a state that is not current."""
        replay = Replay(self._marker.read_marker())
        self._log.replay_records(replay)
        state = replay.build_state()
        try:
            chunks = self.snapshots.read_chunks(state.snapshot)
        except CorruptDataError as error:
            _logger.error("starting with an empty log: %s", error)
            state, chunks = DurableState(state.term, state.voted_for), []
        state.is_current &= not is_store_lost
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
        if write.is_disk_current:
            self._marker.write_marker(name)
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

    def close(self) -> None:
        self._log.close()
        self._marker.close()
        self._lock.close()

    def _check_files(self) -> None:
        """Raise unless every file that the last record depends on still exists."""
        paths = self._log.list_paths()
        if self._snapshot.chunk_count:
            paths.append(self.snapshots.get_path(self._snapshot.index))
        for path in paths:
            if not path.exists():
                raise MissingFileError(path)
        self._next_check_at = time.monotonic() + FILE_CHECK_INTERVAL_S
