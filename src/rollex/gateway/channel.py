"""One worker's WebSocket: rate-limited reads and writes that never block."""

import asyncio
import struct
import time
from collections.abc import Callable
from typing import Any, TypeAlias

import msgspec
from aiohttp import WSMessage, WSMsgType, web

from rollex.gateway.budgets import BYTES_PER_UNIT, MessageBudget
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_BYTES_BEFORE_WELCOME, MAX_MESSAGE_BYTES
from rollex.protocol.messages import GatewayMessage, WorkerMessage, decode_worker_message
from rollex.transport.forwarding import ForwardingProtocol
from rollex.transport.read_limit import ReadLimit

# A worker that leaves this much unread is disconnected.
_MAX_UNSENT_BYTES = 1024 * 1024
# Empty fragments never form a message, which the budget would charge. So a connection may send
# only this much beyond its messages, each with an eighth and an overhead for headers.
_MAX_UNCHARGED_BYTES = 4 * MAX_MESSAGE_BYTES
_FRAME_OVERHEAD_BYTES = 256
# After this, a closed connection's unsent bytes are dropped.
_CLOSE_TIMEOUT_S = 1.0
# Bounds the time for which one flush holds the event loop.
_MAX_CHANNELS_PER_FLUSH = 256

MessageHandler: TypeAlias = Callable[[WorkerMessage], bool]

_encoder = msgspec.msgpack.Encoder()
_CONTROL_FRAME_TYPES = (WSMsgType.PING, WSMsgType.PONG)
_BINARY = WSMsgType.BINARY
_FINAL_FRAME_BIT = 0x80
_SHORT_FRAME_LIMIT = 126


class FrameWriter:
    """Writes the frames that a channel queues in one loop iteration with one system call."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._channels: list[Channel] = []

    def schedule_flush(self, channel: "Channel") -> None:
        if not self._channels:
            self._loop.call_soon(self._flush_channels)
        self._channels.append(channel)

    def _flush_channels(self) -> None:
        channels = self._channels[:_MAX_CHANNELS_PER_FLUSH]
        del self._channels[:_MAX_CHANNELS_PER_FLUSH]
        if self._channels:
            self._loop.call_soon(self._flush_channels)
        for channel in channels:
            channel.flush_frames()


def encode_frame_header(frame_type: WSMsgType, byte_count: int) -> bytes:
    """Return the header of an unmasked, unfragmented frame (RFC 6455, section 5.2)."""
    first_byte = _FINAL_FRAME_BIT | frame_type
    if byte_count < _SHORT_FRAME_LIMIT:
        return struct.pack("!BB", first_byte, byte_count)
    if byte_count < 2**16:
        return struct.pack("!BBH", first_byte, 126, byte_count)
    return struct.pack("!BBQ", first_byte, 127, byte_count)


_SHORT_FRAME_HEADERS = [encode_frame_header(_BINARY, size) for size in range(_SHORT_FRAME_LIMIT)]


class _AcyclicWebSocket(web.WebSocketResponse):
    async def close(self, **options: Any) -> bool:
        """aiohttp stores a failed close's error, whose traceback refers to this connection."""
        was_open = await super().close(**options)
        if (error := self.exception()) is not None:
            error.__traceback__ = None
        return was_open


