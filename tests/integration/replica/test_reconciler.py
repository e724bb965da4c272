"""The interval between the reports of a cell."""

import asyncio
from unittest.mock import AsyncMock, Mock

from rollex.ledger.replica.reconciler import run_reconciler
from rollex.protocol.cells import CELL_REPORT_INTERVAL_S, CellReport
from tests.support.volunteers import cancel_task
from tests.support.waiting import wait_until


async def test_round_trip_of_a_report_counts_toward_the_interval():
    async def submit_slowly(_command):
        await asyncio.sleep(1.1 * CELL_REPORT_INTERVAL_S)

    root = Mock(query=AsyncMock(return_value=Mock(ban_count=0)), submit=submit_slowly)
    cell = Mock(submit=AsyncMock(return_value=CellReport(1)), query=AsyncMock(return_value=0))
    task = asyncio.create_task(run_reconciler(root, cell, 1, []))
    await wait_until(lambda: root.query.call_count > 1)
    await cancel_task(task)
    assert root.query.call_args.kwargs == {"wait_s": 0}
