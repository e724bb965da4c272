"""Connections without a key or a token are read only in their turn."""

import asyncio
import contextlib
from unittest import mock

import aiohttp
import msgspec
import pytest
from yarl import URL

from rollex.gateway import anonymous, isolation, listener, server, weights
from rollex.protocol.commands import AddBan
from rollex.protocol.messages import SESSION_PATH, Ping, Pong
from rollex.protocol.queries import GetRun
from rollex.weights.swarm.http_source import PATH_PREFIX
from rollex.weights.swarm.tokens import create_token
from tests.integration.gateway.test_limits import attach_worker, exchange_message
from tests.support.scenario import WAIT_TIMEOUT_S
from tests.support.volunteers import open_memory_cluster
from tests.support.waiting import wait_until

REQUEST_COUNT = 200
PING_COUNT = 80


@pytest.fixture
def turns(monkeypatch):
    """The gateway has spare CPU time only while this event is set."""
    event = asyncio.Event()
    event.set()

    async def wait_for_accept_budget(interval_s):
        await asyncio.sleep(0)
        await event.wait()
        return 1

    monkeypatch.setattr(listener, "_wait_for_accept_budget", wait_for_accept_budget)
    return event


@contextlib.asynccontextmanager
async def open_connection(cluster):
    url = URL(cluster.urls[0])
    reader, writer = await asyncio.open_connection(url.host, url.port)
    with contextlib.closing(writer):
        yield reader, writer


def encode_request(path, token=""):
    return f"GET {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {token}\r\n\r\n".encode()


async def read_responses(reader, count):
    for _ in range(count):
        await reader.readuntil(b"\r\n\r\n")


@pytest.mark.parametrize("path", ["/v1/address", "/unknown", f"{PATH_PREFIX}/{'0' * 64}/access"])
async def test_busy_gateway_serves_workers_and_downloads_before_anonymous_requests(
    turns, path, monkeypatch
):
    monkeypatch.setattr(weights, "verify_token", lambda *_: None)
    async with (
        open_memory_cluster() as cluster,
        aiohttp.ClientSession() as http,
        open_connection(cluster) as (anonymous_reader, anonymous_writer),
        open_connection(cluster) as (download_reader, download_writer),
    ):
        socket = await http.ws_connect(cluster.urls[0] + SESSION_PATH)
        await attach_worker(cluster, socket)
        token = create_token(bytes(32), 1, bytes(32))
        digest = (await cluster.ledger.query(GetRun())).run.description.problems.index_digest
        download = encode_request(f"{PATH_PREFIX}/{digest.hex()}/access", token)
        download_writer.write(download)
        anonymous_writer.write(encode_request(path))
        await read_responses(download_reader, 1)
        await read_responses(anonymous_reader, 1)

        turns.clear()
        anonymous_writer.write(encode_request(path) * REQUEST_COUNT)
        responses = asyncio.create_task(read_responses(anonymous_reader, REQUEST_COUNT))
        for _ in range(2 * REQUEST_COUNT):
            download_writer.write(download)
            await read_responses(download_reader, 1)
        for _ in range(2 * anonymous.FREE_READ_COUNT):
            await exchange_message(socket, Ping(), Pong)
        assert not responses.done()
        turns.set()
        await responses


