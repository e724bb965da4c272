"""Reads the rows of a problem file: JSONL or a JSON array, either of them gzipped, or Parquet."""

import gzip
import hashlib
import json
import logging
import re
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from rollex.protocol.errors import RollexError
from rollex.protocol.run import Problem

logger = logging.getLogger(__name__)

Row = Mapping[str, Any]

# Published files have a few malformed rows. A larger share means that the file has another layout.
_MAX_MALFORMED_SHARE = 0.1
_MAX_REPORTED_ROWS = 20
_CHECK_THREAD_COUNT = 8
_NARROW_FLOAT_TYPES = {"halffloat": np.float16, "float": np.float32}
_GZIP_MAGIC = b"\x1f\x8b"
_PARQUET_MAGIC = b"PAR1"
# `str.splitlines` would also split at characters that a JSON string may contain, such as U+2028.
_LINE_BREAK = re.compile(r"\r\n|\r|\n")


class ProblemFileError(RollexError):
    """A problem file is unreadable, differs from its hash, or has too many malformed rows."""


class UnsolvableRowError(Exception):
    """A row is well-formed, but no completion could earn its reward."""


def read_problems(
    path: str,
    sha256: str | None,
    parse_row: Callable[[Row], Problem],
    find_defect: Callable[[Row, Problem], str | None] | None = None,
    *,
    allows_repeated_keys: bool = False,
) -> list[Problem]:
    """Return one problem per solvable row, and log the other rows.

    `parse_row` raises `UnsolvableRowError`, or `ValueError` for a malformed row. More than
    `_MAX_MALFORMED_SHARE` of those fail the file. `find_defect` runs in threads, and returns why a
    row is unsolvable.
    """
    locations, rows, problems, malformed, unsolvable = [], [], [], [], []
    for location, row in _read_rows(path, _read_pinned_file(path, sha256), allows_repeated_keys):
        try:
            if not isinstance(row, dict):
                raise ValueError(f"the row is {row!r:.60}; expected an object")
            problems.append(parse_row(row))
            locations.append(location)
            rows.append(row)
        except UnsolvableRowError as error:
            unsolvable.append(f"{location}: {error}")
        except ValueError as error:
            malformed.append(f"{location}: {error}")
    row_count = len(problems) + len(malformed) + len(unsolvable)
    if len(malformed) > _MAX_MALFORMED_SHARE * row_count:
        raise ProblemFileError(
            f"{len(malformed)} of the {row_count} rows of {path} are malformed; at most "
            f"{_MAX_MALFORMED_SHARE:.0%} can be skipped:{_format_report(malformed)}"
        )
    if find_defect is not None:
        with ThreadPoolExecutor(_CHECK_THREAD_COUNT) as executor:
            defects = list(executor.map(find_defect, rows, problems))
        unsolvable += [
            f"{locations[index]}: {row_defect}"
            for index, row_defect in enumerate(defects)
            if row_defect
        ]
        problems = [problems[index] for index, row_defect in enumerate(defects) if not row_defect]
    report = _format_report(malformed) + _format_report(unsolvable)
    if not problems:
        raise ProblemFileError(f"{path} has no problems{report and ' that can be solved:'}{report}")
    if skipped_count := row_count - len(problems):
        logger.warning(
            "skipping %d of the %d rows of %s:%s", skipped_count, row_count, path, report
        )
    return problems


def _format_report(lines: list[str]) -> str:
    omitted_count = len(lines) - _MAX_REPORTED_ROWS
    summary = [f"and {omitted_count} more"] if omitted_count > 0 else []
    return "".join(f"\n  {line}" for line in lines[:_MAX_REPORTED_ROWS] + summary)


def find_field(row: Row, *names: str) -> tuple[str, Any]:
    """Return the first of `names` that `row` has, and its value. Parquet pads with nulls."""
    for name in names:
        if row.get(name) is not None:
            return name, row[name]
    fields = ", ".join(name if row[name] is not None else f"{name} (null)" for name in row)
    raise ValueError(f"the row has no {' or '.join(names)}; its fields: {fields or 'none'}")


