"""The specification of the sampler, under the rules of `arithmetic.py`.

Each token has an integer weight and a seeded exponential variate. The largest ratio of the two
wins, which equals sampling with Gumbel noise.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from rollex.policies.int8.arithmetic import LOG2_E, F, Floats, compute_exp2
from rollex.policies.int8.backend import Draws
from rollex.policies.interface import Seeds
from rollex.protocol.run import SamplingParameters

# The weight of the most probable token.
MAX_WEIGHT = F(2**30)
LN_2 = F(0.6931472)
# Of x**0, x**2, x**4 and x**6 in the Taylor series of 2 * atanh(x) / x.
ATANH_COEFFICIENTS = F(2), F(2 / 3), F(2 / 5), F(2 / 7)
# The float32 nearest to sqrt(1 / 2), which centers a logarithm's mantissa on 1.
SQRT_HALF_BITS = 0x3F3504F3
HASH_MULTIPLIERS = np.uint32(0x85EBCA6B), np.uint32(0xC2B2AE35)
# It keeps the scale of the logits finite.
_MIN_TEMPERATURE = 2.0**-30


def derive_noise_keys(seeds: ArrayLike, positions: ArrayLike) -> NDArray[np.uint64]:
    """Mix each seed with its token's position in the completion, as SplitMix64 does."""
    counts = np.atleast_1d(np.asarray(positions, np.uint64)) + np.uint64(1)
    keys = np.asarray(seeds, np.uint64) + counts * np.uint64(0x9E3779B97F4A7C15)
    keys = (keys ^ keys >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    keys = (keys ^ keys >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return keys ^ keys >> np.uint64(31)


def create_draws(
    seeds: ArrayLike, positions: ArrayLike, samplings: Sequence[SamplingParameters]
) -> Draws:
    """Each argument has one element per output row. `positions` count generated tokens."""
    temperatures = np.array([max(each.temperature, _MIN_TEMPERATURE) for each in samplings], F)
    top_ps = np.array([sampling.top_p for sampling in samplings], np.float64)
    return Draws(derive_noise_keys(seeds, positions), LOG2_E / temperatures, top_ps)


def sample_tokens(logits: Floats, draws: Draws) -> NDArray[np.int64]:
    """Return [token ID, its weight, total weight] for each row. The lowest ID wins a tie."""
    results = np.empty((len(logits), 3), np.int64)
    token_ids = np.arange(logits.shape[1])
    for result, row, key, logit_scale, top_p in zip(results, logits, *draws, strict=True):
        weights = np.rint(compute_exp2((row - row.max()) * logit_scale) * MAX_WEIGHT)
        integers = weights.astype(np.int64)
        ratios = weights / draw_exponentials(key, token_ids)
        token_id = np.where(integers >= _find_min_weight(integers, top_p), ratios, -1).argmax()
        result[:] = token_id, integers[token_id], integers.sum()
    return results


def compute_log_probabilities(results: NDArray[np.int64]) -> Floats:
    """Return those of the results of `sample_tokens`, which `top_p` does not change."""
    return _compute_logarithm(np.divide(results[:, 1], results[:, 2], dtype=F))


def draw_token_noise(seed: Seeds, token_ids: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return the Gumbel noise, in nats, of `token_ids` [position, column]."""
    seeds = seed if isinstance(seed, np.ndarray) else seed % 2**64
    keys = derive_noise_keys(seeds, np.arange(len(token_ids)))
    return -np.log(draw_exponentials(keys[:, None], token_ids), dtype=np.float64)


def draw_exponentials(keys: NDArray[np.uint64], token_ids: NDArray[np.int64]) -> Floats:
    """Return -ln(1 - uniform). It exceeds `uniform * 0.999`, which lets a backend skip tokens."""
    low, high = keys.astype(np.uint32), (keys >> np.uint64(32)).astype(np.uint32)
    bits = _mix_bits(_mix_bits(token_ids.astype(np.uint32) + low) ^ high)
    integers = (bits >> 1 | 1).astype(np.int32)
    uniform = integers.astype(F) * F(2.0**-31)
    complement = (2**31 - 1 - integers + 1).astype(F) * F(2.0**-31)
    # Rare tokens win only with small variates, which `complement` is too coarse for.
    small = _compute_double_atanh(uniform / (F(2) - uniform))
    return np.where(uniform < F(0.25), small, -_compute_logarithm(complement))


def _find_min_weight(weights: NDArray[np.int64], top_p: float) -> int:
    """A token is in the nucleus if the heavier ones sum to less than `top_p` of the total."""
    if top_p == 1:
        return 0
    descending = np.sort(weights)[::-1]
    sums = descending.cumsum().astype(np.float64)
    return int(descending[np.argmax(sums >= sums[-1] * top_p)])


def _mix_bits(bits: NDArray[np.integer]) -> NDArray[np.integer]:
    """The finalizer of MurmurHash3, on uint32."""
    bits = (bits ^ bits >> 16) * HASH_MULTIPLIERS[0]
    bits = (bits ^ bits >> 13) * HASH_MULTIPLIERS[1]
    return bits ^ bits >> 16


def _compute_logarithm(values: Floats) -> Floats:
    exponents = values.view(np.int32) - SQRT_HALF_BITS >> 23
    mantissas = (values.view(np.int32) - (exponents << 23)).view(F)
    fractions = _compute_double_atanh((mantissas - F(1)) / (mantissas + F(1)))
    return exponents.astype(F) * LN_2 + fractions


def _compute_double_atanh(values: Floats) -> Floats:
    c0, c2, c4, c6 = ATANH_COEFFICIENTS
    squares = values * values
    return (((c6 * squares + c4) * squares + c2) * squares + c0) * values
