import contextlib

import pytest
from hypothesis import given
from hypothesis import strategies as st

from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.transport.addresses import format_address, parse_address
from rollex.transport.backoff import Backoff
from rollex.transport.frames import (
    MAX_FRAME_BYTES,
    MAX_HANDSHAKE_BYTES,
    SCRATCH_BYTES,
    Frame,
    FrameKind,
    FrameParser,
    decode_refusal,
    encode_frame,
)


def parse_stream(parser: FrameParser, stream: bytes, read_size: int) -> list[Frame]:
    frames: list[Frame] = []
    offset = 0
    while offset < len(stream):
        buffer = parser.get_buffer()
        chunk = stream[offset : offset + min(read_size, len(buffer))]
        assert chunk, "the parser must always offer room"
        buffer[: len(chunk)] = chunk
        offset += len(chunk)
        frames += parser.parse_frames(len(chunk))
    return frames


@given(
    sizes=st.lists(st.integers(0, 40) | st.integers(SCRATCH_BYTES - 40, SCRATCH_BYTES + 40)),
    read_size=st.sampled_from([997, 4096, SCRATCH_BYTES, 10**6]),
)
def test_frames_survive_any_segmentation(sizes: list[int], read_size: int) -> None:
    bodies = [bytes([index % 256]) * size for index, size in enumerate(sizes)]
    stream = b"".join(
        part
        for index, body in enumerate(bodies)
        for part in encode_frame(FrameKind.REQUEST, 7, index, [body[:3], body[3:]])
    )
    parser = FrameParser()
    parser.max_body_bytes = MAX_FRAME_BYTES

    frames = parse_stream(parser, stream, read_size)

    assert frames == [(FrameKind.REQUEST, 7, index, body) for index, body in enumerate(bodies)]


def test_frame_arriving_byte_by_byte() -> None:
    stream = b"".join(encode_frame(FrameKind.REPLY, 0, 1, [b"abc"])) * 2
    assert [frame.body for frame in parse_stream(FrameParser(), stream, 1)] == [b"abc", b"abc"]


@given(stream=st.binary(max_size=2000), read_size=st.integers(1, 100))
def test_arbitrary_bytes_give_bounded_frames_or_a_refusal(stream: bytes, read_size: int) -> None:
    with contextlib.suppress(RefusedError):
        frames = parse_stream(FrameParser(), stream, read_size)
        assert all(len(frame.body) <= MAX_HANDSHAKE_BYTES for frame in frames)


def test_large_frame_is_refused_before_authentication() -> None:
    header = encode_frame(FrameKind.HELLO, 1, 0, [bytes(MAX_HANDSHAKE_BYTES + 1)])[0]
    with pytest.raises(RefusedError) as caught:
        parse_stream(FrameParser(), bytes(header), 100)
    assert caught.value.reason == Reason.OVERSIZED


@given(st.binary(max_size=100))
def test_arbitrary_bytes_decode_to_a_refusal(body: bytes) -> None:
    with pytest.raises(RefusedError):
        raise decode_refusal(body)


@pytest.mark.parametrize("host", ["ledger.example", "10.0.0.1", "::1"])
def test_address_round_trip(host: str) -> None:
    assert parse_address(format_address(host, 7000)) == (host, 7000)


@pytest.mark.parametrize("address", ["host", ":1", "host:", "host:-1", "host:65536"])
def test_invalid_address_is_named(address: str) -> None:
    with pytest.raises(RollexError, match=address):
        parse_address(address)


def test_backoff_doubles_to_its_limit_and_resets() -> None:
    backoff = Backoff(initial_s=1, max_s=4)
    for ceiling_s in (1, 2, 4, 4):
        assert ceiling_s / 2 <= backoff.draw_delay() <= ceiling_s
    backoff.reset()
    assert backoff.draw_delay() <= 1
