"""The backup file: a tar archive of a header, each cell's state, and one member for each blob.

A backup directory has such an archive without blobs, and a file for each blob under its member's
name. A later backup to the directory writes only the blobs that are new or damaged. Its archive has
a new name and lists its blobs, so a copy that deletes last holds a whole backup at every moment.
"""

import asyncio
import contextlib
import errno
import io
import logging
import os
import re
import shutil
import tarfile
from collections.abc import Container, Iterator, Sequence
from itertools import islice
from pathlib import Path
from typing import Protocol

import msgspec

from rollex.cluster.files import delete_file, has_entry
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.storage.atomic_files import lock_output_file, write_atomically
from rollex.storage.blob_batch import BULK_FLAG, MAX_BLOB_BYTES, PUBLIC_FLAG, Blob, create_blob
from rollex.storage.disk import Disk
from rollex.storage.locks import lock_directory
from rollex.storage.page_cache import evict_cached_pages

BACKUP_FORMAT = 1
_HEADER_NAME = "backup.json"
_STATE_NAME = "state"
# The group is a sequence number, which the archive of 0.5.0 lacks.
_ARCHIVE_PATTERN = re.compile(r"state(?:-(\d+)-[0-9a-f]+)?\.tar")
_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_TEMPORARY_FILE_PATTERNS = ("state*.tar.partial", "public/*.tmp", "private/*.tmp")
_BLOB_FLAGS = {"public": BULK_FLAG | PUBLIC_FLAG, "private": BULK_FLAG}
_FORMAT_ERRORS = (tarfile.TarError, msgspec.DecodeError, UnicodeError, CorruptDataError)

_logger = logging.getLogger(__name__)


class _Header(msgspec.Struct):
    format: int
    state_digest: str
    remote_state_digests: list[str] = []
    # The files of a backup directory that the states need. 0.5.0 did not list them.
    blob_names: list[str] | None = None


class BackupWriter(Protocol):
    def reuse_blob(self, digest: bytes, *, is_public: bool) -> bool:
        """Keep the blob if the previous backup has it intact, and return whether it does."""

    def add_blob(self, digest: bytes, data: bytes, *, is_public: bool) -> None: ...


class ArchiveWriter:
    def __init__(
        self, archive: tarfile.TarFile, *states: bytes, blob_names: list[str] | None = None
    ) -> None:
        self._archive = archive
        digests = [compute_digest(state).hex() for state in states]
        header = _Header(BACKUP_FORMAT, digests[0], digests[1:], blob_names)
        self._add_member(_HEADER_NAME, msgspec.json.encode(header))
        for index, state in enumerate(states):
            self._add_member(f"{_STATE_NAME}-{index}" if index else _STATE_NAME, state)

    def reuse_blob(self, digest: bytes, *, is_public: bool) -> bool:
        return False

    def add_blob(self, digest: bytes, data: bytes, *, is_public: bool) -> None:
        self._add_member(_format_member_name(digest, is_public), data)

    def _add_member(self, name: str, data: bytes) -> None:
        member = tarfile.TarInfo(name)
        member.size, member.mode = len(data), 0o600
        self._archive.addfile(member, io.BytesIO(data))


class _DirectoryWriter:
    def __init__(self, directory: Path, intact_names: Container[str]) -> None:
        self._directory = directory
        self._intact_names = intact_names
        self.blob_names: set[str] = set()

    def reuse_blob(self, digest: bytes, *, is_public: bool) -> bool:
        name = _format_member_name(digest, is_public)
        if not (self._directory / name).exists():
            return False
        if name not in self._intact_names and not _verify_blob_file(self._directory, name):
            return False
        self.blob_names.add(name)
        return True

    def add_blob(self, digest: bytes, data: bytes, *, is_public: bool) -> None:
        name = _format_member_name(digest, is_public)
        Disk().replace_file(self._directory / name, data)
        self.blob_names.add(name)


def lock_backup(path: Path) -> contextlib.AbstractContextManager[None]:
    """Exclude other writers of `path`. Hold the lock from before the state is copied."""
    return lock_directory(path) if path.is_dir() else lock_output_file(path)


def check_backup_owner(path: Path, data_directory: Path) -> None:
    """Refuse root's update of the ledger's user's directory, which that user could not repeat."""
    if os.geteuid() != 0 or not path.is_dir() or (owner_id := path.stat().st_uid) == 0:
        return
    if any(node.stat().st_uid == owner_id for node in data_directory.glob("ledger-*/")):
        raise RollexError(
            f"{path} belongs to the ledger's user (ID {owner_id}), whose backups would fail on "
            "root's files; run this command as that user, with `runuser -u rollex --`"
        )


async def verify_blob_files(path: Path) -> set[str]:
    """Read every blob file of a backup directory, and return the names of the intact ones."""
    try:
        names = _list_member_names(path)
    except OSError as error:
        raise RollexError(f"cannot read {path}: {error}") from error
    return {name for name in names if await asyncio.to_thread(_verify_blob_file, path, name)}


