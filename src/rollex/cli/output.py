"""How commands print results: JSON for programs, and tables for people."""

import io
import sys
from collections.abc import Iterable, Mapping, Sequence

import msgspec


def configure_stdout() -> None:
    if not isinstance(sys.stdout, io.TextIOWrapper):
        return
    # Names are in any script, and a redirected list must be the same under every locale.
    sys.stdout.reconfigure(encoding="utf-8")
    if isinstance(sys.stdout.buffer, io.FileIO):
        # Under PYTHONUNBUFFERED, `print` silently drops the rest of a partial write to a pipe.
        raw_stream = io.FileIO(sys.stdout.fileno(), "w", closefd=False)
        sys.stdout = io.TextIOWrapper(io.BufferedWriter(raw_stream), "utf-8", line_buffering=True)


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode(), flush=True)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. Cells are never wrapped or cut, so IDs can be copied and searched."""
    lines = [[format_cell(cell) for cell in row] for row in [headers, *rows] if row]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print("  ".join(map(str.ljust, line, widths)).rstrip())


def print_fields(fields: Mapping[str, object]) -> None:
    print_table([], fields.items())


def format_cell(value: object) -> str:
    """Escape control characters, with which a volunteer's text could drive the terminal."""
    if isinstance(value, bool):
        return "yes" if value else "no"
    text = "-" if value is None else str(value)
    if text.isprintable():
        return text
    return "".join(char if char.isprintable() else repr(char)[1:-1] for char in text)
