"""Exclusive use of a directory by one process."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path

from rollex.protocol.errors import RollexError
from rollex.storage.disk import Disk


@contextlib.contextmanager
def lock_directory(directory: Path, disk: Disk | None = None) -> Iterator[None]:
    """Create and lock `directory`. The kernel releases the lock however the process ends."""
    try:
        (disk or Disk()).create_directory(directory)
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    except OSError as error:
        raise RollexError(f"cannot use directory {directory}: {error.strerror}") from error
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise RollexError(
                f"directory {directory} is in use by another rollex process"
            ) from error
        # A forked child shares the lock and would otherwise keep it.
        stack.callback(fcntl.flock, descriptor, fcntl.LOCK_UN)
        yield