@contextlib.contextmanager
def open_backup_writer(
    path: Path,
    *states: bytes,
    needed_digests: Container[bytes] = (),
    intact_names: Container[str] = (),
) -> Iterator[BackupWriter]:
    """The previous backup in the file or directory `path` stays whole until the block succeeds.

    Of the blobs that an interrupted update has left, only `needed_digests` can be reused. Each
    reused file is read first, unless it is among the `intact_names` from `verify_blob_files`.
    """
    if not path.is_dir():
        with _create_archive(path) as archive:
            yield ArchiveWriter(archive, *states)
        return
    names = {entry.name for entry in path.iterdir()} - {"lost+found"}
    if not (names >= _BLOB_FLAGS.keys() or names <= _BLOB_FLAGS.keys()):
        raise RollexError(f"cannot write {path}: it is a directory that holds other files")
    try:
        for visibility in _BLOB_FLAGS:
            Disk().create_directory(path / visibility)
        _delete_unlisted_files(path, needed_digests)
        writer = _DirectoryWriter(path, intact_names)
        yield writer
        _replace_archives(path, states, writer.blob_names)
    except (OSError, RollexError) as error:
        cause = error if isinstance(error, OSError) else error.__cause__
        if isinstance(cause, OSError) and cause.errno in (errno.ENOSPC, errno.EDQUOT):
            # The file system may also be a ledger node's.
            with contextlib.suppress(OSError):
                _delete_unlisted_files(path, ())
        if isinstance(error, RollexError):
            raise
        raise RollexError(f"cannot write {path}: {error}") from error


def list_archive_paths(path: Path) -> list[Path]:
    """Return the files with a state that a backup to `path` replaces, whether intact or not."""
    try:
        if path.is_dir():
            return [archive_path for _, archive_path in _list_archives(path)]
        return [path] if has_entry(path) and path.stat().st_size else []
    except OSError as error:
        raise RollexError(f"cannot read {path}: {error}") from error


def duplicate_backup(path: Path, name: str, archive_path: Path | None = None) -> Path:
    """Copy a backup directory to its subdirectory `name`, or a file to one with that suffix.

    `archive_path` selects one of a directory's archives, which a newer one would hide in the copy.
    """
    try:
        if not path.is_dir():
            copy_path = path.with_name(f"{path.name}.{name}")
            _link_or_copy_files({path: copy_path})
            return copy_path
        # The archives come last, since one of 0.5.0 does not list the blobs that it needs.
        archive_paths = [archive_path] if archive_path else list_archive_paths(path)
        for names in (_list_member_names(path), [each.name for each in archive_paths]):
            _link_or_copy_files({path / each: path / name / each for each in names})
    except OSError as error:
        raise RollexError(f"cannot preserve the previous backup in {path}: {error}") from error
    return path / name


def _link_or_copy_files(destinations_by_source: dict[Path, Path]) -> None:
    directories = {destination.parent for destination in destinations_by_source.values()}
    for directory in directories:
        Disk().create_directory(directory)
    for source, destination in destinations_by_source.items():
        try:
            destination.hardlink_to(source)
        except FileExistsError:
            continue
        except OSError:
            with write_atomically(destination, 0o600) as partial_path:
                shutil.copyfile(source, partial_path)
    for directory in directories:
        Disk().sync_directory(directory)


@contextlib.contextmanager
def read_backup(path: Path) -> Iterator[tuple[list[bytes], Iterator[Blob]]]:
    """Yield the cells' encoded states and the blobs, each checked against its digest."""
    try:
        if path.is_dir():
            header, states = _read_newest_complete_archive(path)
            yield states, _read_directory_blobs(path, header.blob_names)
        else:
            with _open_archive(path) as members:
                yield _read_states(members)[1], (_decode_blob(*member) for member in members)
    except _FORMAT_ERRORS as error:
        raise CorruptDataError(f"{path} is not an intact rollex backup: {error}") from error


@contextlib.contextmanager
def _create_archive(path: Path) -> Iterator[tarfile.TarFile]:
    # The state holds the secret of the audit draw.
    with write_atomically(path, 0o600) as partial_path, tarfile.open(partial_path, "w") as archive:
        yield archive


@contextlib.contextmanager
def _open_archive(path: Path) -> Iterator[Iterator[tuple[str, bytes]]]:
    try:
        file = path.open("rb")
    except OSError as error:
        raise RollexError(f"cannot read {path}: {error.strerror}") from error
    with file, tarfile.open(fileobj=file, mode="r|") as archive:
        yield ((member.name, _read_member(archive, member)) for member in archive)


def _list_archives(directory: Path) -> list[tuple[int, Path]]:
    """Return the sequence number and path of each archive in `directory`, newest first."""
    matches = (_ARCHIVE_PATTERN.fullmatch(path.name) for path in directory.iterdir())
    return sorted(((int(m[1] or 0), directory / m[0]) for m in matches if m), reverse=True)


