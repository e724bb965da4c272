"""Detects a blob store's directory that was lost or rolled back while its machine kept running.

The store periodically increments a counter, first in its directory and then in a memory-backed
marker. A directory whose counter is below the marker's is not the one that the store last used.
Each loss increments the marker's `disk_id`, and the counter stays 0 until the repair has ended.
"""

import contextlib
import secrets
import threading
from pathlib import Path
from typing import NamedTuple

from rollex.consensus.durability import Marker
from rollex.storage.disk import Disk
from rollex.storage.marker import MarkerFile, encode_marker

_COUNTER_FILE_NAME = "counter.bin"


class DirectoryCondition(NamedTuple):
    # It changes whenever the directory is lost.
    generation: int
    is_lost: bool
    is_repaired: bool


class StoreMarker:
    """Every method blocks."""

    def __init__(self, store_directory: Path, path: Path) -> None:
        self.path = path
        self._counter_path = store_directory / _COUNTER_FILE_NAME
        # The thread of a cancelled `advance_counter` may still run during `record_loss`.
        self._lock = threading.Lock()
        self._has_recorded_loss = False

    def read_condition(self) -> DirectoryCondition | None:
        """Return None without a marker: after a reboot the whole node recovers in any case."""
        expected = MarkerFile(self.path).read_marker()
        if expected is None:
            return None
        found = MarkerFile(self._counter_path).read_marker()
        if (
            found
            and found.disk_id == expected.disk_id
            and found.write_count >= expected.write_count
        ):
            return DirectoryCondition(found.disk_id, False, is_repaired=found.write_count > 0)
        return DirectoryCondition(expected.disk_id + 1, is_lost=True, is_repaired=False)

    def is_replaced(self, record_path: Path) -> bool:
        """Whether the directory was lost since `record_generation`, even before a reboot."""
        recorded = MarkerFile(record_path).read_marker()
        found, condition = MarkerFile(self._counter_path).read_marker(), self.read_condition()
        is_lost = condition is not None and condition.is_lost
        return recorded is not None and (is_lost or not found or found.disk_id != recorded.disk_id)

    def record_generation(self, record_path: Path, disk: Disk) -> None:
        """Name the directory, once it is repaired, in a file outside it."""
        condition = self.read_condition()
        if condition and condition.is_repaired:
            marker = Marker(condition.generation, 0)
            if MarkerFile(record_path).read_marker() != marker:
                disk.replace_file(record_path, encode_marker(marker))

    def record_loss(self, disk: Disk) -> None:
        """Make `read_condition` report the directory as lost. This object then writes no more."""
        with self._lock:
            self._has_recorded_loss = True
            disk.delete_file(self._counter_path)

    def advance_counter(self, disk: Disk, *, is_store_current: bool) -> None:
        with self._lock:
            if not self._has_recorded_loss:
                self._write_counter(disk, is_store_current)

    def _write_counter(self, disk: Disk, is_store_current: bool) -> None:
        condition, found = self.read_condition(), MarkerFile(self._counter_path).read_marker()
        if condition and not (condition.is_repaired or is_store_current):
            marker = Marker(condition.generation, 0)
        elif condition and condition.is_lost:
            marker = Marker(condition.generation, 1)
        else:
            found = found or Marker(secrets.randbits(63), 0)
            marker = Marker(found.disk_id, found.write_count + 1)
        disk.replace_file(self._counter_path, encode_marker(marker))
        with contextlib.closing(MarkerFile(self.path)) as marker_file:
            marker_file.write_marker(marker)
