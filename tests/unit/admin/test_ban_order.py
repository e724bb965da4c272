"""Bans are listed in order of age, although each cell's ledger time has an origin of its own."""

from unittest.mock import AsyncMock, Mock

import pytest

from rollex.admin.listing import list_bans
from rollex.dashboard.bans import BanIndex
from rollex.protocol.commands import AddBan
from rollex.protocol.queries import GetPosition, GetStatus
from tests.support.exchange import Harness

ACCOUNTS = ["first", "second", "third"]


def create_cell(harness):
    async def run_query(query, **_options):
        return Mock(run_id=b"") if isinstance(query, GetPosition) else harness.exchange.query(query)

    return Mock(ledger=Mock(query=run_query))


@pytest.fixture
def cells():
    harnesses = [Harness(), Harness()]
    harnesses[0].advance_time(36_000)
    for index, account in enumerate(ACCOUNTS):
        harness = harnesses[index % 2]
        harness.import_account(account, 1)
        harness.apply(AddBan(harness.add_volunteer(account=account).worker_id, "test"))
        for harness in harnesses:
            harness.advance_time(3600)
    return [create_cell(harness) for harness in harnesses]


async def test_ban_list_has_the_oldest_first(cells, monkeypatch):
    monkeypatch.setattr("rollex.admin.cells.list_cell_indexes", AsyncMock(return_value=[0, 1]))
    monkeypatch.setattr("rollex.admin.cells._check_cell_data", AsyncMock())
    assert [ban.account for ban in await list_bans(Mock(cells=cells))] == ACCOUNTS


async def test_dashboard_has_the_newest_first(cells):
    statuses = {index: await cell.ledger.query(GetStatus()) for index, cell in enumerate(cells)}
    bans, _ = await BanIndex(cells).read_bans(statuses, 0, 10)
    assert [ban.account for ban in bans] == ACCOUNTS[::-1]
