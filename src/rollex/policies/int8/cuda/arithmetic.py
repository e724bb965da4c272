"""The specification's elementary operations, as Triton functions that kernels call.

They use no library function, so that they also run in Triton's interpreter.
"""

import triton
import triton.language as tl

from rollex.policies.int8 import arithmetic

# Adding 1.5 * 2^23 rounds a float32 of magnitude up to 2^22 to an integer, with ties to even, and
# leaves that integer in the low bits. Conversion instructions have an eighth of the throughput.
ROUNDING_OFFSET = tl.constexpr(12582912.0)
ROUNDING_OFFSET_BITS = tl.constexpr(0x4B400000)
MIN_MAGNITUDE = tl.constexpr(float(arithmetic.MIN_MAGNITUDE))
MAX_EXPONENT = tl.constexpr(float(arithmetic.MAX_EXPONENT))
C1, C2, C3, C4, C5 = (tl.constexpr(float(each)) for each in arithmetic.EXP2_COEFFICIENTS)


@triton.jit
def round_to_integer(values):
    """Return `rint(values)` as int32, for magnitudes up to 2^22."""
    return (values + ROUNDING_OFFSET).to(tl.int32, bitcast=True) - ROUNDING_OFFSET_BITS


@triton.jit
def compute_exp2(values):
    """`values` must not exceed `MAX_EXPONENT`."""
    values = tl.maximum(values, -MAX_EXPONENT)
    shifted = values + ROUNDING_OFFSET
    fraction = values - (shifted - ROUNDING_OFFSET)
    polynomial = (fraction * C5 + C4) * fraction + C3
    polynomial = ((polynomial * fraction + C2) * fraction + C1) * fraction + 1.0
    # The product with the power of two is exact, so it is an addition to the exponent field.
    bits = polynomial.to(tl.int32, bitcast=True) + (shifted.to(tl.int32, bitcast=True) << 23)
    return bits.to(tl.float32, bitcast=True)


@triton.jit
def swap_pairs(values, stride: tl.constexpr):
    """Return `values[i ^ stride]`, where `i` is the index in row-major order.

    The wrapping sum of a pair's bits, less one's own, compiles to a register move or a shuffle.
    """
    bits = tl.reshape(values.to(tl.int32, bitcast=True), (values.numel // (2 * stride), 2, stride))
    partners = tl.sum(bits, 1, keep_dims=True) - bits
    return tl.reshape(partners, values.shape).to(tl.float32, bitcast=True)


@triton.jit
def rotate_blocks(values):
    """Apply the Hadamard transform to each block of 64 along the last axis."""
    indices = tl.arange(0, values.shape[len(values.shape) - 1])
    for stage in tl.static_range(6):
        partners = swap_pairs(values, 1 << stage)
        values = partners + values * tl.where((indices & (1 << stage)) == 0, 1.0, -1.0)
    return values


@triton.jit
def quantize_values(values, magnitude, limit: tl.constexpr):
    """Return int32 levels and their scale. `magnitude` is the largest of the absolute values."""
    magnitude = tl.maximum(magnitude, MIN_MAGNITUDE)
    factor = tl.div_rn(tl.full(magnitude.shape, limit, tl.float32), magnitude)
    return round_to_integer(values * factor), magnitude * (1 / limit)


@triton.jit
def quantize_rows(values, limit: tl.constexpr):
    """Return the int32 levels of [row, column] and the scales [row, 1]."""
    return quantize_values(values, tl.max(tl.abs(values), 1, keep_dims=True), limit)


@triton.jit
def compute_rms(values, width: tl.constexpr, epsilon):
    """Return the root mean square [row, 1] of rows that are zero from column `width` on."""
    levels, scales = quantize_rows(values, 32767)
    square_sums = tl.sum((levels * levels).to(tl.int64), 1, keep_dims=True).to(tl.float32)
    return tl.sqrt_rn(square_sums * (scales * scales) * (1 / width) + epsilon)
