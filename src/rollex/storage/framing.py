"""Checksummed frames, of which log segments, snapshot files and the marker consist."""

import struct
from collections.abc import Iterator

from crc32c import crc32c

# The size of the body, and the CRC-32C of that size field and the body.
_HEADER = struct.Struct("<II")
FRAME_HEADER_BYTES = _HEADER.size


def _compute_checksum(body: bytes | memoryview) -> int:
    return crc32c(body, crc32c(len(body).to_bytes(4, "little")))


def encode_frame(body: bytes) -> bytes:
    return _HEADER.pack(len(body), _compute_checksum(body)) + body


def iterate_frames(data: bytes | memoryview) -> Iterator[memoryview]:
    """Yield the bodies of the frames in `data`, up to the first that is torn or corrupt."""
    view, offset = memoryview(data), 0
    while offset + FRAME_HEADER_BYTES <= len(view):
        body_size, checksum = _HEADER.unpack_from(view, offset)
        offset += FRAME_HEADER_BYTES
        body = view[offset : offset + body_size]
        if len(body) != body_size or _compute_checksum(body) != checksum:
            return
        offset += body_size
        yield body
