"""The rate that a worker gets from one relay, and when to compare it with the gateway's."""

import math

MIN_RELAY_BYTES_PER_S = 250_000
# A relay is too slow only if the gateway is this many times as fast over the worker's own link.
MIN_GATEWAY_SPEEDUP = 4
# A shorter probe would measure a burst, not a rate.
PROBE_DURATION_S = 1.0
# A probe uses the gateway's egress without a grant.
PROBE_INTERVAL_S = 60.0
# The gateway is probed once the relay is this far behind `MIN_RELAY_BYTES_PER_S`.
MAX_LAG_S = 5.0
_MAX_WINDOW_S = 30.0


class RelaySpeed:
    def __init__(self) -> None:
        # Totals of the recent pieces, since the relay fell behind `MIN_RELAY_BYTES_PER_S`.
        self._byte_count = self._duration_s = 0.0
        self._probed_at = -math.inf

    def record_piece(self, byte_count: float, duration_s: float) -> None:
        weight = 0.5 if self._duration_s > _MAX_WINDOW_S else 1.0
        self._byte_count = weight * self._byte_count + byte_count
        self._duration_s = weight * self._duration_s + duration_s
        if self._get_lag_s() <= 0:
            self._byte_count = self._duration_s = 0.0

    def start_probe(self, now: float, open_bytes: float) -> float | None:
        """Return the rate that the gateway must reach, if a probe is due and fits `open_bytes`."""
        if self._get_lag_s() < MAX_LAG_S or now < self._probed_at + PROBE_INTERVAL_S:
            return None
        min_bytes_per_s = MIN_GATEWAY_SPEEDUP * self._byte_count / self._duration_s
        if open_bytes < min_bytes_per_s * PROBE_DURATION_S:
            return None
        self._probed_at = now
        self._byte_count = self._duration_s = 0.0
        return min_bytes_per_s

    def _get_lag_s(self) -> float:
        return self._duration_s - self._byte_count / MIN_RELAY_BYTES_PER_S
