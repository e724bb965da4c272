"""Encodes WebSocket frames (RFC 6455, section 5.2), so that several can share one write."""

import random
import struct

import numpy as np
from aiohttp import WSMsgType

_FINAL_FRAME_BIT = 0x80
_MASK_BIT = 0x80
_MASK_BYTES = 4


def encode_server_frame(frame_type: WSMsgType, data: bytes) -> tuple[bytes, bytes]:
    """Return the parts of one unfragmented frame."""
    return _encode_header(frame_type, len(data), 0), data


def encode_client_frame(data: bytes) -> tuple[bytes, bytes, memoryview]:
    """Return the parts of one unfragmented binary frame, with a new masking key."""
    key = random.getrandbits(8 * _MASK_BYTES)
    words = np.frombuffer(data + bytes(-len(data) % _MASK_BYTES), np.uint32) ^ key
    header = _encode_header(WSMsgType.BINARY, len(data), _MASK_BIT)
    return header, struct.pack("=I", key), words.data.cast("B")[: len(data)]


def _encode_header(frame_type: WSMsgType, byte_count: int, mask_bit: int) -> bytes:
    first_byte = _FINAL_FRAME_BIT | frame_type
    if byte_count < 126:
        return struct.pack("!BB", first_byte, mask_bit | byte_count)
    if byte_count < 2**16:
        return struct.pack("!BBH", first_byte, mask_bit | 126, byte_count)
    return struct.pack("!BBQ", first_byte, mask_bit | 127, byte_count)
