"""Finds the final answer of a completion or of a row's solution."""

import itertools
import re
from decimal import Decimal
from fractions import Fraction

from rollex.environments.math_boxes import BOX, MAX_ANSWER_LENGTH, read_last_boxes
from rollex.environments.math_notation import LONG_DECIMAL, is_answer_label, parse_answer
from rollex.environments.math_prose import (
    DIGITS,
    STATED_ANSWER,
    contradicts_box,
    is_restatement,
    is_title,
    list_numbers,
    states_other_number,
)
from rollex.environments.math_units import has_quantity, list_measures
from rollex.environments.problem_files import UnsolvableRowError

_QUOTED_MARKER = re.compile(r"""["'`\u2018\u201c]#### ?[.,]?["'`\u2019\u201d](?! *\$?-?\d)""")
_MARKED_LINE = re.compile(r"(?<!#)####++\s*+([^#\s][^\n]*)")
_SECTION_NUMBER = re.compile(
    r"\**(?P<number>\d{1,2})(?:\.\d{1,2})?\**(?P<mark>[.):]| [A-Z][a-z][A-Za-z ]*)?\**"
)
# A larger number starts a section only if it continues a numbering.
_MAX_FIRST_SECTION_NUMBER = 9
_MAX_CONTEXT_LENGTH = 4000
_CONDITIONAL_NOTE = re.compile(
    r"(?im)^[ (*_]*note(?: that|:)[*_]* if (?P<condition>[^,\n]*),(?:[^.\n]|\.\d)*"
)
_OPERATION = re.compile(r"\d[\d.,]*(?: ?(?:[-+*/x\u00d7]|\\[a-z]+|and|plus|by) ?\$?\d[\d.,]*)+")
_DECIMAL_COMMA_NUMBER = re.compile(r"[-+]?\d{1,3}\.\d{3}(?:(?:\.\d{3})*,\d+|(?:\.\d{3})+)")


def extract_answer(text: str, problem_text: str = "") -> str | None:
    r"""Return the content of the last `\boxed{}` or `####` line, whichever comes later."""
    text = _QUOTED_MARKER.sub('""', text)
    boxed_answer, box_end = read_last_boxes(text)
    answer, section_count = boxed_answer, 0
    earlier_text = f"{problem_text}\n{text[:box_end][-_MAX_CONTEXT_LENGTH:]}"
    for match, successor in itertools.pairwise([*_MARKED_LINE.finditer(text, box_end), None]):
        assert match is not None
        line = match[1].rstrip("# \t\r").rpartition("####")[2].strip()[: MAX_ANSWER_LENGTH + 1]
        body = text[match.end() : successor.start() if successor else None].strip()
        if body and is_answer_label(line):
            line = _read_labeled_answer(body)
            paragraph = body.partition("\n\n")[0][:MAX_ANSWER_LENGTH]
            is_value = not box_end or parse_answer(line).number is not None
            if is_value or contradicts_box(paragraph, boxed_answer, earlier_text):
                answer = line
            continue
        section = _SECTION_NUMBER.fullmatch(line)
        is_next_section = section is not None and int(section["number"]) == section_count + 1
        section_count += is_next_section
        # `####` also starts a Markdown heading, which has text below it.
        may_be_heading = box_end and (body or successor) and parse_answer(line).number is None
        if may_be_heading and (
            is_title(line) or not contradicts_box(line, boxed_answer, earlier_text)
        ):
            continue
        is_first = section is not None and int(section["number"]) <= _MAX_FIRST_SECTION_NUMBER
        follows_box = bool(box_end and is_first and section and section["mark"])
        is_numbered = follows_box or (is_next_section and section_count > 1)
        preceding_text = text[max(0, match.start() - MAX_ANSWER_LENGTH) : match.start()]
        is_heading = body and _is_heading(line, preceding_text, body, is_numbered)
        keeps_box = is_heading or is_restatement(line, boxed_answer, problem_text)
        answer = boxed_answer if keeps_box else line
    if answer == boxed_answer and answer and states_other_number(text[box_end:], answer):
        return None
    return answer if 0 < len(answer) <= MAX_ANSWER_LENGTH else None


