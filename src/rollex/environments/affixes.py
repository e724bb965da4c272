"""Finds the questions that two sets share, apart from each set's common prefix and suffix."""

import re
import string
from collections.abc import Iterator, Sequence
from typing import NamedTuple

_WORD = re.compile(r"[\u3040-\u9fff]|(?<![\\\w])[^\W\d_]{2,}")
_SENTENCE_END = re.compile(r"[.:?!](?= )|[\u3002\uff01\uff1a\uff1f]")
_DIGIT = re.compile(r"\d")
# At an affix's inner end, these may be part of a word or a number of the question.
_TOKEN_CHARACTERS = string.ascii_letters + "-\u2212"
# Two tasks on the same operands can have one or two answers in common, such as "yes" and "no".
_MIN_ANSWER_COUNT = 3
# Published sets repeat a few questions with other answers.
_MIN_EQUAL_ANSWER_SHARE = 0.9


class Question(NamedTuple):
    prompt: str
    # Without the lines that every prompt of the set has.
    text: str
    answer_digest: bytes


def is_operand(text: str) -> bool:
    """Whether `text` has fewer than two words, and so states no task."""
    words = _WORD.finditer(text)
    return not (next(words, None) and next(words, None))


def find_shared_question(
    questions: Sequence[Question], others: Sequence[Question]
) -> Question | None:
    """Return a question that both sets have.

    An affix may state the task, as "Double it." and "Square it." do. So nearly all questions that
    match must have equal answers. One is then enough if its text only adds to the other's.
    """
    questions, others = sorted((questions, others), key=len)
    questions_by_form = dict(_iterate_forms(questions))
    forms = [each for each in _iterate_forms(others) if each[0] in questions_by_form]
    matches = {other: questions_by_form[form] for form, other in forms}
    worded = {other for form, other in forms if not is_operand(form)}
    pairs = [pair for pair in matches.items() if pair[0].answer_digest == pair[1].answer_digest]
    if len(pairs) < _MIN_EQUAL_ANSWER_SHARE * len(matches):
        return None
    # Bare operands may have equal answers under two different tasks.
    answers = {other.answer_digest for other, _ in pairs if other in worded}
    has_many_answers = len(answers) >= _MIN_ANSWER_COUNT
    for other, question in pairs:
        shorter, longer = sorted((question.text, other.text), key=len)
        if has_many_answers or (shorter in longer and not is_operand(shorter)):
            return question
    return None


def _find_common_prefix(texts: list[str]) -> str:
    first, last = min(texts, default=""), max(texts, default="")
    length = next((i for i, x in enumerate(first) if x != last[i]), len(first))
    return first[:length].rstrip(_TOKEN_CHARACTERS)


def _iterate_forms(questions: Sequence[Question]) -> Iterator[tuple[str, Question]]:
    """Yield each text whole, without the common affixes, and without only their whole sentences.

    An affix's incomplete sentence stays if it has a digit, such as the "10" of 1000 to 1099.
    """
    prefix = _find_common_prefix([each.text for each in questions])
    suffix = _find_common_prefix([each.text[len(prefix) :][::-1] for each in questions])[::-1]
    prefix_ends, suffix_ends = (
        [match.end() for match in _SENTENCE_END.finditer(affix)] for affix in (prefix, suffix)
    )
    prefix_end, suffix_start = max(prefix_ends, default=0), min(suffix_ends, default=len(suffix))
    starts, suffix_lengths = {0, prefix_end}, {0, len(suffix) - suffix_start}
    if not _DIGIT.search(prefix[prefix_end:]):
        starts.add(len(prefix))
    if not _DIGIT.search(suffix[:suffix_start]):
        suffix_lengths.add(len(suffix))
    for question in questions:
        text = question.text
        for start in sorted(starts):
            for length in sorted(suffix_lengths):
                if form := text[start : len(text) - length].strip():
                    yield form, question
