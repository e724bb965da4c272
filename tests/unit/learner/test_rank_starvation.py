"""Ranks that share fewer samples than their maximum."""

import asyncio

from tests.support.known_issues import is_true_within, mark_known_issue
from tests.support.learners import create_learner_harness


async def count_samples(rank):
    return sum([len(batch.samples) async for batch in rank.stream_batches(read_ahead_mb=0)])


async def start_step():
    """Return the harness, and the task of the rank that asks after the other has finished."""
    harness = await create_learner_harness(group_size=4, min_batch_samples=8, max_batch_samples=32)
    harness.deliver_samples(harness.lease_tasks(8))
    first_rank, second_rank = await harness.start_ranks(2)
    await count_samples(first_rank)
    return harness, asyncio.create_task(count_samples(second_rank))


@mark_known_issue("a claim on demand leaves nothing for the minimum of other ranks")
async def test_step_ends_once_its_minimum_is_ready():
    _, task = await start_step()
    is_finished = await is_true_within(task.done, 2)
    task.cancel()
    assert is_finished


async def test_later_samples_end_the_wait():
    harness, task = await start_step()
    harness.deliver_samples(harness.lease_tasks(4))
    assert await asyncio.wait_for(task, 30) >= 4
