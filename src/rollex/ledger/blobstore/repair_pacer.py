"""Decides when repair may send its next request. No I/O and no clock.

Repair shares the store's link with the clients' puts. It first runs at full speed, which measures
the rate of both together, and then for a longer time uses only what the puts leave of that rate.
It also yields to the Raft log. See journal/repair-pacing.md.
"""

import math
from collections import deque

# The requested bytes are at most MIN_WINDOW_BYTES plus those that arrived during WINDOW_S.
WINDOW_S = 0.5
MIN_WINDOW_BYTES = 256 * 2**10
MAX_WINDOW_BYTES = 32 * 2**20
MIN_MEASUREMENT_S = 2.0
# New connections take seconds to fill a distant link, so a rate that has risen is measured again.
RISING_RATE_FACTOR = 1.15
PACED_DURATION_FACTOR = 8
MAX_PACED_DURATION_S = 30.0
# Puts with a lower share of the link are below TCP's fair share, so repair does not limit them.
MIN_PUT_SHARE = 0.1
# The part above 1 stays unused, so that puts which the link has limited can speed up.
PUT_WEIGHT = 1.25
MAX_BURST_S = 0.1
# On a narrow link, a full queue can cut the node's replica off. Repair pauses while the log has
# stood still for a time in this range. A longer stall has another cause.
LOG_STALL_RANGE_S = (0.5, 10.0)
# After such a pause, repair and the puts use this share of the rate that preceded it.
STALLED_RATE_SHARE = 0.8


class RepairPacer:
    def __init__(self) -> None:
        self._requested_bytes = 0
        # (Time of arrival, size) of the replies of the last WINDOW_S, and their total size.
        self._replies: deque[tuple[float, int]] = deque()
        self._recent_bytes = 0
        # A measurement runs from one reply to a later one.
        self._measured_since_s: float | None = None
        self._measured_put_bytes = self._measured_repair_bytes = 0
        self._link_bytes_per_s = 0.0
        self._paced_until_s = -math.inf
        # A token bucket, as of `_refilled_at_s`. Puts take tokens too.
        self._token_bytes = self._refilled_at_s = 0.0
        self._log_progress_at_s = -math.inf

    def can_request(self, now_s: float) -> bool:
        while self._replies and self._replies[0][0] < now_s - WINDOW_S:
            self._recent_bytes -= self._replies.popleft()[1]
        if LOG_STALL_RANGE_S[0] < now_s - self._log_progress_at_s < LOG_STALL_RANGE_S[1]:
            if self._measured_since_s is not None:
                duration_s = max(now_s - self._measured_since_s, LOG_STALL_RANGE_S[0])
                total_bytes = self._measured_put_bytes + self._measured_repair_bytes
                rate = max(total_bytes / duration_s, self._link_bytes_per_s)
                self._start_pacing(STALLED_RATE_SHARE * rate, MIN_MEASUREMENT_S, now_s)
            return False
        if self._requested_bytes >= min(MIN_WINDOW_BYTES + self._recent_bytes, MAX_WINDOW_BYTES):
            return False
        if now_s >= self._paced_until_s:
            return True
        self._token_bytes += (now_s - self._refilled_at_s) * self._link_bytes_per_s
        self._token_bytes = min(self._token_bytes, MAX_BURST_S * self._link_bytes_per_s)
        self._refilled_at_s = now_s
        return self._token_bytes > 0

    def record_request(self, expected_bytes: int) -> None:
        self._requested_bytes += expected_bytes
        self._token_bytes -= expected_bytes

    def record_reply(self, expected_bytes: int, byte_count: int, now_s: float) -> None:
        """Call it once for each `record_request`. `byte_count` is 0 if the request failed."""
        self._requested_bytes -= expected_bytes
        self._token_bytes += expected_bytes - byte_count
        if byte_count:
            self._replies.append((now_s, byte_count))
            self._recent_bytes += byte_count
            if now_s >= self._paced_until_s:
                self._measure_link(byte_count, now_s)

    def record_put(self, byte_count: int) -> None:
        self._measured_put_bytes += byte_count
        self._token_bytes -= PUT_WEIGHT * byte_count

    def record_log_progress(self, now_s: float) -> None:
        self._log_progress_at_s = now_s

    def record_idle(self) -> None:
        """Note that no blob waits for a request, so the rate of replies is not the link's."""
        self._measured_since_s, self._paced_until_s = None, -math.inf
        self._link_bytes_per_s = 0.0

    def _measure_link(self, byte_count: int, now_s: float) -> None:
        if self._measured_since_s is None:
            self._measured_since_s = now_s
            self._measured_put_bytes = self._measured_repair_bytes = 0
            return
        self._measured_repair_bytes += byte_count
        if (duration_s := now_s - self._measured_since_s) < MIN_MEASUREMENT_S:
            return
        self._measured_since_s = None
        total_bytes = self._measured_put_bytes + self._measured_repair_bytes
        is_rising = total_bytes / duration_s > RISING_RATE_FACTOR * self._link_bytes_per_s
        self._link_bytes_per_s = total_bytes / duration_s
        if not is_rising and self._measured_put_bytes >= MIN_PUT_SHARE * total_bytes:
            self._start_pacing(self._link_bytes_per_s, duration_s, now_s)

    def _start_pacing(self, bytes_per_s: float, measurement_s: float, now_s: float) -> None:
        self._link_bytes_per_s, self._measured_since_s = bytes_per_s, None
        paced_s = min(PACED_DURATION_FACTOR * measurement_s, MAX_PACED_DURATION_S)
        self._paced_until_s = now_s + paced_s
        self._token_bytes, self._refilled_at_s = 0.0, now_s
