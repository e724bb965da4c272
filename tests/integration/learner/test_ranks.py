"""Several ranks of one learner, on the real state machine."""

import asyncio
from collections import Counter

import pytest

from rollex.learner.batches import Rank, TrainerState
from rollex.learner.client import LearnerClient
from rollex.protocol.errors import Reason, RefusedError
from tests.support.cluster import build_trainer_state
from tests.support.learners import create_learner_harness


async def create_harness(batch_size=32, **settings):
    sizes = {"group_size": 4, "min_batch_samples": batch_size, "max_batch_samples": batch_size}
    harness = await create_learner_harness(**sizes | settings)
    harness.deliver_samples(harness.lease_tasks(2 * batch_size))
    return harness


async def collect_records(rank):
    return [sample.record async for batch in rank.stream_batches() for sample in batch.samples]


async def collect_shares(ranks):
    return await asyncio.gather(*map(collect_records, ranks))


async def publish_version(ranks, has_checkpoint=True):
    state = build_trainer_state(ranks[0].step + 1)
    states = [state if has_checkpoint else TrainerState(state.weights)] + [None] * (len(ranks) - 1)
    return await asyncio.gather(*map(LearnerClient.publish_version, ranks, states))


@pytest.mark.parametrize(
    ("batch_size", "expected_counts"),
    [(32, [16, 16]), (32, [12, 12, 8]), (14, [8, 6]), (4, [2, 1, 1])],
)
async def test_ranks_get_disjoint_shares_that_add_up_to_the_batch(batch_size, expected_counts):
    harness = await create_harness(batch_size)
    ranks = await harness.start_ranks(len(expected_counts))
    task_ids = set()
    for version in (1, 2):
        shares = await collect_shares(ranks)
        assert [len(share) for share in shares] == expected_counts
        task_ids.update(record.task_id for share in shares for record in share)
        assert await publish_version(ranks) == [version] * len(ranks)
    assert len(task_ids) == 2 * batch_size


async def test_step_is_not_published_without_a_dead_rank_and_every_rank_replays_its_own_batches():
    harness = await create_harness()
    ranks = await harness.start_ranks(2)
    first_shares = await collect_shares(ranks)
    await publish_version(ranks, has_checkpoint=False)
    second_shares = await collect_shares(ranks)
    publishing = asyncio.create_task(publish_version(ranks[:1]))
    await asyncio.wait([publishing], timeout=0.2)
    assert harness.state.version == 1

    successors = await harness.start_ranks(2)
    for call in (publishing, ranks[1].publish_version(None), ranks[1].claim_samples(2048)):
        with pytest.raises(RefusedError, match=Reason.FENCED):
            await call
    for expected_shares in (first_shares, second_shares):
        assert await collect_shares(successors) == expected_shares
        await publish_version(successors)
    assert harness.state.version == 2


@pytest.mark.parametrize("first_index", [0, 1])
async def test_replayed_step_ends_only_once_every_rank_has_published(first_index):
    harness = await create_harness()
    await publish_version(await harness.start_ranks(2), has_checkpoint=False)
    ranks, state = await harness.start_ranks(2), build_trainer_state(1)
    publishing = asyncio.create_task(ranks[first_index].publish_version(state))
    await asyncio.wait([publishing], timeout=0.5)
    assert (publishing.done(), harness.root.checkpoint.version) == (False, 0)
    assert await ranks[1 - first_index].publish_version(state) == 1
    assert harness.root.checkpoint.version == await publishing == 1


async def test_rank_count_changes_only_when_no_version_must_be_recomputed():
    harness = await create_harness()
    ranks = await harness.start_ranks(2)
    await publish_version(ranks, has_checkpoint=False)
    with pytest.raises(RefusedError, match="has 1 ranks, but needs 2"):
        await harness.start_ranks(1)
    await publish_version(ranks)
    sealed = {record for share in await collect_shares(ranks) for record in share}
    for rank_count in (1, 4):
        shares = await collect_shares(await harness.start_ranks(rank_count))
        assert [len(share) for share in shares] == [32 // rank_count] * rank_count
        assert Counter(record for share in shares for record in share) == Counter(sealed)


@pytest.mark.parametrize("index", [0, 1])
async def test_rank_that_restarts_alone_is_refused(index):
    harness = await create_harness()
    ranks = await harness.start_ranks(2)
    with pytest.raises(RefusedError, match="restart all ranks with a new one"):
        await ranks[index].open_session(None, Rank(index, 2, harness.root.learner_tokens[-1]))


async def test_rank_of_an_earlier_launch_cannot_join():
    harness = await create_harness()
    await harness.learner.open_session(None, Rank(0, 2, 1000))
    await harness.learner.open_session(None, Rank(0, 2, 1001))
    with pytest.raises(RefusedError, match=Reason.FENCED):
        await harness.learner.open_session(None, Rank(1, 2, 1000))
    with pytest.raises(RefusedError, match="the session has 2 ranks"):
        await harness.learner.open_session(None, Rank(1, 3, 1001))


@pytest.mark.parametrize("fields", [(2, 2, 1), (-1, 2, 1), (0, 0, 1), (0, 1, 2**64), ("0", 1, 1)])
def test_invalid_rank_is_refused(fields):
    with pytest.raises((TypeError, ValueError)):
        Rank(*fields)
