"""Turns the learner's safetensors files into stored deltas and snapshots."""

import mmap
import tempfile
from collections.abc import Awaitable, Callable
from pathlib import Path

from rollex.protocol.blobs import Upload
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Artifact, Weights
from rollex.weights.cache.download import map_file
from rollex.weights.files import PutBlobs, store_file
from rollex.weights.format.delta import encode_delta
from rollex.weights.format.tensors import check_finite
from rollex.weights.parallel import Buffer, compute_weights_hash, run_by_size

# A larger delta is spilled to a temporary file.
MAX_DELTA_MEMORY_BYTES = 128 * 1024 * 1024


async def load_weights(version: int, source: bytes | Path) -> Weights:
    """Hash a safetensors file. Raises `RefusedError` if it is malformed or not finite.

    A path is mapped, not copied. It may be deleted or replaced by a rename, but must not be
    rewritten in place until the next version has been published. A mutable buffer is copied.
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
    delta = await run_by_size(len(target.buffer), lambda: _spool_delta(base, target))
    await _check_unmodified(target)
    if reserve_bytes:
        await reserve_bytes(len(delta))
    file, uploads = await store_file(put, delta, byte_scale=byte_scale)
    return Artifact(target.version, base.version, target.weights_hash, file), uploads


async def store_snapshot(
    put: PutBlobs, weights: Weights, *, byte_scale: float = 1.0
) -> tuple[Artifact, list[Upload]]:
    """Store all of `weights`. `put` must store public blobs."""
    await _check_unmodified(weights)
    file, uploads = await store_file(put, weights.buffer, byte_scale=byte_scale)
    await _check_unmodified(weights)
    return Artifact(weights.version, None, weights.weights_hash, file), uploads


def _spool_delta(base: Weights, target: Weights) -> Buffer:
    with tempfile.SpooledTemporaryFile(MAX_DELTA_MEMORY_BYTES) as file:
        for part in encode_delta(base.buffer, target.buffer):
            file.write(part)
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
