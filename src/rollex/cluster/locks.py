"""Exclusive use of a directory by one process."""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path

from rollex.protocol.errors import RollexError
from rollex.storage.disk import Disk


@contextlib.contextmanager
def lock_directory(directory: Path, lock_file_name: str = "lock") -> Iterator[None]:
    """Create and lock `directory`. The kernel releases the lock however the process ends."""
    try:
        Disk().create_directory(directory)
        file = (directory / lock_file_name).open("a")
    except OSError as error:
        raise RollexError(f"cannot use directory {directory}: {error.strerror}") from error
    with file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise RollexError(
                f"directory {directory} is in use by another rollex process"
            ) from error
        try:
            yield
        finally:
            # A forked child shares the lock and would otherwise keep it.
            fcntl.flock(file, fcntl.LOCK_UN)
