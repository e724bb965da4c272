"""A wildcard host accepts IPv4 and IPv6 connections on one port, in each kind of server."""

import asyncio
import contextlib
import errno
import socket

import pytest
from aiohttp import web

from rollex.gateway.listener import serve_with_accept_queue
from rollex.protocol.errors import RollexError
from rollex.transport.addresses import format_address, parse_address
from rollex.transport.http import serve_http
from rollex.transport.listeners import create_listeners
from rollex.transport.security import Security
from rollex.transport.server import RpcServer


def has_ipv6_loopback():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return False
    return True


@contextlib.asynccontextmanager
async def serve_rpc(_app, host, port):
    server = RpcServer(Security(bytes(16), bytes(32)), {})
    try:
        yield parse_address(await server.listen(format_address(host, port)))[1]
    finally:
        server.close()


@pytest.mark.skipif(not has_ipv6_loopback(), reason="this machine has no IPv6")
@pytest.mark.parametrize("host", ["0.0.0.0", "::"])
@pytest.mark.parametrize("serve", [serve_http, serve_with_accept_queue, serve_rpc])
async def test_wildcard_serves_both_families(serve, host):
    async with serve(web.Application(), host, 0) as port:
        for client_host in ("127.0.0.1", "::1"):
            reader, writer = await asyncio.open_connection(client_host, port)
            writer.write(b"GET / HTTP/1.0\r\n\r\n" + bytes(256))
            # Returns only once the server has accepted the connection and closed it.
            with contextlib.suppress(ConnectionResetError):
                await reader.read()
            writer.close()


def test_machine_without_ipv6_listens_on_ipv4(monkeypatch):
    create_server = socket.create_server

    def create_ipv4_server(address, *, family, **options):
        if family == socket.AF_INET6:
            raise OSError(errno.EAFNOSUPPORT, "Address family not supported")
        return create_server(address, family=family, **options)

    monkeypatch.setattr(socket, "create_server", create_ipv4_server)
    [listener] = create_listeners("::", 0, 1)
    with listener:
        assert listener.family == socket.AF_INET
    with pytest.raises(RollexError, match=r"cannot listen on \[::1\]:0"):
        create_listeners("::1", 0, 1)


def test_port_in_use_in_one_family_is_an_error():
    with (
        socket.create_server(("127.0.0.1", 0)) as other,
        pytest.raises(RollexError, match="cannot listen"),
    ):
        create_listeners("::", other.getsockname()[1], 1)
