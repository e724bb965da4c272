"""A learner of two cells, whose calls are answered only after the timeout."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from rollex.learner.cell_link import CALL_TIMEOUT_S, CellLink
from rollex.learner.cells import MultiCellSupply
from rollex.protocol.batches import BatchId, ClaimedSamples, PreparedPart, SampleCounts
from rollex.protocol.cells import SAMPLE_IDS_PER_CELL, get_sample_cell_index
from rollex.protocol.commands import ClaimSamples, PrepareBatch, SealRequest
from tests.simulation.world import World
from tests.support.virtual_time import VirtualLoop


class SlowLedger:
    """Each claim gets one sample. Claims and prepares take `get_latency_s(time_s)`."""

    def __init__(self, cell_index, get_latency_s):
        self._sample_id = cell_index * SAMPLE_IDS_PER_CELL + 1
        self._get_latency_s = get_latency_s

    async def submit(self, command, **_options):
        if not isinstance(command, ClaimSamples | PrepareBatch):
            return 0
        await asyncio.sleep(self._get_latency_s(asyncio.get_running_loop().time()))
        if isinstance(command, PrepareBatch):
            return PreparedPart([self._sample_id], {})
        record = SimpleNamespace(sample_id=self._sample_id, payload_size=500)
        return ClaimedSamples([record], SampleCounts(1))

    async def query(self, _query, **_options):
        return [0, 1]


class EmptyLedger(SlowLedger):
    async def submit(self, command, **options):
        result = await super().submit(command, **options)
        return ClaimedSamples([], SampleCounts()) if isinstance(command, ClaimSamples) else result


def simulate_seals(latency_functions, duration_s, ledger_types=(SlowLedger, SlowLedger)):
    """Return the time and the cell indexes of each batch that has samples."""
    world = World(seed=0)
    world.ms_per_tick = 1
    loop, seals = VirtualLoop(world), []
    cells = [
        SimpleNamespace(ledger=ledger_types[index](index, get_latency_s), blobs=None)
        for index, get_latency_s in enumerate(latency_functions)
    ]
    supply = MultiCellSupply(cells, None, 1, 0)

    async def seal_batches():
        for index in itertools.count():
            await asyncio.sleep(0.1)
            claimed = await supply.claim_samples(ClaimSamples(1, 0, index, 1, 10))
            sample_ids = [record.sample_id for record in claimed.records]
            sealed = await supply.seal_batch(SealRequest(BatchId(1, 0, 0, index), sample_ids))
            if sealed_ids := sealed.contents.sample_ids:
                seals.append((loop.time(), {*map(get_sample_cell_index, sealed_ids)}))

    task = loop.create_task(seal_batches())
    world.run_for(1000 * duration_s)
    assert not task.done(), task.exception()
    loop.close()
    return seals


@pytest.mark.parametrize("latency_s", [2.5, 9])
def test_samples_are_sealed_if_every_cell_is_slow(latency_s):
    seals = simulate_seals([lambda _: latency_s] * 2, 900)
    # A batch needs two claims and a prepare.
    assert len(seals) >= 0.5 * 900 / (3 * latency_s)


def test_slow_cell_is_left_out_while_another_supplies_samples():
    seals = simulate_seals([lambda _: 0.01, lambda _: 9], 300)
    assert all(indexes == {0} for _, indexes in seals)
    assert max(b[0] - a[0] for a, b in itertools.pairwise(seals)) < CALL_TIMEOUT_S + 0.5


def test_timeout_shrinks_again_once_another_cell_is_fast():
    seals = simulate_seals([lambda time_s: 9 if time_s < 200 else 0.01, lambda _: 9], 900)
    assert any(1 in indexes for _, indexes in seals)
    times_s = [time_s for time_s, _ in seals if time_s > 800]
    assert max(b - a for a, b in itertools.pairwise(times_s)) < CALL_TIMEOUT_S + 0.5


def test_cell_that_answers_within_the_timeout_does_not_slow_the_others():
    slow_count, cut_off_count = (
        len(simulate_seals([lambda _: 0.01, lambda _, delay_s=delay_s: delay_s], 300))
        for delay_s in (1.5, 1000)
    )
    assert slow_count >= 0.5 * cut_off_count


def test_slow_cell_is_not_left_out_if_no_other_supplies_samples():
    seals = simulate_seals([lambda _: 0.01, lambda _: 1.5], 300, (EmptyLedger, SlowLedger))
    # A batch needs two claims and a prepare.
    assert len(seals) >= 0.9 * 300 / (3 * 1.5)


def test_cell_that_is_slow_briefly_is_in_every_batch():
    seals = simulate_seals([lambda _: 0.01, lambda time_s: 0.5 if 5 < time_s < 8 else 0.01], 12)
    assert all(1 in indexes for _, indexes in seals)


def test_slow_cell_keeps_a_share_and_is_in_every_batch_once_it_is_fast():
    seals = simulate_seals([lambda _: 0.01, lambda time_s: 1.5 if time_s < 100 else 0.01], 160)
    assert any(1 in indexes for time_s, indexes in seals if 50 < time_s < 100)
    assert all(1 in indexes for time_s, indexes in seals if time_s > 130)


@pytest.mark.parametrize("latency_s", [1.5, 1000])
def test_caller_that_cancels_each_count_early_still_gets_one(latency_s):
    async def query(request, **_options):
        await asyncio.sleep(latency_s)
        return SampleCounts(1)

    async def count_with_timeouts():
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(1):
                    return await link.count_ready_samples()

    world = World(seed=0)
    world.ms_per_tick = 1
    loop = VirtualLoop(world)
    clients = SimpleNamespace(ledger=SimpleNamespace(query=query), blobs=None)
    link = CellLink(1, clients, None, 1, AsyncMock(return_value=[0]), AsyncMock())
    task = loop.create_task(count_with_timeouts())
    world.run_for(5000)
    assert task.done() and task.result() == (latency_s < CALL_TIMEOUT_S)
    loop.close()


def test_concurrent_calls_in_one_outage_do_not_raise_the_timeout():
    world = World(seed=0)
    world.ms_per_tick = 1
    loop = VirtualLoop(world)
    clients = SimpleNamespace(ledger=SlowLedger(0, lambda _: 9), blobs=None)
    link = CellLink(0, clients, None, 1, AsyncMock(return_value=[0]), AsyncMock())
    command = ClaimSamples(1, 0, 0, 1, 10)

    async def measure_second_timeout():
        await asyncio.gather(link.claim_samples(command), link.claim_samples(command))
        await asyncio.sleep(10)
        started_at = loop.time()
        await link.claim_samples(command)
        return loop.time() - started_at

    task = loop.create_task(measure_second_timeout())
    world.run_for(60_000)
    loop.close()
    assert task.result() == pytest.approx(CALL_TIMEOUT_S, abs=0.1)
