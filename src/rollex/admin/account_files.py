"""Read a CSV or JSONL file with the columns account, machines and reputation."""

import contextlib
import csv
import io
import json
import re
import unicodedata
from collections.abc import Iterator, Mapping
from decimal import Decimal
from pathlib import Path

import msgspec

from rollex.protocol.commands import AccountName
from rollex.protocol.errors import RollexError

MAX_COUNT = 10**9
_DELIMITERS = (",", ";", "\t", "|")
# A quoted column name may have line breaks.
_MAX_HEADER_LINES = 16
_COLUMN_ALIASES = {
    "name": "account",
    "account_name": "account",
    "machine_count": "machines",
    "prior_reputation": "reputation",
}
_COLUMNS = ("account", "machines", "reputation")
# Counts are whole numbers, so a separator before exactly three digits groups thousands.
_GROUPED_PATTERN = re.compile(r"([1-9][0-9]{0,2}(?:[,.'\u2019 ][0-9]{3})+)(?:[.,]00?)?")
# The output CSV has invite codes beside the names, and a spreadsheet formula could leak them.
_FORMULA_PATTERN = re.compile(r"=|[-+@].*[(|!]")
_TOTAL_PATTERN = re.compile(r"(grand )?totals?:?|sum", re.IGNORECASE)
# The comma of a date such as "January 9, 2027" is no delimiter.
_DATE_PATTERN = re.compile(
    r"(?i)\b(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
    r"|sep(?:t|tember)?|oct(?:ober)?|(?:nov|dec)(?:ember)?)\.? [0-9]\w{0,3}, 20[0-9]{2}\b"
)

_NumberedRecords = Iterator[tuple[int, Mapping[str, object]]]


class AccountRow(msgspec.Struct, frozen=True):
    """`reputation` is the number of checked, honest samples whose trust each machine gets."""

    name: AccountName
    machine_count: int
    reputation: int


class _RowError(Exception):
    def __init__(self, line_number: int, problem: str) -> None:
        super().__init__(f"{line_number}: {problem}")


def read_account_rows(path: Path, encoding: str = "utf-8-sig") -> list[AccountRow]:
    """Return every row, or raise an error with the line and the value of the first bad one."""
    try:
        text = path.read_text(encoding=encoding)
    except (OSError, LookupError) as error:
        raise RollexError(f"cannot read {path}: {error}") from error
    except UnicodeError as error:
        raise RollexError(
            f"{path} is not {encoding} text; pass --encoding, or save a spreadsheet as CSV "
            f"({error})"
        ) from error
    is_jsonl = path.suffix.lower() in (".jsonl", ".json") or text.lstrip().startswith("{")
    try:
        return _parse_rows(_read_jsonl(text) if is_jsonl else _read_csv(text))
    except _RowError as error:
        raise RollexError(f"{path}:{error}") from error


def _parse_rows(records: _NumberedRecords) -> list[AccountRow]:
    line_numbers: dict[str, int] = {}
    rows = []
    for line_number, record in records:
        try:
            row = _parse_record(record)
        except ValueError as error:
            raise _RowError(line_number, str(error)) from error
        first_line_number = line_numbers.setdefault(row.name, line_number)
        if first_line_number != line_number:
            raise _RowError(
                line_number, f"account {row.name!r} is also on line {first_line_number}"
            )
        rows.append(row)
    if not rows:
        raise _RowError(1, "the file has no accounts")
    *others, last = rows
    if _TOTAL_PATTERN.fullmatch(last.name) and last.machine_count == sum(
        r.machine_count for r in others
    ):
        raise _RowError(line_numbers[last.name], f"{last.name!r} is a row of totals; delete it")
    return rows


def _read_jsonl(text: str) -> _NumberedRecords:
    for line_number, line in enumerate(text.split("\n"), 1):
        if not line.strip():
            continue
        try:
            # A dict would hide a repeated key.
            pairs = json.loads(line, object_pairs_hook=tuple)
        except (ValueError, RecursionError) as error:
            raise _RowError(line_number, f"not one JSON object per line: {error}") from error
        if not isinstance(pairs, tuple):
            raise _RowError(line_number, f"expected a JSON object, not {line.strip()[:40]!r}")
        for column in _COLUMNS:
            if len(keys := [key for key, _ in pairs if _normalize_column(key) == column]) > 1:
                raise _RowError(line_number, f"each of the keys {keys} gives {column}; keep one")
        yield line_number, {_normalize_column(key): value for key, value in pairs}


