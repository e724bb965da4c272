"""The sockets and the uplink with which a worker reaches its peers."""

import asyncio
import contextlib
import ipaddress
import logging
from ssl import SSLContext
from typing import Protocol

from rollex.protocol.errors import UnavailableError
from rollex.weights.parallel import Bytes
from rollex.weights.swarm.discovery import announce_listener, discover_listener
from rollex.weights.swarm.download_meter import DownloadMeter
from rollex.weights.swarm.pacing import Write
from rollex.weights.swarm.reflection import Reflection, ReflectionClient
from rollex.weights.swarm.sockets import (
    Address,
    ProtocolFactory,
    create_listener,
    dial_address,
    is_dialable,
)
from rollex.weights.swarm.uplink import Uplink

logger = logging.getLogger(__name__)

_PUNCH_RETRY_DELAY_S = 0.25


class UploadQuota(Protocol):
    def is_exhausted(self) -> bool: ...

    async def charge_bytes(self, byte_count: int) -> bool:
        """Return whether `byte_count` more bytes may be uploaded."""


class PeerNetwork:
    """`max_upload_bytes_per_s` is 0 if this machine only downloads, and infinite for no cap.

    It listens on `port` of `local_host`; by default on any free port of every address. `ssl`
    authenticates gateways. Unless it `trusts_addresses`, it dials only those that `is_dialable`.
    """

    def __init__(
        self,
        max_upload_bytes_per_s: float = 0.0,
        port: int = 0,
        local_host: str | None = None,
        *,
        ssl: SSLContext | bool = True,
        quota: UploadQuota | None = None,
        trusts_addresses: bool = False,
    ) -> None:
        self.is_sharing = max_upload_bytes_per_s > 0
        self.is_paused = False
        self.download_meter = DownloadMeter()
        self.uplink = Uplink(max_upload_bytes_per_s)
        self._port = self._forwarded_port = port
        self._local_host = local_host or ""
        self._ssl = ssl
        self._quota = quota
        self._trusts_addresses = trusts_addresses
        self._server: asyncio.Server | None = None
        self._reflection_client: ReflectionClient | None = None
        self._reflection: Reflection | None = None

    @property
    def upload_bytes_per_s(self) -> float:
        """The rate that peers can expect now, which may be 0."""
        is_exhausted = self._quota is not None and self._quota.is_exhausted()
        return 0.0 if self.is_paused or is_exhausted else self.uplink.controller.spare_bytes_per_s

    async def listen(self, create_protocol: ProtocolFactory) -> None:
        """Give each inbound connection a protocol until `close`, or raise `OSError`."""
        listener = create_listener(self._local_host, self._port)
        self._port = listener.getsockname()[1]
        loop = asyncio.get_running_loop()
        self._server = await loop.create_server(create_protocol, sock=listener)

    async def find_public_port(self, gateway_url: str) -> int:
        """Return the port that peers should dial."""
        if self._reflection_client is not None:
            await self._reflection_client.close()
        self._reflection = None
        self._reflection_client = ReflectionClient((self._local_host, self._port), self._ssl)
        try:
            self._reflection = await self._reflection_client.fetch_reflection(gateway_url)
        except UnavailableError as error:
            logger.info("assuming that the router preserves port %d: %s", self._port, error)
            return self._port
        return self._forwarded_port or self._reflection.public_address[1]

    async def connect(
        self, address: Address, is_punched: bool, create_protocol: ProtocolFactory
    ) -> None:
        """Try to open a connection, until cancelled. With `is_punched`, the peer dials too.

        A failure raises nothing, since the peer's own connection may reach the listener instead.
        """
        gateway_host = self._reflection.gateway_host if self._reflection else None
        if not (self._trusts_addresses or is_dialable(address[0], gateway_host)):
            logger.debug("not dialing the peer at %r, which is not a public address", address[0])
        elif is_punched:
            await asyncio.gather(
                self._punch_hole(address, create_protocol),
                self._connect_locally(address, create_protocol),
            )
        else:
            await dial_address(address, (self._local_host, 0), create_protocol)

    async def send_piece(self, write: Write, data: Bytes) -> None:
        """Pass `data` to `write` in parts, unless it exceeds the quota. Calls do not overlap."""
        if self._quota is None or await self._quota.charge_bytes(len(data)):
            await self.uplink.send_bytes(write, data)

    def reserve_uplink(self, byte_count: int) -> None:
        """Charge `byte_count` bytes of samples to the upload cap, ahead of uploads to peers."""
        self.uplink.reserve_bytes(byte_count)

    async def close(self) -> None:
        if self._server is not None:
            self._server.close()
        if self._reflection_client is not None:
            await self._reflection_client.close()

    async def _punch_hole(self, address: Address, create_protocol: ProtocolFactory) -> None:
        """TCP simultaneous open: each end's SYN opens its own router for that of the other."""
        while not await dial_address(address, (self._local_host, self._port), create_protocol):
            await asyncio.sleep(_PUNCH_RETRY_DELAY_S)

    async def _connect_locally(self, address: Address, create_protocol: ProtocolFactory) -> None:
        """Reach the peer on the local network, if both are behind the same router."""
        if self._reflection is None:
            return
        public_host, public_port = self._reflection.public_address
        local_address = ipaddress.ip_address(self._reflection.local_host)
        if address[0] != public_host or local_address.is_global or local_address.is_loopback:
            return
        with contextlib.suppress(OSError):
            if public_port > address[1]:
                await announce_listener((public_port, address[1]), self._port)
            else:
                peer_address = await discover_listener((address[1], public_port))
                await dial_address(peer_address, (self._local_host, 0), create_protocol)
