"""A file that is being downloaded, whose checked chunks can be read while others arrive."""

import asyncio
import contextlib
import mmap
import threading
import weakref
from pathlib import Path
from typing import Self

from rollex.protocol.blobs import compute_digest
from rollex.weights.cache.directory import detect_unreadable_file
from rollex.weights.cache.memory import SharedBuffer, copy_to_shared_buffer, read_to_shared_buffer
from rollex.weights.format.index import FileIndex
from rollex.weights.parallel import Buffer, Bytes, map_in_order, run_by_size


class Download:
    """The chunks of one file, in memory. Callers write only chunks that match the index."""

    def __init__(self, index_digest: bytes, index: FileIndex, buffer: Buffer | None = None) -> None:
        self.index_digest = index_digest
        self.index = index
        self.buffer: Buffer = bytearray(index.size) if buffer is None else buffer
        self._is_present = bytearray(index.chunk_count)

    def mark_complete(self) -> Self:
        """For a file that the caller has and has checked."""
        self._is_present = bytearray(b"\x01" * self.index.chunk_count)
        return self

    @property
    def present_share(self) -> float:
        return self._is_present.count(1) / max(1, self.index.chunk_count)

    def count_missing_bytes(self) -> int:
        """Return an upper bound: the last chunk may be shorter than `index.chunk_size`."""
        return min(self.index.size, self._is_present.count(0) * self.index.chunk_size)

    def find_missing(self, chunks: range) -> range:
        """Return the first run of missing chunks within `chunks`; it is empty if there is none."""
        start = self._find_flag(0, chunks)
        return range(start, self._find_flag(1, range(start, chunks.stop)))

    async def write_chunks(self, first_chunk: int, data: Bytes) -> None:
        await self._write_bytes(self.index.get_offset(first_chunk), data)
        chunk_count = self.index.count_chunks(len(data))
        self._is_present[first_chunk : first_chunk + chunk_count] = b"\x01" * chunk_count

    async def read_chunks(self, chunks: range) -> Bytes:
        start, stop = self.index.get_offset(chunks.start), self.index.get_offset(chunks.stop)
        return memoryview(self.buffer)[start:stop]

    def copy_to_memory(self, reused: SharedBuffer | None) -> SharedBuffer:
        """It blocks, and may overwrite `reused`."""
        return copy_to_shared_buffer(self.buffer)

    def release_memory(self) -> None:
        """Stop counting the pages of a mapped file toward this process."""

    async def _write_bytes(self, offset: int, data: Bytes) -> None:
        memoryview(self.buffer)[offset : offset + len(data)] = data

    def _find_flag(self, flag: int, chunks: range) -> int:
        position = self._is_present.find(flag, chunks.start, chunks.stop)
        return chunks.stop if position < 0 else position


class DiskDownload(Download):
    """The chunks of one file, at their final offsets in `path`.

    No progress record is kept: `find_resumable_chunks` hashes what an earlier process left.
    """

    def __init__(self, index_digest: bytes, index: FileIndex, path: Path) -> None:
        self.path = path
        self._file_lock = threading.Lock()
        with path.open("ab") as file:
            if file.tell() != index.size:
                file.truncate(index.size)
        # It stays open, so that the download survives the deletion of its directory.
        self._file = path.open("r+b")
        weakref.finalize(self, self._file.close)
        super().__init__(index_digest, index, map_file(path))

    async def find_resumable_chunks(self) -> None:
        def check_chunk(chunk_index: int) -> bool:
            data = self._read_chunks(range(chunk_index, chunk_index + 1))
            return compute_digest(data) == self.index.get_digest(chunk_index)

        flags = map_in_order(check_chunk, range(self.index.chunk_count), self.index.size)
        self._is_present = await run_by_size(self.index.size, lambda: bytearray(flags))

    async def read_chunks(self, chunks: range) -> Bytes:
        return await asyncio.to_thread(self._read_chunks, chunks)

    def copy_to_memory(self, reused: SharedBuffer | None) -> SharedBuffer:
        with self._file_lock, detect_unreadable_file(self.path):
            return read_to_shared_buffer(self._file, self.index.size, reused)

    def release_memory(self) -> None:
        if isinstance(self.buffer, mmap.mmap):
            with contextlib.suppress(AttributeError, OSError):
                self.buffer.madvise(mmap.MADV_DONTNEED)

    def _read_chunks(self, chunks: range) -> bytes:
        # Reading a hole through the mapping would raise SIGBUS on a full tmpfs.
        with self._file_lock, detect_unreadable_file(self.path):
            self._file.seek(self.index.get_offset(chunks.start))
            return self._file.read(self.index.count_bytes(chunks))

    async def _write_bytes(self, offset: int, data: Bytes) -> None:
        # A write through the mapping would raise SIGBUS on a full disk instead of an OSError.
        def write() -> None:
            with self._file_lock:
                self._file.seek(offset)
                self._file.write(data)
                self._file.flush()

        await asyncio.to_thread(write)


def map_file(path: Path) -> bytes | mmap.mmap:
    """Map a file read-only. The mapping is closed when its last reference is dropped."""
    with path.open("rb") as file:
        if path.stat().st_size == 0:
            return b""
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