def _replace_archives(directory: Path, states: Sequence[bytes], blob_names: set[str]) -> None:
    """Write the archive of `states`, and then delete every file of the earlier backups."""
    # An interrupted update may have left blobs whose names are not yet durable.
    _sync_blob_directories(directory)
    earlier_archives = _list_archives(directory)
    sequence_number = earlier_archives[0][0] + 1 if earlier_archives else 1
    # The digest keeps the names distinct if `directory` is emptied, and its copy is not.
    name = f"state-{sequence_number:08d}-{compute_digest(states[0]).hex()[:16]}.tar"
    with _create_archive(directory / name) as archive:
        ArchiveWriter(archive, *states, blob_names=sorted(blob_names))
    for _, path in earlier_archives:
        delete_file(path)
    _delete_unlisted_files(directory, ())
    _sync_blob_directories(directory)


def _sync_blob_directories(directory: Path) -> None:
    for visibility in _BLOB_FLAGS:
        Disk().sync_directory(directory / visibility)


def _delete_unlisted_files(directory: Path, spared_digests: Container[bytes]) -> None:
    """Delete temporary files, and the blobs that no archive can need."""
    for pattern in _TEMPORARY_FILE_PATTERNS:
        for path in list(directory.glob(pattern)):
            path.unlink()
    unlisted_names = set(_list_member_names(directory))
    for _, path in _list_archives(directory):
        try:
            with _open_archive(path) as members:
                blob_names = _read_states(members)[0].blob_names
        except (OSError, RollexError, *_FORMAT_ERRORS):
            return
        if blob_names is None:
            return
        unlisted_names.difference_update(blob_names)
    for name in unlisted_names:
        if bytes.fromhex(name.partition("/")[2]) not in spared_digests:
            (directory / name).unlink()


def _read_newest_complete_archive(directory: Path) -> tuple[_Header, list[bytes]]:
    """A directory has several archives if a copy to it, or an update, was interrupted."""
    present_names, defects = set(_list_member_names(directory)), []
    for _, path in _list_archives(directory):
        try:
            with _open_archive(path) as members:
                header, states = _read_states(members)
            if missing_names := set(header.blob_names or ()) - present_names:
                raise CorruptDataError(f"it lacks {len(missing_names)} blobs")
        except _FORMAT_ERRORS as error:
            defects.append(f"{path.name}: {error}")
            continue
        if defects:
            _logger.warning("using the earlier backup %s; %s", path.name, "; ".join(defects))
        return header, states
    raise CorruptDataError("; ".join(defects) or "it has no state-*.tar")


def _read_directory_blobs(directory: Path, names: list[str] | None) -> Iterator[Blob]:
    """Without `names`, yield every intact blob, since the state may not need a damaged one."""
    for name in _list_member_names(directory) if names is None else names:
        if (blob := _read_blob_file(directory, name)) is not None:
            yield blob
        elif names is not None:
            raise CorruptDataError(f"member {name!r} is unreadable or fails its checksum")


def _verify_blob_file(directory: Path, name: str) -> bool:
    evict_cached_pages(directory / name)
    return _read_blob_file(directory, name) is not None


def _read_blob_file(directory: Path, name: str) -> Blob | None:
    try:
        return _decode_blob(name, (directory / name).read_bytes())
    except (OSError, CorruptDataError) as error:
        _logger.warning("%s is damaged: %s", directory / name, error)
        return None


def _format_member_name(digest: bytes, is_public: bool) -> str:
    return f"{'public' if is_public else 'private'}/{digest.hex()}"


def _list_member_names(directory: Path) -> list[str]:
    return [
        f"{visibility}/{path.name}"
        for visibility in _BLOB_FLAGS
        if has_entry(directory / visibility)
        for path in (directory / visibility).iterdir()
        if _DIGEST_PATTERN.fullmatch(path.name)
    ]


def _read_member(archive: tarfile.TarFile, member: tarfile.TarInfo) -> bytes:
    is_oversized = not member.name.startswith(_STATE_NAME) and member.size > MAX_BLOB_BYTES
    file = archive.extractfile(member) if member.isreg() and not is_oversized else None
    if file is None:
        raise CorruptDataError(f"member {member.name!r} is not a file of a plausible size")
    return file.read()


def _read_states(members: Iterator[tuple[str, bytes]]) -> tuple[_Header, list[bytes]]:
    header = msgspec.json.decode(next(members, ("", b""))[1], type=_Header)
    if header.format != BACKUP_FORMAT:
        raise CorruptDataError(f"its format is {header.format}; this release reads {BACKUP_FORMAT}")
    digests = [header.state_digest, *header.remote_state_digests]
    states = [state for _, state in islice(members, len(digests))]
    if [compute_digest(state).hex() for state in states] != digests:
        raise CorruptDataError("the state fails its checksum")
    return header, states


def _decode_blob(name: str, data: bytes) -> Blob:
    visibility, _, stated_digest = name.partition("/")
    digest = compute_digest(data)
    if visibility not in _BLOB_FLAGS or digest.hex() != stated_digest:
        raise CorruptDataError(f"member {name!r} fails its checksum")
    return create_blob(digest, _BLOB_FLAGS[visibility], data)
