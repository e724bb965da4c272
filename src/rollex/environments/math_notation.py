r"""Splits an answer into its value and its unit, and reads plain numbers.

Math-Verify's parser reads everything as LaTeX, so `72 clips` is a product, `1e-3` is e - 3, and
`1{,}250` is a list. This module handles such notation: journal/final-answers.md.
"""

import math
import re
import unicodedata
from fractions import Fraction
from typing import NamedTuple

from rollex.environments.math_units import (
    SCALES,
    UnitContext,
    is_requested_unit,
    is_unit,
)

PERCENT = r"\%"
# It has enough places to be a rounded value.
LONG_DECIMAL = re.compile(r"-?\d*\.\d{5,}[1-9]0*")

_TEXT_COMMAND = re.compile(
    r"\\(?:text(?:bf|it|rm|normal)?|mathrm|mathbf|boldsymbol|mbox)\s*\{([^{}]*)\}"
)
_CURRENCY = r"\\\$|[€£¥₹]"
_TEX_SEPARATOR = r"(?:\{,\}|,\\! *|\\, *|\u066c)"
_TEX_GROUPED_DIGITS = re.compile(rf"(?<![\d.,}}])[1-9]\d{{0,2}}(?:{_TEX_SEPARATOR}\d{{3}})+(?!\d)")
_REPEATING_DECIMAL = re.compile(
    r"(\d*)\.(\d*) ?\\(?:overline|bar|dot) ?(?:\{(\d+)\}|(\d))(?![\d\\]|\.\d)"
)
_DOTTED_PERIOD = re.compile(r"\\dot\{(\d)\}(\d*)\\dot\{(\d)\}")
_SUBSCRIPT_DIGITS = re.compile("[₀-₉]+")
_VULGAR_FRACTION = re.compile("(?<=\\d) ?[¼-¾⅐-⅞]|[¼-¾⅐-⅞]")
_REWRITES = [
    (re.compile(pattern), replacement)
    for pattern, replacement in (
        # A completion keeps the stop string that ended it.
        (r"</\w+>[\s.]*$", ""),
        (r"^\s*(?:\\?#){4}|`|[\u2705\u2713\u2714\ufe0f]+[\s*]*$", " "),
        # A matrix row's extra spacing.
        (r"(?<=\\\\)\[-?[\d.]+ ?(?:pt|e[mx]|[cm]m)\]", " "),
        (r"\{,\}|,\\! *|\u066c", ","),
        (r"(?<!\\)\\(?:[,;: ]|q?quad)|~(?<=[\d}]~)", " "),
        (rf"\\(?:left|right|displaystyle)(?![a-z])|(?<!\\)\\[!()\[\]]|{_CURRENCY}|\$", ""),
        (r"(?<![\w)])\*\*|\*\*(?![\w(])", ""),
        (r"\^\{ ?\\circ ?\}|°", r"^\\circ"),
        (r" ?(?:\\?%|\b(?i:per ?cent)\b)", r"\\%"),
        (r"[\u2212\u2013]", "-"),
        (r"\u066b", "."),
        (r"(?<![\w.])(\d+(?:\.\d+)?)(?=(?:[cmk]m|kg|m[lL]|ft|lbs?|oz|mph)\b)", r"\1 "),
        (r"(?i)\b([ap])\.m\b\.?", r"\1m"),
        (r"(?<![\\a-zA-Z])pi\b|(?<![\u0370-\u03ff])π(?![\u0370-\u03ff])", r"\\pi "),
        (r"\s+", " "),
        (r"\b(sq|cu)\. ?", r"\1 "),
        (r"(?<=\d) \( ?([a-z]{3}[a-z ]*)\)$", r" \1"),
        (r"^(\d+)(?:st|nd|rd|th|\^\{? ?(?:st|nd|rd|th)\}?)(?= |$)", r"\1"),
        (r"\((\d+)\)_", r"\1_"),
    )
]
# Pictographs, without crosses, question marks and faces.
_DECORATION = r"[\u2600-\u2714\u2728\u27a1\u2b50\ufe0f\U0001f300-\U0001f5ff\U0001f7e0-\U0001f7eb ]"
# Any other word may negate, hedge or change the value, as in "I doubt the answer is 18".
_LABEL_WORD = r"""therefore|thus|so|hence|then|finally|consequently|overall|in|conclusion|summary
    |actually|and|now|here|this|that|is|we|get|gives|find|conclude|means|the|my|our|your|his|her
    |its|their|final|correct(?:ed)?|right|true|real|actual|exact|simplified|numeric(?:al)?|short
    |boxed|required|requested|desired|revised|updated|new|end|net|grand|sum|combined|complete|full
    |total|(?:hour|dai|week|month|year)ly|annual"""
