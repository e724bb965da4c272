"""Memory that a process shares with its children, and that no file on a disk backs."""

import contextlib
import ctypes
import mmap
import os
import secrets
import sys
import weakref
from io import BufferedIOBase
from multiprocessing.shared_memory import SharedMemory
from pathlib import Path

import numpy as np
import psutil
from msgspec import Struct

from rollex.memory_files import create_memory_file
from rollex.weights.parallel import Buffer


class BufferHandle(Struct, frozen=True):
    """`name` is unique. Only Linux has a `path`, through which the memory opens like a file."""

    name: str
    size: int
    path: str | None = None
    # Once the buffer is freed, `path` may name another file.
    inode: int | None = None


class SharedBuffer(mmap.mmap):
    """Its memory is freed with its last mapping, also if the processes are killed."""

    handle: BufferHandle


def read_memory_limit() -> int:
    """Return the bytes of memory of the machine, or of the container if it has fewer."""
    total_bytes: int = psutil.virtual_memory().total
    with contextlib.suppress(OSError, ValueError):
        return min(total_bytes, int(Path("/sys/fs/cgroup/memory.max").read_text()))
    return total_bytes


def create_shared_buffer(size: int) -> SharedBuffer:
    # macOS allows 31 characters.
    name, path, inode = f"rollex-{secrets.token_hex(10)}", None, None
    if sys.platform == "win32":
        buffer = SharedBuffer(-1, size, tagname=name)
    elif sys.platform == "linux":
        # Named memory would count against /dev/shm, which has 64 MB in a Docker container.
        descriptor = create_memory_file(name)
        os.ftruncate(descriptor, size)
        buffer, path = SharedBuffer(descriptor, size), f"/proc/{os.getpid()}/fd/{descriptor}"
        inode = os.fstat(descriptor).st_ino
        weakref.finalize(buffer, os.close, descriptor)
        with contextlib.suppress(AttributeError, OSError):
            buffer.madvise(mmap.MADV_HUGEPAGE)
    else:
        # Its resource tracker removes the name after a crash, but its own mapping is page-padded.
        with contextlib.closing(SharedMemory(name, create=True, size=size)) as memory:
            buffer = _map_named_memory(name, size, mmap.ACCESS_WRITE)
        weakref.finalize(buffer, memory.unlink)
    buffer.handle = BufferHandle(name, size, path, inode)
    return buffer


def copy_to_shared_buffer(data: Buffer) -> SharedBuffer:
    buffer = create_shared_buffer(len(data))
    # Unlike a slice assignment, NumPy releases the GIL.
    np.copyto(np.frombuffer(buffer, np.uint8), np.frombuffer(data, np.uint8))
    return buffer


def read_to_shared_buffer(
    file: BufferedIOBase, size: int, reused: SharedBuffer | None
) -> SharedBuffer:
    """Overwrite `reused` if it has that size. A mapping of `file` would count as a second copy."""
    buffer = reused if reused is not None and len(reused) == size else create_shared_buffer(size)
    file.seek(0)
    file.readinto(buffer)
    return buffer


def open_shared_buffer(handle: BufferHandle) -> mmap.mmap:
    """Map another process's buffer read-only."""
    if sys.platform == "win32":
        return mmap.mmap(-1, handle.size, tagname=handle.name, access=mmap.ACCESS_READ)
    if handle.path is None:
        return _map_named_memory(handle.name, handle.size, mmap.ACCESS_READ)
    with Path(handle.path).open("rb") as file:
        if os.fstat(file.fileno()).st_ino != handle.inode:
            raise FileNotFoundError(f"the shared buffer {handle.name} has been freed")
        return mmap.mmap(file.fileno(), handle.size, access=mmap.ACCESS_READ)


def _map_named_memory(name: str, size: int, access: int) -> SharedBuffer:
    descriptor = ctypes.CDLL(None, use_errno=True).shm_open(f"/{name}".encode(), os.O_RDWR)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), name)
    try:
        return SharedBuffer(descriptor, size, access=access)
    finally:
        os.close(descriptor)
