"""Removes the formatting of an answer, and reads numeric literals.

Math-Verify's parser reads everything as LaTeX, so `1e-3` is e - 3, and `1{,}250` is a list. This
module handles such notation: journal/final-answers.md.
"""

import re
import unicodedata
from enum import Enum, auto
from fractions import Fraction
from functools import lru_cache
from typing import NamedTuple

from rollex.environments.math_problems.latex import FUNCTION_NAME

MAX_ANSWER_LENGTH = 1000
PERCENT = r"\%"
TEXT_COMMAND = re.compile(
    r"(?:\\(?:text(?:bf|it|rm|sc|normal)?|math(?:rm|bf)|boldsymbol|mbox)\s*\{|\{\\rm\b)"
    r"((?:[^{}]|(?<=\^)\{-?\d\})*)\}"
)
# Letters that are no LaTeX name and, with a vowel after the first, no product of variables.
WORD = re.compile(
    rf"(?<![\\a-zA-Z])(?!(?:and|sqrt|{FUNCTION_NAME}|infinity|.?matrix|array)(?![a-zA-Z]))"
    r"(?=[a-zA-Z]+[aeiou])[a-zA-Z]{3,}"
)

_TEX_SEPARATOR = r"(?:\{,\}|,\\! *|\\, *|\u066c)"
_TEX_GROUPED_DIGITS = re.compile(rf"(?<![\d.,}}])[1-9]\d{{0,2}}(?:{_TEX_SEPARATOR}\d{{3}})+(?!\d)")
_REPEATING_DECIMAL = re.compile(
    r"(\d*)\.(\d*) ?\\(?:overline|bar|dot) ?(?:\{(\d+)\}|(\d))(?![\d\\]|\.\d)"
)
_DOTTED_PERIOD = re.compile(r"\\dot\{(\d)\}(\d*)\\dot\{(\d)\}")
_ELIDED_PERIOD = re.compile(r"(\.\d{0,6}?)(\d{1,6}?)\2{2,} ?(?:\.\.\.|…|\\[lc]?dots)")
_SUBSCRIPT_DIGITS = re.compile("[₀-₉]+")
_VULGAR_FRACTION = re.compile("(?<=\\d) ?[¼-¾⅐-⅞]|[¼-¾⅐-⅞]")
_CASE_PUNCTUATION = re.compile(r"[,.;] ?(?=&|\\\\|$)|(?<=&) ?(?:if|for|when)\b")
_REWRITES = [
    (re.compile(pattern), replacement)
    for pattern, replacement in (
        # A completion keeps the stop string that ended it.
        (r"(?:</\w+>|<\|\w+\|>|(?<=\.) I hope it is correct)[\s.]*$", ""),
        (r"^\s*(?:\\?#){4}|`|[\u2705\u2713\u2714\ufe0f]+[\s*]*$", " "),
        # A matrix row's extra spacing.
        (r"(?<=\\\\)\[-?[\d.]+ ?(?:p[tx]|e[mx]|[cm]m)\]", " "),
        (r"\{,\}|,\\! *|\u066c", ","),
        (r"(?<!\\)\\(?:[,;: ]|q?quad)|(?<=[\s\d}/])~", " "),
        (r"\\(?:left|right|displaystyle|[bB]igg?[lr]?)(?![a-z])|(?<!\\)\\[!()\[\]]", ""),
        (r"\\?\$|[€£¥₹]", ""),
        (r"\\(?:[cdt]|nice)frac", r"\\frac"),
        (r"\\([lgn]e)q(?:slant)?(?![a-z])", r"\\\1 "),
        ("≤|<=", r"\\le "),
        ("≥|>=", r"\\ge "),
        (r"^ ?\\frac\{(\d+)\}\{-(\d+)\} ?$", r"-\\frac{\1}{\2}"),
        (r"\\[dt]binom", r"\\binom"),
        (r"(?<![\w)])\*\*|\*\*(?![\w(])|^ ?[*_]+|(?<![\^_])[*_]+(?=\.? ?$)", ""),
        (r"\^\{ ?\\circ ?\}|°|\\degree", r"^\\circ"),
        (r"^ ?(\\frac\{\d+)\^\\circ(\}\{\d+\}) ?$", r"\1\2^\\circ"),
        (r" ?(?:\\?%|\b(?i:per ?cent)\b)", r"\\%"),
        (r"[\u2212\u2013]", "-"),
        (r"\u066b", "."),
        ("≈", r"\\approx "),
        (r"(?<![\w.])(\d+(?:\.\d+)?)(?=(?:[cmk]m|kg|m[lL]|ft|lbs?|oz|mph)\b)", r"\1 "),
        (r"(?i)\b([ap])\.m\b\.?", r"\1m"),
        (r"(?<![\\a-zA-Z])pi\b|(?<![\u0370-\u03ff])π(?![\u0370-\u03ff])", r"\\pi "),
        (r"\s+", " "),
        (r"^ ?\{(?!.*\\(?:over|choose)\b)((?:[^{}|:,]|\{[^{}]*\})+)\} ?$", r"\1"),
        # The punctuation of a piecewise definition.
        (
            r"(?<=\\begin\{cases\}).*(?=\\end\{cases\})",
            lambda match: _CASE_PUNCTUATION.sub("", match[0]),
        ),
        (r"\bOR\b", "or"),
        (r"\b(sq|cu)\. ?", r"\1 "),
        (r"(?<=\d) \( ?([a-z]{3}[a-z ]*)\)$", r" \1"),
        (r"^ ?(\d+) ?(?:st|nd|rd|th|\^\{? ?(?:st|nd|rd|th)\}?)(?= |$)", r"\1"),
        (r"\((\d+)\)_", r"\1_"),
    )
]
_INTEGER_FRACTION = re.compile(
    r"\\frac ?(?:(\d)|\{ ?(-?\d+) ?\}) ?(?:(\d)|\{ ?(\d+) ?\})$|\{(\d+) ?\\over ?(\d+)\}$"
)
_NUMBER = re.compile(
    r"""(?P<sign>[-+]?)\ ? (?: (?: (?P<whole>\d+)\ +)? (?P<fraction>\d+\ ?/\ ?\d*[1-9]\d*)
    | (?P<digits> (?!0)\d{1,3} (?: (?:,\d\d)+,\d{3} | (?:[,'\u2019\ ]\d{3})+ ) (?:\.\d+)?
        | \d+(?:\.\d+)? | \.\d+ )
      (?: (?: [eE] | \ ?(?:\\times|\\cdot|[*\u00d7])\ ?10\^(?:(?P<brace>\{)|(?=-?\d$)) )
        (?P<exponent>[-+]?\d{1,3}) (?(brace)\}) )? )""",
    re.VERBOSE,
)
_INSIGNIFICANT_SPACE = re.compile(r"(?<![\d,]) | (?!\d)")
_SCRIPT_BRACES = re.compile(r"(?<=\d_)\{ ?(\w+) ?\}|(?<=[_^])\{(\w)\}(?!\d)")
# Other letters are variables, whose case matters.
_ENGLISH_WORD = re.compile(
    r"\b(?:(?=\w*(?i:[aeiouy]))[A-Z]?[a-z]{2,}|[A-Z]+[AEIOUY][A-Z]*)(?<=\w{3})\b"
)


