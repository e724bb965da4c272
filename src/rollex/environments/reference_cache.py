"""Reads parts of reference files, with a bound on the memory that they take."""

import asyncio
import contextlib
from collections import OrderedDict
from collections.abc import AsyncIterator

from rollex.protocol.manifests import StoredFile
from rollex.protocol.swarm import Priority
from rollex.weights.cache.sources import ChunkSource
from rollex.weights.format.index import FileIndex

MAX_CACHED_BYTES = 96 * 2**20
# A reference in use has up to three copies on its way to a scoring process.
MAX_RESERVED_BYTES = 64 * 2**20


class ReferenceCache:
    def __init__(self, source: ChunkSource) -> None:
        self._source = source
        self._indexes: dict[StoredFile, FileIndex] = {}
        # The least recently used comes first.
        self._entries: OrderedDict[tuple[StoredFile, range], bytes] = OrderedDict()
        self._cached_bytes = self._reserved_bytes = 0
        self._reservation_lock = asyncio.Lock()
        self._has_released = asyncio.Event()

    @contextlib.asynccontextmanager
    async def reserve_bytes(self, byte_count: int) -> AsyncIterator[None]:
        """Wait in order of arrival. A reservation above the limit waits for all others."""
        async with self._reservation_lock:
            while self._reserved_bytes and self._reserved_bytes + byte_count > MAX_RESERVED_BYTES:
                self._has_released.clear()
                await self._has_released.wait()
            self._reserved_bytes += byte_count
        try:
            yield
        finally:
            self._reserved_bytes -= byte_count
            self._has_released.set()

    async def fetch_bytes(self, file: StoredFile, location: range) -> bytes:
        key = file, location
        if key not in self._entries:
            data = b"".join([part async for part in self.stream_bytes(file, location)])
            self._cached_bytes += len(data) * (key not in self._entries)
            self._entries[key] = data
        self._entries.move_to_end(key)
        data = self._entries[key]
        while self._cached_bytes > MAX_CACHED_BYTES:
            self._cached_bytes -= len(self._entries.popitem(last=False)[1])
        return data

    async def stream_bytes(self, file: StoredFile, location: range) -> AsyncIterator[memoryview]:
        if (index := self._indexes.get(file)) is None:
            index = self._indexes[file] = await self._source.fetch_index(file.index_digest)
        chunks = range(location.start // index.chunk_size, index.count_chunks(location.stop))
        offset = index.get_offset(chunks.start)
        async for data in self._source.stream_chunks(
            file.index_digest, index, chunks, Priority.NEWEST
        ):
            yield memoryview(data)[max(0, location.start - offset) : location.stop - offset]
            offset += len(data)
