"""An open step gets the tasks that it lacks, and a reopened task is offered to every demand."""

import pytest

from rollex.protocol import commands
from rollex.protocol.messages import WaitReason
from tests.support.exchange import Harness, check_invariants


def deliver_all_tasks(harness, volunteer):
    """Return the reason of the demand that got no lease."""
    while (grant := volunteer.request_grant(8)).leases:
        for lease in grant.leases:
            volunteer.submit(lease)
    harness.verify_all()
    return grant.wait_reason


@pytest.mark.parametrize("max_lag", [0, 1])
def test_one_cell_fills_an_overdue_step_beyond_its_share(max_lag):
    harness = Harness(min_batch_samples=64, max_batch_samples=64, max_lag=max_lag)
    volunteer = harness.add_volunteer()
    harness.epoch = harness.apply(commands.OpenSession(-1, harness.settings, cell_count=2)).epoch
    scheduling = harness.state.scheduling
    # As after a step of which the other cell supplied most, and in which the learner was down.
    scheduling.task_limit, scheduling.last_consumed_count = 32, 6
    scheduling.step_duration_ms, scheduling.training_ms = 2000, 3_600_000
    assert deliver_all_tasks(harness, volunteer) is WaitReason.LEARNER_BUSY
    assert harness.state.batches.complete_sample_count == 32
    harness.advance_time(4)
    assert deliver_all_tasks(harness, volunteer) is WaitReason.LEARNER_BUSY
    assert harness.state.batches.complete_sample_count == 64


def test_held_lease_does_not_stall_a_first_step_without_spare_tasks():
    harness = Harness(min_batch_samples=16, max_batch_samples=16, max_lag=1)
    holder, honest = harness.add_volunteer(), harness.add_volunteer()
    held = holder.take_lease()
    deliver_all_tasks(harness, honest)
    harness.advance_time(4)
    honest.request_grant(1)
    harness.advance_time(6)
    deliver_all_tasks(harness, honest)
    assert harness.state.batches.complete_sample_count == 16
    assert not harness.state.get_group(held.task_id).open_task_ids
    check_invariants(harness.state)


def test_stalled_worker_that_holds_every_task_does_not_stall_the_first_step():
    harness = Harness(min_batch_samples=16, max_batch_samples=16, max_lag=1)
    holder, honest = harness.add_volunteer(), harness.add_volunteer()
    holder.request_grant(64)
    for _ in range(4):
        harness.advance_time(5)
        holder.request_grant(0)
        deliver_all_tasks(harness, honest)
    assert harness.state.batches.complete_sample_count >= 16


@pytest.mark.parametrize("group_size", [1, 8])
@pytest.mark.parametrize("max_lag", [0, 1, 4])
@pytest.mark.parametrize("holder_account", ["own", "other"])
def test_stalled_worker_of_any_account_does_not_stall_the_first_step(
    holder_account, max_lag, group_size
):
    harness = Harness(
        min_batch_samples=16, max_batch_samples=16, max_lag=max_lag, group_size=group_size
    )
    for account in ("own", "other"):
        harness.import_account(account, 2)
    holder = harness.add_volunteer(account=holder_account)
    holder.request_grant(64)
    honest = harness.add_volunteer(account="own")
    for _ in range(20):
        harness.advance_time(1)
        holder.request_grant(64 if harness.state.scheduling.mean_sample_ms == 0 else 0)
        deliver_all_tasks(harness, honest)
    assert harness.state.batches.complete_sample_count >= 16
    check_invariants(harness.state)


def test_only_one_group_exceeds_the_limit_before_the_first_delivery():
    harness = Harness(min_batch_samples=16, max_batch_samples=16, max_lag=1, group_size=4)
    harness.add_volunteer().request_grant(64)
    for _ in range(8):
        harness.advance_time(3)
        harness.add_volunteer().request_grant(64)
    assert harness.state.scheduling.unfinished_task_count == 20


@pytest.mark.parametrize("is_drawn", [False, True])
def test_groups_that_wait_for_their_offer_hide_no_offered_group(is_drawn):
    harness = Harness()
    decoy_holder, holder, honest = (harness.add_volunteer() for _ in range(3))
    honest.submit_samples(4)
    decoy_leases = decoy_holder.request_grant(20).leases
    assert len(decoy_leases) == 20
    lease = holder.take_lease()
    # The decoys are reopened first, and draw delays of up to 5 s. The last task draws none.
    scheduling = harness.state.scheduling
    scheduling.mean_sample_ms = 5000
    for decoy_lease in decoy_leases:
        decoy_holder.release(decoy_lease)
    scheduling.mean_sample_ms, scheduling.reissue_bound_zero_at_ms = 0, 0
    holder.release(lease)
    [granted] = honest.request_grant(1, is_drawn=is_drawn).leases
    assert granted.task_id == lease.task_id
    check_invariants(harness.state)


def test_backlog_of_reopened_tasks_does_not_pass_one_to_a_new_key():
    harness = Harness()
    decoy_holder, holder, receiver, honest = (harness.add_volunteer() for _ in range(4))
    honest.submit_samples(4)
    decoy_leases, lease = decoy_holder.request_grant(20).leases, holder.take_lease()
    for decoy_lease in decoy_leases:
        decoy_holder.release(decoy_lease)
    holder.release(lease)
    for _ in range(12):
        harness.advance_time(1)
        honest.submit_samples(1)
    assert lease.task_id not in {each.task_id for each in receiver.request_grant(64).leases}


def create_retry_queue(**settings):
    """Return the IDs of 20 overdue tasks, of which one session has been taking one a second."""
    harness = Harness(**settings)
    holder, retrier = harness.add_volunteer(), harness.add_volunteer()
    retrier.submit_samples(4)
    leases = holder.request_grant(20).leases
    for lease in leases:
        holder.release(lease)
    for _ in range(12):
        harness.advance_time(1)
        retrier.submit_samples(1)
    return harness, retrier, {lease.task_id for lease in leases}


def count_retries(grant, task_ids):
    return sum(lease.task_id in task_ids for lease in grant.leases)


def test_queued_tasks_cost_one_delivery_each():
    harness, retrier, task_ids = create_retry_queue()
    credit = harness.state.scheduling.sessions[retrier.session_id].delivery_credit
    grant = retrier.request_grant(8)
    assert (len(grant.leases), count_retries(grant, task_ids)) == (8, credit)


def test_any_session_gets_queued_tasks_once_the_retries_stop():
    harness, _, task_ids = create_retry_queue()
    harness.advance_time(5)
    assert count_retries(harness.add_volunteer().request_grant(4), task_ids) == 4


@pytest.mark.parametrize("delivered_count", [0, 2, 1000])
def test_overdue_step_gives_a_session_without_credit_new_tasks_and_no_queued_one(delivered_count):
    harness, _, task_ids = create_retry_queue(max_batch_samples=16)
    harness.verify_all()
    scheduling, reconnected = harness.state.scheduling, harness.add_volunteer()
    harness.state.workers[reconnected.worker_id].acknowledged_count = delivered_count
    scheduling.task_limit, scheduling.training_ms = scheduling.unfinished_task_count, 60_000
    harness.advance_time()
    assert not reconnected.request_grant(2).leases
    scheduling.step_duration_ms = 6000
    harness.advance_time()
    grant = reconnected.request_grant(2)
    assert (len(grant.leases), count_retries(grant, task_ids)) == (2, 0)
    for lease in grant.leases:
        reconnected.submit(lease)
    assert count_retries(reconnected.request_grant(4), task_ids) == 2
    check_invariants(harness.state)
