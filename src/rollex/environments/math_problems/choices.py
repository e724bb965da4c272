"""Reads the choices that a row has beside its question, and the answer that names one."""

import json
import re
from string import ascii_uppercase
from typing import NamedTuple

from rollex.environments.extra_fields import is_contained
from rollex.environments.math_problems.comparison import compare_answer
from rollex.environments.math_problems.prompts import map_listed_choices, split_listed_choice
from rollex.environments.math_problems.references import (
    ReferenceType,
    parse_reference,
    read_reference,
)
from rollex.environments.problem_files import ProblemFileError, Row, UnsolvableRowError

_LIST_FIELD = re.compile(
    r"(?:(?:answer|multiple|mc|question|labell?ed)_?)?(?:choice|option|candidate|alternative)s?"
    r"(?:_list|_texts?)?|endings"
)
_CHOICE_QUESTION = re.compile(
    r"""(?imx) (?:^|[.?!:]\ ) \ * (?:which|choose|select)\b | ,\ which\b [^.?!,]{0,200} \?
    | \bwhich\ (?:of|one)\b | \b(?:among|from)\ the\ following\b"""
)
_COLUMN = re.compile(r"(?:(?:choice|option|answer)[_ ]?|op(?=\D))([a-j0-9])|([a-j])")
# They give no position, so the correct choice would have a fixed one.
_UNORDERED_FIELD = re.compile(r"(?:distractor|(?:incorrect|wrong)[_ ]answer)s?(?:[_ ]?\d)?")
_LABEL = re.compile(r"\s*\(?([A-Za-z])(?: ?\)|[.:](?!\w\.))\s*")
_LETTER = re.compile(r"\(?([A-Za-z0-9])[).]?")
_QUANTITY = re.compile(r"[^\d-]*?(-?\d+(?:\.\d+)?)\D*(?:\^\{?[23]\}?\D*)?")
_MAX_FEW_CHOICE_COUNT = 5
_INSTRUCTION = "Answer with the letter of the correct choice."


class _Choices(NamedTuple):
    field_name: str
    texts: list[str]
    # The row's own names of the choices, in upper case. Empty for a plain list.
    labels: list[str]


def add_choices(row: Row, question: str, answer: object, *, can_extend: bool) -> tuple[str, object]:
    """Return `question` with the choices of `row`, and `answer` as one of them.

    The names of the fields of `row` are in lower case.
    """
    if (choices := _read_choices(row, question, answer)) is None:
        return question, answer
    is_complete = is_contained(choices.texts, question)
    is_listed = is_complete and len(map_listed_choices(question)) >= len(choices.texts)
    may_be_index = str(answer).isdigit() and answer not in choices.texts
    if is_complete and (is_listed or not can_extend) and not may_be_index:
        return question, answer
    index, is_value = _find_answer(choices, answer)
    if not (is_listed or can_extend or (is_complete and is_value)):
        raise ValueError(
            f"the messages do not list the row's {choices.field_name}; add them, or remove them"
        )
    if not can_extend and is_value:
        return question, answer
    lines = [f"({ascii_uppercase[i]}) {text}" for i, text in enumerate(choices.texts)]
    if not is_listed:
        question = "\n".join([question, *lines, _INSTRUCTION])
    elif not split_listed_choice(lines[index], question):
        raise ValueError(f"the prompt and {choices.field_name} differ in choice {lines[index]!r}")
    has_distinct_value = _is_distinct(lines[index], index, choices, question, is_value=is_value)
    return question, lines[index] if has_distinct_value else lines[index][:3]


def _read_choices(row: Row, question: str, answer: object) -> _Choices | None:
    fields = {name: value for name, value in row.items() if value not in (None, "", [], {})}
    is_selection = bool(_CHOICE_QUESTION.search(question))
    for name, value in fields.items():
        if is_selection and _UNORDERED_FIELD.fullmatch(name) and not is_contained(value, question):
            raise ValueError(f"the prompt lacks the choice in {name}; list the choices in it")
    names = [
        name
        for name, value in fields.items()
        if _LIST_FIELD.fullmatch(name) and not _is_metadata(name, value, answer, is_selection)
    ]
    if name := next(iter(names), ""):
        items, labels = _split_choices(name, fields[name])
    elif columns := _find_columns(fields, question, answer):
        name, labels = ", ".join(columns), [*columns.values()]
        items = [fields[each] for each in columns]
    else:
        return None
    if not 1 < len(items) <= len(ascii_uppercase) or not all(
        type(item) in (str, int, float) for item in items
    ):
        raise ValueError(f"{name} is {items!r:.60}; expected 2 to 26 texts or numbers")
    texts = [" ".join(str(item).split()) for item in items]
    matches = [match for text in texts if (match := _LABEL.match(text))]
    if "".join(match[1].upper() for match in matches) == ascii_uppercase[: len(texts)]:
        texts = [text[match.end() :] for text, match in zip(texts, matches, strict=True)]
    return _Choices(name, texts, labels)


