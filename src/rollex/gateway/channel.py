"""One worker's WebSocket: rate-limited reads and writes that never block."""

import asyncio
import contextlib
import time

import msgspec
from aiohttp import WSMessage, WSMsgType, web

from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_MESSAGE_BYTES
from rollex.protocol.messages import GatewayMessage, WorkerMessage, decode_worker_message
from rollex.transport.batcher import Batcher

# Each frame costs one credit. Leases earn more, so only unproductive traffic is slowed.
_CREDITS_PER_SECOND = 20.0
_MAX_IDLE_CREDITS = 100.0
_MAX_CREDITS = 10_000.0
# A worker that leaves this much unread is disconnected.
_MAX_UNSENT_BYTES = 1024 * 1024
_MAX_FRAMES_PER_FLUSH = 256

_encoder = msgspec.msgpack.Encoder()
_Frame = tuple["Channel", WSMsgType, bytes]
_CONTROL_FRAME_TYPES = (WSMsgType.PING, WSMsgType.PONG)


def create_frame_writer() -> Batcher[_Frame]:
    """Return the queue that all of a process's channels write through. The caller runs it."""
    return Batcher(_write_frames, _MAX_FRAMES_PER_FLUSH, interval_s=0)


async def _write_frames(frames: list[_Frame]) -> None:
    for channel, frame_type, data in frames:
        await channel.write_frame(frame_type, data)


class Channel:
    def __init__(self, request: web.Request, writer: Batcher[_Frame]) -> None:
        # `writer_limit` is never reached, so a write never waits for one slow reader. With
        # `autoping`, control frames would escape the rate limit and fill the write buffer.
        self.socket = web.WebSocketResponse(
            autoping=False, compress=False, max_msg_size=2 * MAX_MESSAGE_BYTES, writer_limit=2**62
        )
        self.last_received_at = time.monotonic()
        self.is_closed = False
        self.offers_weights = False
        self._transport = request.transport
        self._writer = writer
        self._is_flushed: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._credits = _MAX_IDLE_CREDITS

    async def receive_message(self) -> WorkerMessage | None:
        """Return the next message, or None once the connection is closed."""
        while (frame := await self._receive_frame()).type in _CONTROL_FRAME_TYPES:
            if self.is_closed:
                return None
            if frame.type is WSMsgType.PING:
                self._writer.add_item((self, WSMsgType.PONG, bytes(frame.data)))
        if frame.type is WSMsgType.TEXT:
            raise RefusedError(Reason.MALFORMED, "messages are binary frames, not text")
        if frame.type is not WSMsgType.BINARY or self.is_closed:
            return None
        if len(frame.data) > MAX_MESSAGE_BYTES:
            raise RefusedError(
                Reason.OVERSIZED,
                f"the message has {len(frame.data)} bytes; the limit is {MAX_MESSAGE_BYTES}",
            )
        return decode_worker_message(frame.data)

    def add_credits(self, count: int) -> None:
        self._credits = min(self._credits + count, _MAX_CREDITS)

    def send_message(self, message: GatewayMessage) -> None:
        self.send_frame(_encoder.encode(message))

    def send_frame(self, data: bytes) -> None:
        if not self.is_closed:
            self._writer.add_item((self, WSMsgType.BINARY, data))

    def close(self) -> None:
        """Close the connection after the frames that are already queued."""
        if not self.is_closed:
            self.is_closed = True
            self._writer.add_item((self, WSMsgType.CLOSE, b""))

    async def wait_closed(self) -> None:
        """Close, and return once the queued frames, such as a refusal, have been written."""
        self.close()
        await self._is_flushed

    async def write_frame(self, frame_type: WSMsgType, data: bytes) -> None:
        """Write one queued frame. CLOSE closes the transport, with no closing handshake."""
        is_close = frame_type is WSMsgType.CLOSE
        if is_close and not self._is_flushed.done():
            self._is_flushed.set_result(None)
        transport = self._transport
        if transport is None or transport.is_closing():
            return
        if transport.get_write_buffer_size() > (0 if is_close else _MAX_UNSENT_BYTES):
            transport.abort()
        elif is_close:
            transport.close()
        else:
            with contextlib.suppress(ConnectionError):
                await self.socket.send_frame(data, frame_type)

    async def _receive_frame(self) -> WSMessage:
        if self._credits < 1:
            await asyncio.sleep(1 / _CREDITS_PER_SECOND)
        frame = await self.socket.receive()
        now = time.monotonic()
        if self._credits < _MAX_IDLE_CREDITS:
            earned = (now - self.last_received_at) * _CREDITS_PER_SECOND
            self._credits = min(max(self._credits, 0) + earned, _MAX_IDLE_CREDITS)
        self._credits -= 1
        self.last_received_at = now
        return frame
