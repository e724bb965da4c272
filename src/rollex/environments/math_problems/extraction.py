"""Finds the last marked answer: a box, `<answer>` tags, a `####` line or an `Answer:` line."""

import re
from collections.abc import Sequence
from typing import NamedTuple

from rollex.environments.math_problems.notation import MAX_ANSWER_LENGTH, WORD, remove_formatting
from rollex.environments.math_problems.values import LABEL, list_values, remove_label

# TeX needs no braces around an argument of one character.
# A model that omits them means the rest of its formula.
BOX = re.compile(
    r"""(?x) \\(?:boxed|fbox|framebox) (?: \s*\{ | \ + (?P<digits> \d+ (?:[.,/]\d+)*
    (?: (?: (?!\ -\ [a-z]+\ [a-z]{2})\ ?[-+*/^=] | ,\ -?\d
    | \ ?\\(?!q?quad\b(?!\ ?-?\d(?![^$\n]{0,200}=)))[a-z]
    | \ ?[a-zA-Z]\b ) (?:(?!\\[)\]])[^$\n])* )? ) )"""
)
_DENIED_BOX = re.compile(
    r"(?:\b(?:is|be|are|equals?) not|n't(?: be)?)(?!\s*\n\s*\n)[\s$]*(?:\\\( ?)?\Z"
)
_REJECTION = re.compile(
    r"""(?x) (?:[ $]|\\[)\]]){0,6} (?:,?\ ?(?:which|but\ (?:this|that|it))\ )? (?:is|was|would\ be)
    \ (?:wrong|incorrect|not\ correct|a\ mistake|an\ error)
    (?=[.,;!\n]|\ (?:because|since)\b|\ *\Z)"""
)
# In "step 2 is wrong", the box names a part of the prompt, and the words are the answer's reason.
_ITEM_NOUN = re.compile(r"(?i)\b(?:step|statement|claim)[\s$]*(?:\\\( ?)?\Z")
_NEXT_WORD = re.compile(
    r"(?:[ $(]|\\[)\]]){0,8}"
    # Before "in" or "for", a word is a unit.
    r"(?:(?:[a-z]{1,2}|units|for|the|its|(?!and\b)[a-z]+(?= (?:in|for) )) \(?){0,3}([a-zA-Z]+)"
)

_TAGS = re.compile(r"(?s)<answer>(?P<content>(?:(?!</?answer>).)*)(?:</answer>|\Z)")
_QUOTED_MARKER = re.compile(r"""["'`\u2018\u201c]#### ?[.,]?["'`\u2019\u201d](?! *\$?-?\d)""")
# An `Answer:` label starts a line or a sentence.
_LINE = re.compile(
    rf"(?m)(?:(?<!#)(?P<hashes>####)(?!#)|(?:^|(?<=[.!>] )|(?<=>))(?!#### ){LABEL})(?P<content>.*)"
)
_SECTION_NUMBER = re.compile(r"\d(?:\.\d)?[.):]|\d+(?:\.\d+)*[.):]? [A-Z][a-z].*")
_STATED_NUMBER = re.compile(r"\banswer (?:is|should be)[ :$*]+(\d.{0,99})")
_GROUP = re.compile(r"\([^()]*\)|\[[^][]*\]|\{[^{}]*\}")
_DENIAL = re.compile(r"\b(?:no|not|or)\b")
_MAX_ASSIGNMENT_LENGTH = 40
# Earlier marks are not read, which bounds the time for a completion that repeats itself.
_MAX_MARK_COUNT = 200
_ASSIGNMENT = re.compile(
    r"(?<![\w\\])(?P<name>(?:[a-zA-Z]|[A-Z]{2,3}|\\[a-z]+)(?:_\w|_\{\w+\}|\(\w+\))?)"
    r"[ &$]*=(?:[\s$*]|\\[(\[,;$])*\Z"
)
_LAYOUT = re.compile(r"(?m)^ *(?:-|\d+[.)]) |\\\\|\\(?:begin|end)\{\w+\*?\}|[&*~]|</?answer>")
_NEW_SENTENCE_LINE = re.compile(r"\.? *\n[\s*#]*(?=[A-Z][a-z])")
# Only punctuation; a conjunction after at most a unit; or an alternative in the same sentence
# or at the start of the next.
_LIST_SEPARATOR = re.compile(
    r"""(?ix) [ ,;/()]* | [^.!?:,]* (?:[,;]|,?\ ?\band(?:\ also)?)
    | (?:(?:[^.!?]|\.\d)*|[^.!?]*[.!?]\ ) \bor\b (?:[^.!?]|\.\d)*"""
)


