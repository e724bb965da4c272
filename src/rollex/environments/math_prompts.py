"""Reads the parts of an English prompt that resolve an ambiguous answer."""

import re

from rollex.environments.math_notation import parse_answer
from rollex.environments.math_spellings import FUNCTION_NAME

_LABELED_VALUE = re.compile(r"\(? ?(?P<label>[A-Z]) ?[).:] ?(?P<value>.+)")
_CHOICE_LABEL = re.compile(
    r"(?:\\[a-z]+ ?\{ ?\(?|(?<![^\s$])\(|^)([A-Z])(?:[).:][ \\]*\}|\)|[.:] )", re.MULTILINE
)
_STYLED_LABEL = re.compile(r"\\(?:text|math)[a-z]* ?\{ ?\([A-E]\)")
_PROPORTION = re.compile(r"(?i)\b(?:probability|chance|fraction|proportion|ratio|decimal)\b")
# After a number, a percent sign belongs to the problem's data.
_PERCENT_REQUEST = re.compile(r"(?i)(?<![\d\\])(?<!\d )(?:\bper ?cent|\\?%)")
_TUPLE_REQUEST = re.compile(
    r"""(?ix) \b(?:find|compute|determine|enter|give|what\ is|what\ are|as)\s+
    (?: (?:the|an)\ (?:ordered\ (?:pair|triple|[\w-]+uple)|coordinates)\b
    | (?:the\ point\ )? (?:\$|\\\()? (?:\\left)? \( [a-z]\w* (?:,\ ?[a-z]\w*)+ (?:\\right)? \) )"""
)
_EQUATION_REQUEST = re.compile(
    r"(?i)\bequations? (?:of|for) (?:the|an?|its)\b|\b(?:asymptote|line)s?\b"
)
_ROUNDING_REQUEST = re.compile(r"(?i)\b(?:to the nearest|decimal places?|significant \w+s)\b")
# A request, and then a formula or the plain text up to the next word.
_REQUESTED_EXPRESSION = re.compile(
    r"\b(?:(?i:find|compute|determine|evaluate|calculate|what is|solve(?: for)?|simplify|expand)"
    r"|Factor|(?i:rationali[sz]e the denominator(?: of| in)?))"
    r"(?: (?:the|all)(?: (?!for |at |over )\w+){0,3}? values? of)?"
    r"(?: the(?: following)?(?: (?:expression|product|sum|equation))?)?:?\s+"
    r"(?:\$+([^$]{1,100})\$|\\[(\[](.{1,100}?)\\[)\]]"
    rf"|((?:(?:{FUNCTION_NAME}|sqrt|pi)(?![a-z])|"
    r"(?![a-z]{2})[^$?.,\n]|[.,](?=\d)){1,40})(?=[?.,\n]| [a-z]{2}|$))"
)


def split_labeled_choice(answer: str, problem_text: str) -> list[str]:
    """Return the label and value of `(C) 12` if the problem lists that choice, or else nothing."""
    match = _LABELED_VALUE.fullmatch(parse_answer(answer).text)
    if not match:
        return []
    _, *parts = _CHOICE_LABEL.split(problem_text)
    choices = dict(zip(parts[::2], parts[1::2], strict=True))
    choice = choices.get(match["label"], "").strip().partition("\n")[0]
    value = parse_answer(choice.rstrip(" ,;")).text
    is_listed = len(choices) > 1 and value == match["value"]
    return [f"({match['label']})", value] if is_listed else []


def split_labeled_reference(reference: str, problem_text: str) -> list[str]:
    r"""A label such as `\textbf{(C)}` needs no list of choices, which a row may lack."""
    match = _LABELED_VALUE.fullmatch(parse_answer(reference).text)
    if match and _STYLED_LABEL.match(reference) and re.match(r"[^,^_]", match["value"]):
        is_list = re.search(r"\([A-E]\)", match["value"])
        return [] if is_list else [f"({match['label']})", match["value"]]
    return split_labeled_choice(reference, problem_text)


def is_proportion_requested(problem_text: str) -> bool:
    """Whether the problem is about a part of 1, and does not ask for a percentage."""
    return bool(_PROPORTION.search(problem_text) and not _PERCENT_REQUEST.search(problem_text))


def is_tuple_requested(problem_text: str) -> bool:
    return _TUPLE_REQUEST.search(problem_text) is not None


def is_equation_requested(problem_text: str) -> bool:
    return _EQUATION_REQUEST.search(problem_text) is not None


def is_rounding_requested(problem_text: str) -> bool:
    return _ROUNDING_REQUEST.search(problem_text) is not None


def list_requested_texts(problem_text: str) -> list[str]:
    return ["".join(groups).strip(" .,?") for groups in _REQUESTED_EXPRESSION.findall(problem_text)]


def list_given_equations(problem_text: str) -> list[str]:
    return [text.strip(" .,?") for text in problem_text.split("$") if "=" in text]
