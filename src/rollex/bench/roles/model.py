"""The benchmark's weights: a deterministic function of the payloads that were trained on."""

from collections.abc import Iterable

import numpy as np
import safetensors.numpy
from blake3 import blake3

from rollex.bench.workload.schema import Workload

_TENSOR_NAME = "weights"
# A changed weight moves by 1 to 4 units in the last place.
_STEPS = np.array([-4, -3, -2, -1, 1, 2, 3, 4]).astype(np.uint16)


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
    values[random.choice(len(values), count, replace=False)] += random.choice(_STEPS, count)
    return safetensors.numpy.save({_TENSOR_NAME: values})
