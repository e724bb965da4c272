"""Portable file operations on a volunteer's data directory."""

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

import filelock

from rollex.protocol.errors import RollexError

LOCK_FILE_NAME = "worker.lock"
_WINDOWS_RENAME_RETRY_COUNT = 20


def replace_file(path: Path, data: bytes, *, is_durable: bool = True) -> None:
    """Atomically give `path` the content `data`, readable only by this user."""
    temporary_path = path.with_name(path.name + ".tmp")
    with open(temporary_path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(data)
        if is_durable:
            file.flush()
            os.fsync(file.fileno())
    _rename_file(temporary_path, path)
    if is_durable:
        sync_directory(path.parent)


def update_small_file(path: Path, data: bytes, *, is_durable: bool = True) -> None:
    """Replace it, or else overwrite it, which on most file systems needs no free space."""
    try:
        replace_file(path, data, is_durable=is_durable)
    except OSError:
        if not path.exists():
            raise
        with path.open("r+b") as file:
            file.write(data)
            file.truncate()
            if is_durable:
                os.fsync(file.fileno())


def sync_directory(path: Path) -> None:
    # Windows cannot open a directory.
    if os.name == "posix":
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def _rename_file(source: Path, destination: Path) -> None:
    """On Windows a reader of `destination`, such as a virus scanner, blocks its replacement."""
    for _ in range(_WINDOWS_RENAME_RETRY_COUNT if os.name == "nt" else 0):
        with contextlib.suppress(PermissionError):
            source.replace(destination)
            return
        time.sleep(0.05)
    source.replace(destination)


@contextlib.contextmanager
def lock_data_directory(directory: Path) -> Iterator[None]:
    """Create `directory` and keep other workers out of it."""
    # The wait outlasts `is_data_directory_locked` in another process.
    lock = filelock.FileLock(directory / LOCK_FILE_NAME, timeout=0.2)
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        lock.acquire()
    except filelock.Timeout as error:
        raise RollexError(
            f"a worker is already running in {directory}; stop it or pass another --data-dir"
        ) from error
    except OSError as error:
        raise RollexError(f"cannot use the data directory {directory}: {error.strerror}") from error
    try:
        yield
    finally:
        lock.release()


def is_data_directory_locked(directory: Path, lock_name: str = LOCK_FILE_NAME) -> bool:
    path = directory / lock_name
    if not path.exists():
        return False
    try:
        with filelock.FileLock(path, blocking=False):
            return False
    except filelock.Timeout:
        return True
