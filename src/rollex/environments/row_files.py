"""Streams the rows of data files: JSONL or a JSON array, either of them gzipped, or Parquet."""

import glob
import gzip
import hashlib
import io
import itertools
import json
import logging
import re
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np

from rollex.protocol.errors import RollexError

logger = logging.getLogger(__name__)

_PROGRESS_INTERVAL_S = 5.0
_CHUNK_SIZE = 2**20
_MAX_BATCH_ROW_COUNT = 1024
_MAX_BATCH_BYTES = 8_000_000
_NARROW_FLOAT_TYPES = {"halffloat": np.float16, "float": np.float32}
_GZIP_MAGIC = b"\x1f\x8b"
_PARQUET_MAGIC = b"PAR1"
_NON_SPACE = re.compile(r"\S|\Z")
# An error this near the end of the buffered text may be a token that continues in the next chunk.
_MAX_TOKEN_LENGTH = 16


class ProblemFileError(RollexError):
    """A problem file is unreadable, differs from its hash, or has too many malformed rows."""


class _RepeatedKeyError(Exception):
    """A parser would silently keep the last value."""


class ProgressLog:
    """Logs a count of rows every `_PROGRESS_INTERVAL_S`."""

    def __init__(self, verb: str) -> None:
        self._verb, self._row_count, self._logged_at = verb, 0, time.monotonic()

    def add_row(self, location: str) -> None:
        self._row_count += 1
        if time.monotonic() - self._logged_at > _PROGRESS_INTERVAL_S:
            self._logged_at = time.monotonic()
            logger.info("%s %s rows, up to %s", self._verb, f"{self._row_count:,}", location)


def iterate_rows(
    path: str, sha256: str | None = None, *, allows_repeated_keys: bool = False
) -> Iterator[tuple[str, object]]:
    """Yield each row with its location for error messages, and log the progress.

    If `path` is a glob pattern, its files are read in the order of their names, and `sha256` is
    that of their concatenation.
    """
    full_path = Path(path).expanduser()
    matches = [] if full_path.exists() else _list_matches(full_path)
    progress, name = ProgressLog("read"), path
    try:
        if sha256 is not None and (digest := _hash_files(matches or [path])) != sha256.lower():
            raise ProblemFileError(f"{path} has the SHA-256 {digest}, but sha256 is {sha256}")
        for name in matches or [path]:
            with Path(name).expanduser().open("rb") as file:
                for location, row in _read_file(name, file, allows_repeated_keys):
                    yield location, row
                    progress.add_row(location)
    except (OSError, EOFError, zlib.error) as error:
        raise ProblemFileError(f"cannot read {name}: {error}") from error


def compute_source_digest(path: str) -> str | None:
    """Return the `sha256` of `iterate_rows`, or None if `path` names no regular file."""
    full_path = Path(path).expanduser()
    try:
        names = [str(full_path)] if full_path.exists() else _list_matches(full_path)
        names = [name for name in names if Path(name).is_file()]
        return _hash_files(names) if names else None
    except OSError as error:
        raise ProblemFileError(f"cannot read {path}: {error}") from error


def _list_matches(pattern: Path) -> list[str]:
    """The name of an existing directory, such as `data [v2]`, is no pattern."""
    if directory := next((each for each in pattern.parents if each.is_dir()), None):
        pattern = glob.escape(str(directory)) / pattern.relative_to(directory)
    return sorted(glob.iglob(str(pattern), recursive=True))  # noqa: PTH207


def _hash_files(names: list[str]) -> str:
    hasher = hashlib.sha256()
    for name in names:
        with Path(name).expanduser().open("rb") as file:
            hashlib.file_digest(file, lambda: hasher)
    return hasher.hexdigest()


def _read_file(
    path: str, file: io.BufferedReader, allows_repeated_keys: bool
) -> Iterator[tuple[str, object]]:
    stream = gzip.GzipFile(fileobj=file) if file.peek(2).startswith(_GZIP_MAGIC) else file
    if (start := stream.peek(4)).startswith(_PARQUET_MAGIC):
        yield from _read_parquet(path, stream, allows_repeated_keys)
        return
    # Only CR and LF end a line, and not the others of `str.splitlines`, which JSON allows.
    with io.TextIOWrapper(stream, json.detect_encoding(start)) as text:
        yield from _JsonReader(path, text, allows_repeated_keys).iterate_rows()


