"""Tells a damaged log segment from one whose last write a crash has torn."""

import msgspec

from rollex.consensus.durability import Record
from rollex.storage.framing import FRAME_HEADER_BYTES, iterate_frames

# A write is torn only at multiples of this. The parts that it did not reach are still zeros.
SECTOR_BYTES = 512
# Every record's body is a MessagePack array of two elements.
_FIRST_BODY_BYTE = b"\x92"

record_decoder = msgspec.msgpack.Decoder(tuple[int, Record])


def is_tail_damaged(segment: bytes, offset: int) -> bool:
    """Return whether a completed write follows `offset`, at which the valid frames end."""
    end_offset = len(segment.rstrip(b"\0"))
    return _has_later_record(segment, offset) or _is_whole_record(segment, offset, end_offset)


def _has_later_record(segment: bytes, offset: int) -> bool:
    """A write begins only after the previous one's fsync, so only the last frame can be torn."""
    body_offset = offset + FRAME_HEADER_BYTES
    while (body_offset := segment.find(_FIRST_BODY_BYTE, body_offset + 1)) >= 0:
        frames = iterate_frames(memoryview(segment)[body_offset - FRAME_HEADER_BYTES :])
        if _is_record(next(frames, b"")):
            return True
    return False


def _is_whole_record(segment: bytes, offset: int, end_offset: int) -> bool:
    """Whether every sector of the last frame was written, although it fails its checksum."""
    starts = range(offset - offset % SECTOR_BYTES, end_offset, SECTOR_BYTES)
    sectors = (segment[max(start, offset) : start + SECTOR_BYTES] for start in starts)
    return all(map(any, sectors)) and _is_record(segment[offset + FRAME_HEADER_BYTES : end_offset])


def _is_record(body: bytes | memoryview) -> bool:
    try:
        record_decoder.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return False
    return True
