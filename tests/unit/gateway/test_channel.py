"""The frames that a gateway's channel writes, as a WebSocket client parses them."""

import asyncio
import contextlib
import gc
import os
import time
import weakref
from socket import SHUT_WR, create_connection

import aiohttp
import msgspec
import pytest
from aiohttp import web

from rollex.gateway.channel import Channel, FrameWriter
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_BYTES_BEFORE_WELCOME
from rollex.protocol.messages import Demand
from rollex.transport.http import serve_http
from tests.support.waiting import wait_until

# Each boundary between two encodings of a frame's length.
FRAME_SIZES = [0, 1, 125, 126, 127, 65_535, 65_536]
UPGRADE_REQUEST = (
    b"GET / HTTP/1.1\r\nHost: gateway\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
    b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
)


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


@contextlib.asynccontextmanager
async def send_upgrade_request(handler, headers=b"", early_bytes=b""):
    """Yield the socket of a client that never reads."""
    app = web.Application()
    app.router.add_get("/", handler)
    async with serve_http(app, "127.0.0.1", 0) as port:
        with create_connection(("127.0.0.1", port)) as client:
            client.sendall(UPGRADE_REQUEST + headers + b"\r\n" + early_bytes)
            yield client


@pytest.mark.parametrize("is_closed_by_gateway", [False, True])
async def test_half_closed_connection_with_unsent_bytes_ends(is_closed_by_gateway):
    connections, ended_channels = [], []

    async def fill_buffers(request):
        channel = Channel(request, FrameWriter())
        await channel.accept_upgrade(request)
        while request.transport.get_write_buffer_size() < 2**19:
            channel.send_frame(bytes(2**16))
            channel.flush_frames()
        connections.append((channel, request.transport))
        try:
            await channel.receive_message()
        finally:
            ended_channels.append(channel)
        return channel.socket

    async with send_upgrade_request(fill_buffers) as client:
        await wait_until(lambda: connections)
        [(channel, transport)] = connections
        client.shutdown(SHUT_WR)
        await wait_until(transport.is_closing)
        assert not ended_channels
        channel.close() if is_closed_by_gateway else channel.send_frame(b"announcement")
        await wait_until(lambda: ended_channels, timeout_s=30)


@pytest.mark.parametrize("headers", [b"", b"Content-Length: 200000\r\n"])
async def test_bytes_sent_with_the_upgrade_request_count_against_the_read_limit(headers):
    transports = []

    async def wait_for_message(request):
        channel = Channel(request, FrameWriter())
        transports.append(request.transport)
        with contextlib.suppress(ConnectionError):
            await channel.accept_upgrade(request)
            await channel.receive_message()
        return web.Response()

    # A masked binary frame that announces 200,000 bytes.
    unfinished_frame = b"\x82\xff" + (200_000).to_bytes(8) + bytes(MAX_BYTES_BEFORE_WELCOME + 4)
    async with send_upgrade_request(wait_for_message, headers, unfinished_frame):
        await wait_until(lambda: transports and transports[0].is_closing(), timeout_s=30)


async def test_dispatch_keeps_the_order_across_pings_and_an_exhausted_budget():
    sample_ids, is_done = [], asyncio.Event()

    def handle_message(message):
        sample_ids.append(message.last_sample_id)
        return len(sample_ids) == 104

    async def dispatch(request):
        channel = Channel(request, FrameWriter())
        await channel.accept_upgrade(request)
        assert await channel.dispatch_messages(handle_message)
        is_done.set()
        return channel.socket

    started_at = time.monotonic()
    async with connect_to_handler(dispatch) as socket:
        for index in range(110):
            await socket.send_bytes(msgspec.msgpack.encode(Demand(None, 0, index)))
            if index % 10 == 0:
                await socket.ping()
        await is_done.wait()
    assert sample_ids == list(range(104))
    # With the pings, 115 frames exceed the burst of 100, at 20 a second.
    assert time.monotonic() - started_at > 0.6


async def test_dispatch_error_is_raised_and_leaves_no_reference_cycle():
    references, reasons = [], []

    async def dispatch(request):
        channel = Channel(request, FrameWriter())
        references.append(weakref.ref(channel.socket))
        await channel.accept_upgrade(request)
        try:
            await channel.dispatch_messages(lambda _: False)
        except RefusedError as error:
            reasons.append(error.reason)
        await channel.wait_closed()
        return channel.socket

    gc.disable()
    try:
        async with connect_to_handler(dispatch) as socket:
            await socket.send_bytes(b"\xc1")
            await socket.receive()
            await wait_until(lambda: references[0]() is None)
    finally:
        gc.enable()
    assert reasons == [Reason.MALFORMED]


@pytest.mark.parametrize("prefix", [b"", b"\x89\x80" + bytes(4)], ids=["first", "after_ping"])
async def test_endless_empty_fragments_close_the_connection(prefix):
    async def dispatch(request):
        channel = Channel(request, FrameWriter())
        await channel.accept_upgrade(request)
        channel.remove_read_limit()
        await channel.dispatch_messages(lambda _: False)
        return channel.socket

    async with connect_to_handler(dispatch) as socket:
        first_fragment, empty_fragment = b"\x02\x80" + bytes(4), b"\x00\x80" + bytes(4)
        socket._writer.transport.write(prefix + first_fragment + empty_fragment * 10**6)
        with contextlib.suppress(ConnectionError):
            async with asyncio.timeout(60):
                assert [
                    each async for each in socket if each.type is aiohttp.WSMsgType.BINARY
                ] == []
