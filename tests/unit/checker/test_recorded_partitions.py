"""The links that the injector records for the check of P5a."""

from unittest.mock import AsyncMock, Mock

from rollex.bench.faults.injector import LEDGER_NODES, FaultKind, Injector


async def test_recorded_links_are_those_that_were_cut_although_the_leader_changes():
    records = []
    injector = Injector(Mock(), {}, Mock(), records)
    injector.perform_actions = AsyncMock()
    # The target, the leader before the partition, and the leader after it.
    injector.find_nodes = AsyncMock(side_effect=[[node] for node in LEDGER_NODES])
    injector._hold_learner = Mock(return_value=AsyncMock(**{"__aexit__.return_value": False}))
    async with injector.apply_fault(Mock(kind=FaultKind.PARTITION, peers="ledger:leader")):
        pass
    assert [record.cut_node_pairs for record in records] == [[(0, 1)]]
