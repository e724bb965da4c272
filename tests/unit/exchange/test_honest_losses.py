"""A worker is not throttled for what it did not cause, and a withholder stays bounded."""

import pytest

from rollex.protocol.messages import WaitReason
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants

VERIFICATION = VerificationSettings(min_audit_rate=0, max_audit_rate=0, probation_count=0)


def age_out_leases(harness, volunteer, count):
    leases = volunteer.request_grant(count).leases
    harness.publish(2)
    harness.advance_time()
    harness.skip_reissue_wait()
    return len(leases)


def create_throttled_worker():
    harness = Harness(verification=VERIFICATION, max_lag=1)
    volunteer = harness.add_volunteer(slot_count=2)
    volunteer.submit_samples(1)
    harness.verify_all()
    harness.consume()
    age_out_leases(harness, volunteer, 4)
    assert harness.state.workers[volunteer.worker_id].throttled_until_ms > harness.time_ms
    return harness, volunteer


def test_worker_whose_leases_age_out_keeps_one():
    harness, volunteer = create_throttled_worker()
    grant = volunteer.request_grant(16)
    assert (len(grant.leases), grant.wait_reason) == (1, WaitReason.THROTTLED)
    check_invariants(harness.state)


def test_it_is_paused_once_it_returns_a_lease():
    _, volunteer = create_throttled_worker()
    volunteer.release(volunteer.take_lease())
    assert volunteer.request_grant(1).leases == []


def test_it_is_paused_once_nearly_all_of_its_leases_age_out():
    harness, volunteer = create_throttled_worker()
    lost_counts = [age_out_leases(harness, volunteer, 16) for _ in range(16)]
    assert sum(lost_counts[: lost_counts.index(0)]) <= 15


@pytest.mark.parametrize(("delivered_count", "expected_count"), [(0, 2), (5, 5), (40, 16)])
def test_idle_worker_keeps_the_slots_that_it_has_filled_while_the_limit_binds(
    delivered_count, expected_count
):
    harness = Harness(verification=VERIFICATION)
    volunteer = harness.add_volunteer(slot_count=16)
    volunteer.submit_samples(delivered_count)
    for _ in range(10):
        harness.advance_time(1)
    harness.state.scheduling.contended_until_ms = harness.time_ms + 1000
    grant = volunteer.request_grant(32)
    assert (len(grant.leases), grant.wait_reason) == (expected_count, WaitReason.STANDBY)


@pytest.mark.parametrize("has_delivered", [True, False])
def test_reclaimed_leases_pause_only_a_borrower_that_has_never_delivered(has_delivered):
    harness = Harness(verification=VERIFICATION, max_batch_samples=8)
    borrower, other = harness.add_volunteer(slot_count=4), harness.add_volunteer()
    borrower.submit_samples(has_delivered)
    harness.verify_all()
    borrower.request_grant(20)
    harness.advance_time(29)
    borrower.request_grant(0)
    other.request_grant(0)
    harness.advance_time(2)
    other.request_grant(16)
    assert harness.state.totals.lost_lease_counts["reclaimed"] > 8
    assert bool(harness.state.workers[borrower.worker_id].throttle_level) != has_delivered
    # Either way it can no longer borrow.
    assert borrower.request_grant(1).wait_reason is WaitReason.THROTTLED


@pytest.mark.parametrize(("timeout_count", "is_throttled"), [(1, False), (2, True)])
def test_one_timeout_does_not_throttle_a_session_with_more_leases_than_slots(
    timeout_count, is_throttled
):
    harness = Harness(verification=VERIFICATION)
    volunteer = harness.add_volunteer(slot_count=4)
    for _ in range(timeout_count):
        assert len(volunteer.request_grant(12).leases) == 12
        harness.advance_time(31)
        volunteer.attach([])
    assert (volunteer.request_grant(1).wait_reason is WaitReason.THROTTLED) == is_throttled


@pytest.mark.parametrize("is_before_claim", [False, True])
def test_sample_for_which_its_last_fresh_step_had_no_room_is_no_loss(is_before_claim):
    harness = Harness(max_lag=1, max_batch_samples=2)
    volunteer = harness.add_volunteer()
    first, second = volunteer.request_grant(2).leases
    harness.publish()
    for lease in [first, second][: 1 + is_before_claim]:
        volunteer.submit(lease)
    harness.verify_all()
    # Longer than a sample and its hold, so that the step does not end early.
    harness.advance_time(3)
    assert len(harness.consume(max_count=1)) == 1
    if not is_before_claim:
        volunteer.submit(second)
        harness.verify_all()
    harness.publish()
    harness.advance_time()
    assert harness.get_sample_state(second) is SampleState.EXPIRED
    assert bool(harness.state.workers[volunteer.worker_id].loss_rate) != is_before_claim


@pytest.mark.parametrize(
    ("is_revealed", "is_version_newest", "available_s", "is_charged"),
    [
        (False, True, 3.5, False),
        (False, True, 4.5, True),
        (True, True, 7.5, False),
        (True, True, 8.5, True),
        (False, False, 0.5, True),
        (True, False, 0.5, True),
    ],
)
def test_age_out_is_charged_only_if_its_lease_had_the_usual_time(
    is_revealed, is_version_newest, available_s, is_charged
):
    """A sample takes 4 s, its rescore half as long, and its hold 2 s."""
    harness = Harness(verification=VERIFICATION, max_lag=2)
    volunteer = harness.add_volunteer()
    first = volunteer.take_lease()
    harness.advance_time(4)
    volunteer.submit(first)
    harness.verify_all()
    if not is_version_newest:
        harness.publish()
        harness.advance_time(1)
    [lease] = volunteer.request_grant(1, version=0).leases
    harness.publish(2 - harness.state.version)
    harness.advance_time(available_s)
    assert harness.consume(allow_partial=True)
    if is_revealed:
        volunteer.submit(lease)
    harness.publish()
    harness.advance_time()
    assert harness.get_sample_state(lease).is_terminal
    share = harness.state.scheduling.shares[harness.state.workers[volunteer.worker_id].account]
    assert bool(share.loss_count) == is_charged
    if not is_charged:
        group = harness.state.get_group(lease.task_id)
        assert not (group.age_outs or group.failure_counts)


@pytest.mark.parametrize("delay_s", [0, 7])
def test_fast_worker_that_withholds_half_of_its_leases_is_throttled(delay_s):
    """The other worker's samples take 4 s, and each step has its seal after 8 s."""
    harness = Harness(verification=VERIFICATION, max_lag=0)
    honest, withholder = harness.add_volunteer(slot_count=32), harness.add_volunteer(slot_count=2)
    worker = harness.state.workers[withholder.worker_id]
    for _ in range(12):
        for second in range(8):
            if second == 0:
                leases = honest.request_grant(32).leases
            for lease in leases if second == 4 else ():
                honest.submit(lease)
            if second == delay_s:
                for lease in withholder.request_grant(2).leases[:1]:
                    withholder.submit(lease)
            harness.advance_time(1)
        harness.verify_all()
        harness.consume(allow_partial=True)
        harness.publish()
        harness.advance_time()
        harness.skip_reissue_wait()
        if worker.throttle_level:
            break
    assert worker.throttle_level
