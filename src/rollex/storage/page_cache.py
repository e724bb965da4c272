"""Reads that succeed only if the page cache holds the data, which needs Linux.

They call the C library, since portable builds of Python lack `os.RWF_NOWAIT`.
"""

import ctypes

_RWF_NOWAIT = 8

# The call must release the GIL, or a burst of reads would stall the threads that commit puts.
_preadv2 = getattr(ctypes.CDLL(None), "preadv2", None)
if _preadv2 is not None:
    _preadv2.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_int, ctypes.c_long, ctypes.c_int]
    _preadv2.restype = ctypes.c_ssize_t


class PageCacheReader:
    """Reads up to `max_bytes` at a time. It belongs to one thread."""

    def __init__(self, max_bytes: int) -> None:
        buffer = ctypes.create_string_buffer(max_bytes)
        self._buffer = memoryview(buffer)
        # A `struct iovec`: an address and a size.
        self._vector = (ctypes.c_size_t * 2)(ctypes.addressof(buffer))

    def read_range(self, descriptor: int, size: int, offset: int) -> bytes | None:
        """Return None rather than raise an error, return fewer bytes or wait for the disk."""
        if _preadv2 is None or size > len(self._buffer):
            return None
        self._vector[1] = size
        if _preadv2(descriptor, self._vector, 1, offset, _RWF_NOWAIT) != size:
            return None
        return self._buffer[:size].tobytes()
