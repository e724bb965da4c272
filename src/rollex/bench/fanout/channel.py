"""The control connection between the origin and one receiver."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Any

import aiohttp
import msgspec
from aiohttp import web


class Channel:
    """Sends messages in order without blocking the sender. A trial queues only a few."""

    def __init__(self, socket: web.WebSocketResponse | aiohttp.ClientWebSocketResponse) -> None:
        self._socket = socket
        self._frames: asyncio.Queue[bytes] = asyncio.Queue()

    def send_message(self, message: msgspec.Struct) -> None:
        self._frames.put_nowait(msgspec.msgpack.encode(message))

    async def exchange_messages(self, message_type: Any, handle: Callable[[Any], None]) -> None:
        """Pass each received message to `handle` until the connection closes."""
        decoder = msgspec.msgpack.Decoder(message_type)
        writer = asyncio.create_task(self._write_frames())
        try:
            while (frame := await self._socket.receive()).type is aiohttp.WSMsgType.BINARY:
                handle(decoder.decode(frame.data))
        finally:
            writer.cancel()

    async def _write_frames(self) -> None:
        with contextlib.suppress(ConnectionError):
            while True:
                await self._socket.send_bytes(await self._frames.get())
