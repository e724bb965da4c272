"""Reads what a problem's statement says about the outputs that its judge accepts."""

import re
from collections.abc import Sequence
from typing import NamedTuple

_ANY_CASE = re.compile(
    r"(?i)\b(?:any|either|arbitrary) (?:letter )?(?:case|register)\b|case.insensitive"
)
_NEEDS_CHECKER = re.compile(
    r"""(?ix) \b (?:
        (?<!not\ ) (?<!n't\ ) (?<!never\ ) (?:print|output|return|find) \ any (?:one)? \b
            (?!\ (?:letter|case|register|extra|leading|trailing|other)\b)
        | any\ (?:\w+\ ){0,3} (?:will\ be|is)\ (?:accepted|considered\ correct)
        | (?:multiple|several|many)\ (?:\w+\ ){0,2} (?:answers|solutions)
            [^.\n]{0,60} \bany(?:one)?\b
        | (?:print|output|return)\w* \b[^.\n]{0,80} \bin\ (?:any|(?:an\ )?arbitrary)\ order
        | is\ an\ interactive\ (?:problem|task) | problem\ is\ (?:made\ as\ )?interactive
        | interactor
        # A character of the story may also choose any of several, without changing the output.
        | if\b [^.\n]{0,30} \b(?:multiple|several|many)\b [^.\n]{0,120}
            (?:\b(?:print|output|describe|you)|,\ (?:pick|choose))\b [^.\n]{0,40}
            \bany\ (?:one\ )?of\ them
        | (?:print|output)\b [^.\n]{0,120}? (?:\band|\bis|\N{EM DASH}) \s any
            \ (?:correct|valid|possible|of\ the\ (?:possible|ways)|[\w ]{1,40}\ satisfying)
        | (?:print|output)\b (?:(?!\bif\b)[^.\n]){0,160} \bin\ (?:the\ )?(?:any|arbitrary)\ order
        | выве(?:дите|сти)\ люб\w\w\b
    )"""
)
# Published text has 10^{-4} also as `10^-4`, `10 - 4`, `10<=-<=4` and `10<sup>-4`.
_SMALL_POWER = r"""(?: (?:10|1e) (?:[\s^{(]|<=|<sup>){0,5} [-\N{MINUS SIGN}] (?:\s|<=){0,3}
    (?P<exponent>[1-9]\d?) | 0\.(?P<digits>0+1) ) \b"""
_STATED_ERROR = re.compile(
    rf"(?ix) \b(?:error|precision|accuracy|within) \b[^.\n]{{0,70}}? \b{_SMALL_POWER}"
)
# As in "is accepted if it differs by at most 10^-4", or "if it has at most 10^-4 absolute error".
_ACCEPTED_ERROR = re.compile(
    rf"""(?ix) \b(?:correct|accepted|valid)\ if\b
    (?=[^.\n]*\b(?:differ|error|inaccura)) [^.\n]{{0,120}}?
    \b(?:at\ most | (?:not?\ (?:more|greater)|less)\ than | not\ exceed) [\s$]+ {_SMALL_POWER}"""
)
_MANTISSA = re.compile(rf"(?ix) \d \s* (?:[*\u00b7\u00d7x]|\\cdot|\\times) \s* {_SMALL_POWER}")
_ERROR_WORD = re.compile("(?i)error|within|differ|accepted|considered|checked|judged")
_POSSIBLE_ERROR = re.compile(
    r"(?i)\b(?:10[\s^{(]{1,4}|1\W?e\W{0,4})[-\N{MINUS SIGN}]\W{0,3}\d|\b(?:absolute|relative) error"
    r"|\b(?:[1-6]|two|three|four|five|six) significant (?:digit|figure)|\berror of at most"
    r"|\bat least (?:[1-9]|two|three|four|five|six) (?:digits after|decimal)"
)
_NUMBER_WORDS = ("one", "two", "three", "four", "five", "six", "seven", "eight", "nine", "ten")
# An upper bound on the digits describes the input, and allows no error.
_DIGIT_REQUEST = re.compile(
    rf"""(?ix) (?: \b(?:print|output|return|answer|result)\w* \b(?:(?!\binput)[^.\n]){{0,120}}?
    | \bat\ least\ (?=\S+\ significant\ \w+\ (?:\w+\ ){{1,2}}(?:correct|accurate)) )
    (?<!most\ ) (?<!more\ than\ ) (?<!up\ to\ ) (?<![\w$]) \$?
    ([1-9][0-9]?|{"|".join(_NUMBER_WORDS)}) \$?\ significant\ (?:digit|figure)"""
)
_PLACE_REQUEST = re.compile(
    rf"""(?ix) \b(?: (?:print|output|return)\w* \b(?:(?!\b(?:input|given))[^.\n]){{0,120}}?
        \b(?: (?P<minimum>at\ least|not?\ (?:less|fewer)\ than) | with(?:\ exactly)? | (?<!up\ )to )
    | (?:answer|result|output|print)\w* \b(?:(?!\b(?:input|given))[^.\n]){{0,120}}?
        \b(?P<accuracy>accurate|correct)\ (?:up\ ?)?to (?:\ at\ least|\ not?\ less\ than)? )
    \ \$* (?P<count>[1-9][0-9]?|{"|".join(_NUMBER_WORDS)}) \$*
    \ (?:decimal(?:s|\ places|\ digits)|(?:digits|places)\ after\ (?:\w+\ ){{0,2}}point)\b"""
)
# A correct program that prints more digits than this may have the last ones wrong.
_MIN_PRINTED_ERROR = 1e-9


