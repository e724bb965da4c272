"""Copies packets between two TUN devices after a fixed delay, for kernels that lack netem.

Run as `python -m rollex.bench.fanout.delay_line DELAY_S NAME NAME`. It creates the devices, prints
an empty line, and exits when stdin closes.
"""

import contextlib
import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

_TUNSETIFF = 0x400454CA
_IFF_TUN_NO_PI = 0x1001
_MAX_PACKET_BYTES = 65_536
# Packets move in batches, so that the process wakes at most this often.
_BATCH_INTERVAL_S = 0.0005


def create_device(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH22x", name.encode(), _IFF_TUN_NO_PI))
    return descriptor


def copy_packets(delay_s: float, first: int, second: int) -> None:
    """The devices' rate limits bound the queue."""
    queue: deque[tuple[float, int, bytes]] = deque()
    while True:
        timeout_s = max(0.0, queue[0][0] - time.monotonic()) if queue else None
        readable, _, _ = select.select([first, second, sys.stdin.fileno()], [], [], timeout_s)
        now = time.monotonic()
        for source in readable:
            if source == sys.stdin.fileno():
                return
            target = second if source == first else first
            with contextlib.suppress(BlockingIOError):
                while True:
                    queue.append((now + delay_s, target, os.read(source, _MAX_PACKET_BYTES)))
        while queue and queue[0][0] <= now:
            _, target, packet = queue.popleft()
            # A device that is not up yet drops the packet.
            with contextlib.suppress(OSError):
                os.write(target, packet)
        time.sleep(_BATCH_INTERVAL_S)


if __name__ == "__main__":
    devices = [create_device(name) for name in sys.argv[2:]]
    print(flush=True)
    copy_packets(float(sys.argv[1]), *devices)
