"""A step takes incomplete groups early only if `max_batch_samples` would let them go stale."""

import pytest

from rollex.protocol.commands import ClaimScope
from rollex.protocol.queries import CountReadySamples
from rollex.protocol.samples import SampleState
from tests.support.exchange import Harness

MAX_BATCH_SAMPLES = 12


def create_incomplete_groups(group_count, max_lag, verified_count=3):
    """Each group has four leases of version 0, of which `verified_count` are verified."""
    harness = Harness(group_size=4, max_lag=max_lag, max_batch_samples=MAX_BATCH_SAMPLES)
    harness.state.scheduling.task_limit = 4 * group_count
    volunteer = harness.add_volunteer()
    for lease in [volunteer.take_lease() for _ in range(4 * group_count)]:
        if lease.task_id % 4 < verified_count:
            volunteer.submit(lease)
    harness.verify_all()
    harness.advance_time(2)
    return harness


def run_step(harness):
    count = len(harness.consume(max_count=MAX_BATCH_SAMPLES))
    harness.publish()
    return count


@pytest.mark.parametrize(
    ("group_count", "max_lag", "expected_counts"),
    [
        (4, 3, [0, 0, 0, 12]),
        (6, 3, [0, 0, 6, 12]),
        (11, 3, [0, 9, 12, 12]),
        (6, 1, [6, 12]),
        (12, 2, [12, 12, 12]),
    ],
)
def test_groups_wait_as_long_as_later_steps_have_room(group_count, max_lag, expected_counts):
    harness = create_incomplete_groups(group_count, max_lag)
    assert [run_step(harness) for _ in expected_counts] == expected_counts
    assert harness.state.state_counts[SampleState.EXPIRED] == 0


def test_unfinished_leases_split_no_group():
    harness = create_incomplete_groups(12, max_lag=2, verified_count=1)
    assert [run_step(harness) for _ in range(3)] == [0, 0, 12]


def test_due_samples_count_as_ready_until_they_are_claimed():
    harness = create_incomplete_groups(6, max_lag=1)
    assert harness.exchange.query(CountReadySamples(harness.epoch, 0)).ready_count == 6
    claim = harness.create_claim()
    claim.scope = ClaimScope.COMPLETE
    claimed = harness.apply(claim)
    assert (len(claimed.records), claimed.unclaimed.ready_count) == (6, 0)
    for start in (0, 3):
        sample_ids = [record.sample_id for record in claimed.records[start : start + 3]]
        assert len(harness.seal_samples(sample_ids).samples) == 3
        harness.advance_time(2)
    assert not harness.consume()
