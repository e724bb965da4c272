"""The verifier's access to the versions that the latest manifest lists."""

import asyncio
import time
from collections.abc import AsyncIterator, Coroutine
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from rollex.ledger.client.blobs import STALLED_READ_INTERVAL_S, BlobClient
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.manifests import Manifest, Weights
from rollex.protocol.queries import RunView
from rollex.verifier.verdicts import WrongResultError
from rollex.weights.cache.download import Download
from rollex.weights.cache.memory import read_memory_limit
from rollex.weights.cache.sources import BlobSource
from rollex.weights.cache.storage import DiskStorage, SharedMemoryStorage
from rollex.weights.cache.store import WeightStore
from rollex.weights.format.index import FileIndex

T = TypeVar("T")

# Of the machine's memory, for copies of the model. Deltas move them to the versions in use.
MAX_MEMORY_SHARE = 0.25
# A read that lasts this long counts as stalled.
STALL_TIMEOUT_S = 5.0


class StalledReadError(RollexError):
    pass


class VerifierWeights:
    """A `WeightStore` and its `FileSource`. Call `load` once before anything else."""

    def __init__(
        self,
        blobs: BlobClient,
        view: RunView,
        directory: Path | None,
        *,
        updates_in_place: bool = False,
        keeps_one_copy: bool = False,
    ) -> None:
        self._interruptible_waits: set[asyncio.Timeout] = set()
        self._source = BlobSource(partial(blobs.get_blobs, is_bulk=True))
        self._manifest = view.manifest
        self._manifest_changed = asyncio.Condition()
        version_count = view.settings.context_lag_limit + 2
        self._store = WeightStore(
            self,
            SharedMemoryStorage() if directory is None else DiskStorage(directory),
            max_memory_bytes=0 if keeps_one_copy else int(MAX_MEMORY_SHARE * read_memory_limit()),
            retained_version_count=version_count,
            retained_download_count=version_count,
        )
        self._store.updates_in_place = updates_in_place

    @property
    def newest_version(self) -> int:
        return self._manifest.version

    async def load(self) -> None:
        await self._store.load()

    async def update_manifest(self, manifest: Manifest) -> None:
        async with self._manifest_changed:
            self._manifest = manifest
            self._manifest_changed.notify_all()

    async def prefetch_versions(self) -> None:
        """Fetch each new version until cancelled, since the root may be unreachable at an audit."""
        while True:
            version = self._manifest.version
            # An audit that needs `version` repeats the fetch, and reports the error.
            with suppress(RollexError):
                await self.fetch_version(version)
            await self._wait_for_manifest(version + 1)

    async def _wait_for_manifest(self, min_version: int) -> None:
        async with self._manifest_changed:
            await self._manifest_changed.wait_for(lambda: self._manifest.version >= min_version)

    async def fetch_version(self, version: int) -> None:
        """Download the deltas up to `version`, so that `use_version` rarely waits for a store."""
        async with self.use_version(version):
            pass

    @asynccontextmanager
    async def use_version(self, version: int) -> AsyncIterator[Weights]:
        """Raise `RefusedError` if the version is no longer kept, which is so for every host."""
        await self._wait_for_manifest(version)
        async with AsyncExitStack() as stack:
            try:
                use = self._store.use_version(self._manifest, version)
                weights = await stack.enter_async_context(use)
            except (RollexError, OSError, MemoryError) as error:
                if isinstance(error, RefusedError) and error.reason is Reason.NOT_FOUND:
                    raise
                raise WrongResultError(f"cannot load version {version}: {error!r}") from error
            yield weights

    @asynccontextmanager
    async def interrupt_on_stall(self) -> AsyncIterator[None]:
        """Raise `StalledReadError` if any read stalls: every other version then waits for it."""
        try:
            async with asyncio.timeout(None) as timeout:
                self._interruptible_waits.add(timeout)
                try:
                    yield
                finally:
                    self._interruptible_waits.discard(timeout)
        except TimeoutError:
            raise StalledReadError(f"a read of weights has taken {STALL_TIMEOUT_S:g} s") from None

    async def fetch_index(self, index_digest: bytes) -> FileIndex:
        return await self._read_while_listed(index_digest, self._source.fetch_index(index_digest))

    async def complete_download(self, download: Download) -> None:
        await self._read_while_listed(
            download.index_digest, self._source.complete_download(download)
        )

    async def _read_while_listed(self, index_digest: bytes, read: Coroutine[Any, Any, T]) -> T:
        """The stores delete a file once the manifest no longer lists it."""
        reading = asyncio.create_task(read)
        stalled_at = time.monotonic() + STALL_TIMEOUT_S
        try:
            while any(
                artifact.file.index_digest == index_digest for artifact in self._manifest.artifacts
            ):
                if (await asyncio.wait([reading], timeout=STALLED_READ_INTERVAL_S))[0]:
                    return reading.result()
                while self._interruptible_waits and time.monotonic() >= stalled_at:
                    self._interruptible_waits.pop().reschedule(0)
        finally:
            reading.cancel()
        raise RefusedError(Reason.NOT_FOUND, f"file {index_digest.hex()} is no longer kept")
