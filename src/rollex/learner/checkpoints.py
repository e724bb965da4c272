"""Checkpoints on a file system that every rank shares: a file, or a directory of files.

These functions do not use the client, so a trainer may call them in any thread and at any time.
"""

import contextlib
import json
import os
import secrets
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path

from blake3 import blake3

from rollex.learner.batches import ExternalCheckpoint
from rollex.protocol.errors import ConfigError, CorruptDataError

# Has the digest of each other file in a directory checkpoint. Its own digest is the checkpoint's.
MANIFEST_NAME = "rollex-manifest.json"
_CHUNK_BYTES = 2**22


@contextlib.contextmanager
def create_checkpoint_path(parent_directory: Path | str, suffix: str = "") -> Iterator[Path]:
    """Yield a new absolute path, at which the caller creates a file or a directory.

    An exception deletes it. So publish after the block: a call that raises may still commit.
    No name is used twice, because a fenced trainer may still write and delete its checkpoints.
    """
    parent = Path(parent_directory).resolve()
    parent.mkdir(parents=True, exist_ok=True)
    path = parent / f"{secrets.token_hex(16)}{suffix}"
    try:
        yield path
    except BaseException:
        with contextlib.suppress(OSError):
            _delete_path(path)
        raise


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


def _delete_path(path: Path) -> None:
    if path.is_dir():
        shutil.rmtree(path)
    else:
        path.unlink()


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
