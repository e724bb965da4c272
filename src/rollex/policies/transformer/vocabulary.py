"""The 24 tokens of the built-in transformer, which cover both built-in environments."""

import re
from collections.abc import Iterable

# The empty text is the end token. "-" and "*" are free for other environments.
TOKEN_TEXTS = (
    *"0123456789+=|>;_",
    *("dup ", "swap ", "drop ", "rot ", "over "),
    *"-*",
    "",
)
VOCABULARY_SIZE = len(TOKEN_TEXTS)
END_TOKEN = TOKEN_TEXTS.index("")

_TOKEN_IDS = {text: token_id for token_id, text in enumerate(TOKEN_TEXTS)}
_TOKEN_PATTERN = re.compile(r"[a-z]+ |.", re.DOTALL)
_UNKNOWN_TEXT = "\N{REPLACEMENT CHARACTER}"


def encode_text(text: str) -> list[int]:
    """Return the token IDs of `text`, without an end token."""
    try:
        return [_TOKEN_IDS[piece] for piece in _TOKEN_PATTERN.findall(text)]
    except KeyError as error:
        raise ValueError(f"text {text!r} contains {error}, which is not a token") from None


def decode_text(token_ids: Iterable[int]) -> str:
    return "".join(
        TOKEN_TEXTS[token_id] if token_id < VOCABULARY_SIZE else _UNKNOWN_TEXT
        for token_id in token_ids
    )
