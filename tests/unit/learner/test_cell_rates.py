"""When the supply of a fast cell justifies discarding the overdue reads of a slow one."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from rollex.learner.cells import MultiCellSupply
from rollex.protocol.batches import SampleCounts
from rollex.protocol.cells import SAMPLE_IDS_PER_CELL
from tests.simulation.world import World
from tests.support.virtual_time import VirtualLoop

SLOW_READ_S = 20
SLOW_SAMPLE_COUNT = 200


def create_records(cell_index, count):
    sample_id = cell_index * SAMPLE_IDS_PER_CELL + 1
    return [SimpleNamespace(sample_id=sample_id, payload_size=500)] * count


def simulate_reads(samples_per_s, max_ready_count, read_count, is_reading_ahead):
    """Return how many samples `read_count` concurrent reads of cell 1 give, and after how long.

    Cell 0 is read at once, and supplies `samples_per_s` until `max_ready_count` are ready.
    """
    world = World(seed=0)
    world.ms_per_tick = 1
    loop, slow_blobs = VirtualLoop(world), SimpleNamespace(read_progress_count=0)

    async def count_fast_samples(_query):
        count = 0 if is_reading_ahead else min(max_ready_count, int(samples_per_s * loop.time()))
        return SampleCounts(count)

    async def read_slowly(records):
        for _ in range(SLOW_READ_S):
            await asyncio.sleep(1)
            slow_blobs.read_progress_count += 1
        return records

    async def read_ahead():
        while is_reading_ahead:
            await supply.read_claimed_samples(create_records(0, samples_per_s))
            await asyncio.sleep(1)

    async def read_slow_cell():
        records = create_records(1, SLOW_SAMPLE_COUNT // read_count)
        parts = await asyncio.gather(*map(supply.read_claimed_samples, [records] * read_count))
        return sum(map(len, parts)), loop.time()

    fast_ledger = AsyncMock(query=count_fast_samples)
    slow_ledger = AsyncMock(query=AsyncMock(return_value=SampleCounts()))
    cells = [
        SimpleNamespace(ledger=fast_ledger, blobs=SimpleNamespace(read_progress_count=0)),
        SimpleNamespace(ledger=slow_ledger, blobs=slow_blobs),
    ]
    supply = MultiCellSupply(cells, None, 1, 0)
    supply._links[0].reader.read_claimed_samples = AsyncMock(side_effect=lambda records: records)
    supply._links[1].reader.read_claimed_samples = read_slowly
    # The end of a suspension is not simulated.
    supply._links[1]._list_current_cells = asyncio.Event().wait
    loop.create_task(read_ahead())
    reading = loop.create_task(read_slow_cell())
    world.run_for(2000 * SLOW_READ_S)
    loop.close()
    return reading.result()


@pytest.mark.parametrize("is_reading_ahead", [False, True])
@pytest.mark.parametrize("read_count", [1, 20])
def test_small_cell_displaces_no_read(read_count, is_reading_ahead):
    result = simulate_reads(2, math.inf, read_count, is_reading_ahead)
    assert result == (SLOW_SAMPLE_COUNT, SLOW_READ_S)


@pytest.mark.parametrize("read_count", [1, 20])
@pytest.mark.parametrize(
    ("max_ready_count", "is_reading_ahead", "max_wait_s"),
    [(math.inf, False, 5), (math.inf, True, 5), (SLOW_SAMPLE_COUNT // 2, False, 10)],
)
def test_cell_with_a_higher_supply_displaces_the_reads(
    read_count, max_ready_count, is_reading_ahead, max_wait_s
):
    sample_count, wait_s = simulate_reads(100, max_ready_count, read_count, is_reading_ahead)
    assert sample_count == 0
    assert wait_s <= max_wait_s
