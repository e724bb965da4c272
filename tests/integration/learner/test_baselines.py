"""The baselines of split groups, and the prior from a problem set's earlier rewards."""

import itertools
import math

import pytest

from rollex.exchange.root.reward_priors import MIN_WINDOW_SAMPLES, WINDOW_COUNT
from rollex.protocol.commands import AddBan, PrepareBatch
from rollex.protocol.rewards import BaselineKind
from tests.support.exchange import check_invariants
from tests.support.learners import create_learner_harness

GROUP_SIZE = 4


async def seal_rewards(harness, leases, rewards):
    harness.deliver_samples(leases, rewards)
    claim = await harness.learner.claim_samples(
        len(leases), min_count=len(leases), allow_partial=True
    )
    samples = (await harness.learner.seal_batch(claim)).samples
    check_invariants(harness.state)
    return samples


async def train_step(harness, rewards):
    samples = []
    for start in range(0, len(rewards), GROUP_SIZE):
        leases = harness.lease_tasks(GROUP_SIZE)
        samples += await seal_rewards(harness, leases, rewards[start : start + GROUP_SIZE])
    await harness.publish_version()
    return samples


async def create_harness(earlier_rewards=(0.0, 1.0, 0.0, 0.0), **settings):
    settings = {"group_size": GROUP_SIZE, "max_lag": 2, "max_context_lag": 8} | settings
    harness = await create_learner_harness(**settings)
    if earlier_rewards:
        await train_step(harness, list(earlier_rewards))
    return harness


async def seal_parts(harness, rewards, parts):
    """Return each member's sample. `parts` lists the member indexes of each seal."""
    leases, samples = harness.lease_tasks(GROUP_SIZE), {}
    for part in parts:
        sealed = await seal_rewards(harness, [leases[i] for i in part], [rewards[i] for i in part])
        samples |= {sample.record.task_id % GROUP_SIZE: sample for sample in sealed}
    return [samples[index] for index in range(GROUP_SIZE)]


@pytest.mark.parametrize("settings", [{}, {"max_context_lag": None}, {"baseline": "problem_set"}])
@pytest.mark.parametrize("early_count", [1, 2, 3])
async def test_advantage_does_not_depend_on_when_its_sample_ends(settings, early_count):
    if "baseline" in settings:
        settings = {"baseline": BaselineKind(settings["baseline"])}
    early, late = [*range(1, 1 + early_count)], [*range(1 + early_count, GROUP_SIZE)]
    advantages = []
    for parts in ([[0, *early], late], [early, [0, *late]], [early, late, [0]]):
        harness = await create_harness(**settings)
        samples = await seal_parts(harness, [1.0, 0.0, 0.5, 3.0], [*filter(None, parts)])
        advantages.append(samples[0].advantage)
    assert advantages[0] != 0
    assert advantages == pytest.approx([advantages[0]] * 3)


@pytest.mark.parametrize("settings", [{}, {"max_context_lag": None}])
@pytest.mark.parametrize("early_count", [1, 2, 3])
async def test_rewards_that_do_not_depend_on_length_give_it_no_gradient(settings, early_count):
    """Over all outcomes of a hard problem, each member's advantages sum to 0, early or late."""
    harness = await create_harness(earlier_rewards=(1.0, 1.0, 1.0, 0.0), **settings)
    parts, means = [[*range(early_count)], [*range(early_count, GROUP_SIZE)]], [0.0] * GROUP_SIZE
    for rewards in itertools.product((0.0, 1.0), repeat=GROUP_SIZE):
        probability = math.prod(0.1 if reward else 0.9 for reward in rewards)
        for index, sample in enumerate(await seal_parts(harness, rewards, parts)):
            means[index] += probability * sample.advantage
    assert means == pytest.approx([0] * GROUP_SIZE, abs=1e-6)


