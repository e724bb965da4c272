"""How long items stay in a queue. All times are in seconds, on the caller's monotonic clock."""

import math
import statistics
from collections import deque

_MAX_RECORDED_DELAYS = 256


class QueueDelayMeter:
    """It takes the queue for FIFO: the items that leave are counted as the oldest."""

    def __init__(self) -> None:
        self._arrival_times: deque[float] = deque()
        self._delays_s: deque[float] = deque(maxlen=_MAX_RECORDED_DELAYS)
        self._departed_at = -math.inf

    def record_arrival(self, now: float) -> None:
        self._arrival_times.append(now)

    def record_departures(self, count: int, now: float) -> None:
        self._delays_s.append(now - self._arrival_times[count // 2])
        self._departed_at = now
        for _ in range(count):
            self._arrival_times.popleft()

    def get_stall_s(self, now: float) -> float:
        """Return for how long items have waited without any departure."""
        times = self._arrival_times
        return now - max(times[0], self._departed_at) if times else 0.0

    def measure_delay_s(self, now: float) -> float | None:
        """Return the median delay since the last call, or None if the queue has been empty."""
        if not self._delays_s:
            return now - self._arrival_times[0] if self._arrival_times else None
        delay_s = statistics.median_low(self._delays_s)
        self._delays_s.clear()
        return delay_s
