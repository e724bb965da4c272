"""The order and the rate in which a gateway admits new connections."""

import asyncio
import contextlib
import socket
import time

import pytest
from aiohttp import web

from rollex.gateway import listener
from rollex.protocol.errors import RollexError
from tests.support.waiting import wait_until


class RecordingServer:
    """`admitted_ports` lists the client port of each connection whose protocol has started."""

    def __init__(self, stack):
        self.admitted_ports = []
        self._stack = stack
        self.socket = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=512))

    def create_protocol(self):
        server = self

        class RecordingProtocol(asyncio.Protocol):
            def connection_made(self, transport):
                server.admitted_ports.append(transport.get_extra_info("peername")[1])
                transport.close()

        return RecordingProtocol()

    def connect_clients(self, count):
        """Connect without yielding to the event loop, so that all are queued together."""
        address = self.socket.getsockname()
        return [self._stack.enter_context(socket.create_connection(address)) for _ in range(count)]


@pytest.fixture
async def server():
    with contextlib.ExitStack() as stack:
        recording = RecordingServer(stack)
        queue = listener.ConnectionQueue([recording.socket], recording.create_protocol, None)
        yield recording
        await queue.close()


def list_ports(clients):
    return [client.getsockname()[1] for client in clients]


async def test_newest_connection_is_first_and_a_full_queue_drops_the_oldest(server, monkeypatch):
    monkeypatch.setattr(listener, "MAX_QUEUED_CONNECTIONS", 4)
    oldest, *others = server.connect_clients(5)
    await wait_until(lambda: len(server.admitted_ports) == 4)
    assert server.admitted_ports == list_ports(reversed(others))
    assert oldest.recv(1) == b""


@pytest.mark.skipif(not hasattr(listener.select, "POLLRDHUP"), reason="requires POLLRDHUP")
async def test_connection_whose_client_has_left_gets_no_handshake(server):
    waiting, departed = server.connect_clients(2)
    departed.sendall(b"client hello")
    departed.close()
    await wait_until(lambda: server.admitted_ports)
    assert server.admitted_ports == list_ports([waiting])


async def test_busy_event_loop_admits_at_the_minimum_rate_until_it_is_idle(server):
    server.connect_clients(100)
    started_at = time.monotonic()
    while len(server.admitted_ports) < 10:
        time.sleep(0.001)
        await asyncio.sleep(0)
    assert time.monotonic() - started_at > 5 * listener.MAX_ADMISSION_INTERVAL_S
    await wait_until(lambda: len(server.admitted_ports) == 100)


async def test_port_in_use_is_reported(server):
    host, port = server.socket.getsockname()
    with pytest.raises(RollexError, match=f"cannot listen on {host}:{port}"):
        async with listener.serve_with_admission(web.Application(), host, port):
            pass
