"""Reads the words after a value as its unit.

A unit consists of units of measurement and of nouns that the problem counts. Any other word, as in
`7 squared` or `7 or more`, is part of the answer.
"""

import re

from rollex.environments.math_problems.latex import FUNCTION_NAME
from rollex.environments.math_problems.notation import WORD

SCALES = {
    "dozen": 12,
    "hundred": 100,
    "thousand": 10**3,
    "lakh": 10**5,
    "million": 10**6,
    "crore": 10**7,
    "billion": 10**9,
    "trillion": 10**12,
}
CURRENCY_SIGNS = {"$": "dollar", "€": "euro", "£": "pound", "¥": "yen", "₹": "rupee"}

# Each line has the spellings of one unit. A name may also end in "s".
_SPELLINGS = """mm millimeter millimetre | cm centimeter centimetre | dm decimeter | m meter metre
    | km kilometer kilometre | inch inches in | foot feet ft | yard yd | mile mi | acre | hectare ha
    | mg milligram | g gram gm | kg kilogram | ton tonne | pound lb | ounce oz | unit
    | mL ml milliliter millilitre cc | L l liter litre | gallon gal | quart qt | pint pt | cup
    | s second sec | minute min | h hour hr | day | week | month | year yr | am AM | pm PM
    | degree deg | radian rad | C celsius | F fahrenheit | kelvin | N newton | J joule | W watt
    | V volt | ohm | mol mole | cal calorie | dollar usd | cent ¢ | euro | yen | yuan | rupee"""
_UNITS = {name: names[0] for names in map(str.split, _SPELLINGS.split("|")) for name in names}
_SI_SYMBOL = re.compile(r"[GMkmn\u00b5\u03bc]?(?:[gmsAJNVW]|Pa|Hz|eV|Wh|cal|mol)|K|[kKMGT]B|rpm")
_REWRITES = [
    (re.compile(pattern), replacement)
    for pattern, replacement in (
        (r"\bmph\b", "mile/h"),
        (r"(?<=\w) (?:\\cdot +)?(\w+) ?\^\{?-(?:1|(\d))\}?", r"/\1^\2"),
        (r"(?<=\w) \\cdot |\^(?![\d{])", " "),
        (r"\b(?:kph|kmh)\b", "km/h"),
        (r" ?(?:/|\bper\b|\b(?:an?|each|every)(?= \w)) ?", " / "),
        (r" ?(?:\^\{?2\}?|²)", " ^2"),
        (r" ?(?:\^\{?3\}?|³)", " ^3"),
        (r"\b(?:square|sq) (\w+)|(\w+) squared\b", r"\1\2 ^2"),
        (r"\b(?:cubic|cu) (\w+)|(\w+) cubed\b", r"\1\2 ^3"),
        (r"^(?:more|fewer)\b|(?:^| )(?:old|left|each|(?:in )?total)$", ""),
    )
]
_OPERATORS = ("/", "^2", "^3")
# These change a value also if the prompt has them.
_QUALIFIERS = frozenset(("or", "and", "not", "if", "than", "negative", *SCALES))
_COUNTED_NOUN = re.compile(r"(?:\d\$? |\bmany )(?=([^\W\d_]{3,}))")
# The plural of a number, as in `7 thirds`, is a factor.
_NUMBER_PLURAL = re.compile(
    r"(?:two|three|four|five|sixe|seven|eight|nine|ten|halve|third|quarter)s\b"
    r"|\w*(?:ur|f|x|ven|gh|nin|t[ie]?e?n?|ed|and)ths\b|\w*(?:teen|ward|about|hap)s\b"
)
_PLURAL_NOUN = re.compile(rf"\b(?!{_NUMBER_PLURAL.pattern})[^\W\d_][\w-]+[^\Wsiu]s\b")
_OPERATION_WORDS = frozenset(("mod", "modulo", "base", "squared", "cubed", "factorial", "at"))
_FORMULA_WORD = re.compile(
    rf"(?i)\b(?:{FUNCTION_NAME}|sqrt|alpha|beta|gamma|delta|epsilon|theta|lambda|sigma|omega"
    r"|[pc]hi|rho|tau)\b"
)
_CJK_UNIT = re.compile(
    r"(?:(?![〇一二三四五六七八九十百千万萬亿億兆半打负負或])[\u3001-\ud7a3]){1,3}"
)

