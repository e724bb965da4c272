"""The order and the rate in which a gateway accepts new connections."""

import asyncio
import contextlib
import math
import select
import socket
import sys
import threading
import time
from types import SimpleNamespace

import pytest
from aiohttp import web

from rollex.gateway import anonymous, handshake_threads, listener
from rollex.protocol.errors import RollexError
from tests.support.known_issues import mark_known_issue
from tests.support.waiting import wait_until


class RecordingServer:
    """`accepted_ports` lists the client port of each connection whose protocol has started."""

    def __init__(self, stack):
        self.accepted_ports = []
        self.run_handshake = None
        self._stack = stack
        self.socket = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=512))

    def create_protocol(self):
        server = self

        class RecordingProtocol(asyncio.Protocol):
            def connection_made(self, transport):
                server.accepted_ports.append(transport.get_extra_info("peername")[1])
                if server.run_handshake is None:
                    transport.close()
                self._transport = transport

            def data_received(self, data):
                server.run_handshake()
                self._transport.close()

        return RecordingProtocol()

    def connect_clients(self, count, data=b"client hello", source_host="127.0.0.1"):
        """Connect without yielding to the event loop, so that all are queued together."""
        clients = [self._stack.enter_context(socket.socket()) for _ in range(count)]
        for client in clients:
            client.bind((source_host, 0))
            client.connect(self.socket.getsockname())
            client.sendall(data)
        return clients


@pytest.fixture
async def server():
    with contextlib.ExitStack() as stack:
        recording = RecordingServer(stack)
        queue = listener.ConnectionQueue([recording.socket], recording.create_protocol)
        recording.queue, recording.threads = queue, queue.handshake_threads
        yield recording
        await queue.close()


def list_ports(clients):
    return [client.getsockname()[1] for client in clients]


def is_disconnected(client):
    return bool(select.select([client], [], [], 0)[0])


async def run_busy_loop(server, accept_count, iteration_s):
    """Return the number of event loop iterations until `accept_count` connections start."""
    iteration_count = 0
    while len(server.accepted_ports) < accept_count:
        time.sleep(iteration_s)
        await asyncio.sleep(0)
        iteration_count += 1
    return iteration_count


async def test_newest_connection_is_first_and_a_full_queue_drops_the_oldest(server, monkeypatch):
    monkeypatch.setattr(listener, "MAX_QUEUED_CONNECTIONS", 4)
    oldest, *others = server.connect_clients(5)
    await wait_until(lambda: len(server.accepted_ports) == 4)
    assert server.accepted_ports == list_ports(reversed(others))
    assert is_disconnected(oldest)


@pytest.mark.skipif(not hasattr(select, "POLLRDHUP"), reason="requires POLLRDHUP")
async def test_connection_whose_client_has_left_gets_no_handshake(server):
    waiting, departed = server.connect_clients(2)
    departed.close()
    await wait_until(lambda: server.accepted_ports)
    assert server.accepted_ports == list_ports([waiting])


async def test_loop_that_is_never_idle_accepts_one_connection_per_batch(server, monkeypatch):
    monkeypatch.setattr(listener, "MAX_ACCEPT_INTERVAL_S", 1.0)
    server.connect_clients(20)
    iteration_count = await run_busy_loop(server, 20, iteration_s=0.0002)
    assert 20 <= iteration_count / listener.ITERATIONS_PER_ACCEPT < 25


async def test_long_iterations_accept_several_connections_per_batch(server):
    server.connect_clients(20)
    iteration_count = await run_busy_loop(server, 20, listener.MAX_ACCEPT_INTERVAL_S)
    assert iteration_count / listener.ITERATIONS_PER_ACCEPT < 10


async def test_busy_server_starts_its_minimum_batch_at_once(server):
    server.queue.min_batch_size = 100
    server.connect_clients(100)
    iteration_count = await run_busy_loop(server, 100, iteration_s=0.0002)
    assert iteration_count / listener.ITERATIONS_PER_ACCEPT < 10


