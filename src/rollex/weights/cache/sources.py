"""Where chunks come from: the interfaces, and the source that reads the ledger's blobs."""

import itertools
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator, Awaitable, Iterator, Sequence
from contextlib import aclosing
from typing import Protocol

from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.swarm import Priority
from rollex.weights.cache.download import Download
from rollex.weights.format.index import MAX_INDEX_BYTES, FileIndex, decode_index
from rollex.weights.parallel import Bytes

MAX_BLOB_BATCH_BYTES = 4 * 1024 * 1024
_MAX_RUN_BYTES = 1024 * 1024
# A shorter run would take a system call and a packet of its own, and complete no piece sooner.
MIN_RUN_BYTES = 1024


def iterate_run_lengths(index: FileIndex, chunks: range) -> Iterator[int]:
    """Yield the most chunks of a stream to send in each turn.

    The first turns are short, so that every receiver can begin to forward. No turn exceeds a
    quarter of the stream, so that concurrent streams interleave, unless that is `MIN_RUN_BYTES`.
    """
    min_length = index.count_chunks(MIN_RUN_BYTES)
    for divisor in itertools.chain((16, 8), itertools.repeat(4)):
        yield max(min_length, min(len(chunks) // divisor, _MAX_RUN_BYTES // index.chunk_size))


class GetBlobs(Protocol):
    def __call__(
        self, digests: Sequence[bytes], *, max_blob_bytes: int
    ) -> Awaitable[Sequence[bytes | None]]:
        """Return each blob, checked against its digest, or None if it does not exist."""


class FileSource(Protocol):
    """Supplies whole files. Failures are `RollexError`s, and the caller decides on retries."""

    async def fetch_index(self, index_digest: bytes) -> FileIndex: ...

    async def complete_download(self, download: Download) -> None:
        """Write every missing chunk into `download`."""


class ChunkSource(ABC):
    """Supplies runs of chunks. Everything that it returns has been checked against its digest."""

    @abstractmethod
    async def fetch_index(self, index_digest: bytes) -> FileIndex:
        """Return a file's index, or raise `RefusedError` with `NOT_FOUND`."""

    @abstractmethod
    def stream_chunks(
        self, index_digest: bytes, index: FileIndex, chunks: range, priority: Priority
    ) -> AsyncGenerator[Bytes, None]:
        """Yield all of `chunks` in order, as they become available, in runs of whole chunks."""

    async def complete_download(self, download: Download) -> None:
        await self.download_chunks(download, range(download.index.chunk_count), Priority.NEWEST)

    async def download_chunks(self, download: Download, chunks: range, priority: Priority) -> None:
        """Write those of `chunks` that are missing."""
        index = download.index
        while missing := download.find_missing(chunks):
            next_chunk = missing.start
            stream = self.stream_chunks(download.index_digest, index, missing, priority)
            async with aclosing(stream):
                async for data in stream:
                    await download.write_chunks(next_chunk, data)
                    next_chunk += index.count_chunks(len(data))


class BlobSource(ChunkSource):
    """Reads chunks from the ledger: `BlobSource(partial(blob_client.get_blobs, is_bulk=True))`."""

    def __init__(self, get_blobs: GetBlobs) -> None:
        self._get_blobs = get_blobs

    async def fetch_index(self, index_digest: bytes) -> FileIndex:
        return decode_index(await self._fetch_joined([index_digest], MAX_INDEX_BYTES), index_digest)

    async def stream_chunks(
        self, index_digest: bytes, index: FileIndex, chunks: range, priority: Priority
    ) -> AsyncGenerator[Bytes, None]:
        for run in index.split_chunks(chunks, MAX_BLOB_BATCH_BYTES):
            yield await self._fetch_joined(index.list_digests(run), index.chunk_size)

    async def _fetch_joined(self, digests: Sequence[bytes], max_blob_bytes: int) -> bytes:
        found = await self._get_blobs(digests, max_blob_bytes=max_blob_bytes)
        blobs = []
        for digest, blob in zip(digests, found, strict=True):
            if blob is None:
                raise RefusedError(Reason.NOT_FOUND, f"blob {digest.hex()} is not stored")
            blobs.append(blob)
        return b"".join(blobs)
