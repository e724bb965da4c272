"""The gateway's TLS transport on uvloop, against blocking clients in threads."""

import asyncio
import contextlib
import os
import socket
import ssl
import threading
import tracemalloc
from functools import partial

import pytest
import uvloop

from rollex.cluster.config.credentials import Credential, load_certificate
from rollex.cluster.provisioning.certificates import generate_authority, issue_certificate
from rollex.gateway import tls
from rollex.gateway.handshake_threads import HandshakeThreads
from tests.support.waiting import wait_until

LARGE_BYTE_COUNT = 32 * 2**20


class EchoProtocol(asyncio.Protocol):
    def __init__(self):
        self.events = []

    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(data)

    def pause_writing(self):
        self.events.append("paused")

    def resume_writing(self):
        self.events.append("resumed")

    def connection_lost(self, exc):
        self.events.append("lost")


class EchoServer:
    def __init__(self, directory, has_threads):
        self.threads = HandshakeThreads() if has_threads else None
        generate_authority(directory)
        issue_certificate(directory, directory, ["127.0.0.1"])
        self.context = load_certificate(
            directory / Credential.CERTIFICATE, directory / Credential.KEY
        )
        self.client_context = ssl.create_default_context(
            cafile=directory / Credential.CA_CERTIFICATE
        )
        self.protocols = []
        self._stack = contextlib.ExitStack()

    def run_scenario(self, scenario):
        async def run_with_server():
            factory = partial(
                tls.TlsConnection, self.context, self._create_protocol, None, self.threads
            )
            server = await asyncio.get_running_loop().create_server(factory, "127.0.0.1", 0)
            self._address = server.sockets[0].getsockname()
            with contextlib.closing(server), self._stack:
                await scenario()
            await wait_until(lambda: all("lost" in protocol.events for protocol in self.protocols))

        uvloop.run(run_with_server())

    def connect_tcp(self):
        return self._stack.enter_context(socket.create_connection(self._address, timeout=30))

    async def start_handshake(self):
        client = await asyncio.to_thread(
            self.client_context.wrap_socket,
            self.connect_tcp(),
            server_hostname="127.0.0.1",
            suppress_ragged_eofs=False,
        )
        return self._stack.enter_context(client)

    async def connect_tls(self):
        client = await self.start_handshake()
        client.sendall(b"ping")
        assert await read_bytes(client, 4) == b"ping"
        return client, self.protocols[-1]

    def _create_protocol(self):
        self.protocols.append(EchoProtocol())
        return self.protocols[-1]


@pytest.fixture(params=[False, True], ids=["on_loop", "in_threads"])
def server(tmp_path, request):
    return EchoServer(tmp_path, request.param)


async def read_bytes(client, byte_count=-1):
    with client.makefile("rb") as stream:
        return await asyncio.to_thread(stream.read, byte_count)


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_data_of_any_size_is_intact(server, version):
    async def exchange_data():
        server.client_context.maximum_version = version
        client, _ = await server.connect_tls()
        for byte_count in (1, 16_362, 16_383, 16_384, 16_385, 32_768, 1_000_000):
            data = os.urandom(byte_count)
            await asyncio.to_thread(client.sendall, data)
            assert await read_bytes(client, byte_count) == data

    server.run_scenario(exchange_data)


def test_slow_reader_pauses_the_writer_and_close_follows_the_buffered_data(server):
    async def write_and_close():
        client, protocol = await server.connect_tls()
        protocol.transport.write(memoryview(bytes(LARGE_BYTE_COUNT)))
        assert protocol.events == ["paused"]
        assert protocol.transport.get_write_buffer_size() > 0
        protocol.transport.close()
        protocol.transport.write(b"ignored")
        assert len(await read_bytes(client)) == LARGE_BYTE_COUNT
        await wait_until(lambda: protocol.events == ["paused", "resumed", "lost"])

    server.run_scenario(write_and_close)


def test_close_notify_is_answered(server):
    async def close_client():
        client, protocol = await server.connect_tls()
        await asyncio.to_thread(client.unwrap)
        await wait_until(lambda: protocol.events == ["lost"])

    server.run_scenario(close_client)


def test_invalid_records_end_the_connection_without_a_log_entry(server, caplog):
    async def send_invalid_records():
        plain_client = server.connect_tcp()
        plain_client.sendall(b"GET / HTTP/1.1\r\n\r\n")
        await read_bytes(plain_client)
        assert not server.protocols
        client, protocol = await server.connect_tls()
        os.write(client.fileno(), b"\x17\x03\x03\x00\x20" + bytes(32))
        await wait_until(lambda: protocol.events == ["lost"])

    server.run_scenario(send_invalid_records)
    assert not caplog.records


def test_timeout_ends_a_stalled_handshake_or_close_but_no_open_connection(server, monkeypatch):
    async def stall_clients():
        _, protocol = await server.connect_tls()
        stalled_client = server.connect_tcp()
        stalled_client.sendall(b"\x16")
        assert await read_bytes(stalled_client) == b""
        assert not protocol.transport.is_closing()
        protocol.transport.write(bytes(LARGE_BYTE_COUNT))
        protocol.transport.close()
        await wait_until(lambda: "lost" in protocol.events)

    monkeypatch.setattr(tls, "TLS_TIMEOUT_S", 1.0)
    server.run_scenario(stall_clients)


def test_timeout_ends_a_half_closed_connection_with_unsent_data(server, monkeypatch):
    async def shut_down_client():
        client, protocol = await server.connect_tls()
        monkeypatch.setattr(tls, "TLS_TIMEOUT_S", 0.01)
        protocol.transport.write(bytes(LARGE_BYTE_COUNT))
        client.shutdown(socket.SHUT_WR)
        await wait_until(lambda: "lost" in protocol.events)

    server.run_scenario(shut_down_client)


@pytest.mark.parametrize("has_client_left", [False, True])
def test_event_loop_runs_during_a_handshake_step(tmp_path, monkeypatch, has_client_left):
    """The step that reads the client's Finished is blocked, and more data or an EOF follows."""
    server, run_step = EchoServer(tmp_path, has_threads=True), tls._run_handshake_step
    is_blocked, is_released = threading.Event(), threading.Event()

    def run_blocked_step(connection):
        state = run_step(connection)
        if state is tls._HandshakeState.FINISHED:
            is_blocked.set()
            assert is_released.wait(30)
        return state

    async def send_during_step():
        other_client, _ = await server.connect_tls()
        monkeypatch.setattr(tls, "_run_handshake_step", run_blocked_step)
        client = await server.start_handshake()
        await wait_until(is_blocked.is_set)
        data = os.urandom(40_000)
        client.shutdown(socket.SHUT_WR) if has_client_left else client.sendall(data)
        other_client.sendall(b"ping")
        assert await read_bytes(other_client, 4) == b"ping"
        if has_client_left:
            assert await read_bytes(client) == b""
        is_released.set()
        if has_client_left:
            await wait_until(lambda: not server.threads._step_count)
            assert len(server.protocols) == 1
        else:
            assert await read_bytes(client, len(data)) == data

    server.run_scenario(send_during_step)


def test_connection_has_no_read_buffer_of_its_own(server):
    async def measure_connections():
        await server.connect_tls()
        tracemalloc.start()
        try:
            for _ in range(20):
                await server.connect_tls()
            assert tracemalloc.get_traced_memory()[0] / 20 < 32 * 1024
        finally:
            tracemalloc.stop()

    server.run_scenario(measure_connections)