async def test_slow_handshakes_do_not_make_more_accepts_due(server, monkeypatch):
    """Each handshake lasts two intervals, so the batches would double up to their limit."""
    clock = SimpleNamespace(now=0.0)
    clock.monotonic = lambda: clock.now
    monkeypatch.setattr(listener, "time", clock)
    monkeypatch.setattr(anonymous, "time", clock)

    def run_handshake():
        clock.now += 2 * listener.MAX_ACCEPT_INTERVAL_S

    server.run_handshake = run_handshake
    server.connect_clients(60)
    iteration_count = await run_busy_loop(server, 60, iteration_s=0)
    assert iteration_count / listener.ITERATIONS_PER_ACCEPT > 50


async def test_connections_stay_in_the_queue_while_every_thread_is_busy(server):
    is_released = threading.Event()
    for _ in range(handshake_threads.THREAD_COUNT):
        server.threads.submit_step(lambda: is_released.wait(30), lambda _: None)
    clients = []
    for _ in range(3):
        clients += server.connect_clients(1)
        for _ in range(10 * listener.ITERATIONS_PER_ACCEPT):
            await asyncio.sleep(0.001)
    assert not server.accepted_ports
    is_released.set()
    await wait_until(lambda: len(server.accepted_ports) == 3)
    assert server.accepted_ports == list_ports(reversed(clients))


async def test_silent_connection_is_accepted_only_after_it_sends_data(server):
    [active] = server.connect_clients(1)
    silent, *_ = server.connect_clients(20, data=b"")
    await wait_until(lambda: server.accepted_ports)
    silent.sendall(b"client hello")
    await wait_until(lambda: len(server.accepted_ports) > 1)
    assert server.accepted_ports == list_ports([active, silent])


async def test_silent_connections_evict_only_each_other(server, monkeypatch):
    monkeypatch.setattr(listener, "MAX_QUEUED_CONNECTIONS", 4)
    # With one accept per batch, `active` is still queued when `silent` connects.
    monkeypatch.setattr(listener, "MAX_ACCEPT_INTERVAL_S", math.inf)
    active = server.connect_clients(4)
    await run_busy_loop(server, 1, iteration_s=0)
    silent = server.connect_clients(6, data=b"")
    await wait_until(lambda: len(server.accepted_ports) == 4)
    assert server.accepted_ports == list_ports(reversed(active))
    assert list(map(is_disconnected, silent)) == [True] * 2 + [False] * 4


async def test_silent_connection_times_out(server, monkeypatch):
    monkeypatch.setattr(listener, "SILENCE_TIMEOUT_S", 0.01)
    [silent] = server.connect_clients(1, data=b"")
    await wait_until(lambda: is_disconnected(silent))
    assert not server.accepted_ports


@pytest.mark.skipif(sys.platform != "linux", reason="requires a second loopback address")
async def test_address_with_many_connections_delays_another_by_one_accept(server):
    [single] = server.connect_clients(1)
    server.connect_clients(50, source_host="127.0.0.2")
    await wait_until(lambda: len(server.accepted_ports) == 51)
    assert single.getsockname()[1] in server.accepted_ports[:2]


@pytest.mark.skipif(sys.platform != "linux", reason="requires further loopback addresses")
@mark_known_issue("before its handshake, a connection has no identity but its address")
@pytest.mark.parametrize("address_count", [1, 50], ids=["shared address", "many addresses"])
async def test_flood_delays_a_worker_by_few_accepts(server, address_count):
    """The worker has the first address of the flood, which goes on after it has connected."""
    hosts = [f"127.0.0.{1 + index % address_count}" for index in range(50)]
    for host in hosts:
        server.connect_clients(1, source_host=host)
    (worker_port,) = list_ports(server.connect_clients(1))
    for host in hosts:
        server.connect_clients(1, source_host=host)
    await wait_until(lambda: worker_port in server.accepted_ports)
    assert server.accepted_ports.index(worker_port) < 10


async def test_port_in_use_is_reported(server):
    host, port = server.socket.getsockname()
    with pytest.raises(RollexError, match=f"cannot listen on {host}:{port}"):
        async with listener.serve_with_accept_queue(web.Application(), host, port):
            pass