class Notation(Enum):
    DECIMAL = auto()
    SCIENTIFIC = auto()
    PERIODIC = auto()
    FRACTION = auto()
    UNREDUCED_FRACTION = auto()
    MIXED_NUMBER = auto()


class Literal(NamedTuple):
    number: Fraction
    notation: Notation


@lru_cache(maxsize=4096)
def remove_formatting(text: str) -> str:
    text = TEXT_COMMAND.sub(r" \1", text)
    text = _TEX_GROUPED_DIGITS.sub(lambda match: re.sub(r"\D", "", match[0]), text)
    text = _SUBSCRIPT_DIGITS.sub(lambda m: f"_{{{unicodedata.normalize('NFKC', m[0])}}}", text)
    text = _DOTTED_PERIOD.sub(r"\\overline{\1\2\3}", text)
    text = _ELIDED_PERIOD.sub(r"\1\\overline{\2}", text)
    text = _VULGAR_FRACTION.sub(_expand_vulgar_fraction, text)
    for pattern, replacement in _REWRITES:
        text = pattern.sub(replacement, text)
    return text.strip()


def expand_repeating_decimals(text: str) -> str:
    def format_fraction(match: re.Match[str]) -> str:
        fixed, period = match[2], match[3] or match[4]
        scaled = int(f"0{match[1]}{fixed}") + Fraction(int(period), 10 ** len(period) - 1)
        return _format_fraction(scaled / 10 ** len(fixed))

    return _REPEATING_DECIMAL.sub(format_fraction, text)


def parse_literal(text: str) -> Literal | None:
    """Return the number that `text` is, or None if it is an expression. It has no formatting."""
    expanded = expand_repeating_decimals(text)
    if not (match := _NUMBER.fullmatch(_INTEGER_FRACTION.sub(r" \1\2\5/\3\4\6", expanded).strip())):
        return None
    digits = re.sub(r"[,'\u2019 ]", "", match["digits"] or match["fraction"])
    number, notation = Fraction(digits), Notation.DECIMAL
    if match["exponent"]:
        number, notation = number * Fraction(10) ** int(match["exponent"]), Notation.SCIENTIFIC
    elif match["whole"]:
        if number >= 1:
            return None
        number, notation = number + int(match["whole"]), Notation.MIXED_NUMBER
    elif expanded != text:
        notation = Notation.PERIODIC
    elif match["fraction"]:
        notation = Notation.FRACTION if digits == str(number) else Notation.UNREDUCED_FRACTION
    return Literal(-number if match["sign"] == "-" else number, notation)


def normalize_text(text: str) -> str:
    """Return one spelling of the texts that differ only in spaces, or in the case of words."""
    is_prose = _ENGLISH_WORD.search(text) or text.lower() == "no" or not text.isascii()
    text = _SCRIPT_BRACES.sub(r"\1\2", _INSIGNIFICANT_SPACE.sub("", text))
    return text.casefold() if is_prose and text.isalpha() and len(text) > 1 else text


def has_recent_character(text: str) -> bool:
    """Whether another Python, with other Unicode tables, may read `text` differently."""
    return not text.isascii() and any(
        unicodedata.ucd_3_2_0.category(character) == "Cn"
        and (unicodedata.category(character) == "Cn" or character.isalnum() or character.isspace())
        for character in set(text)
    )


def _expand_vulgar_fraction(match: re.Match[str]) -> str:
    return _format_fraction(Fraction(unicodedata.numeric(match[0][-1])).limit_denominator(10))


def _format_fraction(number: Fraction) -> str:
    return rf"\frac{{{number.numerator}}}{{{number.denominator}}}"
