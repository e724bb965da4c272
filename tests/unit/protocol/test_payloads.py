"""The arrays of a payload are views at offsets that the decoder computes."""

import gc
import struct

import msgspec
import numpy as np
import pytest

from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_LAG, MAX_PAYLOAD_BYTES, MAX_TOKENS_PER_SAMPLE
from rollex.protocol.payloads import (
    FinishReason,
    Generation,
    Payload,
    decode_payload,
    encode_payload,
)
from rollex.protocol.segments import Segment

HEADERS = [b"\xc4\x08", b"\xc5\x00\x08", b"\xc6\x00\x00\x00\x08"]


def encode_fields(token_ids, log_probabilities):
    return msgspec.msgpack.encode((1, None, "stop", token_ids, log_probabilities))


@pytest.mark.parametrize("first_header", HEADERS)
@pytest.mark.parametrize("second_header", HEADERS)
def test_binary_values_may_have_any_header(first_header, second_header):
    token_ids = msgspec.Raw(first_header + struct.pack("<2I", 7, 0xC6C5C4C6))
    log_probabilities = msgspec.Raw(second_header + struct.pack("<2f", -1, -2))
    generation = decode_payload(encode_fields(token_ids, log_probabilities)).generation
    assert generation.token_ids.tolist() == [7, 0xC6C5C4C6]
    assert generation.log_probabilities.tolist() == [-1, -2]


@pytest.mark.parametrize(
    "data",
    [
        encode_fields(b"", b""),
        encode_fields(bytes(5), bytes(5)),
        encode_fields(bytes(4), bytes(8)),
        encode_fields("abc", bytes(4)),
        encode_fields(bytes(4), [0, 0, 0]),
        encode_fields(bytes(4), bytes(4)) + bytes(4),
        msgspec.msgpack.encode((1, None, "stop", bytes(4), bytes(4), bytes(4))),
        msgspec.msgpack.encode((2, None, "stop", bytes(4), bytes(4), [])),
        msgspec.msgpack.encode((3, None, "stop", bytes(4), bytes(4))),
    ],
)
def test_malformed_arrays_are_refused(data):
    with pytest.raises(RefusedError, match=Reason.MALFORMED):
        decode_payload(data)


def test_generations_hold_no_object_that_the_collector_tracks():
    data = encode_fields(np.zeros(100).data, np.zeros(100).data)
    previous_count = len(gc.get_objects())
    generations = [decode_payload(data).generation for _ in range(1000)]
    assert len(gc.get_objects()) - previous_count < len(generations) / 10


def encode_segmented(segments, payload_format=3):
    token_ids, log_probabilities = struct.pack("<3I", 7, 8, 9), struct.pack("<3f", -1, -2, -3)
    return msgspec.msgpack.encode(
        (payload_format, None, "stop", token_ids, log_probabilities, segments)
    )


@pytest.mark.parametrize("payload_format", [2, 3])
def test_segments_round_trip(payload_format):
    payload = decode_payload(encode_segmented([(4, 1), (6, 2)], payload_format))
    assert payload.format == payload_format
    assert payload.generation.segments == (Segment(4, 1), Segment(6, 2))
    assert payload.generation.log_probabilities.tolist() == [-1, -2, -3]
    assert encode_payload(payload) == encode_segmented([(4, 1), (6, 2)])


@pytest.mark.parametrize(
    "segments",
    [None, [(4, 3)], [(4, 1), (4, 2)], [(5, 1), (4, 2)], [(4, 0), (5, 3)], [(4, 1), (5, 1)]],
)
def test_invalid_segments_are_refused(segments):
    with pytest.raises(RefusedError, match=Reason.MALFORMED):
        decode_payload(encode_segmented(segments))


def test_longest_sample_with_the_most_segments_fits_in_a_payload():
    segment_count = MAX_LAG + 1
    counts = map(len, np.array_split(range(MAX_TOKENS_PER_SAMPLE), segment_count))
    segments = tuple(Segment(2**40 + index, count) for index, count in enumerate(counts))
    values = np.zeros(MAX_TOKENS_PER_SAMPLE, np.float32)
    generation = Generation(values.view(np.uint32), values, FinishReason.LENGTH, segments)
    assert len(encode_payload(Payload(generation, 0.5, False))) <= MAX_PAYLOAD_BYTES
