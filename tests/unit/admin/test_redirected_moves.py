"""`move_accounts` when a second command changes the destination, or cell 0 has an outage."""

import asyncio

import pytest

from rollex.admin.moves import move_accounts
from rollex.protocol import commands
from rollex.protocol.cells import CellReport
from rollex.protocol.errors import UnavailableError
from rollex.protocol.queries import ListMoves, ListWorkers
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


@pytest.mark.parametrize("query_type", [ListMoves, ListWorkers])
async def test_command_outlasts_an_outage_of_cell_0(monkeypatch, query_type):
    cells, ledger = TwoCells(), MemoryLedger()
    ledger.exchange, run_query = cells.exchange, ledger.query
    cells.import_account("lab", 1)
    cells.add_volunteer("a", "lab")
    errors = [UnavailableError("no quorum")] * 2

    async def query_after_outage(query, **options):
        cells.apply(commands.Tick())
        if errors and isinstance(query, query_type):
            raise errors.pop()
        return await run_query(query, **options)

    monkeypatch.setattr(ledger, "query", query_after_outage)
    assert await move_accounts(ledger, ["lab"], 1) == []
    assert errors == []
