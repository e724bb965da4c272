"""The chunk server and the swarm tracker of one gateway process, which share its egress."""

import secrets

from aiohttp import web
from msgspec import Struct

from rollex.gateway.siblings import SiblingSource
from rollex.protocol.cells import get_worker_cell_index
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Manifest
from rollex.protocol.records import RunDescription
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.cache.sources import BlobSource, GetBlobs
from rollex.weights.swarm.grants import Root
from rollex.weights.swarm.pacing import Pacer
from rollex.weights.swarm.prober import Prober
from rollex.weights.swarm.reflection import REFLECTION_PATH, reflect_address
from rollex.weights.swarm.server import MAX_STREAMS_PER_PROCESS, ChunkServer
from rollex.weights.swarm.tokens import ALL_FILES, create_token, parse_worker_id, verify_token
from rollex.weights.swarm.tracker import Tracker

# A gateway without an egress cap grants at least this: 1 Gbit/s.
ASSUMED_EGRESS_BYTES_PER_S = 125e6


class Relay(Struct, frozen=True):
    """A cache in front of the gateways, and the part of its egress that this process grants."""

    url: str
    bytes_per_s: float


class WeightServiceOptions(Struct, frozen=True, kw_only=True):
    """Limits of one gateway process."""

    egress_bytes_per_s: float | None = None
    relays: tuple[Relay, ...] = ()
    cache_bytes: int = 256 * 1024 * 1024
    # Lets workers on loopback and private addresses serve. Off, because such an address means
    # another machine to each volunteer; turn it on if the whole fleet shares one network.
    # See journal/weight-distribution.md.
    allow_private_peers: bool = False
    cell_index: int = 0
    # The processes with the same name read each step delta from the ledger once.
    sibling_socket_name: str | None = None


class WeightService:
    def __init__(self, get_blobs: GetBlobs, options: WeightServiceOptions) -> None:
        source = BlobSource(get_blobs)
        name = options.sibling_socket_name
        self._siblings = None if name is None else SiblingSource(source, name)
        self._cache = ChunkCache(self._siblings or source, options.cache_bytes)
        if self._siblings is not None:
            self._siblings.cache = self._cache
        self._pacer = Pacer(options.egress_bytes_per_s)
        roots = [Root("", options.egress_bytes_per_s or ASSUMED_EGRESS_BYTES_PER_S)]
        roots += [Root(relay.url, relay.bytes_per_s) for relay in options.relays]
        self.tracker = Tracker(self._cache, roots, Prober(options.allow_private_peers))
        self._cell_index = options.cell_index
        self.banned_worker_ids: set[int] = set()
        self.set_token_key(secrets.token_bytes(32))

    def set_token_key(self, key: bytes) -> None:
        """Sign and check download tokens with `key`. Relays have their tokens checked here."""
        self._token_key = self.tracker.grants.token_key = key

    def list_files(self, run: RunDescription, manifest: Manifest) -> None:
        """Serve the run's current files however many unknown ones are being requested."""
        files = [*run.list_files(), *manifest.added_problems]
        files += (artifact.file for artifact in manifest.artifacts)
        self._cache.listed_digests = {file.index_digest for file in files}
        if self._siblings is not None:
            deltas = (each for each in manifest.artifacts if each.is_step_delta)
            self._siblings.shared_digests = {delta.file.index_digest for delta in deltas}

    def create_token(self, worker_id: int) -> str:
        return create_token(self._token_key, worker_id, ALL_FILES)

    def create_routes(self) -> list[web.RouteDef]:
        server = ChunkServer(
            self._cache, self._pacer.send_bytes, self._check_token, MAX_STREAMS_PER_PROCESS
        )
        return [*server.create_routes(), web.get(REFLECTION_PATH, reflect_address)]

    async def close(self) -> None:
        if self._siblings is not None:
            self._siblings.close()
        await self.tracker.close()
        await self._cache.close()

    async def _check_token(self, token: str, index_digest: bytes) -> None:
        verify_token(self._token_key, token, index_digest, self.banned_worker_ids)
        # Only a worker's own cell knows of its ban. A relay may ask any cell about one file.
        worker_id = parse_worker_id(token)
        is_foreign = get_worker_cell_index(worker_id) != self._cell_index
        if is_foreign and secrets.compare_digest(token, self.create_token(worker_id)):
            raise RefusedError(Reason.UNAUTHENTICATED, f"worker {worker_id} is in another cell")
