"""An error is not an absence: only ENOENT or a failed checksum says what a file lacks.

Every read of a node's start goes through here. `Path.exists` and `Path.glob` hide some errors.
"""

import contextlib
import errno
from collections.abc import Iterator
from pathlib import Path

from rollex.protocol.errors import RollexError

# A bad sector, and the checksum and structure errors of ext4 and XFS (EUCLEAN is 117).
_DISK_FAULT_NUMBERS = (errno.EIO, errno.EBADMSG, 117)


class UnreadableFileError(RollexError, OSError):
    """The file or directory at `path` may be intact."""

    def __init__(self, path: Path, error: OSError) -> None:
        super().__init__(f"cannot read {path}: {error.strerror or error}")
        self.path = path
        # False for errors such as EACCES and EMFILE, which new files would not end.
        self.is_disk_fault = error.errno in _DISK_FAULT_NUMBERS


@contextlib.contextmanager
def report_unreadable(path: Path) -> Iterator[None]:
    """Turn every `OSError` but `FileNotFoundError` into `UnreadableFileError`."""
    try:
        yield
    except FileNotFoundError:
        raise
    except OSError as error:
        raise UnreadableFileError(path, error) from error


def read_optional_file(path: Path, max_bytes: int = -1) -> bytes | None:
    """Return None only if `path` does not exist."""
    with contextlib.suppress(FileNotFoundError), report_unreadable(path), path.open("rb") as file:
        return file.read(max_bytes)
    return None


def list_optional_directory(path: Path) -> list[Path]:
    """Return the sorted entries of `path`, or none if it does not exist."""
    with contextlib.suppress(FileNotFoundError), report_unreadable(path):
        return sorted(path.iterdir())
    return []
