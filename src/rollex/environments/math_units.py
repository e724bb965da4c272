"""Decides whether the words after a value are its unit, or change what the value means.

Words are a unit only on evidence: they need a noun that names what is counted or measured. Any
other phrase, such as `7 negative` or `7 roughly`, is part of the answer.
"""

import re
from typing import NamedTuple

MAX_UNIT_WORD_COUNT = 5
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

_WORD = re.compile(r"[^\W\d_]+")
# Abbreviations, and nouns whose plural does not end in "s".
_UNIT_NOUN = re.compile(
    r"""[ckm]?[glm] | [hs] | [ap]m | gms?|ft|in|yd|mi|lbs?|oz|qt|pt|gal|tsp|tbsp|hrs?|min|sec|yrs?
    |[mk]ph|kmh|mpg|rpm|deg|rad|kwh?|[kmg]?hz|[kmgt]b|k?cal|mol|cc|ha|pcs|usd|eur|gbp|inr|rmb
    |\w*(?:met|lit)(?:er|re)|\w*gram|inch|foot|feet|yard|mile|acre|pound|ounce|ton|gallon|cup
    |second|minute|hour|day|week|month|year|degree|unit|celsius|fahrenheit|kelvin
    |dollar|cent|euro|pence|yen|yuan|won|people|\w*men|\w*children|teeth|geese|mice|dice|oxen
    |\w*fish|sheep|deer|cattle|salmon|trout|shrimp|fruit|candy|\w*craft|staff|cacti|pizza
    |bacteria|kiwis|taxis|skis|menus""",
    re.VERBOSE,
)
_LENGTH_POWER = re.compile(
    r"\b([ckm]?m|ft|in|yd|mi|\w*met(?:er|re)s?|inch(?:es)?|feet|yards|miles|units)"
    r" (?:squared|cubed)"
)
_FUNCTION_WORDS = frozenset(
    _WORD.findall("a an the of per in to be for on at by as so up he she it his her we do go sq cu")
)
# Phrases that follow a value without a noun.
_ADVERBIAL = re.compile(
    r"(?:(?:in )?total|in all|altogether|overall|each|apiece|left(?: over)?|remaining|exactly"
    r"|to be exact|(?:hour|dai|night|week|month|year|annual)l?y|annually|\b(?:more|fewer)$)\b"
)
# Before the name of a thing, these describe the thing and not the value.
_ATTRIBUTE = re.compile(r"\b(negative|false|wrong|incorrect|double|triple) (?=(\w+))")
_RATE = re.compile(r"(?:per|an?|each|every) \w{3}")
_NUMERAL = re.compile(
    r"""(?:zero|one|two|three|four|five|six|seven|eight|nine|ten|eleven|twelve
    |(?:thir|four|fif|six|seven|eigh|nine)teen|(?:twen|thir|for|fif|six|seven|eigh|nine)t(?:y|ie)
    |dozen|score|gross|grand|hundred|thousand|lakh|crore|myriad|\w+illion
    |half|halve|third|quarter|fif|eigh|nin|twelf|twice|thrice|double|triple|treble|\w{3,}uple
    )(?:th|fold|d)?(?:e?s)?""",
    re.VERBOSE,
)
# Logic, modality and mathematics, which change the value also next to a noun.
_OPERATOR = re.compile(
    r"""or|nor|and|no|not|never|but|if|unless|except|is|maybe|perhaps|might|could|guess|wrong
    |incorrect|false|least|most|(?:there)?abouts?|around|sometimes|besides
    |approx|below|under|over|\w+wards|plus|minus
    |neg(?:at\w+)?|(?:divid|multipli|squar|cub|invert|revers)ed|inverse|reciprocals?
    |factorials?|sqrt|root|point|power|mod(?:ulo)?|equals|itself|abs|exp|log|percent
    |(?:arc)?(?:sin|cos|tan|cot|csc)h?|(?:co)?sines?|pis?|alpha|beta|gamma|delta|theta|lambda|sigma
    |tau|phi|omega|infinity""",
    re.VERBOSE,
)
# Participles, adverbs and adjectives.
_DERIVED_WORD = re.compile(r"\w{3,}(?:[^e]ed|ly|ive|ish|ing)|ish")
_HEDGING_ADVERB = re.compile(r"(?!family|jelly|lily)\w{2,}ly|ish")
_CJK_UNIT = re.compile(
    r"(?:(?![〇一二三四五六七八九十百千万萬亿億兆半打负負或])[\u3001-\ud7a3]){1,3}"
)
_DEGREE_SIGN = r"(?:°|\^\{?\\circ\}?)"
_SCALE_PREFIX = rf"(?:{_DEGREE_SIGN}|degrees?)(?:[ {{]|\\[,; ]|\\(?:text|mathrm))*"
# By dimension, the units that a symbol can name. A lone `$` opens no formula.
_MEASURES = {
    "currency": (
        r"\\\$|^[^$]*\$[^$]*$|\b(?i:dollars?|usd)\b",
        r"¢|\b(?i:cents?)\b",
        r"€|\b(?i:euros?)\b",
        "£",
    ),
    "angle": (rf"{_DEGREE_SIGN}|\b(?i:degrees?)\b", r"\b(?i:rad(?:ians?)?)\b"),
    "temperature": (
        rf"{_SCALE_PREFIX}C\b|\b(?i:celsius)\b",
        rf"{_SCALE_PREFIX}F\b|\b(?i:fahrenheit)\b",
        r"\b(?i:kelvins?)\b",
    ),
}


class UnitContext(NamedTuple):
    """The evidence outside the phrase."""

    # The problem's text, and the words of a reference.
    text: str = ""
    # Whether a currency or percent sign already says what is measured.
    has_symbol: bool = False
    # Whether the value is at most 1, so that its noun is singular.
    is_singular: bool = False


