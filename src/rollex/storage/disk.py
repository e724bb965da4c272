"""The single interface through which a ledger node changes its data directory.

Reads bypass it. Every method blocks and raises `OSError` on failure. Every system call goes
through this module's name `os`, which fault runs bind to a slow, full or power-losing file system.
"""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

from rollex.transport.frames import Buffer

_TEMPORARY_SUFFIX = ".tmp"
# IOV_MAX of Linux and macOS.
_MAX_PARTS_PER_WRITE = 1024

# A node is unhealthy while one of its writes takes longer.
HUNG_WRITE_TIMEOUT_S = 5.0


class Disk:
    """The local file system."""

    _OPEN_FLAGS = os.O_RDWR | os.O_CREAT | os.O_CLOEXEC

    def open_file(self, path: Path) -> int:
        """Open `path` for reading and writing, creating it if needed; return its descriptor."""
        return os.open(path, self._OPEN_FLAGS, 0o600)

    def close_file(self, descriptor: int) -> None:
        os.close(descriptor)

    def write_parts_at(self, descriptor: int, parts: Sequence[Buffer], offset: int) -> None:
        """Write the concatenation of `parts` at `offset`. It is durable only after `sync_file`."""
        for start in range(0, len(parts), _MAX_PARTS_PER_WRITE):
            buffers = parts[start : start + _MAX_PARTS_PER_WRITE]
            end_offset = offset + sum(map(len, buffers))
            while offset < end_offset:
                written_bytes = os.pwritev(descriptor, buffers, offset)
                offset += written_bytes
                if offset < end_offset:
                    buffers = [memoryview(b"".join(buffers))[written_bytes:]]

    def truncate_file(self, descriptor: int, size: int) -> None:
        os.ftruncate(descriptor, size)

    def sync_file(self, descriptor: int) -> None:
        """Make the file's content and size durable.

        After a failure the kernel may have dropped the unsynced pages, and a second call would
        report success. The caller must treat everything since the last success as lost.
        """
        getattr(os, "fdatasync", os.fsync)(descriptor)

    def rename_file(self, source: Path, destination: Path) -> None:
        os.replace(source, destination)  # noqa: PTH105

    def delete_file(self, path: Path) -> None:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)  # noqa: PTH108

    def sync_directory(self, path: Path) -> None:
        """Make the creations, renames and deletions in the directory `path` durable."""
        descriptor = os.open(path, os.O_RDONLY | os.O_CLOEXEC)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)

    def get_space(self, path: Path) -> tuple[int, int]:
        """Return the total and the free bytes of the file system that holds `path`."""
        usage = os.statvfs(path)
        return usage.f_blocks * usage.f_frsize, usage.f_bavail * usage.f_frsize

    def write_at(self, descriptor: int, data: Buffer, offset: int) -> None:
        self.write_parts_at(descriptor, [data], offset)

    def write_durably(self, descriptor: int, parts: Sequence[Buffer], offset: int) -> None:
        self.write_parts_at(descriptor, parts, offset)
        self.sync_file(descriptor)

    def create_directory(self, path: Path) -> None:
        """Durably create `path` and its missing parents."""
        if not path.is_dir():
            self.create_directory(path.parent)
            path.mkdir(mode=0o700, exist_ok=True)
            self.sync_directory(path.parent)

    def replace_file(self, path: Path, data: bytes) -> None:
        """Durably and atomically give `path` the content `data`."""
        temporary_path = path.with_name(path.name + _TEMPORARY_SUFFIX)
        descriptor = self.open_file(temporary_path)
        try:
            self.truncate_file(descriptor, 0)
            self.write_at(descriptor, data, 0)
            self.sync_file(descriptor)
        finally:
            self.close_file(descriptor)
        self.rename_file(temporary_path, path)
        self.sync_directory(path.parent)


class SynchronousDisk(Disk):
    """Makes every write durable in one system call, after which a thread needs the GIL only once.

    It is for files whose writes must all be durable (journal/blob-store-stages.md).
    """

    _OPEN_FLAGS = Disk._OPEN_FLAGS | os.O_DSYNC

    def write_durably(self, descriptor: int, parts: Sequence[Buffer], offset: int) -> None:
        self.write_parts_at(descriptor, parts, offset)
