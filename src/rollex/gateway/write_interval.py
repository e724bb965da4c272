"""How long a gateway process collects payloads between two writes. No I/O and no clock.

Each write, and the command that follows it, has a fixed cost on every ledger node. So their rate
is bounded for one process and for all of a cell's together (journal/gateway-cpu.md), and falls as
the cell's load and the stores' latency rise (journal/store-cpu.md).
"""

import math

MIN_INTERVAL_S = 0.015
CELL_INTERVAL_S = 0.0015
# The interval is proportional to the cell's sample rate, up to this interval at this rate.
FULL_LOAD_INTERVAL_S, FULL_LOAD_SAMPLES_PER_S = 0.06, 3600
# It stays within this multiple of a write's latency, since idle machines gain nothing from it.
MAX_LATENCY_FACTOR = 1.5
RATE_TIME_CONSTANT_S = 2.0
# Each bundle has a fixed cost in the applier, so small ones are limited to this rate in a cell.
MAX_SMALL_BUNDLES_PER_S = 1000


class WriteInterval:
    """It assumes that each of the cell's `process_count` processes has the load of this one."""

    def __init__(self, process_count: int) -> None:
        self._process_count = process_count
        self._cell_samples_per_s = 0.0
        self._written_at_s = -math.inf
        self._latency_s = 0.0

    @property
    def duration_s(self) -> float:
        load = min(1.0, self._cell_samples_per_s / FULL_LOAD_SAMPLES_PER_S)
        min_duration_s = max(MIN_INTERVAL_S, self._process_count * CELL_INTERVAL_S)
        duration_s = min(load * FULL_LOAD_INTERVAL_S, MAX_LATENCY_FACTOR * self._latency_s)
        return max(min_duration_s, duration_s)

    @property
    def samples_per_small_bundle(self) -> int:
        return max(1, math.ceil(self._cell_samples_per_s / MAX_SMALL_BUNDLES_PER_S))

    def record_write(self, sample_count: int, now_s: float, latency_s: float) -> None:
        """`latency_s` is that of recent writes."""
        self._latency_s = latency_s
        self._cell_samples_per_s *= math.exp((self._written_at_s - now_s) / RATE_TIME_CONSTANT_S)
        self._cell_samples_per_s += self._process_count * sample_count / RATE_TIME_CONSTANT_S
        self._written_at_s = now_s