@pytest.mark.parametrize("settings", [{}, {"max_context_lag": None}])
async def test_problem_set_compares_a_single_early_member_with_the_earlier_rewards(settings):
    harness = await create_harness(baseline=BaselineKind.PROBLEM_SET, **settings)
    samples = await seal_parts(harness, [1.0] * 4, [[0], [1, 2, 3]])
    # The rewards are 1, and twice those of the earlier step, whose mean is 0.25.
    baseline = samples[0].baseline
    assert (baseline.count, baseline.prior_count, baseline.mean) == (3, 2, pytest.approx(0.5))
    assert samples[0].advantage == pytest.approx(1, abs=1e-4)


@pytest.mark.parametrize("settings", [{}, {"earlier_rewards": ()}, {"max_context_lag": None}])
async def test_split_group_without_a_prior_is_compared_with_its_first_part(settings):
    harness = await create_harness(**settings)
    samples = await seal_parts(harness, [1.0, 0.0, 1.0, 0.0], [[0], [1, 2, 3]])
    expected = [0, -1, 0, -1]
    assert [sample.advantage for sample in samples] == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize("settings", [{}, {"max_context_lag": None}])
@pytest.mark.parametrize("has_whole_groups", [False, True])
async def test_single_members_are_a_signal_only_if_no_group_compares_rewards(
    settings, has_whole_groups
):
    """Each problem is always right or always wrong, which only a group can show."""
    harness = await create_harness(baseline=BaselineKind.PROBLEM_SET, **settings)
    for step in range(4):
        await seal_rewards(harness, harness.lease_tasks(GROUP_SIZE)[:1], [float(step % 2)])
        if has_whole_groups:
            await seal_rewards(harness, harness.lease_tasks(GROUP_SIZE), [1.0] * GROUP_SIZE)
        await harness.publish_version()
    assert harness.state.batches.signal_gap.step_count == (4 if has_whole_groups else 0)


@pytest.mark.parametrize("settings", [{}, {"max_context_lag": None}])
@pytest.mark.parametrize("has_whole_groups", [False, True])
async def test_single_members_are_no_signal_with_the_default_baseline(settings, has_whole_groups):
    harness = await create_harness(**settings)
    for step in range(4):
        samples = await seal_rewards(harness, harness.lease_tasks(GROUP_SIZE)[:1], [step % 2.0])
        assert [sample.advantage for sample in samples] == [0]
        if has_whole_groups:
            await seal_rewards(harness, harness.lease_tasks(GROUP_SIZE), [1.0] * GROUP_SIZE)
        await harness.publish_version()
    assert harness.state.batches.signal_gap.step_count == 4


async def test_whole_group_is_compared_only_with_itself_by_default():
    samples = await train_step(await create_harness(), [1.0] * 4 + [1.0, 1.0, 0.0, 0.0])
    advantages = [sample.advantage for sample in samples]
    assert advantages == pytest.approx([0, 0, 0, 0, 1, 1, -1, -1], abs=1e-4)


@pytest.mark.parametrize(("offset", "scale"), [(-5, 0.01), (1e5, 1), (0, 1e5)])
async def test_advantages_do_not_depend_on_the_scale_or_offset_of_rewards(offset, scale):
    advantages = []
    for convert in (float, lambda reward: offset + scale * reward):
        earlier_rewards = [*map(convert, (0, 1, 0, 0))]
        harness = await create_harness(earlier_rewards, baseline=BaselineKind.PROBLEM_SET)
        samples = await seal_parts(harness, [*map(convert, (1, 1, 0, 1))], [[0, 1], [2, 3]])
        samples += await train_step(harness, [convert(0)] * 4)
        advantages.append([sample.advantage for sample in samples])
    assert all(advantages[0])
    assert advantages[1] == pytest.approx(advantages[0], rel=1e-3)