class Precision(NamedTuple):
    """What a statement requests of the numbers in an output. Zero means no request."""

    # A number with this many correct significant digits, or decimal places, is accepted.
    digit_count: int = 0
    place_count: int = 0
    # A number that exceeds both errors is refused, although it is within the default tolerance.
    max_absolute_error: float = 0.0
    max_relative_error: float = 0.0


def find_precision(statement: str, outputs: Sequence[str], stated_error: float) -> Precision:
    """A stated error takes precedence over a number of decimal places."""
    digit_count = find_requested_digit_count(statement)
    powers = list(map(_parse_power, re.finditer(rf"(?ix)\b{_SMALL_POWER}", statement)))
    requests = list(_PLACE_REQUEST.finditer(statement))
    counts = {_parse_count(request["count"]) for request in requests}
    if stated_error:
        # The first error of a statement may describe its input. An expected output may come from
        # another accepted program, with the opposite error.
        error = 2 * max([stated_error, *powers, *(10.0**-count for count in counts)])
        error *= 10 if _MANTISSA.search(statement) else 1
        return Precision(digit_count, 0, error, error)
    if powers or re.search(r"(?i)\berror\b", statement):
        return Precision(digit_count)
    if digit_count:
        return Precision(digit_count, 0, 0.0, max(10.0 ** (1 - digit_count), _MIN_PRINTED_ERROR))
    # Several counts belong to different numbers, and one place only asks for a decimal point.
    if len(counts) != 1 or (count := counts.pop()) < 2:
        return Precision()
    is_minimum = all(request["minimum"] or request["accuracy"] for request in requests)
    # Rounding is part of the task, unless the expected outputs omit it.
    has_equal, has_more = (
        any(re.search(rf"\.\d{{{count}}}{end}", each) for each in outputs)
        # Padding and a float's error are no further digits.
        for end in (r"\b", r"(?!9{6})0{0,5}[1-9]")
    )
    error = max(10.0**-count, _MIN_PRINTED_ERROR)
    return Precision(0, count if is_minimum or (has_more and not has_equal) else 0, error, error)


def find_requested_digit_count(statement: str) -> int:
    """Return the number of significant digits that `statement` requests of outputs, or 0."""
    return max(map(_parse_count, _DIGIT_REQUEST.findall(statement)), default=0)


def _parse_count(text: str) -> int:
    return int(text) if text.isdigit() else _NUMBER_WORDS.index(text.lower()) + 1


def _parse_power(match: re.Match[str]) -> float:
    return float(f"1e-{match['exponent'] or len(match['digits'])}")


def may_allow_error(statement: str) -> bool:
    """Whether `statement` has a small power of ten, such as `10^{-6}`, or names an error."""
    return bool(_POSSIBLE_ERROR.search(statement))


def allows_any_case(statement: str) -> bool:
    return bool(_ANY_CASE.search(statement))


def find_checker_phrase(statement: str) -> str | None:
    """Return the words which say that an input has several correct outputs, or is interactive."""
    match = _NEEDS_CHECKER.search(statement)
    return match and match[0]


def find_allowed_errors(statement: str, *, excludes_bound: bool = True) -> tuple[float, float]:
    """Return the absolute and the relative error that `statement` allows, or zeros.

    Without `excludes_bound`, they are those that 0.7.0 stored.
    """
    match = _STATED_ERROR.search(statement)
    if not (match := match or (_ACCEPTED_ERROR.search(statement) if excludes_bound else None)):
        return 0.0, 0.0
    error = _parse_power(match)
    context = statement[max(0, match.start() - 40) : match.end() + 40]
    # "A precision of 0.01" does not allow an error of 0.01.
    if excludes_bound and match["digits"] and not _ERROR_WORD.search(context):
        error *= 0.99
    return error, error if "relative" in context.lower() else 0.0
