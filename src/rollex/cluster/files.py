"""File operations that raise on every error, and whose changes are durable.

`Path.exists` and `Path.glob` take some errors for an absence, and more in each Python release.
"""

import shutil
from pathlib import Path

from rollex.storage.disk import Disk


def has_entry(path: Path) -> bool:
    """Return whether `path` exists. A link whose target is not mounted does."""
    try:
        path.lstat()
    except (FileNotFoundError, NotADirectoryError):
        return False
    return True


def list_entries(directory: Path) -> list[Path]:
    """Return the sorted entries of `directory`, or none if it is absent."""
    return sorted(directory.iterdir()) if has_entry(directory) else []


def delete_file(path: Path) -> None:
    if has_entry(path):
        path.unlink()
        Disk().sync_directory(path.parent)


def rename_entry(source: Path, destination: Path) -> None:
    source.rename(destination)
    for directory in {source.parent, destination.parent}:
        Disk().sync_directory(directory)


def delete_tree(directory: Path) -> None:
    """An interruption leaves a part of `directory`, so nothing may read it any more."""
    if has_entry(directory):
        shutil.rmtree(directory)
        Disk().sync_directory(directory.parent)
