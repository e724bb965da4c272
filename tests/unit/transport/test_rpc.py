import asyncio
import contextlib
import os
import ssl
import sys
from collections.abc import AsyncIterator, Mapping
from dataclasses import replace
from pathlib import Path
from unittest import mock

import msgspec
import pytest
import uvloop

from rollex.cluster.config.credentials import Credential
from rollex.cluster.provisioning.certificates import generate_authority, issue_certificate
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.transport.addresses import parse_address
from rollex.transport.client import RpcClient
from rollex.transport.frames import WIRE_VERSION, FrameKind, encode_frame
from rollex.transport.security import Security
from rollex.transport.server import (
    MAX_CONCURRENT_LARGE_REPLIES,
    MAX_UNSENT_REPLY_BYTES,
    Handler,
    Request,
    RpcServer,
    ServerConnection,
)
from tests.support.stores import listen_silently
from tests.support.waiting import wait_until

SECURITY = Security(b"cluster", b"secret")


def echo_request(request: Request) -> None:
    request.reply(request.body)


@contextlib.asynccontextmanager
async def connect_pair(
    handlers: Mapping[int, Handler],
    server_security: Security = SECURITY,
    client_security: Security = SECURITY,
    **client_options: float,
) -> AsyncIterator[RpcClient]:
    with contextlib.closing(RpcServer(server_security, handlers)) as server:
        address = await server.listen("127.0.0.1:0")
        with contextlib.closing(RpcClient(address, client_security, **client_options)) as client:
            yield client


def freeze_loop_clock() -> contextlib.AbstractContextManager[object]:
    """`silence_timeout_s` also bounds the TCP connect, which a stall of this process can exceed."""
    loop = asyncio.get_running_loop()
    return mock.patch.object(loop, "time", return_value=loop.time())


def create_tls_security(directory: Path) -> Security:
    directory.mkdir()
    generate_authority(directory)
    issue_certificate(directory, directory, [])
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(directory / Credential.CERTIFICATE, directory / Credential.KEY)
    client_context = ssl.create_default_context(cafile=directory / Credential.CA_CERTIFICATE)
    return replace(SECURITY, server_context=server_context, client_context=client_context)


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_concurrent_calls_get_their_own_replies(tmp_path: Path, uses_tls: bool) -> None:
    security = create_tls_security(tmp_path / "keys") if uses_tls else SECURITY
    bodies = [os.urandom(size) for size in (0, 1, 70_000, 3_000_000, 5)]
    async with connect_pair({1: echo_request}, security, security) as client:
        assert await asyncio.gather(*[client.call(1, body) for body in bodies]) == bodies


