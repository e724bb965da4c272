"""Limits a gateway process to the number of workers that its CPU time can serve.

The read of a delta takes hundreds of iterations of the event loop, so in a slow loop no worker gets
recent weights. A connected worker costs heartbeats, pings and weights even without leases, so only
a disconnection removes its load (journal/bug-097-shrinking-steps-and-overloaded-gateway.md).
"""

import asyncio
import math
import statistics

from rollex.protocol.operations import IntakeDelay

# A greater median delay of a timer lowers the limit, and one under `_TARGET_LAG_S` raises it.
MAX_LAG_S = 0.1
_TARGET_LAG_S = 0.06
# A worker's move costs the gateways as much as serving it for a minute. So a lag under
# `SEVERE_LAG_S` must outlast the burst after a publication (journal/gateway-overload.md).
SEVERE_LAG_S = 1.0
SUSTAINED_WINDOW_COUNT = 4
_RECOVERED_LIMIT_RATIO = 2.0
_MIN_LIMIT_FACTOR = 0.5
_MAX_LIMIT_FACTOR = 1.5
# So few workers are not the cause of a slow event loop.
MIN_WORKER_LIMIT = 32
# How long a refused worker stays away from this gateway. It may use another one at once.
RETRY_AFTER_S = 30
WINDOW_S = 5.0
_SAMPLE_INTERVAL_S = 0.1
# A process is slow while its reveals take this much longer than twice the cell's, and it has a lag
# or a backlog. Without those it may only be far from the ledger, which explains up to the last.
_SLOW_MARGIN_S, _SLOW_LAG_S, _SLOW_WAIT_S, _DISTANCE_MARGIN_S = 0.1, 0.005, 0.1, 2.0
# At a greater apply delay, the reveal window causes the backlog, and moves only load the ledger.
_MAX_APPLY_DELAY_S = 0.15
# After this many more slow measurements than others, it keeps this share of its workers.
_SLOW_MEASUREMENT_COUNT, _SLOW_LIMIT_FACTOR = 10, 0.75
# A pause of the process delays only one timer, which then cannot be the median.
_MIN_SAMPLE_COUNT = 3


class SlownessDetector:
    """Tells a process that is slower than the cell's others, which can then take its workers."""

    def __init__(self) -> None:
        self._score = 0

    def record_measurement(
        self, delay: IntakeDelay, lag_s: float, cell_latency_s: float, apply_delay_s: float
    ) -> None:
        is_loaded = lag_s > _SLOW_LAG_S or delay.wait_ms / 1000 > _SLOW_WAIT_S
        max_latency_s = 2 * cell_latency_s + (_SLOW_MARGIN_S if is_loaded else _DISTANCE_MARGIN_S)
        is_slow = delay.latency_ms / 1000 > max_latency_s and apply_delay_s < _MAX_APPLY_DELAY_S
        self._score = min(max(0, self._score + (1 if is_slow else -1)), _SLOW_MEASUREMENT_COUNT)

    def take_verdict(self) -> bool:
        """Return whether the process is slow. It must then stay so to get that verdict again."""
        if is_slow := self._score >= _SLOW_MEASUREMENT_COUNT - 1:
            self._score = _SLOW_MEASUREMENT_COUNT // 2
        return is_slow


async def measure_sustained_lag_s(limit: float, worker_count: int) -> float:
    """Return a lag above `MAX_LAG_S` only if it is severe, or the least of several windows'.

    While `limit` is still near `worker_count`, the last overload has not ended, and one suffices.
    """
    lags_s = []
    for _ in range(1 if limit < _RECOVERED_LIMIT_RATIO * worker_count else SUSTAINED_WINDOW_COUNT):
        lags_s.append(await measure_loop_lag_s())
        if not MAX_LAG_S < lags_s[-1] < SEVERE_LAG_S:
            return lags_s[-1]
    return min(lags_s)


async def measure_loop_lag_s() -> float:
    """Return the median delay of a timer in the next `WINDOW_S`."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + WINDOW_S
    lags_s: list[float] = []
    while loop.time() < deadline or len(lags_s) < _MIN_SAMPLE_COUNT:
        due_at = loop.time() + _SAMPLE_INTERVAL_S
        await asyncio.sleep(_SAMPLE_INTERVAL_S)
        lags_s.append(loop.time() - due_at)
    return statistics.median_low(lags_s)


def compute_worker_limit(
    limit: float, worker_count: int, lag_s: float, *, is_slow: bool = False
) -> float:
    """Return the limit that follows `limit`. It is infinite until the first overload."""
    factor = math.sqrt(_TARGET_LAG_S / lag_s) if lag_s > 0 else math.inf
    if lag_s > MAX_LAG_S:
        limit = max(MIN_WORKER_LIMIT, worker_count * max(factor, _MIN_LIMIT_FACTOR))
    else:
        limit *= min(max(factor, 1.0), _MAX_LIMIT_FACTOR)
    # However few the workers are, another gateway serves them sooner.
    return min(limit, max(1, worker_count) * _SLOW_LIMIT_FACTOR) if is_slow else limit
