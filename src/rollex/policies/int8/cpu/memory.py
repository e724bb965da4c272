"""Arrays that native code reads and writes by address."""

from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from rollex.policies.int8.cpu.kernel import CACHE_LINE_BYTES


def get_address(array: NDArray[Any]) -> int:
    return array.ctypes.data


def allocate_array(length: int, dtype: DTypeLike) -> NDArray[Any]:
    """Return zeros that start at a cache line. The system commits their pages on first use."""
    byte_count = length * np.dtype(dtype).itemsize
    buffer = np.zeros(byte_count + CACHE_LINE_BYTES, np.uint8)
    start = -get_address(buffer) % CACHE_LINE_BYTES
    return buffer[start : start + byte_count].view(dtype)
