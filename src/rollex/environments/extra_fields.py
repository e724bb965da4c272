"""Adds to a row's question the other fields that it needs, such as a passage or a table."""

import re
from collections.abc import Iterator

from rollex.environments.problem_files import Row, UnsolvableRowError, normalize_line_breaks

_DATA_FIELD = re.compile(
    r"""(?x) instruction | (?: (?:problem|question)_ )? (?:
        body | (?:context|passage|paragraph|article|document|fact|premise|constraint)s?(?:_?\d)?
        | story | background | scenario | stem | preamble | pre_?text | post_?text | given
        | table_title | tables?(?:_?\d|_text|_data|_markdown|_csv)? )"""
)
_MEDIA_FIELD = re.compile(
    r"(?:decoded_|question_)?(?:image|img|figure|diagram|picture|chart|audio|video|attachment)s?"
    r"(?:_?\d|_(?:path|url|file)s?)?"
)
_NO_MEDIA = ("none", "null", "nan", "n/a", "no", "false", "0", "0.0")


def join_data_fields(
    row: Row, question: str, other_names: tuple[str, ...] = (), *, can_extend: bool
) -> str:
    """Return `question` after the fields of `row` with data that it lacks, or refuse the row.

    The texts of `other_names` follow it. A list of messages is never changed, so for one
    `can_extend` is false.
    """
    parts, details = [], []
    for name, value in row.items():
        is_media = _MEDIA_FIELD.fullmatch(name.lower()) and str(value).lower() not in _NO_MEDIA
        texts = value if isinstance(value, list) else [value]
        is_detail = name.lower() in other_names and all(
            isinstance(text, str) and question not in text for text in texts
        )
        is_needed = is_media or is_detail or _DATA_FIELD.fullmatch(name.lower())
        if not is_needed or is_contained(value, question):
            continue
        if is_media:
            raise UnsolvableRowError(f"the problem needs its {name}, and a prompt is only text")
        if not can_extend:
            raise ValueError(f"the messages lack the row's {name}; add it to them, or remove it")
        if is_detail:
            details.append(f"{name.replace('_', ' ').capitalize()}:\n{_format_data(name, value)}")
        else:
            parts.append(_format_data(name, value))
    return "\n\n".join([*dict.fromkeys(parts), question, *details])


def is_contained(value: object, prompt: str) -> bool:
    """Whether `prompt` has each text and number in `value`, apart from spaces and case."""
    items = [item for item in map(str.strip, _iterate_items(value)) if item]
    tokens = _join_tokens(prompt) if items else ""
    return all(_join_tokens(item) in tokens for item in items)


def _iterate_items(value: object) -> Iterator[str]:
    if isinstance(value, dict | list):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _iterate_items(item)
    elif value is not None and not isinstance(value, bool):
        yield str(value)


def _join_tokens(text: str) -> str:
    tokens = re.findall(r"[0-9]+|[a-z]+|\S", text.casefold())
    return f" {' '.join(tokens)} "


def _format_data(name: str, value: object) -> str:
    """A list has one line for each item, and a list in it is a row of a table."""
    lines = value if isinstance(value, list) else [value]
    rows = [line if isinstance(line, list) else [line] for line in lines]
    if not all(type(cell) in (str, int, float) for cells in rows for cell in cells):
        raise ValueError(f"{name} is {value!r:.60}; expected text, lines, or the rows of a table")
    return normalize_line_breaks("\n".join(" | ".join(map(str, cells)) for cells in rows)).strip()
