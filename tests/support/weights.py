"""A published chain of versions, and a gateway's weight service with workers attached to it."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Sequence
from functools import partial

import aiohttp
import numpy as np
from aiohttp import web
from safetensors.numpy import save

from rollex.bench.memory_blobs import MemoryBlobs
from rollex.gateway.weights import WeightService, WeightServiceOptions
from rollex.protocol.manifests import Artifact, Manifest, Weights
from rollex.protocol.swarm import DownloadGrant, SwarmNotice
from rollex.transport.http import serve_http
from rollex.weights.cache.sources import BlobSource
from rollex.weights.cache.storage import MemoryStorage
from rollex.weights.publisher import load_weights, store_delta, store_snapshot
from rollex.weights.swarm.http_source import PATH_PREFIX
from rollex.weights.swarm.member import Member
from rollex.weights.swarm.network import PeerNetwork
from rollex.weights.swarm.transport import HttpTransport
from rollex.worker.weights import FollowerOptions, WeightFollower
from tests.support.waiting import wait_until

LOOPBACK = "127.0.0.1"


class CountingBlobs(MemoryBlobs):
    """Counts how often each blob is read."""

    def __init__(self) -> None:
        super().__init__()
        self.read_counts: Counter[bytes] = Counter()
        self.is_readable = asyncio.Event()
        self.is_readable.set()
        self.source = BlobSource(self.get_blobs)

    async def get_blobs(self, digests: Sequence[bytes], **_options: object) -> list[bytes | None]:
        await asyncio.sleep(0)
        await self.is_readable.wait()
        self.read_counts.update(digests)
        return await super().get_blobs(digests)


class VersionChain(CountingBlobs):
    """A model of 100 KB whose deltas have about 45 chunks."""

    BYTE_SCALE = 0.002

    def __init__(self, seed: int = 0) -> None:
        super().__init__()
        self._rng = np.random.default_rng(seed)
        self._values = self._rng.integers(0, 2**16, 50_000, np.uint16)
        self.versions: list[Weights] = []
        self.artifacts: list[Artifact] = []

    @property
    def manifest(self) -> Manifest:
        newest = self.versions[-1]
        min_version = max(0, newest.version - 4)
        return Manifest(
            b"run",
            newest.version,
            min_version,
            newest.weights_hash,
            [*self.artifacts],
            step_duration_s=0.05,
        )

    async def publish_versions(self, count: int = 1, changed_share: float = 0.1) -> None:
        for _ in range(count):
            is_changed = self._rng.random(len(self._values)) < changed_share
            self._values += is_changed * self._rng.integers(1, 32, len(self._values), np.uint16)
            self.versions.append(await load_weights(len(self.versions), save({"w": self._values})))
            if len(self.versions) == 1:
                await self.add_snapshot()
            else:
                artifact, _ = await store_delta(
                    self.put_blobs, *self.versions[-2:], byte_scale=self.BYTE_SCALE
                )
                self.artifacts.append(artifact)

    async def add_snapshot(self) -> None:
        weights = self.versions[-1]
        artifact, _ = await store_snapshot(self.put_blobs, weights, byte_scale=self.BYTE_SCALE)
        self.artifacts.append(artifact)


@contextlib.asynccontextmanager
async def serve_routes(routes: Sequence[web.RouteDef]) -> AsyncIterator[str]:
    """Serve `routes` on a free loopback port, and yield the base URL."""
    app = web.Application()
    app.add_routes(routes)
    async with serve_http(app, LOOPBACK, 0) as port:
        yield f"http://{LOOPBACK}:{port}"


class AttachedWorker:
    """A follower, the versions that it reported, and the grants that it was sent."""

    def __init__(
        self, transport: HttpTransport, storage: MemoryStorage, network: PeerNetwork | None
    ) -> None:
        self.installed: list[Weights] = []
        self.grants: list[DownloadGrant] = []
        options = FollowerOptions()
        self.follower = WeightFollower(storage, transport, options, self.installed.append, network)
        self.member: Member
        self.task = asyncio.create_task(self.follower.run())

    def receive_notice(self, notice: SwarmNotice) -> None:
        if isinstance(notice, DownloadGrant):
            self.grants.append(notice)
        asyncio.get_running_loop().call_soon(self.follower.handle_notice, notice)

    async def stop(self) -> None:
        self.task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await self.task


class Swarm:
    """Chunks travel over real sockets; control messages are function calls."""

    def __init__(self, chain: VersionChain, service: WeightService, url: str) -> None:
        self.chain = chain
        self.service = service
        self.tracker = service.tracker
        self.url = url
        self.workers: list[AttachedWorker] = []

    def get_token(self, index_digest: bytes) -> str:
        return self.service.create_token(0)

    def add_worker(
        self,
        network: PeerNetwork | None = None,
        *,
        transport: HttpTransport | None = None,
        storage: MemoryStorage | None = None,
        held: Weights | None = None,
    ) -> AttachedWorker:
        worker = AttachedWorker(transport or HttpTransport(), storage or MemoryStorage(), network)
        if held is not None:
            worker.follower.store.add_version(held)
        self.workers.append(worker)
        self.connect_worker(worker, self.url)
        worker.follower.follow_manifest(self.chain.manifest)
        return worker

    def connect_worker(self, worker: AttachedWorker, url: str) -> None:
        worker_id = self.workers.index(worker)
        worker.member = Member(worker_id, LOOPBACK, worker.receive_notice, 1)
        self.tracker.add_worker(worker.member)
        send = partial(self.tracker.handle_request, worker.member)
        worker.follower.connect(url, self.service.create_token(worker_id), send)

    async def publish_version(self, changed_share: float = 0.1) -> None:
        await self.chain.publish_versions(changed_share=changed_share)
        await self.tracker.update_manifest(self.chain.manifest)
        for worker in self.workers:
            self.tracker.prepare_worker(worker.member)
            worker.follower.follow_manifest(self.chain.manifest)

    async def wait_for_newest(self) -> None:
        """Wait until every running worker has the newest version, and check all that it loaded."""
        workers = [worker for worker in self.workers if not worker.task.cancelled()]
        newest = self.chain.manifest.version
        await wait_until(
            lambda: all(w.installed and w.installed[-1].version == newest for w in workers)
        )
        for worker in workers:
            for weights in worker.installed:
                assert weights.buffer[:] == self.chain.versions[weights.version].buffer


@contextlib.asynccontextmanager
async def open_swarm(chain: VersionChain, options: WeightServiceOptions) -> AsyncIterator[Swarm]:
    service = WeightService(chain.get_blobs, options)
    await service.tracker.update_manifest(chain.manifest)
    async with serve_routes(service.create_routes()) as url:
        swarm = Swarm(chain, service, url)
        try:
            yield swarm
        finally:
            await asyncio.gather(*(worker.stop() for worker in swarm.workers))
            await service.close()


async def fetch_status(base_url: str, index_digest: bytes, token: str) -> int:
    """Return the HTTP status of a request for the first chunk of a file."""
    url = f"{base_url}{PATH_PREFIX}/{index_digest.hex()}/chunks/0-1"
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    async with aiohttp.request("GET", url, headers=headers) as response:
        await response.read()
        return response.status