class _Mark(NamedTuple):
    start: int
    end: int
    content: str


def extract_answer(
    text: str,
    *,
    is_solution: bool = False,
    allows_denial: bool = False,
    allows_rejection: bool = False,
    item_labels: Sequence[str] = (),
) -> str | None:
    """Return the last marked answer, together with those that form one list with it.

    In a row's worked solution, an `Answer:` line does not replace an earlier answer.
    There, and with `allows_denial`, a box after a negation is an answer like any other.
    With `allows_rejection`, so is a box before words such as "is wrong".
    `item_labels` has a word for each item of an ordered list, by which text can name its box.
    """
    text = _TAGS.sub(_convert_tags, _QUOTED_MARKER.sub('""', text))
    boxes = _list_boxes(text, allows_denial or is_solution, allows_rejection or is_solution)
    answer, end = _join_marks(text, boxes)
    answer = _join_labeled_boxes(text, boxes, item_labels) or answer
    lines: list[_Mark] = []
    for match in list(_LINE.finditer(text, end))[-_MAX_MARK_COUNT:]:
        line, has_label = _read_line(text, match)
        previous = lines[-1].content if lines else answer
        if not line.content or (previous and is_solution and not match["hashes"]):
            continue
        if not (has_label and previous and _is_remark(line.content, previous)):
            lines = [line] if _is_remark(previous, line.content) else [*lines, line]
    if lines:
        answer, end = _join_marks(text, lines)
    # A statement in the middle of a sentence marks no answer, but it may withdraw one.
    stated = {each for rest in _STATED_NUMBER.findall(text, end) for each in list_values(rest)[:1]}
    if not is_solution and not stated <= set(list_values(answer)):
        return None
    return answer if 0 < len(answer) <= MAX_ANSWER_LENGTH else None


def has_irregular_box(text: str) -> bool:
    """Whether a box has no braces, or is denied or rejected. 0.7.0 reads those differently."""
    if any(match["digits"] or _is_denied(match) for match in BOX.finditer(text)):
        return True
    return any(_REJECTION.match(text, box.end) for box in _list_boxes(text, True, True))


def _is_denied(box: re.Match[str]) -> bool:
    start = box.start()
    match = _DENIED_BOX.search(box.string, max(0, start - _MAX_ASSIGNMENT_LENGTH), start)
    return match is not None


def _convert_tags(match: re.Match[str]) -> str:
    """Tags are a box, unless they contain another marker."""
    content = match["content"].strip()
    has_marker = BOX.search(content) or _LINE.search(content)
    return f"\n{content}\n" if has_marker else rf"\boxed{{{content} }}"


def _list_boxes(text: str, allows_denial: bool, allows_rejection: bool) -> list[_Mark]:
    boxes = []
    for match in list(BOX.finditer(text))[-_MAX_MARK_COUNT:]:
        content, end = match["digits"] or "", match.end()
        if not content:
            content, end = _read_group(text, end)
        is_rejected = not allows_rejection and _REJECTION.match(text, end)
        if is_rejected and _ITEM_NOUN.search(text[max(0, match.start() - 20) : match.start()]):
            is_rejected = False
        if is_rejected or (not allows_denial and _is_denied(match)):
            content = f"not {content}"
        boxes.append(_Mark(match.start(), end, content.strip()))
    return boxes


def _read_group(text: str, start: int) -> tuple[str, int]:
    depth = 1
    for token in re.finditer(r"(?s)\\.|[{}]", text[start : start + MAX_ANSWER_LENGTH]):
        depth += (token[0] == "{") - (token[0] == "}")
        if depth == 0:
            return text[start : start + token.start()], start + token.end()
    return "", start


