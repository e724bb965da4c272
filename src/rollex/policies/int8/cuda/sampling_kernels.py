"""The sampler of `sampling.py`. Each program of a two-dimensional grid takes a block of one row."""

import triton
import triton.language as tl

from rollex.policies.int8 import sampling
from rollex.policies.int8.cuda.arithmetic import compute_exp2

MAX_WEIGHT = tl.constexpr(float(sampling.MAX_WEIGHT))
LN_2 = tl.constexpr(float(sampling.LN_2))
C0, C2, C4, C6 = (tl.constexpr(float(each)) for each in sampling.ATANH_COEFFICIENTS)
SQRT_HALF_BITS = tl.constexpr(sampling.SQRT_HALF_BITS)
FIRST_MULTIPLIER, SECOND_MULTIPLIER = (tl.constexpr(int(m)) for m in sampling.HASH_MULTIPLIERS)
MAX_INT32 = tl.constexpr(2**31 - 1)


@triton.jit
def load_logits(logits, token_ids, vocabulary_size: tl.constexpr):
    logits += tl.program_id(0) * vocabulary_size + token_ids
    return tl.load(logits, token_ids < vocabulary_size, float("-inf"))


@triton.jit
def find_maxima(logits, maxima, vocabulary_size: tl.constexpr, block_size: tl.constexpr):
    """`maxima` must start as negative infinity."""
    token_ids = tl.program_id(1) * block_size + tl.arange(0, block_size)
    maximum = tl.max(load_logits(logits, token_ids, vocabulary_size))
    tl.atomic_max(maxima + tl.program_id(0), maximum, sem="relaxed")


@triton.jit
def load_weights(logits, maxima, logit_scales, token_ids, vocabulary_size: tl.constexpr):
    """Return the tokens' int32 weights, which are 0 beyond the vocabulary."""
    row, values = tl.program_id(0), load_logits(logits, token_ids, vocabulary_size)
    weights = compute_exp2((values - tl.load(maxima + row)) * tl.load(logit_scales + row))
    weights *= MAX_WEIGHT
    # From 2^23 on, every float32 is an integer.
    return tl.where(weights < 2.0**23, weights + 2.0**23 - 2.0**23, weights).to(tl.int32)


@triton.jit(do_not_specialize=["shift"])
def sum_digit_weights(
    logits,
    maxima,
    logit_scales,
    min_weights,
    histograms,
    shift,
    vocabulary_size: tl.constexpr,
    block_size: tl.constexpr,
    digit_count: tl.constexpr,
):
    """One pass of a radix selection: sum, by digit, the weights that share the higher digits."""
    row, token_ids = tl.program_id(0), tl.program_id(1) * block_size + tl.arange(0, block_size)
    weights = load_weights(logits, maxima, logit_scales, token_ids, vocabulary_size)
    digits = (weights >> shift) - (tl.load(min_weights + row) >> shift)
    histograms += row * digit_count
    is_counted = (digits > 0) & (digits < digit_count)
    tl.atomic_add(histograms + digits, weights.to(tl.int64), is_counted, sem="relaxed")
    # Most tokens have the digit 0, so their atomic additions would be serialized.
    zero_sum = tl.sum(tl.where(digits == 0, weights, 0).to(tl.int64))
    tl.atomic_add(histograms, zero_sum, sem="relaxed")


@triton.jit(do_not_specialize=["shift"])
def select_digit(histograms, top_ps, remainders, min_weights, shift, digit_count: tl.constexpr):
    """Append a digit to the nucleus' least weight. Only the first pass gets `top_ps`."""
    row, digits = tl.program_id(0), tl.arange(0, digit_count)
    histogram = tl.load(histograms + row * digit_count + digits)
    total = tl.sum(histogram)
    if top_ps is None:
        remainder = tl.load(remainders + row)
    else:
        remainder = tl.ceil(total.to(tl.float64) * tl.load(top_ps + row)).to(tl.int64)
    min_weight = tl.load(min_weights + row)
    sums_from_digit = total - tl.cumsum(histogram, 0) + histogram
    digit = tl.max(tl.where(sums_from_digit >= remainder, digits, 0))
    tl.debug_barrier()
    tl.store(remainders + row, remainder - tl.sum(tl.where(digits > digit, histogram, 0)))
    tl.store(min_weights + row, min_weight + (digit << shift))
    tl.store(histograms + row * digit_count + digits, 0)


