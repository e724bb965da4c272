"""Keeps an applier's or a gateway's heap in huge pages, on Linux 6.1 or later.

Both visit scattered objects, and a TLB miss is slow in a virtual machine. Python's arenas are too
small to get huge pages when they are mapped, and each snapshot's fork splits them again
(journal/fleet-cost.md, journal/gateway-cpu.md).
"""

import asyncio
import ctypes
import mmap
import os
import time
from pathlib import Path

HUGE_PAGE_BYTES = 2 * 2**20
# A process that reaches neither has little load, so it would only get the pauses.
MIN_HEAP_BYTES = 128 * 2**20
MIN_CPU_SHARE = 0.5
PASS_INTERVAL_S = 1.0
# A call takes about 0.3 ms for a range that is huge already. So a pass covers only new ranges,
# except after a fork or this interval, in which freed arenas may have split some.
FULL_PASS_INTERVAL_S = 30.0
# Copying one range pauses the process for 1 to 10 ms.
MAX_TIME_SHARE = 0.2
_MIN_TIMER_DELAY_S = 0.02

_MADV_COLLAPSE = 25
_SYSTEM_SETTING_PATH = Path("/sys/kernel/mm/transparent_hugepage/enabled")
_libc = ctypes.CDLL(None)


class HeapCollapser:
    def __init__(self) -> None:
        self._is_enabled = are_huge_pages_allowed()
        self._addresses: list[int] = []
        self._listed_at, self._listed_cpu_s = time.monotonic(), time.process_time()
        self._due_at = self._listed_at + PASS_INTERVAL_S
        self._covered_addresses: set[int] = set()
        self._full_pass_at = self._listed_at
        os.register_at_fork(after_in_parent=self._covered_addresses.clear)

    def start_timer(self) -> None:
        """Collapse for as long as the current event loop runs."""
        if self._is_enabled:
            self.collapse_next_range()
            delay_s = max(self._due_at - time.monotonic(), _MIN_TIMER_DELAY_S)
            asyncio.get_running_loop().call_later(delay_s, self.start_timer)

    def collapse_next_range(self) -> None:
        """Call it between jobs. It does nothing while a child shares the heap's pages."""
        started_at = time.monotonic()
        if not self._is_enabled or started_at < self._due_at or _has_child_process():
            return
        self._addresses = self._addresses or self._start_pass(started_at)
        if self._addresses:
            # This never changes the content. If it fails, the pages stay small.
            address = ctypes.c_void_p(self._addresses.pop())
            _libc.madvise(address, ctypes.c_size_t(HUGE_PAGE_BYTES), _MADV_COLLAPSE)
        interval_s = (time.monotonic() - started_at) / MAX_TIME_SHARE
        self._due_at = started_at + (interval_s if self._addresses else PASS_INTERVAL_S)

    def _start_pass(self, now: float) -> list[int]:
        """Return the ranges to collapse, or none if the load is low."""
        cpu_s, addresses = time.process_time(), _list_heap_ranges()
        is_busy = cpu_s - self._listed_cpu_s >= MIN_CPU_SHARE * (now - self._listed_at)
        self._listed_at, self._listed_cpu_s = now, cpu_s
        if not is_busy and len(addresses) * HUGE_PAGE_BYTES < MIN_HEAP_BYTES:
            return []
        if now >= self._full_pass_at:
            self._covered_addresses.clear()
            self._full_pass_at = now + FULL_PASS_INTERVAL_S
        addresses = [address for address in addresses if address not in self._covered_addresses]
        self._covered_addresses.update(addresses)
        return addresses


def are_huge_pages_allowed() -> bool:
    """MADV_COLLAPSE ignores the system's setting, so it is tested here."""
    try:
        return mmap.PAGESIZE == 4096 and "[never]" not in _SYSTEM_SETTING_PATH.read_text()
    except OSError:
        return False


def _has_child_process() -> bool:
    try:
        os.waitpid(-1, os.WNOHANG)
    except ChildProcessError:
        return False
    return True


def _list_heap_ranges() -> list[int]:
    """Return the address of each aligned range in a private, writable, anonymous mapping."""
    addresses: list[int] = []
    for line in Path("/proc/self/maps").read_bytes().splitlines():
        bounds, permissions, _, _, _, *name = line.split()
        if permissions == b"rw-p" and name in ([], [b"[heap]"]):
            start, stop = (int(bound, 16) for bound in bounds.split(b"-"))
            start += -start % HUGE_PAGE_BYTES
            addresses += range(start, stop - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES)
    return addresses