# The symbols of units of measurement, their operators, and the stems of nouns.
Unit = tuple[str, ...]


def parse_unit(phrase: str, context: str, is_text_mode: bool) -> Unit | None:
    """Return None if `phrase` is no unit. `context` is the prompt and the reference."""
    if _CJK_UNIT.fullmatch(phrase):
        return (phrase,)
    for pattern, replacement in _REWRITES:
        phrase = pattern.sub(replacement, phrase)
    words = phrase.split()
    symbols = [_find_symbol(word, is_text_mode) for word in words]
    if all(symbols):
        return tuple(symbols)
    context = context.lower()
    stems = [_get_stem(word) for word in words]
    plurals = _PLURAL_NOUN.findall(f"{context} {phrase.lower()}")
    nouns = set(map(_get_stem, _COUNTED_NOUN.findall(context) + plurals))
    known_stems = set(map(_get_stem, re.findall(r"[^\W\d_][\w-]+", context))) | nouns | {"of"}
    # The noun ends the phrase, or precedes "of" or a rate.
    end = next((index for index, word in enumerate(words) if word in ("of", "/")), len(words))
    has_noun = end == 0 or symbols[end - 1] or stems[end - 1] in nouns
    is_known = all(
        symbol or stem in known_stems - _QUALIFIERS
        for symbol, stem in zip(symbols, stems, strict=True)
    )
    if not (has_noun and is_known):
        return None
    return tuple(symbol or stem for symbol, stem in zip(symbols, stems, strict=True))


def is_counted_noun(phrase: str) -> bool:
    """Whether the words that label a number leave its value as it is."""
    words = phrase.lower().split()
    has_word = WORD.search(_FORMULA_WORD.sub("", phrase)) or re.search(
        r"\b(?:[A-Z]{2,}s|[kKMGT]B)\b", phrase
    )
    if words[0] in _OPERATION_WORDS:
        return False
    is_factor = _NUMBER_PLURAL.match(words[0])
    return bool(has_word) and not is_factor and _QUALIFIERS.isdisjoint(map(_get_stem, words))


def parse_measure(word: str) -> str:
    """Return the symbol of the unit of measurement that `word` spells, or ""."""
    return _find_symbol(word, is_text_mode=False)


def are_units_compatible(first: Unit, second: Unit) -> bool:
    if not first or not second:
        return True
    # A price may add its rate, and a degree its scale.
    if first[0] == second[0] and first[0] in ("degree", *CURRENCY_SIGNS.values()):
        return first[: len(second)] == second[: len(first)]
    measures = [[each for each in unit if _find_symbol(each, True)] for unit in (first, second)]
    return measures[0] == measures[1] and not set(first).isdisjoint(second)


def _find_symbol(word: str, is_text_mode: bool) -> str:
    """Outside text mode, a capital letter is a variable."""
    if word in _OPERATORS:
        return word
    if len(word) == 1 and word.isupper() and word != "L" and not is_text_mode:
        return ""
    names = (word, word.lower(), word.lower().removesuffix("s")) if len(word) > 2 else (word,)
    symbol = next((_UNITS[name] for name in names if name in _UNITS), "")
    return symbol or (word if is_text_mode and _SI_SYMBOL.fullmatch(word) else "")


def _get_stem(word: str) -> str:
    return re.sub(r"(?<=\w\w)(?:(?<=[sxh])es|s)$", "", word.lower())
