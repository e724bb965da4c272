"""The round trips of a claim from three cells."""

import asyncio
from types import SimpleNamespace

import pytest

from rollex.learner.cells import MultiCellSupply
from rollex.protocol.batches import ClaimedSamples, SampleCounts
from rollex.protocol.commands import ClaimSamples, ClaimScope
from tests.simulation.world import World
from tests.support.virtual_time import VirtualLoop

GROUP_SIZE = 8
ROUND_TRIP_S = 0.1


class GroupLedger:
    def __init__(self, group_count):
        self._group_count = group_count

    async def submit(self, command):
        await asyncio.sleep(ROUND_TRIP_S)
        count = min(self._group_count, command.max_count // GROUP_SIZE)
        self._group_count -= count
        records = [SimpleNamespace(payload_size=500)] * (count * GROUP_SIZE)
        return ClaimedSamples(records, SampleCounts())


@pytest.mark.parametrize(
    ("scope", "max_count", "group_counts", "expected_count", "expected_round_trips"),
    [
        (ClaimScope.EXPIRING, 2048, [1, 0, 2], 24, 1),
        (ClaimScope.EXPIRING, 2048, [1, 200, 2], 1624, 2),
        (ClaimScope.EXPIRING, 2048, [1, 0, 500], 2048, 2),
        (ClaimScope.COMPLETE, 262, [100, 100, 100], 256, 1),
    ],
)
def test_claim_makes_no_needless_round_trip(
    scope, max_count, group_counts, expected_count, expected_round_trips
):
    world = World(seed=0)
    world.ms_per_tick = 1
    loop = VirtualLoop(world)
    cells = [SimpleNamespace(ledger=GroupLedger(count), blobs=None) for count in group_counts]
    supply = MultiCellSupply(cells, None, 1, 0, GROUP_SIZE)

    async def claim_samples():
        claimed = await supply.claim_samples(ClaimSamples(1, 0, 0, 0, max_count, scope))
        return len(claimed.records), round(loop.time() / ROUND_TRIP_S)

    task = loop.create_task(claim_samples())
    world.run_for(1000)
    loop.close()
    assert task.result() == (expected_count, expected_round_trips)
