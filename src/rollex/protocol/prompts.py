"""Conversations as prompts. A prompt is text, so one with several messages is encoded in it."""

from collections.abc import Sequence
from typing import TypedDict

import msgspec

_CONVERSATION_PREFIX = "rollex-conversation-1:"


class Message(TypedDict):
    role: str
    content: str


def encode_conversation(messages: Sequence[Message]) -> str:
    """Return the prompt for `messages`. A single user message stays plain text."""
    if len(messages) == 1 and messages[0]["role"] == "user":
        return messages[0]["content"]
    return _CONVERSATION_PREFIX + msgspec.json.encode(messages, order="deterministic").decode()


def decode_conversation(prompt: str) -> list[Message]:
    if not prompt.startswith(_CONVERSATION_PREFIX):
        return [Message(role="user", content=prompt)]
    return msgspec.json.decode(prompt.removeprefix(_CONVERSATION_PREFIX), type=list[Message])
