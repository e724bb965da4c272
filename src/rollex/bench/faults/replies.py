"""Finds the replies in the bytes that a server sends, so that a proxy can lose whole ones."""

import struct
from collections.abc import Iterator
from typing import NamedTuple

from rollex.transport.frames import FrameKind

_RPC_HEADER = struct.Struct("<IB9x")
_HTTP_HEAD_END = b"\r\n\r\n"
_HTTP_UPGRADE = b"HTTP/1.1 101"
_TLS_HANDSHAKE = 0x16
# The tags that follow the one-byte array header of a gateway's replies, as MessagePack strings.
_GATEWAY_REPLY_TAGS = tuple(
    bytes([0xA0 + len(tag)]) + tag for tag in (b"grant", b"committed", b"acknowledged", b"refusal")
)


class Segment(NamedTuple):
    data: bytes
    is_reply: bool
    # Whether the rest of the stream is still valid without this segment.
    is_separable: bool = True


class ReplySplitter:
    """Splits one connection's RPC frames or, with `is_http`, its WebSocket frames.

    TLS and plain HTTP responses are not parsed: each read counts as one inseparable reply.
    """

    def __init__(self, is_http: bool, first_request: bytes) -> None:
        self._buffer = bytearray()
        self._is_http = is_http
        self._is_upgraded = False
        self._is_opaque = first_request[:2] == bytes([_TLS_HANDSHAKE, 3])

    def split_segments(self, data: bytes) -> Iterator[Segment]:
        self._buffer += data
        while self._buffer and (segment := self._parse_segment()):
            del self._buffer[: len(segment.data)]
            yield segment

    def _parse_segment(self) -> Segment | None:
        if self._is_opaque:
            return Segment(bytes(self._buffer), is_reply=True, is_separable=False)
        if not self._is_http:
            return self._parse_rpc_frame()
        return self._parse_websocket_frame() if self._is_upgraded else self._parse_http_head()

    def _parse_rpc_frame(self) -> Segment | None:
        if len(self._buffer) < _RPC_HEADER.size:
            return None
        body_size, kind = _RPC_HEADER.unpack_from(self._buffer)
        is_reply = kind in (FrameKind.REPLY, FrameKind.REFUSAL)
        return self._take_segment(_RPC_HEADER.size + body_size, is_reply)

    def _parse_http_head(self) -> Segment | None:
        end = self._buffer.find(_HTTP_HEAD_END)
        if end < 0:
            return None
        self._is_upgraded = self._buffer.startswith(_HTTP_UPGRADE)
        self._is_opaque = not self._is_upgraded
        return self._take_segment(end + len(_HTTP_HEAD_END), is_reply=False)

    def _parse_websocket_frame(self) -> Segment | None:
        if len(self._buffer) < 2:
            return None
        # RFC 6455, section 5.2. A server does not mask its frames.
        body_size = self._buffer[1]
        header_size = {126: 4, 127: 10}.get(body_size, 2)
        if header_size > 2:
            body_size = int.from_bytes(self._buffer[2:header_size])
        is_reply = body_size > 1 and self._buffer.startswith(_GATEWAY_REPLY_TAGS, header_size + 1)
        return self._take_segment(header_size + body_size, is_reply)

    def _take_segment(self, size: int, is_reply: bool) -> Segment | None:
        return Segment(bytes(self._buffer[:size]), is_reply) if len(self._buffer) >= size else None