class Channel:
    def __init__(self, request: web.Request, writer: FrameWriter) -> None:
        # With `autoping`, control frames would escape the rate limit and fill the write buffer.
        self.socket = _AcyclicWebSocket(
            autoping=False, compress=False, max_msg_size=2 * MAX_MESSAGE_BYTES
        )
        self.last_received_at = time.monotonic()
        self.is_closed = False
        # Replaced by that of the worker's key once the ledger has admitted the key.
        self.budget = MessageBudget()
        self._transport = request.transport
        self._writer = writer
        self._read_limit: ReadLimit | None = None
        # The headers and bodies of the frames that wait for the next flush.
        self._buffers: list[bytes] = []
        self._is_flush_due = False
        self._is_flushed: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def accept_upgrade(self, request: web.Request) -> None:
        """Open the WebSocket, limited to `MAX_BYTES_BEFORE_WELCOME` until `remove_read_limit`."""
        # aiohttp has no public count of the bytes that it has buffered behind the request.
        buffered_bytes = len(getattr(request.protocol, "_message_tail", b""))
        if self._transport is None or self._transport.is_closing():
            raise ConnectionResetError("the client has closed the connection")
        if request.body_exists or buffered_bytes > MAX_BYTES_BEFORE_WELCOME:
            self._transport.abort()
            raise ConnectionAbortedError("the upgrade request has a body or too many early bytes")
        await self.socket.prepare(request)
        # aiohttp cannot change `max_msg_size` after `prepare`.
        if not self._transport.is_closing():
            self._read_limit = ReadLimit(self._transport, MAX_BYTES_BEFORE_WELCOME - buffered_bytes)

    def remove_read_limit(self) -> None:
        if self._read_limit is not None:
            self._read_limit.remove()
            self._read_limit = None

    async def receive_message(self) -> WorkerMessage | None:
        """Return the next message, or None once the connection is closed."""
        while (frame := await self._receive_frame()).type in _CONTROL_FRAME_TYPES:
            if self.is_closed:
                return None
            self._answer_control_frame(frame)
        return self._decode_data_frame(frame)

    async def dispatch_messages(self, handle_message: MessageHandler) -> bool:
        """Pass each message to `handle_message` until it returns True, or the connection closes.

        Return which. Binary frames within the budget wake no task (journal/gateway-cpu.md).
        """
        if self._transport is None or self._transport.is_closing():
            return False
        dispatcher = _Dispatcher(self, self._transport, handle_message)
        try:
            while not self._transport.is_closing():
                if await dispatcher.run():
                    return True
                frame = await self._receive_frame()
                byte_count = len(frame.data) if frame.type is _BINARY else 0
                dispatcher.uncharged_bytes -= _count_wire_bytes(byte_count)
                if frame.type in _CONTROL_FRAME_TYPES and not self.is_closed:
                    self._answer_control_frame(frame)
                elif (message := self._decode_data_frame(frame)) is None:
                    break
                elif handle_message(message):
                    return True
            return False
        finally:
            dispatcher.stop()

    def send_message(self, message: GatewayMessage) -> None:
        self.send_frame(_encoder.encode(message))

    def send_frame(self, data: bytes, frame_type: WSMsgType = _BINARY) -> None:
        if self.is_closed:
            return
        if frame_type is _BINARY and len(data) < _SHORT_FRAME_LIMIT:
            self._buffers += _SHORT_FRAME_HEADERS[len(data)], data
        else:
            self._buffers += encode_frame_header(frame_type, len(data)), data
        if not self._is_flush_due:
            self._is_flush_due = True
            self._writer.schedule_flush(self)

    def close(self) -> None:
        """Close the connection after the frames that are already queued."""
        if not self.is_closed:
            self.is_closed = True
            if not self._is_flush_due:
                self._is_flush_due = True
                self._writer.schedule_flush(self)

    async def wait_closed(self) -> None:
        """Close, and return once the queued frames, such as a refusal, have been written."""
        self.close()
        await self._is_flushed

    def flush_frames(self) -> None:
        """Write the queued frames. After `close`, close the transport with no closing handshake."""
        data = b"".join(self._buffers)
        self._buffers.clear()
        self._is_flush_due = False
        if self.is_closed and not self._is_flushed.done():
            self._is_flushed.set_result(None)
        transport = self._transport
        if transport is None:
            return
        # A transport that the client has half-closed stays open for as long as it has unsent bytes.
        if transport.is_closing() or transport.get_write_buffer_size() > _MAX_UNSENT_BYTES:
            self.close()
            transport.abort()
            return
        transport.write(data)
        if self.is_closed:
            transport.close()
            if transport.get_write_buffer_size():
                asyncio.get_running_loop().call_later(_CLOSE_TIMEOUT_S, transport.abort)

    async def _receive_frame(self) -> WSMessage:
        if self.budget.unit_count < 1:
            await self.budget.wait_for_refill()
        frame = await self.socket.receive()
        byte_count = len(frame.data) if frame.type is _BINARY else 0
        self.last_received_at = self.budget.spend_units(1 + byte_count / BYTES_PER_UNIT)
        return frame

    def _answer_control_frame(self, frame: WSMessage) -> None:
        if frame.type is WSMsgType.PING:
            self.send_frame(bytes(frame.data), WSMsgType.PONG)

    def _decode_data_frame(self, frame: WSMessage) -> WorkerMessage | None:
        if frame.type is WSMsgType.TEXT:
            raise RefusedError(Reason.MALFORMED, "messages are binary frames, not text")
        if frame.type is not _BINARY or self.is_closed:
            return None
        return _decode_frame(frame.data)


