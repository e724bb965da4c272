"""`move_accounts` when a second command changes the destination."""

import asyncio

from rollex.admin.moves import move_accounts
from rollex.protocol import commands
from rollex.protocol.cells import CellReport
from tests.support.volunteers import MemoryLedger
from tests.support.waiting import wait_until
from tests.unit.exchange.test_cells import TwoCells


async def test_only_the_command_whose_destination_gets_the_account_succeeds():
    cells, ledger = TwoCells(cell_count=3), MemoryLedger()
    ledger.exchange = cells.exchange
    cells.import_account("lab", 1)
    cells.add_volunteer("a", "lab")
    cells.apply(commands.ReportCell(CellReport(2, series=cells.state.run_series), ["https://2"]))
    moves = []
    for cell_index in (1, 2):
        moves.append(asyncio.create_task(move_accounts(ledger, ["lab"], cell_index)))
        await wait_until(lambda index=cell_index: cells.root.moves == {"lab": index})
    cells.apply(commands.Tick())
    assert await asyncio.gather(*moves) == [["lab"], []]
