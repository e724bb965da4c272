"""The versions in this machine's memory, and the way to obtain any other that a manifest lists."""

import asyncio
import contextlib
import logging
import sys
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from functools import partial

from msgspec.structs import replace

from rollex.protocol.errors import CorruptDataError, RefusedError, RollexError
from rollex.protocol.manifests import Artifact, Manifest, Weights, list_snapshots
from rollex.weights.cache.applied_deltas import attach_delta
from rollex.weights.cache.download import Download
from rollex.weights.cache.downloads import DownloadCache
from rollex.weights.cache.memory import SharedBuffer
from rollex.weights.cache.routes import find_cheapest_route, reverse_deltas
from rollex.weights.cache.saved_versions import SavedVersion, SavedVersions, list_usable_versions
from rollex.weights.cache.sources import FileSource
from rollex.weights.cache.storage import MemoryStorage, check_hash
from rollex.weights.format.delta import Delta
from rollex.weights.parallel import run_by_size

logger = logging.getLogger(__name__)

_MAX_PREFETCHED_FILE_COUNT = 16


class WeightStore:
    """A cache of versions.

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
        # Whether a stale version may stay unchecked. The hash of the next usable one covers it.
        self.defers_hashes = False
        # Whether to keep the merged deltas that the manifest lists, for peers.
        self.keeps_merged_deltas = False
        # Awaited with the version that is about to overwrite the newest one, or with None if that
        # is stale or damaged.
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
        # The last version that was rebuilt from the storage.
        self._restored_version: int | None = None
        self._install_lock = asyncio.Lock()
        self._has_changed = asyncio.Event()

    async def load(self) -> None:
        """Rebuild the newest version that an earlier process left, before any route needs it."""
        if (saved := self._storage.saved) is not None and (versions := saved.list_versions()):
            await self._restore_version(saved, versions[-1], versions[-1].version, None)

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
        saved = self._storage.saved
        usable = list_usable_versions(saved.list_versions(), manifest) if saved else {}
        route = find_cheapest_route(
            manifest,
            version,
            self._versions,
            self._downloads.count_downloaded_bytes(),
            reversed_deltas,
            {usable_version: cost for usable_version, (_, cost) in usable.items()},
        )
        if route and self._downloads.is_unmeasured(digest := route[0].file.index_digest):
            await self._downloads.open_download(digest)
            await self.advance_toward(manifest, version)
            return
        start = route[0].base_version if route else version
        if saved is None or start is None or start in self._versions:
            download = await self._downloads.download_file(route[0].file.index_digest)
            async with self._prefetch_route(manifest, route):
                await self._install_artifact(manifest, route[0], download)
        else:
            reused = await self._release_stale_copy(manifest)
            await self._restore_version(saved, usable[start][0], start, reused)
        await self.save_base(manifest)

    async def save_base(self, manifest: Manifest) -> None:
        """Save the newest base, if it is held or the files that are held lead from it to a version.

        The ledger keeps a merged delta from it long after the step deltas are deleted.
        """
        saved, snapshots = self._storage.saved, list_snapshots(manifest.artifacts)
        if saved is None or not snapshots or (weights := self.get_newest(manifest.version)) is None:
            return
        base, saved_base = snapshots[-1], next(iter(saved.list_versions()), None)
        if saved_base is not None and saved_base[:2] == (base.version, base.weights_hash):
            return
        downloads = {
            artifact: download
            for artifact in manifest.artifacts
            if (download := self.get_download(artifact.file.index_digest))
            and artifact.base_version is not None
            and download.present_share == 1
        }
        with contextlib.suppress(RefusedError):
            route = find_cheapest_route(
                replace(manifest, artifacts=list(downloads)), weights.version, [base.version], {}
            )
            await saved.wait_for_writes()
            self._downloads.make_room_for_log(
                sum(artifact.file.size for artifact in (base, *route)),
                {artifact.file.index_digest for artifact in route},
            )
            steps = [(artifact, downloads[artifact]) for artifact in route]
            saved.replace_base(base, weights, steps, self._downloads.count_free_bytes())

    @asynccontextmanager
    async def _prefetch_route(
        self, manifest: Manifest, route: list[Artifact]
    ) -> AsyncIterator[None]:
        """Download the next files of `route` while the block installs its first.

        The block then waits for the current file, so a usable version gets no prefetching.
        """
        count = min(_MAX_PREFETCHED_FILE_COUNT, self._retained_download_count // 2)
        pending = deque(route[1 : 1 + count])
        if not pending or route[0].version >= manifest.min_context_version:
            yield
            return

        async def download_files() -> None:
            # An error recurs when the file is needed.
            with contextlib.suppress(RollexError, OSError):
                # The storage's log needs room for the installed file, and nothing may be evicted.
                while pending and self._downloads.has_room(
                    route[0].file.size + pending[0].file.size
                ):
                    await self._downloads.download_file(pending.popleft().file.index_digest)

        task = asyncio.create_task(download_files())
        try:
            yield
            pending.clear()
            await task
        finally:
            if task.cancel():
                await asyncio.wait([task])

    async def _install_artifact(
        self, manifest: Manifest, artifact: Artifact, download: Download
    ) -> None:
        try:
            await self._install_download(manifest, artifact, download)
        except CorruptDataError as error:
            self._downloads.delete_download(download.index_digest)
            if artifact.base_version is not None:
                # The delta's chunks were checked, so the base is damaged or from another run.
                logger.warning("discarding version %d: %s", artifact.base_version, error)
                self._delete_version(artifact.base_version)
                if self._storage.saved and artifact.base_version == self._restored_version:
                    self._storage.saved.clear()
                await self._stop_readers(artifact.base_version, None)
            raise
        download.release_memory()
        served = manifest.artifacts if self.keeps_merged_deltas else ()
        self._downloads.evict_downloads(
            self._retained_download_count,
            {each.file.index_digest for each in served if each.is_merged_delta},
        )

    async def _restore_version(
        self, saved: SavedVersions, source: SavedVersion, version: int, reused: SharedBuffer | None
    ) -> None:
        """Hold `source` as `version`, or else the last intact version before it."""
        await saved.wait_for_writes()
        size = saved.list_versions()[0].size
        await self._wait_for_memory(size)
        weights = await run_by_size(size, partial(saved.load_weights, source.version, reused))
        if weights is not None:
            if weights.version == source.version:
                weights = replace(weights, version=version)
            self._restored_version = weights.version
            self.add_version(weights)

    async def _release_stale_copy(self, manifest: Manifest) -> SharedBuffer | None:
        """Return the buffer of a stale version that the next one would evict, to be overwritten."""
        version = min(self._versions.keys() - self._pin_counts.keys(), default=manifest.version)
        if not self.updates_in_place or version >= manifest.min_context_version:
            return None
        buffer = self._versions[version].buffer
        if len(self._versions) < self._count_retained_copies(len(buffer)):
            return None
        del self._versions[version]
        if self._storage.saved is not None:
            await self._storage.saved.wait_for_writes()
        await self._stop_readers(version, None)
        return buffer if isinstance(buffer, SharedBuffer) else None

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

    async def _install_download(
        self, manifest: Manifest, artifact: Artifact, download: Download
    ) -> None:
        saved, base_version = self._storage.saved, artifact.base_version
        if saved is not None:
            await saved.wait_for_writes()
        if base_version is None:
            await self._wait_for_memory(artifact.file.size)
            reused = await self._release_stale_copy(manifest)
            install = partial(self._storage.install_snapshot, artifact, download, reused)
            base, weights = None, await run_by_size(artifact.file.size, install)
        else:
            delta = Delta(download.buffer, is_reversed=base_version > artifact.version)
            await self._wait_for_memory(delta.target_size)
            if (base := self._versions.get(base_version)) is None:
                return
            if delta.is_reversed and not delta.keeps_layout(base.buffer):
                self._irreversible_digests.add(download.index_digest)
                return
            # The first delta shows whether a saved version is from another run.
            is_checked = not self.defers_hashes or base_version == self._restored_version
            is_checked |= artifact.version >= manifest.min_context_version
            if base_version >= manifest.min_context_version:
                self._evict_older_copy(base_version, delta.target_size)
            weights = await self._apply_delta(artifact, base, delta, is_checked)
            if isinstance(weights.buffer, SharedBuffer) and delta.keeps_layout(base.buffer):
                weights = attach_delta(weights, base, download.buffer)
        self.add_version(weights)
        if saved is not None:
            saved.append_version(weights, base, download, self._downloads.count_free_bytes())

    def _evict_older_copy(self, base_version: int, size: int) -> None:
        """Make room, so that a delta does not overwrite its base while an older copy stays."""
        version = min(self._versions.keys() - self._pin_counts.keys(), default=base_version)
        if version < base_version and len(self._versions) >= self._count_retained_copies(size):
            self._delete_version(version)

    async def _apply_delta(
        self, artifact: Artifact, base: Weights, delta: Delta, is_checked: bool
    ) -> Weights:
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
        write_changes: Callable[[], None] = partial(delta.apply, base.buffer, base.buffer)
        if is_checked:
            weights_hash, write_changes = await run_by_size(
                size, partial(delta.prepare_patch, base.buffer)
            )
            check_hash(artifact, weights_hash)
        await self._stop_readers(base.version, artifact.version)
        await run_by_size(size, write_changes)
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
