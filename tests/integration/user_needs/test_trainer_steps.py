"""Failures that trainers of similar systems met with checkpoints, versions and batches."""

import asyncio

import numpy as np
import pytest
from safetensors.numpy import save

from rollex.learner.batches import TrainerState
from rollex.learner.client import LearnerClient
from rollex.protocol.errors import Reason, RefusedError, UnavailableError
from rollex.protocol.queries import GetStatus, ListSteps
from rollex.protocol.run import PluginSpec
from rollex.protocol.samples import SampleState
from tests.support.cluster import build_trainer_state
from tests.support.volunteers import open_memory_cluster
from tests.support.waiting import wait_until


async def restart_learner(cluster):
    cluster.learner = LearnerClient(cluster.learner.settings, cluster.ledger, cluster.stores)
    return await cluster.learner.open_session(lambda: build_trainer_state(0))


async def verify_new_samples(cluster, volunteer, count):
    counts = cluster.state.state_counts
    expected_count = counts[SampleState.VERIFIED] + count
    await volunteer.submit_samples(count)
    await wait_until(lambda: counts[SampleState.VERIFIED] == expected_count)


async def consume_samples(learner):
    return (await learner.seal_batch(await learner.claim_samples(100))).samples


async def test_checkpoint_commits_with_its_weights_and_position_or_not_at_all(
    monkeypatch,
):
    async with open_memory_cluster() as cluster:
        cluster.start_verifier()
        volunteer = cluster.add_volunteer()
        await verify_new_samples(cluster, volunteer, 2)
        await consume_samples(cluster.learner)
        await cluster.learner.publish_version(build_trainer_state(1))
        await verify_new_samples(cluster, volunteer, 3)
        uncovered = await consume_samples(cluster.learner)

        put_blobs = cluster.stores.put_blobs

        async def put_only_checkpoints(blobs, is_public=False, **options):
            if is_public:
                raise UnavailableError("the learner died before its weights were stored")
            return await put_blobs(blobs, **options)

        with monkeypatch.context() as patch:
            patch.setattr(cluster.stores, "put_blobs", put_only_checkpoints)
            await restart_learner(cluster)
            await consume_samples(cluster.learner)
            with pytest.raises(UnavailableError):
                await cluster.learner.publish_version(build_trainer_state(2))

        resume = await restart_learner(cluster)
        assert (resume.latest_version, resume.checkpoint) == (1, b"checkpoint 1")
        await cluster.learner.confirm_weights(build_trainer_state(1).weights)
        [batch] = [batch async for batch in cluster.learner.read_sealed_batches()]
        assert [sample.payload for sample in batch.samples] == [
            sample.payload for sample in uncovered
        ]


async def test_restarted_trainer_cannot_take_the_version_backwards():
    async with open_memory_cluster() as cluster:
        volunteer = cluster.add_volunteer()
        await cluster.publish_versions(3)
        old_learner = cluster.learner
        assert (await restart_learner(cluster)).version == 3
        # A trainer that ignores the checkpoint and offers its step 0 still gets the next number.
        assert await cluster.learner.publish_version(build_trainer_state(0)) == 4
        with pytest.raises(RefusedError, match=Reason.FENCED):
            await old_learner.publish_version(build_trainer_state(4))
        installed = volunteer.events["weights_installed"]
        await volunteer.wait_until(lambda: installed and installed[-1][0].version == 4)
        versions = [weights.version for (weights,) in installed]
        assert versions == sorted(set(versions))


async def test_resuming_restores_admission_and_the_lag_bound():
    settings = {"max_lag": 1, "min_batch_samples": 4, "max_batch_samples": 4}
    async with open_memory_cluster(**settings) as cluster:
        cluster.start_verifier()
        volunteer = cluster.add_volunteer()
        volunteer.permit_batches(1000)
        counts = cluster.state.state_counts
        for _ in range(6):
            await wait_until(
                lambda: counts[SampleState.VERIFIED] + counts[SampleState.CLAIMED] >= 4
            )
            await restart_learner(cluster)
            batches = [batch async for batch in cluster.learner.stream_batches()]
            assert sum(len(batch.samples) for batch in batches) == 4
            await cluster.publish_versions()
            assert cluster.state.scheduling.unfinished_task_count <= 4
        assert cluster.state.totals.max_observed_lag <= 1


async def test_samples_age_while_queued_or_claimed_and_each_discard_is_counted():
    async with open_memory_cluster(max_lag=1) as cluster:
        cluster.start_verifier()
        await verify_new_samples(cluster, cluster.add_volunteer(), 5)
        claim = await cluster.learner.claim_samples(2)
        await cluster.publish_versions(2)
        assert len(claim.samples) == 2
        assert (await cluster.learner.seal_batch(claim)).samples == []
        assert await consume_samples(cluster.learner) == []
        status = await cluster.ledger.query(GetStatus())
        assert status.sample_counts["expired"] == status.totals.acknowledged_count == 5
        assert status.totals.lost_token_counts["expired"] > 0


@pytest.mark.parametrize("value", [np.nan, np.inf])
async def test_non_finite_weights_are_never_published(value):
    async with open_memory_cluster() as cluster:
        state = TrainerState(save({"head": np.array([1, value], np.float32)}), b"checkpoint")
        with pytest.raises(RefusedError, match="tensor 'head' contains NaN or infinity"):
            await cluster.learner.publish_version(state)
        assert cluster.state.version == 0
        assert await cluster.learner.publish_version(build_trainer_state(1)) == 1


async def test_groups_arrive_whole_and_the_share_without_signal_is_reported():
    settings = {"group_size": 2, "min_batch_samples": 64, "max_batch_samples": 64}
    policy = PluginSpec("synthetic", {"median_tokens": 20, "correct_share": 0.5})
    async with open_memory_cluster(policy=policy, **settings) as cluster:
        cluster.start_verifier()
        for _ in range(3):
            cluster.add_volunteer().permit_batches(1000)
        groups = {}
        async with asyncio.timeout(120):
            async for batch in cluster.learner.stream_batches():
                for sample in batch.samples:
                    groups.setdefault(sample.record.task_id // 2, []).append(sample)
        await cluster.publish_versions()
        *_, step = await cluster.ledger.query(ListSteps())
    assert [len(group) for group in groups.values()] == [2] * 32
    equal = [(a, b) for a, b in groups.values() if a.record.reward == b.record.reward]
    assert 0 < step.zero_signal_count == 2 * len(equal) < 64
    assert all(a.advantage == b.advantage == 0 for a, b in equal)
