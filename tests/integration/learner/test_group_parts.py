"""A group that is sealed in parts: its baseline, and its members that contradict each other."""

import math

import numpy as np
import pytest

from rollex.learner.batches import Claim
from rollex.protocol.commands import AddBan
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import check_invariants
from tests.support.learners import create_learner_harness


async def seal_samples(harness, count):
    claim = await harness.learner.claim_samples(count, min_count=count)
    return await harness.learner.seal_batch(claim)


async def seal_regenerated_group(first_rewards, second_rewards, has_ban=False):
    """Seal half of a group, lose the rest, and seal what replaces it."""
    harness = await create_learner_harness(group_size=4, max_lag=int(has_ban))
    harness.deliver_samples(harness.lease_tasks(4), first_rewards)
    first = await seal_samples(harness, 2)
    await harness.publish_version()
    if has_ban:
        harness.apply(AddBan(harness.volunteer.worker_id, "test"))
    harness.advance_time()
    harness.skip_reissue_wait()
    harness.volunteer = harness.add_volunteer()
    harness.deliver_samples(harness.lease_tasks(2), second_rewards)
    second = await seal_samples(harness, 2)
    assert [s.record.task_id for s in first.samples + second.samples] == [0, 1, 2, 3]
    check_invariants(harness.state)
    return first, second


async def test_parts_have_one_baseline_when_the_second_expires_and_is_generated_again():
    first, second = await seal_regenerated_group([1.0, 0.0, 0.0, 1.0], [1.0, 1.0])
    assert second.statistics == first.statistics
    advantages = [sample.advantage for sample in first.samples + second.samples]
    assert advantages == pytest.approx([1, -1, 1, 1], abs=1e-4)


async def test_new_reward_in_a_group_of_equal_rewards_has_a_bounded_advantage():
    first, second = await seal_regenerated_group([0.0] * 4, [0.0, 1.0])
    assert second.statistics == first.statistics
    assert [sample.advantage for sample in second.samples] == [0, math.sqrt(4)]


async def test_reward_of_an_excluded_member_leaves_the_baseline():
    _, second = await seal_regenerated_group([1.0, 0.0, 9.0, 9.0], [1.0, 1.0], has_ban=True)
    assert (second.statistics[0].count, second.statistics[0].mean) == (4, pytest.approx(0.75))


async def test_rest_of_a_divided_group_is_sealed_before_other_groups():
    harness = await create_learner_harness(group_size=4, min_batch_samples=8, max_batch_samples=8)
    harness.deliver_samples(harness.lease_tasks(16))
    samples = await harness.collect_samples(seal_size=2, read_ahead_mb=0)
    assert [sample.record.task_id for sample in samples] == list(range(8))


async def claim_contradicting_samples():
    """Two workers' samples contradict a third's."""
    verification = VerificationSettings(0, 1e-9, audit_hold_s=0, probation_count=0)
    harness = await create_learner_harness(group_size=3, max_lag=1, verification=verification)
    for _ in range(3):
        harness.volunteer = harness.add_volunteer()
        harness.deliver_samples(harness.lease_tasks(1))
    harness.advance_time()
    claim = await harness.learner.claim_samples(3)
    minority = claim.samples[0]
    log_probabilities = minority.generation.log_probabilities - 1
    minority._generation = Generation(np.ones(4, np.uint32), log_probabilities, FinishReason.STOP)
    return harness, claim


@pytest.mark.parametrize("cause", ["allow_partial", "last fresh step", "waited until then"])
async def test_contradicted_majority_that_cannot_wait_is_reexecuted(cause):
    harness, claim = await claim_contradicting_samples()
    if cause == "allow_partial":
        claim = Claim(claim.samples, [], allow_partial=True)
    elif cause == "last fresh step":
        await harness.publish_version()
    else:
        assert (await harness.learner.seal_batch(claim)).samples == []
        assert len(harness.state.verification.audits) == 1
        await harness.publish_version()
        claim = await harness.learner.claim_samples(3)
        assert len(claim.samples) == 2
    assert (await harness.learner.seal_batch(claim)).samples == []
    assert (
        len(harness.state.verification.audits)
        == harness.state.state_counts[SampleState.ACKNOWLEDGED]
        == 3
    )
    check_invariants(harness.state)
    harness.verify_all()
    assert len((await seal_samples(harness, 3)).samples) == 3


async def test_majority_needs_no_reexecution_once_the_forger_is_replaced():
    harness, claim = await claim_contradicting_samples()
    await harness.learner.seal_batch(claim)
    harness.apply(AddBan(claim.samples[0].record.worker_id, "test"))
    harness.advance_time()
    harness.skip_reissue_wait()
    harness.deliver_samples(harness.lease_tasks(1))
    harness.advance_time()
    samples = (await seal_samples(harness, 3)).samples
    assert [sample.record.is_reexecuted for sample in samples] == [False] * 3
