from types import SimpleNamespace
from unittest import mock

import pytest

from rollex.admin import forced_recovery
from rollex.ledger.client.replica_protocol import NodeStatus
from rollex.protocol.errors import RollexError


@pytest.mark.parametrize(
    ("role_history", "expected_role"),
    [
        ([("leader", None), ("leader", None), ("follower", None)], "follower"),
        ([("leader", "recovering"), ("candidate", "recovering")], "candidate"),
        ([("leader", "follower")], "leader"),
    ],
)
async def test_a_survivor_that_has_not_yet_stepped_down_is_no_working_cell(
    tmp_path, monkeypatch, role_history, expected_role
):
    history = [
        [role and NodeStatus(index, role) for index, role in enumerate((*roles, None))]
        for roles in role_history
    ]
    ledger = SimpleNamespace(get_node_statuses=mock.AsyncMock(side_effect=history))
    clients = SimpleNamespace(cells=[SimpleNamespace(ledger=ledger)])
    copy_cell = mock.AsyncMock(return_value=None)
    monkeypatch.setattr(forced_recovery, "_copy_cell", copy_cell)
    with pytest.raises(RollexError, match="no node of cell 0"):
        await forced_recovery.write_survivor_backup(None, clients, tmp_path / "survivor.tar")
    assert copy_cell.call_args.args[-1][0].role == expected_role