class _JsonReader:
    """It accepts `NaN` and `Infinity`, which Python writes and published tests contain."""

    def __init__(self, path: str, file: io.TextIOWrapper, allows_repeated_keys: bool) -> None:
        self._path, self._file = path, file
        hook = None if allows_repeated_keys else _check_keys
        self._decoder = json.JSONDecoder(object_pairs_hook=hook)
        # `int` refuses more than 4,300 digits.
        self._slow_decoder = json.JSONDecoder(
            object_pairs_hook=hook, parse_int=lambda digits: int(Decimal(digits))
        )
        # The text that has been read, and the offset up to which it is parsed.
        self._buffer, self._offset = "", 0
        self._line_count = 0
        self._location = path

    def iterate_rows(self) -> Iterator[tuple[str, object]]:
        try:
            while (first := self._file.read(1)).isspace():
                self._line_count += first == "\n"
            yield from self._read_array() if first == "[" else self._read_lines(first)
        except UnicodeDecodeError as error:
            number = self._line_count + error.object.count(b"\n", 0, error.start) + 1
            raise ProblemFileError(
                f"{self._path}:{number}: {error}; save the file as UTF-8"
            ) from error
        except _RepeatedKeyError as error:
            raise ProblemFileError(f"{self._location}: {error}") from error
        except (json.JSONDecodeError, RecursionError) as error:
            raise ProblemFileError(
                f"{self._location}: invalid JSON: {getattr(error, 'msg', error)}; "
                "expected one JSON object per line, or one array of them"
            ) from error

    def _read_lines(self, first: str) -> Iterator[tuple[str, object]]:
        for line in itertools.chain([first + self._file.readline()], self._file):
            self._line_count += 1
            if line and not line.isspace():
                self._location = f"{self._path}:{self._line_count}"
                row, end = self._decode_value(line, _skip_spaces(line, 0))
                if _skip_spaces(line, end) < len(line):
                    raise json.JSONDecodeError("Extra data", line, end)
                yield self._location, row

    def _read_array(self) -> Iterator[tuple[str, object]]:
        separator = self._read_character() if self._peek_character() == "]" else ","
        number = 0
        while separator == ",":
            number += 1
            self._location = f"{self._path}: row {number}"
            yield self._location, self._read_item()
            separator = self._read_character()
        if separator != "]" or self._peek_character():
            raise json.JSONDecodeError("Expecting ',' or a final ']' after this row", "", 0)

    def _read_item(self) -> object:
        self._peek_character()
        while True:
            try:
                item, end = self._decode_value(self._buffer, self._offset)
            except json.JSONDecodeError as error:
                is_near_end = error.pos > len(self._buffer) - _MAX_TOKEN_LENGTH
                may_continue = is_near_end or error.msg.startswith("Unterminated string")
                if not (may_continue and self._extend_buffer()):
                    raise
            else:
                if end < len(self._buffer) - _MAX_TOKEN_LENGTH or not self._extend_buffer():
                    self._offset = end
                    return item

    def _peek_character(self) -> str:
        """Return the next character that is no space, or an empty string at the end."""
        while (offset := _skip_spaces(self._buffer, self._offset)) == len(self._buffer):
            self._offset = offset
            if not self._extend_buffer():
                return ""
        self._offset = offset
        return self._buffer[offset]

    def _read_character(self) -> str:
        character = self._peek_character()
        self._offset += len(character)
        return character

    def _extend_buffer(self) -> bool:
        """It at least doubles the unparsed text, so a large row takes linear time."""
        chunk = self._file.read(max(_CHUNK_SIZE, len(self._buffer) - self._offset))
        if chunk:
            self._line_count += chunk.count("\n")
            self._buffer, self._offset = self._buffer[self._offset :] + chunk, 0
        return bool(chunk)

    def _decode_value(self, text: str, offset: int) -> tuple[object, int]:
        try:
            return self._decoder.raw_decode(text, offset)
        except json.JSONDecodeError:
            raise
        except ValueError:
            return self._slow_decoder.raw_decode(text, offset)


