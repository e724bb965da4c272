"""A complete group that is sealed in parts keeps the statistics of its first seal."""

import pytest

from rollex.exchange.cell.batches import seals
from rollex.protocol import commands
from rollex.protocol.samples import SampleState
from tests.support.exchange import Harness, check_invariants

REWARDS = (1.0, 0.0, 0.0, 1.0)


def claim_group(harness):
    """Return the IDs of a group's samples, and the volunteer of each."""
    volunteers = [harness.add_volunteer(f"volunteer {index}") for index in range(len(REWARDS))]
    for volunteer, reward in zip(volunteers, REWARDS, strict=True):
        volunteer.submit_samples(1)
        harness.rescore_all(reward)
    return harness.claim_samples()[0], volunteers


def prepare_batch(harness, sample_ids):
    request = harness.create_seal_request(sample_ids, allow_partial=True)
    return request.batch_id, seals.prepare_batch(harness.state, request)


def summarize_statistics(batch):
    (statistics,) = batch.statistics.values()
    return statistics.count, statistics.mean


@pytest.mark.parametrize("is_burst", [False, True])
def test_audit_of_a_member_does_not_change_the_baseline_of_a_later_part(monkeypatch, is_burst):
    monkeypatch.setattr(seals, "MIN_BURST_SAMPLES", 1 if is_burst else 100)
    harness = Harness(group_size=4)
    sample_ids, _ = claim_group(harness)
    first = harness.seal_samples(sample_ids[:2])
    assert harness.state.state_counts[SampleState.CONSUMED] == (0 if is_burst else 2)
    second = harness.seal_samples(sample_ids[2:], withheld_ids=sample_ids[3:], allow_partial=True)
    assert summarize_statistics(first) == summarize_statistics(second) == (4, 0.5)
    check_invariants(harness.state)


def test_ban_takes_the_reward_of_a_prepared_member_out_of_the_baseline():
    harness = Harness(group_size=4)
    sample_ids, volunteers = claim_group(harness)
    prepare_batch(harness, sample_ids[:1])
    harness.apply(commands.AddBan(volunteers[0].worker_id, "test"))
    harness.verify_all()
    harness.claim_samples(allow_partial=True)
    assert summarize_statistics(prepare_batch(harness, sample_ids[1:])[1]) == pytest.approx(
        (3, 1 / 3)
    )


def test_aborted_part_leaves_no_baseline():
    harness = Harness(group_size=4)
    sample_ids, _ = claim_group(harness)
    batch_id, _ = prepare_batch(harness, sample_ids[:1])
    seals.abort_batch(harness.state, batch_id)
    assert summarize_statistics(
        harness.seal_samples(sample_ids[1:], withheld_ids=sample_ids[3:], allow_partial=True)
    ) == pytest.approx((3, 1 / 3))
    check_invariants(harness.state)
