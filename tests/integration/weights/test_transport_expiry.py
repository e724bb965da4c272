"""Expiring the connections of an `HttpTransport` ends the downloads that use them."""

import asyncio

import pytest

from rollex.protocol.errors import UnavailableError
from rollex.protocol.swarm import Priority
from rollex.weights.swarm.transport import HttpTransport


async def test_download_on_an_expired_connection_fails():
    async def send_partial_body(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nx")
        await reader.read()
        writer.close()

    transport = HttpTransport()
    async with await asyncio.start_server(send_partial_body, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
        first, second = (transport.stream_body(url, "", next(iter(Priority))) for _ in range(2))
        try:
            assert await anext(first) == b"x"
            pending_read = asyncio.ensure_future(anext(first))
            await asyncio.sleep(0)
            transport.expire_connections()
            assert await anext(second) == b"x"
            with pytest.raises(UnavailableError):
                await asyncio.wait_for(pending_read, 10)
        finally:
            await second.aclose()
            await transport.close()
