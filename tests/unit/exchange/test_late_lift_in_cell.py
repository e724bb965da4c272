"""A ban that the root forwards cancels a lift that is still on its way to the cell."""

from types import SimpleNamespace

from rollex.protocol import commands
from rollex.protocol.cells import WORKER_IDS_PER_CELL
from rollex.protocol.errors import Reason
from rollex.protocol.queries import ListWorkers
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_late_commands import Client


def test_forwarded_ban_survives_an_earlier_lift_but_not_a_later_one():
    cells = TwoCells()
    cells.import_account("lab", 1)
    old_id = cells.add_volunteer("a", "lab").worker_id
    cells.apply(commands.MoveAccounts(["lab"], 1))
    for _ in range(2):
        cells.reconcile_cell()
    ban = cells.remote.apply(commands.AddBan(WORKER_IDS_PER_CELL, "first"), 0)
    client = Client(
        SimpleNamespace(exchange=cells.remote, identifiers=cells.identifiers, time_ms=0)
    )
    lift = commands.RemoveBan(ban.worker_id, ban.time_ms)
    late_lift = client.create_envelope(lift)

    cells.apply(commands.AddBan(old_id, "second"))
    cells.reconcile_cell()
    assert client.deliver(late_lift)[0] is Reason.SUPERSEDED
    assert cells.remote.query(ListWorkers())[0].is_banned

    client.read_position()
    client.submit(lift)
    assert not cells.remote.query(ListWorkers())[0].is_banned
