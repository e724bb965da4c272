"""A worker's part in the swarm: it downloads from peers and the operator at once, and uploads."""

import asyncio
import logging
import secrets
from collections.abc import Callable
from typing import NamedTuple

from rollex.protocol import swarm
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.manifests import Manifest
from rollex.protocol.swarm import SwarmNotice, SwarmRequest
from rollex.runtime import run_with_restarts
from rollex.weights.cache.download import Download
from rollex.weights.format.index import FileIndex, decode_index
from rollex.weights.swarm.downloader import Downloader
from rollex.weights.swarm.forwarder import Forwarder
from rollex.weights.swarm.grant_download import GrantDownload
from rollex.weights.swarm.http_source import HttpSource
from rollex.weights.swarm.links import LinkTable
from rollex.weights.swarm.network import PeerNetwork
from rollex.weights.swarm.pieces import Catalog, PieceFile
from rollex.weights.swarm.relay_speed import RelaySpeed
from rollex.weights.swarm.transfer import Transfer
from rollex.weights.swarm.transport import HttpTransport
from rollex.weights.swarm.uploader import Uploader

logger = logging.getLogger(__name__)

# One choice of pieces covers the messages of this long.
_FORWARDING_DELAY_S = 0.2
# The time of a smaller file is mostly round trips.
_MIN_TIMED_PIECE_COUNT = 16
_INTERRUPTED_DETAIL = "a new gateway connection interrupted the download"
_PAUSED_DETAIL = "the worker is paused"


class _Gateway(NamedTuple):
    url: str
    token: str
    send: Callable[[SwarmRequest], None]


