"""`rollex bench delta`: the size, time and memory of one delta of a full-size bf16 model."""

import contextlib
import json
import math
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psutil
from msgspec import Struct
from numpy.typing import NDArray

from rollex.bench.memory_blobs import MemoryBlobs
from rollex.protocol.manifests import Manifest, Weights
from rollex.weights.cache.memory import copy_to_shared_buffer
from rollex.weights.cache.sources import BlobSource
from rollex.weights.cache.storage import DiskStorage
from rollex.weights.cache.store import WeightStore
from rollex.weights.parallel import choose_thread_count, map_in_order
from rollex.weights.publisher import load_weights, store_delta

TENSOR_BYTES = 32 * 1024 * 1024
_WEIGHT_SIGMA = 0.02
_STEPS = np.array([-4, -3, -2, -1, 1, 2, 3, 4], np.int16).view(np.uint16)
_MEMORY_SAMPLE_INTERVAL_S = 0.01


class Usage(Struct):
    seconds: float = 0.0
    # The peak of anonymous memory, which leaves out the weights themselves.
    extra_memory_mb: float = 0.0


class DeltaResult(Struct):
    model_mb: float
    thread_count: int
    delta_mb: float
    entropy_bound_mb: float
    publish: list[Usage]
    apply: list[Usage]
    # The part of each apply during which generation would stop.
    pauses_s: list[float]


class ModelFile:
    """Writes successive versions of a bf16 model of Gaussian weights."""

    def __init__(self, model_bytes: int, changed_share: float) -> None:
        self._changed_share = changed_share
        self._offsets = range(0, model_bytes // 2 * 2, TENSOR_BYTES)
        header = {}
        for start in self._offsets:
            stop = min(start + TENSOR_BYTES, self._offsets.stop)
            entry = {"dtype": "BF16", "shape": [(stop - start) // 2], "data_offsets": [start, stop]}
            header[f"layers.{start // TENSOR_BYTES}.weight"] = entry
        encoded = json.dumps(header).encode()
        encoded += b" " * (-len(encoded) % 8)
        self._header = len(encoded).to_bytes(8, "little") + encoded

    def write_version(self, version: int, path: Path, previous_path: Path | None) -> None:
        """The result depends only on `version` and on the file of the version before it."""

        def build_tensor(start: int) -> NDArray[np.uint16]:
            rng = np.random.default_rng([version, start])
            count = min(TENSOR_BYTES, self._offsets.stop - start) // 2
            if previous_path is None:
                values = rng.standard_normal(count, np.float32) * np.float32(_WEIGHT_SIGMA)
                return (values.view(np.uint32) >> 16).astype(np.uint16)
            tensor = np.fromfile(previous_path, np.uint16, count, offset=len(self._header) + start)
            self._change_weights(tensor, rng)
            return tensor

        with path.open("wb") as file:
            file.write(self._header)
            for tensor in map_in_order(build_tensor, self._offsets, self._offsets.stop):
                file.write(tensor.data)

    def _change_weights(self, tensor: NDArray[np.uint16], rng: np.random.Generator) -> None:
        """Move weights at uniformly random positions by 1 to 4 units in the last place."""
        change_count = round(len(tensor) * self._changed_share)
        positions = rng.choice(len(tensor), change_count, replace=False, shuffle=False)
        steps = rng.choice(_STEPS, change_count)
        # A step down from zero would wrap around to NaN.
        is_near_zero = (tensor[positions] & 0x7FFF) < len(_STEPS)
        tensor[positions] += np.where(is_near_zero, np.uint16(1), steps)


def compute_entropy_bound_bytes(weight_count: int, changed_share: float) -> float:
    shares = [share for share in (changed_share, 1 - changed_share) if share > 0]
    position_bits = -sum(share * math.log2(share) for share in shares)
    return weight_count * (position_bits + changed_share * math.log2(len(_STEPS))) / 8


async def measure_delta(
    directory: Path, model_bytes: int, changed_share: float, repeat_count: int
) -> DeltaResult:
    """Publish `repeat_count` versions to memory, and install each as a worker does."""
    model = ModelFile(model_bytes, changed_share)
    blobs = MemoryBlobs()
    store = WeightStore(BlobSource(blobs.get_blobs), DiskStorage(directory / "cache"))
    bound_mb = compute_entropy_bound_bytes(model_bytes // 2, changed_share) / 1e6
    result = DeltaResult(
        model_bytes / 1e6, choose_thread_count(model_bytes), 0, bound_mb, [], [], []
    )
    paths = [directory / f"{version}.safetensors" for version in range(repeat_count + 1)]
    model.write_version(0, paths[0], None)
    base = await load_weights(0, paths[0])
    store.add_version(Weights(0, base.weights_hash, copy_to_shared_buffer(base.buffer)))
    pause_times = []

    async def record_pause(_next_version: int | None) -> None:
        pause_times.append(time.monotonic())

    store.updates_in_place, store.stop_readers = True, record_pause
    for version in range(1, repeat_count + 1):
        model.write_version(version, paths[version], paths[version - 1])
        _flush_files(directory)
        with _measure_usage(result.publish):
            target = await load_weights(version, paths[version])
            artifact, _ = await store_delta(blobs.put_blobs, base, target)
        result.delta_mb = max(result.delta_mb, artifact.file.size / 1e6)
        with _measure_usage(result.apply):
            manifest = Manifest(b"", version, 0, target.weights_hash, [artifact])
            await store.advance_toward(manifest, version)
            result.pauses_s.append(time.monotonic() - pause_times.pop())
        base = target
        paths[version - 1].unlink()
        blobs.blobs.clear()
    return result


def _flush_files(directory: Path) -> None:
    """Write back what a step's 30 s would, so that earlier writes do not throttle the next."""
    for path in directory.glob("**/*.safetensors"):
        with path.open("rb") as file:
            os.fsync(file.fileno())


@contextlib.contextmanager
def _measure_usage(usages: list[Usage]) -> Iterator[None]:
    usage, is_done = Usage(), threading.Event()

    def sample_memory() -> None:
        while not is_done.wait(_MEMORY_SAMPLE_INTERVAL_S):
            memory = psutil.Process().memory_info()
            anonymous_mb = (memory.rss - getattr(memory, "shared", 0)) / 1e6
            usage.extra_memory_mb = max(usage.extra_memory_mb, anonymous_mb)

    sampler = threading.Thread(target=sample_memory)
    sampler.start()
    started_at = time.monotonic()
    try:
        yield
    finally:
        usage.seconds = time.monotonic() - started_at
        is_done.set()
        sampler.join()
    usages.append(usage)
