"""Gives a version the deltas that led to it, so that a GPU needs only the changed bytes."""

from msgspec.structs import replace

from rollex.protocol.manifests import AppliedDelta, Weights
from rollex.weights.cache.memory import copy_to_shared_buffer
from rollex.weights.parallel import Buffer

# As a share of the model's size. Larger deltas take longer to decode than the model to upload.
MAX_DELTA_SHARE = 1 / 256
_MAX_DELTA_COUNT = 8


def attach_delta(weights: Weights, base: Weights, delta: Buffer) -> Weights:
    """Return `weights` with `delta`, which must keep the layout, and the last ones of `base`."""
    free_bytes = MAX_DELTA_SHARE * len(weights.buffer) - len(delta)
    if free_bytes < 0:
        return weights
    earlier = base.deltas[1 - _MAX_DELTA_COUNT :]
    while sum(len(each.buffer) for each in earlier) > free_bytes:
        earlier = earlier[1:]
    weights_hashes = frozenset((base.weights_hash, weights.weights_hash))
    applied = AppliedDelta(weights_hashes, copy_to_shared_buffer(delta))
    return replace(weights, deltas=(*earlier, applied))