class SwarmSource:
    """A `FileSource` for one file at a time. It serves the downloads that `get_download` finds.

    With no `network`, or behind a proxy, it uses only the gateway and its relays.
    """

    def __init__(
        self,
        transport: HttpTransport,
        network: PeerNetwork | None,
        get_download: Callable[[bytes], Download | None],
    ) -> None:
        self._transport = transport
        self._uses_peers = network is not None and not transport.has_proxy
        self.network = network if network is not None and self._uses_peers else PeerNetwork()
        self.network.download_meter = transport.meter
        self._get_download = get_download
        self._catalog = Catalog()
        self._links = LinkTable(self.network)
        self._downloader = Downloader(self._send_request)
        self._uploader = Uploader(
            self.network, self._catalog, self._get_served_file, self._schedule_forwarding
        )
        self._forwarder = Forwarder(
            self._catalog,
            self._uploader.make_offers,
            lambda: self._downloader.request_forwarded(self._forwarder.transfer),
        )
        self._gateway: _Gateway | None = None
        self._has_new_gateway = asyncio.Event()
        self._offer: swarm.PeerOffer | None = None
        self._pushed_index = b""
        self._index_timeout: asyncio.Timeout | None = None
        self._transfer: Transfer | None = None
        self._relay_speeds: dict[str, RelaySpeed] = {}
        self._is_grant_expected = False
        self._seconds_per_byte = 0.0
        self._forwarding_timer: asyncio.TimerHandle | None = None

    @property
    def current_download(self) -> Download | None:
        return None if self._transfer is None else self._transfer.file.download

    async def run(self) -> None:
        """Keep this worker in its gateway's mesh until cancelled."""
        if not self._uses_peers:
            return
        try:
            await self._links.listen()
        except OSError as error:
            logger.warning("not exchanging weights with peers: %s", error)
            return
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(run_with_restarts(self._uploader.run, "the upload to peers"))
                await run_with_restarts(self._join_each_mesh, "joining the mesh")
        finally:
            self.disconnect()
            self._links.close_links()
            await self.network.close()

    def connect(self, gateway_url: str, token: str, send: Callable[[SwarmRequest], None]) -> None:
        """Drop the links and streams of the last connection, with which they may have died."""
        self.disconnect()
        self._abort_transfer(UnavailableError(_INTERRUPTED_DETAIL))
        if self._index_timeout is not None and not self._index_timeout.expired():
            self._index_timeout.reschedule(0)
        self._links.close_links()
        self._transport.expire_connections()
        self._transport.add_gateway(gateway_url)
        self._gateway = _Gateway(gateway_url, token, send)
        self._has_new_gateway.set()

    def disconnect(self) -> None:
        """The links go on working until the next `connect`."""
        self._gateway = self._offer = None

    def set_paused(self, is_paused: bool) -> None:
        """A pause ends the current transfer. Its download keeps the chunks that have arrived."""
        self.network.is_paused = is_paused
        if is_paused:
            self._abort_transfer(UnavailableError(_PAUSED_DETAIL))

    def set_manifest(self, manifest: Manifest) -> None:
        previous = self._catalog.newest_delta
        self._catalog.set_manifest(manifest)
        self._forwarder.set_manifest(manifest)
        self._uploader.start_version()
        newest = self._catalog.newest_delta
        is_downloading = self._transfer or self._index_timeout
        if is_downloading and newest and newest != previous and self.network.upload_bytes_per_s:
            self._send_request(swarm.GrantRequest(newest.file.index_digest, is_forwarded=True))
        if self._transfer and self._transfer.index_digest not in self._catalog.artifacts:
            self._abort_transfer(_create_unlisted_error(self._transfer.index_digest))
        if self._offer and self._offer.upload_bytes_per_s != self.network.upload_bytes_per_s:
            self._send_offer(self._offer.port, self._offer.probe_key)

    def handle_notice(self, notice: SwarmNotice) -> None:
        match notice:
            case swarm.OpenLink():
                is_source = notice.receiver_value is not None
                self._links.open_link(notice, self._uploader if is_source else self._downloader)
            case swarm.CloseLink():
                for link in self._links.list_links():
                    if link.link_id == notice.link_id:
                        link.close()
            case swarm.ReceiverValues():
                for link in self._links.list_links():
                    link.receiver_value = notice.values.get(link.link_id, 0.0)
                    link.is_standby = link.link_id in notice.standby_link_ids
            case swarm.PushedIndex():
                self._pushed_index = notice.encoded_index
                if self.network.is_sharing:
                    self._forwarder.add_index(notice.encoded_index)
            case swarm.DownloadGrant():
                self._start_grant(notice)

    def make_offers(self) -> None:
        """Call this when `get_download` finds a file that was not downloaded."""
        self._uploader.make_offers()

    def get_gateway_source(self) -> HttpSource:
        if (gateway := self._gateway) is None:
            raise UnavailableError("no gateway is connected")
        return HttpSource(self._transport, gateway.url, lambda _: gateway.token)

    async def fetch_index(self, index_digest: bytes) -> FileIndex:
        if compute_digest(self._pushed_index) == index_digest:
            return decode_index(self._pushed_index, index_digest)
        try:
            async with asyncio.timeout(None) as self._index_timeout:
                return await self.get_gateway_source().fetch_index(index_digest)
        except TimeoutError:
            raise UnavailableError(_INTERRUPTED_DETAIL) from None
        finally:
            self._index_timeout = None

    async def complete_download(self, download: Download) -> None:
        if (artifact := self._catalog.artifacts.get(download.index_digest)) is None:
            raise _create_unlisted_error(download.index_digest)
        if (forwarded := self._forwarder.remove_file(download.index_digest)) is not None:
            await forwarded.copy_pieces(download)
        file = PieceFile(artifact, download)
        if file.present_mask == file.full_mask:
            return
        if self.network.is_paused:
            raise UnavailableError(_PAUSED_DETAIL)
        transfer = self._transfer = Transfer(
            file, self._uploader.make_offers, self._request_pieces, self._seconds_per_byte
        )
        self._is_grant_expected = False
        self._downloader.set_transfer(transfer)
        try:
            self._request_pieces()
            if error := await transfer.outcome:
                raise error
            byte_counts = self._downloader.get_byte_counts()
            self._send_request(swarm.FileReceived(download.index_digest, byte_counts))
        finally:
            self._downloader.announce_open_pieces()
            self._downloader.set_transfer(None)
            self._transfer = None
            if file.piece_count >= _MIN_TIMED_PIECE_COUNT:
                self._seconds_per_byte = transfer.seconds_per_byte
            await transfer.close()

    async def _join_each_mesh(self) -> None:
        while await self._has_new_gateway.wait():
            self._has_new_gateway.clear()
            await self._join_mesh()

    async def _join_mesh(self) -> None:
        if (gateway := self._gateway) is None:
            return
        port = await self.network.find_public_port(gateway.url)
        if gateway is self._gateway:
            probe = swarm.OpenLink(0, secrets.token_bytes(32), None, False, 0.0)
            self._links.open_link(probe, self._uploader)
            self._send_offer(port, probe.key)

    def _send_offer(self, port: int, probe_key: bytes) -> None:
        self._offer = swarm.PeerOffer(port, self.network.upload_bytes_per_s, probe_key)
        self._send_request(self._offer)

    def _send_request(self, request: SwarmRequest) -> None:
        if self._gateway is not None:
            self._gateway.send(request)

    def _schedule_forwarding(self) -> None:
        transfer, newest = self._transfer, self._catalog.newest_delta
        is_behind = transfer and newest and transfer.index_digest != newest.file.index_digest
        if is_behind and self._forwarding_timer is None:
            self._forwarding_timer = asyncio.get_running_loop().call_later(
                _FORWARDING_DELAY_S, self._choose_forwarded_pieces
            )

    def _choose_forwarded_pieces(self) -> None:
        transfer, self._forwarding_timer = self._transfer, None
        if transfer is not None and (
            artifact := self._catalog.artifacts.get(transfer.index_digest)
        ):
            self._forwarder.choose_pieces(
                self._uploader.list_requests(), artifact.version, self.network.upload_bytes_per_s
            )

    def _request_pieces(self) -> None:
        self._downloader.announce_open_pieces()
        self._request_grant()

    def _request_grant(self) -> None:
        if self._transfer is not None and self._transfer.open_mask and not self._is_grant_expected:
            self._is_grant_expected = True
            self._send_request(swarm.GrantRequest(self._transfer.index_digest))

    def _start_grant(self, grant: swarm.DownloadGrant) -> None:
        transfer, gateway = self._transfer, self._gateway
        self._is_grant_expected = False

        def end_grant(report: swarm.GrantEnded) -> None:
            if gateway is self._gateway:
                self._send_request(report)
                self._request_grant()

        if transfer is None or transfer.index_digest != grant.index_digest:
            transfer = self._forwarder.accept_grant(grant.index_digest)
        if gateway is None or transfer is None or not transfer.open_mask:
            end_grant(swarm.GrantEnded(grant.byte_count))
            return
        source = gateway_source = self.get_gateway_source()
        if grant.relay_url:
            source = HttpSource(self._transport, grant.relay_url, lambda _: grant.relay_token)
        relay_speed = self._relay_speeds.setdefault(grant.relay_url, RelaySpeed())
        download = GrantDownload(grant, transfer, source, gateway_source, relay_speed)
        tasks = [transfer.start_task(download.run()) for _ in range(download.stream_count)]
        streams = asyncio.gather(*tasks, return_exceptions=True)
        streams.add_done_callback(lambda _: end_grant(download.get_report()))

    def _abort_transfer(self, error: Exception) -> None:
        if self._transfer is not None:
            self._transfer.set_outcome(error)

    def _get_served_file(self, index_digest: bytes) -> PieceFile | None:
        if (artifact := self._catalog.artifacts.get(index_digest)) is None:
            return None
        if self._transfer is not None and self._transfer.index_digest == index_digest:
            return self._transfer.file
        if (download := self._get_download(index_digest)) is None:
            return self._forwarder.get_file(index_digest)
        return PieceFile(artifact, download)


def _create_unlisted_error(index_digest: bytes) -> RefusedError:
    return RefusedError(Reason.NOT_FOUND, f"the manifest no longer lists {index_digest.hex()}")
