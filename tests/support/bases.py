"""A real learner that publishes sparse updates, and machines that download them at a set rate."""

import numpy as np
from safetensors.numpy import save

from rollex.learner.batches import TrainerState
from rollex.learner.client import LearnerClient
from rollex.learner.publishing import PublisherOptions
from rollex.protocol.errors import UnavailableError
from rollex.protocol.manifests import list_snapshots
from rollex.protocol.queries import GetRun
from rollex.protocol.settings import RunSettings
from rollex.weights.cache.sources import BlobSource
from rollex.weights.cache.storage import DiskStorage
from rollex.weights.cache.store import WeightStore
from tests.support.volunteers import DEFAULT_SETTINGS, MemoryLedger, MemoryStores

MODEL_BYTES = 30_000


class SparseRun:
    """A step delta has about 1% of a snapshot's size, and 16 of them merge into about 7%."""

    def __init__(self, **settings):
        self.settings = RunSettings(**DEFAULT_SETTINGS | settings)
        self.ledger, self.stores = MemoryLedger(), MemoryStores()
        self.metadata = {}
        self.history = []
        self._random = np.random.default_rng(0)
        self._values = self._random.integers(0, 256, MODEL_BYTES, np.uint8)

    @property
    def state(self):
        return self.ledger.exchange.state

    @property
    def manifest(self):
        return self.ledger.exchange.query(GetRun()).manifest

    def list_bases(self):
        return [snapshot.version for snapshot in list_snapshots(self.manifest.artifacts)]

    def list_merged_deltas(self):
        merged = (each for each in self.manifest.artifacts if each.is_merged_delta)
        return sorted((each.base_version, each.version) for each in merged)

    async def start_learner(self):
        options = PublisherOptions(byte_scale=0.01)
        self.learner = LearnerClient(self.settings, self.ledger, self.stores, options)
        await self.learner.open_session(self._create_state)
        return self

    async def publish_versions(self, count, *, waits_for_uploads=True):
        for _ in range(count):
            # Low indexes change most often, as small weights do.
            indexes = (MODEL_BYTES * self._random.random(220) ** 4).astype(int)
            self._values[indexes] += self._random.choice(np.array([1, 255], np.uint8), 220)
            await self.learner.publish_version(self._create_state())
            if waits_for_uploads:
                await self.learner.wait_for_uploads()

    def _create_state(self):
        self.history.append(save({"w": self._values}, self.metadata))
        return TrainerState(self.history[-1], b"checkpoint")


class Machine(BlobSource):
    """Reads only what the ledger pins, and at most `byte_credit`."""

    def __init__(self, run, directory, **options):
        super().__init__(self._read_blobs)
        self.run, self._directory, self._options = run, directory, options
        self.byte_credit = float("inf")
        self.downloaded = []
        self.restart()

    def restart(self):
        self.storage = DiskStorage(self._directory)
        self.store = WeightStore(self, self.storage, retained_download_count=32, **self._options)
        self.store.updates_in_place = self.store.defers_hashes = True

    async def catch_up(self):
        """Return whether the machine has reached the latest version before its credit ended."""
        manifest = self.run.manifest
        self.store.discard_conflicts(manifest)
        try:
            while (weights := self.store.get_newest(manifest.version)) is None or (
                weights.version < manifest.version
            ):
                await self.store.advance_toward(manifest, manifest.version)
        except UnavailableError:
            return False
        finally:
            await self.storage.log.wait_for_writes()
        assert weights.buffer[:] == self.run.history[manifest.version]
        return True

    async def complete_download(self, download):
        for chunk_index in range(download.index.chunk_count):
            chunks = range(chunk_index, chunk_index + 1)
            if download.find_missing(chunks):
                if self.byte_credit < download.index.count_bytes(chunks):
                    raise UnavailableError("the link has no credit left in this step")
                self.byte_credit -= download.index.count_bytes(chunks)
                await self.download_chunks(download, chunks, None)
        artifacts = {each.file.index_digest: each for each in self.run.manifest.artifacts}
        artifact = artifacts[download.index_digest]
        self.downloaded.append((artifact.base_version, artifact.version))

    async def _read_blobs(self, digests, **options):
        assert all(digest in self.run.state.cell.blobs.pinned for digest in digests)
        return await self.run.stores.get_blobs(digests, **options)
