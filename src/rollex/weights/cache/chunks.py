"""A single-flight memory cache of chunks, which passes each one on as soon as it arrives."""

import asyncio
from collections import OrderedDict
from collections.abc import AsyncGenerator, Awaitable, Callable, Container, Coroutine, Sequence
from contextlib import aclosing
from functools import partial
from itertools import takewhile
from typing import Any, NamedTuple, TypeAlias, TypeVar

from prometheus_client import Counter

from rollex.protocol.errors import RollexError, UnavailableError
from rollex.protocol.swarm import Priority
from rollex.weights.cache.fetch_slots import (
    MAX_CONCURRENT_FETCHES,
    MAX_FETCHES_PER_FILE,
    MAX_FETCHES_PER_WORKER,
    KeyedSemaphores,
)
from rollex.weights.cache.sources import ChunkSource, iterate_run_lengths
from rollex.weights.format.index import FileIndex
from rollex.weights.parallel import Bytes

MAX_FETCH_BYTES = 16 * 1024 * 1024
MAX_CACHED_INDEXES = 128
# Bounds the load that requests for made-up digests put on the upstream.
MAX_PENDING_INDEXES = 16
MAX_PENDING_INDEXES_PER_WORKER = 4
# A run of chunks is a copy that lives until its reader has taken it. Beyond this total, readers
# get single chunks, which are not copied.
MAX_COPIED_BYTES = 64 * 1024 * 1024
_ENTRY_OVERHEAD_BYTES = 200
# How many failed fetches of other workers a reader outlasts.
_MAX_SHARED_FAILURES = 3

T = TypeVar("T")


class _Failure(NamedTuple):
    """The result of a failed fetch. It is not raised, because nobody may be waiting for it."""

    error: RollexError
    # The worker that began the fetch.
    worker_id: int | None


_ChunkFuture: TypeAlias = asyncio.Future[bytes | _Failure]

FETCHED_BYTES = Counter("rollex_weight_fetched_bytes", "Bytes of chunks that caches fetched")


