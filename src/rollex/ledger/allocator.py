"""Keeps freed memory in the process, since a virtual machine maps new pages slowly."""

import ctypes

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_MMAP_MAX = -4


def retain_freed_memory(max_free_bytes: int, max_allocation_bytes: int | None = None) -> None:
    """Have glibc reuse up to `max_free_bytes`. Other C libraries are left as they are.

    An allocation above `max_allocation_bytes` is still returned to the kernel when it is freed.
    """
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_TRIM_THRESHOLD, max_free_bytes)
        if max_allocation_bytes is None:
            mallopt(_M_MMAP_MAX, 0)
        else:
            mallopt(_M_MMAP_THRESHOLD, max_allocation_bytes)
