"""A worker that keeps many of its leases out of training should be throttled."""

import pytest

from tests.support.exchange import Harness
from tests.support.known_issues import mark_known_issue

STEP_COUNT = 12


def is_withholder_throttled(max_lag, step_s, lease_plans):
    """Each plan is (lease second, lease count, reveal second), counted from its step's start.

    A reveal second of None drops the leases. A fraction puts the reveal between a seal and the
    next publication. The honest worker's samples take 4 s, and each step has one seal.
    """
    harness = Harness(max_lag=max_lag)
    honest, withholder = harness.add_volunteer(slot_count=32), harness.add_volunteer(slot_count=8)
    plans = [(honest, 0, 32, 4), *((withholder, *plan) for plan in lease_plans)]
    worker, pending_reveals = harness.state.workers[withholder.worker_id], {}

    def submit_due_samples(time_s):
        for volunteer, lease in pending_reveals.pop(time_s, ()):
            volunteer.submit(lease)
        harness.verify_all()

    for start_s in range(0, STEP_COUNT * step_s, step_s):
        for second in range(step_s):
            for volunteer, lease_s, count, reveal_s in plans:
                if worker.throttle_level:
                    return True
                leases = volunteer.request_grant(count * (second == lease_s)).leases
                if second == lease_s and len(leases) != count:
                    pytest.fail(f"{len(leases)} leases were granted; expected {count}")
                if reveal_s is not None:
                    reveals = pending_reveals.setdefault(start_s + reveal_s, [])
                    reveals += [(volunteer, lease) for lease in leases]
            harness.advance_time(1)
            submit_due_samples(start_s + second + 1)
        harness.consume(allow_partial=True)
        harness.advance_time()
        submit_due_samples(start_s + step_s + 0.1)
        harness.publish()
        harness.advance_time()
        harness.skip_reissue_wait()
    return worker.throttle_level > 0


@pytest.mark.parametrize(
    "slow_count",
    [
        0,
        pytest.param(4, marks=mark_known_issue("slow deliveries extend the exemption of age-outs")),
    ],
)
def test_withholder_that_hides_its_speed_is_throttled(slow_count):
    """It drops 4 leases that had 3 s, although it delivers 4 others in 2 s."""
    assert is_withholder_throttled(0, 12, [(0, slow_count, 12), (9, 4, 11), (9, 4, None)])


@pytest.mark.parametrize(
    "reveal_s",
    [None, pytest.param(10.1, marks=mark_known_issue("a late reveal of a long sample is free"))],
)
def test_withholder_that_reveals_recent_leases_after_the_seal_is_throttled(reveal_s):
    """Its leases have 7 s before their last seal, and it delivers half of them in 4 s.

    Both `has_step_ended_early` and `are_samples_long` excuse the late reveals.
    """
    assert is_withholder_throttled(1, 5, [(3, 4, 7), (3, 4, reveal_s)])


@pytest.mark.parametrize(
    "max_lag",
    [1, pytest.param(0, marks=mark_known_issue("no late reveal is charged at max_lag = 0"))],
)
def test_withholder_that_reveals_old_leases_after_the_seal_is_throttled(max_lag):
    """Its leases have 24 s before their last seal, and it delivers half of them in 4 s."""
    assert is_withholder_throttled(max_lag, 24 // (max_lag + 1), [(0, 4, 4), (0, 4, 24.1)])


@pytest.mark.parametrize(
    "dropped_count",
    [4, pytest.param(1, marks=mark_known_issue("honest workers lose up to a quarter too"))],
)
def test_withholder_that_drops_leases_in_every_step_is_throttled(dropped_count):
    """It delivers 4 leases in each step, and lets `dropped_count` others age out."""
    assert is_withholder_throttled(1, 12, [(0, 4, 4), (0, dropped_count, None)])


def test_withholder_is_throttled_if_retries_are_first_leased_too_late_for_their_step():
    """Samples take 4 s of a 7 s step, so deliveries earn credits only for leases that age out."""
    harness = Harness(max_lag=0)
    *honest, withholder = [harness.add_volunteer(slot_count=8) for _ in range(4)]
    for _ in range(STEP_COUNT):
        grants = [(each, each.request_grant(8).leases) for each in [*honest, withholder]]
        harness.advance_time(4)
        for volunteer, leases in grants:
            for lease in leases[:: 2 if volunteer is withholder else 1]:
                volunteer.submit(lease)
            volunteer.request_grant(8)
        harness.verify_all()
        harness.advance_time(3)
        harness.consume(allow_partial=True)
        harness.publish()
        harness.advance_time()
        assert not any(harness.state.workers[each.worker_id].throttle_level for each in honest)
    assert harness.state.workers[withholder.worker_id].throttle_level
