"""The throttle on a simulated machine, whose queue grows while repair exceeds its spare rate."""

import math
import statistics

import pytest

from rollex.ledger.blobstore.repair import REQUEST_BYTES
from rollex.ledger.blobstore.repair_throttle import (
    DOUBLING_INTERVAL_S,
    MIN_BYTES_PER_S,
    RepairThrottle,
)

STEP_S, STEPS_PER_PROBE = 0.01, 10
BASE_LATENCY_S = 0.08


def simulate_machine(spare_bytes_per_s, duration_s, throttle_count=1, request_bytes=REQUEST_BYTES):
    """Return repair's mean rate, and the 99th percentile of the queue's delay."""
    throttles = [RepairThrottle() for _ in range(throttle_count)]
    delay_s, delays_s, total_bytes = 0.0, [], 0
    for step in range(int(duration_s / STEP_S)):
        now_s = step * STEP_S
        for throttle in throttles:
            if step % STEPS_PER_PROBE == 0:
                throttle.record_latencies({"near": 0.001, "far": BASE_LATENCY_S + delay_s}, now_s)
            while throttle.can_request(now_s):
                throttle.record_request(request_bytes, now_s)
                throttle.record_reply(request_bytes, request_bytes)
                total_bytes += request_bytes
                delay_s += request_bytes / spare_bytes_per_s
        delay_s = max(0.0, delay_s - STEP_S)
        delays_s.append(delay_s)
    return total_bytes / duration_s, statistics.quantiles(delays_s, n=100)[-1]


@pytest.mark.parametrize("throttle_count", [1, 3])
@pytest.mark.parametrize("spare_bytes_per_s", [150e6, 600e6])
def test_repair_takes_most_of_the_spare_rate_with_a_short_queue(spare_bytes_per_s, throttle_count):
    rate, delay_s = simulate_machine(spare_bytes_per_s, 40, throttle_count)
    assert rate > 0.7 * spare_bytes_per_s
    assert delay_s < 0.1


def test_lasting_delay_slows_repair_only_for_a_limited_time():
    throttle = RepairThrottle()
    throttle.record_latencies({"store": 0.001}, 0)
    throttle.record_latencies({"store": 1.0}, 3 * DOUBLING_INTERVAL_S)
    assert throttle.max_bytes_per_s == 8 * MIN_BYTES_PER_S
    throttle.remove_limit()
    assert throttle.max_bytes_per_s == math.inf


@pytest.mark.parametrize("blob_bytes", [4 * 2**20, 16 * 2**20])
def test_limit_rises_although_most_probes_see_no_reply(blob_bytes):
    rate, _ = simulate_machine(1e9, 20, request_bytes=blob_bytes)
    assert rate > 0.5e9
