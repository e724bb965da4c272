"""Finds the final answer of a completion or of a row's solution."""

import itertools
import re
from decimal import Decimal
from fractions import Fraction

from rollex.environments.math_notation import parse_answer
from rollex.environments.problem_files import UnsolvableRowError

MAX_ANSWER_LENGTH = 1000

# TeX needs no braces around an argument of one character.
_BOX = re.compile(r"\\(?:boxed|fbox)(?:\s*\{| +(?P<digits>\d+))")
_BOX_SEPARATOR = re.compile(r"(?:[\s$]|\\[()])*(?:,? ?(?:and|or)|,)(?:[\s$]|\\[()])*")
_MARKED_LINE = re.compile(r"(?<!#)####++\s*+([^#\s][^\n]*)")
_SECTION_NUMBER = re.compile(
    r"\**(?P<number>\d{1,2})(?:\.\d{1,2})?\**(?P<mark>[.):]| [A-Z][a-z][A-Za-z ]*)?\**"
)
# A larger number starts a section only if it continues a numbering.
_MAX_FIRST_SECTION_NUMBER = 9
_STATED_ANSWER = re.compile(r"(?i)\b(answer|result|total)(?: is\b:?| ?[:=])([^\n]*)")
_OPERATION = re.compile(r"\d[\d.,]*(?: ?(?:[-+*/x\u00d7]|\\[a-z]+|and|plus|by) ?\$?\d[\d.,]*)+")
_DIGITS = re.compile(r"\d+(?:[.,]\d+)*")
_DECIMAL_COMMA_NUMBER = re.compile(r"[-+]?\d{1,3}\.\d{3}(?:(?:\.\d{3})*,\d+|(?:\.\d{3})+)")


def extract_answer(text: str) -> str | None:
    r"""Return the content of the last `\boxed{}` or `####` line, whichever comes later."""
    boxed_answer, box_end = _read_last_boxes(text)
    answer, section_count = boxed_answer, 0
    for match, successor in itertools.pairwise([*_MARKED_LINE.finditer(text, box_end), None]):
        assert match is not None
        line = match[1].rstrip("# \t\r").rpartition("####")[2].strip()[: MAX_ANSWER_LENGTH + 1]
        body = text[match.end() : successor.start() if successor else None].strip()
        section = _SECTION_NUMBER.fullmatch(line)
        is_next_section = section is not None and int(section["number"]) == section_count + 1
        section_count += is_next_section
        # `####` also starts a Markdown heading, which has text below it.
        if box_end and (body or successor) and parse_answer(line).number is None:
            continue
        is_first = section is not None and int(section["number"]) <= _MAX_FIRST_SECTION_NUMBER
        follows_box = bool(box_end and is_first and section and section["mark"])
        is_numbered = follows_box or (is_next_section and section_count > 1)
        preceding_text = text[max(0, match.start() - MAX_ANSWER_LENGTH) : match.start()]
        is_heading = body and _is_heading(line, preceding_text, body, is_numbered)
        answer = boxed_answer if is_heading else line
    return answer if 0 < len(answer) <= MAX_ANSWER_LENGTH else None


def normalize_reference(value: object) -> str:
    """Return one spelling of a row's answer, which may be a number or a worked solution."""
    if isinstance(value, int | float | Decimal) and not isinstance(value, bool):
        if not Decimal(value).is_finite():
            raise ValueError(f"the answer is {value}; expected a finite number")
        return str(Fraction(str(value)))
    if not isinstance(value, str):
        raise ValueError(f"the answer is {value!r:.60}; expected text or a number")
    text = extract_answer(value)
    if text is None:
        if _BOX.search(value):
            raise UnsolvableRowError("the solution's last \\boxed is empty or not closed")
        text = value.strip()
        if not text or "####" in text or "\n" in text or len(text) > MAX_ANSWER_LENGTH:
            raise ValueError(f"the answer {value!r:.60} has no final answer after #### or \\boxed")
    answer = parse_answer(text)
    if _DECIMAL_COMMA_NUMBER.fullmatch(answer.value):
        raise ValueError(f"the answer {text!r} is ambiguous; write numbers as in 1234.5")
    is_plain_number = answer.number is not None and answer.value == answer.text
    return str(answer.number) if is_plain_number else " ".join(text.split())


def _is_heading(line: str, preceding_text: str, body: str, is_numbered: bool) -> bool:
    """Whether `line` numbers the section `body`, which does not end in the same number.

    `is_numbered` is true if `line` continues a numbering, or is an enumerator after a box.
    """
    numbers, body_numbers = _list_numbers(line), _list_numbers(body)
    if not numbers or numbers[-1:] == body_numbers[-1:]:
        return False
    subject, statement = [("", ""), *_STATED_ANSWER.findall(body)][-1]
    stated_numbers = _list_numbers(_OPERATION.sub("", statement.rpartition("=")[2]))
    if numbers[0] in stated_numbers:
        return False
    section = _SECTION_NUMBER.fullmatch(line)
    is_contradicted = bool(stated_numbers and re.match(r"[^a-zA-Z]*\d", statement))
    if is_numbered or (section and is_contradicted and subject.lower() == "answer"):
        return True
    # The text around an answer derives or repeats it.
    last_line = preceding_text.rstrip().rpartition("\n")[2]
    results = _list_numbers(_OPERATION.sub("", f"{last_line}\n{body}"))
    if not section or int(section["number"]) > _MAX_FIRST_SECTION_NUMBER or numbers[0] in results:
        return False
    return is_contradicted or bool(section["mark"] and (body_numbers or subject))


def _list_numbers(text: str) -> list[str]:
    return [digits.replace(",", "") for digits in _DIGITS.findall(text)]


def _read_last_boxes(text: str) -> tuple[str, int]:
    """Return the last box's content and end offset. Boxes joined by "and" or "or" are one list."""
    contents: list[str] = []
    last_end = next_start = 0
    for match in reversed(list(_BOX.finditer(text))):
        digits, start = match["digits"], match.end()
        content, end = (digits, start) if digits else _read_group(text, start)
        if contents and not _BOX_SEPARATOR.fullmatch(text, end, next_start):
            break
        contents.append(content.strip())
        last_end, next_start = last_end or end, match.start()
    # A box that is only repeated is no list, but a list may have an item twice.
    return ", ".join(reversed(contents) if len(set(contents)) > 1 else contents[:1]), last_end


def _read_group(text: str, start: int) -> tuple[str, int]:
    depth = 1
    for index in range(start, min(len(text), start + MAX_ANSWER_LENGTH)):
        if text[index - 1] != "\\" or text[index - 2] == "\\":
            depth += (text[index] == "{") - (text[index] == "}")
        if depth == 0:
            return text[start:index], index + 1
    return "", start
