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
_FINAL_FRAME_BIT = 0x80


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
    if byte_count < 126:
        return struct.pack("!BB", first_byte, byte_count)
    if byte_count < 2**16:
        return struct.pack("!BBH", first_byte, 126, byte_count)
    return struct.pack("!BBQ", first_byte, 127, byte_count)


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
        self._framing_limit: ReadLimit | None = None
        # The headers and bodies of the frames that wait for the next flush.
        self._buffers: list[bytes] = []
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
            if frame.type is WSMsgType.PING:
                self.send_frame(bytes(frame.data), WSMsgType.PONG)
        if frame.type is WSMsgType.TEXT:
            raise RefusedError(Reason.MALFORMED, "messages are binary frames, not text")
        if frame.type is not WSMsgType.BINARY or self.is_closed:
            return None
        return _decode_frame(frame.data)

    async def dispatch_messages(self, handle_message: MessageHandler) -> bool:
        """Pass each message to `handle_message` until it returns True, or the connection closes.

        Return which. Binary frames within the budget wake no task (journal/gateway-cpu.md).
        """
        if self._transport is not None and not self._transport.is_closing():
            self._framing_limit = ReadLimit(self._transport, _MAX_UNCHARGED_BYTES)
        while self._transport is not None and not self._transport.is_closing():
            if await _Dispatcher(self, self._transport, handle_message).run():
                return True
            if (message := await self.receive_message()) is None:
                break
            if handle_message(message):
                return True
        return False

    def send_message(self, message: GatewayMessage) -> None:
        self.send_frame(_encoder.encode(message))

    def send_frame(self, data: bytes, frame_type: WSMsgType = WSMsgType.BINARY) -> None:
        if not self.is_closed:
            if not self._buffers:
                self._writer.schedule_flush(self)
            self._buffers += (encode_frame_header(frame_type, len(data)), data)

    def close(self) -> None:
        """Close the connection after the frames that are already queued."""
        if not self.is_closed:
            self.is_closed = True
            if not self._buffers:
                self._writer.schedule_flush(self)

    async def wait_closed(self) -> None:
        """Close, and return once the queued frames, such as a refusal, have been written."""
        self.close()
        await self._is_flushed

    def flush_frames(self) -> None:
        """Write the queued frames. After `close`, close the transport with no closing handshake."""
        data = b"".join(self._buffers)
        self._buffers.clear()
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
        if self.budget.is_exhausted:
            await self.budget.wait_for_refill()
        frame = await self.socket.receive()
        byte_count = len(frame.data) if frame.type is WSMsgType.BINARY else 0
        self.charge_frame(byte_count)
        return frame

    def charge_frame(self, byte_count: int) -> None:
        self.budget.spend_units(1 + byte_count / BYTES_PER_UNIT)
        self.last_received_at = self.budget.last_spent_at
        if self._framing_limit is not None:
            wire_bytes = byte_count + byte_count // 8 + _FRAME_OVERHEAD_BYTES
            self._framing_limit.extend(wire_bytes, _MAX_UNCHARGED_BYTES)


class _Dispatcher(ForwardingProtocol):
    """Handles binary frames as soon as aiohttp has parsed them, which still validates and buffers.

    aiohttp has no public way to take a frame without a task, so this uses its queue.
    """

    def __init__(
        self, channel: Channel, transport: asyncio.Transport, handle_message: MessageHandler
    ) -> None:
        super().__init__(transport.get_protocol())
        assert channel.socket._reader is not None
        self._channel, self._queue = channel, channel.socket._reader
        self._transport = transport
        self._handle_message = handle_message
        self._error: Exception | None = None
        self._result: asyncio.Future[bool] = asyncio.get_running_loop().create_future()

    async def run(self) -> bool:
        """Return True if the handler has, or False once `Channel.receive_message` must go on."""
        self._transport.set_protocol(self)
        try:
            self._handle_frames()
            is_done = await self._result
            if self._error is not None:
                raise self._error
            return is_done
        finally:
            # The error's traceback refers to this object, and so to the connection.
            self._error = None
            if not self._transport.is_closing():
                self._transport.set_protocol(self._protocol)

    def data_received(self, data: bytes) -> None:
        self._protocol.data_received(data)
        self._handle_frames()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        if not self._result.done():
            self._result.set_result(False)

    def _handle_frames(self) -> None:
        channel, queue, result = self._channel, self._queue, self._result
        frames = queue._buffer
        try:
            while frames and not result.done():
                is_binary = frames[0][0].type is WSMsgType.BINARY
                if not is_binary or channel.is_closed or channel.budget.is_exhausted:
                    result.set_result(False)
                    return
                try:
                    # With a buffered frame, the coroutine returns in its first step.
                    queue.read().send(None)
                except StopIteration as stop:
                    data = stop.value.data
                channel.charge_frame(len(data))
                if self._handle_message(_decode_frame(data)):
                    result.set_result(True)
        except Exception as error:
            self._error = error
            result.set_result(False)
        if queue.is_eof() and not result.done():
            result.set_result(False)


def _decode_frame(data: bytes) -> WorkerMessage:
    if len(data) > MAX_MESSAGE_BYTES:
        raise RefusedError(
            Reason.OVERSIZED, f"the message has {len(data)} bytes; the limit is {MAX_MESSAGE_BYTES}"
        )
    return decode_worker_message(data)
