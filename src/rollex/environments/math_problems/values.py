"""Splits an answer into its name, its value, its unit and its quantifier."""

import math
import re
from typing import NamedTuple

from rollex.environments.math_problems.notation import (
    PERCENT,
    TEXT_COMMAND,
    Literal,
    Notation,
    parse_literal,
    remove_formatting,
)
from rollex.environments.math_problems.prompts import is_variable
from rollex.environments.math_problems.units import CURRENCY_SIGNS, SCALES, Unit, parse_unit

# The label of an `Answer:` line.
LABEL = r"""(?ix: (?:[^\w\n\u274c]|_|\\text(?:bf)?\{){0,8}?
    (?:[a-z]+,\ |(?:so|thus|hence|therefore)\ )? (?:(?:the|my)\ )? (?:(?:final|correct)\ )? answer
    [*_}]* (?:\ is\b:?|\ ?[:\uff1a]|(?<=final\ answer)\**\ *(?=\r?\n)) (?:\ \})? [*_}]* )"""
NUMBER_SET = r"""(?ix: (?:positive|non-?negative|real|natural|rational|integer|number|constant)s?
    | \\in\ ?\\mathbb\ ?\{?[RZNQ]\}? (?:[_^](?:\{\ ?(?:\+|>\ ?0)\ ?\}|\+))? )"""
VARIABLE = re.compile(
    r"(?<![\\a-zA-Z])(?!e\b|(?:sqrt|sin|cos|tan|log|ln|exp)(?![a-z]))[a-zA-Z]"
    r"|\\(?:[a-z]+(?:ta|ma|ha|da|ga|pa|hi|si|lon)|mu|nu|rho|tau|xi|ell)\b|(?!π)[\u0391-\u03c9]"
)

_LABEL = re.compile(LABEL)
# A word, punctuation, or the left side of an equation.
_PROSE = re.compile(r"(?<!\S)\(?[a-zA-Z'/-]{2,}(?![\w(])|[,.;:](?: |$)|\*\*|[^ =]* ?=")
# It names only variables and their sets, so it adds no value.
_QUANTIFIER = re.compile(
    rf"""(?x) ,?\ ? (?:\bfor(?:\ (?:all|any|every|each|some))?\b|\\forall\b|\bwhere\b)
    (?P<domain> (?:[\ ,]*(?:{NUMBER_SET}|\b(?:[a-zA-Z]|and|is|are|an|any|arbitrary)\b)){{1,12}} )
    (?=\ ?(?:$|,|or\b|and\b))"""
)
_NAME = re.compile(
    r"""(?P<name> [a-zA-Z](?:_\w|_\{\ ?\\?\w+\})?(?:\ ?:\ ?[a-zA-Z])* | [A-Z]{2,4}
    | (?!(?i:not|or)\b)[a-zA-Z][a-z]{2,} (?:'s)? \ [a-zA-Z][a-z]{2,} | [a-zA-Z][a-z]{3,}
    | \\angle\ ?\{?(?:[A-Z]\ ?){1,3}\}? | \(\ ?[a-z](?:,\ ?[a-z])+\ ?\)
    | (?:[a-zA-Z](?:\^\{-1\}|'+)?\ ?\(\ ?)+ -?[\d.]+ (?:\ ?\))+
    # A probability, a moment, or a function of variables.
    | (?:[PE]|\\?Pr|Var|\\mathbb\ ?\{[PE]\}) \ ?[(\[] (?!(?:[\W\d]+|[a-z])\)) [^()\[\]]+ [)\]]
    | \\?(?:det|gcd|lcm|max|min|rank) \ ?\( [a-zA-Z] (?:,\ ?[a-zA-Z])* \) )
    \ ?(?:=|\\approx|(?<=[a-z]{4}):)\ ?""",
    re.VERBOSE,
)
_UNIT_WORD = r"[^\W\d_²³]+(?:-[^\W\d_]{1,20})?(?:\ ?\^\{?-?[123]\}?|[²³])?"
_SCALE_WORD = rf"\ (?i:{'|'.join(SCALES)})s?\b"
# The lookahead replaces a possessive group, which `re` matches incorrectly in Python 3.11.2.
_QUANTITY = re.compile(
    rf"""(?P<value> .*? (?:[\d}})]|\\pi) ) (?P<scales> (?:{_SCALE_WORD})* ) (?!{_SCALE_WORD})
    (?P<sign> \\% | \ ?\^\\circ(?:\ ?[CF]\b)? )?
    (?P<unit> \ ?[¢\u3001-\ud7a3]{{1,3}}
    | (?!\ \\cdot) (?:(?:\ ?/\ ?|\ (?:\\cdot\ +)?){_UNIT_WORD}){{0,5}} )""",
    re.VERBOSE,
)
# A sign of percent or degrees belongs to its item.
_NUMBER_LIST = re.compile(r"(?!.*(?:%|\\circ))(?P<bracket>\()?(?P<items>[^()]+)(?(bracket)\))")
# With the next item's name. Its comma separates no thousands.
_SEPARATOR = re.compile(r"((?:(?<!\d),(?: (?:and|or)\b)?|;| (?:and|or)\b) ?(?:\w ?= ?)?|^\w ?= ?)")
# A lone `$` opens no formula.
_CURRENCY_SIGN = re.compile(r"\\(\$)|^[^$]*(\$)[^$]*$|([€£¥₹])")


