"""Detects a blob store's directory that was lost or rolled back while its machine kept running.

The store periodically increments a counter, first in its directory and then in a memory-backed
marker. A directory whose counter is below the marker's is not the one that the store last used.
Each loss increments the marker's `disk_id`, and the counter stays 0 until the repair has ended.

A store writes neither until it has registered, since it has given no receipt before. So a start on
the wrong directory leaves the right one valid.

The counter's file also lists the packs, which shows a directory that has lost some of them.
Its name has the node's replacement count, so a directory from before a replacement has no counter.
"""

import contextlib
import errno
import secrets
import threading
from collections.abc import Callable, Collection
from pathlib import Path
from typing import NamedTuple

import msgspec

from rollex.consensus.durability import Marker
from rollex.storage.disk import Disk
from rollex.storage.marker import MarkerFile, encode_marker
from rollex.storage.pack_file import read_pack_sizes

# The durable bytes of each pack, by `Pack.key`.
PackSizes = dict[int, int]

_sizes_decoder = msgspec.msgpack.Decoder(PackSizes)


class DirectoryCondition(NamedTuple):
    # It changes whenever the directory is lost.
    generation: int
    is_lost: bool
    is_repaired: bool


class StoreMarker:
    """Every method blocks, and raises `OSError` if it cannot read or write a file."""

    def __init__(self, store_directory: Path, path: Path, replacement_count: int = 0) -> None:
        self.path = path
        self.directory = store_directory
        name = f"counter-{replacement_count}.bin" if replacement_count else "counter.bin"
        self._counter_path = store_directory / name
        # The thread of a cancelled `advance_counter` may still run during `record_loss`.
        self._lock = threading.Lock()
        self._has_recorded_loss = False
        # The counter's `disk_id`, if `check_packs` has missed a pack.
        self._incomplete_disk_id: int | None = None

    def check_packs(self) -> None:
        """Make `read_condition` report a loss if a listed pack is absent or truncated."""
        found, listed_sizes = self._read_counter()
        sizes = read_pack_sizes(self.directory)
        missing_keys = {key for key, size in listed_sizes.items() if sizes.get(key, 0) < size}
        # A running store may have released a pack meanwhile.
        is_incomplete = not missing_keys.isdisjoint(self._read_counter()[1])
        self._incomplete_disk_id = found.disk_id if found and is_incomplete else None

    def read_condition(self) -> DirectoryCondition | None:
        """Return None if neither a marker nor a missing pack shows anything, as after a reboot."""
        expected = MarkerFile(self.path).read_marker()
        found = MarkerFile(self._counter_path).read_marker()
        if found and found.disk_id == self._incomplete_disk_id:
            expected, found = expected or found, None
        if expected is None:
            return None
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

    def is_generation_recorded(self, record_path: Path) -> bool:
        """Whether a start now would find the directory repaired, and not replaced."""
        recorded = MarkerFile(record_path).read_marker()
        found = MarkerFile(self._counter_path).read_marker()
        return bool(recorded and found and found.write_count and found.disk_id == recorded.disk_id)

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
            self.delete_counter(disk)

    def record_rollback(self, disk: Disk) -> None:
        """If the directory is an old copy, make it count as lost after a reboot too."""
        expected = MarkerFile(self.path).read_marker()
        found = MarkerFile(self._counter_path).read_marker()
        is_copy = expected and found and found.disk_id == expected.disk_id
        if expected and found and is_copy and found.write_count < expected.write_count:
            self.delete_counter(disk)

    def delete_counter(self, disk: Disk) -> None:
        disk.delete_file(self._counter_path)
        with contextlib.suppress(FileNotFoundError):
            disk.sync_directory(self.directory)

    def advance_counter(
        self, disk: Disk, list_packs: Callable[[], PackSizes], *, is_store_current: bool
    ) -> None:
        """Only a registered store may call it. It never overlaps `unlist_packs`."""
        with self._lock:
            if not self._has_recorded_loss:
                self._write_counter(disk, list_packs(), is_store_current)

    def unlist_packs(self, disk: Disk, keys: Collection[int]) -> None:
        """Call it before those packs' files are renamed or deleted."""
        with self._lock:
            found, sizes = self._read_counter()
            if found is None or sizes.keys().isdisjoint(keys):
                return
            try:
                self._replace_counter(disk, found, {k: sizes[k] for k in sizes.keys() - keys})
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
                # Deleting packs is what frees space. The next increment lists the others again.
                self._truncate_counter(disk, len(encode_marker(found)))

    def _read_counter(self) -> tuple[Marker | None, PackSizes]:
        found, suffix = MarkerFile(self._counter_path).read_marker_and_suffix()
        return found, _sizes_decoder.decode(suffix) if suffix else {}

    def _replace_counter(self, disk: Disk, marker: Marker, sizes: PackSizes) -> None:
        disk.replace_file(self._counter_path, encode_marker(marker, msgspec.msgpack.encode(sizes)))

    def _truncate_counter(self, disk: Disk, size: int) -> None:
        descriptor = disk.open_file(self._counter_path)
        try:
            disk.truncate_file(descriptor, size)
            disk.sync_file(descriptor)
        finally:
            disk.close_file(descriptor)

    def _write_counter(self, disk: Disk, sizes: PackSizes, is_store_current: bool) -> None:
        condition, found = self.read_condition(), MarkerFile(self._counter_path).read_marker()
        if condition and condition.is_lost:
            found = Marker(condition.generation, 0)
        found = found or Marker(secrets.randbits(63), 0)
        is_repaired = found.write_count > 0 or is_store_current
        marker = Marker(found.disk_id, found.write_count + is_repaired)
        self._replace_counter(disk, marker, sizes)
        with contextlib.closing(MarkerFile(self.path)) as marker_file:
            marker_file.write_marker(marker)
