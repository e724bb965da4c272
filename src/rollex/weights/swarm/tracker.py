"""The swarm of one gateway process: its members, what each is worth, and their messages."""

import asyncio
import logging
import math
import time
from collections.abc import Sequence

from prometheus_client import Histogram

from rollex.protocol import swarm
from rollex.protocol.errors import RollexError
from rollex.protocol.manifests import Artifact, Manifest
from rollex.runtime import run_with_restarts
from rollex.weights.cache.chunks import ChunkCache
from rollex.weights.format.index import encode_index
from rollex.weights.swarm.grants import GrantQueue, Root
from rollex.weights.swarm.member import Member
from rollex.weights.swarm.mesh import Mesh, send_receiver_values
from rollex.weights.swarm.pieces import Catalog
from rollex.weights.swarm.prober import Prober
from rollex.weights.swarm.values import INITIAL_UPLOAD_VALUE, ValueMeter

logger = logging.getLogger(__name__)

# An announcement waits this long for the delta's index. Workers then request it themselves.
INDEX_TIMEOUT_S = 2.0

DELIVERY_SECONDS = Histogram(
    "rollex_weight_delivery_seconds",
    "Time from a version's announcement until a worker has its delta, if that is within a step",
    buckets=(0.1, 0.25, 0.5, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 15, 20, 30, 60),
)


class Tracker:
    """`roots[0]` is the gateway, and the others are relays."""

    def __init__(self, cache: ChunkCache, roots: Sequence[Root], prober: Prober) -> None:
        self._cache = cache
        self._prober = prober
        self._catalog = Catalog()
        self.grants = GrantQueue(roots, self._catalog)
        self._mesh = Mesh(self._catalog, sum(root.bytes_per_s for root in roots))
        self._mesh_task = asyncio.create_task(run_with_restarts(self._mesh.run, "the mesh repair"))
        # Each with the task that admits it to the mesh, once it has offered to join.
        self._members: dict[Member, asyncio.Task[None] | None] = {}
        self._values = ValueMeter()
        self._version = -1
        self._min_version = 0
        self._announced_at = -math.inf
        self._pushed_index: swarm.PushedIndex | None = None

    async def update_manifest(self, manifest: Manifest) -> None:
        """The caller then announces `manifest` to each worker, after `prepare_worker`."""
        self._pushed_index = None
        if manifest.version < self._version:
            return
        self._catalog.set_manifest(manifest)
        is_new, self._version = manifest.version > self._version, manifest.version
        if not is_new or (delta := self._catalog.newest_delta) is None:
            return
        self._start_version(manifest)
        try:
            async with asyncio.timeout(INDEX_TIMEOUT_S):
                index = await self._cache.fetch_listed_index(delta.file.index_digest)
        except (RollexError, TimeoutError) as error:
            logger.warning("the index of version %d is not pushed: %r", self._version, error)
        else:
            self._pushed_index = swarm.PushedIndex(encode_index(index))

    def prepare_worker(self, member: Member) -> None:
        """Send what `member` needs for the version of the last `update_manifest`, if it was new."""
        if self._pushed_index is not None:
            member.send(self._pushed_index)
            send_receiver_values(member)

    def add_worker(self, member: Member) -> None:
        """Register an authenticated connection. Its `send` must neither block nor raise."""
        self._members[member] = None
        self._values.restore_value(member)
        member.held_version = self._version
        member.reported_version = self._version - 1

    def remove_worker(self, member: Member) -> None:
        if joining := self._members.pop(member, None):
            joining.cancel()
        self._values.remember_value(member)
        self._mesh.remove_member(member)
        self.grants.cancel_request(member)
        self.grants.end_grant(member, swarm.GrantEnded(0))
        # The queue's heap can keep `member` for a while, and must not keep its connection.
        member.send = lambda _: None

    def handle_request(self, member: Member, request: swarm.SwarmRequest) -> None:
        """Act on a worker's message; one that does not apply to the current state is ignored."""
        if member not in self._members:
            return
        match request:
            case swarm.PeerOffer():
                member.upload_bytes_per_s = request.upload_bytes_per_s
                if self._members[member] is None:
                    self._members[member] = asyncio.create_task(self._join_mesh(member, request))
            case swarm.LinkChanged():
                self._mesh.handle_link_change(member, request.link_id, request.is_open)
            case swarm.GrantRequest(is_forwarded=True):
                self.grants.add_forwarder(member, request.index_digest)
            case swarm.GrantRequest():
                if artifact := self._catalog.artifacts.get(request.index_digest):
                    base_version = artifact.base_version
                    if not artifact.is_step_delta:
                        self.grants.joins.add_join(member, request.index_digest)
                    self._set_held_version(member, -1 if base_version is None else base_version)
                    if member.held_version < self._min_version:
                        self._values.rate_reported_capacity(member)
                    self._mesh.handle_request(member, artifact)
                self.grants.add_request(member, request.index_digest)
            case swarm.GrantEnded():
                self.grants.end_grant(member, request)
            case swarm.FileReceived():
                self.grants.cancel_request(member)
                if artifact := self._catalog.artifacts.get(request.index_digest):
                    self._set_held_version(member, artifact.version)
                    self._count_source_copies(member, artifact, request.byte_counts)

    async def close(self) -> None:
        self.grants.close()
        tasks = [self._mesh_task, *filter(None, self._members.values())]
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)

    def _start_version(self, manifest: Manifest) -> None:
        self._announced_at, self._min_version = time.monotonic(), manifest.min_version
        self._values.end_step(self._members, manifest.min_version)
        for member in self._members:
            member.granted_bytes.clear()
        self._mesh.start_version(self._values.slot_value)
        self.grants.start_version(manifest.step_duration_s, self._members)

    def _set_held_version(self, member: Member, version: int) -> None:
        member.held_version = version
        if version >= max(0, self._version - 1):
            self.grants.joins.remove_join(member)

    def _count_source_copies(
        self, member: Member, artifact: Artifact, byte_counts: dict[int, int]
    ) -> None:
        """Count one report per delta, for at most one copy, so that lies about it gain little."""
        if not artifact.is_step_delta or artifact.version <= member.reported_version:
            return
        member.reported_version = artifact.version
        if artifact.version == self._version:
            DELIVERY_SECONDS.observe(time.monotonic() - self._announced_at)
        total_bytes = max(1, artifact.file.size, sum(byte_counts.values()))
        for link_id, edge in member.sources.items():
            edge.source.copy_count += byte_counts.get(link_id, 0) / total_bytes
        self._mesh.handle_delivery(member, byte_counts)

    async def _join_mesh(self, member: Member, offer: swarm.PeerOffer) -> None:
        if host := self._prober.find_peer_host(member.host):
            address = host, offer.port
            member.has_open_port = await self._prober.probe_port(address, offer.probe_key)
            if member.upload_bytes_per_s:
                member.upload_value += INITIAL_UPLOAD_VALUE
            self._mesh.add_member(member, address)
