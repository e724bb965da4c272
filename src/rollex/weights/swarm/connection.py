"""One TCP connection between peers, encrypted and authenticated with their link's key.

Each direction starts with a tag that names the key, and is then a libsodium secret stream of
length-prefixed messages under a key of its own.
"""

import asyncio
import struct
import time
from collections.abc import Callable
from typing import cast

import msgspec
from blake3 import blake3
from nacl import bindings as sodium
from nacl.exceptions import CryptoError

from rollex.protocol.errors import CorruptDataError
from rollex.protocol.swarm import MAX_PEER_DATA_BYTES, PeerMessage
from rollex.weights.swarm.download_meter import DownloadMeter

_TAG_BYTES = 16
_PREFIX_BYTES = _TAG_BYTES + sodium.crypto_secretstream_xchacha20poly1305_HEADERBYTES
_LENGTH = struct.Struct("<I")
_MAX_FRAME_BYTES = MAX_PEER_DATA_BYTES + 256
# What a stranger can make this process hold.
_MAX_BYTES_WITHOUT_KEY = 256
_MAX_UNSENT_BYTES = 64 * 1024 * 1024
# Small frames cost CPU time but little bandwidth, so their number per interval is limited.
_SMALL_FRAME_BYTES = 1024
_MAX_SMALL_FRAME_COUNT = 10_000
_FRAME_COUNT_INTERVAL_S = 30.0

_encoder = msgspec.msgpack.Encoder()
_decoder: msgspec.msgpack.Decoder[PeerMessage] = msgspec.msgpack.Decoder(PeerMessage)


def compute_tag(key: bytes) -> bytes:
    return blake3(b"rollex/link/tag", key=key).digest(_TAG_BYTES)


def _derive_key(key: bytes, is_from_source: bool) -> bytes:
    return blake3(b"rollex/link/%d" % is_from_source, key=key).digest()


class PeerConnection(asyncio.Protocol):
    """Closes on any invalid byte, and if `on_message` raises `CorruptDataError`.

    `on_start` must lead to `set_key`. It gets the peer's tag or, if `is_dialed`, an empty one.
    """

    def __init__(
        self, on_start: Callable[["PeerConnection", bytes], None], *, is_dialed: bool
    ) -> None:
        self.on_message: Callable[[PeerMessage], None] | None = None
        self.on_close: Callable[[], None] | None = None
        self.meter: DownloadMeter | None = None
        self._on_start: Callable[[PeerConnection, bytes], None] | None = on_start
        self._is_dialed = is_dialed
        self._is_closed = False
        self._transport: asyncio.Transport | None = None
        self._buffer = bytearray()
        self._small_frame_count = 0
        self._count_resets_at = 0.0
        self._read_key: bytes | None = None
        self._writer = sodium.crypto_secretstream_xchacha20poly1305_state()
        self._reader: sodium.crypto_secretstream_xchacha20poly1305_state | None = None

    @property
    def unsent_bytes(self) -> int:
        return 0 if self._transport is None else self._transport.get_write_buffer_size()

    def set_key(self, key: bytes, *, is_source: bool) -> None:
        write_key, self._read_key = _derive_key(key, is_source), _derive_key(key, not is_source)
        header = sodium.crypto_secretstream_xchacha20poly1305_init_push(self._writer, write_key)
        self._write_bytes(compute_tag(key) + header)
        asyncio.get_running_loop().call_soon(self.data_received, b"")

    def send_message(self, message: PeerMessage) -> None:
        plaintext = _encoder.encode(message)
        frame = sodium.crypto_secretstream_xchacha20poly1305_push(self._writer, plaintext)
        self._write_bytes(_LENGTH.pack(len(frame)) + frame)

    def close(self) -> None:
        self._is_closed = True
        if self._transport is not None:
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._is_closed:
            self.close()
        elif self._is_dialed:
            self._report_start(b"")

    def connection_lost(self, error: Exception | None) -> None:
        on_close, self._is_closed = self.on_close, True
        self._transport = self.on_message = self.on_close = self._on_start = None
        if on_close is not None:
            on_close()

    def data_received(self, data: bytes) -> None:
        self._buffer += data
        if self.meter and (delay_s := self.meter.record_bytes(len(data))) and self._transport:
            self._transport.pause_reading()
            asyncio.get_running_loop().call_later(delay_s, self._resume_reading)
        if self._read_key is not None:
            try:
                self._read_frames(self._read_key)
            except (CorruptDataError, CryptoError, msgspec.DecodeError, RecursionError):
                self.close()
        elif len(self._buffer) > _MAX_BYTES_WITHOUT_KEY:
            self.close()
        elif len(self._buffer) >= _TAG_BYTES:
            self._report_start(bytes(self._buffer[:_TAG_BYTES]))

    def _resume_reading(self) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.resume_reading()

    def _report_start(self, tag: bytes) -> None:
        on_start, self._on_start = self._on_start, None
        if on_start is not None:
            on_start(self, tag)

    def _write_bytes(self, data: bytes) -> None:
        if self._transport is None or self._transport.is_closing():
            return
        self._transport.write(data)
        if self.unsent_bytes > _MAX_UNSENT_BYTES:
            self.close()

    def _read_frames(self, key: bytes) -> None:
        buffer = self._buffer
        if self._reader is None:
            if len(buffer) < _PREFIX_BYTES:
                return
            self._reader = sodium.crypto_secretstream_xchacha20poly1305_state()
            header = bytes(buffer[_TAG_BYTES:_PREFIX_BYTES])
            sodium.crypto_secretstream_xchacha20poly1305_init_pull(self._reader, header, key)
            del buffer[:_PREFIX_BYTES]
        while len(buffer) >= _LENGTH.size and self.on_message is not None and not self._is_closed:
            end = _LENGTH.size + _LENGTH.unpack_from(buffer)[0]
            if end > _MAX_FRAME_BYTES:
                raise CorruptDataError(f"a frame has {end} bytes; the limit is {_MAX_FRAME_BYTES}")
            if len(buffer) < end:
                return
            if end < _SMALL_FRAME_BYTES:
                self._count_small_frame()
            frame = bytes(buffer[_LENGTH.size : end])
            del buffer[:end]
            plaintext, _ = sodium.crypto_secretstream_xchacha20poly1305_pull(self._reader, frame)
            self.on_message(_decoder.decode(plaintext))

    def _count_small_frame(self) -> None:
        if (now := time.monotonic()) > self._count_resets_at:
            self._small_frame_count, self._count_resets_at = 0, now + _FRAME_COUNT_INTERVAL_S
        self._small_frame_count += 1
        if self._small_frame_count > _MAX_SMALL_FRAME_COUNT:
            raise CorruptDataError(f"the peer sent over {_MAX_SMALL_FRAME_COUNT} small frames")
