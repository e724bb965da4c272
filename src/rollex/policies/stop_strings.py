"""Removes the stop string that ended a completion from the text that is scored."""

import re
from collections.abc import Sequence

from rollex.protocol.reasoning import is_reasoning_end

_CLOSING_MARK = re.compile(r"[\s.$*]*(</[^<>\s]+>|\[/[^\[\]\s]+\]|<\w+\|>|`{3,}|~{3,}|\\?[)\]}])")
_OPENING_BRACKETS = str.maketrans(")]}", "([{")


def remove_stop_string(text: str, stop: Sequence[str]) -> str:
    """Return `text` up to the first of `stop`, and with what closes a part of that text.

    A stop string such as `</answer>`, `}` or a code fence is also the end of the answer's markup.
    """
    starts = [start for string in stop if (start := text.find(string)) >= 0]
    if not starts:
        return text
    end = min(starts)
    while (mark := _CLOSING_MARK.match(text, end)) and _is_open(mark[1], text[:end]):
        end = mark.end()
    return text[:end]


def _is_open(closing_mark: str, text: str) -> bool:
    if is_reasoning_end(closing_mark):
        return True
    if closing_mark[0] in "`~":
        return text.count(closing_mark) % 2 == 1
    is_tag = closing_mark[1:2] == "/"
    opening_mark = (
        closing_mark.replace("/", "", 1)[:-1]
        if is_tag
        else closing_mark.translate(_OPENING_BRACKETS)
    )
    return text.count(opening_mark) > text.count(closing_mark)
