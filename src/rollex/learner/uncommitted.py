"""Lets a later session release a complete checkpoint that a killed trainer did not commit.

A record beside the path says that a ledger can name it only by its URI, so the ledger knows whether
it is needed. Nothing here deletes a checkpoint. See journal/bug-306-checkpoint-files-leak.md.
"""

import contextlib
import os
import threading
from collections.abc import Callable
from pathlib import Path

import msgspec

RECORD_SUFFIX = ".rollex-uncommitted"


class Origin(msgspec.Struct, frozen=True):
    """`version` is the highest that a checkpoint which the session finishes now can have."""

    run_id: bytes
    epoch: int
    version: int


class _Record(msgspec.Struct):
    origin: Origin
    identity: tuple[str, int, int]


class UncommittedPaths:
    """One for the process, since `create_checkpoint_path` has no client."""

    def __init__(self) -> None:
        # The open sessions of rank 0. Only those commit checkpoints.
        self.sessions: list[Callable[[], Origin]] = []
        # The recorded paths that no `TrainerState` has named as its `ExternalCheckpoint`.
        self.unclaimed_uris: set[str] = set()
        self._lock = threading.Lock()

    def record_path(self, path: Path) -> None:
        if len(sessions := list(self.sessions)) == 1:
            with self._lock, contextlib.suppress(OSError):
                data = msgspec.json.encode(_Record(sessions[0](), _identify_path(path)))
                self.unclaimed_uris.add(str(path))
                _get_record_path(path).write_bytes(data)

    def delete_unclaimed_records(self) -> None:
        """Call before a commit, whose checkpoint may name these paths in its content."""
        with self._lock:
            for uri in list(self.unclaimed_uris):
                with contextlib.suppress(FileNotFoundError):
                    _get_record_path(uri).unlink()
                    sync_path(Path(uri).parent)
                self.unclaimed_uris.discard(uri)


uncommitted_paths = UncommittedPaths()
os.register_at_fork(after_in_child=uncommitted_paths.sessions.clear)


def delete_record(uri: Path | str) -> None:
    with contextlib.suppress(OSError, ValueError):
        _get_record_path(uri).unlink()


def list_superseded_uris(committed_uri: str, committed: Origin) -> list[str]:
    """Return the paths beside a committed checkpoint that earlier sessions of its run left.

    A restored ledger has another run ID, and a copied path another identity. Neither counts, since
    such a path may be the only copy of a model.
    """
    uris = []
    with contextlib.suppress(OSError, ValueError):
        for record_path in Path(committed_uri).parent.glob(f"*{RECORD_SUFFIX}"):
            with contextlib.suppress(OSError, msgspec.DecodeError):
                record = msgspec.json.decode(record_path.read_bytes(), type=_Record)
                origin, path = record.origin, record_path.with_suffix("")
                is_earlier = origin.epoch < committed.epoch and origin.version <= committed.version
                is_original = origin.run_id == committed.run_id and (
                    record.identity == _identify_path(path)
                )
                if is_earlier and is_original:
                    uris.append(str(path))
    return uris


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _get_record_path(uri: Path | str) -> Path:
    return Path(f"{uri}{RECORD_SUFFIX}")


def _identify_path(path: Path) -> tuple[str, int, int]:
    status = path.stat()
    return str(path), status.st_ino, status.st_ctime_ns