@triton.jit
def mix_bits(bits):
    bits = (bits ^ bits >> 16) * FIRST_MULTIPLIER
    bits = (bits ^ bits >> 13) * SECOND_MULTIPLIER
    return bits ^ bits >> 16


@triton.jit
def draw_exponentials(key, token_ids):
    """Both branches of the specification share one division and one polynomial."""
    bits = mix_bits(
        mix_bits(token_ids.to(tl.uint32) + key.to(tl.uint32)) ^ (key >> 32).to(tl.uint32)
    )
    integers = (bits >> 1 | 1).to(tl.int32)
    uniform = integers.to(tl.float32) * 2.0**-31
    complement = (((integers ^ MAX_INT32) + 1).to(tl.float32) * 2.0**-31).to(tl.int32, bitcast=True)
    exponents = complement - SQRT_HALF_BITS >> 23
    mantissas = (complement - (exponents << 23)).to(tl.float32, bitcast=True)
    is_small = uniform < 0.25
    ratios = tl.div_rn(
        tl.where(is_small, uniform, mantissas - 1.0),
        tl.where(is_small, 2.0 - uniform, mantissas + 1.0),
    )
    squares = ratios * ratios
    fractions = (((squares * C6 + C4) * squares + C2) * squares + C0) * ratios
    return tl.where(is_small, fractions, -(exponents.to(tl.float32) * LN_2 + fractions))


@triton.jit
def race_tokens(
    logits,
    maxima,
    logit_scales,
    noise_keys,
    min_weights,
    block_results,
    vocabulary_size: tl.constexpr,
    block_size: tl.constexpr,
):
    """Store a block's total weight, and its winner as a key that orders winners."""
    row, token_ids = tl.program_id(0), tl.program_id(1) * block_size + tl.arange(0, block_size)
    weights = load_weights(logits, maxima, logit_scales, token_ids, vocabulary_size)
    exponentials = draw_exponentials(tl.load(noise_keys + row), token_ids)
    # A zero dividend would take the division's slow path.
    ratios = tl.div_rn(tl.maximum(weights, 1).to(tl.float32), exponentials)
    # The most probable token has a positive ratio, so one of weight 0 never wins.
    is_eligible = weights >= tl.maximum(tl.load(min_weights + row), 1)
    ratio_bits = tl.where(is_eligible, ratios.to(tl.int32, bitcast=True), 0)
    best_bits = tl.max(ratio_bits)
    token_id = tl.min(tl.where(ratio_bits == best_bits, token_ids, MAX_INT32))
    block_results += (row * tl.num_programs(1) + tl.program_id(1)) * 2
    tl.store(block_results, (best_bits.to(tl.int64) << 32) + (token_id ^ MAX_INT32))
    tl.store(block_results + 1, tl.sum(weights.to(tl.int64)))


@triton.jit
def select_winners(
    logits,
    maxima,
    logit_scales,
    block_results,
    results,
    vocabulary_size: tl.constexpr,
    block_count: tl.constexpr,
    padded_count: tl.constexpr,
):
    row, blocks = tl.program_id(0), tl.arange(0, padded_count)
    block_results += (row * block_count + blocks) * 2
    token_id = tl.max(tl.load(block_results, blocks < block_count, 0)).to(tl.int32) ^ MAX_INT32
    tl.store(results + row * 3, token_id)
    weight = load_weights(logits, maxima, logit_scales, token_id, vocabulary_size)
    tl.store(results + row * 3 + 1, weight)
    tl.store(results + row * 3 + 2, tl.sum(tl.load(block_results + 1, blocks < block_count, 0)))
