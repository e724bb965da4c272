"""Group commit: one queue of writes, with its own thread and pack file."""

import asyncio
import contextlib
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial
from queue import SimpleQueue

from msgspec import Struct
from prometheus_client import Counter, Histogram

from rollex.protocol.errors import Reason, RefusedError
from rollex.storage.blob_batch import ENTRY, Blob
from rollex.storage.call_thread import CallThread
from rollex.storage.pack_directory import PackDirectory
from rollex.storage.pack_file import Location, Pack
from rollex.storage.write_monitor import WriteMonitor

PACK_BYTES = 32 * 2**20
# The unused end of a large recycled file counts as garbage. It must stay under the minimum of
# `GARBAGE_RATIO_RANGE`, or compaction copies the same blobs between recycled files without end.
MIN_FILL_SHARE = 0.95
# Bounds the time for which one queue's write can occupy the disk ahead of another's.
MAX_GROUP_BYTES = 4 * 2**20
MAX_QUEUED_BYTES = 64 * 2**20
WRITE_RETRY_DELAY_S = 0.1
# A queue may run this many commits ahead of `commit_interval_s`, so a light load never waits.
COMMIT_BURST_COUNT = 20
# Slow commits show a busy machine. The interval then grows, up to the factor, so that they take
# this share of the time (journal/store-cpu.md). It does not after a commit of half of
# MAX_GROUP_BYTES, or it would bound the throughput.
COMMIT_SHARE_OF_TIME, MAX_INTERVAL_FACTOR = 0.5, 3
# The share of a pack that is written before the next one is prepared.
PREPARATION_START_SHARE = 0.125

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

    With `prepares_packs`, the next pack is opened ahead of its use, so that no commit waits for
    the directory's fsync (journal/blob-store-latency.md).

    Commits are on average `commit_interval_s` apart or more. Each takes the GIL from the event
    loop and writes the file's metadata, whatever its size (journal/stage-rooflines.md).
    """

    def __init__(
        self,
        directory: PackDirectory,
        queue_name: str,
        reserve_share: float,
        *,
        prepares_packs: bool = False,
        commit_interval_s: float = 0.0,
    ) -> None:
        self.monitor = WriteMonitor()
        self._directory = directory
        self._queue_name = queue_name
        self._reserve_share = reserve_share
        # Each write enters both. The event loop empties the first, and the thread the second.
        self._unanswered: deque[_Write] = deque()
        self._unwritten: SimpleQueue[_Write | None] = SimpleQueue()
        self._queued_bytes = 0
        self._has_writes = asyncio.Event()
        self._prepares_packs = prepares_packs
        self._next_pack: asyncio.Task[Pack | None] | None = None
        self._commit_interval_s = commit_interval_s
        self._next_commit_at = -math.inf
        self._is_failing = False
        self._callback_error: Exception | None = None
        self._written_bytes = _WRITTEN_BYTES.labels(queue_name)
        # The series must exist at 0, or Prometheus sees no increase at the first error.
        self._write_errors = _WRITE_ERRORS.labels(queue_name)
        self._commit_seconds = _COMMIT_SECONDS.labels(queue_name)

    def queue_blobs(self, blobs: Sequence[Blob], on_done: WriteCallback) -> None:
        """Call `on_done` with a refusal, or with None once `blobs` are durable.

        The call is made in the same event-loop step that indexes the blobs, so garbage
        collection cannot run in between.
        """
        if self._queued_bytes > MAX_QUEUED_BYTES:
            detail = f"queue {self._queue_name} has more than {MAX_QUEUED_BYTES} bytes queued"
            on_done(RefusedError(Reason.RATE_LIMITED, detail))
            return
        byte_count = ENTRY.size * len(blobs)
        for blob in blobs:
            byte_count += len(blob.data)
            if previous := self._directory.find_location(blob.digest):
                blob.flags |= previous.flags
        write = _Write(blobs, byte_count, on_done)
        self.monitor.record_start()
        self._unanswered.append(write)
        self._unwritten.put(write)
        self._queued_bytes += byte_count
        self._has_writes.set()

    async def run_commits(self) -> None:
        """Commit queued writes until cancelled."""
        with CallThread(f"pack-{self._queue_name}") as thread:
            try:
                while True:
                    await self._has_writes.wait()
                    try:
                        await self._write_pack(thread)
                    except OSError as error:
                        self._fail_writes(error)
                        await asyncio.sleep(WRITE_RETRY_DELAY_S)
            finally:
                self._unwritten.put(None)
                self._prepares_packs = False
                if self._next_pack is not None:
                    self._next_pack.cancel()

    @property
    def _pack_bytes(self) -> int:
        return min(PACK_BYTES, self._directory.max_pack_bytes)

    async def _write_pack(self, thread: CallThread) -> None:
        pack = await self._take_next_pack()
        try:
            await thread.start_call(partial(self._commit_groups, pack, asyncio.get_running_loop()))
        finally:
            pack.user_count -= 1
            if self._callback_error is not None:
                raise RuntimeError(f"queue {self._queue_name} failed") from self._callback_error

    def _commit_groups(self, pack: Pack, loop: asyncio.AbstractEventLoop) -> None:
        """Run on the queue's thread until `pack` is full. No commit waits for the event loop."""
        while pack.end_offset < max(self._pack_bytes, MIN_FILL_SHARE * pack.file_bytes):
            if (group := self._take_group()) is None:
                return
            group_bytes = sum(write.byte_count for write in group)
            end_offset = pack.end_offset + group_bytes
            if end_offset > pack.file_bytes:
                self._directory.check_free_space(self._reserve_share, end_offset - pack.file_bytes)
            started_at = time.monotonic()
            locations = pack.append_record([blob for write in group for blob in write.blobs])
            duration_s = time.monotonic() - started_at
            finish_group = partial(self._finish_group, pack, len(group), locations, duration_s)
            loop.call_soon_threadsafe(self._run_callback, finish_group)
            self._limit_commit_rate(group_bytes, duration_s)

    def _limit_commit_rate(self, group_bytes: int, duration_s: float) -> None:
        now, interval_s = time.monotonic(), self._commit_interval_s
        earliest_at = now - COMMIT_BURST_COUNT * interval_s
        if group_bytes < MAX_GROUP_BYTES / 2:
            max_interval_s = MAX_INTERVAL_FACTOR * interval_s
            interval_s = min(max(duration_s / COMMIT_SHARE_OF_TIME, interval_s), max_interval_s)
        self._next_commit_at = max(self._next_commit_at, earliest_at) + interval_s
        if self._next_commit_at > now:
            time.sleep(self._next_commit_at - now)

    def _run_callback(self, callback: Callable[[], None]) -> None:
        """Make `run_commits` fail if `callback` does. The event loop would only log the error."""
        try:
            callback()
        except Exception as error:
            self._callback_error = error
            self._unwritten.put(None)

    def _take_group(self) -> list[_Write] | None:
        """Block until there are writes. Return None once the queue has stopped."""
        group = []
        group_bytes = 0
        while write := self._unwritten.get():
            group.append(write)
            group_bytes += write.byte_count
            if group_bytes >= MAX_GROUP_BYTES or self._unwritten.empty():
                return group
        return None

    def _finish_group(
        self, pack: Pack, write_count: int, locations: list[Location], duration_s: float
    ) -> None:
        group = [self._unanswered.popleft() for _ in range(write_count)]
        blobs = [blob for write in group for blob in write.blobs]
        for blob, location in zip(blobs, locations, strict=True):
            self._directory.add_blob(blob.digest, location)
        self._answer_writes(group, None)
        self._commit_seconds.observe(duration_s)
        self._written_bytes.inc(sum(write.byte_count for write in group))
        if self._is_failing:
            self._is_failing = False
            _logger.info("queue %s writes again", self._queue_name)
        if (
            self._prepares_packs
            and self._next_pack is None
            and pack.end_offset >= PREPARATION_START_SHARE * self._pack_bytes
        ):
            self._next_pack = asyncio.create_task(self._prepare_pack())

    def _answer_writes(self, writes: list[_Write], error: RefusedError | None) -> None:
        self.monitor.record_result(None, has_more_writes=bool(self._unanswered))
        if not self._unanswered:
            self._has_writes.clear()
        for write in writes:
            self._queued_bytes -= write.byte_count
            write.on_done(error)

    async def _prepare_pack(self) -> Pack | None:
        # A lasting error recurs, and is reported, when the next pack is needed.
        with contextlib.suppress(OSError):
            space = await self._directory.measure_space()
            # The current pack may still grow too. Near the reserve, a pack is opened when needed.
            if space.count_usable_bytes(self._reserve_share) >= 2 * self._pack_bytes:
                return await self._directory.open_pack(self._reserve_share)
        return None

    async def _take_next_pack(self) -> Pack:
        pack = await self._next_pack if self._next_pack else None
        self._next_pack = None
        return pack or await self._directory.open_pack(self._reserve_share)

    def _fail_writes(self, error: OSError) -> None:
        self._write_errors.inc()
        if not self._is_failing:
            self._is_failing = True
            _logger.error(
                "queue %s refuses blobs until the disk works: %s", self._queue_name, error
            )
        refusal = RefusedError(Reason.UNAVAILABLE, f"the store cannot write: {error}")
        writes = list(self._unanswered)
        self._unanswered, self._unwritten = deque(), SimpleQueue()
        self._answer_writes(writes, refusal)
        self.monitor.record_result(error, has_more_writes=bool(self._unanswered))
