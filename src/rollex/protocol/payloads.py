"""The payload of a sample: the bytes that a worker commits to and the learner trains on."""

import math
from enum import StrEnum
from itertools import pairwise
from typing import Annotated, Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from rollex.protocol.blobs import compute_digest
from rollex.protocol.decoding import decode_message
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_ABSOLUTE_SCORE, MAX_OBSERVATION_COUNT
from rollex.protocol.segments import Segments, check_segments

PAYLOAD_FORMAT = 3
# Stored samples of earlier releases have it if they have no segments, and otherwise format 2.
_PLAIN_FORMAT = 1
_NO_SEGMENTS = msgspec.msgpack.encode(())

_TOKEN_TYPE, _LOG_PROBABILITY_TYPE = np.dtype("<u4"), np.dtype("<f4")
# By the first byte of a MessagePack binary value.
_BINARY_HEADER_BYTES = {0xC4: 2, 0xC5: 3, 0xC6: 5}


class FinishReason(StrEnum):
    STOP = "stop"
    LENGTH = "length"


class Observation(NamedTuple):
    """A tool's output, which follows the first `position` sampled tokens."""

    position: int
    token_ids: NDArray[np.uint32]


class Generation(msgspec.Struct, frozen=True, eq=False, gc=False):
    """Sampled tokens, without the prompt, and their log-probabilities in nats.

    `segments` is empty if one version generated all the tokens. Only an episode has `observations`.
    """

    token_ids: NDArray[np.uint32]
    log_probabilities: NDArray[np.float32]
    finish_reason: FinishReason
    segments: Segments = ()
    observations: tuple[Observation, ...] = ()

    def count_all_tokens(self) -> int:
        return len(self.token_ids) + sum([len(each.token_ids) for each in self.observations])

    def split_turns(self) -> list[NDArray[np.uint32]]:
        return np.split(self.token_ids, [each.position for each in self.observations])

    def merge_observations(self) -> tuple[NDArray[np.uint32], NDArray[np.int64]]:
        """Return all tokens in the order that the model saw, and the indexes of sampled ones."""
        indexes = np.arange(len(self.token_ids))
        if not self.observations:
            return self.token_ids, indexes
        turns = self.split_turns()
        parts = turns[:1]
        for (position, token_ids), turn in zip(self.observations, turns[1:], strict=True):
            indexes[position:] += len(token_ids)
            parts += (token_ids, turn)
        return np.concatenate(parts), indexes

    def build_transcript(self) -> tuple[NDArray[np.uint32], NDArray[np.float32], NDArray[np.bool_]]:
        """Return all tokens, their log-probabilities or else 0, and whether each was sampled."""
        if not self.observations:
            is_sampled = np.ones(len(self.token_ids), np.bool_)
            return self.token_ids, self.log_probabilities.copy(), is_sampled
        token_ids, indexes = self.merge_observations()
        log_probabilities = np.zeros(len(token_ids), np.float32)
        is_sampled = np.zeros(len(token_ids), np.bool_)
        log_probabilities[indexes], is_sampled[indexes] = self.log_probabilities, True
        return token_ids, log_probabilities, is_sampled


class Payload(msgspec.Struct, frozen=True, eq=False):
    """A generation and the score that its worker reports, or None if it cannot score."""

    generation: Generation
    score: float | None
    # False if an honest machine may compute another score. Such a score never bans its worker.
    is_score_reproducible: bool = True
    # The format from which it was decoded.
    format: int = PAYLOAD_FORMAT