def get_text(row: Row, *names: str) -> str:
    name, value = find_field(row, *names)
    if not isinstance(value, str) or not value.strip():
        raise ValueError(f"{name} is {value!r:.60}; expected text")
    return normalize_line_breaks(value)


def normalize_line_breaks(text: str) -> str:
    return _LINE_BREAK.sub("\n", text)


def _read_pinned_file(path: str, sha256: str | None) -> bytes:
    try:
        data = Path(path).expanduser().read_bytes()
        digest = hashlib.sha256(data).hexdigest()
        if sha256 is not None and digest != sha256.lower():
            raise ProblemFileError(f"{path} has the SHA-256 {digest}, but sha256 is {sha256}")
        return gzip.decompress(data) if data.startswith(_GZIP_MAGIC) else data
    except (OSError, EOFError, zlib.error) as error:
        raise ProblemFileError(f"cannot read {path}: {error}") from error


def _read_rows(path: str, data: bytes, allows_repeated_keys: bool) -> Iterator[tuple[str, object]]:
    """Yield each row with its location for error messages."""
    if data.startswith(_PARQUET_MAGIC):
        rows = _read_parquet(path, data, allows_repeated_keys)
    elif (text := _decode_text(path, data)).lstrip().startswith("["):
        rows = _parse_json(path, text, allows_repeated_keys)
    else:
        for number, line in enumerate(_LINE_BREAK.split(text), 1):
            if line.strip():
                location = f"{path}:{number}"
                yield location, _parse_json(location, line, allows_repeated_keys)
        return
    for number, row in enumerate(rows, 1):
        yield f"{path}: row {number}", row


def _decode_text(path: str, data: bytes) -> str:
    try:
        return data.decode(json.detect_encoding(data))
    except UnicodeDecodeError as error:
        number = data.count(b"\n", 0, error.start) + 1
        raise ProblemFileError(f"{path}:{number}: {error}; save the file as UTF-8") from error


def _check_keys(location: str, pairs: Iterable[tuple[str, object]]) -> dict[str, object]:
    """A parser would silently keep the last value of a repeated key."""
    table: dict[str, object] = {}
    for key, value in pairs:
        if (first := table.setdefault(key, value)) != value:
            raise ProblemFileError(
                f"{location}: the key {key!r} is both {first!r:.60} and {value!r:.60}; remove one"
            )
    return table


def _parse_json(location: str, text: str, allows_repeated_keys: bool) -> Any:
    try:
        value = msgspec.json.decode(text)
        if not allows_repeated_keys:
            json.loads(text, object_pairs_hook=partial(_check_keys, location), parse_int=str)
        return value
    except (msgspec.DecodeError, RecursionError) as error:
        raise ProblemFileError(f"{location}: {error}; expected one JSON object per line") from error


def _read_parquet(path: str, data: bytes, allows_repeated_keys: bool) -> Any:
    try:
        import pyarrow.parquet
    except ImportError as error:
        raise ProblemFileError(f"{path} is Parquet; install the `parquet` extra") from error
    try:
        table = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(data)).read()
        repeated_names = [name for name, count in Counter(table.column_names).items() if count > 1]
        if repeated_names and not allows_repeated_keys:
            raise ProblemFileError(f"{path} has several columns {repeated_names[0]!r}; remove one")
        for index, field in enumerate(table.schema):
            # pandas writes nanoseconds by default, and Python's types cannot hold them.
            if pyarrow.types.is_timestamp(field.type) and field.type.unit == "ns":
                column = table[index].cast(pyarrow.timestamp("us", field.type.tz), safe=False)
            elif field.type == pyarrow.duration("ns"):
                column = table[index].cast(pyarrow.duration("us"), safe=False)
            else:
                continue
            table = table.set_column(index, field.name, column)
        row_type = pyarrow.struct(table.schema)
        return [_drop_call_padding(_widen_floats(row, row_type)) for row in table.to_pylist()]
    except (pyarrow.ArrowException, OSError, ValueError) as error:
        raise ProblemFileError(f"cannot read {path} as Parquet: {error}") from error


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
