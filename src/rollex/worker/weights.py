"""Follows manifests in the background, so that generation never waits for a download."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from msgspec import Struct

from rollex.protocol.errors import RollexError
from rollex.protocol.manifests import Artifact, Manifest, StoredFile, Weights, list_snapshots
from rollex.protocol.swarm import SwarmNotice, SwarmRequest
from rollex.transport.backoff import Backoff
from rollex.weights.cache.download import Download
from rollex.weights.cache.downloads import CacheFullError
from rollex.weights.cache.storage import MemoryStorage
from rollex.weights.cache.store import WeightStore
from rollex.weights.swarm.network import PeerNetwork
from rollex.weights.swarm.source import SwarmSource
from rollex.weights.swarm.transport import HttpTransport

logger = logging.getLogger(__name__)

MIN_RETRY_DELAY_S = 0.25
MAX_RETRY_DELAY_S = 15.0
# What a cold join usually needs after the merged delta. They also rebuild a base when it is listed.
_RETAINED_FILE_COUNT = 32
# A worker that is catching up waits this long for the next delta before it uses an old version.
_CATCH_UP_SHARE_OF_STEP, _MAX_CATCH_UP_S = 0.1, 5.0


class FollowerOptions(Struct, frozen=True, kw_only=True):
    # Disk space, which must hold one copy of the model.
    max_cache_bytes: int | None = None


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
            retained_download_count=(
                _RETAINED_FILE_COUNT if self.network.is_sharing or storage.log else 0
            ),
        )
        self.store.defers_hashes = True
        self.store.keeps_merged_deltas = self.network.is_sharing
        self._saved = storage.saved
        self._manifest: Manifest | None = None
        self._usable_version = -1
        # Tokens may be reserved on it, so it is announced without delay.
        self.awaited_version: int | None = None
        self._announcement_timer: asyncio.TimerHandle | None = None
        # The saved base, which peers without weights download.
        self._served_base: tuple[Artifact, Download] | None = None
        # Of the last `fetch_file`, if that failed.
        self._partial_download: Download | None = None
        # Why the last attempt could not store the weights, if that is so.
        self.storage_error = ""
        self._needs_update = asyncio.Event()

    async def run(self) -> None:
        """Download and serve until cancelled, then close the transport."""
        peering = asyncio.create_task(self._source.run())
        try:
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
                    is_local = isinstance(error, CacheFullError | PermissionError)
                    self.storage_error = str(error) if is_local else ""
                    if not self.network.is_paused:
                        logger.warning(
                            "weights could not be updated, and will be retried: %s", error
                        )
                    retry_delay_s = backoff.draw_delay()
        finally:
            peering.cancel()
            if self._announcement_timer is not None:
                self._announcement_timer.cancel()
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
            # Tokens on the awaited version stay valid context after it has become stale.
            is_awaited = weights is not None and weights.version == self.awaited_version
            min_version = manifest.min_context_version if is_awaited else manifest.min_version
            if weights is not None and weights.version >= min_version:
                self._schedule_announcement(manifest, weights)
            # `follow_manifest` is called again when the pause ends.
            if self.network.is_paused:
                return
            if weights is not None and weights.version == manifest.version:
                await self.store.save_base(manifest)
                if self._saved is not None and self.network.is_sharing:
                    await self._saved.wait_for_writes()
                await self._serve_base(manifest)
                return
            # When bandwidth is short, a worker may never hold the newest version.
            await self._serve_base(manifest)
            self.storage_error = ""
            await self.store.advance_toward(manifest, manifest.version)

    async def _serve_base(self, manifest: Manifest) -> None:
        if (saved := self._saved) is None or not self.network.is_sharing:
            return
        snapshots = reversed(list_snapshots(manifest.artifacts))
        base = next((each for each in snapshots if saved.has_base(each.weights_hash)), None)
        if self._served_base is not None and self._served_base[0] == base:
            return
        self._served_base = None
        if base is None:
            return
        try:
            digest = base.file.index_digest
            index = await self._source.get_gateway_source().fetch_index(digest)
            self._served_base = base, saved.open_base(digest, index)
            self._source.make_offers()
        except (RollexError, OSError) as error:
            logger.info("not serving the base of version %d: %s", base.version, error)

    def _get_served_file(self, index_digest: bytes) -> Download | None:
        if self._served_base is not None and self._served_base[1].index_digest == index_digest:
            return self._served_base[1]
        return self.store.get_download(index_digest)

    def _schedule_announcement(self, manifest: Manifest, weights: Weights) -> None:
        """A first sample that starts on an old version is likely to expire, so wait for a newer."""
        is_generating = self._usable_version >= manifest.min_version
        is_awaited = weights.version == self.awaited_version
        if is_generating or is_awaited or weights.version >= manifest.version - 1:
            self._announce_weights(weights)
            return

        def announce_if_held(version: int) -> None:
            # The store removes a version before it overwrites it.
            if (held := self.store.get_newest(version)) is not None and held.version == version:
                self._announce_weights(held)

        delay_s = min(_CATCH_UP_SHARE_OF_STEP * manifest.step_duration_s, _MAX_CATCH_UP_S)
        if self._announcement_timer is not None:
            self._announcement_timer.cancel()
        loop = asyncio.get_running_loop()
        self._announcement_timer = loop.call_later(delay_s, announce_if_held, weights.version)

    def _announce_weights(self, weights: Weights) -> None:
        if weights.version > self._usable_version:
            self._usable_version = weights.version
            self._on_weights(weights)