def _is_metadata(name: str, value: object, answer: object, is_selection: bool) -> bool:
    """`options` may be settings, and `candidates` the outputs of a model."""
    if isinstance(value, dict):
        return all(isinstance(item, bool) for item in value.values()) or not (
            is_selection
            or "text" in value
            or all(len(str(key)) < 4 for key in value)
            or "choice" in name
        )
    if not isinstance(value, list) or is_selection:
        return False
    is_named = str(answer) in [*map(str, value), *ascii_uppercase]
    return not is_named and ("candidate" in name or (name == "options" and len(value) == 1))


def _find_columns(fields: Row, question: str, answer: object) -> dict[str, str]:
    """Return the label of each field that has one choice, such as `option_a` or `A`."""
    matches = {name: match for name in sorted(fields) if (match := _COLUMN.fullmatch(name))}
    labels = {name: (match[1] or match[2]).upper() for name, match in matches.items()}
    has_prefix = any(match[1] and "answer" not in name for name, match in matches.items())
    # Fields such as `a` and `b` may also be the numbers from which the question was generated.
    values = [fields[name] for name in matches]
    are_texts = len(values) > 2 and all(isinstance(value, str) for value in values)
    are_texts &= answer in values or (type(answer) is int and 0 <= answer <= len(values) > 3)
    is_label = str(answer).strip("() ") in labels.values()
    are_choices = has_prefix or is_label or (are_texts and not is_contained(values, question))
    return labels if are_choices and len(labels) > 1 else {}


def _split_choices(name: str, value: object) -> tuple[list[object], list[str]]:
    """Return the choices and their labels, if `value` has those separately."""
    match value:
        case str() if re.match(r'\s*[\[{]\s*"', value):
            return _split_choices(name, json.loads(value))
        case str():
            # Each choice starts with the next letter.
            parts, rest = [], value
            for letter in ascii_uppercase:
                if not (label := re.search(rf"(?i)(?:^|[\s,;]+)\(?{letter} ?[).:]", rest)):
                    break
                parts.append(rest[: label.start()])
                rest = rest[label.end() :]
            if parts and not parts[0].strip():
                return [*parts[1:], rest], []
        case {"text": list() as texts, "label": list() as labels}:
            return texts, [str(label).upper() for label in labels]
        case dict():
            # Parquet pads a table with nulls.
            table = {str(key).upper(): item for key, item in value.items() if item is not None}
            return [*table.values()], [*table]
        case list() if all(isinstance(item, dict) and "label" in item for item in value):
            return _split_choices(name, {item["label"]: item.get("text") for item in value})
        case list():
            return value, []
    raise ValueError(f"{name} is {value!r:.60}; expected a list, a table, or labeled choices")


def _find_answer(choices: _Choices, answer: object) -> tuple[int, bool]:
    """Return the index of the choice that `answer` names, and whether it does so by its value."""
    text = " ".join(str(answer).removesuffix(".0" if type(answer) is float else "").split())
    labels = choices.labels or list(ascii_uppercase[: len(choices.texts)])
    by_label = set()
    if (letter := _LETTER.fullmatch(text)) and letter[1].upper() in labels:
        by_label.add(labels.index(letter[1].upper()))
    elif type(answer) is int and 0 <= answer < len(labels) and not labels[0].isdigit():
        by_label.add(answer)
    elif (label := _LABEL.match(text)) and text[label.end() :] in choices.texts:
        by_label.add(choices.texts.index(text[label.end() :]))
    by_value = {i for i, each in enumerate(choices.texts) if each.strip("$") == text.strip("$")}
    if not by_value and isinstance(answer, int | float) and not labels[0].isdigit():
        numbers = map(_QUANTITY.fullmatch, choices.texts)
        by_value = {i for i, each in enumerate(numbers) if each and float(each[1]) == answer}
    if len(indexes := by_label | by_value) == 1:
        return indexes.pop(), bool(by_value)
    if indexes:
        raise UnsolvableRowError(f"the answer {answer!r} names several of {choices.field_name}")
    # With so many choices, too few rows would be malformed for the file to be refused.
    if answer == len(labels) > _MAX_FEW_CHOICE_COUNT:
        raise ProblemFileError(
            f"the answer {answer} counts {choices.field_name} from 1; expected 0"
        )
    raise ValueError(
        f"the answer {answer!r:.60} is none of {choices.field_name}; expected the text of one, "
        "its letter, or its index as an integer from 0"
    )


def _is_distinct(line: str, index: int, choices: _Choices, prompt: str, *, is_value: bool) -> bool:
    """Whether the reference `line` accepts its choice's letter and value, and no other's."""
    try:
        reference = read_reference(line, prompt)
    except (ValueError, UnsolvableRowError):
        return False
    # A wrong choice may be another form of the same expression.
    kind, (value, *_), _ = parse_reference(reference, prompt)
    if (kind is ReferenceType.EXPRESSION or value.name) and not is_value:
        return False
    return all(
        compare_answer(reference, answer, prompt, use_math_verify=False).value == (i == index)
        for i, text in enumerate(choices.texts)
        for answer in (text, ascii_uppercase[i])
    )
