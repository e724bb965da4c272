"""Seeded Gumbel-max sampling and log-probabilities, in integer units of 1/256 nat."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from rollex.policies.interface import GenerationRequest, Seeds
from rollex.policies.transformer.network import UNITS_PER_NAT, FloatArray, IndexArray
from rollex.policies.transformer.vocabulary import VOCABULARY_SIZE

# No entry is near a rounding boundary, so the tables do not depend on the math library.
_GUMBEL_QUANTILES = np.rint(
    -UNITS_PER_NAT * np.log(-np.log((np.arange(65536) + 0.5) / 65536))
).astype(np.int64)
_EXPONENTIALS = np.rint(65536 * np.exp(-np.arange(4096) / UNITS_PER_NAT)).astype(np.int64)
_LOGARITHM_BOUNDS = np.rint(65536 * np.exp((np.arange(1024) + 0.5) / UNITS_PER_NAT)).astype(
    np.int64
)

_MAX_SCALED_LOGIT = 2**22
_GOLDEN_GAMMA = np.uint64(0x9E3779B97F4A7C15)


def draw_noise(seeds: Sequence[Seeds], step_count: int) -> IndexArray:
    """Return Gumbel noise [row, step, token]. A value does not depend on `step_count`.

    The steps beyond the end of a row's array of seeds get arbitrary noise.
    """
    step_seeds = np.zeros((len(seeds), step_count, 1), np.uint64)
    for row, seed in enumerate(seeds):
        if isinstance(seed, np.ndarray):
            step_seeds[row, : len(seed), 0] = seed
        else:
            step_seeds[row] = seed % 2**64
    counters = np.arange(1, step_count * VOCABULARY_SIZE + 1, dtype=np.uint64) * _GOLDEN_GAMMA
    draws = _mix_bits(_mix_bits(step_seeds) + counters.reshape(step_count, -1)) >> 48
    noise: IndexArray = _GUMBEL_QUANTILES[draws.view(np.int64)]
    return noise


def derive_step_seeds(request: GenerationRequest, step_count: int) -> Seeds:
    if (seeds := request.position_seeds) is None:
        return request.seed
    return seeds.derive_seeds(min(step_count, seeds.token_count))


def apply_temperature(logits: FloatArray, temperatures: NDArray[np.float64]) -> IndexArray:
    """Divide `logits` [batch, step, token] by each row's temperature."""
    scaled = np.rint(logits / temperatures[:, None, None])
    return scaled.clip(-_MAX_SCALED_LOGIT, _MAX_SCALED_LOGIT).astype(np.int64)


def choose_tokens(logits: IndexArray, noise: IndexArray) -> IndexArray:
    """A tie goes to the lowest token ID."""
    token_ids: IndexArray = (logits + noise).argmax(axis=-1)
    return token_ids


def compute_log_probabilities(logits: IndexArray) -> FloatArray:
    """Return the log-softmax over the last axis, in nats."""
    distances = logits.max(axis=-1, keepdims=True) - logits
    totals = _EXPONENTIALS.take(distances, mode="clip").sum(axis=-1, keepdims=True)
    units: IndexArray = -distances - _LOGARITHM_BOUNDS.searchsorted(totals)
    return units.astype(np.float32) / np.float32(UNITS_PER_NAT)


def _mix_bits(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """The SplitMix64 finalizer."""
    values = (values ^ (values >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ (values >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return values ^ (values >> np.uint64(31))
