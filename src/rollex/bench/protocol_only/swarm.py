"""The load that a worker's weights put on its gateway. No bytes pass between peers."""

import contextlib
import functools
import os

from rollex.bench.protocol_only.connection import DownloadConnection
from rollex.bench.protocol_only.session import ProtocolSession
from rollex.protocol import swarm
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Artifact, Manifest
from rollex.weights.format.index import decode_index
from rollex.weights.swarm.http_source import PATH_PREFIX


class SwarmClient:
    """Reports every link as open and useful, and downloads what the gateway grants."""

    def __init__(self, session: ProtocolSession, upload_bytes_per_s: float) -> None:
        self._session = session
        self._upload_bytes_per_s = upload_bytes_per_s
        self._token = ""
        self._link_ids: set[int] = set()
        self._encoded_index = b""
        self._delta: Artifact | None = None
        self._has_grant = False
        self._download: DownloadConnection | None = None

    def join_mesh(self, download_token: str) -> None:
        """Offer the port of the session's own socket, which refuses probes and peers."""
        is_first_join, self._token = not self._token, download_token
        if is_first_join:
            # Like a worker that has followed the run for some time, it has an open connection.
            self._send_request(f"{bytes(32).hex()}/access", swarm.Priority.BULK)
        assert self._session.connection is not None
        port = self._session.connection.get_local_port()
        self._session.send_message(swarm.PeerOffer(port, self._upload_bytes_per_s, os.urandom(32)))

    def leave_mesh(self) -> None:
        if self._download is not None:
            self._download.close()
        self._link_ids.clear()
        self._delta, self._download, self._has_grant = None, None, False

    def start_download(self, manifest: Manifest) -> None:
        for artifact in manifest.artifacts:
            if artifact.version == manifest.version and artifact.is_step_delta:
                self._delta = artifact
                self._session.send_message(swarm.GrantRequest(artifact.file.index_digest))

    def finish_download(self) -> None:
        if (delta := self._delta) is not None:
            link_ids = list(self._link_ids)[: swarm.MAX_SOURCE_COUNT]
            byte_counts = dict.fromkeys(link_ids, delta.file.size // max(1, len(link_ids)))
            self._session.send_message(swarm.FileReceived(delta.file.index_digest, byte_counts))
            self._delta = None

    def handle_notice(self, notice: swarm.SwarmNotice) -> None:
        match notice:
            case swarm.PushedIndex():
                self._encoded_index = _intern_bytes(notice.encoded_index)
            case swarm.DownloadGrant():
                self._use_grant(notice)
            case swarm.OpenLink(receiver_value=None):
                self._link_ids.add(notice.link_id)
                self._session.send_message(swarm.LinkChanged(notice.link_id, is_open=True))
            case swarm.CloseLink():
                self._link_ids.discard(notice.link_id)

    def _use_grant(self, grant: swarm.DownloadGrant) -> None:
        session, count = self._session, _count_chunks(self._encoded_index, grant.index_digest)
        if self._delta is None or not count:
            session.send_message(swarm.GrantEnded(grant.byte_count))
            return
        size = self._delta.file.size
        start = min(count * grant.offset // size, count - 1)
        stop = min(start + max(1, round(count * grant.byte_count / size)), count)
        self._has_grant = True
        self._send_request(f"{grant.index_digest.hex()}/chunks/{start}-{stop}", grant.priority)

    def _send_request(self, path: str, priority: swarm.Priority) -> None:
        session = self._session
        request = (
            f"GET {PATH_PREFIX}/{path} HTTP/1.1\r\nHost: gateway\r\n"
            f"Priority: u={priority.value}\r\nAuthorization: Bearer {self._token}\r\n\r\n"
        ).encode()
        if self._download is None or not self._download.send_request(request):
            context = session.group.ssl_context
            self._download = DownloadConnection(
                session.gateway_url, context, session.local_host, request, self._end_grant
            )

    def _end_grant(self) -> None:
        if self._has_grant:
            self._has_grant = False
            self._session.send_message(swarm.GrantEnded(0))
            if self._delta is not None:
                self._session.send_message(swarm.GrantRequest(self._delta.file.index_digest))


@functools.lru_cache(maxsize=4)
def _intern_bytes(data: bytes) -> bytes:
    return data


@functools.lru_cache(maxsize=4)
def _count_chunks(encoded_index: bytes, index_digest: bytes) -> int:
    """Return 0 if `encoded_index` is that of another file."""
    with contextlib.suppress(CorruptDataError):
        return decode_index(encoded_index, index_digest).chunk_count
    return 0