class _EncodedPayload(msgspec.Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    format: int
    # A score that is not reproducible is wrapped in an array.
    score: float | tuple[float] | None
    finish_reason: FinishReason
    token_ids: msgspec.Raw
    log_probabilities: msgspec.Raw
    segments: msgspec.Raw = msgspec.Raw()
    observations: msgspec.Raw = msgspec.Raw()


_decoder = msgspec.msgpack.Decoder(_EncodedPayload)
_segments_decoder = msgspec.msgpack.Decoder(Segments)
_observations_decoder = msgspec.msgpack.Decoder(
    Annotated[list[tuple[int, bytes]], msgspec.Meta(min_length=1, max_length=MAX_OBSERVATION_COUNT)]
)


def encode_payload(payload: Payload) -> bytes:
    generation = payload.generation
    score = None if payload.score is None else float(payload.score)
    fields = (
        PAYLOAD_FORMAT,
        score if score is None or payload.is_score_reproducible else (score,),
        generation.finish_reason,
        np.ascontiguousarray(generation.token_ids, _TOKEN_TYPE).data,
        np.ascontiguousarray(generation.log_probabilities, _LOG_PROBABILITY_TYPE).data,
        generation.segments if len(generation.segments) > 1 else (),
    )
    if not generation.observations:
        return msgspec.msgpack.encode(fields)
    observations = [
        (position, np.ascontiguousarray(token_ids, _TOKEN_TYPE).data)
        for position, token_ids in generation.observations
    ]
    return msgspec.msgpack.encode((*fields, observations))


def compute_generation_digest(generation: Generation) -> bytes:
    """Hash all but the score, which differs between honest workers with and without a sandbox."""
    return compute_digest(encode_payload(Payload(generation, None)))


def decode_payload(data: bytes) -> Payload:
    """Parse and validate untrusted bytes. The arrays are read-only views of `data`."""
    payload = decode_accepted_payload(data)
    log_probabilities, score = payload.generation.log_probabilities, payload.score
    # Searching the bytes for False takes a fraction of the time of `all`.
    if 0 in np.isfinite(log_probabilities).tobytes() or not math.isfinite(score or 0.0):
        raise RefusedError(Reason.NON_FINITE, "score or log_probabilities is NaN or infinite")
    if score is not None and abs(score) > MAX_ABSOLUTE_SCORE:
        raise RefusedError(Reason.MALFORMED, f"score {score} is outside ±{MAX_ABSOLUTE_SCORE:g}")
    return payload


def decode_accepted_payload(data: bytes) -> Payload:
    """Parse bytes that match an acknowledged digest, and whose numbers were therefore validated."""
    encoded = decode_message(_decoder, data)
    if not _PLAIN_FORMAT <= encoded.format <= PAYLOAD_FORMAT:
        raise RefusedError(
            Reason.UNSUPPORTED_FORMAT,
            f"payload format is {encoded.format}; expected {PAYLOAD_FORMAT}",
        )
    if (encoded.format == _PLAIN_FORMAT) == bool(encoded.segments):
        raise RefusedError(Reason.MALFORMED, "expected segments in every payload format but 1")
    # Only the segments and the observations follow the arrays.
    segments_end = len(data) - len(encoded.observations)
    end = segments_end - len(encoded.segments)
    boundary = end - len(encoded.log_probabilities)
    token_ids = _view_array(data, boundary - len(encoded.token_ids), boundary, _TOKEN_TYPE)
    log_probabilities = _view_array(data, boundary, end, _LOG_PROBABILITY_TYPE)
    if not 0 < len(token_ids) == len(log_probabilities):
        raise RefusedError(
            Reason.MALFORMED,
            f"token_ids has {len(token_ids)} items and log_probabilities has "
            f"{len(log_probabilities)}; expected the same positive number",
        )
    segments: Segments = ()
    encoded_segments = data[end:segments_end]
    if encoded_segments and (encoded.format, encoded_segments) != (PAYLOAD_FORMAT, _NO_SEGMENTS):
        segments = decode_message(_segments_decoder, encoded_segments)
        check_segments(segments, len(token_ids))
    observations = (
        _decode_observations(data[segments_end:], len(token_ids)) if encoded.observations else ()
    )
    generation = Generation(
        token_ids, log_probabilities, encoded.finish_reason, segments, observations
    )
    if isinstance(encoded.score, tuple):
        return Payload(generation, encoded.score[0], False, encoded.format)
    return Payload(generation, encoded.score, True, encoded.format)


def decode_reported_score(data: bytes) -> tuple[float | None, bool]:
    """Return only `score` and `is_score_reproducible` of an accepted payload."""
    score = decode_message(_decoder, data).score
    return (score[0], False) if isinstance(score, tuple) else (score, True)


def _decode_observations(data: bytes, token_count: int) -> tuple[Observation, ...]:
    pairs = decode_message(_observations_decoder, data)
    bounds = [0, *(position for position, _ in pairs), token_count]
    if any(a >= b for a, b in pairwise(bounds)) or any(len(ids) % 4 for _, ids in pairs):
        raise RefusedError(
            Reason.MALFORMED,
            f"expected observations of 4-byte items at ascending positions below {token_count}",
        )
    return tuple(Observation(position, np.frombuffer(ids, _TOKEN_TYPE)) for position, ids in pairs)


def _view_array(data: bytes, start: int, stop: int, item_type: np.dtype[Any]) -> NDArray[Any]:
    """View the content of the binary value in `data[start:stop]`.

    An array over a `memoryview` would keep objects that the cyclic garbage collector has to visit.
    """
    offset = start + _BINARY_HEADER_BYTES.get(data[start], 0)
    if offset == start or (stop - offset) % 4:
        raise RefusedError(
            Reason.MALFORMED, "token_ids or log_probabilities is not binary data of 4-byte items"
        )
    return np.frombuffer(data, item_type, (stop - offset) // 4, offset)
