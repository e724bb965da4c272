"""The background work of a store: scrubbing and compaction, and the disk access of repair."""

import asyncio
import logging
import math
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import TypeVar

from prometheus_client import Counter

from rollex.ledger.blobstore.error_log import RateLimitedLog
from rollex.ledger.blobstore.inventory import Inventory
from rollex.protocol.errors import RefusedError
from rollex.protocol.limits import BLOB_SHARE_OF_DISK
from rollex.storage.blob_batch import Blob
from rollex.storage.pack_directory import PackDirectory, Space
from rollex.storage.pack_file import Pack
from rollex.storage.pack_reader import PackReader, ReadResult
from rollex.storage.pack_writer import PACK_BYTES, PackWriter
from rollex.storage.page_cache import evict_cached_pages
from rollex.transport.backoff import Backoff

COMPACTION_CHECK_INTERVAL_S = 0.25
SCRUB_BYTES_PER_S = 8 * 2**20
SCRUB_PAUSE_S = 60.0
# Payloads that arrive together mostly die together, so every wait frees packs without copying
# (journal/blob-store-latency.md). Compaction runs while garbage exceeds both MIN_GARBAGE_BYTES and
# a ratio to the live bytes. Under a disk limit the ratio follows the space that is left.
MIN_GARBAGE_BYTES = PACK_BYTES
DEFAULT_GARBAGE_RATIO = 0.25
GARBAGE_RATIO_RANGE = (0.0625, 1.5)
# Garbage may fill the blobs' share of the limit, while this multiple of the log's reserve is free.
GARBAGE_RESERVE_SHARE = 2.0
# Spare packs are deleted when less than this share of the log's reserve is free.
SPARE_RESERVE_SHARE = 0.5
# Garbage leaves room for so many spare packs. At the limit, an emptied pack would be deleted, and
# a new file's page cache costs more CPU time than the rest of its writes (journal/store-cpu.md).
SPARE_PACK_COUNT = 4
MAX_DISK_RETRY_DELAY_S = 1.0
RESCAN_INTERVAL_S = 1.0

T = TypeVar("T")

_logger = logging.getLogger(__name__)
_COMPACTED_BYTES = Counter("rollex_store_compacted_bytes", "Bytes copied by compaction.")


