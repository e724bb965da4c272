"""Reductions, transposition and the primitives of `arithmetic.py`, on vectors."""

from collections.abc import Callable, Iterator, Sequence

from rollex.policies.int8.arithmetic import EXP2_COEFFICIENTS, MAX_EXPONENT, MIN_MAGNITUDE, F
from rollex.policies.int8.cpu.ir import (
    FLOAT,
    INT32,
    Value,
    compute_maximum,
    compute_minimum,
    concatenate,
    make_constant,
)

# The lanes of one cache line of float32 or int32.
LANE_COUNT = 16
# Adding this to a float within 2**22 of 0 rounds it, and leaves the integer in the low bits.
_ROUNDING_OFFSET, _ROUNDING_OFFSET_BITS = 1.5 * 2**23, 0x4B400000

Operation = Callable[[Value, Value], Value]


def fold_lanes(vector: Value, operation: Operation, lane_count: int = 1) -> Value:
    """Combine halves until `lane_count` lanes are left."""
    while vector.lane_count > lane_count:
        vector = operation(*vector.split(vector.lane_count // 2))
    return vector


def _pair_lanes(lane_count: int) -> Iterator[tuple[int, list[int], list[int]]]:
    """Yield the rounds of a transposition: the distance of two vectors, and two shuffles of them.

    Two rounds shuffle within groups of four lanes and the others move whole groups, which every
    instruction set does in one instruction.
    """
    lanes = range(lane_count)
    inner = [lane // 4 * 4 + lane % 2 * 2 + lane // 2 % 2 * lane_count for lane in lanes]
    outer = [lane // 4 * 8 + lane % 4 for lane in lanes]
    for index in range(lane_count.bit_length() - 1):
        even_lanes, step = (inner, 1) if index < 2 else (outer, 4)
        yield 2**index, even_lanes, [lane + step for lane in even_lanes]


def reduce_vectors(vectors: Sequence[Value], operation: Operation) -> Value:
    """Return a vector whose lane `i` reduces `vectors[i]`, for a square matrix."""
    for _, even, odd in _pair_lanes(len(vectors)):
        pairs = zip(vectors[::2], vectors[1::2], strict=True)
        vectors = [operation(a.shuffle(even, b), a.shuffle(odd, b)) for a, b in pairs]
    return vectors[0]


def transpose_vectors(vectors: Sequence[Value]) -> Sequence[Value]:
    for distance, even, odd in _pair_lanes(len(vectors)):
        vectors = [
            vectors[index & ~distance].shuffle(
                odd if index & distance else even, vectors[index | distance]
            )
            for index in range(len(vectors))
        ]
    return vectors


def make_lane_indices(lane_count: int) -> Value:
    return make_constant(range(lane_count), INT32)


def compute_magnitude(values: Value) -> Value:
    return (values.view(INT32) & 0x7FFFFFFF).view(FLOAT)


def round_to_integers(values: Value) -> Value:
    """Round values within 2**22 of 0 to int32, with ties to even."""
    return (values + _ROUNDING_OFFSET).view(INT32) - _ROUNDING_OFFSET_BITS


def compute_quantization(maximum: Value, limit: int) -> tuple[Value, Value]:
    """Return the factor that maps a row's largest magnitude to `limit`, and the row's scale."""
    maximum = compute_maximum(maximum, MIN_MAGNITUDE)
    return make_constant(limit, FLOAT) / maximum, maximum * F(1 / limit)


def rotate_block(block: Value) -> Value:
    """Apply the Hadamard transform to 64 lanes."""
    parts = block.split(LANE_COUNT)
    for distance in (1, 2, 4, 8):
        signs = make_constant([-1 if lane & distance else 1 for lane in range(LANE_COUNT)], FLOAT)
        partners = [lane ^ distance for lane in range(LANE_COUNT)]
        parts = [part.shuffle(partners) + part * signs for part in parts]
    for distance in (1, 2):
        parts = [
            parts[index ^ distance] - part if index & distance else part + parts[index ^ distance]
            for index, part in enumerate(parts)
        ]
    return concatenate(parts)


def compute_exp2(values: Value, *, is_negative: bool = False) -> Value:
    """With `is_negative`, no value exceeds 0."""
    values = compute_maximum(values, -MAX_EXPONENT)
    if not is_negative:
        values = compute_minimum(values, MAX_EXPONENT)
    shifted = values + _ROUNDING_OFFSET
    fractions = values - (shifted - _ROUNDING_OFFSET)
    *coefficients, highest = EXP2_COEFFICIENTS
    sums = fractions * highest
    for coefficient in reversed(coefficients):
        sums = (sums + coefficient) * fractions
    # Adding to the exponent's bits equals multiplying by the power of two.
    return ((sums + 1).view(INT32) + (shifted.view(INT32) << 23)).view(FLOAT)
