"""The compact form in which the ledger stores a score's status and its components."""

from collections.abc import Mapping

from msgspec import MsgspecError, msgpack

# The values of `ScoreStatus` by stored code. 0 is for a sample whose status is not recorded.
SCORE_STATUSES = (None, "scored", "unparsed", "timeout")
SCORE_STATUS_CODES = {status: code for code, status in enumerate(SCORE_STATUSES)}
MAX_COMPONENT_BYTES = 512

_decoder = msgpack.Decoder(dict[str, float])


def encode_components(components: Mapping[str, float]) -> bytes:
    """Return b"" if there are none, or if they take more than `MAX_COMPONENT_BYTES`."""
    data = msgpack.encode(components) if components else b""
    return data if len(data) <= MAX_COMPONENT_BYTES else b""


def decode_components(data: bytes) -> dict[str, float]:
    """The ledger does not parse `data`, so malformed bytes from a faulty verifier give {}."""
    try:
        return _decoder.decode(data) if data else {}
    except (MsgspecError, UnicodeDecodeError):
        return {}