def is_unit(phrase: str, context: UnitContext) -> bool:
    # Only before another word is "point" a decimal point.
    if _CJK_UNIT.fullmatch(phrase) or phrase == "point":
        return True
    phrase = _LENGTH_POWER.sub(r"\1", phrase)
    if len(_WORD.findall(phrase)) > MAX_UNIT_WORD_COUNT:
        return False
    phrase = _ADVERBIAL.sub("", phrase).strip() if not _RATE.match(phrase) else f"unit {phrase}"
    phrase = _ATTRIBUTE.sub(lambda match: _remove_attribute(match, context.text), phrase)
    words = _WORD.findall(re.sub(r"\b\w-", "", phrase).replace("/", " per "))
    if words[:1] == ["times"] and words[1:] and not _is_comparison_or_rate(words[1]):
        return False
    if not all(_is_descriptive(word, context.text) for word in words):
        return False
    if not words:
        return True
    # After a currency sign, `m` and `mln` abbreviate a scale.
    if context.has_symbol and re.search("[aeiouy]", words[0]):
        return True
    if context.has_symbol and words[0] in ("m", "mm"):
        return False
    # `7 in base eight` has no unit: `in` is an inch only on its own.
    if words[0] in _FUNCTION_WORDS - {"sq", "cu"} and words[1:] and words[:2] != ["in", "per"]:
        return words[0] in ("of", "per") and any(_is_noun(word, context) for word in words[1:])
    return any(_is_noun(word, context) for word in words)


def list_measures(text: str) -> dict[str, set[str]]:
    """Return by dimension the patterns of the currencies, angles and temperatures in `text`."""
    return {
        dimension: found
        for dimension, patterns in _MEASURES.items()
        if (found := {pattern for pattern in patterns if re.search(pattern, text)})
    }


def has_conflicting_measures(reference: str, answer: str) -> bool:
    expected, actual = list_measures(reference), list_measures(answer)
    return any(expected[key].isdisjoint(actual[key]) for key in expected.keys() & actual.keys())


def has_qualifier(phrase: str) -> bool:
    """Whether the prose around a value negates it, hedges it or computes with it."""
    # These words are numerals only after a number.
    phrase = re.sub(r"(?<!\d )\b(?:score|grand|gross)\b", "", phrase.lower())
    words = set(_WORD.findall(_ADVERBIAL.sub("", phrase))) - {"a", "s"}
    patterns = (_NUMERAL, _HEDGING_ADVERB)
    # A single letter is a variable, or the end of a negation such as "isn't".
    return has_operator(phrase) or any(
        len(word) == 1 or word == "than" or any(pattern.fullmatch(word) for pattern in patterns)
        for word in words
    )


def has_operator(phrase: str) -> bool:
    return any(map(_OPERATOR.fullmatch, set(_WORD.findall(phrase.lower())) - {"is", "and"}))


def has_quantity(phrase: str) -> bool:
    words = re.findall(r"\w+", phrase.lower())
    return any(word.isdecimal() or _NUMERAL.fullmatch(word) for word in words)


def is_requested_unit(word: str, problem_text: str) -> bool:
    """Whether the problem asks for a number of `word`, as in "How many dozen eggs?"."""
    singular = re.escape(word.removesuffix("s"))
    pattern = rf"(?i)\b(?:(?:how many|number of) (?:[a-z]+ )?{singular}s?|in {singular}s)\b"
    return re.search(pattern, problem_text) is not None


def _is_mentioned(pattern: str, problem_text: str) -> bool:
    return re.search(rf"(?i)\b{pattern}\b", problem_text) is not None


def _remove_attribute(match: re.Match[str], problem_text: str) -> str:
    is_thing = match[2].endswith("s") and not _UNIT_NOUN.fullmatch(match[2][:-1])
    return "" if is_thing and _is_mentioned(match[1], problem_text) else match[0]


def _is_comparison_or_rate(word: str) -> bool:
    return word in _FUNCTION_WORDS - {"the"} or word.endswith(("er", "more", "every"))


def _is_descriptive(word: str, problem_text: str) -> bool:
    if word in _FUNCTION_WORDS or _UNIT_NOUN.fullmatch(word):
        return True
    # The coin, unlike the fraction in "three quarters of".
    if word == "quarters" and _is_mentioned("(?<!three.)quarters(?! of)", problem_text):
        return True
    if _NUMERAL.fullmatch(word) or _OPERATOR.fullmatch(word):
        return is_requested_unit(word, problem_text) and word not in ("or", "and", "not")
    if _HEDGING_ADVERB.fullmatch(word):
        return is_requested_unit(word, problem_text) or word.endswith("fly")
    is_abbreviated_scale = any(scale.startswith(word) for scale in SCALES)
    return len(word) > 2 and (not is_abbreviated_scale or _is_mentioned(f"{word}s?", problem_text))


def _is_noun(word: str, context: UnitContext) -> bool:
    if _UNIT_NOUN.fullmatch(word) or is_requested_unit(word, context.text):
        return True
    if word in _FUNCTION_WORDS:
        return False
    if word.isascii() and not re.search("[aeiouy]", word):
        # An acronym, such as `CDs`.
        return re.search(rf"\b{word.removesuffix('s').upper()}s?\b", context.text) is not None
    if word.endswith("s") and not word.endswith(("ss", "is", "us")):
        return True
    # Without its last letters, a long word also matches its other inflections.
    stem = re.escape(word[: max(4, len(word) - 2)])
    is_mentioned = re.search(rf"(?i)\b{stem}", context.text) is not None
    if _DERIVED_WORD.fullmatch(word):
        return is_mentioned and context.is_singular
    return is_mentioned or context.is_singular
