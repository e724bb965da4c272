"""When a `Batcher` flushes, and what each batch holds."""

import asyncio
import contextlib

from rollex.transport.batcher import Batcher
from tests.support.volunteers import cancel_task
from tests.support.waiting import wait_until

NEVER_S = 3600.0


@contextlib.asynccontextmanager
async def run_batcher(*, max_count=100, interval_s, task_count=1):
    batches = []

    async def record_batch(items):
        batches.append(items)

    batcher = Batcher(record_batch, max_count, interval_s)
    tasks = [asyncio.create_task(batcher.run()) for _ in range(task_count)]
    try:
        yield batcher, batches
    finally:
        for task in tasks:
            await cancel_task(task)


async def test_only_the_first_item_and_an_urgent_item_are_flushed_at_once():
    async with run_batcher(interval_s=NEVER_S) as (batcher, batches):
        batcher.add_item(1)
        await wait_until(lambda: batches == [[1]])
        batcher.add_item(2)
        await asyncio.sleep(0.05)
        assert batches == [[1]]
        batcher.add_item(3, is_urgent=True)
        await wait_until(lambda: batches == [[1], [2, 3]])


async def test_items_are_flushed_after_the_interval():
    async with run_batcher(interval_s=0.01) as (batcher, batches):
        batcher.add_item(1)
        await wait_until(lambda: batches == [[1]])
        for item in (2, 3, 4):
            batcher.add_item(item)
        await wait_until(lambda: batches == [[1], [2, 3, 4]])


async def test_a_full_batch_and_its_remainder_do_not_wait_for_the_interval():
    async with run_batcher(max_count=2, interval_s=NEVER_S) as (batcher, batches):
        batcher.add_item(1)
        await wait_until(lambda: batches == [[1]])
        for item in (2, 3, 4):
            batcher.add_item(item)
        await wait_until(lambda: batches == [[1], [2, 3], [4]])


async def test_concurrent_flushers_flush_each_item_once_and_no_empty_batch():
    async with run_batcher(interval_s=0.005, task_count=2) as (batcher, batches):
        for item in range(50):
            batcher.add_item(item, is_urgent=item % 7 == 0)
            await asyncio.sleep(0.001)
        await wait_until(lambda: len(batcher) == 0)
    assert all(batches)
    assert [item for batch in batches for item in batch] == list(range(50))
