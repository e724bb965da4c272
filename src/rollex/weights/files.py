"""Stores a file of any size as chunk blobs plus an index blob, and reads it back."""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Protocol, TypeAlias

from msgspec.structs import replace

from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.manifests import Manifest, StoredFile, Weights
from rollex.protocol.records import RunDescription
from rollex.weights.cache.download import Download
from rollex.weights.cache.sources import FileSource
from rollex.weights.cache.storage import MemoryStorage
from rollex.weights.cache.store import WeightStore
from rollex.weights.format.index import INDEX_FORMAT, FileIndex, choose_chunk_size, encode_index
from rollex.weights.parallel import Buffer, run_by_size

# Stores blobs durably: `partial(blob_client.put_blobs, is_bulk=True, is_public=...)`.
PutBlobs: TypeAlias = Callable[[Sequence[bytes]], Awaitable[Upload]]

MAX_PUT_BYTES = 16 * 1024 * 1024


class SlicedBytes(Protocol):
    def __len__(self) -> int: ...

    def __getitem__(self, part: slice, /) -> Buffer: ...


async def store_file(
    put: PutBlobs, data: SlicedBytes, *, byte_scale: float = 1.0, chunk_size: int | None = None
) -> tuple[StoredFile, list[Upload]]:
    """Store `data`. The uploads cover every chunk and the index; a small file takes one.

    `byte_scale` shrinks the chunks of a scaled-down model in proportion to its size.
    """
    chunk_size = chunk_size or choose_chunk_size(len(data), byte_scale)
    batch_size = max(1, MAX_PUT_BYTES // chunk_size) * chunk_size
    uploads: list[Upload] = []
    digests = bytearray()
    blobs: list[bytes] = []
    for start in range(0, len(data), batch_size):
        if blobs:
            uploads.append(await put(blobs))
        stop = min(start + batch_size, len(data))
        offsets = range(start, stop, chunk_size)
        blobs, batch_digests = await run_by_size(stop - start, partial(_cut_chunks, data, offsets))
        digests += batch_digests
    encoded_index = encode_index(FileIndex(INDEX_FORMAT, len(data), chunk_size, bytes(digests)))
    uploads.append(await put([*blobs, encoded_index]))
    return StoredFile(compute_digest(encoded_index), len(data)), uploads


async def fetch_file(source: FileSource, stored_file: StoredFile) -> bytes:
    """Read a whole file into memory, checking every chunk."""
    index = await source.fetch_index(stored_file.index_digest)
    download = Download(stored_file.index_digest, index)
    await source.complete_download(download)
    return bytes(download.buffer)


async def attach_policy_file(source: FileSource, description: RunDescription) -> RunDescription:
    """Return `description` with a `policy` that loads on any machine."""
    if description.policy_file is None:
        return description
    content = await fetch_file(source, description.policy_file)
    return replace(description, policy=description.policy.add_policy_file(content))


async def fetch_weights(source: FileSource, manifest: Manifest, version: int) -> Weights:
    store = WeightStore(source, MemoryStorage(), retained_version_count=1)
    async with store.use_version(manifest, version) as weights:
        return weights


def _cut_chunks(data: SlicedBytes, offsets: range) -> tuple[list[bytes], bytes]:
    chunks = [bytes(data[offset : offset + offsets.step]) for offset in offsets]
    return chunks, b"".join(map(compute_digest, chunks))
