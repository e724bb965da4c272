"""The frames that a gateway's channel writes, as a WebSocket client parses them."""

import os

import aiohttp
import pytest
from aiohttp import web

from rollex.gateway.channel import Channel, FrameWriter
from rollex.transport.http import serve_http

# Each boundary between two encodings of a frame's length.
FRAME_SIZES = [0, 1, 125, 126, 127, 65_535, 65_536]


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

    app = web.Application()
    app.router.add_get("/", send_frames)
    async with (
        serve_http(app, "127.0.0.1", 0) as port,
        aiohttp.ClientSession() as http,
        http.ws_connect(f"http://127.0.0.1:{port}/") as socket,
    ):
        assert [message.data async for message in socket] == frames