def _read_csv(text: str) -> _NumberedRecords:
    lines = io.StringIO(text, newline=None).readlines()
    header_end, delimiter, columns = _find_header(lines)
    _check_title_lines(lines[: header_end - 1], delimiter, columns)
    reader = csv.reader(lines[header_end:], delimiter=delimiter, skipinitialspace=True, strict=True)
    # That of the row's first line, since a quoted cell may span several.
    line_number = header_end + 1
    try:
        for cells in reader:
            if any(cell.strip() for cell in cells[len(columns) :]):
                raise _RowError(line_number, f"{len(cells)} cells under {len(columns)} columns")
            if any(cell.strip() for cell in cells):
                yield line_number, dict(zip(columns, cells, strict=False))
            line_number = header_end + 1 + reader.line_num
    except csv.Error as error:
        raise _RowError(line_number, f"not valid CSV; check its quotes: {error}") from error


def _check_title_lines(lines: list[str], delimiter: str, columns: list[str]) -> None:
    """Refuse a row that a sort has moved above the header, which would be skipped as a title."""
    for line_number, line in enumerate(lines, 1):
        with contextlib.suppress(csv.Error):
            text = _DATE_PATTERN.sub("", line, count=1)
            cells = next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))
            account_index = columns.index("account")
            if any(map(_is_count, cells[:account_index] + cells[account_index + 1 :])):
                raise _RowError(
                    line_number,
                    "this row is above the header; move the header to the top, or delete this "
                    "line if it is a title",
                )


def _is_count(cell: str) -> bool:
    try:
        _parse_count("count", cell)
    except ValueError:
        return _GROUPED_PATTERN.fullmatch(cell.strip()) is not None
    return True


def _find_header(lines: list[str]) -> tuple[int, str, list[str]]:
    """Return the first header's last line number, its delimiter and its column names."""
    for index in range(len(lines)):
        for delimiter in _DELIMITERS:
            header_lines = lines[index : index + _MAX_HEADER_LINES]
            reader = csv.reader(
                header_lines, delimiter=delimiter, skipinitialspace=True, strict=True
            )
            with contextlib.suppress(csv.Error):
                columns = [_normalize_column(cell) for cell in next(reader)]
                if all(columns.count(column) == 1 for column in _COLUMNS):
                    return index + reader.line_num, delimiter, columns
    raise _RowError(1, f"no line is a header with each of the columns {', '.join(_COLUMNS)} once")


def _normalize_column(name: str) -> str:
    name = re.sub(r"[\s-]+", "_", name.strip().strip("\"'").strip().lower())
    return _COLUMN_ALIASES.get(name, name)


def _parse_record(record: Mapping[str, object]) -> AccountRow:
    for column in _COLUMNS:
        if column not in record:
            raise ValueError(f"{column} is missing")
    return AccountRow(
        parse_account_name(record["account"]),
        _parse_count("machines", record["machines"]),
        _parse_count("reputation", record["reputation"]),
    )


def normalize_account_name(text: str) -> str:
    return unicodedata.normalize("NFC", " ".join(text.split()))


def parse_account_name(value: object) -> str:
    """Return the name in the one Unicode form under which the ledger stores it."""
    name = normalize_account_name(str(value)) if type(value) in (str, int) else ""
    try:
        msgspec.convert(name.encode().decode(), AccountName)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise ValueError(f"account {value!r} is not 1 to 100 characters without '#'") from error
    if _FORMULA_PATTERN.match(name):
        raise ValueError(f"account {value!r} would be a formula in a spreadsheet")
    if any(unicodedata.category(character) == "Cc" for character in name):
        raise ValueError(f"account {value!r} contains a control character")
    return name


def _parse_count(column: str, value: object) -> int:
    text = unicodedata.normalize("NFKC", str(value)).strip()
    if isinstance(value, str) and re.fullmatch(r"[1-9][0-9]{0,2}\.000", text):
        raise ValueError(f"{column} {value!r} is ambiguous; write it without the point")
    grouped = _GROUPED_PATTERN.fullmatch(text) if isinstance(value, str) else None
    with contextlib.suppress(ArithmeticError):
        count = Decimal(re.sub("[^0-9]", "", grouped[1]) if grouped else text.replace(",", "."))
        if 0 <= count <= MAX_COUNT and count == count.to_integral_value():
            return int(count)
    raise ValueError(f"{column} {value!r} is not a whole number from 0 to {MAX_COUNT}")
