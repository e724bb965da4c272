import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

from rollex.learner.cell_link import CALL_TIMEOUT_S, CellLink
from rollex.protocol.batches import SampleCounts


async def test_pause_of_the_learner_does_not_time_out_a_call():
    async def answer_after_pause(_query):
        asyncio.get_running_loop().call_soon(time.sleep, CALL_TIMEOUT_S + 0.1)
        for _ in range(20):
            await asyncio.sleep(0)
        return SampleCounts(ready_count=3)

    clients = SimpleNamespace(ledger=SimpleNamespace(query=answer_after_pause), blobs=None)
    link = CellLink(0, clients, None, 1, AsyncMock(return_value=[0]), AsyncMock())
    try:
        assert await link.count_ready_samples() == 3
    finally:
        link.close()
