"""Reads what a problem's statement says about the outputs that its judge accepts."""

import re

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
        | is\ an\ interactive\ (?:problem|task) | problem\ is\ interactive
    )"""
)
# Published text has 10^{-4} also as `10^-4`, `10 - 4`, `10<=-<=4` and `10<sup>-4`.
_STATED_ERROR = re.compile(
    r"""(?ix) \b(?:error|precision|accuracy|within) \b[^.\n]{0,70}?
    \b(?: (?:10|1e) (?:[\s^{(]|<=|<sup>){0,5} [-\N{MINUS SIGN}] (?:\s|<=){0,3}
            (?P<exponent>[1-9]\d?)
        | 0\.(?P<digits>0+1) ) \b"""
)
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


def find_requested_digit_count(statement: str) -> int:
    """Return the number of significant digits that `statement` requests of outputs, or 0."""
    texts = (text.lower() for text in _DIGIT_REQUEST.findall(statement))
    return max((int(x) if x.isdigit() else _NUMBER_WORDS.index(x) + 1 for x in texts), default=0)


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
    """Return the absolute and the relative error that `statement` allows, or zeros."""
    if not (match := _STATED_ERROR.search(statement)):
        return 0.0, 0.0
    error = float(f"1e-{match['exponent'] or len(match['digits'])}")
    context = statement[max(0, match.start() - 40) : match.end() + 40]
    # "A precision of 0.01" does not allow an error of 0.01.
    if excludes_bound and match["digits"] and not re.search("(?i)error|within", context):
        error *= 0.99
    return error, error if "relative" in context.lower() else 0.0
