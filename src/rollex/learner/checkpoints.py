"""Checkpoints on a file system that every rank shares: a file, or a directory of files.

These functions do not use the client, so a trainer may call them in any thread and at any time.
"""

import contextlib
import fcntl
import json
import os
import secrets
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

from blake3 import blake3

from rollex.learner.batches import ExternalCheckpoint
from rollex.protocol.errors import ConfigError, CorruptDataError

# Has the digest of each other file in a directory checkpoint. Its own digest is the checkpoint's.
MANIFEST_NAME = "rollex-manifest.json"
# Suffixes of the marker beside a checkpoint that is being written, or deleted after a crash.
_WRITING_SUFFIX, _ABANDONED_SUFFIX = ".rollex-writing", ".rollex-abandoned"
# A marker is a directory with a file that the writer locks, and one with that file's identity.
_LOCK_NAME, _IDENTITY_NAME = "lock", "identity"
_CHUNK_BYTES = 2**22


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
    marker_path = Path(f"{path}{_WRITING_SUFFIX}")
    marker_path.mkdir()
    try:
        with (marker_path / _LOCK_NAME).open("xb") as lock:
            _try_lock(lock)
            (marker_path / _IDENTITY_NAME).write_bytes(_identify_file(lock))
            _sync_path(marker_path / _IDENTITY_NAME)
            yield path
            # This fails if another process has taken the marker, and so may have deleted files.
            (marker_path / _IDENTITY_NAME).unlink()
            _sync_path(marker_path)
    except BaseException:
        with contextlib.suppress(OSError):
            _delete_path(path)
            _delete_path(marker_path)
        raise
    shutil.rmtree(marker_path, ignore_errors=True)
    _sync_path(parent)


def finish_checkpoint(path: Path | str) -> ExternalCheckpoint:
    """Make a completely written file or directory durable, and return it for `TrainerState`."""
    path = Path(path).resolve()
    hashed_path = path
    if path.is_dir():
        hashed_path = path / MANIFEST_NAME
        members = sorted(set(path.rglob("*")) - {hashed_path})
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
            _sync_path(member)
    _sync_path(path)
    # Any ancestor may be new. One that is not readable or is on another file system is not.
    for ancestor in path.parents:
        if ancestor.stat().st_dev == path.stat().st_dev and os.access(ancestor, os.R_OK):
            _sync_path(ancestor)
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
            _delete_path(marker_path)


def _delete_marker(checkpoint_path: Path) -> None:
    """Delete it, unless its writer is still running."""
    marker_path = Path(f"{checkpoint_path}{_WRITING_SUFFIX}")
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


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
