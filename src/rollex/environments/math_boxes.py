r"""Reads the last `\boxed{}` of a text, with the boxes that form one list with it."""

import re

from rollex.environments.math_notation import is_answer_label, parse_answer

MAX_ANSWER_LENGTH = 1000

# TeX needs no braces around an argument of one character.
BOX = re.compile(r"\\(?:boxed|fbox|framebox)(?:\s*\{| +(?P<digits>\d+))")

_MAX_ASSIGNMENT_LENGTH = 40
_ASSIGNMENT = re.compile(
    r"(?<![\w\\])(?P<name>(?:[a-zA-Z]|[A-Z]{2,3}|\\[a-z]+)(?:_\w|_\{\w+\}|\(\w+\))?)"
    r"[ &$]*=(?:[\s$*]|\\[(\[,;$])*\Z"
)
_LAYOUT = re.compile(r"(?m)^ *(?:-|\d+[.)]) |\\\\|\\(?:begin|end)\{\w+\*?\}|[&*~]")
_NEW_SENTENCE_LINE = re.compile(r"\.? *\n[\s*#]*(?=[A-Z][a-z])")
# Only punctuation; a conjunction after at most a unit; or an alternative in the same sentence
# or at the start of the next.
_LIST_SEPARATOR = re.compile(
    r"""(?ix) [ ,;/()]* | [^.!?:,]* (?:[,;]|,?\ ?\band(?:\ also)?)
    | (?:(?:[^.!?]|\.\d)*|[^.!?]*[.!?]\ ) \bor\b (?:[^.!?]|\.\d)*"""
)


def read_last_boxes(text: str) -> tuple[str, int]:
    """Return the content of the last box or list of boxes, and its end offset."""
    items: list[tuple[str, str]] = []
    last_end = next_start = 0
    for match in reversed(list(BOX.finditer(text))):
        digits, start = match["digits"], match.end()
        content, end = (digits, start) if digits else _read_group(text, start)
        if items and (end > next_start or not _is_list_separator(text[end:next_start])):
            break
        search_start = max(0, match.start() - _MAX_ASSIGNMENT_LENGTH)
        assignment = _ASSIGNMENT.search(text, search_start, match.start())
        last_end, next_start = last_end or end, (assignment or match).start()
        if content.strip() and not is_answer_label(content):
            items.append((assignment["name"] if assignment else "", content.strip()))
        elif not items:
            break
    # Different names determine the order, as in `y = 2, x = 1`.
    names = {name for name, _ in items}
    has_names = len(names) > 1 and all(names)
    contents = [f"{name} = {value}" if has_names else value for name, value in reversed(items)]
    # A box that is only repeated is no list, but a list may have an item twice.
    return ", ".join(contents if len(set(contents)) > 1 else contents[:1]), last_end


def _is_list_separator(text: str) -> bool:
    if len(text) > MAX_ANSWER_LENGTH or "####" in text:
        return False
    text = _NEW_SENTENCE_LINE.sub(". ", text)
    # The parentheses keep a label and a final period, which `parse_answer` would remove.
    plain_text = parse_answer(f"({_LAYOUT.sub(' ', text)} )").text[1:-1].strip()
    return _LIST_SEPARATOR.fullmatch(plain_text) is not None


def _read_group(text: str, start: int) -> tuple[str, int]:
    depth = 1
    for index in range(start, min(len(text), start + MAX_ANSWER_LENGTH)):
        if text[index - 1] != "\\" or text[index - 2] == "\\":
            depth += (text[index] == "{") - (text[index] == "}")
        if depth == 0:
            return text[start:index], index + 1
    return "", start
