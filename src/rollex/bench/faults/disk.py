"""A ledger node's disk that can be slow, small, full or failing."""

import contextlib
import errno
import os
import time
from collections.abc import Sequence
from pathlib import Path

from rollex.bench.roles.conditions import NodeConditions
from rollex.storage.disk import Disk
from rollex.transport.frames import Buffer

# The replica and the store share one capacity, so each measures the other's files this often.
USAGE_REFRESH_INTERVAL_S = 0.1
# With many files it measures less often, since a real disk costs the node no such time.
MAX_MEASURING_CPU_SHARE = 0.01


class FaultyDisk(Disk):
    """`directory` holds all files of the node, which may take up to `capacity_bytes`."""

    def __init__(
        self,
        directory: Path,
        conditions: NodeConditions,
        fsync_ms: float = 0.0,
        capacity_bytes: int | None = None,
    ) -> None:
        self._directory = directory
        self._conditions = conditions
        self._fsync_ms = fsync_ms
        self._capacity_bytes = capacity_bytes
        self._used_bytes = 0
        # By descriptor. An fstat for each write would make its thread wait for the GIL once more.
        self._file_sizes: dict[int, int] = {}
        self._usage_expires_at = 0.0

    def open_file(self, path: Path) -> int:
        if self._conditions.is_disk_full and not path.exists():
            raise _create_error(errno.ENOSPC)
        descriptor = super().open_file(path)
        self._file_sizes[descriptor] = os.fstat(descriptor).st_size
        return descriptor

    def write_parts_at(self, descriptor: int, parts: Sequence[Buffer], offset: int) -> None:
        if self._conditions.is_disk_full:
            raise _create_error(errno.ENOSPC)
        self._allocate_space(descriptor, offset + sum(map(len, parts)))
        super().write_parts_at(descriptor, parts, offset)

    def truncate_file(self, descriptor: int, size: int) -> None:
        self._allocate_space(descriptor, size)
        super().truncate_file(descriptor, size)
        self._file_sizes[descriptor] = size

    def sync_file(self, descriptor: int) -> None:
        ends_at = self._begin_sync()
        super().sync_file(descriptor)
        _sleep_until(ends_at)

    def sync_directory(self, path: Path) -> None:
        ends_at = self._begin_sync()
        super().sync_directory(path)
        _sleep_until(ends_at)

    def get_space(self, path: Path) -> tuple[int, int]:
        if self._capacity_bytes is None:
            return super().get_space(path)
        return self._capacity_bytes, max(0, self._capacity_bytes - self._measure_usage())

    def _begin_sync(self) -> float:
        """Return the earliest monotonic time at which the sync may end."""
        if self._conditions.is_fsync_failing:
            raise _create_error(errno.EIO)
        return time.monotonic() + max(self._fsync_ms, self._conditions.fsync_ms) / 1000

    def _allocate_space(self, descriptor: int, size: int) -> None:
        if self._capacity_bytes is None:
            return
        added_bytes = size - self._file_sizes[descriptor]
        if added_bytes > 0:
            if self._measure_usage() + added_bytes > self._capacity_bytes:
                raise _create_error(errno.ENOSPC)
            self._used_bytes += added_bytes
            self._file_sizes[descriptor] = size

    def _measure_usage(self) -> int:
        started_at = time.monotonic()
        if started_at >= self._usage_expires_at:
            started_cpu_s = time.thread_time()
            self._used_bytes = _measure_directory(self._directory)
            interval_s = (time.thread_time() - started_cpu_s) / MAX_MEASURING_CPU_SHARE
            self._usage_expires_at = started_at + max(USAGE_REFRESH_INTERVAL_S, interval_s)
        return self._used_bytes


def _measure_directory(path: Path | str) -> int:
    """Return the size of the files below `path`. `Path.rglob` takes several times as long."""
    used_bytes = 0
    with contextlib.suppress(FileNotFoundError), os.scandir(path) as entries:
        for entry in entries:
            try:
                used_bytes += (
                    _measure_directory(entry.path) if entry.is_dir() else entry.stat().st_size
                )
            except FileNotFoundError:
                continue
    return used_bytes


def _sleep_until(ends_at: float) -> None:
    if (remaining_s := ends_at - time.monotonic()) > 0:
        time.sleep(remaining_s)


def _create_error(error_number: int) -> OSError:
    return OSError(error_number, os.strerror(error_number))
