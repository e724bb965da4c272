"""One account can neither close a task by itself, nor hold up a step."""

import pytest

from rollex.protocol.messages import WaitReason
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants

VERIFICATION = VerificationSettings(min_audit_rate=0, max_audit_rate=0, probation_count=0)


def create_fleet(duration_s, **settings):
    """Return a harness, two keys of one account and a key of another, which have all delivered."""
    harness = Harness(verification=VERIFICATION, **settings)
    harness.import_account("pair", 2)
    harness.import_account("honest", 1)
    volunteers = [harness.add_volunteer(account=name) for name in ("pair", "pair", "honest")]
    leases = [volunteer.take_lease() for volunteer in volunteers]
    harness.advance_time(duration_s)
    for volunteer, lease in zip(volunteers, leases, strict=True):
        volunteer.submit(lease)
    harness.verify_all()
    return harness, *volunteers


def take_task(volunteer, task_id):
    return next((x for x in volunteer.request_grant(1).leases if x.task_id == task_id), None)


@pytest.mark.parametrize("max_attempts", [1, 3])
def test_one_account_cannot_close_a_task_by_failing_it(max_attempts):
    harness, first, second, honest = create_fleet(5, max_attempts=max_attempts)
    lease = first.take_lease()
    for holder, successor in ((first, second), (second, first), (first, second), (second, honest)):
        holder.release(lease, is_failure=True)
        assert harness.state.totals.closed_task_count == 0
        harness.skip_reissue_wait()
        lease = take_task(successor, lease.task_id)
    honest.submit(lease)
    assert all(harness.state.workers[key.worker_id].loss_rate for key in (first, second))
    check_invariants(harness.state)


def test_failed_task_is_offered_to_another_account_first():
    harness, first, second, honest = create_fleet(1)
    lease = first.take_lease()
    first.release(lease, is_failure=True)
    harness.advance_time(1)
    assert take_task(second, lease.task_id) is None
    assert take_task(honest, lease.task_id) is not None


def test_task_that_every_active_account_fails_is_closed():
    harness, first, second, honest = create_fleet(5)
    task_id = (lease := first.take_lease()).task_id
    first.release(lease, is_failure=True)
    for volunteer in (honest, second):
        harness.skip_reissue_wait()
        volunteer.release(take_task(volunteer, task_id), is_failure=True)
    assert harness.state.totals.closed_task_count == 1


def test_faulty_task_does_not_wait_for_a_small_account():
    harness, first, second, _ = create_fleet(5)
    first.submit_samples(8)
    lease = first.take_lease()
    for holder, successor in ((first, second), (second, first)):
        holder.release(lease, is_failure=True)
        harness.skip_reissue_wait()
        lease = take_task(successor, lease.task_id)
    first.release(lease, is_failure=True)
    assert harness.state.totals.closed_task_count == 1


def test_faulty_task_is_closed_although_the_other_account_takes_no_lease():
    harness, first, _, _ = create_fleet(5, max_attempts=1)
    task_id = (lease := first.take_lease()).task_id
    for _ in range(4):
        first.release(lease, is_failure=True)
        harness.skip_reissue_wait()
        lease = take_task(first, task_id)
    first.release(lease, is_failure=True)
    assert harness.state.totals.closed_task_count == 1


@pytest.mark.parametrize("is_delivered", [True, False])
def test_long_task_is_closed_only_if_it_ages_out_on_a_second_account(is_delivered):
    harness, withholder, _, honest = create_fleet(10, max_lag=0)

    def age_out_leases():
        harness.advance_time(10)
        # This seal could have taken their samples.
        harness.consume()
        harness.publish()
        harness.advance_time()

    harness.consume()
    task_id = withholder.take_lease().task_id
    age_out_leases()
    assert harness.state.totals.closed_task_count == 0
    harness.skip_reissue_wait()
    lease = take_task(honest, task_id)
    if is_delivered:
        honest.submit(lease)
    else:
        age_out_leases()
    assert harness.state.totals.closed_task_count == (not is_delivered)
    assert bool(harness.state.workers[withholder.worker_id].loss_rate) == is_delivered


@pytest.mark.parametrize("is_holder_first", [True, False])
def test_lease_that_blocks_a_synchronous_step_is_reopened_within_seconds(is_holder_first):
    harness, _, _, honest = create_fleet(0.5, max_lag=0, min_batch_samples=4, max_batch_samples=4)
    holder, stranger = harness.add_volunteer(), harness.add_volunteer()
    held = holder.take_lease()
    harness.advance_time(2)
    assert honest.request_grant(1).leases == []
    harness.advance_time(3)
    assert stranger.request_grant(1).leases == []
    # Neither demand reopened the task. A refusal alone would not show that.
    assert not harness.state.scheduling.reopened_group_ids
    lease = take_task(honest, held.task_id)
    harness.advance_time(0.5)
    # The refused demand waits in the gateway, which draws it.
    [lease] = [lease] if lease else honest.request_grant(1, is_drawn=True).leases
    assert lease.task_id == held.task_id
    if is_holder_first:
        holder.submit(held)
    else:
        honest.submit(lease)
    harness.verify_all()
    assert harness.state.batches.complete_sample_count == 4
    check_invariants(harness.state)


