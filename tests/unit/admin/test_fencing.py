"""An admin command fences each other cell once, before its first conditional command."""

import asyncio
from unittest.mock import AsyncMock, Mock

from rollex.admin import fencing
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.commands import AddBan, FenceCommands


async def test_bans_of_many_workers_follow_one_fence_in_each_other_cell(monkeypatch):
    command_types = []

    async def record_command(command, **_options):
        await asyncio.sleep(0)
        command_types.append(type(command))

    submit = AsyncMock(side_effect=record_command)
    monkeypatch.setattr(LedgerClient, "__init__", Mock(return_value=None))
    monkeypatch.setattr(LedgerClient, "submit", submit)
    monkeypatch.setattr(fencing, "load_security", Mock())
    monkeypatch.setattr(fencing, "create_ledger_client", lambda _config: AsyncMock(submit=submit))
    ledger = fencing._FencingLedgerClient(Mock(), 0, {0, 1, 2})
    for worker_id in range(3):
        await ledger.submit(AddBan(worker_id, "abuse"))
    assert command_types == [FenceCommands] * 2 + [AddBan] * 3
