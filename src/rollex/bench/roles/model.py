"""The benchmark's weights: a deterministic function of the payloads that were trained on."""

from collections.abc import Collection, Iterable
from functools import lru_cache

import numpy as np
import safetensors.numpy
from blake3 import blake3
from numpy.typing import NDArray

from rollex.bench.workload.schema import Workload
from rollex.protocol.blobs import compute_digest
from rollex.protocol.manifests import Weights

_TENSOR_NAME = "weights"
# A changed weight moves by 1 to 4 units in the last place.
_STEPS = np.array([-4, -3, -2, -1, 1, 2, 3, 4]).astype(np.uint16)
# A weight's rate of change falls with this power of its rank. Deltas then merge as those of real
# training do, where the same weights change again and again (journal/long-lived-bases.md).
_RATE_EXPONENT = 1.3


def build_initial_weights(workload: Workload) -> bytes:
    """Return version 0: a safetensors file of incompressible 16-bit values."""
    count = max(1, workload.model.real_snapshot_bytes // 2)
    values = np.random.default_rng(workload.seed).integers(2**16, size=count, dtype=np.uint16)
    return safetensors.numpy.save({_TENSOR_NAME: values})


def compute_next_weights(
    weights: bytes, payload_digests: Iterable[bytes], changed_share: float
) -> bytes:
    """A payload that is missing, added, altered or out of order gives other weights."""
    hasher = blake3(weights)
    hasher.update(b"".join(payload_digests))
    random = np.random.default_rng(int.from_bytes(hasher.digest()))
    values = safetensors.numpy.load(weights)[_TENSOR_NAME].copy()
    count = max(1, round(changed_share * len(values)))
    indexes, rate_sums = _rank_weights(len(values), count)
    # One draw from each unit of the summed rates.
    ranks = np.searchsorted(rate_sums, np.arange(count) + random.random(count))
    values[indexes[np.minimum(ranks, len(values) - 1)]] += random.choice(_STEPS, count)
    return safetensors.numpy.save({_TENSOR_NAME: values})


def build_earlier_weights(workload: Workload, versions: Collection[int]) -> dict[int, Weights]:
    """Return `versions`, which the learner has published without samples before time 0."""
    buffer, built = build_initial_weights(workload), {}
    for version in range(max(versions, default=-1) + 1):
        if version:
            buffer = compute_next_weights(buffer, [], workload.model.changed_share)
        if version in versions:
            built[version] = Weights(version, compute_digest(buffer), buffer)
    return built


@lru_cache(maxsize=2)
def _rank_weights(
    weight_count: int, changed_count: int
) -> tuple[NDArray[np.int64], NDArray[np.float64]]:
    """Return the indexes of the weights by rank, and the running sum of their changes per step."""
    ranks = np.arange(1, weight_count + 1)
    shape = ranks**-_RATE_EXPONENT
    tail_sums = np.cumsum(shape[::-1])[::-1]
    # The weights before this rank change in every step.
    first_index = int(np.searchsorted((ranks - 1 + tail_sums / shape)[:-1], changed_count))
    scale = (changed_count - first_index) / tail_sums[first_index]
    rates = np.where(ranks <= first_index, 1.0, scale * shape)
    return np.random.default_rng(0).permutation(weight_count), np.cumsum(rates)