def test_only_worker_is_not_throttled_for_retries_of_one_faulty_task():
    harness = Harness(verification=VERIFICATION)
    harness.state.scheduling.step_duration_ms = 100
    volunteer = harness.add_volunteer(slot_count=1)
    lease = volunteer.take_lease()
    while lease is not None:
        volunteer.release(lease, is_failure=True)
        harness.advance_time(0.1)
        lease = take_task(volunteer, lease.task_id)
    assert harness.state.workers[volunteer.worker_id].throttle_level == 0
    assert harness.state.totals.closed_task_count == 1


def test_account_cannot_close_a_task_after_the_others_have_been_idle():
    harness, first, second, honest = create_fleet(0.1)
    honest.submit_samples(20)
    delivered, lease = first.request_grant(2).leases
    for _ in range(10):
        harness.advance_time(1)
    first.submit(delivered)
    for holder, successor in ((first, second), (second, first), (first, honest)):
        holder.release(lease, is_failure=True)
        assert harness.state.totals.closed_task_count == 0
        harness.skip_reissue_wait()
        lease = take_task(successor, lease.task_id)


def test_two_accounts_retry_each_other_s_tasks_of_one_group_at_once():
    harness, first, second, honest = create_fleet(0.1, group_size=3)
    for volunteer in (second, honest):
        for lease in [volunteer.take_lease() for _ in range(3)]:
            volunteer.submit(lease)
    leases = [volunteer.take_lease() for volunteer in (first, second, honest)]
    honest.release(leases[2], is_failure=True)
    first.release(leases[0], is_failure=True)
    harness.advance_time(0.1)
    assert honest.take_lease().task_id == leases[0].task_id
    assert second.take_lease().task_id == leases[2].task_id


@pytest.mark.parametrize(
    ("account_count", "slot_count", "group_size", "faulty_count"),
    [(1, 4, 16, 50), (1, 1, 4, 75), (2, 4, 16, 50)],
)
def test_faulty_problems_do_not_stall_a_small_fleet(
    account_count, slot_count, group_size, faulty_count
):
    harness = Harness(problem_count=100, group_size=group_size, max_batch_samples=32)
    volunteers = []
    for name in map(str, range(account_count)):
        harness.import_account(name, 1)
        volunteers.append(harness.add_volunteer(account=name, slot_count=slot_count))
    while harness.state.totals.acknowledged_count < 256:
        assert harness.time_ms < 60_000
        for volunteer in volunteers:
            for lease in volunteer.request_grant(slot_count).leases:
                if lease.problem_index < faulty_count:
                    volunteer.release(lease, is_failure=True)
                else:
                    volunteer.submit(lease)
        harness.verify_all()
        harness.consume()
        harness.advance_time(0.01)
    assert not any(worker.throttled_until_ms for worker in harness.state.workers.values())
    check_invariants(harness.state)


def test_only_worker_is_throttled_if_every_problem_is_faulty():
    harness = Harness()
    volunteer = harness.add_volunteer(slot_count=1)
    volunteer.submit_samples(1)
    while (grant := volunteer.request_grant(1)).leases:
        volunteer.release(grant.leases[0], is_failure=True)
        assert harness.state.totals.closed_task_count < 300
    assert grant.wait_reason is WaitReason.THROTTLED


def test_worker_that_takes_no_lease_does_not_delay_each_attempt_of_a_faulty_group():
    harness = Harness(group_size=16, max_batch_samples=1, max_lag=0)
    volunteer = harness.add_volunteer(slot_count=1)
    volunteer.submit_samples(16)
    harness.verify_all()
    harness.consume()
    harness.add_volunteer()
    while harness.state.totals.closed_task_count < 16:
        assert harness.time_ms < 25_000
        for lease in volunteer.request_grant(1).leases:
            volunteer.release(lease, is_failure=True)
        harness.advance_time(0.1)


@pytest.mark.parametrize("is_leased_before_seal", [True, False])
def test_lease_that_no_seal_could_take_is_not_lost_by_its_worker(is_leased_before_seal):
    harness, holder, _, _ = create_fleet(1, max_lag=0)
    lease = holder.take_lease() if is_leased_before_seal else None
    # As long as a sample takes.
    harness.advance_time(1)
    assert harness.consume(allow_partial=True)
    harness.advance_time()
    lease = lease or holder.take_lease()
    harness.publish()
    harness.advance_time()
    assert harness.get_sample_state(lease) is SampleState.ABANDONED
    assert bool(harness.state.workers[holder.worker_id].loss_rate) == is_leased_before_seal
    assert bool(harness.state.get_group(lease.task_id).failure_counts) == is_leased_before_seal
    expected_loss = "aged_out" if is_leased_before_seal else "cancelled"
    assert harness.state.totals.lost_lease_counts == {expected_loss: 1}
    check_invariants(harness.state)


@pytest.mark.parametrize(("exceeds_memory", "expected_count"), [(False, 3), (True, 24)])
def test_task_outlasts_many_machines_that_are_too_small_for_it(exceeds_memory, expected_count):
    harness = Harness(verification=VERIFICATION, max_attempts=3)
    volunteers = [harness.add_volunteer() for _ in range(30)]
    for volunteer in volunteers:
        volunteer.submit_samples(1)
    task_ids = []
    while not harness.state.totals.closed_task_count:
        volunteer = volunteers.pop()
        task_ids.append((lease := volunteer.take_lease()).task_id)
        volunteer.release(lease, is_failure=True, exceeds_memory=exceeds_memory)
        harness.skip_reissue_wait()
    assert task_ids == task_ids[:1] * expected_count
    check_invariants(harness.state)