@pytest.mark.parametrize("is_control_frame", [False, True])
@pytest.mark.parametrize("is_pipelined", [False, True])
async def test_busy_gateway_serves_workers_before_pings_that_precede_hello(
    turns, is_control_frame, is_pipelined
):
    """All pings fit in the message budget's burst, so only the queue can delay them."""
    padding, pongs = bytes(100), []

    async def send_ping(socket):
        if is_control_frame:
            await socket.ping(padding)
        else:
            await socket.send_bytes(msgspec.msgpack.encode(["ping", padding]))

    async def exchange_pings(socket):
        batch_size = PING_COUNT if is_pipelined else 1
        while len(pongs) < PING_COUNT:
            for _ in range(batch_size):
                await send_ping(socket)
            for _ in range(batch_size):
                pongs.append(await socket.receive())

    async with open_memory_cluster() as cluster, aiohttp.ClientSession() as http:
        worker_socket = await http.ws_connect(cluster.urls[0] + SESSION_PATH)
        await attach_worker(cluster, worker_socket)
        anonymous_socket = await http.ws_connect(cluster.urls[0] + SESSION_PATH, autoping=False)
        await anonymous_socket.receive()

        turns.clear()
        pings = asyncio.create_task(exchange_pings(anonymous_socket))
        # All ends share one event loop, so an unlimited ping is as fast as one of these.
        for _ in range(PING_COUNT + 10):
            await exchange_message(worker_socket, Ping(), Pong)
        free_count = anonymous.FREE_BYTES // len(padding)
        assert len(pongs) <= (free_count if is_pipelined else anonymous.FREE_READ_COUNT)
        turns.set()
        await pings
    expected_type = aiohttp.WSMsgType.PONG if is_control_frame else aiohttp.WSMsgType.BINARY
    assert {pong.type for pong in pongs} == {expected_type}


async def test_busy_gateway_answers_the_probes_of_another_gateway(turns, monkeypatch):
    monitors, run_monitor = [], isolation.IsolationMonitor.run

    async def record_monitor(monitor, on_isolation):
        monitors.append(monitor)
        await run_monitor(monitor, on_isolation)

    monkeypatch.setattr(isolation.IsolationMonitor, "run", record_monitor)
    monkeypatch.setattr(isolation.CallTracker, "get_answer_age_s", lambda _: 0.25)
    monkeypatch.setattr(isolation, "_PROBE_TIMEOUT_S", WAIT_TIMEOUT_S)
    async with open_memory_cluster(gateway_count=2) as cluster:
        await wait_until(lambda: len(monitors) == 2)
        await wait_until(lambda: monitors[0].probe_token == monitors[1].probe_token)
        url = cluster.urls[1] + isolation._LEDGER_PATH
        for _ in range(2 * anonymous.FREE_READ_COUNT):
            assert await monitors[0]._fetch_answer_age_s(url) == 0.25
            turns.clear()
        turns.set()


async def test_allowances_of_many_connections_cannot_be_spent_at_once():
    protocol, queue, shared = mock.Mock(), [], anonymous.AnonymousConnections()
    connections = [
        anonymous.AnonymousConnection(protocol, queue.append, shared, "") for _ in range(100)
    ]
    for connection in connections:
        connection.connection_made(mock.Mock())
        connection.data_received(bytes(anonymous.FREE_BYTES))
    assert (protocol.data_received.call_count, len(queue)) == (8, 92)


async def test_anonymous_connection_is_closed_at_its_byte_limit():
    async with open_memory_cluster() as cluster, open_connection(cluster) as (reader, writer):
        request, response_count = encode_request("/unknown"), 0
        with pytest.raises((ConnectionError, EOFError)):
            while response_count * len(request) <= anonymous.MAX_ANONYMOUS_BYTES:
                writer.write(request)
                await read_responses(reader, 1)
                response_count += 1
        assert response_count == anonymous.MAX_ANONYMOUS_BYTES // len(request)


async def test_only_anonymous_connections_have_the_short_idle_timeout(monkeypatch):
    monkeypatch.setattr(weights, "verify_token", lambda *_: None)
    async with open_memory_cluster() as cluster, aiohttp.ClientSession() as http:
        token = create_token(bytes(32), 1, bytes(32))
        download = encode_request(f"{PATH_PREFIX}/{'0' * 64}/access", token)
        socket = await http.ws_connect(cluster.urls[0] + SESSION_PATH)
        await socket.receive()
        async with (
            open_connection(cluster) as (download_reader, download_writer),
            open_connection(cluster) as (anonymous_reader, anonymous_writer),
        ):
            for writer in (download_writer, anonymous_writer):
                writer.write(encode_request("/unknown"))
            await read_responses(download_reader, 1)
            await read_responses(anonymous_reader, 1)

            monkeypatch.setattr(anonymous, "KEEPALIVE_TIMEOUT_S", 0.05)
            download_writer.write(download)
            await read_responses(download_reader, 1)
            anonymous_writer.write(encode_request("/unknown"))
            with contextlib.suppress(ConnectionResetError):
                await asyncio.wait_for(anonymous_reader.read(), WAIT_TIMEOUT_S)

            download_writer.write(download)
            assert b" 200 OK" in await download_reader.readuntil(b"\r\n\r\n")
            await exchange_message(socket, Ping(), Pong)


