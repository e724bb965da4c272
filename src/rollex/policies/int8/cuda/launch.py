"""The only way in which kernels are launched, since results depend on a compiler option."""

from typing import Any


def launch_kernel(kernel: Any, grid: tuple[int, ...], *arguments: Any, **options: Any) -> None:
    kernel[grid](*arguments, enable_fp_fusion=False, **options)


def divide_up(dividend: int, divisor: int) -> int:
    return -(-dividend // divisor)


def round_up_to_power(value: int) -> int:
    """Return the least power of two that is at least `value`, or 0 for 0."""
    return value and 1 << (value - 1).bit_length()
