"""History files: one per process, in one directory per run.

A file is a sequence of frames, each a little-endian 32-bit size and that many bytes of MessagePack.
The first frame is a `Header`, and a size of zero ends the file.
"""

import mmap
import os
import secrets
import struct
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar, cast

import msgspec

from rollex.bench.history.records import HISTORY_FORMAT, AnyRecord, Record
from rollex.protocol.errors import CorruptDataError, RollexError

R = TypeVar("R", bound=Record)

FILE_SUFFIX = ".history"
_WINDOW_BYTES = 2**20
_SIZE = struct.Struct("<I")


class Header(msgspec.Struct, frozen=True):
    """Adding `clock_offset_s` to a time gives the reference host's, within `clock_error_s`."""

    format: int
    clock_offset_s: float = 0.0
    clock_error_s: float = 0.0


class Recorder:
    """Appends records to a new file through a shared memory map, with no system call per record.

    The kernel owns the pages, so a record survives SIGKILL once `append` returns. A frame's size
    is written after its body, so a kill inside `append` leaves no partial frame. Not thread-safe.
    """

    def __init__(
        self, directory: Path, name: str, clock_offset_s: float = 0.0, clock_error_s: float = 0.0
    ) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.path = directory / f"{name}-{secrets.token_hex(4)}{FILE_SUFFIX}"
        self._file = self.path.open("x+b")
        self._encoder = msgspec.msgpack.Encoder()
        self._window_offset = 0
        self._position = 0
        self._window = self._map_window(_WINDOW_BYTES)
        self.append(Header(HISTORY_FORMAT, clock_offset_s, clock_error_s))

    def append(self, record: Record | Header) -> None:
        body = self._encoder.encode(record)
        if self._position + _SIZE.size + len(body) > len(self._window):
            self._advance_window(len(body))
        start = self._position + _SIZE.size
        self._window[start : start + len(body)] = body
        self._window[self._position : start] = _SIZE.pack(len(body))
        self._position = start + len(body)

    def close(self) -> None:
        self._window.close()
        self._file.close()

    def _advance_window(self, body_size: int) -> None:
        self._window.close()
        page_count, self._position = divmod(self._position, mmap.ALLOCATIONGRANULARITY)
        self._window_offset += page_count * mmap.ALLOCATIONGRANULARITY
        self._window = self._map_window(self._position + body_size + _WINDOW_BYTES)

    def _map_window(self, size: int) -> mmap.mmap:
        os.ftruncate(self._file.fileno(), self._window_offset + size)
        return mmap.mmap(self._file.fileno(), size, offset=self._window_offset)


class History:
    """The records of a run, by type, in order of `invoked_at`."""

    def __init__(self, records: Iterable[Record], clock_error_s: float = 0.0) -> None:
        self.clock_error_s = clock_error_s
        self._records: dict[type[Record], list[Record]] = defaultdict(list)
        for record in records:
            self._records[type(record)].append(record)
        for group in self._records.values():
            group.sort(key=lambda record: record.invoked_at)

    def get_records(self, record_type: type[R]) -> list[R]:
        return cast(list[R], self._records[record_type])

    def discard_records(self, *record_types: type[Record]) -> None:
        for record_type in record_types:
            self._records[record_type].clear()


def read_history(path: Path, name: str = "") -> History:
    """Merge one file, or the files under a directory whose names start with `name`.

    Files may still be growing.
    """
    paths = sorted(path.rglob(f"{name}*{FILE_SUFFIX}")) if path.is_dir() else [path]
    if not (paths and paths[0].is_file()):
        raise RollexError(f"history {path} has no {name}*{FILE_SUFFIX} file")
    records: list[Record] = []
    max_clock_error_s = 0.0
    for file_path in paths:
        try:
            header, file_records = decode_history_file(file_path.read_bytes())
        except CorruptDataError as error:
            raise CorruptDataError(f"history file {file_path}: {error}") from error
        max_clock_error_s = max(max_clock_error_s, header.clock_error_s)
        records += file_records
    # Each of two compared times can be off by the error of its own host.
    return History(records, 2 * max_clock_error_s)


def decode_history_file(data: bytes) -> tuple[Header, list[Record]]:
    """Return the header, and the records with their times on the reference clock."""
    frames = _split_frames(data)
    first_frame = next(frames, None)
    if first_frame is None:
        return Header(HISTORY_FORMAT), []
    try:
        header = msgspec.msgpack.decode(first_frame, type=Header)
        if header.format != HISTORY_FORMAT:
            raise CorruptDataError(f"format is {header.format}; expected {HISTORY_FORMAT}")
        records: list[Record] = list(map(msgspec.msgpack.Decoder(AnyRecord).decode, frames))
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise CorruptDataError(f"a frame does not parse: {error}") from error
    if header.clock_offset_s:
        for record in records:
            record.invoked_at += header.clock_offset_s
            record.returned_at += header.clock_offset_s
    return header, records


def replace_clock_offset(data: bytes, clock_offset_s: float, clock_error_s: float) -> bytes:
    """Return the history file `data` with another host's clock as its reference."""
    header = msgspec.msgpack.encode(Header(HISTORY_FORMAT, clock_offset_s, clock_error_s))
    previous_size = len(next(_split_frames(data), b""))
    return _SIZE.pack(len(header)) + header + data[_SIZE.size + previous_size :]


def _split_frames(data: bytes) -> Iterator[memoryview]:
    view, offset = memoryview(data), 0
    while offset + _SIZE.size <= len(data):
        (size,) = _SIZE.unpack_from(data, offset)
        if size == 0:
            return
        offset += _SIZE.size + size
        if offset > len(data):
            raise CorruptDataError(f"a frame of {size} bytes passes the end of the file")
        yield view[offset - size : offset]