def normalize_reference(value: object) -> str:
    """Return one spelling of a row's answer, which may be a number or a worked solution."""
    if isinstance(value, int | float | Decimal) and not isinstance(value, bool):
        if not Decimal(value).is_finite():
            raise ValueError(f"the answer is {value}; expected a finite number")
        decimal = format(Decimal(str(value)), "f")
        return decimal if LONG_DECIMAL.fullmatch(decimal) else str(Fraction(decimal))
    if not isinstance(value, str):
        raise ValueError(f"the answer is {value!r:.60}; expected text or a number")
    text = extract_answer(value)
    if text is None:
        if BOX.search(value):
            raise UnsolvableRowError(
                "the solution's last \\boxed is empty, not closed or contradicted"
            )
        text = value.strip()
        if not text or "####" in text or "\n" in text or len(text) > MAX_ANSWER_LENGTH:
            raise ValueError(f"the answer {value!r:.60} has no final answer after #### or \\boxed")
    answer = parse_answer(text)
    if _DECIMAL_COMMA_NUMBER.fullmatch(answer.value):
        raise ValueError(f"the answer {text!r} is ambiguous; write numbers as in 1234.5")
    is_plain_number = answer.number is not None and answer.value == answer.text
    if not is_plain_number or list_measures(text):
        return " ".join(text.split())
    return answer.value if LONG_DECIMAL.fullmatch(answer.value) else str(answer.number)


def _read_labeled_answer(body: str) -> str:
    """Return the first paragraph's lines as a list, or all lines if others add a candidate."""
    paragraph, _, remainder = body.partition("\n\n")
    has_other_numbers = not set(list_numbers(remainder)) <= set(list_numbers(paragraph))
    has_numerals = has_quantity(DIGITS.sub("", remainder))
    has_candidates = has_other_numbers or has_numerals or re.match(r"(?i)\W*or\b", remainder)
    text = body if has_candidates or not re.search(r"\w{2} \w{2}", remainder) else paragraph
    if len(text) > MAX_ANSWER_LENGTH:
        return ""
    return ", ".join(line.strip() for line in text.splitlines() if parse_answer(line).text)


def _remove_problem_variants(body: str, numbers: list[str]) -> str:
    """Remove notes whose condition has a quantity other than `numbers`: they change the problem."""

    def replace_note(note: re.Match[str]) -> str:
        is_about_answer = set(numbers) & set(list_numbers(note["condition"]))
        return "" if has_quantity(note["condition"]) and not is_about_answer else note[0]

    return _CONDITIONAL_NOTE.sub(replace_note, body)


def _is_heading(line: str, preceding_text: str, body: str, is_numbered: bool) -> bool:
    """Whether `line` numbers the section `body`, which does not end in the same number.

    `is_numbered` is true if `line` continues a numbering, or is an enumerator after a box.
    """
    numbers = list_numbers(line)
    body = _remove_problem_variants(body, numbers)
    body_numbers = list_numbers(body)
    if not numbers or numbers[-1:] == body_numbers[-1:]:
        return False
    subject, statement = [("", ""), *STATED_ANSWER.findall(body)][-1]
    stated_numbers = list_numbers(_OPERATION.sub("", statement.rpartition("=")[2]))
    if numbers[0] in stated_numbers:
        return False
    section = _SECTION_NUMBER.fullmatch(line)
    is_contradicted = bool(stated_numbers and re.match(r"[^a-zA-Z]*\d", statement))
    if is_numbered or (section and is_contradicted and subject.lower() == "answer"):
        return True
    # The text around an answer derives or repeats it.
    last_line = preceding_text.rstrip().rpartition("\n")[2]
    results = list_numbers(_OPERATION.sub("", f"{last_line}\n{body}"))
    if not section or int(section["number"]) > _MAX_FIRST_SECTION_NUMBER or numbers[0] in results:
        return False
    return is_contradicted or bool(section["mark"] and (body_numbers or subject))
