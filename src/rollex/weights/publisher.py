"""Turns the learner's safetensors files into stored deltas and snapshots."""

import mmap
import tempfile
import threading
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from itertools import takewhile
from pathlib import Path
from typing import IO

from blake3 import blake3

from rollex.protocol.blobs import Upload
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Artifact, StoredFile, Weights
from rollex.protocol.swarm import Priority
from rollex.weights.cache.download import map_file
from rollex.weights.cache.sources import ChunkSource
from rollex.weights.cache.storage import check_hash
from rollex.weights.files import PutBlobs, store_file
from rollex.weights.format.delta import Delta, can_revert, encode_delta, merge_deltas
from rollex.weights.format.index import choose_min_piece_count
from rollex.weights.format.tensors import check_finite
from rollex.weights.parallel import Buffer, compute_weights_hash, run_by_size

# A larger delta is spilled to a temporary file.
MAX_DELTA_MEMORY_BYTES = 128 * 1024 * 1024
# Merging runs beside the next publications, and leaves them the other cores.
_MERGE_THREAD_COUNT = 2


async def load_weights(version: int, source: bytes | Path) -> Weights:
    """Hash a safetensors file. Raises `RefusedError` if it is malformed or not finite.

    A path is mapped, not copied. It may be deleted or replaced by a rename, but must not be
    rewritten in place until the next version is published and its own checkpoint is committed.
    A mutable buffer is copied.
    """
    path = source if isinstance(source, Path) else None
    buffer = map_file(source) if isinstance(source, Path) else bytes(source)

    def check_and_hash() -> bytes:
        check_finite(buffer)
        return compute_weights_hash(buffer)

    return Weights(version, await run_by_size(len(buffer), check_and_hash), buffer, path)


async def store_delta(
    put: PutBlobs,
    base: Weights,
    target: Weights,
    *,
    byte_scale: float = 1.0,
    reserve_bytes: Callable[[int], Awaitable[None]] | None = None,
) -> tuple[Artifact, list[Upload]]:
    """Store the delta from `base` to `target`. `put` must store public blobs."""
    await _check_unmodified(base)
    delta = await _spool_parts(encode_delta(base.buffer, target.buffer), len(target.buffer))
    await _check_unmodified(target)
    if reserve_bytes:
        await reserve_bytes(len(delta))
    file, uploads = await store_file(put, delta, byte_scale=byte_scale)
    piece_count = choose_min_piece_count(len(delta), byte_scale)
    return Artifact(target.version, base.version, target.weights_hash, file, piece_count), uploads


async def store_snapshot(
    put: PutBlobs, weights: Weights, *, byte_scale: float = 1.0
) -> tuple[Artifact, list[Upload]]:
    """Store all of `weights`. `put` must store public blobs."""
    await _check_unmodified(weights)
    file, uploads = await store_file(put, weights.buffer, byte_scale=byte_scale)
    await _check_unmodified(weights)
    return Artifact(weights.version, None, weights.weights_hash, file), uploads


async def merge_route(
    source: ChunkSource, route: list[Artifact], target: Weights, base: Artifact | None
) -> Buffer | None:
    """Return one delta that equals the deltas of `route`, which end at `target`.

    If they change the layout, that takes a download of the snapshot `base`; None without one.
    """
    await _check_unmodified(target)
    deltas = [Delta(await _spool_file(source, artifact.file)) for artifact in route]
    if can_revert(target.buffer, deltas):
        parts = _check_base(merge_deltas(target.buffer, deltas, _MERGE_THREAD_COUNT), base)
    elif base is not None:
        base_buffer = await _spool_file(source, base.file)
        parts = encode_delta(base_buffer, target.buffer, _MERGE_THREAD_COUNT)
    else:
        return None
    delta = await _spool_parts(parts, len(target.buffer))
    await _check_unmodified(target)
    return delta


def _check_base(
    parts: Iterator[tuple[bytes, memoryview]], base: Artifact | None
) -> Iterator[bytes]:
    hasher = blake3()
    for part, base_part in parts:
        hasher.update(base_part)
        yield part
    if base is not None:
        check_hash(base, hasher.digest())


async def _spool_parts(parts: Iterator[bytes], input_bytes: int) -> Buffer:
    """A cancellation also stops the thread, after the current part."""
    is_cancelled = threading.Event()

    def write_parts() -> Buffer:
        with tempfile.SpooledTemporaryFile(MAX_DELTA_MEMORY_BYTES) as file:
            for part in takewhile(lambda _: not is_cancelled.is_set(), parts):
                file.write(part)
            return _read_spooled_file(file)

    try:
        return await run_by_size(input_bytes, write_parts)
    finally:
        is_cancelled.set()


async def _spool_file(source: ChunkSource, stored_file: StoredFile) -> Buffer:
    digest = stored_file.index_digest
    index = await source.fetch_index(digest)
    with tempfile.SpooledTemporaryFile(MAX_DELTA_MEMORY_BYTES) as file:
        async for run in source.stream_chunks(
            digest, index, range(index.chunk_count), Priority.BULK
        ):
            await run_by_size(len(run), partial(file.write, run))
        return _read_spooled_file(file)


def _read_spooled_file(file: IO[bytes]) -> Buffer:
    if file.tell() > MAX_DELTA_MEMORY_BYTES:
        file.flush()
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    file.seek(0)
    return file.read()


async def _check_unmodified(weights: Weights) -> None:
    """A file that was rewritten under its mapping would yield an artifact that nobody can load."""
    if weights.path is None:
        return
    buffer = weights.buffer
    is_truncated = isinstance(buffer, mmap.mmap) and buffer.size() < len(buffer)
    if is_truncated or (
        await run_by_size(len(buffer), lambda: compute_weights_hash(buffer)) != weights.weights_hash
    ):
        raise CorruptDataError(
            f"{weights.path} (version {weights.version}) was modified in place; "
            "write each version to a new file"
        )
