"""Group commit: one lane of writes, with its own queue, thread and pack file."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial

from msgspec import Struct
from prometheus_client import Counter, Histogram

from rollex.protocol.errors import Reason, RefusedError
from rollex.storage.blob_batch import ENTRY, Blob
from rollex.storage.call_thread import CallThread
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.pack_file import Pack

PACK_BYTES = 32 * 2**20
# The unused end of a large recycled file counts as garbage, and must not trigger compaction.
MIN_FILL_SHARE = 0.9
# Bounds the time for which one lane's write can occupy the disk ahead of another's.
MAX_GROUP_BYTES = 4 * 2**20
MAX_QUEUED_BYTES = 64 * 2**20
WRITE_RETRY_DELAY_S = 0.1
# The share of a pack that is written before the next one is prepared.
PREPARATION_START_SHARE = 0.125
# The next pack is filled with zeros in steps, so that a commit waits behind one step at most.
ZERO_FILL_BYTES = 2**20
# In a faster lane, writing every byte twice costs more than the metadata does.
MAX_ZERO_FILL_BYTES_PER_S = 32 * 2**20
# A virtual machine may map unused memory at only 250 MB/s a thread.
CACHE_LOAD_THREAD_COUNT = 4

_logger = logging.getLogger(__name__)
_WRITTEN_BYTES = Counter("rollex_store_written_bytes", "Bytes of blobs made durable.", ["lane"])
_WRITE_ERRORS = Counter("rollex_store_write_errors", "Failed writes and fsyncs.", ["lane"])
_COMMIT_SECONDS = Histogram(
    "rollex_store_commit_seconds",
    "Time to write and fsync one group of blobs.",
    ["lane"],
    buckets=(0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 1, 5),
)

WriteCallback = Callable[[RefusedError | None], None]


class _Write(Struct):
    blobs: Sequence[Blob]
    byte_count: int
    on_done: WriteCallback


class PackWriter:
    """Writes whatever was queued during the previous fsync as one record.

    With `prepares_packs`, the next pack is opened ahead of its use and, if records are small,
    filled with zeros. An fsync then changes no metadata, which halves its time and CPU cost
    (journal/blob-store-latency.md).
    """

    def __init__(
        self,
        directory: PackDirectory,
        lane: str,
        reserve_share: float,
        *,
        prepares_packs: bool = False,
    ) -> None:
        self._directory = directory
        self._lane = lane
        self._reserve_share = reserve_share
        self._queue: deque[_Write] = deque()
        self._queued_bytes = 0
        self._has_writes = asyncio.Event()
        self._pack: Pack | None = None
        self._prepares_packs = prepares_packs
        self._pack_taken_at = 0.0
        self._next_pack: asyncio.Task[Pack | None] | None = None
        self._is_waiting_for_pack = False
        self._is_failing = False
        self._written_bytes = _WRITTEN_BYTES.labels(lane)
        self._commit_seconds = _COMMIT_SECONDS.labels(lane)

    def queue_blobs(self, blobs: Sequence[Blob], on_done: WriteCallback) -> None:
        """Call `on_done` with a refusal, or with None once `blobs` are durable.

        The call is made in the same event-loop step that indexes the blobs, so garbage
        collection cannot run in between.
        """
        if self._queued_bytes > MAX_QUEUED_BYTES:
            detail = f"lane {self._lane} has more than {MAX_QUEUED_BYTES} bytes queued"
            on_done(RefusedError(Reason.RATE_LIMITED, detail))
            return
        byte_count = ENTRY.size * len(blobs)
        for blob in blobs:
            byte_count += len(blob.data)
            if previous := self._directory.find_location(blob.digest):
                blob.flags |= previous.flags
        self._queue.append(_Write(blobs, byte_count, on_done))
        self._queued_bytes += byte_count
        self._has_writes.set()

    async def run_commits(self) -> None:
        """Commit queued writes until cancelled."""
        with (
            CallThread(f"pack-{self._lane}") as thread,
            CallThread(f"fill-{self._lane}") as fill_thread,
        ):
            try:
                while True:
                    await self._has_writes.wait()
                    await self._commit_next_group(thread)
                    if self._needs_next_pack():
                        self._next_pack = asyncio.create_task(self._prepare_pack(fill_thread))
            finally:
                if self._next_pack is not None:
                    self._next_pack.cancel()

    async def _commit_next_group(self, thread: CallThread) -> None:
        group = self._take_group()
        try:
            await self._commit_group(group, thread)
        except OSError as error:
            self._fail_writes(group, error)
            await asyncio.sleep(WRITE_RETRY_DELAY_S)

    def _take_group(self) -> list[_Write]:
        group = []
        group_bytes = 0
        while self._queue and group_bytes < MAX_GROUP_BYTES:
            group.append(self._queue.popleft())
            group_bytes += group[-1].byte_count
        self._queued_bytes -= group_bytes
        if not self._queue:
            self._has_writes.clear()
        return group

    async def _commit_group(self, group: list[_Write], thread: CallThread) -> None:
        if self._pack is None:
            self._pack = await self._take_next_pack()
            self._pack_taken_at = time.monotonic()
        blobs = [blob for write in group for blob in write.blobs]
        started_at = time.monotonic()
        locations = await thread.start_call(partial(self._pack.append_record, blobs))
        self._commit_seconds.observe(time.monotonic() - started_at)
        for blob, location in zip(blobs, locations, strict=True):
            self._directory.add_blob(blob.digest, location)
        for write in group:
            write.on_done(None)
        byte_count = sum(write.byte_count for write in group)
        self._written_bytes.inc(byte_count)
        if self._is_failing:
            self._is_failing = False
            _logger.info("lane %s writes again", self._lane)
        if self._pack.end_offset >= max(PACK_BYTES, MIN_FILL_SHARE * self._pack.file_bytes):
            self._release_pack()

    def _needs_next_pack(self) -> bool:
        return (
            self._prepares_packs
            and self._next_pack is None
            and self._pack is not None
            and self._pack.end_offset >= PREPARATION_START_SHARE * PACK_BYTES
        )

    async def _prepare_pack(self, thread: CallThread) -> Pack | None:
        """Return an open pack, filled as far as time allows, or None if the disk refuses."""
        pack = None
        elapsed_s = time.monotonic() - self._pack_taken_at
        writes_zeros = elapsed_s > PREPARATION_START_SHARE * PACK_BYTES / MAX_ZERO_FILL_BYTES_PER_S
        try:
            space = await self._directory.measure_space()
            # The current pack may still grow too. Near the reserve, a pack is opened when needed.
            if space.count_usable_bytes(self._reserve_share) < 2 * PACK_BYTES:
                return None
            pack = await self._directory.open_pack(self._reserve_share)
            while writes_zeros and pack.file_bytes < PACK_BYTES and not self._is_waiting_for_pack:
                byte_count = min(ZERO_FILL_BYTES, PACK_BYTES - pack.file_bytes)
                await thread.start_call(partial(pack.append_zeros, byte_count))
            if (hole_offset := pack.file_bytes) < PACK_BYTES:
                await thread.start_call(partial(pack.append_hole, PACK_BYTES - hole_offset))
                _start_cache_load(pack, hole_offset)
        except OSError:
            # A lasting error recurs, and is reported, when the next pack is needed.
            if pack is not None:
                pack.user_count -= 1
            return None
        return pack

    async def _take_next_pack(self) -> Pack:
        pack = None
        if self._next_pack is not None:
            self._is_waiting_for_pack = True
            pack = await self._next_pack
            self._next_pack, self._is_waiting_for_pack = None, False
        return pack or await self._directory.open_pack(self._reserve_share)

    def _fail_writes(self, group: list[_Write], error: OSError) -> None:
        _WRITE_ERRORS.labels(self._lane).inc()
        if not self._is_failing:
            self._is_failing = True
            _logger.error("lane %s refuses blobs until the disk works: %s", self._lane, error)
        self._release_pack()
        refusal = RefusedError(Reason.UNAVAILABLE, f"the store cannot write: {error}")
        while group:
            for write in group:
                write.on_done(refusal)
            group = self._take_group()

    def _release_pack(self) -> None:
        if self._pack is not None:
            self._pack.user_count -= 1
            self._pack = None


def _start_cache_load(pack: Pack, start_offset: int) -> None:
    """Allocate the page cache of `pack` from `start_offset` on. Writes need not wait for it."""
    step_bytes = PACK_BYTES // CACHE_LOAD_THREAD_COUNT
    for offset in range(start_offset, PACK_BYTES, step_bytes):
        asyncio.get_running_loop().run_in_executor(None, pack.load_cache, offset, step_bytes)
