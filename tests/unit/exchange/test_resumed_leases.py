"""Repeating `hello` keeps no task from the other workers."""

import pytest

from rollex.exchange.cell.scheduling.leases import lose_lease
from rollex.exchange.cell.scheduling.state import LeaseLoss
from rollex.protocol.operations import DetachSession
from tests.support.exchange import Harness, check_invariants


def omit_lease(harness, holder, lease):
    holder.attach([])


def end_session(harness, holder, lease):
    harness.apply_operation(DetachSession(holder.worker_id, holder.session_id))


def reclaim_lease(harness, holder, lease):
    if (sample := harness.state.samples[lease.sample_id]).session_id:
        lose_lease(harness.state, sample, LeaseLoss.RECLAIMED)


@pytest.mark.parametrize(
    ("lose", "expected_count"), [(omit_lease, 0), (reclaim_lease, 0), (end_session, 1)]
)
def test_only_a_lease_that_ended_with_its_session_resumes_and_only_once(lose, expected_count):
    harness = Harness(group_size=4, min_batch_samples=4)
    holder, other = harness.add_volunteer(), harness.add_volunteer()
    lease, resumed_count = holder.take_lease(), 0
    sample = harness.state.samples[lease.sample_id]
    for _ in range(20):
        lose(harness, holder, lease)
        # It still wins if it reveals first.
        assert holder.attach([lease.sample_id]).lost_sample_ids == []
        resumed_count += bool(sample.session_id)
        harness.advance_time(1)
        other.request_grant(0)
    assert resumed_count == expected_count
    check_invariants(harness.state)

    task_ids = {other.take_lease().task_id for _ in range(4)}

    assert task_ids == set(range(4))


def test_throttled_worker_resumes_no_lease_but_can_still_win_its_task():
    harness = Harness()
    holder = harness.add_volunteer()
    lease = holder.take_lease()
    end_session(harness, holder, lease)
    harness.state.workers[holder.worker_id].throttled_until_ms = 60_000
    holder.attach([lease.sample_id])
    assert not harness.state.samples[lease.sample_id].session_id
    holder.submit(lease)
    assert harness.get_sample_state(lease).name == "ACKNOWLEDGED"
