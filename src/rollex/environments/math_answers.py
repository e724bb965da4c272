"""Finds the final answer of a solution, and compares it with a reference."""

import re
from decimal import Decimal
from fractions import Fraction

from rollex.environments.interface import Score, ScoreStatus

# Raise it with any change that can alter a score. Problems carry it, so a machine with other
# rules fails to score instead of claiming a score that verifiers would take for fraud.
RULES_VERSION = 2
MAX_ANSWER_LENGTH = 1000

_BOX = re.compile(r"\\(?:boxed|fbox)\s*\{")
_HASH_MARKS = re.compile(r"####+\s*([^\n]*)")
_REWRITES = [
    (re.compile(pattern), replacement)
    for pattern, replacement in (
        (r"\\(?:text|textbf|mathrm|mathbf|mbox)\s*\{([^{}]*)\}", r" \1"),
        (r"\\[dt]frac", r"\\frac"),
        (r"\{,\}|\u066c", ","),
        (r"\\[,;: ]", " "),
        (r"\\(?:left|right)(?![a-z])|\\[!()\[\]]|\^\{?\\circ\}?|\\?[$%]|\*\*|[€£¥₹°]", ""),
        (r"(?<![\d}])\\frac\{(-?\d+)\}\{(\d+)\}", r"\1/\2"),
        (r"[\u2212\u2013]", "-"),
        (r"\u066b", "."),
        (r"\s+", " "),
    )
]
_NUMBER = re.compile(
    r"""[-+]?(?:
        \d+/\d+
        | (?: (?!0)\d{1,3}(?:(?:,\d\d)+,\d{3}|(?:[,'\u2019\ ]\d{3})+) | \d+ ) (?:\.\d+)?
        | \.\d+
    )""",
    re.VERBOSE,
)
_LABEL = re.compile(r"[^\d:=]{1,40}(?::|(?<![<>!])=| is ) ?")
# A unit or a remark may follow a number. An operator or a variable makes it an expression.
_TRAILER = re.compile(r"$|[.,;!]+(?: ?$| \D)| \(?[^\W\d]|[\u3001-\ud7a3]")
# These look like a remark, but are a second number or a term with a variable.
_CONTINUATION = re.compile(r",? (?:or|and|to) [-+]?\d| [a-z] ?[-+*] ?\d")
_INSIGNIFICANT_SPACE = re.compile(r"(?<!\d) | (?!\d)")
_AMBIGUOUS_NUMBER = re.compile(r"[-+]?\d+(?:[.,]\d+)+")


def extract_answer(text: str) -> str | None:
    r"""Return the content of the last `\boxed{}`, or else the line after the last `####`.

    A box comes first because `####` also starts a Markdown heading.
    """
    starts = [match.end() for match in _BOX.finditer(text)]
    answer = _read_group(text, starts[-1]) if starts else None
    if answer is None:
        answer = ["", *_HASH_MARKS.findall(text)][-1]
    return answer.strip()[:MAX_ANSWER_LENGTH] or None


def normalize_reference(value: object, *, is_symbolic: bool) -> str:
    """Return one spelling of a row's answer, which may be a number or a worked solution."""
    if isinstance(value, int | float | Decimal) and not isinstance(value, bool):
        if not Decimal(value).is_finite():
            raise ValueError(f"the answer is {value}; expected a finite number")
        return str(Fraction(str(value)))
    if not isinstance(value, str):
        raise ValueError(f"the answer is {value!r:.60}; expected text or a number")
    answer = extract_answer(value) or value.strip()
    if not answer.strip("#") or "\n" in answer or len(answer) > MAX_ANSWER_LENGTH:
        raise ValueError(f"the answer {value!r:.60} has no final answer after #### or in \\boxed")
    simplified = _simplify_text(answer)
    if _NUMBER.fullmatch(simplified) and (number := _parse_number(simplified)) is not None:
        return str(number)
    if not is_symbolic and _AMBIGUOUS_NUMBER.fullmatch(simplified):
        raise ValueError(f"the answer {answer!r} is ambiguous; write numbers as in 1234.5")
    return answer


def compare_literally(reference: str, answer: str) -> Score:
    """Numbers are equal by value, and anything else by its text without spaces."""
    answer = _simplify_text(answer)
    label = _LABEL.match(answer)
    number = _parse_number(answer[label.end() :] if label else answer)
    if number is not None and str(number) == reference:
        return Score(1.0)
    texts = {_INSIGNIFICANT_SPACE.sub("", text) for text in (answer, _simplify_text(reference))}
    return Score(float(len(texts) == 1))


def compare_symbolically(reference: str, answer: str) -> Score:
    """Also accept what Math-Verify finds equivalent. Its timeouts need the main thread."""
    import math_verify

    if (score := compare_literally(reference, answer)).value:
        return score
    try:
        # Without delimiters, an answer such as `\sqrt{2}` parses to nothing.
        expected, actual = (
            math_verify.parse(
                f"$\\boxed{{{text.replace('$', '')}}}$",
                [math_verify.LatexExtractionConfig()],
                raise_on_error=True,
            )
            for text in (reference, answer)
        )
        return Score(float(math_verify.verify(expected, actual, raise_on_error=True)))
    except math_verify.errors.TimeoutException:
        return Score(0.0, ScoreStatus.TIMEOUT)


def _read_group(text: str, start: int) -> str | None:
    depth = 1
    for index in range(start, min(len(text), start + MAX_ANSWER_LENGTH)):
        depth += (text[index] == "{") - (text[index] == "}")
        if depth == 0:
            return text[start:index]
    return None


def _simplify_text(text: str) -> str:
    for pattern, replacement in _REWRITES:
        text = pattern.sub(replacement, text)
    return text.strip().removesuffix(".")


def _parse_number(text: str) -> Fraction | None:
    """Return the number that `text` starts with."""
    match = _NUMBER.match(text)
    if match is None:
        return None
    if _CONTINUATION.match(text, match.end()) or not _TRAILER.match(text, match.end()):
        return None
    try:
        return Fraction(re.sub(r"[,'\u2019 ]", "", match[0]))
    except ZeroDivisionError:
        return None
