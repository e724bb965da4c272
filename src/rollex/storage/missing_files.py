"""Detects data files that were deleted while in use. Writes to such a file still succeed."""

import contextlib
import os
from pathlib import Path

from rollex.protocol.errors import RollexError

# Between two searches for the files that are not being written.
FILE_CHECK_INTERVAL_S = 0.5


class MissingFileError(RollexError):
    def __init__(self, path: Path) -> None:
        super().__init__(f"{path} was deleted or moved while in use; restart to recover")


def check_file_linked(descriptor: int, path: Path) -> None:
    """Call after a write, and before confirming it."""
    if os.fstat(descriptor).st_nlink == 0:
        raise MissingFileError(path)


def check_same_directory(path: Path, opened: os.stat_result) -> None:
    """Raise if `path` is no longer the directory that was `opened`, as after a late mount."""
    with contextlib.suppress(FileNotFoundError):
        if os.path.samestat(path.stat(), opened):
            return
    raise MissingFileError(path)
