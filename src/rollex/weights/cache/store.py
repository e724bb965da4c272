"""The versions in this machine's memory, and the way to obtain any other that a manifest lists."""

import asyncio
import logging
import sys
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial

from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Artifact, Manifest, Weights
from rollex.weights.cache.download import DiskDownload, Download
from rollex.weights.cache.downloads import DownloadCache
from rollex.weights.cache.memory import SharedBuffer
from rollex.weights.cache.routes import find_cheapest_route, reverse_deltas
from rollex.weights.cache.sources import FileSource
from rollex.weights.cache.storage import MemoryStorage, check_hash
from rollex.weights.format.delta import Delta
from rollex.weights.parallel import run_by_size

logger = logging.getLogger(__name__)


class WeightStore:
    """A cache of versions. Call `load` once before anything else.

    It keeps every pinned version, and `retained_version_count` versions in all. `max_memory_bytes`
    bounds both, down to one version: a caller that needs one more waits until another is unpinned.
    It also keeps the `retained_download_count` newest files, as far as `max_bytes` allows.
    """

    def __init__(
        self,
        source: FileSource,
        storage: MemoryStorage,
        *,
        max_bytes: int | None = None,
        max_memory_bytes: int = sys.maxsize,
        retained_version_count: int = 1,
        retained_download_count: int = 0,
    ) -> None:
        # Whether a delta may overwrite its base, if that is unpinned and would be evicted.
        self.updates_in_place = False
        # Awaited with the version that is about to overwrite the newest one, or with None after
        # that is found damaged.
        self.stop_readers: Callable[[int | None], Awaitable[None]] | None = None
        self._storage = storage
        self._downloads = DownloadCache(source, storage, max_bytes)
        self._max_memory_bytes = max_memory_bytes
        self._retained_version_count = retained_version_count
        self._retained_download_count = retained_download_count
        self._versions: dict[int, Weights] = {}
        self._pin_counts: Counter[int] = Counter()
        # Of the deltas that were found to change the layout.
        self._irreversible_digests: set[bytes] = set()
        self._install_lock = asyncio.Lock()
        self._has_changed = asyncio.Event()

    async def load(self) -> None:
        """Rebuild the version that an earlier process left."""
        log = self._storage.log
        if log is not None and (weights := await asyncio.to_thread(log.load_weights)):
            self.add_version(weights)

    def add_version(self, weights: Weights) -> None:
        """Hold weights that the caller already has, such as a copy of version 0."""
        self._versions[weights.version] = weights
        self._evict_versions(self._count_retained_copies(len(weights.buffer)), weights.version)
        self._notify_waiters()

    def get_newest(self, max_version: int) -> Weights | None:
        versions = [version for version in self._versions if version <= max_version]
        return self._versions[max(versions)] if versions else None

    def get_download(self, index_digest: bytes) -> Download | None:
        return self._downloads.get_download(index_digest)

    def pin_version(self, version: int) -> Weights | None:
        """Return a held version and keep it until `unpin_version`; None if it is not held."""
        weights = self._versions.get(version)
        if weights is not None:
            self._pin_counts[version] += 1
        return weights

    def unpin_version(self, version: int) -> None:
        self._pin_counts[version] -= 1
        if self._pin_counts[version] <= 0:
            del self._pin_counts[version]
            self._evict_versions(self._retained_version_count, max(self._versions, default=None))
            self._notify_waiters()

    @asynccontextmanager
    async def use_version(self, manifest: Manifest, version: int) -> AsyncIterator[Weights]:
        """Obtain `version` and keep it for the duration of the block.

        Raises `RefusedError` (`NOT_FOUND`) if the manifest has no route to it, and the source's
        errors. Chunks that were already downloaded are kept for the next attempt.
        """
        self.discard_conflicts(manifest)
        # While this call waits, a later one may move every copy beyond its manifest.
        self._last_manifest = manifest
        while (weights := self.pin_version(version)) is None:
            if self._install_lock.locked():
                # Another caller's route may pass through this version.
                await self._has_changed.wait()
            else:
                await self._install_route(self._last_manifest, version)
        try:
            yield weights
        finally:
            self.unpin_version(version)

    def discard_conflicts(self, manifest: Manifest) -> None:
        """Delete held versions whose hash differs from the manifest's, as after another run."""
        # These would count as the newest, and displace this run's versions.
        for version in self._versions.keys() - self._pin_counts.keys():
            if version > manifest.version:
                self._delete_version(version)
        for artifact in manifest.artifacts:
            held = self._versions.get(artifact.version)
            if held is not None and held.weights_hash != artifact.weights_hash:
                self._delete_version(artifact.version)

    async def advance_toward(self, manifest: Manifest, version: int) -> None:
        """Install the first artifact on the cheapest route to `version`, as the only caller."""
        if version in self._versions:
            return
        reversed_deltas = []
        if version < max(self._versions, default=0):
            reversed_deltas = reverse_deltas(manifest, self._irreversible_digests)
        downloaded_bytes = self._downloads.count_downloaded_bytes()
        artifact, *_ = find_cheapest_route(
            manifest, version, self._versions, downloaded_bytes, reversed_deltas
        )
        download = await self._downloads.download_file(artifact.file.index_digest)
        try:
            await self._install_download(artifact, download)
        except CorruptDataError as error:
            self._downloads.delete_download(download.index_digest)
            if artifact.base_version is not None:
                # The delta's chunks were checked, so the base is damaged or from another run.
                logger.warning("discarding version %d: %s", artifact.base_version, error)
                self._delete_version(artifact.base_version)
                await self._stop_readers(artifact.base_version, None)
            raise
        self._downloads.evict_downloads(self._retained_download_count)

    async def _install_route(self, manifest: Manifest, version: int) -> None:
        try:
            # Held across the whole route, so that no other caller undoes a step of it.
            async with self._install_lock:
                while version not in self._versions:
                    # Callers that wait for the result of the last step can now pin it.
                    await asyncio.sleep(0)
                    await self.advance_toward(manifest, version)
        finally:
            self._notify_waiters()

    async def _install_download(self, artifact: Artifact, download: Download) -> None:
        log, base_version = self._storage.log, artifact.base_version
        if log is not None:
            await log.wait_for_writes()
        if base_version is None:
            await self._wait_for_memory(artifact.file.size)
            install = partial(self._storage.install_snapshot, artifact, download)
            base_hash, weights = None, await run_by_size(artifact.file.size, install)
        else:
            delta = Delta(download.buffer, is_reversed=base_version > artifact.version)
            await self._wait_for_memory(delta.target_size)
            if (base := self._versions.get(base_version)) is None:
                return
            if delta.is_reversed and not delta.keeps_layout(base.buffer):
                self._irreversible_digests.add(download.index_digest)
                return
            base_hash, weights = base.weights_hash, await self._apply_delta(artifact, base, delta)
        self.add_version(weights)
        if log is not None and isinstance(download, DiskDownload):
            log.append_version(weights, base_hash, download, self._downloads.count_free_bytes())

    async def _apply_delta(self, artifact: Artifact, base: Weights, delta: Delta) -> Weights:
        size = delta.target_size
        if not (
            self.updates_in_place
            and base.version not in self._pin_counts
            and len(self._versions) >= self._count_retained_copies(size)
            and isinstance(base.buffer, SharedBuffer)
            and delta.keeps_layout(base.buffer)
        ):
            return await run_by_size(
                size, partial(self._storage.apply_delta, artifact, base, delta)
            )
        # However this call ends, the buffer is never handed out under its old version again.
        del self._versions[base.version]
        patch = await run_by_size(size, partial(delta.prepare_patch, base.buffer))
        check_hash(artifact, patch.weights_hash)
        await self._stop_readers(base.version, artifact.version)
        await run_by_size(size, patch.write_changes)
        return Weights(artifact.version, artifact.weights_hash, base.buffer)

    async def _stop_readers(self, version: int, next_version: int | None) -> None:
        if self.stop_readers is not None and version >= max(self._versions, default=0):
            await self.stop_readers(next_version)

    async def _wait_for_memory(self, size: int) -> None:
        while self._pin_counts and (len(self._pin_counts) + 1) * size > self._max_memory_bytes:
            await self._has_changed.wait()

    def _notify_waiters(self) -> None:
        self._has_changed.set()
        self._has_changed.clear()

    def _count_retained_copies(self, size: int) -> int:
        return max(1, min(self._retained_version_count, self._max_memory_bytes // max(1, size)))

    def _evict_versions(self, retained_count: int, kept_version: int | None) -> None:
        evictable = sorted(self._versions.keys() - self._pin_counts.keys() - {kept_version})
        for version in evictable[: max(0, len(self._versions) - retained_count)]:
            self._delete_version(version)

    def _delete_version(self, version: int) -> None:
        weights = self._versions.pop(version, None)
        if weights is not None and isinstance(weights.buffer, SharedBuffer):
            # Freeing 3 GB takes 0.2 s, so a thread drops the last reference.
            loop = asyncio.get_running_loop()
            loop.call_soon(loop.run_in_executor, None, [weights].clear)
