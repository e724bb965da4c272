"""A worker's checksummed files, and the two that are no cache: its highest version and its trust.

A default in their place would accept an older version or a retired key again. So each has a copy,
which is current or absent, and a disk without space for it stops nothing.
"""

import contextlib
import logging
from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3

from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import CorruptDataError, RefusedError, RollexError
from rollex.protocol.limits import Natural
from rollex.worker.disk import TrustState
from rollex.worker.files import sync_directory, update_small_file

T = TypeVar("T")

RECORD_FORMAT = 1
_CHECKSUM_BYTES = 16
_version_decoder: "msgspec.msgpack.Decoder[int]" = msgspec.msgpack.Decoder(Natural)
_trust_decoder = msgspec.msgpack.Decoder(TrustState)

logger = logging.getLogger(__name__)


def encode_record(value: object) -> bytes:
    """Return a checksum, then the format byte and the MessagePack that it covers."""
    body = bytes([RECORD_FORMAT]) + msgspec.msgpack.encode(value)
    return blake3(body).digest(_CHECKSUM_BYTES) + body


def decode_record(decoder: "msgspec.msgpack.Decoder[T]", data: bytes) -> T:
    checksum, body = data[:_CHECKSUM_BYTES], data[_CHECKSUM_BYTES:]
    if not body or blake3(body).digest(_CHECKSUM_BYTES) != checksum:
        raise CorruptDataError("the checksum does not match")
    if body[0] != RECORD_FORMAT:
        raise CorruptDataError(f"the format is {body[0]}; expected {RECORD_FORMAT}")
    try:
        return decode_message(decoder, body[1:])
    except RefusedError as error:
        raise CorruptDataError(error.detail) from error


def write_version_file(path: Path, version: int) -> None:
    """Its copy is the name of an empty file, which has no sector that could fail."""
    update_small_file(path, encode_record(version))
    copy_path = path.with_name(f"{path.name}.{version}")
    with contextlib.suppress(OSError):
        copy_path.touch()
    for old_path in set(_list_version_copies(path)) - {copy_path}:
        old_path.unlink(missing_ok=True)
    sync_directory(path.parent)


def read_version_file(path: Path) -> int | None:
    """Repair it or its copy. Return None only if both are absent."""
    copies = [int(each.suffix[1:]) for each in _list_version_copies(path)]
    remedy = "delete it, after which the worker may use an older version again"
    versions = _read_records([path], _version_decoder, None if copies else remedy)
    version = max(versions + copies, default=None)
    if version is not None and versions != copies:
        with contextlib.suppress(OSError):
            write_version_file(path, version)
    return version


def write_trust_file(path: Path, state: TrustState) -> None:
    update_small_file(path, encode_record(state))
    try:
        update_small_file(_get_trust_copy(path), encode_record(state))
    except OSError:
        _get_trust_copy(path).unlink(missing_ok=True)


def read_trust_file(path: Path) -> TrustState | None:
    """Repair it or its copy. Return None only if both are absent."""
    remedy = "delete it and any copy beside it, and join with the operator's newest invite"
    states = _read_records([path, _get_trust_copy(path)], _trust_decoder, remedy)
    if states and states != states[:1] * 2:
        with contextlib.suppress(OSError):
            write_trust_file(path, states[0])
    return next(iter(states), None)


def _list_version_copies(path: Path) -> list[Path]:
    return [each for each in path.parent.glob(f"{path.name}.*") if each.suffix[1:].isdecimal()]


def _get_trust_copy(path: Path) -> Path:
    return path.with_name(f"{path.name}.copy")


def _read_records(
    paths: list[Path], decoder: "msgspec.msgpack.Decoder[T]", remedy: str | None
) -> list[T]:
    """Return the usable ones. With `remedy`, raise if there is none although a file exists."""
    values, errors = [], []
    for path in paths:
        try:
            values.append(decode_record(decoder, path.read_bytes()))
        except FileNotFoundError:
            continue
        except (OSError, CorruptDataError) as error:
            errors.append(f"cannot use {path} ({error})")
    if errors and remedy and not values:
        raise RollexError(f"{errors[0]}; if that persists, {remedy}")
    if errors:
        logger.warning("%s; restoring it from its copy", errors[0])
    return values
