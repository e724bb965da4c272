"""The frames that a gateway's channel and a worker's link write, as aiohttp parses them."""

import os

import aiohttp
import pytest
from aiohttp import web

from rollex.gateway.channel import Channel, FrameWriter
from rollex.protocol.messages import SESSION_PATH
from rollex.transport.http import serve_http
from rollex.worker.link import WebSocketLink

# Each boundary between two encodings of a frame's length.
FRAME_SIZES = [0, 1, 125, 126, 127, 65_535, 65_536]


@pytest.mark.parametrize("is_flushed_before_close", [False, True])
async def test_queued_frames_arrive_in_order_before_the_close(is_flushed_before_close):
    frames = [os.urandom(size) for size in FRAME_SIZES]

    async def send_frames(request):
        channel = Channel(request, FrameWriter())
        await channel.socket.prepare(request)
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


async def test_masked_frames_of_one_write_arrive_in_order():
    frames = [os.urandom(size) for size in FRAME_SIZES]

    async def echo_frames(request):
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for message in socket:
            await socket.send_bytes(message.data)
        return socket

    app = web.Application()
    app.router.add_get(SESSION_PATH, echo_frames)
    async with serve_http(app, "127.0.0.1", 0) as port:
        link = WebSocketLink()
        connection = await link.connect(f"http://127.0.0.1:{port}")
        for frame in frames:
            connection.send(frame)
        assert [await connection.receive() for _ in frames] == frames
        await connection.close()
        await link.close()
