"""The primitives of the engine's specification.

Every floating-point operation is one IEEE float32 operation, rounded to nearest even and never
fused, in the order written. Every reduction is a maximum or an integer sum, so its order is free.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from rollex.policies.int8.architecture import BLOCK_SIZE

Floats = NDArray[np.float32]
F = np.float32

MIN_MAGNITUDE = F(2.0**-30)
LOG2_E = F(1.442695)
MAX_EXPONENT = F(60)
# Of x**1 to x**5 in the Taylor series of 2**x.
EXP2_COEFFICIENTS = F(0.6931472), F(0.2402265), F(0.05550411), F(0.009618129), F(0.001333356)


def quantize_rows(values: Floats, limit: int) -> tuple[Floats, Floats]:
    """Return whole numbers within `limit` of 0, and the scale of each row."""
    maximum = np.maximum(np.abs(values).max(-1), MIN_MAGNITUDE)
    return np.rint(values * (F(limit) / maximum)[..., None]), maximum * F(1 / limit)


def rotate_rows(values: NDArray[Any]) -> NDArray[Any]:
    """Apply the Hadamard transform to each block of 64. Applying it twice multiplies by 64."""
    shape = values.shape
    # Blocks are the contiguous axis, which NumPy vectorizes.
    values = values.reshape(-1, BLOCK_SIZE).T.copy()
    for distance in (1, 2, 4, 8, 16, 32):
        pairs = values.reshape(BLOCK_SIZE // (2 * distance), 2, -1)
        first, second = pairs[:, 0], pairs[:, 1]
        pairs[:, 0], pairs[:, 1] = first + second, first - second
    return values.T.reshape(shape)


def encode_rows(values: Floats) -> tuple[Floats, Floats]:
    """The rotation spreads a row's outliers, so that one scale suits all of it."""
    return quantize_rows(rotate_rows(values), 127)


def compute_exp2(values: Floats) -> Floats:
    values = np.clip(values, -MAX_EXPONENT, MAX_EXPONENT)
    exponents = np.rint(values)
    fractions = values - exponents
    c1, c2, c3, c4, c5 = EXP2_COEFFICIENTS
    sums = (((c5 * fractions + c4) * fractions + c3) * fractions + c2) * fractions + c1
    powers: Floats = ((exponents.astype(np.int32) + 127) << 23).view(F)
    return (sums * fractions + F(1)) * powers


def multiply_integers(left: NDArray[Any], right: NDArray[Any]) -> Floats:
    """Return the exact integer matrix product, rounded to float32."""
    # Integer sums below 2**53 are exact in float64, in any order. Adding 0 turns -0 into 0.
    products: Floats = (left.astype(np.float64) @ right.astype(np.float64) + 0).astype(F)
    return products


def compute_rms(values: Floats, epsilon: float) -> Floats:
    """Return the root mean square of each row."""
    integers, scales = quantize_rows(values, 32767)
    square_sums = np.square(integers.astype(np.int64)).sum(-1).astype(F)
    roots: Floats = np.sqrt(square_sums * (scales * scales) * F(1 / values.shape[-1]) + F(epsilon))
    return roots
