"""Checkpoints on a file system that every rank shares: a file, or a directory of files.

These functions do not use the client, so a trainer may call them in any thread and at any time.
"""

import contextlib
import fcntl
import json
import os
import secrets
import shutil
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from pathlib import Path
from typing import BinaryIO, TypeVar

from blake3 import blake3

from rollex.learner.batches import ExternalCheckpoint
from rollex.learner.uncommitted import (
    RECORD_SUFFIX,
    delete_record,
    sync_path,
    uncommitted_paths,
)
from rollex.protocol.errors import ConfigError, CorruptDataError

# Has the digest of each other file in a directory checkpoint. Its own digest is the checkpoint's.
MANIFEST_NAME = "rollex-manifest.json"
# Suffixes of the marker beside a checkpoint that is being written, or deleted after a crash.
_WRITING_SUFFIX, _ABANDONED_SUFFIX = ".rollex-writing", ".rollex-abandoned"
# A marker is a directory with a file that the writer locks, and one with that file's identity.
_LOCK_NAME, _IDENTITY_NAME = "lock", "identity"
_CHUNK_BYTES = 2**22

T = TypeVar("T")


class WritingMarker:
    """Says that no ledger names a checkpoint. Once its lock is free, the checkpoint is deleted."""

    def __init__(self, checkpoint_path: Path) -> None:
        self.path = Path(f"{checkpoint_path}{_WRITING_SUFFIX}")
        self._checkpoint_path = checkpoint_path
        self._lock: BinaryIO | None = None

    def create_files(self) -> None:
        self.path.mkdir()
        self._lock = (self.path / _LOCK_NAME).open("xb")
        _try_lock(self._lock)
        (self.path / _IDENTITY_NAME).write_bytes(_identify_file(self._lock))
        sync_path(self.path / _IDENTITY_NAME)

    def remove_files(self) -> None:
        """Raise `OSError` if another process has taken the marker, and may have deleted files."""
        uncommitted_paths.record_path(self._checkpoint_path)
        (self.path / _IDENTITY_NAME).unlink()
        sync_path(self.path)
        self.release_lock()
        shutil.rmtree(self.path, ignore_errors=True)
        sync_path(self.path.parent)

    def release_lock(self) -> None:
        if self._lock is not None:
            self._lock.close()


# By checkpoint path, inside `call_keeping_marker`.
_kept_markers: ContextVar[dict[str, WritingMarker] | None] = ContextVar("markers", default=None)


@contextlib.contextmanager
def create_checkpoint_path(parent_directory: Path | str, suffix: str = "") -> Iterator[Path]:
    """Yield a new absolute path, at which the caller creates a file or a directory.

    An exception deletes it, and after a crash the next call does. So publish only after the block.
    No name is used twice, because a fenced trainer may still write and delete its checkpoints.
    """
    parent = Path(parent_directory).resolve()
    parent.mkdir(parents=True, exist_ok=True)
    _delete_abandoned_paths(parent)
    path = parent / f"{secrets.token_hex(16)}{suffix}"
    marker = WritingMarker(path)
    try:
        marker.create_files()
        yield path
        if (kept_markers := _kept_markers.get()) is None:
            marker.remove_files()
        else:
            kept_markers[str(path)] = marker
    except BaseException:
        marker.release_lock()
        with contextlib.suppress(OSError):
            _delete_path(path)
            _delete_path(marker.path)
        raise


def call_keeping_marker(function: Callable[[], T]) -> tuple[T, WritingMarker | None]:
    """Return the result of a checkpoint function, and its marker if `function` created its path.

    Until the caller removes the marker, the checkpoint is deleted after a crash like a partial one.
    """
    markers: dict[str, WritingMarker] = {}
    token = _kept_markers.set(markers)
    try:
        result = function()
        uri = result.uri if isinstance(result, ExternalCheckpoint) else ""
        return result, markers.pop(uri, None)
    finally:
        _kept_markers.reset(token)
        for marker in markers.values():
            marker.remove_files()


