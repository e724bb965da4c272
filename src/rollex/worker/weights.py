"""Follows manifests in the background, so that generation never waits for a download."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from msgspec import Struct
from msgspec.structs import replace

from rollex.protocol.errors import RefusedError, RollexError
from rollex.protocol.manifests import Manifest, StoredFile, Weights
from rollex.protocol.swarm import SwarmNotice, SwarmRequest
from rollex.transport.backoff import Backoff
from rollex.weights.cache.download import Download
from rollex.weights.cache.storage import MemoryStorage
from rollex.weights.cache.store import WeightStore
from rollex.weights.swarm.network import PeerNetwork
from rollex.weights.swarm.source import SwarmSource
from rollex.weights.swarm.transport import HttpTransport

logger = logging.getLogger(__name__)

MIN_RETRY_DELAY_S = 0.25
MAX_RETRY_DELAY_S = 15.0
# The current version, the snapshot, and room for the engine's caches and for the next snapshot.
_COPIES_TO_SERVE_SNAPSHOT = 4
# A worker that uploads keeps this many files: all that a cold join needs after the snapshot.
_SERVED_FILE_COUNT = 20


class FollowerOptions(Struct, frozen=True, kw_only=True):
    # Disk space, which must hold one copy of the model.
    max_cache_bytes: int | None = None
    # With too little memory for a second copy of the model, only deltas are served.
    max_memory_bytes: int | None = None


class WeightFollower:
    """Brings `store` to the newest version of the newest manifest.

    `on_weights` is called with each version that is not stale, in increasing order. The store
    keeps only the newest. With no `network`, it uses no peers.
    """

    def __init__(
        self,
        storage: MemoryStorage,
        transport: HttpTransport,
        options: FollowerOptions,
        on_weights: Callable[[Weights], None],
        network: PeerNetwork | None = None,
    ) -> None:
        self._transport = transport
        self._options = options
        self._on_weights = on_weights
        self._source = SwarmSource(transport, network, self._get_served_file)
        self.network = self._source.network
        self.store: WeightStore = WeightStore(
            self._source,
            storage,
            max_bytes=options.max_cache_bytes,
            retained_download_count=_SERVED_FILE_COUNT if self.network.is_sharing else 0,
        )
        self._manifest: Manifest | None = None
        self._usable_version: int | None = None
        # The pinned version that is served to workers without weights, and its file.
        self._snapshot: tuple[int, Download] | None = None
        # Of the last `fetch_file`, if that failed.
        self._partial_download: Download | None = None
        self._needs_update = asyncio.Event()

    async def run(self) -> None:
        """Download and serve until cancelled, then close the transport."""
        peering = asyncio.create_task(self._source.run())
        try:
            await self.store.load()
            backoff = Backoff(MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S)
            retry_delay_s = None
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(retry_delay_s):
                        await self._needs_update.wait()
                self._needs_update.clear()
                try:
                    await self._catch_up()
                    backoff.reset()
                    retry_delay_s = None
                except (RollexError, OSError) as error:
                    if not self.network.is_paused:
                        logger.warning(
                            "weights could not be updated, and will be retried: %s", error
                        )
                    retry_delay_s = backoff.draw_delay()
        finally:
            peering.cancel()
            # After a ban, the worker's task group cancels this task a second time.
            try:
                await asyncio.wait([peering])
            finally:
                await self.close()

    async def close(self) -> None:
        await self._transport.close()

    def connect(self, gateway_url: str, token: str, send: Callable[[SwarmRequest], None]) -> None:
        """Use a new connection and its download token. `send` must neither block nor raise."""
        self._source.connect(gateway_url.rstrip("/"), token, send)
        self._needs_update.set()

    def disconnect(self) -> None:
        self._source.disconnect()

    def set_paused(self, is_paused: bool) -> None:
        self._source.set_paused(is_paused)

    def follow_manifest(self, manifest: Manifest) -> None:
        """Accept a manifest whose signature has been checked, unless a newer one is known."""
        previous = self._manifest
        if previous is not None and manifest.version < previous.version:
            return
        self._manifest = manifest
        self._source.set_manifest(manifest)
        self._needs_update.set()

    def handle_notice(self, notice: SwarmNotice) -> None:
        self._source.handle_notice(notice)

    def get_progress(self) -> tuple[int, float] | None:
        """Return the target version and the received share of the current file, if downloading."""
        download = self._source.current_download
        if download is None or self._manifest is None:
            return None
        return self._manifest.version, download.present_share

    async def fetch_file(self, stored_file: StoredFile) -> bytes:
        """Download a file that is not weights, such as the problem set, from the gateway.

        A retry after a failure requests only the chunks that are still missing.
        """
        source, index_digest = self._source.get_gateway_source(), stored_file.index_digest
        download = self._partial_download
        if download is None or download.index_digest != index_digest:
            index = await source.fetch_index(index_digest)
            download = self._partial_download = Download(index_digest, index)
        await source.complete_download(download)
        self._partial_download = None
        return bytes(download.buffer)

    async def _catch_up(self) -> None:
        # The route is chosen again after every artifact, for the manifest that is newest by then.
        while (manifest := self._manifest) is not None:
            self.store.discard_conflicts(manifest)
            weights = self.store.get_newest(manifest.version)
            if weights is not None and weights.version >= manifest.min_version:
                self._announce_weights(weights)
            # `follow_manifest` is called again when the pause ends.
            if self.network.is_paused:
                return
            if weights is not None and weights.version == manifest.version:
                await self._keep_snapshot(manifest)
                return
            await self.store.advance_toward(manifest, manifest.version)

    async def _keep_snapshot(self, manifest: Manifest) -> None:
        """Serve the newest snapshot from the copy of its version that deltas have built here."""
        snapshots = [artifact for artifact in manifest.artifacts if artifact.base_version is None]
        if not (self.network.is_sharing and snapshots):
            return
        artifact = max(snapshots, key=lambda snapshot: snapshot.version)
        required_bytes = _COPIES_TO_SERVE_SNAPSHOT * artifact.file.size
        is_kept = self._snapshot is not None and self._snapshot[0] == artifact.version
        if is_kept or required_bytes > (self._options.max_memory_bytes or required_bytes):
            return
        if (weights := await self._pin_recent_version(manifest, artifact.version)) is None:
            return
        index_digest = artifact.file.index_digest
        try:
            index = await self._source.get_gateway_source().fetch_index(index_digest)
        except RollexError:
            self.store.unpin_version(artifact.version)
            raise
        if self._snapshot is not None:
            self.store.unpin_version(self._snapshot[0])
        self._snapshot = artifact.version, Download.wrap_file(index_digest, index, weights.buffer)

    async def _pin_recent_version(self, manifest: Manifest, version: int) -> Weights | None:
        """A snapshot is listed later than its version, so the deltas since then are reversed."""
        store = self.store
        held = [
            artifact
            for artifact in manifest.artifacts
            if store.get_download(artifact.file.index_digest)
        ]
        with contextlib.suppress(RefusedError):
            async with (
                store.use_version(manifest, manifest.version),
                store.use_version(replace(manifest, artifacts=held), version),
            ):
                return store.pin_version(version)
        return None

    def _get_served_file(self, index_digest: bytes) -> Download | None:
        if self._snapshot is not None and self._snapshot[1].index_digest == index_digest:
            return self._snapshot[1]
        return self.store.get_download(index_digest)

    def _announce_weights(self, weights: Weights) -> None:
        if self._usable_version is None or weights.version > self._usable_version:
            self._usable_version = weights.version
            self._on_weights(weights)
