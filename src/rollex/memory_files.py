"""Linux's files in memory. A Python that was built for an old C library has no `os.memfd_create`.

The sandbox mounts this module, so it imports only the standard library.
"""

import ctypes
import os

_CLOSE_ON_EXEC, _ALLOW_SEALING = 1, 2


def create_memory_file(name: str, *, allows_sealing: bool = False) -> int:
    """Return the descriptor of a new file that is freed with its last descriptor or mapping."""
    flags = _CLOSE_ON_EXEC | _ALLOW_SEALING * allows_sealing
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), flags)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), name)
    return descriptor
