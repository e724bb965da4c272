"""What rollex's child processes share: their cores, message framing, and exit with the parent."""

import contextlib
import ctypes
import math
import os
import signal
import struct
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

import msgspec
import psutil

FRAME_HEADER = struct.Struct("<Q")
PARENT_POLL_INTERVAL_S = 0.5
_PR_SET_PDEATHSIG = 1
_OWN_CGROUP_PATH = Path("/proc/self/cgroup")
_CGROUP_ROOT = Path("/sys/fs/cgroup")
_encoder = msgspec.msgpack.Encoder()


def count_usable_cores() -> int:
    """Return the number of cores that this process's CPU affinity and cgroup quotas allow."""
    # macOS has no affinity.
    if sys.platform == "darwin":
        return os.cpu_count() or 1
    return min([len(psutil.Process().cpu_affinity()), *_list_cpu_quotas()])


def _list_cpu_quotas() -> list[int]:
    """Return the `cpu.max` of this process's cgroup (version 2) and its ancestors, in cores."""
    quotas = []
    with contextlib.suppress(OSError):
        own_path = Path(_OWN_CGROUP_PATH.read_text().rpartition("0::/")[2].strip())
        for path in (own_path, *own_path.parents):
            with contextlib.suppress(OSError, ValueError):
                quota_us, period_us = map(
                    int, (_CGROUP_ROOT / path / "cpu.max").read_text().split()
                )
                quotas.append(math.ceil(quota_us / period_us))
    return quotas


def encode_frame(message: object) -> bytearray:
    frame = bytearray(FRAME_HEADER.size)
    _encoder.encode_into(message, frame, FRAME_HEADER.size)
    FRAME_HEADER.pack_into(frame, 0, len(frame) - FRAME_HEADER.size)
    return frame


def read_frames(stream: BinaryIO) -> Iterator[bytes]:
    """Yield the body of each complete frame."""
    while len(header := stream.read(FRAME_HEADER.size)) == FRAME_HEADER.size:
        (size,) = FRAME_HEADER.unpack(header)
        if len(body := stream.read(size)) < size:
            return
        yield body


def exit_with_parent(parent_pid: int) -> None:
    if sys.platform == "linux":
        # Unlike a thread, this also ends a process that is paused, or hangs holding the GIL.
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        return

    def watch_parent(parent: psutil.Process) -> None:
        while parent.is_running():
            time.sleep(PARENT_POLL_INTERVAL_S)
        os._exit(1)

    threading.Thread(target=watch_parent, args=[psutil.Process(parent_pid)], daemon=True).start()
