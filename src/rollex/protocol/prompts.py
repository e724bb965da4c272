"""Conversations as prompts. A prompt is text, so one with several messages is encoded in it."""

from collections.abc import Sequence
from typing import Any

import msgspec

_CONVERSATION_PREFIX = "rollex-conversation-1:"

# It has the string `role`, and the string `content` or `tool_calls`. The template gets every key.
Message = dict[str, Any]


def parse_messages(value: object) -> list[Message]:
    """Return the messages in a data file's field, or raise `ValueError`."""
    messages = []
    for index, fields in enumerate(msgspec.convert(value, list[Message])):
        # Parquet fills the keys that only some messages have with nulls.
        message = {key: item for key, item in fields.items() if item is not None}
        defaults = {"content": ""} if message.get("tool_calls") else {}
        for key in ("role", "content"):
            if not isinstance((defaults | message).get(key), str):
                raise ValueError(f"message {index} has no string `{key}`")
        messages.append(message)
    return messages


def get_content(message: Message) -> str:
    return str(message.get("content", ""))


def encode_conversation(messages: Sequence[Message]) -> str:
    """Return the prompt for `messages`. A single user message stays plain text."""
    match messages:
        case [{"role": "user", "content": str(content), **other_fields}] if not (
            other_fields or content.startswith(_CONVERSATION_PREFIX)
        ):
            return content
    # Nested keys keep their order, in which a template renders a call's arguments.
    ordered = [dict(sorted(message.items())) for message in messages]
    return _CONVERSATION_PREFIX + msgspec.json.encode(ordered).decode()


def decode_conversation(prompt: str) -> list[Message]:
    if not prompt.startswith(_CONVERSATION_PREFIX):
        return [Message(role="user", content=prompt)]
    return parse_messages(msgspec.json.decode(prompt.removeprefix(_CONVERSATION_PREFIX)))
