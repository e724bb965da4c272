"""Ranks that share fewer samples than their maximum."""

import asyncio

import pytest

from rollex.protocol.commands import ClaimScope
from tests.support.learners import create_learner_harness


@pytest.fixture(autouse=True)
def long_poll(monkeypatch):
    """A rank that waits for the end of a poll then exceeds each test's timeout."""
    for module in ("claims", "client", "ranks", "read_ahead", "steps"):
        monkeypatch.setattr(f"rollex.learner.{module}.POLL_S", 1000)


async def count_samples(rank, read_ahead_mb=0):
    batches = rank.stream_batches(read_ahead_mb=read_ahead_mb)
    return sum([len(batch.samples) async for batch in batches])


async def start_ranks(rank_count, min_count, ready_count, **settings):
    harness = await create_learner_harness(
        group_size=4, min_batch_samples=min_count, max_batch_samples=4 * min_count, **settings
    )
    harness.deliver_samples(harness.lease_tasks(ready_count))
    return harness, await harness.start_ranks(rank_count)


@pytest.mark.parametrize("max_lag", [0, 4])
@pytest.mark.parametrize("read_ahead_mb", [0, 1000])
@pytest.mark.parametrize("is_concurrent", [False, True])
@pytest.mark.parametrize(
    ("rank_count", "min_count", "ready_count"),
    [(2, 8, 8), (2, 4, 4), (2, 10, 12), (3, 12, 16), (3, 48, 48), (3, 24, 60)],
)
async def test_step_ends_once_its_minimum_is_ready(
    rank_count, min_count, ready_count, is_concurrent, read_ahead_mb, max_lag
):
    _, ranks = await start_ranks(rank_count, min_count, ready_count, max_lag=max_lag)
    async with asyncio.timeout(30):
        if is_concurrent:
            counts = await asyncio.gather(*(count_samples(rank, read_ahead_mb) for rank in ranks))
        else:
            counts = [await count_samples(rank, read_ahead_mb) for rank in ranks]
    # A rank that has finished may read the surplus ahead for the next step.
    assert (min_count if read_ahead_mb and max_lag else ready_count) <= sum(counts) <= ready_count


async def test_rank_with_a_buffered_minimum_leaves_that_of_the_other():
    _, ranks = await start_ranks(2, 8, 8)
    await ranks[0]._get_buffer().add_samples(4, ClaimScope.COMPLETE)
    async with asyncio.timeout(30):
        assert [await count_samples(rank) for rank in ranks] == [4, 4]


async def test_later_samples_end_the_wait():
    harness, (first_rank, second_rank) = await start_ranks(2, 8, 4)
    await count_samples(first_rank)
    task = asyncio.create_task(count_samples(second_rank))
    harness.deliver_samples(harness.lease_tasks(4))
    assert await asyncio.wait_for(task, 30) >= 4
