"""The kernel for `sampling.sample_tokens`. A task samples one row."""

from operator import add
from typing import NamedTuple

from rollex.policies.int8.cpu.ir import (
    DOUBLE,
    FLOAT,
    INT32,
    INT64,
    Pointer,
    Value,
    Variable,
    compute_maximum,
    compute_minimum,
    loop,
    make_constant,
    make_index,
    select,
    when,
)
from rollex.policies.int8.cpu.kernel import Doubles, Floats, Longs, Task
from rollex.policies.int8.cpu.rows import get_row_buffer
from rollex.policies.int8.cpu.vectors import LANE_COUNT, compute_exp2, fold_lanes, make_lane_indices
from rollex.policies.int8.sampling import (
    ATANH_COEFFICIENTS,
    HASH_MULTIPLIERS,
    LN_2,
    MAX_WEIGHT,
    SQRT_HALF_BITS,
)


class Sampling(NamedTuple):
    # The kernel overwrites each row, and 16 elements after it.
    logits: Floats
    logit_stride: Value
    vocabulary_size: Value
    noise_keys: Longs
    logit_scales: Floats
    top_ps: Doubles
    results: Longs


def sample_tokens(task: Task, arguments: Sampling) -> None:
    row, size = task.number, arguments.vocabulary_size
    logits = arguments.logits + row * arguments.logit_stride
    logits[size] = make_constant(-float("inf"), FLOAT, LANE_COUNT)
    maxima = Variable(logits.load(0, LANE_COUNT))
    for index in loop(0, size, LANE_COUNT):
        maxima.value = compute_maximum(maxima.value, logits.load(index, LANE_COUNT))
    maximum, logit_scale = fold_lanes(maxima.value, compute_maximum), arguments.logit_scales[row]
    weights, totals = logits.view(INT32), Variable(make_constant(0, INT64, LANE_COUNT))
    for index in loop(0, size, LANE_COUNT):
        exponents = (logits.load(index, LANE_COUNT) - maximum) * logit_scale
        values = compute_exp2(exponents, is_negative=True) * MAX_WEIGHT
        # Adding 2**23 rounds a smaller value, and a larger one is a whole number.
        weights[index] = integers = select(values < 2**23, values + 2**23 - 2**23, values).convert(
            INT32
        )
        totals.value += integers.convert(INT64)
    total, top_p = fold_lanes(totals.value, add), arguments.top_ps[row]
    min_weight = Variable(make_constant(0, INT32))
    with when(top_p < 1):
        min_weight.value = _find_min_weight(task, weights, size, total, top_p)
    token_id = _find_winner(weights, size, min_weight.value, arguments.noise_keys[row])
    for column, result in enumerate((token_id, weights[token_id], total)):
        arguments.results[row * 3 + column] = result.convert(INT64)


def _find_min_weight(
    task: Task, weights: Pointer, size: Value, total: Value, top_p: Value
) -> Value:
    """Find, bit by bit, the largest weight whose tokens and the heavier ones reach `top_p`."""
    target = total.convert(DOUBLE) * top_p
    # All weights below this bound together are less than the part outside the nucleus.
    bound = (compute_maximum(total - target.convert(INT64) - 1, 0) // size).convert(INT32)
    candidates, count = get_row_buffer(task).view(INT32), Variable(make_index(0))
    for index in loop(0, size, LANE_COUNT):
        candidates[count.value] = vector = weights.load(index, LANE_COUNT)
        count.value += select((vector >= bound).has_true_lane(), make_index(LANE_COUNT), 0)
    min_weight = Variable(make_constant(0, INT32))
    for bit in loop(0, 31):
        trial = min_weight.value | make_constant(2**30, INT32) >> bit.convert(INT32)
        sums = Variable(make_constant(0, INT64, LANE_COUNT))
        for index in loop(0, count.value, LANE_COUNT):
            vector = candidates.load(index, LANE_COUNT)
            sums.value += select(vector >= trial, vector, 0).convert(INT64)
        is_reached = fold_lanes(sums.value, add).convert(DOUBLE) >= target
        min_weight.value = select(is_reached, trial, min_weight.value)
    return min_weight.value


def _find_winner(weights: Pointer, size: Value, min_weight: Value, key: Value) -> Value:
    """The logarithm is computed only for tokens whose uniform variate lets them take the lead."""
    best_ratio, winner = Variable(make_constant(0, FLOAT)), Variable(make_constant(0, INT32))
    for index in loop(0, size, LANE_COUNT):
        token_ids = make_lane_indices(LANE_COUNT) + index.convert(INT32)
        bits = _mix_bits(_mix_bits(token_ids + key.convert(INT32)) ^ (key >> 32).convert(INT32))
        integers, vector = bits >> 1 | 1, weights.load(index, LANE_COUNT)
        values = select(vector >= min_weight, vector, 0).convert(FLOAT)
        bounds = integers.convert(FLOAT) * (best_ratio.value * (0.99 * 2.0**-31))
        with when((values > bounds).has_true_lane()):
            ratios = values / _compute_exponentials(integers)
            ratio = fold_lanes(ratios, compute_maximum)
            with when(ratio > best_ratio.value):
                best_ratio.value = ratio
                leaders = select(ratios.equals(ratio), token_ids, size.convert(INT32) - 1)
                winner.value = fold_lanes(leaders, compute_minimum)
    return winner.value


def _mix_bits(bits: Value) -> Value:
    bits = (bits ^ bits >> 16) * int(HASH_MULTIPLIERS[0])
    bits = (bits ^ bits >> 13) * int(HASH_MULTIPLIERS[1])
    return bits ^ bits >> 16


def _compute_exponentials(integers: Value) -> Value:
    uniform = integers.convert(FLOAT) * 2.0**-31
    complement = ((integers ^ 0x7FFFFFFF) + 1).convert(FLOAT) * 2.0**-31
    small = _compute_double_atanh(uniform / (make_constant(2, FLOAT) - uniform))
    # The exponent's field, in place.
    exponents = complement.view(INT32) - SQRT_HALF_BITS & -(2**23)
    mantissas = (complement.view(INT32) - exponents).view(FLOAT)
    fractions = _compute_double_atanh((mantissas - 1) / (mantissas + 1))
    logarithms = exponents.convert(FLOAT) * 2.0**-23 * LN_2 + fractions
    return select(uniform < 0.25, small, logarithms * -1)


def _compute_double_atanh(values: Value) -> Value:
    c0, c2, c4, c6 = ATANH_COEFFICIENTS
    squares = values * values
    return (((squares * c6 + c4) * squares + c2) * squares + c0) * values
