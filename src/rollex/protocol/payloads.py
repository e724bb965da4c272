"""The payload of a sample: the bytes that a worker commits to and the learner trains on."""

import math
from enum import StrEnum

import msgspec
import numpy as np
from numpy.typing import NDArray

from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_ABSOLUTE_SCORE

PAYLOAD_FORMAT = 1


class FinishReason(StrEnum):
    STOP = "stop"
    LENGTH = "length"


class Generation(msgspec.Struct, frozen=True, eq=False):
    """Sampled tokens, without the prompt, and their log-probabilities in nats."""

    token_ids: NDArray[np.uint32]
    log_probabilities: NDArray[np.float32]
    finish_reason: FinishReason


class Payload(msgspec.Struct, frozen=True, eq=False):
    """A generation and the score that its worker claims, or None if it cannot score."""

    generation: Generation
    score: float | None


class _EncodedPayload(msgspec.Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    format: int
    score: float | None
    finish_reason: FinishReason
    token_ids: memoryview
    log_probabilities: memoryview


_decoder = msgspec.msgpack.Decoder(_EncodedPayload)


def encode_payload(payload: Payload) -> bytes:
    generation = payload.generation
    return msgspec.msgpack.encode(
        _EncodedPayload(
            PAYLOAD_FORMAT,
            None if payload.score is None else float(payload.score),
            generation.finish_reason,
            np.ascontiguousarray(generation.token_ids, "<u4").data,
            np.ascontiguousarray(generation.log_probabilities, "<f4").data,
        )
    )


def decode_payload(data: bytes) -> Payload:
    """Parse and validate untrusted bytes. The arrays are read-only views of `data`."""
    encoded = decode_message(_decoder, data)
    if encoded.format != PAYLOAD_FORMAT:
        raise RefusedError(
            Reason.UNSUPPORTED_FORMAT, f"payload format is {encoded.format}, not {PAYLOAD_FORMAT}"
        )
    byte_count = len(encoded.token_ids)
    if byte_count == 0 or byte_count % 4 or byte_count != len(encoded.log_probabilities):
        raise RefusedError(
            Reason.MALFORMED,
            f"token_ids has {byte_count} bytes and log_probabilities has "
            f"{len(encoded.log_probabilities)}; expected the same positive multiple of 4",
        )
    log_probabilities = np.frombuffer(encoded.log_probabilities, "<f4")
    score = encoded.score
    # Searching the bytes for False takes a fraction of the time of `all`.
    if 0 in np.isfinite(log_probabilities).tobytes() or not math.isfinite(score or 0.0):
        raise RefusedError(Reason.NON_FINITE, "score or log_probabilities is NaN or infinite")
    if score is not None and abs(score) > MAX_ABSOLUTE_SCORE:
        raise RefusedError(Reason.MALFORMED, f"score {score} is outside ±{MAX_ABSOLUTE_SCORE:g}")
    token_ids = np.frombuffer(encoded.token_ids, "<u4")
    return Payload(Generation(token_ids, log_probabilities, encoded.finish_reason), score)
