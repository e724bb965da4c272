"""Samples that span versions, and their context tokens."""

import pytest

from rollex.exchange.cell.batches.seals import SAMPLES_PER_COMMIT
from rollex.protocol.commands import Outcome
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import GetBatch, ReadSamples
from rollex.protocol.samples import SampleState
from tests.support.exchange import Harness, check_invariants


def lease_and_publish(version_count, lease_count=1, **settings):
    harness = Harness(max_lag=2, **settings)
    volunteer = harness.add_volunteer()
    leases = volunteer.request_grant(lease_count, token_count=1).leases
    harness.publish(version_count)
    return harness, volunteer, leases


def test_lag_is_that_of_the_oldest_token():
    harness, volunteer, [old] = lease_and_publish(1)
    new = volunteer.take_lease(token_count=1)
    harness.publish()
    volunteer.submit_segments(old, {0: 1, 2: 99})
    volunteer.submit_segments(new, {1: 99, 2: 1})
    harness.verify_all()
    harness.publish()
    [sample] = harness.consume()
    assert (sample.sample_id, sample.version, sample.context_token_count) == (new.sample_id, 1, 0)
    harness.advance_time()
    assert harness.get_sample_state(old) is SampleState.EXPIRED
    check_invariants(harness.state)


@pytest.mark.parametrize(
    ("max_context_lag", "token_counts", "reason"),
    [
        (None, {0: 1, 4: 1}, Reason.STALE),
        (3, {0: 1, 4: 1}, Reason.STALE),
        (4, {0: 1, 1: 1}, Reason.STALE),
        (4, {0: 1}, Reason.STALE),
        (4, {0: 1, 5: 1}, Reason.WRONG_WEIGHTS),
    ],
)
def test_unusable_segments_are_refused(max_context_lag, token_counts, reason):
    _, volunteer, [lease] = lease_and_publish(4, max_context_lag=max_context_lag)
    with pytest.raises(RefusedError, match=reason):
        volunteer.submit_segments(lease, token_counts)


@pytest.mark.parametrize("token_counts", [{0: 1}, {0: 1, 1: 1}])
def test_reveal_whose_last_token_is_stale_ends_the_lease(token_counts):
    harness, volunteer, [lease] = lease_and_publish(4, max_context_lag=8)
    with pytest.raises(RefusedError, match=Reason.STALE):
        volunteer.submit_segments(lease, token_counts)

    assert not harness.state.samples[lease.sample_id].session_id
    assert harness.state.totals.lost_lease_counts == {"aged_out": 1}
    harness.skip_reissue_wait()
    assert harness.add_volunteer().take_lease().task_id == lease.task_id
    check_invariants(harness.state)


def test_context_is_decided_at_the_seal_and_replayed():
    harness, volunteer, [lease] = lease_and_publish(3, max_context_lag=8)
    volunteer.submit_segments(lease, {0: 10, 1: 20, 3: 30})
    harness.verify_all()
    sample_ids, _ = harness.claim_samples()
    harness.publish()
    batch = harness.seal_samples(sample_ids)
    harness.publish(3, has_checkpoint=False)
    [record] = harness.exchange.query(GetBatch(batch.batch_id)).records
    totals = harness.state.totals
    assert record.context_token_count == totals.lost_token_counts["context"] == 30
    assert (totals.consumed_token_count, totals.max_observed_lag) == (30, 1)


def test_sample_with_only_context_left_expires():
    harness, volunteer, [lease, running] = lease_and_publish(3, 2, max_context_lag=8)
    volunteer.submit_segments(lease, {0: 10, 1: 20})
    harness.verify_all()
    harness.publish()
    assert harness.get_sample_state(lease) is SampleState.EXPIRED
    assert harness.get_sample_state(running) is SampleState.LEASED
    assert harness.state.totals.lost_lengths == {32: 1}


def test_group_is_split_only_when_waiting_would_cost_a_trainable_token():
    harness, volunteer, [lease, _] = lease_and_publish(3, 2, max_context_lag=8, group_size=2)
    volunteer.submit_segments(lease, {0: 10, 2: 20, 3: 30})
    harness.verify_all()
    assert harness.consume() == []
    harness.publish()
    assert [sample.context_token_count for sample in harness.consume()] == [10]


def test_evidence_keeps_the_weights_of_every_segment():
    harness, volunteer, [lease] = lease_and_publish(2)
    volunteer.submit_segments(lease, {0: 1, 2: 1})
    harness.report_verdicts(harness.take_checks().rescores, False, Outcome.FAIL)
    assert [artifact.version for artifact in harness.state.bans[0].evidence.route] == [0, 1, 2]


def test_deferred_consumption_of_a_large_batch_is_invisible_to_readers():
    harness = Harness(max_lag=2, max_context_lag=8)
    volunteers = [harness.add_volunteer() for _ in range(SAMPLES_PER_COMMIT + 1)]
    leases = [volunteer.take_lease(token_count=1) for volunteer in volunteers]
    harness.publish(3)
    for volunteer, lease in zip(volunteers, leases, strict=True):
        volunteer.submit_segments(lease, {0: 10, 3: 30})
    harness.verify_all()
    batch = harness.seal_samples(harness.claim_samples()[0])
    records = harness.exchange.query(GetBatch(batch.batch_id)).records
    assert [record.context_token_count for record in records] == [10] * len(leases)

    read = ReadSamples([leases[-1].sample_id])
    assert not harness.exchange.is_ready(read)
    harness.advance_time()
    assert harness.exchange.is_ready(read)
    assert harness.get_sample_state(leases[-1]) is SampleState.CONSUMED
