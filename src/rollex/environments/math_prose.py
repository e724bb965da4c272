r"""Decides whether the text after a `\boxed{}` repeats its value or gives another answer."""

import re

from rollex.environments.math_notation import PERCENT, parse_answer
from rollex.environments.math_units import has_qualifier, has_quantity

DIGITS = re.compile(r"\d+(?:[.,]\d+)*")
STATED_ANSWER = re.compile(r"(?i)\b(answer|result|total)(?: is\b:?| ?[:=])([^\n]*)")

_WORD = re.compile(r"(?<![\\\w])[^\W\d_]+")
_CONTRADICTION = re.compile(
    r"""(?ix) n['\u2019]t\b | \b(?: no|not|cannot|never|nobody|none|nothing|neither|nor|or|maybe
    |perhaps|wrong|incorrect|than|besides|except|instead|differs?|exceeds?|beyond )\b
    | \b(?:least|most|above|below|over|under)\ \d"""
)
# As in "not equal to 18".
_MAX_NEGATED_WORD_COUNT = 4
_DENIAL_AFTER_VALUE = re.compile(r",? (?:or|is (?:not|wrong|incorrect))\b")
# Words that assert a value in any problem. Other words must occur in the problem's text.
_ASSERTIVE_WORD = re.compile(
    r"""the|an?|s|he|she|it|they|we|you|his|her|its|their|there|this|that|so|thus|therefore|hence
    |is|are|was|were|be|will|has|have|had|equals|(?:make|take|earn|need|cost|pay|spend|get)s?
    |made|took|earned|needed|paid|spent|got|final|answer|result|value|number|amount|total
    |of|in|on|at|for|to|per|each|every|all|altogether|left|now""",
    re.VERBOSE,
)
_NAME = re.compile(r"[A-Z][a-z]+(?= [a-z]+ \S*\d)")
_ENUMERATOR = re.compile(r"(?:[A-Z][a-z]+ )?\d+(?:\.\d+)*(?:[.):]\W* | (?=[A-Z][a-z]))")
_PRONOUN = re.compile(r"(?:He|She|It|They|We|I|There)\b")
_ANSWER_SENTENCE = re.compile(
    r"""(?imx) (?:^|(?<=[.!]\ )) [\ *]* (?:(?:actually|wait|no|but|however|so|thus|therefore),?\ )*
    (?:(?:the|my)\ )? (?:(?:final|correct|real|actual)\ )?
    answer (?:\ is(?:\ actually)?:?|\ should\ be|\**:\**(?:\n(?!1\.\ ))?)
    (?P<value>(?:[^.\n]|\.\d){1,100}) (?:\.|$)"""
)
_CORRECTION = re.compile(r"(?i)\b(?:actually|wait|should)\b")
_FRACTION = re.compile(r"\\[dt]?frac\{(\d+)\}\{(\d+)\}")


def list_numbers(text: str) -> list[str]:
    return [digits.replace(",", "") for digits in DIGITS.findall(text)]


def is_restatement(line: str, boxed_answer: str, problem_text: str) -> bool:
    """Whether `line` is a sentence that asserts the number `boxed_answer`, and nothing else."""
    if not boxed_answer or (number := parse_answer(boxed_answer).number) is None:
        return False
    word = r"[^\W\d_]+(?:['\u2019-][a-z]*)?[,:]?"
    text = parse_answer(line).text
    sentence = re.fullmatch(rf"((?:{word} ){{2,}})(\S*\d)(?:\\%)?,?((?: {word})*)!?", text)
    if not sentence or parse_answer(sentence[2]).number != number:
        return False
    if has_qualifier(sentence[1] + sentence[3]) or _CONTRADICTION.search(text):
        return False
    name = _NAME.match(text)
    phrase = sentence[1][name.end() if name else 0 :]
    if not parse_answer(sentence[2] + sentence[3], problem_text).unit:
        phrase += sentence[3]
    stems = set(map(_get_stem, _WORD.findall(problem_text.lower())))
    return all(
        _ASSERTIVE_WORD.fullmatch(each) or _get_stem(each) in stems
        for each in _WORD.findall(phrase.lower())
    )


def is_title(line: str) -> bool:
    """Whether `line`, which has text below it, names a section and states no value."""
    text = parse_answer(f"({line} )").text[1:-1].strip()
    if any(statement.strip() for _, statement in STATED_ANSWER.findall(text)):
        return False
    if _ENUMERATOR.match(text):
        return True
    if not any(len(word) > 2 for word in _WORD.findall(text)):
        return not re.search(r"[\d\\+=^]", text)
    is_sentence = text.endswith((".", "!")) or _PRONOUN.match(text)
    return not (DIGITS.search(text) and (is_sentence or re.match(r"[-+]?\d", text)))


def contradicts_box(statement: str, boxed_answer: str, earlier_text: str) -> bool:
    """Whether `statement` denies `boxed_answer`, or has a value that may replace it.

    Beside `boxed_answer`, a number of `earlier_text` is an operand and no other answer.
    """
    text, value = parse_answer(statement).text, parse_answer(boxed_answer).value
    if text == value:
        return False
    words = [word for word in _WORD.findall(text) if len(word) > 1]
    numbers, boxed_numbers = _collect_values(text), _collect_values(value)
    if len(words) < 2:
        return True
    if not boxed_numbers or not boxed_numbers <= numbers:
        is_new_value = value not in text and has_quantity(text)
        return is_new_value or _CONTRADICTION.search(text) is not None
    last = [each for each in DIGITS.finditer(text) if _collect_values(each[0]) <= boxed_numbers][-1]
    if _DENIAL_AFTER_VALUE.match(text, last.end()):
        return True
    if text[: last.start()].rstrip().endswith("="):
        return False
    last_words = " ".join(text[: last.end()].split()[-_MAX_NEGATED_WORD_COUNT:])
    has_new_number = not numbers <= _collect_values(earlier_text) | boxed_numbers
    return has_new_number or _CONTRADICTION.search(last_words) is not None


def states_other_number(text: str, boxed_answer: str) -> bool:
    """Whether the last sentence of `text` such as "The answer is 19." differs from the box."""
    sentences = list(_ANSWER_SENTENCE.finditer(text))
    if not sentences:
        return False
    stated, boxed = (
        parse_answer(_FRACTION.sub(r" \1/\2", value).strip("* "))
        for value in (sentences[-1]["value"], boxed_answer)
    )
    if stated.number is None or boxed.number is None:
        return False
    # Another number with a unit may be a conversion, unless it corrects the box.
    is_correction = _CORRECTION.search(sentences[-1][0]) and PERCENT not in stated.unit + boxed.unit
    if (stated.unit or boxed.unit) and not is_correction:
        return False
    # A decimal may be a fraction's rounded value.
    if "/" in stated.value + boxed.value and "." in stated.value + boxed.value:
        return False
    return stated.number != boxed.number


def _get_stem(word: str) -> str:
    return re.sub(r"(?<=\w\w)(?:ing|ed|es|e|s)$", "", word)


def _collect_values(text: str) -> set[str]:
    return {re.sub(r"\.0+$", "", number) for number in list_numbers(text)}