async def test_worker_keeps_only_its_newest_download_connections(monkeypatch):
    monkeypatch.setattr(weights, "verify_token", lambda *_: None)
    monkeypatch.setattr("rollex.gateway.download_connections.MAX_CONNECTIONS_PER_WORKER", 1)
    request = encode_request(f"{PATH_PREFIX}/{'0' * 64}/access", create_token(bytes(32), 1, b""))
    async with (
        open_memory_cluster() as cluster,
        open_connection(cluster) as (old_reader, old_writer),
        open_connection(cluster) as (new_reader, new_writer),
    ):
        for reader, writer in ((old_reader, old_writer), *[(new_reader, new_writer)] * 3):
            writer.write(request)
            await read_responses(reader, 1)
        assert await asyncio.wait_for(old_reader.read(), WAIT_TIMEOUT_S) == b""


async def test_ban_closes_the_download_connections_of_only_that_worker(monkeypatch):
    monkeypatch.setattr(server, "_IDLE_CHECK_INTERVAL_S", 0.01)
    async with open_memory_cluster() as cluster, contextlib.AsyncExitStack() as stack:
        requests = []
        for _ in range(2):
            volunteer = cluster.add_volunteer()
            await volunteer.wait_for_running()
            welcome = volunteer.events["connected"][-1][1]
            path = f"{PATH_PREFIX}/{'0' * 64}/access"
            requests.append(encode_request(path, welcome.download_token))
        other_request, banned_request = requests
        readers = []
        for request in (banned_request, banned_request, other_request):
            reader, writer = await stack.enter_async_context(open_connection(cluster))
            writer.write(request)
            assert b" 200 OK" in await reader.readuntil(b"\r\n\r\n")
            readers.append(reader)

        await cluster.ledger.submit(AddBan(welcome.worker_id, ""))
        for banned_reader in readers[:2]:
            assert await asyncio.wait_for(banned_reader.read(), WAIT_TIMEOUT_S) == b""
        writer.write(other_request)
        assert b" 200 OK" in await reader.readuntil(b"\r\n\r\n")


async def test_address_with_most_anonymous_connections_loses_its_oldest(monkeypatch):
    monkeypatch.setattr(anonymous, "MAX_ANONYMOUS_CONNECTIONS", 4)
    async with open_memory_cluster() as cluster, contextlib.AsyncExitStack() as stack:
        url, streams = URL(cluster.urls[0]), []
        for host in ["127.0.0.2", *["127.0.0.1"] * 8]:
            reader, writer = await asyncio.open_connection(url.host, url.port, local_addr=(host, 0))
            stack.callback(writer.close)
            writer.write(encode_request("/v1/address"))
            await reader.readuntil(host.encode())
            streams.append((reader, writer))

        async def is_served(reader, writer):
            writer.write(encode_request("/v1/address"))
            try:
                return bool(await reader.readuntil(b"200 OK"))
            except (ConnectionError, asyncio.IncompleteReadError):
                return False

        assert [await is_served(*each) for each in streams] == [True, *[False] * 5, *[True] * 3]


async def test_malformed_request_is_refused_without_a_log_entry(caplog):
    async with open_memory_cluster() as cluster, open_connection(cluster) as (reader, writer):
        writer.write(b"GET / HTTP/1.1\r\n" + bytes(range(1, 9)) + b"\r\n\r\n")
        assert b" 400 " in await reader.readline()
    assert not [record for record in caplog.records if record.exc_info]