_LABEL = re.compile(
    rf"""(?ix) {_DECORATION}* (?:(?:{_LABEL_WORD}),?\ ){{0,8}} (?:answer|result|total)
    (?:\ is:?|\ ?:)"""
)
_SCALE = re.compile(rf"(?i)(?P<value>.*[\d}}]) (?P<scales>(?:(?:{'|'.join(SCALES)})s? ?)+)")
_NUMBER = re.compile(
    r"""(?P<sign>[-+]?) (?: (?: (?P<whole>\d+)\ )? (?P<fraction>\d+/\d*[1-9]\d*) | (?P<digits>
        (?!0)\d{1,3} (?: (?:,\d\d)+,\d{3} | (?:[,'\u2019\ ]\d{3})+ ) (?:\.\d+)?
        | (?: \d+(?:\.\d+)? | \.\d+ ) (?:[eE][-+]?\d{1,3})?
    )) (?:\ ?\^\\circ(?:\ ?[CF])?)?""",
    re.VERBOSE,
)
_UNIT_WORD = r"[^\W\d_²³]+(?:[-'\u2019][^\W\d_]{1,20})?(?:\ ?\^\{?[23]\}?|[²³])?"
_SCALE_WORD = rf"\ (?i:{'|'.join(SCALES)})s?\b"
# The lookahead replaces a possessive group, which `re` matches incorrectly in Python 3.11.2.
_QUANTITY = re.compile(
    rf"""(?P<value> .*? (?:[\d}})]|\\pi) (?:{_SCALE_WORD})* (?!{_SCALE_WORD}) )
    (?P<percent>\\%)? (?P<unit> [\u3001-\ud7a3]{{1,3}} | (?:(?:\ ?/\ ?|\ ){_UNIT_WORD}){{0,5}} )""",
    re.VERBOSE,
)
# In math mode, these letters are variables.
_PHYSICAL_UNIT = re.compile(r"\\(?:text|mathrm)\s*\{[\s~]*(k?(?:[NJWV]|Pa))\s*\}")
_VARIABLE = re.compile(r"(?<![\\a-zA-Z])[a-zA-Z]")


class Answer(NamedTuple):
    # The text without formatting and without `unit`.
    value: str
    unit: str
    # Set if `value` is a plain number.
    number: Fraction | None
    # The text without formatting, with `unit`.
    text: str


def parse_answer(text: str, problem_text: str = "") -> Answer:
    """`problem_text` shows which words are units and which letters are variables."""
    plain_text = _remove_formatting(text)
    value, unit = plain_text, ""
    if (quantity := _QUANTITY.fullmatch(plain_text)) and _has_unit(quantity, text, problem_text):
        value, unit = quantity["value"], quantity["percent"] or _normalize_unit(quantity["unit"])
    if scaled := _SCALE.fullmatch(value):
        words = scaled["scales"].lower().split()
        factor = math.prod(SCALES.get(word.removesuffix("s"), 0) for word in words)
        if factor and (number := _parse_number(scaled["value"])) is not None:
            return Answer(str(number * factor), unit, number * factor, plain_text)
        if factor and scaled["value"].startswith("\\frac") and scaled["value"].count("{") == 2:
            value = rf"{scaled['value']} \cdot {factor}"
    return Answer(value, unit, _parse_number(value), plain_text)


def is_answer_label(text: str) -> bool:
    """Whether `text` has only a label, such as `Final Answer`."""
    return not _remove_formatting(f"{text.rstrip(':* ')}:")


def remove_requested_scale(text: str, problem_text: str) -> str:
    """`7 dozen` is also 7 if the problem asks for a number of dozens."""
    for word in SCALES:
        if word in text.lower() and is_requested_unit(word, problem_text):
            text = re.sub(rf"(?i)\b{word}s?\b(?: of\b)?", "", text)
    return text


def list_reference_words(reference: str) -> str:
    """Return the words that `reference` establishes as units. Others may be products."""
    words = re.findall(r"(?<![\\\w])[^\W\d_]+(?:[aeiou]|[^\x00-\x7f])[^\W\d_]*", reference)
    return " ".join(words + _TEXT_COMMAND.findall(reference))


def _normalize_unit(unit: str) -> str:
    unit = unit.replace("²", "^2").replace("³", "^3")
    return re.sub(r"[{}]| (?=[\^/])|(?<=/) ", "", unit).strip().lower()


