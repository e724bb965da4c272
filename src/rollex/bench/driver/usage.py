"""Samples the CPU, memory and disk use of groups of processes, from outside them."""

import asyncio
import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

import psutil

from rollex.bench.driver.process_times import ProcessTimes
from rollex.bench.faults.actions import FLEET
from rollex.bench.metrics.cpu import get_child_role
from rollex.bench.metrics.report import NodeUsage
from rollex.bench.workload.machines import Interval

SAMPLE_INTERVAL_S = 0.5
_BYTES_PER_MB = 1e6
_SECTOR_BYTES = 512
_WRITTEN_SECTORS_FIELD = 6


class UsageMonitor:
    """`list_groups` gives the process IDs of each node. Their descendants count too.

    `get_roles` gives the role of each, by process ID. The others belong to the fleet.
    """

    def __init__(
        self,
        list_groups: Callable[[], Mapping[str, Sequence[int]]],
        directories: Mapping[str, Path],
        get_roles: Callable[[], Mapping[int, str]] = dict,
    ) -> None:
        self.usages: dict[str, NodeUsage] = defaultdict(NodeUsage)
        self._list_groups = list_groups
        self._directories = directories
        self._get_roles = get_roles
        # At the last sample, by process ID.
        self._cpu_seconds: dict[int, float] = {}
        self._process_times: dict[str, ProcessTimes] = defaultdict(ProcessTimes)
        # At the first sample, by node.
        self._initial_written_bytes: dict[str, int] = {}

    async def run(self, window: Interval) -> None:
        """Sample until cancelled. `window`, on the monotonic clock, bounds the means."""
        previous_at, previous_steal_s = None, 0.0
        while True:
            now, steal_s = time.monotonic(), psutil.cpu_times().steal
            roles = self._get_roles()
            for name, process_ids in self._list_groups().items():
                by_role = await asyncio.to_thread(self._sample_group, name, process_ids, roles)
                if window.contains_time(now):
                    times = self._process_times[name]
                    processes = _list_with_descendants(process_ids, roles)
                    await asyncio.to_thread(times.sample_processes, processes)
                    self.usages[name].process_shares = times.compute_shares()
                cpu_s = sum(by_role.values())
                if previous_at is not None:
                    usage, elapsed_s = self.usages[name], now - previous_at
                    usage.peak_cores = max(usage.peak_cores, cpu_s / elapsed_s)
                    overlap_share = window.compute_overlap(previous_at, now) / elapsed_s
                    weight = overlap_share / (window.end_s - window.start_s)
                    usage.mean_cores += cpu_s * weight
                    for role, role_s in by_role.items():
                        usage.role_cores[role] = usage.role_cores.get(role, 0) + role_s * weight
                    usage.mean_steal_cores += (steal_s - previous_steal_s) * weight
            previous_at, previous_steal_s = now, steal_s
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    def _sample_group(
        self, name: str, process_ids: Sequence[int], roles: Mapping[int, str]
    ) -> dict[str, float]:
        """Update the peaks, and return the CPU seconds of each role since the last sample."""
        usage, rss_bytes = self.usages[name], 0
        cpu_seconds: dict[str, float] = defaultdict(float)
        for process_id, role in _list_with_descendants(process_ids, roles):
            with contextlib.suppress(psutil.Error):
                process = psutil.Process(process_id)
                total_s = sum(process.cpu_times()[:2])
                cpu_seconds[role] += total_s - self._cpu_seconds.get(process_id, 0.0)
                self._cpu_seconds[process_id] = total_s
                rss_bytes += _measure_memory(process)
        usage.peak_rss_mb = max(usage.peak_rss_mb, rss_bytes / _BYTES_PER_MB)
        if name in self._directories:
            disk_mb = _measure_directory(self._directories[name]) / _BYTES_PER_MB
            usage.peak_disk_mb = max(usage.peak_disk_mb, disk_mb)
            with contextlib.suppress(OSError):
                total_bytes = _read_device_written_bytes(self._directories[name])
                initial_bytes = self._initial_written_bytes.setdefault(name, total_bytes)
                usage.written_mb = (total_bytes - initial_bytes) / _BYTES_PER_MB
        return cpu_seconds


def _read_device_written_bytes(directory: Path) -> int:
    """A process's own counter adds a whole page-cache folio for each small synced write."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return _SECTOR_BYTES * int(path.read_text().split()[_WRITTEN_SECTORS_FIELD])


def _list_with_descendants(
    process_ids: Sequence[int], roles: Mapping[int, str]
) -> list[tuple[int, str]]:
    """Read Linux's list of each main thread's children, which is far cheaper than a full scan."""
    found = [(process_id, roles.get(process_id, FLEET)) for process_id in process_ids]
    for process_id, role in found:
        with contextlib.suppress(OSError):
            children = Path(f"/proc/{process_id}/task/{process_id}/children").read_text()
            found += [(int(child), get_child_role(role)) for child in children.split()]
    return found


def _measure_memory(process: psutil.Process) -> int:
    """Return the resident bytes, less those that a forked child shares with its parent.

    Finding shared pages walks the page tables, and blocks the process's `mmap` calls meanwhile.
    """
    is_fork = process.cmdline() == psutil.Process(process.ppid()).cmdline()
    return int(process.memory_full_info().uss if is_fork else process.memory_info().rss)


def _measure_directory(directory: Path) -> int:
    byte_count = 0
    with contextlib.suppress(FileNotFoundError):
        for path in directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                byte_count += _SECTOR_BYTES * path.stat().st_blocks
    return byte_count
