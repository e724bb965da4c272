"""Reads the formulas and the labeled choices of a prompt."""

import re
from functools import lru_cache

from rollex.environments.math_problems.latex import FUNCTION_NAME
from rollex.environments.math_problems.notation import WORD, remove_formatting

_MAX_FORMULA_LENGTH = 300
_DELIMITED_FORMULA = re.compile(r"(?s)(?<!\\)\$+([^$]+)\$+|\\\((.+?)\\\)|\\\[(.+?)\\\]")
_PROSE = re.compile(
    rf"(?<![\\a-zA-Z])(?!(?:{FUNCTION_NAME}|sqrt|pi|[xyz]{{2}})(?![a-z]))[a-zA-Z]{{2,}}"
    r"|[?$\n]|[.,:;](?!\S)(?![^()]*\))"
)
_LABELED_VALUE = re.compile(r"\(? ?(?P<label>[A-Z]) ?[).:] ?(?P<value>.+)")
_CHOICE_LABEL = re.compile(
    r"(?:\\[a-z]+ ?\{ ?\(?|(?<![^\s$])\(|^)([A-Z])(?:[).:][ \\]*\}|\)|[.:] )", re.MULTILINE
)
# After a number, a percent sign belongs to the problem's data.
_PERCENT_REQUEST = re.compile(r"(?i)(?<![\d\\])(?<!\d )(?:\bper ?cent|\\?%)")


@lru_cache(maxsize=256)
def list_formulas(prompt: str) -> tuple[str, ...]:
    """Return the delimited formulas and the runs of symbols in plain text, without formatting."""
    formulas: list[str] = []

    def remove_formula(match: re.Match[str]) -> str:
        # Two currency signs also enclose text.
        if WORD.search(formula := remove_formatting("".join(match.groups("")))):
            return match[0]
        formulas.append(formula)
        return "\n"

    plain_text = _DELIMITED_FORMULA.sub(remove_formula, prompt.replace("...", "…"))
    runs = (run for run in _PROSE.split(plain_text) if 0 < len(run.strip()) <= _MAX_FORMULA_LENGTH)
    formulas += map(remove_formatting, runs)
    texts = (each.strip(" .,?=") for each in formulas if len(each) <= _MAX_FORMULA_LENGTH)
    return tuple(dict.fromkeys(filter(None, texts)))


def is_variable(letter: str, prompt: str) -> bool:
    formulas = " ".join(map("".join, _DELIMITED_FORMULA.findall(prompt)))
    return bool(re.search(rf"(?<![\\a-zA-Z'/]){letter}(?![a-zA-Z])", formulas)) and not re.search(
        rf"\\(?:text|mathrm) ?\{{[ ~]*{letter}\b", formulas
    )


def is_percentage_requested(prompt: str) -> bool:
    return _PERCENT_REQUEST.search(prompt) is not None


def split_label(text: str) -> tuple[str, str] | None:
    """Return `(C)` and `12` for `(C) 12`."""
    match = _LABELED_VALUE.fullmatch(text)
    return (f"({match['label']})", match["value"]) if match else None


def split_listed_choice(text: str, prompt: str) -> tuple[str, str] | None:
    """Return the label and value of `text` if the prompt lists that choice."""
    if not (parts := split_label(text)):
        return None
    _, *pieces = _CHOICE_LABEL.split(prompt)
    choices = dict(zip(pieces[::2], pieces[1::2], strict=True))
    choice = choices.get(parts[0][1], "").strip().partition("\n")[0]
    is_listed = len(choices) > 1 and remove_formatting(choice).rstrip(" ,;.") == parts[1]
    return parts if is_listed else None
