"""Bounds a gateway process's reveals in flight, and measures their queueing delay.

The log and the stores are FIFO, so each client's share of them is what it has in flight. A backlog
therefore waits in the gateway, where seals and verdicts can pass it (journal/intake-budget.md).
"""

import math
import statistics
from collections import deque

# As in FAST TCP, the window approaches `_MIN_WINDOW_COUNT` plus the reveals that end in the base
# latency plus `_MAX_DELAY_S`. Processes with a backlog then have equal shares.
_MIN_WINDOW_COUNT, _MAX_WINDOW_COUNT = 32, 512
_MAX_DELAY_S = 0.4
# The base latency is the least that was seen, so a slow network or fsync is not taken for a queue.
# A standing queue would raise it, so it rises by only this much in each period, unless the window
# has shrunk to its minimum without lowering the latency.
_BASE_PERIOD_S, _BASE_INCREASE_S = 10.0, 0.02


class RevealWindow:
    """All times are in seconds, on one monotonic clock."""

    def __init__(self) -> None:
        # When each reveal in flight, and then each waiting one, was received. The entries that
        # are removed are the oldest, even if a later reveal ends first.
        self._received_times: deque[float] = deque()
        self._in_flight_count = 0
        self._window_count: float = _MIN_WINDOW_COUNT
        self._last_result_at = -math.inf
        self._base_latency_s = self._period_min_latency_s = math.inf
        self._period_max_window_count = 0.0
        self._period_ends_at = -math.inf
        # Of the results since the last `measure_delay_s`, from the reveal's arrival.
        self._latencies_s: deque[float] = deque(maxlen=256)

    def add_reveal(self, now: float) -> None:
        self._received_times.append(now)

    def take_slots(self, count: int) -> int:
        """Return how many of `count` waiting reveals may start. They are then in flight."""
        count = max(0, min(count, int(self._window_count) - self._in_flight_count))
        self._in_flight_count += count
        return count

    def record_result(self, count: int, started_at: float, now: float) -> None:
        """The ledger has answered `count` reveals, which took their slots at `started_at`."""
        self._latencies_s.append(now - self._received_times[count // 2])
        self._update_base_latency(latency_s := now - started_at, now)
        window_count, max_latency_s = self._window_count, self._base_latency_s + _MAX_DELAY_S
        growth = max_latency_s / max(latency_s, max_latency_s / 3) - 1
        if growth < 0:
            # The part of the window that is unused must not delay its reduction.
            window_count = min(window_count, self._in_flight_count + _MIN_WINDOW_COUNT)
        window_count += count * (growth + _MIN_WINDOW_COUNT / window_count) / 2
        self._window_count = min(max(window_count, _MIN_WINDOW_COUNT), _MAX_WINDOW_COUNT)
        self._last_result_at = now
        self.release_slots(count)

    def release_slots(self, count: int) -> None:
        self._in_flight_count -= count
        for _ in range(count):
            self._received_times.popleft()

    def get_stall_s(self, now: float) -> float:
        """Return for how long reveals have been pending without any result."""
        times = self._received_times
        return now - max(times[0], self._last_result_at) if times else 0.0

    def measure_delay_s(self, now: float) -> float | None:
        """Return the median queueing delay since the last call, or None if no reveal had one."""
        if self._latencies_s:
            latency_s = statistics.median_low(self._latencies_s)
            self._latencies_s.clear()
        elif self._received_times:
            latency_s = now - self._received_times[0]
        else:
            return None
        return (
            max(0.0, latency_s - self._base_latency_s)
            if self._last_result_at > -math.inf
            else latency_s
        )

    def _update_base_latency(self, latency_s: float, now: float) -> None:
        self._period_min_latency_s = min(self._period_min_latency_s, latency_s)
        self._period_max_window_count = max(self._period_max_window_count, self._window_count)
        self._base_latency_s = min(self._base_latency_s, latency_s)
        if now >= self._period_ends_at:
            is_minimal = self._period_max_window_count <= 2 * _MIN_WINDOW_COUNT
            limit_s = math.inf if is_minimal else self._base_latency_s + _BASE_INCREASE_S
            self._base_latency_s = min(self._period_min_latency_s, limit_s)
            self._period_min_latency_s, self._period_max_window_count = math.inf, 0.0
            self._period_ends_at = now + _BASE_PERIOD_S