class Maintenance:
    """Each `run_` method loops until cancelled. All write through one queue, apart from clients."""

    def __init__(
        self,
        inventory: Inventory,
        directory: PackDirectory,
        reader: PackReader,
        writer: PackWriter,
    ) -> None:
        self._inventory = inventory
        self._directory = directory
        self._reader = reader
        self._writer = writer

    async def complete_scans(self) -> None:
        """Repeat the scans that failed at the start, until they succeed or repair has ended."""
        directory, inventory = self._directory, self._inventory
        log = RateLimitedLog(_logger)
        while directory.scan_errors:
            for pack, error in list(directory.scan_errors.items()):
                log.log_error(f"cannot list all records of {pack.path}, repairing: {error}")
                digests = await directory.rescan_pack(pack, inventory.needs_earlier_copy)
                inventory.record_unverified_copies(digests)
            await asyncio.sleep(RESCAN_INTERVAL_S)

    async def run_scrubs(self) -> None:
        """Read every blob from the disk. The reader reports corrupt ones, for repair."""
        while True:
            await asyncio.sleep(SCRUB_PAUSE_S)
            packs = list(self._directory.packs)
            # A pass can take longer than the time between two restarts.
            random.shuffle(packs)
            for pack in packs:
                await asyncio.to_thread(evict_cached_pages, pack.path)
                async for result in self.read_blobs(self._directory.list_digests(pack)):
                    byte_count = sum(len(blob.data) for blob in result.blobs)
                    await asyncio.sleep(byte_count / SCRUB_BYTES_PER_S)

    async def run_compactions(self) -> None:
        while True:
            space = await retry_disk_call(self._directory.measure_space, "measure the free space")
            budget_bytes = self._compute_budget(space)
            await self._directory.release_packs(self._count_excess_bytes(space))
            packs, max_pack_bytes = list(self._directory.packs), self._directory.max_pack_bytes
            pack = select_pack_to_compact(packs, budget_bytes, max_pack_bytes)
            if pack is None or not await self._compact_pack(pack):
                await asyncio.sleep(self._directory.scale_interval(COMPACTION_CHECK_INTERVAL_S))

    def _count_excess_bytes(self, space: Space) -> int:
        """Return how many bytes of spare packs to delete, for the log or for `disk_limit_mb`."""
        limit_bytes = BLOB_SHARE_OF_DISK * (self._inventory.disk_limit_mb or math.inf) * 1e6
        excess_bytes = self._directory.count_file_bytes() - limit_bytes
        return int(max(excess_bytes, -space.count_usable_bytes(SPARE_RESERVE_SHARE)))

    def _compute_budget(self, space: Space) -> float | None:
        """Return the size up to which the packs may grow by garbage, if the run sets a limit."""
        if (limit_mb := self._inventory.disk_limit_mb) is None:
            return None
        free_bytes = space.count_usable_bytes(GARBAGE_RESERVE_SHARE)
        file_bytes = self._directory.count_file_bytes()
        spare_bytes = SPARE_PACK_COUNT * min(PACK_BYTES, self._directory.max_pack_bytes)
        return min(BLOB_SHARE_OF_DISK * limit_mb * 1e6 - spare_bytes, file_bytes + free_bytes)

    async def _compact_pack(self, pack: Pack) -> bool:
        """Copy the blobs of `pack` to the open pack. Return False if the disk refuses."""
        try:
            async for result in self.read_blobs(self._directory.list_digests(pack)):
                await self.write_copies(result.blobs)
                _COMPACTED_BYTES.inc(sum(len(blob.data) for blob in result.blobs))
                if result.unreadable_digests:
                    return False
        except RefusedError:
            return False
        return True

    async def read_blobs(self, digests: list[bytes]) -> AsyncIterator[ReadResult]:
        while digests:
            result = await self._reader.read_blobs(digests)
            digests = digests[result.answered_count :]
            yield result

    def record_verified_blobs(self, blobs: list[Blob]) -> list[bytes]:
        """Return the digests of `blobs`, less those that were collected during their read."""
        digests = [blob.digest for blob in blobs if blob.digest in self._directory.index]
        self._inventory.record_copies(digests)
        return digests

    async def write_copies(self, blobs: list[Blob]) -> None:
        if not blobs:
            return
        written: asyncio.Future[RefusedError | None] = asyncio.get_running_loop().create_future()

        def finish_write(error: RefusedError | None) -> None:
            if error is None:
                self._inventory.record_copies([blob.digest for blob in blobs])
            written.set_result(error)

        self._writer.queue_blobs(blobs, finish_write)
        if error := await asyncio.shield(written):
            raise error


async def retry_disk_call(call: Callable[[], Awaitable[T]], description: str) -> T:
    """Repeat `call`, and log its failures, until it raises no OSError."""
    backoff = Backoff(max_s=MAX_DISK_RETRY_DELAY_S)
    log = RateLimitedLog(_logger)
    while True:
        try:
            return await call()
        except OSError as error:
            log.log_error(f"cannot {description}, retrying: {error}")
            await backoff.sleep()


def select_pack_to_compact(
    packs: Sequence[Pack], budget_bytes: float | None, max_pack_bytes: float = math.inf
) -> Pack | None:
    """Return the idle pack with the most garbage per copied byte, if there is too much garbage."""
    idle_packs = [pack for pack in packs if pack.user_count == 0 and pack.indexed_count > 0]
    live_bytes = sum(pack.count_needed_bytes() for pack in idle_packs)
    garbage_bytes = sum(pack.file_bytes for pack in idle_packs) - live_bytes
    if budget_bytes is None:
        allowed_bytes = DEFAULT_GARBAGE_RATIO * live_bytes
    else:
        unused_bytes = budget_bytes - sum(pack.file_bytes for pack in packs)
        min_bytes, max_bytes = (ratio * live_bytes for ratio in GARBAGE_RATIO_RANGE)
        allowed_bytes = min(max(garbage_bytes + unused_bytes, min_bytes), max_bytes)
    if garbage_bytes <= max(min(MIN_GARBAGE_BYTES, max_pack_bytes), allowed_bytes):
        return None
    return min(idle_packs, key=lambda pack: pack.count_needed_bytes() / pack.file_bytes)
