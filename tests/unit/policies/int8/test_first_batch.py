"""The latency of samples with long prompts, on a machine that has not been measured yet."""

from itertools import count
from types import SimpleNamespace

import pytest

from rollex.policies.int8.device import Device
from rollex.policies.int8.engine import Int8Engine
from rollex.policies.int8.probe import create_seeded_weights
from rollex.policies.int8.reference import ReferenceBackend
from rollex.policies.interface import GenerationRequest
from rollex.protocol.run import SamplingParameters
from tests.support.int8_models import create_policy
from tests.support.known_issues import mark_known_issue

BATCH_SIZE = 8
# One sample alone takes 0.5 s.
LEASE_LIFETIME_S = 2.0


@pytest.mark.parametrize(
    "first_index",
    [BATCH_SIZE, pytest.param(0, marks=mark_known_issue("the first batch precedes any timing"))],
)
def test_samples_finish_within_their_leases(monkeypatch, first_index):
    """A step takes 10 ms, and 1 ms for each row. Slots follow the capacity, as in a worker."""

    def compute_step(step, draws):
        clock.time_s += 0.01 + 0.001 * len(step.token_ids)
        return compute(step, draws)

    policy, device = create_policy(stop_ids=()), Device("test", ReferenceBackend, 0, 8, 64)
    policy._engine = Int8Engine(policy.architecture, device, page_count=128, batch_size=BATCH_SIZE)
    clock, backend = SimpleNamespace(time_s=0.0), policy._engine._get_backend()
    compute = backend.compute_step
    monkeypatch.setattr(backend, "compute_step", compute_step)
    timer = SimpleNamespace(perf_counter=lambda: clock.time_s)
    monkeypatch.setattr("rollex.policies.int8.engine.time", timer)
    decoder = policy.create_decoder()
    decoder.load_weights(create_seeded_weights(policy.architecture, 0))
    indexes, start_times, latencies, slot_count = count(), {}, {}, BATCH_SIZE
    while len(latencies) < BATCH_SIZE + 2:
        while len(start_times) < min(BATCH_SIZE, slot_count):
            start_times[index := next(indexes)] = clock.time_s
            decoder.add_sequence(index, GenerationRequest("a " * 400, index, SamplingParameters(4)))
            slot_count = decoder.estimate_capacity() or slot_count
        for index in decoder.decode_step():
            latencies[index] = clock.time_s - start_times.pop(index)
        slot_count = decoder.estimate_capacity() or slot_count
    assert max(latencies[index] for index in latencies if index >= first_index) < LEASE_LIFETIME_S
