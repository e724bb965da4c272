"""The one place where untrusted MessagePack becomes typed values."""

from typing import TypeVar

import msgspec

from rollex.protocol.errors import Reason, RefusedError

T = TypeVar("T")


def decode_message(decoder: "msgspec.msgpack.Decoder[T]", data: bytes | memoryview) -> T:
    """Decode `data`, or raise `RefusedError` with reason MALFORMED."""
    try:
        return decoder.decode(data)
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise RefusedError(Reason.MALFORMED, f"message does not parse: {error}") from error
