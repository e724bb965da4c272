"""Limits on a worker that returns its leases often, or whose identity is cloned."""

import pytest

from rollex.protocol.errors import RefusedError
from rollex.protocol.limits import HEARTBEAT_INTERVAL_S, MAX_SESSIONS_PER_WORKER
from rollex.protocol.messages import Release
from rollex.protocol.operations import DetachSession, ReleaseLeases
from tests.support.exchange import Harness


def test_returned_leases_double_the_pause_of_a_worker_up_to_10_minutes():
    harness, step_counts = Harness(), []
    volunteer = harness.add_volunteer("pauser", slot_count=1)
    state = harness.state
    worker, state.scheduling.step_duration_ms = state.workers[volunteer.worker_id], 1000
    for _ in range(11):
        for lease in volunteer.request_grant(4).leases:
            volunteer.release(lease)
        pause_ms = worker.throttled_until_ms - state.time_ms
        step_counts.append(pause_ms / state.scheduling.step_duration_ms)
        harness.advance_time(pause_ms / 1000)
        volunteer = harness.add_volunteer("pauser", slot_count=1)
    assert step_counts == pytest.approx([*(2**level for level in range(10)), 600], abs=0.1)


def test_session_beyond_the_limit_replaces_only_a_silent_one():
    harness = Harness()
    _, *live = [harness.add_volunteer("clone") for _ in range(MAX_SESSIONS_PER_WORKER)]
    harness.advance_time(HEARTBEAT_INTERVAL_S)
    with pytest.raises(RefusedError, match="with this identity"):
        harness.add_volunteer("clone")
    for clone in live:
        clone.request_grant(0)
    harness.advance_time(HEARTBEAT_INTERVAL_S)
    live.append(harness.add_volunteer("clone"))
    assert harness.state.scheduling.sessions.keys() == {clone.session_id for clone in live}


def create_throttled_volunteer():
    """Return a volunteer with 16 slots whose throttle has left it one lease, and its record."""
    harness = Harness(max_batch_samples=1000)
    volunteer = harness.add_volunteer(slot_count=16)
    worker, harness.state.scheduling.step_duration_ms = (
        harness.state.workers[volunteer.worker_id],
        100,
    )
    for _ in range(4):
        for lease in volunteer.request_grant(64).leases:
            volunteer.release(lease)
        harness.advance_time((worker.throttled_until_ms - harness.time_ms) / 1000 + 0.01)
    assert worker.throttle_level == 4
    return volunteer, worker


def test_throttled_worker_regains_its_slots_within_a_few_rounds_of_deliveries():
    volunteer, _ = create_throttled_volunteer()
    for _ in range(15):
        for lease in (leases := volunteer.request_grant(16).leases):
            volunteer.submit(lease)
    assert len(leases) == 16


@pytest.mark.parametrize(("delivery_count", "expected_level"), [(2, 5), (3, 4), (12, 4)])
def test_next_pause_raises_the_throttle_only_above_a_quarter_of_lost_leases(
    delivery_count, expected_level
):
    volunteer, worker = create_throttled_volunteer()
    volunteer.submit_samples(delivery_count)
    leases = volunteer.request_grant(16).leases
    assert len(leases) == max(1, delivery_count // 3)
    for lease in leases:
        volunteer.release(lease)
    assert worker.throttle_level == expected_level


def test_throttled_worker_cannot_save_deliveries_for_many_losses():
    volunteer, worker = create_throttled_volunteer()
    for _ in range(100):
        for _ in range(6):
            volunteer.submit(volunteer.take_lease())
        volunteer.release(volunteer.take_lease())
    assert worker.throttle_level
    released_count = 0
    while leases := volunteer.request_grant(1).leases:
        volunteer.release(leases[0])
        released_count += 1
    assert released_count <= 32


@pytest.mark.parametrize("is_stop", [False, True])
@pytest.mark.parametrize(("delivery_count", "is_throttled"), [(800, False), (200, True)])
def test_one_pause_of_a_large_worker_is_weighed_against_its_deliveries(
    delivery_count, is_throttled, is_stop
):
    harness = Harness(max_batch_samples=2000)
    volunteer = harness.add_volunteer(slot_count=256)
    volunteer.submit_samples(delivery_count)
    sample_ids = [lease.sample_id for lease in volunteer.request_grant(256).leases]
    assert len(sample_ids) == 256
    ids = volunteer.worker_id, volunteer.session_id
    harness.apply_operation(
        DetachSession(*ids) if is_stop else ReleaseLeases(*ids, Release(sample_ids, False))
    )
    assert bool(harness.state.workers[volunteer.worker_id].throttle_level) == is_throttled