class ChunkCache(ChunkSource):
    """Fetches each chunk from `upstream` once, however many readers ask for it at a time."""

    def __init__(self, upstream: ChunkSource, max_bytes: int) -> None:
        # The indexes of the run's current files, which no limit on pending fetches delays.
        self.listed_digests: Container[bytes] = ()
        self._upstream = upstream
        self._free_bytes = max_bytes
        self._copied_bytes = 0
        # Both by digest, least recently used first.
        self._indexes: OrderedDict[bytes, FileIndex] = OrderedDict()
        self._chunks: OrderedDict[bytes, bytes] = OrderedDict()
        self._pending_indexes: dict[bytes, asyncio.Task[FileIndex | _Failure]] = {}
        # By pending index, the worker that began its fetch. Listed ones have no entry.
        self._requester_ids: dict[bytes, int | None] = {}
        self._pending_chunks: dict[bytes, _ChunkFuture] = {}
        self._fetch_slots = asyncio.Semaphore(MAX_CONCURRENT_FETCHES)
        self._file_slots = KeyedSemaphores(MAX_FETCHES_PER_FILE)
        self._worker_slots = KeyedSemaphores(MAX_FETCHES_PER_WORKER)
        self._tasks: set[asyncio.Task[Any]] = set()

    async def fetch_index(self, index_digest: bytes, worker_id: int | None = None) -> FileIndex:
        is_known = index_digest in self._indexes or index_digest in self._pending_indexes
        if not is_known and index_digest not in self.listed_digests:
            own_count = 0 if worker_id is None else [*self._requester_ids.values()].count(worker_id)
            if own_count >= MAX_PENDING_INDEXES_PER_WORKER:
                raise UnavailableError(f"worker {worker_id} waits for {own_count} other indexes")
            if len(self._requester_ids) >= MAX_PENDING_INDEXES:
                raise UnavailableError(f"{MAX_PENDING_INDEXES} other indexes are being fetched")
            self._requester_ids[index_digest] = worker_id
        return await self.fetch_listed_index(index_digest, worker_id)

    async def fetch_listed_index(
        self, index_digest: bytes, worker_id: int | None = None
    ) -> FileIndex:
        """Fetch an index that a manifest lists, however many others are being fetched."""
        return await _share_fetch(partial(self._wait_for_index, index_digest, worker_id), worker_id)

    async def stream_chunks(
        self,
        index_digest: bytes,
        index: FileIndex,
        chunks: range,
        priority: Priority,
        worker_id: int | None = None,
    ) -> AsyncGenerator[Bytes, None]:
        run_lengths = iterate_run_lengths(index, chunks)
        while chunks:
            run_length = next(run_lengths) if self._copied_bytes < MAX_COPIED_BYTES else 1
            run = self._read_cached_prefix(index.list_digests(chunks[:run_length]))
            if not run:
                wait = partial(self._wait_for_chunk, index_digest, index, chunks, worker_id)
                run = [await _share_fetch(wait, worker_id)]
            chunks = chunks[len(run) :]
            data = b"".join(run)
            copied_bytes = len(data) if len(run) > 1 else 0
            self._copied_bytes += copied_bytes
            try:
                yield data
            finally:
                self._copied_bytes -= copied_bytes

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _read_cached_prefix(self, digests: Sequence[bytes]) -> list[bytes]:
        cached = list(takewhile(self._chunks.__contains__, digests))
        for digest in cached:
            self._chunks.move_to_end(digest)
        return list(map(self._chunks.__getitem__, cached))

    async def _wait_for_index(
        self, index_digest: bytes, worker_id: int | None
    ) -> FileIndex | _Failure:
        if index_digest in self._indexes:
            self._indexes.move_to_end(index_digest)
            return self._indexes[index_digest]
        if index_digest not in self._pending_indexes:
            load = self._load_index(index_digest, worker_id)
            self._pending_indexes[index_digest] = self._start_task(load)
        return await asyncio.shield(self._pending_indexes[index_digest])

    async def _wait_for_chunk(
        self, index_digest: bytes, index: FileIndex, chunks: range, worker_id: int | None
    ) -> bytes | _Failure:
        """Return the first of `chunks`, and fetch the missing ones that follow it too."""
        first_digest = index.get_digest(chunks.start)
        if first_digest not in self._chunks and first_digest not in self._pending_chunks:
            # Chunks become pending only with a slot, so nobody waits in another worker's queue.
            slots = self._worker_slots.get_semaphore(object() if worker_id is None else worker_id)
            await slots.acquire()
            if missing := self._mark_pending(index, chunks):
                task = self._start_task(self._load_chunks(index_digest, index, missing, worker_id))
                task.add_done_callback(lambda _: slots.release())
            else:
                slots.release()
        if first_digest in self._chunks:
            return self._chunks[first_digest]
        return await asyncio.shield(self._pending_chunks[first_digest])

    def _mark_pending(self, index: FileIndex, chunks: range) -> range:
        """Return the leading `chunks` that were neither cached nor pending, for one fetch."""
        missing_count = 0
        for chunk_index in chunks[: max(1, MAX_FETCH_BYTES // index.chunk_size)]:
            digest = index.get_digest(chunk_index)
            if digest in self._chunks or digest in self._pending_chunks:
                break
            self._pending_chunks[digest] = asyncio.get_running_loop().create_future()
            missing_count += 1
        return chunks[:missing_count]

    async def _load_index(self, index_digest: bytes, worker_id: int | None) -> FileIndex | _Failure:
        try:
            index = await self._upstream.fetch_index(index_digest)
        except RollexError as error:
            return _Failure(error, worker_id)
        finally:
            del self._pending_indexes[index_digest]
            self._requester_ids.pop(index_digest, None)
        self._indexes[index_digest] = index
        if len(self._indexes) > MAX_CACHED_INDEXES:
            self._indexes.popitem(last=False)
        return index

    async def _load_chunks(
        self, index_digest: bytes, index: FileIndex, chunks: range, worker_id: int | None
    ) -> None:
        failure: RollexError = UnavailableError("the fetch was interrupted")
        stream = self._upstream.stream_chunks(index_digest, index, chunks, Priority.FORWARDED)
        file_slots = self._file_slots.get_semaphore(index_digest)
        try:
            async with file_slots, self._fetch_slots, aclosing(stream):
                async for data in stream:
                    FETCHED_BYTES.inc(len(data))
                    for offset in range(0, len(data), index.chunk_size):
                        chunk = bytes(data[offset : offset + index.chunk_size])
                        self._add_chunk(index.get_digest(chunks.start), chunk)
                        chunks = chunks[1:]
        except RollexError as error:
            failure = error
        finally:
            for chunk_index in chunks:
                future = self._pending_chunks.pop(index.get_digest(chunk_index))
                future.set_result(_Failure(failure, worker_id))

    def _add_chunk(self, digest: bytes, chunk: bytes) -> None:
        self._pending_chunks.pop(digest).set_result(chunk)
        self._chunks[digest] = chunk
        self._free_bytes -= len(chunk) + _ENTRY_OVERHEAD_BYTES
        while self._free_bytes < 0:
            _, evicted = self._chunks.popitem(last=False)
            self._free_bytes += len(evicted) + _ENTRY_OVERHEAD_BYTES

    def _start_task(self, coroutine: Coroutine[None, None, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task


async def _share_fetch(wait: Callable[[], Awaitable[T | _Failure]], worker_id: int | None) -> T:
    """Repeat `wait` after another worker's fetch fails: a relay's fetch has that worker's token."""
    result = await wait()
    for _ in range(_MAX_SHARED_FAILURES):
        if isinstance(result, _Failure) and result.worker_id != worker_id:
            result = await wait()
    if isinstance(result, _Failure):
        raise result.error
    return result
