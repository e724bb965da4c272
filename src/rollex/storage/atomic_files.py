"""Output files that are either complete and durable, or absent."""

import contextlib
import fcntl
import os
from collections.abc import Iterator
from pathlib import Path

from rollex.protocol.errors import RollexError
from rollex.storage.disk import Disk


@contextlib.contextmanager
def write_atomically(path: Path, mode: int = 0o666) -> Iterator[Path]:
    """Yield the path of an empty file with `mode`, which replaces `path` if the block succeeds.

    Raise `RollexError` while another call writes the same `path`.
    """
    if path.is_dir():
        raise RollexError(f"cannot write {path}: it is a directory")
    partial_path = path.with_name(f"{path.name}.partial")
    try:
        with _lock_file(partial_path, mode) as descriptor:
            try:
                os.ftruncate(descriptor, 0)
                yield partial_path
                os.fsync(descriptor)
                partial_path.replace(path)
            except BaseException:
                with contextlib.suppress(OSError):
                    partial_path.unlink()
                raise
        Disk().sync_directory(path.parent)
    except OSError as error:
        raise RollexError(f"cannot write {path}: {error}") from error


@contextlib.contextmanager
def lock_output_file(path: Path) -> Iterator[None]:
    """Raise `RollexError` while another call has locked `path`, which need not exist."""
    lock_path = path.with_name(f"{path.name}.rollex-lock")
    with contextlib.ExitStack() as stack:
        try:
            stack.enter_context(_lock_file(lock_path, 0o666))
        except OSError as error:
            raise RollexError(f"cannot write {path}: {error}") from error
        stack.callback(lock_path.unlink, missing_ok=True)
        yield


@contextlib.contextmanager
def _lock_file(path: Path, mode: int) -> Iterator[int]:
    """Create and lock `path`, and yield its descriptor. The holder may rename or delete it."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, mode)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            # The previous holder may have renamed the file between the two calls.
            is_locked = os.path.samestat(os.fstat(descriptor), path.stat())
        except (BlockingIOError, FileNotFoundError):
            is_locked = False
        if not is_locked:
            raise RollexError(f"{path} is in use by another rollex process")
        yield descriptor
    finally:
        os.close(descriptor)
