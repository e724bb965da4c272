"""The accounts of a machine's slot time."""

import math

from rollex.bench.fleet.calls import MachineLog
from rollex.bench.metrics.truth import SlotUse
from rollex.bench.workload.machines import Machine


class SlotMeter:
    """Attributes all of a machine's awake slot time in the measuring window to one `SlotUse`."""

    def __init__(self, machine: Machine, log: MachineLog) -> None:
        self._machine = machine
        self._clock = log.context.clock
        self._workload = log.context.workload
        self._slot_seconds = log.truth.slot_seconds
        self._idle_count = machine.hardware.slot_count
        self._job_count = 0
        # Those of the jobs that are being scored.
        self._scoring_count = 0
        self._idle_use = SlotUse.DISCONNECTED
        self._idle_since_s = -math.inf

    def set_idle_use(self, use: SlotUse) -> None:
        if use is not self._idle_use:
            self.flush_idle_time()
            self._idle_use = use

    def flush_idle_time(self) -> None:
        self.change_idle_count(0, self._clock.get_time_s())

    def change_job_count(self, change: int) -> None:
        self.flush_idle_time()
        self._job_count += change

    def change_scoring_count(self, change: int) -> None:
        self.flush_idle_time()
        self._scoring_count += change

    def change_idle_count(self, change: int, now_s: float) -> None:
        slot_count = self._machine.hardware.slot_count
        generating_count = self._job_count - self._scoring_count
        empty_count = min(max(0, slot_count - generating_count), self._idle_count)
        blocked_count = min(max(0, self._scoring_count - slot_count), empty_count)
        for use, count in (
            (self._idle_use, empty_count - blocked_count),
            (SlotUse.SCORING, blocked_count),
            (SlotUse.SUSPENDED, self._idle_count - empty_count),
        ):
            self.add_interval(use, self._idle_since_s, now_s, count)
        self._idle_since_s = now_s
        self._idle_count += change

    def add_interval(self, use: SlotUse, start_s: float, end_s: float, slot_count: float) -> None:
        start_s = max(start_s, self._workload.measure_from_s)
        end_s = min(end_s, self._workload.measure_until_s)
        if slot_count and start_s < end_s:
            seconds = slot_count * self._machine.compute_awake_s(start_s, end_s)
            self._slot_seconds[use] = self._slot_seconds.get(use, 0.0) + seconds
