"""Decides when repair may send its next request. No I/O and no clock.

Repair shares the store's link with the clients' puts and the Raft log. It starts at full speed,
which measures the rate of repair and puts together. It then alternates between using what the puts
leave of that rate, and measuring again at a somewhat higher one. See journal/repair-pacing.md.
"""

import math
from collections import deque
from enum import Enum, auto

from rollex.ledger.blobstore.repair_throttle import RepairThrottle

# The requested bytes are at most MIN_WINDOW_BYTES plus those that arrived during WINDOW_S.
WINDOW_S = 0.5
MIN_WINDOW_BYTES = 256 * 2**10
MAX_WINDOW_BYTES = 32 * 2**20
MIN_MEASUREMENT_S = 2.0
# Repair yields for this multiple of the measurement's duration, which large blobs lengthen.
YIELD_DURATION_FACTOR = 6
MAX_YIELD_DURATION_S = 60.0
# New connections take seconds to fill a distant link, so a rate that has risen is measured again.
RISING_RATE_FACTOR = 1.15
# What a probe adds to the rate of repair, as a share of the link's.
PROBE_SHARE = 0.3
MIN_PROBE_BYTES_PER_S = 64 * 2**10
# Puts with a lower share of the link are below TCP's fair share, so repair does not limit them.
MIN_PUT_SHARE = 0.1
# The part above 1 stays unused, so that puts which the link has limited can speed up.
PUT_WEIGHT = 1.2
MAX_BURST_S = 0.1
# On a narrow link, a full queue can cut the node's replica off. Repair pauses while the log has
# stood still for a time in this range. A longer stall has another cause.
LOG_STALL_RANGE_S = (0.5, 10.0)
# After such a pause, repair and the puts use this share of the rate that preceded it.
STALLED_RATE_SHARE = 0.8
# A measurement in which repair reaches this share of its throttle's limit is not the link's rate.
THROTTLED_RATE_SHARE = 0.5


class _Phase(Enum):
    UNPACED = auto()
    YIELDING = auto()
    PROBING = auto()


class RepairPacer:
    def __init__(self) -> None:
        self.throttle = RepairThrottle()
        self._requested_bytes = 0
        # (Time of arrival, size) of the replies of the last WINDOW_S, and their total size.
        self._replies: deque[tuple[float, int]] = deque()
        self._recent_bytes = 0
        self._phase = _Phase.UNPACED
        # The start of the yielding phase or of a measurement, and the bytes received since.
        # A measurement runs from one reply to a later one.
        self._started_at_s: float | None = None
        self._put_bytes = self._repair_bytes = 0
        self._link_bytes_per_s = self._yield_duration_s = 0.0
        # A token bucket, as of `_refilled_at_s`. While repair yields, puts take tokens too.
        self._token_bytes = self._token_bytes_per_s = self._refilled_at_s = 0.0
        self._log_progress_at_s = -math.inf

    def can_request(self, now_s: float) -> bool:
        duration_s = None if self._started_at_s is None else now_s - self._started_at_s
        if LOG_STALL_RANGE_S[0] < now_s - self._log_progress_at_s < LOG_STALL_RANGE_S[1]:
            if duration_s and self._phase is not _Phase.YIELDING:
                rate = (self._put_bytes + self._repair_bytes) / max(duration_s, WINDOW_S)
                self._link_bytes_per_s = STALLED_RATE_SHARE * max(rate, self._link_bytes_per_s)
                self._start_yielding(MIN_MEASUREMENT_S, now_s)
            return False
        if self._phase is _Phase.YIELDING and duration_s and duration_s > self._yield_duration_s:
            self._start_probe(self._repair_bytes / duration_s)
        while self._replies and self._replies[0][0] < now_s - WINDOW_S:
            self._recent_bytes -= self._replies.popleft()[1]
        if self._requested_bytes >= min(MIN_WINDOW_BYTES + self._recent_bytes, MAX_WINDOW_BYTES):
            return False
        self._token_bytes += (now_s - self._refilled_at_s) * self._token_bytes_per_s
        self._token_bytes = min(self._token_bytes, MAX_BURST_S * self._token_bytes_per_s)
        self._refilled_at_s = now_s
        return self._phase is _Phase.UNPACED or self._token_bytes > 0

    def record_request(self, expected_bytes: int) -> None:
        self._requested_bytes += expected_bytes
        self._token_bytes -= expected_bytes

    def record_reply(self, expected_bytes: int, byte_count: int, now_s: float) -> None:
        """Call it once for each `record_request`. `byte_count` is 0 if the request failed."""
        self._requested_bytes -= expected_bytes
        self._token_bytes += expected_bytes - byte_count
        if not byte_count:
            return
        self._replies.append((now_s, byte_count))
        self._recent_bytes += byte_count
        self._repair_bytes += byte_count
        if self._started_at_s is None:
            self._restart_counts(now_s)
        elif self._phase is not _Phase.YIELDING and now_s - self._started_at_s >= MIN_MEASUREMENT_S:
            self._finish_measurement(now_s - self._started_at_s, now_s)

    def record_put(self, byte_count: int) -> None:
        self._put_bytes += byte_count
        if self._phase is _Phase.YIELDING:
            self._token_bytes -= PUT_WEIGHT * byte_count

    def record_log_progress(self, now_s: float) -> None:
        self._log_progress_at_s = now_s

    def record_idle(self) -> None:
        """Note that no blob waits for a request, so the rate of replies is not the link's."""
        self._phase, self._started_at_s, self._link_bytes_per_s = _Phase.UNPACED, None, 0.0

    def _finish_measurement(self, duration_s: float, now_s: float) -> None:
        total_bytes = self._put_bytes + self._repair_bytes
        is_rising = total_bytes / duration_s > RISING_RATE_FACTOR * self._link_bytes_per_s
        self._link_bytes_per_s = total_bytes / duration_s
        throttled_bytes = THROTTLED_RATE_SHARE * self.throttle.max_bytes_per_s * duration_s
        if self._put_bytes < MIN_PUT_SHARE * total_bytes or self._repair_bytes > throttled_bytes:
            self._phase = _Phase.UNPACED
        elif not is_rising:
            self._start_yielding(duration_s, now_s)
            return
        elif self._phase is _Phase.PROBING:
            self._start_probe(self._repair_bytes / duration_s)
        self._restart_counts(now_s)

    def _start_yielding(self, measurement_s: float, now_s: float) -> None:
        self._yield_duration_s = min(YIELD_DURATION_FACTOR * measurement_s, MAX_YIELD_DURATION_S)
        self._phase, self._token_bytes_per_s = _Phase.YIELDING, self._link_bytes_per_s
        self._token_bytes, self._refilled_at_s = 0.0, now_s
        self._restart_counts(now_s)

    def _start_probe(self, repair_bytes_per_s: float) -> None:
        self._phase, self._started_at_s, self._token_bytes = _Phase.PROBING, None, 0.0
        rate = repair_bytes_per_s + PROBE_SHARE * self._link_bytes_per_s
        self._token_bytes_per_s = max(rate, MIN_PROBE_BYTES_PER_S)

    def _restart_counts(self, now_s: float) -> None:
        self._started_at_s, self._put_bytes, self._repair_bytes = now_s, 0, 0