def _read_line(text: str, match: re.Match[str]) -> tuple[_Mark, bool]:
    """Return a line's answer, which is empty for a heading, and whether a label marks it."""
    content = match["content"].rstrip("# \t\r").rpartition("####")[2]
    line = content.lstrip('" \t')[: MAX_ANSWER_LENGTH + 1]
    following = text[match.end() : match.end() + 2 * MAX_ANSWER_LENGTH].lstrip()
    if not remove_label(line) or not remove_label(f"{line.rstrip(':* ')}:"):
        # Below a bare label, the answer is the next paragraph.
        paragraph = re.split(r"\n\s*\n|(?m:^)#", following)[0]
        items = [each.strip() for each in paragraph.splitlines() if remove_formatting(each)]
        return _Mark(match.start(), match.end(), ", ".join(items)), True
    plain_line = remove_formatting(line)
    has_words = re.match(r"\W*[A-Z]", plain_line) and WORD.search(plain_line)
    is_title = has_words and remove_label(line) == plain_line and not _DENIAL.search(line)
    is_heading = (
        match["hashes"] and following and (is_title or _SECTION_NUMBER.fullmatch(plain_line))
    )
    return _Mark(match.start(), match.end(), "" if is_heading else line), not match["hashes"]


def _is_remark(line: str, previous_answer: str) -> bool:
    """Whether `line` is prose that repeats `previous_answer`, or has no value to replace it."""
    word_count = len(WORD.findall(line := remove_formatting(line)))
    values, previous_values = set(list_values(line)), set(list_values(previous_answer))
    is_prose = word_count > 1 or bool(word_count and previous_values and line.endswith("."))
    if not previous_values and remove_label(previous_answer).lower() not in line.lower():
        return False
    return is_prose and not _DENIAL.search(line) and values in (set(), previous_values)


def _join_marks(text: str, marks: list[_Mark]) -> tuple[str, int]:
    """Return the content of the last mark or list of marks, and its end offset."""
    items: list[tuple[str, str]] = []
    next_start = 0
    for start, end, content in reversed(marks):
        if items and (end > next_start or not _is_list_separator(text[end:next_start])):
            break
        assignment = _ASSIGNMENT.search(text, max(0, start - _MAX_ASSIGNMENT_LENGTH), start)
        next_start = assignment.start() if assignment else start
        if remove_label(f"{content.rstrip(':* ')}:").rstrip(":"):
            items.append((assignment["name"] if assignment else "", content))
        elif not items:
            break
    # Different names determine the order, as in `y = 2, x = 1`.
    names = {name for name, _ in items}
    has_names = len(names) > 1 and all(names)
    contents = [f"{name} = {value}" if has_names else value for name, value in reversed(items)]
    # A mark that is only repeated is no list, but a list may have an item twice.
    answer = ", ".join(contents if len({c.rstrip(".") for c in contents}) > 1 else contents[:1])
    return answer, marks[-1].end if marks else 0


def _join_labeled_boxes(text: str, boxes: list[_Mark], labels: Sequence[str]) -> str:
    """Return the last boxes in the order of `labels` if the text beside each has one of them."""
    contents: dict[str, str] = {}
    ends = [0, *(box.end for box in boxes)]
    # If a label directly follows every box, each belongs to the box before it.
    for box in boxes[-len(labels) :] if labels else ():
        if (after := _NEXT_WORD.match(text, box.end)) and after[1].lower() in labels:
            contents[after[1].lower()] = box.content
            if len(contents) == len(labels):
                return ", ".join(map(contents.pop, labels))
    contents.clear()
    for previous_end, box in list(zip(ends, boxes, strict=False))[-len(labels) :] if labels else ():
        start = max(previous_end, box.start - MAX_ANSWER_LENGTH)
        sentence = re.split(r"[.?!]\s", text[start : box.start].lower())[-1]
        found = [label for label in labels if re.search(rf"\b{label}\b", sentence)]
        if len(found) != 1 or "," in _GROUP.sub("", box.content) or _DENIAL.search(sentence):
            return ""
        contents[found[0]] = box.content
    return ", ".join(contents[label] for label in labels) if len(contents) == len(labels) else ""


def _is_list_separator(text: str) -> bool:
    if len(text) > MAX_ANSWER_LENGTH or "####" in text:
        return False
    plain_text = remove_formatting(_LAYOUT.sub(" ", _NEW_SENTENCE_LINE.sub(". ", text)))
    return _LIST_SEPARATOR.fullmatch(plain_text) is not None