def finish_checkpoint(path: Path | str) -> ExternalCheckpoint:
    """Make a completely written file or directory durable, and return it for `TrainerState`."""
    path = Path(path).resolve()
    hashed_path = path
    if path.is_dir():
        hashed_path = path / MANIFEST_NAME
        members = sorted(
            member
            for member in set(path.rglob("*")) - {hashed_path}
            if not _is_temporary(member.relative_to(path))
        )
        if link := next(filter(Path.is_symlink, members), None):
            raise ConfigError(f"{link} is a symbolic link; a checkpoint must contain its files")
        digests = {
            member.relative_to(path).as_posix(): _hash_file(member).hex()
            for member in members
            if member.is_file()
        }
        if not digests:
            raise ConfigError(f"the checkpoint directory {path} has no files")
        hashed_path.write_text(json.dumps(digests, indent=1), encoding="utf-8")
        for member in (*members, hashed_path):
            sync_path(member)
    sync_path(path)
    # Any ancestor may be new. One that is not readable or is on another file system is not.
    for ancestor in path.parents:
        if ancestor.stat().st_dev == path.stat().st_dev and os.access(ancestor, os.R_OK):
            sync_path(ancestor)
    return ExternalCheckpoint(str(path), _hash_file(hashed_path))


def verify_checkpoint(checkpoint: ExternalCheckpoint) -> Path:
    """Return the path, or raise `CorruptDataError` with the file that is missing or changed."""
    path = Path(checkpoint.uri)
    # A snapshot of the file system can have the original marker of a complete checkpoint.
    _delete_marker(path)
    if not path.is_dir():
        _check_file(path, checkpoint.digest)
        return path
    _check_file(path / MANIFEST_NAME, checkpoint.digest)
    for name, digest in json.loads((path / MANIFEST_NAME).read_bytes()).items():
        _check_file(path / name, bytes.fromhex(digest))
    return path


def delete_checkpoints(uris: Iterable[str]) -> None:
    """Delete those of `list_released_checkpoints()`. A directory without a manifest is kept."""
    for path in map(Path, uris):
        # An earlier session may have deleted it, and a fenced one may be deleting it.
        with contextlib.suppress(FileNotFoundError):
            if not path.is_dir():
                path.unlink()
            elif (manifest_path := path / MANIFEST_NAME).exists():
                # The manifest is last, so that the next session finishes an interrupted deletion.
                for member in set(path.iterdir()) - {manifest_path}:
                    _delete_path(member)
                shutil.rmtree(path)
        _delete_marker(path)
        delete_record(path)


def _is_temporary(member: Path) -> bool:
    """The marker and the record of a path within a checkpoint are deleted before its commit."""
    suffixes = (_WRITING_SUFFIX, _ABANDONED_SUFFIX, RECORD_SUFFIX)
    return any(part.endswith(suffixes) for part in member.parts)


def _delete_abandoned_paths(parent: Path) -> None:
    """Delete what a dead process was writing. No ledger or backup can name it.

    Only the writer's own marker proves that. A copy of it outlasts the write, so its checkpoint
    may since have been finished, committed and copied too.
    """
    for marker_path in parent.glob(f"*{_WRITING_SUFFIX}"):
        with contextlib.suppress(OSError), (marker_path / _LOCK_NAME).open("r+b") as lock:
            is_original = (marker_path / _IDENTITY_NAME).read_bytes() == _identify_file(lock)
            # The writer may finish at any time until the lock is taken.
            if is_original and _try_lock(lock) and (marker_path / _IDENTITY_NAME).exists():
                marker_path.rename(marker_path.with_suffix(_ABANDONED_SUFFIX))
    for marker_path in parent.glob(f"*{_ABANDONED_SUFFIX}"):
        with contextlib.suppress(OSError):
            _delete_path(marker_path.with_suffix(""))
            delete_record(marker_path.with_suffix(""))
            _delete_path(marker_path)


def _delete_marker(checkpoint_path: Path) -> None:
    """Delete it, unless its writer is still running."""
    marker_path = WritingMarker(checkpoint_path).path
    with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
        lock_path = marker_path / _LOCK_NAME
        if not lock_path.exists() or _try_lock(stack.enter_context(lock_path.open("r+b"))):
            _delete_path(marker_path)


def _identify_file(file: BinaryIO) -> bytes:
    """No copy has both values: a program cannot set `st_ctime_ns`, and a new link changes it."""
    status = os.fstat(file.fileno())
    return f"{status.st_ino} {status.st_ctime_ns}".encode()


def _try_lock(file: BinaryIO) -> bool:
    """Return False also on a file system without locks, where nothing counts as abandoned."""
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        return False
    return True


def _delete_path(path: Path) -> None:
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def _check_file(path: Path, expected_digest: bytes) -> None:
    if not path.is_file():
        raise CorruptDataError(f"{path} is missing, but is part of the run's latest checkpoint")
    if _hash_file(path) != expected_digest:
        raise CorruptDataError(f"{path} differs from the checkpoint in the ledger")


def _hash_file(path: Path) -> bytes:
    hasher = blake3()
    with path.open("rb") as file:
        while chunk := file.read(_CHUNK_BYTES):
            hasher.update(chunk)
    return hasher.digest()
