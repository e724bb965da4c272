"""Keeps the worker out of the way of the machine's owner: priority, pauses and memory."""

import contextlib
import os
import sys
import time
from collections.abc import Callable
from pathlib import Path

import psutil

from rollex.weights.swarm.download_meter import DownloadMeter
from rollex.worker.control import PAUSE_FILE_NAME
from rollex.worker.hours import parse_hours
from rollex.worker.quota import MonthlyDownloads
from rollex.worker.settings import Settings

MEASUREMENT_INTERVAL_S = 5.0
# A pause discards the running samples, so a short drop in the owner's load does not end one.
OWNER_IDLE_TIMEOUT_S = 60.0
_LOWEST_NICENESS = 19


def lower_priority() -> None:
    """Call it before any thread or child process starts, so that each inherits the priority."""
    process = psutil.Process()
    # Only Windows has priority classes.
    process.nice(getattr(psutil, "IDLE_PRIORITY_CLASS", _LOWEST_NICENESS))
    if sys.platform == "linux":
        # With autogroups, niceness ranks a process only within its terminal session (sched(7)).
        # A shell's session is left alone, since the setting would outlast the worker.
        with contextlib.suppress(OSError):
            process.ionice(psutil.IOPRIO_CLASS_BE, 7)
            if os.getsid(0) == process.pid:
                Path("/proc/self/autogroup").write_text(str(_LOWEST_NICENESS))


def measure_memory_bytes(*, counts_sandbox: bool = True) -> int:
    """Where the system tells, pages that the worker's processes share are counted once."""

    def measure_process(process: psutil.Process) -> int:
        if not counts_sandbox and _is_sandboxed(process):
            return 0
        usage = process.memory_full_info() if sys.platform == "linux" else process.memory_info()
        return getattr(usage, "pss", usage.rss)

    return int(_sum_over_own_processes(measure_process))


def _is_sandboxed(process: psutil.Process) -> bool:
    # The worker itself may run under bubblewrap.
    own_parents = psutil.Process().parents()
    return any(each.name() == "bwrap" and each not in own_parents for each in process.parents())


def _sum_over_own_processes(measure: Callable[[psutil.Process], float]) -> float:
    root, total = psutil.Process(), 0.0
    for process in [root, *root.children(recursive=True)]:
        with contextlib.suppress(psutil.Error):
            total += measure(process)
    return total


class PausePolicy:
    """Decides whether the worker may run now."""

    def __init__(
        self, directory: Path, settings: Settings, meter: DownloadMeter | None = None
    ) -> None:
        self.downloads = MonthlyDownloads(directory, meter or DownloadMeter())
        self._pause_path = directory / PAUSE_FILE_NAME
        self._is_on_battery = False
        self._own_cpu_s = 0.0
        self.set_settings(settings)

    def set_settings(self, settings: Settings) -> None:
        """Do not call it during `find_pause_reason`."""
        self._settings = settings
        self._working_minutes = parse_hours(settings.hours or "0-24")
        self._owner_busy_until = 0.0
        self._measured_at: float | None = None

    def find_pause_reason(self) -> str | None:
        """Blocks while it measures the machine."""
        # `localtime` keeps the time zone of its first call. Windows has no `tzset`.
        if hasattr(time, "tzset"):
            time.tzset()
        now, local_time, settings = time.monotonic(), time.localtime(), self._settings
        if self._measured_at is None or now - self._measured_at >= MEASUREMENT_INTERVAL_S:
            self._measure_machine(now)
        byte_count = self.downloads.update_count()
        if (max_gb := settings.max_download_gb_per_month) and byte_count >= max_gb * 1e9:
            return f"downloads have reached --max-download-gb-per-month {max_gb:g} until next month"
        if self._pause_path.exists():
            return "run `rollex worker resume` to continue"
        if 60 * local_time.tm_hour + local_time.tm_min not in self._working_minutes:
            return f"the time is outside --hours {settings.hours}"
        if self._is_on_battery:
            return "the machine is on battery power"
        if now < self._owner_busy_until:
            return f"other programs use over {settings.max_owner_load}% of the CPU"
        return None

    def _measure_machine(self, now: float) -> None:
        battery = None
        # A container may hide the power supplies.
        with contextlib.suppress(OSError):
            battery = None if self._settings.dedicated else psutil.sensors_battery()
        self._is_on_battery = battery is not None and battery.power_plugged is False
        if self._settings.max_owner_load is not None:
            # The first four times include those of children that have exited.
            own_cpu_s = _sum_over_own_processes(lambda process: sum(process.cpu_times()[:4]))
            # At the lowest priority, listing the processes can take seconds.
            total_percent, now = psutil.cpu_percent(), time.monotonic()
            if self._measured_at is not None:
                capacity_s = (now - self._measured_at) * (psutil.cpu_count() or 1)
                own_percent = 100 * max(0.0, own_cpu_s - self._own_cpu_s) / capacity_s
                if total_percent - own_percent > self._settings.max_owner_load:
                    self._owner_busy_until = now + OWNER_IDLE_TIMEOUT_S
            self._own_cpu_s = own_cpu_s
        self._measured_at = now