class Value(NamedTuple):
    # Without formatting, label and quantifier, but with `name` and `unit`.
    text: str
    # The `x` of `x = 5`.
    name: str
    # `text` without `name` and `unit`.
    expression: str
    unit: Unit
    # Set if `expression` is a numeric literal.
    literal: Literal | None
    # The number sets that a quantifier names.
    domain: frozenset[str]

    @property
    def is_percentage(self) -> bool:
        return self.unit[:1] == (PERCENT,)


def remove_label(text: str) -> str:
    """Return `text` without formatting, a label such as `Answer:`, and a final period."""
    text = remove_formatting(text)
    while label := _LABEL.match(text):
        text = text[label.end() :]
    return text.strip().rstrip(".。").strip()


def parse_value(source: str, context: str = "") -> Value:
    """`context` shows which words are units and which letters are variables."""
    text = remove_label(source)
    domain = _parse_domain(" ".join(_QUANTIFIER.findall(text)))
    text = _QUANTIFIER.sub("", text).strip() or text
    match = _NAME.match(text)
    # In `x = 1, y = 2`, each item has its own name.
    if match and re.search(r"(?:,|;|\band\b|\bor\b).*=", text[match.end() :]):
        match = None
    name, expression = (match["name"], text[match.end() :]) if match else ("", text)
    items = _split_item_units(expression, source, context)
    expression, unit = items or _split_unit(expression, source, context)
    if currency := _CURRENCY_SIGN.search(source):
        symbol = CURRENCY_SIGNS["".join(currency.groups(""))]
        # In `$7 m`, the letter is a scale.
        if unit[:1] in (("m",), ("mm",)):
            expression, unit = text, ()
        unit = unit if unit[:1] == (symbol,) else (symbol, *unit)
    return Value(text, name, expression, unit, parse_literal(expression), domain)


def _parse_domain(text: str) -> frozenset[str]:
    patterns = {
        "real": r"real|\{?R\b",
        "rational": r"rational|\{?Q\b",
        "integer": r"integer|natural|\{?[ZN]\b",
        "positive": r"positive|natural|\{?N\b|[+>]",
        "nonnegative": "negative",
    }
    return frozenset(name for name, pattern in patterns.items() if re.search(pattern, text))


def _split_item_units(text: str, source: str, context: str) -> tuple[str, Unit] | None:
    """Return `8, 3` and the unit for `8 cm, 3 cm`, or None unless all numbers have one unit."""
    if not (match := _NUMBER_LIST.fullmatch(text)):
        return None
    parts = _SEPARATOR.split(match["items"])
    items = [_split_unit(each.strip(), source, context) for each in parts[::2] if each]
    if len(items) < 2 or not (unit := items[0][1]) or any(each[1] != unit for each in items):
        return None
    if not all(parse_literal(value) for value, _ in items):
        return None
    parts[1::2] = [re.sub("^[,;] ?", ", ", each) for each in parts[1::2]]
    values = (value for value, _ in items)
    parts[::2] = [each and next(values) for each in parts[::2]]
    expression = "".join(parts)
    return f"({expression})" if match["bracket"] else expression, unit


def _split_unit(text: str, source: str, context: str) -> tuple[str, Unit]:
    if not (quantity := _QUANTITY.fullmatch(text)):
        return text, ()
    value, sign, phrase = quantity["value"], quantity["sign"] or "", quantity["unit"].strip()
    literal = parse_literal(value)
    # A sign belongs to the last operand or item, unless the value is one number.
    if sign and not literal and (sign != PERCENT or re.search(r"\\%|,|=|\\approx", value)):
        return text, ()
    unit: Unit | None = ()
    if phrase:
        first_word = re.findall(r"[^\W\d_²³]+|.", phrase)[0]
        is_text_mode = first_word in re.findall(r"\w+", " ".join(TEXT_COMMAND.findall(source)))
        if not is_text_mode and _is_product(value, first_word, phrase, context):
            return text, ()
        unit = parse_unit(phrase, context, is_text_mode)
    if unit is None:
        return text, ()
    if sign:
        unit = (PERCENT,) if sign == PERCENT else ("degree", *re.findall("[CF]", sign), *unit)
    scales = [word.removesuffix("s") for word in quantity["scales"].lower().split()]
    if not scales:
        return value, unit
    if literal is None:
        return text, ()
    number = literal.number * math.prod(SCALES[word] for word in scales)
    is_reduced = literal.notation is not Notation.UNREDUCED_FRACTION
    return (str(number), unit) if is_reduced else (text, ())


def _is_product(value: str, letters: str, phrase: str, context: str) -> bool:
    r"""Whether `letters`, outside text mode, are variables, as `h` is in `\pi r^2 h`."""
    if len(letters) > 2 or not letters.isascii() or re.match(r"\w-\w{3}", phrase):
        return False
    # Of the units with one letter, only the meter has powers.
    if re.match(r"[^m] ?[\^²³]", phrase):
        return True
    right_side = value.rpartition("=")[2].strip()
    is_single_letter = len(letters) == 1 and not re.match(r"\w ?/", phrase)
    if VARIABLE.search(right_side) or (is_single_letter and not right_side[-1:].isdigit()):
        return True
    return all(is_variable(letter, context) for letter in letters)


def list_values(text: str) -> list[object]:
    """Return each whole formula of `text` that has a digit, as a number if it is a literal."""
    parts = filter(re.compile(r"\d").search, map(str.strip, _PROSE.split(remove_formatting(text))))
    return [(parse_literal(part) or [re.sub("[ {}]", "", part)])[0] for part in parts]