class _Dispatcher(ForwardingProtocol):
    """Handles binary frames as soon as aiohttp has parsed them, which still validates and buffers.

    aiohttp has no public way to take a frame without a task, so this uses its queue. It stays the
    transport's protocol until the connection is lost, and enforces `_MAX_UNCHARGED_BYTES`.
    """

    def __init__(
        self, channel: Channel, transport: asyncio.Transport, handle_message: MessageHandler
    ) -> None:
        super().__init__(transport.get_protocol())
        assert channel.socket._reader is not None
        self.uncharged_bytes = 0
        self._channel, self._queue = channel, channel.socket._reader
        self._transport = transport
        self._handle_message = handle_message
        self._error: Exception | None = None
        # None unless frames are being handled here.
        self._result: asyncio.Future[bool] | None = None
        transport.set_protocol(self)

    async def run(self) -> bool:
        """Return True if the handler has, or False once the channel must take the next frame."""
        result: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._result = result
        self.data_received(b"")
        is_done = await result
        if self._error is not None:
            raise self._error
        return is_done

    def stop(self) -> None:
        # The error's traceback refers to this object, and so to the connection.
        self._error = self._result = None

    def data_received(self, data: bytes) -> None:
        self.uncharged_bytes = max(self.uncharged_bytes, 0) + len(data)
        if self.uncharged_bytes > _MAX_UNCHARGED_BYTES:
            self._transport.abort()
            return
        self._protocol.data_received(data)
        channel, queue = self._channel, self._queue
        frames, budget = queue._buffer, channel.budget
        # The replies are written below, which saves an iteration of the event loop.
        was_flush_due, channel._is_flush_due = channel._is_flush_due, True
        try:
            while frames and self._result is not None:
                frame = frames[0][0]
                if frame.type is not _BINARY or channel.is_closed or budget.unit_count < 1:
                    self._finish(False)
                    break
                # With a buffered frame, the coroutine returns in its first step.
                next(queue.read().__await__(), None)
                channel.last_received_at = budget.spend_units(1 + len(frame.data) / BYTES_PER_UNIT)
                self.uncharged_bytes -= _count_wire_bytes(len(frame.data))
                if self._handle_message(_decode_frame(frame.data)):
                    self._finish(True)
        except Exception as error:
            self._error = error
            self._finish(False)
        if queue.is_eof():
            self._finish(False)
        if not was_flush_due:
            channel._is_flush_due = False
            if channel._buffers or channel.is_closed:
                channel.flush_frames()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._finish(False)

    def _finish(self, is_done: bool) -> None:
        result, self._result = self._result, None
        if result is not None and not result.done():
            result.set_result(is_done)


def _count_wire_bytes(byte_count: int) -> int:
    return byte_count + byte_count // 8 + _FRAME_OVERHEAD_BYTES


def _decode_frame(data: bytes) -> WorkerMessage:
    if len(data) > MAX_MESSAGE_BYTES:
        raise RefusedError(
            Reason.OVERSIZED, f"the message has {len(data)} bytes; the limit is {MAX_MESSAGE_BYTES}"
        )
    return decode_worker_message(data)