def _remove_formatting(text: str) -> str:
    text = _TEXT_COMMAND.sub(r" \1", text)
    text = _TEX_GROUPED_DIGITS.sub(lambda match: re.sub(r"\D", "", match[0]), text)
    text = _SUBSCRIPT_DIGITS.sub(lambda m: f"_{{{unicodedata.normalize('NFKC', m[0])}}}", text)
    text = _DOTTED_PERIOD.sub(r"\\overline{\1\2\3}", text)
    text = _REPEATING_DECIMAL.sub(_expand_repeating_decimal, text)
    text = _VULGAR_FRACTION.sub(_expand_vulgar_fraction, text)
    for pattern, replacement in _REWRITES:
        text = pattern.sub(replacement, text)
    if label := _LABEL.match(text):
        text = text[label.end() :]
    return text.strip().rstrip(".。").strip()


def _expand_repeating_decimal(match: re.Match[str]) -> str:
    fixed, period = match[2], match[3] or match[4]
    scaled = int(f"0{match[1]}{fixed}") + Fraction(int(period), 10 ** len(period) - 1)
    return _format_fraction(scaled / 10 ** len(fixed), match)


def _expand_vulgar_fraction(match: re.Match[str]) -> str:
    number = Fraction(unicodedata.numeric(match[0][-1])).limit_denominator(10)
    return " " + _format_fraction(number, match)


def _format_fraction(number: Fraction, match: re.Match[str]) -> str:
    """Return `number` as a plain fraction, unless `match` is an operand."""
    before, after = match.string[: match.start()], match.string[match.end() :]
    if re.fullmatch(r"[-+\d\s$\\]*", before) and re.fullmatch(r"[\s.$]*|\s+[a-z]{2}[a-z ]*", after):
        return f"{number.numerator}/{number.denominator}"
    return rf"\frac{{{number.numerator}}}{{{number.denominator}}}"


def _parse_number(text: str) -> Fraction | None:
    if not (match := _NUMBER.fullmatch(text)):
        return None
    number = Fraction(re.sub(r"[,'\u2019 ]", "", match["digits"] or match["fraction"]))
    if match["whole"] and number >= 1:
        return None
    number += int(match["whole"] or 0)
    return -number if match["sign"] == "-" else number


def _has_unit(quantity: re.Match[str], source: str, problem_text: str) -> bool:
    phrase, number = quantity["unit"].strip(), _parse_number(quantity["value"])
    if not phrase:
        is_list = re.search(r"\\% ?(?:,|and|or)", quantity["value"])
        return bool(quantity["percent"] and not is_list)
    if phrase in _PHYSICAL_UNIT.findall(source):
        return True
    if _is_product(quantity["value"], phrase, source, problem_text):
        return False
    has_symbol = bool(quantity["percent"] or re.search(rf"{_CURRENCY}|^[^$]*\$[^$]*$", source))
    # In math mode, the letters after a fraction may be a product.
    is_text_after_fraction = quantity["value"][:6] == r"\frac{" and "\\text" in source
    is_singular = abs(number) <= 1 if number is not None else is_text_after_fraction
    context = UnitContext(problem_text, has_symbol, is_singular)
    return is_unit(re.sub(r" ?\^\{?[23]\}?|[²³]|['\u2019]s", "", phrase.lower()), context)


def _is_product(value: str, phrase: str, source: str, problem_text: str) -> bool:
    r"""Whether `phrase` starts with variables, such as `h` in `\pi r^2 h`, and no unit."""
    letters = re.findall(r"[^\W\d_²³]+", phrase)[0]
    if len(letters) > 2 or not letters.isascii() or re.match(r"\w-\w{3}", phrase):
        return False
    if letters.isupper() and letters != "L" and len(letters) == 1:
        return True
    if re.search(rf"\b{letters}\b", " ".join(_TEXT_COMMAND.findall(source))):
        return False
    # Of the units with one letter, only the meter has powers.
    if re.match(r"[^m] ?[\^²³]", phrase):
        return True
    right_side = value.rpartition("=")[2].strip()
    if _parse_number(right_side) is None and not _SCALE.fullmatch(right_side):
        is_rate = re.match(r"\w+ ?/", phrase) is not None
        if _VARIABLE.search(right_side) or (len(letters) == 1 and not is_rate):
            return True
    formulas = _TEXT_COMMAND.sub("", " ".join(re.findall(r"\$[^$]{1,200}\$(?!\d)", problem_text)))
    return all(re.search(rf"(?<![\\a-zA-Z'/]){each}(?![a-zA-Z])", formulas) for each in letters)
