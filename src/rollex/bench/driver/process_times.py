"""Divides the time of processes into computing, kernel work and waits, from Linux's counters."""

import contextlib
import os
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class _Counters(NamedTuple):
    time_s: float
    # Both of all threads.
    user_s: float
    kernel_s: float
    # Both of the main thread, which runs the event loop.
    running_s: float
    runnable_s: float


@dataclass
class _Process:
    role: str
    first: _Counters
    last: _Counters
    sample_count: int = 0
    # The samples in which a thread was in uninterruptible sleep.
    disk_count: int = 0

    @property
    def change(self) -> _Counters:
        return _Counters(*(end - start for start, end in zip(self.first, self.last, strict=True)))


class ProcessTimes:
    def __init__(self) -> None:
        self._processes: dict[int, _Process] = {}

    def sample_processes(self, processes: Iterable[tuple[int, str]]) -> None:
        """`processes` has the ID and the role of each."""
        for process_id, role in processes:
            with contextlib.suppress(OSError):
                directory = Path(f"/proc/{process_id}")
                counters, is_on_disk = _read_counters(directory), _is_waiting_for_disk(directory)
                process = self._processes.setdefault(process_id, _Process(role, counters, counters))
                process.last = counters
                process.sample_count += 1
                process.disk_count += is_on_disk

    def compute_shares(self) -> dict[str, dict[str, float]]:
        """Return the shares of each role's process with the most CPU time.

        Threads overlap, so the shares can add up to more than 1.
        """
        shares, sample_counts = {}, dict[str, int]()
        for process in sorted(self._processes.values(), key=_get_cpu_s):
            # A short-lived process is not representative, since it mostly starts up.
            is_short_lived = 2 * process.sample_count < sample_counts.get(process.role, 0)
            if (change := process.change).time_s and not is_short_lived:
                sample_counts[process.role] = process.sample_count
                shares[process.role] = {
                    "computing": change.user_s / change.time_s,
                    "kernel": change.kernel_s / change.time_s,
                    "disk": process.disk_count / process.sample_count,
                    "waiting_for_core": change.runnable_s / change.time_s,
                    "waiting": max(0.0, 1 - (change.running_s + change.runnable_s) / change.time_s),
                }
        return shares


def _get_cpu_s(process: _Process) -> float:
    change = process.change
    return change.user_s + change.kernel_s


def _read_counters(directory: Path) -> _Counters:
    user_ticks, kernel_ticks = map(int, _read_stat_fields(directory)[11:13])
    running_ns, runnable_ns, _ = map(int, (directory / "schedstat").read_text().split())
    cpu_times_s = user_ticks / _TICKS_PER_S, kernel_ticks / _TICKS_PER_S
    return _Counters(time.monotonic(), *cpu_times_s, running_ns / 1e9, runnable_ns / 1e9)


def _is_waiting_for_disk(directory: Path) -> bool:
    return any(_read_stat_fields(thread)[0] == b"D" for thread in (directory / "task").iterdir())


def _read_stat_fields(directory: Path) -> list[bytes]:
    """Return the fields after the command name, which may contain spaces."""
    return (directory / "stat").read_bytes().rpartition(b")")[2].split()
