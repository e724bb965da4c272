"""The backup file: a tar archive of a header, the state, and one member for each blob."""

import contextlib
import io
import tarfile
from collections.abc import Iterator
from pathlib import Path

import msgspec

from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import CorruptDataError, RollexError
from rollex.storage.blob_batch import BULK_FLAG, MAX_BLOB_BYTES, PUBLIC_FLAG, Blob, create_blob

BACKUP_FORMAT = 1
_HEADER_NAME = "backup.json"
_STATE_NAME = "state"
_BLOB_FLAGS = {"public": BULK_FLAG | PUBLIC_FLAG, "private": BULK_FLAG}


class _Header(msgspec.Struct):
    format: int
    state_digest: str


class BackupWriter:
    def __init__(self, archive: tarfile.TarFile, state: bytes) -> None:
        self._archive = archive
        header = _Header(BACKUP_FORMAT, compute_digest(state).hex())
        self._add_member(_HEADER_NAME, msgspec.json.encode(header))
        self._add_member(_STATE_NAME, state)

    def add_blob(self, digest: bytes, data: bytes, *, is_public: bool) -> None:
        self._add_member(f"{'public' if is_public else 'private'}/{digest.hex()}", data)

    def _add_member(self, name: str, data: bytes) -> None:
        member = tarfile.TarInfo(name)
        member.size, member.mode = len(data), 0o600
        self._archive.addfile(member, io.BytesIO(data))


@contextlib.contextmanager
def read_backup(path: Path) -> Iterator[tuple[bytes, Iterator[Blob]]]:
    """Yield the encoded state and the blobs, each checked against its digest."""
    try:
        file = path.open("rb")
    except OSError as error:
        raise RollexError(f"cannot read {path}: {error.strerror}") from error
    try:
        with file, tarfile.open(fileobj=file, mode="r|") as archive:
            members = ((member.name, _read_member(archive, member)) for member in archive)
            yield _read_state(members), _read_blobs(members)
    except (tarfile.TarError, msgspec.DecodeError, UnicodeError, CorruptDataError) as error:
        raise CorruptDataError(f"{path} is not an intact rollex backup: {error}") from error


def _read_member(archive: tarfile.TarFile, member: tarfile.TarInfo) -> bytes:
    is_oversized = member.name != _STATE_NAME and member.size > MAX_BLOB_BYTES
    file = archive.extractfile(member) if member.isreg() and not is_oversized else None
    if file is None:
        raise CorruptDataError(f"member {member.name!r} is not a file of a plausible size")
    return file.read()


def _read_state(members: Iterator[tuple[str, bytes]]) -> bytes:
    header = msgspec.json.decode(next(members, ("", b""))[1], type=_Header)
    if header.format != BACKUP_FORMAT:
        raise CorruptDataError(f"its format is {header.format}; this release reads {BACKUP_FORMAT}")
    _, state = next(members, ("", b""))
    if compute_digest(state).hex() != header.state_digest:
        raise CorruptDataError("the state fails its checksum")
    return state


def _read_blobs(members: Iterator[tuple[str, bytes]]) -> Iterator[Blob]:
    for name, data in members:
        visibility, _, stated_digest = name.partition("/")
        digest = compute_digest(data)
        if visibility not in _BLOB_FLAGS or digest.hex() != stated_digest:
            raise CorruptDataError(f"member {name!r} fails its checksum")
        yield create_blob(digest, _BLOB_FLAGS[visibility], data)