@pytest.mark.parametrize("uses_tls", [False, True])
async def test_reserved_replies_bound_the_write_buffer(tmp_path: Path, uses_tls: bool) -> None:
    version = sys.version_info
    if not uses_tls and ((3, 12) <= version < (3, 12, 9) or (3, 13) <= version < (3, 13, 2)):
        pytest.skip("this asyncio's `writelines` never pauses a protocol; servers run on uvloop")
    security = create_tls_security(tmp_path / "keys") if uses_tls else SECURITY
    body, buffer_sizes = os.urandom(MAX_UNSENT_REPLY_BYTES // 4), []

    async def reply_when_writable(request: Request) -> None:
        async with request.connection.reserve_large_reply():
            await asyncio.sleep(0)
            buffer_sizes.append(request.connection.transport.get_write_buffer_size())
            request.reply(body)

    async with connect_pair({1: reply_when_writable}, security, security) as client:
        for _ in range(2):
            assert await asyncio.gather(*[client.call(1) for _ in range(64)]) == [body] * 64
    assert max(buffer_sizes) <= MAX_UNSENT_REPLY_BYTES + MAX_CONCURRENT_LARGE_REPLIES * len(body)


async def test_slow_call_blocks_no_other_and_outlasts_the_silence_timeout() -> None:
    async def reply_late(request: Request) -> None:
        await asyncio.sleep(1.5)
        request.reply(b"late")

    async with connect_pair({1: reply_late, 2: echo_request}, silence_timeout_s=0.75) as client:
        with freeze_loop_clock():
            slow_call = client.start_call(1)
            assert await client.call(2, b"early") == b"early"
        assert not slow_call.done()
        assert await slow_call == b"late"


async def test_messages_arrive_in_order() -> None:
    received: list[bytes] = []
    async with connect_pair({1: lambda request: received.append(bytes(request.body))}) as client:
        assert all(client.send_message(1, bytes([number])) for number in range(200))
        await wait_until(lambda: len(received) == 200)
    assert received == [bytes([number]) for number in range(200)]


@pytest.mark.parametrize(
    ("method", "reason"),
    [(1, Reason.STALE), (2, Reason.MALFORMED), (3, Reason.UNSUPPORTED_FORMAT)],
)
async def test_refusal_keeps_its_reason(method: int, reason: Reason) -> None:
    async def refuse_request(request: Request) -> None:
        raise RefusedError(Reason.STALE, "too old")

    handlers: dict[int, Handler] = {
        1: refuse_request,
        2: lambda request: msgspec.msgpack.decode(request.body),
    }
    async with connect_pair(handlers) as client:
        with pytest.raises(RefusedError) as caught:
            await client.call(method, b"\xc1")
        assert caught.value.reason == reason
        assert client.is_connected


async def test_handler_failure_is_indeterminate_and_the_client_reconnects() -> None:
    def fail_request(request: Request) -> None:
        raise ValueError("bug")

    async with connect_pair({1: fail_request, 2: echo_request}) as client:
        with pytest.raises(UnavailableError):
            await client.call(1)
        assert await client.call(2, b"x") == b"x"


async def test_disconnect_cancels_handlers_and_is_reported_to_both_ends() -> None:
    events: list[str] = []

    async def wait_forever(request: Request) -> None:
        events.append("started")
        try:
            await asyncio.Event().wait()
        finally:
            events.append("cancelled")

    server = RpcServer(SECURITY, {1: wait_forever}, on_disconnect=lambda _: events.append("server"))
    address = await server.listen("127.0.0.1:0")
    call = RpcClient(address, SECURITY, on_disconnect=lambda: events.append("client")).start_call(1)
    await wait_until(lambda: events)
    server.close()

    with pytest.raises(UnavailableError):
        await call
    await wait_until(lambda: sorted(events) == ["cancelled", "client", "server", "started"])


@pytest.mark.parametrize("security", [Security(b"other", b"secret"), Security(b"cluster", b"x")])
async def test_wrong_credentials_are_refused(security: Security) -> None:
    requests: list[Request] = []
    async with connect_pair({1: requests.append}, client_security=security) as client:
        with pytest.raises(RefusedError) as caught:
            await client.call(1)
    assert caught.value.reason == Reason.UNAUTHENTICATED
    assert requests == []


async def test_certificate_of_another_authority_is_refused(tmp_path: Path) -> None:
    securities = [create_tls_security(tmp_path / name) for name in ("server", "client")]
    async with connect_pair({1: echo_request}, *securities) as client:
        with pytest.raises(RefusedError, match="certificate"):
            await client.call(1)


@pytest.mark.parametrize(
    ("kind", "method", "expected_text"),
    [(FrameKind.REQUEST, 1, b"unauthenticated"), (FrameKind.HELLO, 99, b"wire version 99")],
)
async def test_server_refuses_a_bad_handshake(kind: int, method: int, expected_text: bytes) -> None:
    requests: list[Request] = []
    async with connect_pair({1: requests.append}) as client:
        reader, writer = await asyncio.open_connection(*parse_address(client.address))
        writer.writelines(encode_frame(kind, method, 0, [bytes(16)]))
        assert expected_text in await reader.read()
        writer.close()
    assert requests == []


async def test_client_sends_nothing_to_a_server_without_the_secret() -> None:
    received: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()

    async def answer_handshake(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.writelines(encode_frame(FrameKind.HELLO, WIRE_VERSION, 0, [bytes(16)]))
        writer.writelines(
            encode_frame(
                FrameKind.PROOF, 0, 0, [msgspec.msgpack.encode(("operator", "", [bytes(32)]))]
            )
        )
        received.set_result(await reader.read())
        writer.close()

    async with await asyncio.start_server(answer_handshake, "127.0.0.1", 0) as server:
        client = RpcClient(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", SECURITY)
        with pytest.raises(RefusedError, match="secret differs"):
            await client.call(1, b"private request")
        assert b"private request" not in await received


async def test_silent_server_fails_calls_and_holds_bounded_memory() -> None:
    with listen_silently() as address:
        client = RpcClient(address, SECURITY, silence_timeout_s=0.2, max_backlog_bytes=1000)
        client._watch_connection = watch_connection = mock.Mock(wraps=client._watch_connection)
        call = client.start_call(1, bytes(2000))
        assert not client.send_message(1, b"dropped")
        with freeze_loop_clock():
            while not (call.done() or watch_connection.called):
                await asyncio.sleep(0)
        with pytest.raises(UnavailableError, match="silent"):
            await call
        assert client.backlog_bytes == 0


async def test_call_timeout_leaves_the_connection_usable() -> None:
    async with connect_pair({1: lambda request: None, 2: echo_request}) as client:
        with pytest.raises(UnavailableError, match="no reply within"):
            await client.call(1, timeout_s=0.05)
        assert await client.call(2, b"x") == b"x"


async def test_client_drops_a_server_that_has_only_a_retired_secret():
    own_secrets = [b"new", b"secret"]
    security = replace(SECURITY, secret=lambda _role, _host: own_secrets)
    async with connect_pair({0: echo_request}, SECURITY, security) as client:
        assert await client.call(0, b"private") == b"private"
        own_secrets.pop()
        await wait_until(lambda: not client.is_connected, timeout_s=30)
        with pytest.raises(RefusedError, match=Reason.UNAUTHENTICATED):
            await client.call(0, b"private")


@pytest.mark.parametrize("run_coroutine", [asyncio.run, uvloop.run])
def test_closed_server_drops_a_connection_that_was_in_its_tls_handshake(tmp_path, run_coroutine):
    security = create_tls_security(tmp_path / "keys")

    async def complete_handshake_after_close() -> None:
        server = RpcServer(security, {0: echo_request})
        address = await server.listen("127.0.0.1:0")
        reader, writer = await asyncio.open_connection(*parse_address(address))
        # Connections are accepted in order, so after this call the first one is accepted too.
        with contextlib.closing(RpcClient(address, security)) as client:
            await client.call(0)
        server.close()
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            await writer.start_tls(security.client_context, server_hostname="127.0.0.1")
            assert await reader.read(1) == b""
        await wait_until(lambda: not server.connections)

    run_coroutine(complete_handshake_after_close())


async def test_partial_frame_is_reported_only_without_a_recent_answer(monkeypatch) -> None:
    clock, kinds, write_frame = mock.Mock(), [], ServerConnection.write_frame

    def record_kind(connection, kind, *arguments, **options):
        kinds.append(kind)
        write_frame(connection, kind, *arguments, **options)

    monkeypatch.setattr("rollex.transport.server.time", clock)
    monkeypatch.setattr(ServerConnection, "write_frame", record_kind)
    async with connect_pair({1: echo_request}) as client:
        for now_s, body_size, expected_count in ((0, 1, 0), (0.05, 10**6, 0), (1, 10**6, 1)):
            clock.monotonic.return_value = now_s
            await client.call(1, bytes(body_size))
            assert kinds.count(FrameKind.PROGRESS) == expected_count
