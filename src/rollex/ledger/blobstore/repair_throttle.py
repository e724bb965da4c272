"""Limits repair's rate while it delays the clients' puts. No I/O and no clock.

On a fast link, repair is bound by the CPUs and disks that the puts need, also those of other cells
on the same machines. The signal is therefore the latency of a put to each store. See
journal/repair-throttle.md.
"""

import math
from collections.abc import Mapping

# A put that exceeds its store's lowest latency by more than this is delayed. It includes the
# longest wait for a commit.
MAX_ADDED_LATENCY_S = 0.025
INCREASE_FACTOR, DECREASE_FACTOR = 1.1, 0.7
# The limit stays within this multiple of the actual rate, or a decrease would have no effect.
MAX_LIMIT_FACTOR = 3
# One blob may take longer than the time between two adjustments.
RATE_TIME_CONSTANT_S = 1.0
# The delay may have another cause, so the lowest limit doubles at this interval during a repair.
MIN_BYTES_PER_S, DOUBLING_INTERVAL_S = 16 * 2**20, 60.0
_MAX_DOUBLING_COUNT = 16
MAX_BURST_S = 0.04
# After this long without a client's put, repair delays nobody.
PUT_TIMEOUT_S = 1.0


class RepairThrottle:
    def __init__(self) -> None:
        self.max_bytes_per_s = math.inf
        self._started_at_s: float | None = None
        self._min_latencies_s: dict[str, float] = {}
        self._next_request_at_s = self._put_at_s = -math.inf
        # The time of the last adjustment, and the received bytes, which decay at each one.
        self._adjusted_at_s, self._received_bytes = 0.0, 0.0

    def can_request(self, now_s: float) -> bool:
        return now_s >= self._next_request_at_s

    def has_recent_put(self, now_s: float) -> bool:
        return now_s - self._put_at_s < PUT_TIMEOUT_S

    def record_put(self, now_s: float) -> None:
        self._put_at_s = now_s

    def record_request(self, expected_bytes: int, now_s: float) -> None:
        earliest_at_s = max(self._next_request_at_s, now_s - MAX_BURST_S)
        self._next_request_at_s = earliest_at_s + expected_bytes / self.max_bytes_per_s

    def record_reply(self, expected_bytes: int, byte_count: int) -> None:
        self._next_request_at_s += (byte_count - expected_bytes) / self.max_bytes_per_s
        self._received_bytes += byte_count

    def record_latencies(self, latencies_s: Mapping[str, float], now_s: float) -> None:
        """Adjust the limit to the latency of one put to each store, by address."""
        is_delayed = False
        for address, latency_s in latencies_s.items():
            min_latency_s = min(latency_s, self._min_latencies_s.get(address, math.inf))
            self._min_latencies_s[address] = min_latency_s
            is_delayed |= latency_s > min_latency_s + MAX_ADDED_LATENCY_S
        if self._started_at_s is None:
            self._started_at_s, self._received_bytes, limit = now_s, 0.0, 0.0
        else:
            rate = self._received_bytes / RATE_TIME_CONSTANT_S
            self._received_bytes *= math.exp((self._adjusted_at_s - now_s) / RATE_TIME_CONSTANT_S)
            factor = DECREASE_FACTOR if is_delayed else INCREASE_FACTOR
            limit = min(factor * self.max_bytes_per_s, MAX_LIMIT_FACTOR * rate)
        count = min((now_s - self._started_at_s) / DOUBLING_INTERVAL_S, _MAX_DOUBLING_COUNT)
        self.max_bytes_per_s = max(limit, MIN_BYTES_PER_S * 2**count)
        self._adjusted_at_s = now_s

    def remove_limit(self) -> None:
        """Call it when repair or the puts have ended."""
        self.max_bytes_per_s, self._started_at_s = math.inf, None
        self._next_request_at_s = -math.inf
        self._min_latencies_s.clear()
