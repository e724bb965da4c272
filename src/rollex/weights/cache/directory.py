"""A cache directory, which its owner may delete at any time and may keep other files in."""

import contextlib
import errno
import re
from collections.abc import Iterator
from pathlib import Path

from rollex.protocol.errors import CorruptDataError

_BLOCK_BYTES = 512
# These say nothing about the file's content.
_ENVIRONMENT_ERRNOS = frozenset(
    {errno.ENOENT, errno.EACCES, errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOSPC}
)


@contextlib.contextmanager
def detect_unreadable_file(path: Path) -> Iterator[None]:
    """Raise `CorruptDataError` for a read error, such as that of a bad sector."""
    try:
        yield
    except OSError as error:
        if error.errno in _ENVIRONMENT_ERRNOS:
            raise
        raise CorruptDataError(f"cannot read {path}: {error.strerror}") from error


class CacheDirectory:
    """One process uses it at a time."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._undeleted_paths: set[Path] = set()

    def create_path(self, name: str) -> Path:
        """Return the path of a file that is about to be written, in an existing directory."""
        self._path.mkdir(parents=True, exist_ok=True)
        self._undeleted_paths.discard(self._path / name)
        return self._path / name

    def list_files(self, name_pattern: re.Pattern[str]) -> list[tuple[Path, re.Match[str]]]:
        return [
            (path, match)
            for path in self._path.glob("*")
            if (match := name_pattern.fullmatch(path.name))
        ]

    def count_used_bytes(self) -> int:
        """Return the disk space of this program's files, without holes and repeated links."""
        sizes = {}
        for path in self._path.glob("rollex-*"):
            with contextlib.suppress(FileNotFoundError):
                status = path.stat()
                # Windows has no `st_blocks`, and leaves no holes.
                allocated_bytes = getattr(status, "st_blocks", status.st_size) * _BLOCK_BYTES
                sizes[status.st_ino] = min(status.st_size, allocated_bytes)
        return sum(sizes.values())

    def delete_file(self, path: Path) -> None:
        """Windows refuses while any process maps the file, so each deletion retries the others."""
        for pending_path in {path, *self._undeleted_paths}:
            try:
                pending_path.unlink(missing_ok=True)
                self._undeleted_paths.discard(pending_path)
            except PermissionError:
                self._undeleted_paths.add(pending_path)
