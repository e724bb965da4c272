"""Reads that succeed only if the page cache holds the data, and eviction. Both need Linux.

The reads call the C library, since portable builds of Python lack `os.RWF_NOWAIT`.
"""

import contextlib
import ctypes
import os
from pathlib import Path

# Up to this size, a read on the event loop costs less than a thread switch.
MAX_CACHED_READ_BYTES = 2**20

_RWF_NOWAIT = 8

# The call must release the GIL, or a burst of reads would stall the threads that commit puts.
_preadv2 = getattr(ctypes.CDLL(None), "preadv2", None)
if _preadv2 is not None:
    _preadv2.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_int, ctypes.c_long, ctypes.c_int]
    _preadv2.restype = ctypes.c_ssize_t


def evict_cached_pages(path: Path) -> None:
    """Make the next read of each synced page come from the disk, as it would after a reboot.

    Call it before each check of a stored file. That check reports a file that cannot be opened.
    """
    if hasattr(os, "posix_fadvise"):
        with contextlib.suppress(OSError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class PageCacheReader:
    """It belongs to one thread."""

    def __init__(self) -> None:
        # A `struct iovec`: an address and a size.
        self._vector = (ctypes.c_size_t * 2)()

    def read_into(self, descriptor: int, buffer: memoryview, offset: int) -> bool:
        """Fill `buffer`. Return False rather than raise an error or wait for the disk."""
        if _preadv2 is None or not 0 < len(buffer) <= MAX_CACHED_READ_BYTES:
            return False
        self._vector[0] = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        self._vector[1] = len(buffer)
        return bool(_preadv2(descriptor, self._vector, 1, offset, _RWF_NOWAIT) == len(buffer))
