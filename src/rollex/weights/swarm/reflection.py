"""A gateway tells a worker to which public address the worker's router maps its peer port."""

import socket
from ssl import SSLContext
from typing import NamedTuple

import aiohttp
import msgspec
from aiohttp import web

from rollex.protocol.errors import UnavailableError
from rollex.protocol.swarm import PeerAddress
from rollex.transport.http import describe_connection_error
from rollex.weights.swarm.sockets import Address, create_dialer

REFLECTION_PATH = "/v1/address"
REFLECTION_TIMEOUT_S = 10.0
# The connection keeps the router's mapping alive until punched connections do.
_IDLE_CONNECTION_TIMEOUT_S = 45.0
_MAX_BODY_BYTES = 128


class Reflection(NamedTuple):
    """Only `public_address` is the gateway's report. The hosts are the socket's two ends."""

    public_address: Address
    local_host: str
    gateway_host: str


async def reflect_address(request: web.Request) -> web.Response:
    address = request.get_extra_info("peername", ())[:2]
    return web.json_response(address, headers={"Cache-Control": "no-store"})


class ReflectionClient:
    def __init__(self, local_address: Address, ssl: SSLContext | bool) -> None:
        self._local_address = local_address
        self._dialers: list[socket.socket] = []
        connector = aiohttp.TCPConnector(
            ssl=ssl,
            socket_factory=self._create_dialer,
            keepalive_timeout=_IDLE_CONNECTION_TIMEOUT_S,
        )
        timeout = aiohttp.ClientTimeout(total=REFLECTION_TIMEOUT_S)
        self._session = aiohttp.ClientSession(
            connector=connector, timeout=timeout, auto_decompress=False
        )

    async def fetch_reflection(self, gateway_url: str) -> Reflection:
        """Call this once. Every failure is an `UnavailableError`."""
        url, body = gateway_url + REFLECTION_PATH, b""
        try:
            async with self._session.get(url, allow_redirects=False) as response:
                response.raise_for_status()
                while part := await response.content.read(_MAX_BODY_BYTES - len(body)):
                    body += part
            # The attempts at the gateway's other addresses are closed by now.
            [dialer] = [dialer for dialer in self._dialers if dialer.fileno() >= 0]
            address = msgspec.json.decode(body, type=PeerAddress)
            return Reflection(address, dialer.getsockname()[0], dialer.getpeername()[0])
        except (aiohttp.ClientError, OSError, ValueError, msgspec.DecodeError) as error:
            raise UnavailableError(f"GET {url}: {describe_connection_error(error)}") from None

    async def close(self) -> None:
        await self._session.close()

    def _create_dialer(self, address_info: aiohttp.AddrInfoType) -> socket.socket:
        self._dialers.append(dialer := create_dialer(address_info[0]))
        dialer.bind(self._local_address)
        return dialer
