"""A replica's data directory and marker: loads the durable state and performs `Write` effects."""

import contextlib
import logging
import time
from pathlib import Path

import msgspec

from rollex.consensus.durability import DurableState, Record, Replay, Write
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
        replay = Replay(None if is_store_lost else self._marker.read_marker())
        self._log.replay_records(replay)
        state = replay.build_state()
        try:
            chunks = self.snapshots.read_chunks(state.snapshot)
        except CorruptDataError as error:
            _logger.error("starting with an empty log: %s", error)
            state, chunks = DurableState(state.term, state.voted_for), []
        if not state.is_current:
            # Otherwise a half-recovered disk could pass for a current one at the next start.
            self._marker.delete_marker()
        return state, chunks

    def perform_write(self, write: Write) -> list[Path]:
        """Make `write` durable; repeat it after an `OSError`. Return the files to delete."""
        if time.monotonic() >= self._next_check_at:
            self._check_files()
        for record in write.discarded_records:
            self._save_discarded_entries(record)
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

    def _save_discarded_entries(self, record: Record) -> None:
        path = self._directory / f"discarded-{record.term}-{record.first_index}.msgpack"
        self._disk.replace_file(path, msgspec.msgpack.encode(record))
        _logger.warning(
            "the other nodes resumed without this node's last %d log entries, which are saved in "
            "%s. They were not acknowledged, unless one of those nodes had an old or empty disk",
            len(record.entries),
            path,
        )

    def _check_files(self) -> None:
        """Raise unless every file that the last record depends on still exists."""
        paths = self._log.list_paths()
        if self._snapshot.chunk_count:
            paths.append(self.snapshots.get_path(self._snapshot.index))
        for path in paths:
            if not path.exists():
                raise MissingFileError(path)
        self._next_check_at = time.monotonic() + FILE_CHECK_INTERVAL_S
