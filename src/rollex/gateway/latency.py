"""A percentile of recent latencies."""

from collections import deque

# Per interval, so that the window has enough latencies for its percentile.
MIN_LATENCY_COUNT = 5
_MAX_LATENCIES_PER_INTERVAL = 4096
_QUANTILE = 0.9


class LatencyWindow:
    """Holds the latencies of the current interval and the previous one."""

    def __init__(self) -> None:
        self._previous_s: list[float] = []
        self._current_s: deque[float] = deque(maxlen=_MAX_LATENCIES_PER_INTERVAL)

    def add_latency(self, latency_s: float) -> None:
        self._current_s.append(latency_s)

    def end_interval(self) -> float | None:
        """Return the p90 of both intervals. Below `MIN_LATENCY_COUNT`, the interval continues."""
        if len(self._current_s) < MIN_LATENCY_COUNT:
            return None
        latencies_s = sorted([*self._previous_s, *self._current_s])
        self._previous_s = list(self._current_s)
        self._current_s.clear()
        return latencies_s[int(_QUANTILE * (len(latencies_s) - 1))]
