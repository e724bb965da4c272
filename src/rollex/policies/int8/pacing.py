"""Limits a batch to the size at which a machine's decoding speed stops rising much.

A step takes a fixed time, in which it reads the weights, and a time for each row. Once the rows
dominate, a larger batch only makes each sample slower, and so more likely to go stale.
"""

import statistics
from collections import deque

MIN_BATCH_SIZE = 8
# The rows then take eight times the fixed time, so no batch is more than an eighth faster.
_MAX_TIME_RATIO = 8
_WINDOW_SIZE = 15


class StepTimes:
    """Medians keep a pause of the process out of the estimates."""

    def __init__(self) -> None:
        self._fixed_times_s: deque[float] = deque(maxlen=_WINDOW_SIZE)
        self._row_times_s: deque[float] = deque(maxlen=_WINDOW_SIZE)

    @property
    def fixed_time_s(self) -> float:
        return statistics.median_low(self._fixed_times_s)

    def record_small_step(self, duration_s: float) -> None:
        self._fixed_times_s.append(duration_s)

    def record_decoding_step(self, row_count: int, duration_s: float) -> None:
        if row_count >= MIN_BATCH_SIZE:
            self._row_times_s.append((duration_s - self.fixed_time_s) / row_count)

    def estimate_batch_size(self) -> int | None:
        """Return None if the measurements set no limit."""
        if len(self._row_times_s) < _WINDOW_SIZE:
            return None
        if (row_time_s := statistics.median(self._row_times_s)) <= 0:
            return None
        return max(MIN_BATCH_SIZE, int(_MAX_TIME_RATIO * self.fixed_time_s / row_time_s))
