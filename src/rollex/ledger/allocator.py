"""Keeps freed buffers in the process, since a virtual machine maps new pages slowly."""

import ctypes

# Above the size of a put and of a read's reply.
MAX_HEAP_ALLOCATION_BYTES = 8 * 2**20
MAX_FREE_HEAP_BYTES = 128 * 2**20

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3


def retain_freed_memory() -> None:
    """Have glibc reuse the buffers of a burst. Other C libraries are left as they are."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_MMAP_THRESHOLD, MAX_HEAP_ALLOCATION_BYTES)
        mallopt(_M_TRIM_THRESHOLD, MAX_FREE_HEAP_BYTES)
