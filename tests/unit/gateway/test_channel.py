"""The frames that a gateway's channel writes, as a WebSocket client parses them."""

import contextlib
import gc
import os
import weakref

import aiohttp
import pytest
from aiohttp import web

from rollex.gateway.channel import Channel, FrameWriter
from rollex.transport.http import serve_http
from tests.support.waiting import wait_until

# Each boundary between two encodings of a frame's length.
FRAME_SIZES = [0, 1, 125, 126, 127, 65_535, 65_536]


@contextlib.asynccontextmanager
async def connect_to_handler(handler):
    app = web.Application()
    app.router.add_get("/", handler)
    async with (
        serve_http(app, "127.0.0.1", 0) as port,
        aiohttp.ClientSession() as http,
        http.ws_connect(f"http://127.0.0.1:{port}/") as socket,
    ):
        yield socket


@pytest.mark.parametrize("is_flushed_before_close", [False, True])
async def test_queued_frames_arrive_in_order_before_the_close(is_flushed_before_close):
    frames = [os.urandom(size) for size in FRAME_SIZES]

    async def send_frames(request):
        channel = Channel(request, FrameWriter())
        await channel.accept_upgrade(request)
        for frame in frames:
            channel.send_frame(frame)
        if is_flushed_before_close:
            channel.flush_frames()
        await channel.wait_closed()
        channel.send_frame(b"after the close")
        return channel.socket

    async with connect_to_handler(send_frames) as socket:
        assert [message.data async for message in socket] == frames


@pytest.mark.parametrize("is_closed_by_client", [False, True])
async def test_closed_connection_leaves_no_reference_cycle(is_closed_by_client):
    references = []

    async def close_channel(request):
        channel = Channel(request, FrameWriter())
        references.append(weakref.ref(channel.socket))
        await channel.accept_upgrade(request)
        if is_closed_by_client:
            await channel.receive_message()
        await channel.wait_closed()
        return channel.socket

    gc.disable()
    try:
        async with connect_to_handler(close_channel) as socket:
            await (socket.close() if is_closed_by_client else socket.receive())
            await wait_until(lambda: references[0]() is None, timeout_s=5)
    finally:
        gc.enable()
