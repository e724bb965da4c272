"""Separates a model's reasoning, which holds drafts, from its final text."""

import re

_DELIMITERS = {
    "<think>": "</think>",
    "<thinking>": "</thinking>",
    "[THINK]": "[/THINK]",
    "<|channel>thought": "<channel|>",
    "<|channel|>analysis": "<|channel|>final<|message|>",
}
_START = re.compile("|".join(map(re.escape, _DELIMITERS)))
_END = re.compile("|".join(map(re.escape, _DELIMITERS.values())))
_DELIMITER = re.compile(f"{_START.pattern}|{_END.pattern}")
# A start that begins a line or a turn, unlike one that an instruction mentions.
_OPENING = re.compile(rf"(?:\n|\|>|(?i:assistant)\W{{0,2}})\s*({_START.pattern})")


def strip_reasoning(completion: str) -> str:
    """Return the text after the last reasoning section, or "" if that section never ends.

    An end needs no start, which a chat template may have put in the prompt.
    """
    final_text = _END.split(completion)[-1]
    return "" if _START.search(final_text) else final_text


def find_open_delimiter(prompt: str) -> str:
    """Return the start of a reasoning section that is open at the end of `prompt`, or ""."""
    text = prompt.removesuffix("<|message|>").rstrip()
    openings = _OPENING.findall(_END.split(prompt)[-1])
    return next(filter(text.endswith, _DELIMITERS), openings[-1] if openings else "")


def find_last_delimiter(text: str) -> str:
    """Return the last start or end of a reasoning section in `text`, or ""."""
    return str(["", *_DELIMITER.findall(text)][-1])


def is_reasoning_end(delimiter: str) -> bool:
    return delimiter in _DELIMITERS.values()


def is_delimiter_token(token: str) -> bool:
    return any(token in start or token in end for start, end in _DELIMITERS.items())