def _skip_spaces(text: str, offset: int) -> int:
    return next(_NON_SPACE.finditer(text, offset)).start()


def _check_keys(pairs: list[tuple[str, object]]) -> dict[str, object]:
    table = dict(pairs)
    for key, value in pairs if len(table) < len(pairs) else ():
        if value is not table[key] and value != table[key]:
            raise _RepeatedKeyError(
                f"the key {key!r} is both {value!r:.60} and {table[key]!r:.60}; remove one"
            )
    return table


def _read_parquet(
    path: str, stream: io.BufferedIOBase, allows_repeated_keys: bool
) -> Iterator[tuple[str, object]]:
    try:
        import pyarrow.parquet
    except ImportError as error:
        raise ProblemFileError(f"{path} is Parquet; install the `parquet` extra") from error
    try:
        # The defaults would read each row group whole.
        file = pyarrow.parquet.ParquetFile(stream, buffer_size=_CHUNK_SIZE, pre_buffer=False)
        names = [name for name, count in Counter(file.schema_arrow.names).items() if count > 1]
        if names and not allows_repeated_keys:
            raise ProblemFileError(f"{path} has several columns {names[0]!r}; remove one")
        batches = (
            batch
            for index in range(file.num_row_groups)
            for batch in file.iter_batches(
                _choose_batch_size(file.metadata.row_group(index)), [index], use_threads=False
            )
        )
        for number, row in enumerate(itertools.chain.from_iterable(map(_list_rows, batches)), 1):
            yield f"{path}: row {number}", row
    except (pyarrow.ArrowException, OSError, ValueError) as error:
        raise ProblemFileError(f"cannot read {path} as Parquet: {error}") from error


def _choose_batch_size(row_group: Any) -> int:
    row_count = _MAX_BATCH_BYTES * row_group.num_rows // max(1, row_group.total_byte_size)
    return int(min(max(1, row_count), _MAX_BATCH_ROW_COUNT))


def _list_rows(batch: Any) -> list[Any]:
    import pyarrow

    for index, field in enumerate(batch.schema):
        # pandas writes nanoseconds by default, and Python's types cannot hold them.
        if pyarrow.types.is_timestamp(field.type) and field.type.unit == "ns":
            column = batch[index].cast(pyarrow.timestamp("us", field.type.tz), safe=False)
        elif field.type == pyarrow.duration("ns"):
            column = batch[index].cast(pyarrow.duration("us"), safe=False)
        else:
            continue
        batch = batch.set_column(index, field.name, column)
    rows, row_type = batch.to_pylist(), pyarrow.struct(batch.schema)
    # Each conversion visits every value, so it runs only if the schema can need it.
    if "float" in str(row_type):
        rows = [_widen_floats(row, row_type) for row in rows]
    return list(map(_drop_call_padding, rows) if "tool_calls" in str(row_type) else rows)


def _drop_call_padding(value: Any, is_in_call: bool = False) -> Any:
    """Parquet gives each tool call the arguments of all others as nulls, which a template shows."""
    if isinstance(value, list):
        return [_drop_call_padding(item, is_in_call) for item in value]
    if not isinstance(value, dict):
        return value
    return {
        key: _drop_call_padding(item, is_in_call or key == "tool_calls")
        for key, item in value.items()
        if item is not None or not is_in_call
    }


def _widen_floats(value: Any, arrow_type: Any) -> Any:
    """Return 2.4 for the float32 that is nearest to it, and not 2.4000000953674316."""
    if isinstance(value, dict):
        return {f.name: _widen_floats(value[f.name], f.type) for f in arrow_type}
    if isinstance(value, float | np.floating) and (
        kind := _NARROW_FLOAT_TYPES.get(str(arrow_type))
    ):
        return float(str(kind(value)))
    return value