async def test_aborted_seal_does_not_split_a_group():
    harness = await create_harness()
    harness.epoch, leases = harness.learner.epoch, harness.lease_tasks(GROUP_SIZE)
    harness.deliver_samples(leases[:1], [1.0])
    sample_ids, _ = harness.claim_samples(min_count=1, allow_partial=True)
    request = harness.create_seal_request(sample_ids, allow_partial=True)
    assert harness.apply(PrepareBatch(request)).baselines
    await harness.restart_learner()
    harness.deliver_samples(leases[1:], [1.0, 0.0, 0.0])
    batch = await harness.learner.seal_batch(await harness.learner.claim_samples(GROUP_SIZE))
    assert [s.advantage for s in batch.samples] == pytest.approx([1, 1, -1, -1], abs=1e-4)


async def test_ban_takes_a_reward_out_of_the_first_part():
    harness = await create_harness(earlier_rewards=())
    forger, forged_lease = harness.volunteer, harness.volunteer.take_lease()
    harness.volunteer = honest = harness.add_volunteer()
    leases = harness.lease_tasks(3)
    harness.deliver_samples(leases[:1], [1.0])
    harness.volunteer = forger
    harness.deliver_samples([forged_lease], [9.0])
    claim = await harness.learner.claim_samples(1, min_count=1, allow_partial=True)
    assert (await harness.learner.seal_batch(claim)).samples[0].baseline.mean == 5
    harness.apply(AddBan(forger.worker_id, "test"))
    harness.advance_time()
    harness.volunteer = honest
    [sample] = await seal_rewards(harness, leases[1:2], [0.0])
    assert (sample.baseline.count, sample.baseline.mean) == (2, 0.5)


async def test_prior_ignores_a_burst_of_extreme_rewards_and_follows_a_lasting_change():
    harness = await create_harness(earlier_rewards=(), baseline=BaselineKind.PROBLEM_SET)
    means = []
    for reward in (1, 1, 1, 1e6, 1e6, 1, 1, 1, 1, 1, 3, 3, 3):
        await train_step(harness, [0.0, reward] * (MIN_WINDOW_SAMPLES // 2))
        [prior] = harness.state.reward_priors.values()
        means.append(prior.mean)
    assert means == pytest.approx([0.5] * 12 + [1.5])
    assert [*map(len, harness.exchange.state.root.reward_windows.values())] == [WINDOW_COUNT]


async def test_replay_keeps_its_advantages_when_the_baseline_setting_has_changed():
    harness = await create_harness(baseline=BaselineKind.PROBLEM_SET)
    sealed = await seal_parts(harness, [1.0, 1.0, 1.0, 0.0], [[0, 1], [2, 3]])
    harness.settings = (await create_harness(earlier_rewards=())).settings
    await harness.restart_learner()
    batches = [batch.samples async for batch in harness.learner.read_sealed_batches()]
    replayed = [(sample.advantage, sample.baseline) for sample in itertools.chain(*batches)]
    assert replayed == [(sample.advantage, sample.baseline) for sample in sealed]


@pytest.mark.parametrize("reward", [0.0, 1.0])
async def test_reissued_member_is_not_taken_for_its_expired_predecessor(reward):
    harness = await create_harness(earlier_rewards=(), max_lag=1, max_context_lag=1)
    leases = harness.lease_tasks(GROUP_SIZE)
    harness.deliver_samples(leases[:2], [0.0, 1.0])
    claim = await harness.learner.claim_samples(1, min_count=1, allow_partial=True)
    assert (await harness.learner.seal_batch(claim)).samples[0].baseline.count == 2
    await harness.publish_version()
    await harness.publish_version()
    harness.advance_time()
    harness.skip_reissue_wait()
    [lease] = [each for each in harness.lease_tasks(3) if each.task_id == leases[1].task_id]
    [sample] = await seal_rewards(harness, [lease], [reward])
    assert (sample.baseline.count, sample.baseline.mean) == (3, pytest.approx((1 + reward) / 3))
