"""`ban remove` lifts what it names after the loss of a cell, and no other ban."""

from unittest.mock import Mock

import pytest

from rollex.admin import bans
from rollex.cluster.clients import Clients
from rollex.protocol import commands
from rollex.protocol.errors import UnavailableError
from rollex.protocol.messages import Welcome
from rollex.protocol.queries import ListWorkers
from tests.support.exchange import hash_text
from tests.support.known_issues import mark_known_issue
from tests.unit.exchange.test_abandoned_cells import abandon_cell, attach_key
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_overlapping_bans import create_ledger
from tests.unit.exchange.test_pending_bans import BANNED_ID, create_cells, remove_ban
from tests.unit.exchange.test_reused_numbers import (
    create_moved_machines,
    list_ban_flags,
    reconcile_fully,
)
from tests.unit.exchange.test_survivors import recover_cells


def create_clients(cells):
    remote = Mock(ledger=create_ledger(cells.remote, during_poll=cells.reconcile_cell))
    return Clients(create_ledger(cells.exchange), Mock(), [remote])


def ban_account(cells, name):
    cells.apply(commands.SetAccountBan(name, True))
    cells.remote.apply(commands.SetAccountBan(name, True), 0)
    reconcile_fully(cells)


def is_old_id_banned(cells):
    return cells.exchange.query(ListWorkers())[0].is_banned


@pytest.mark.parametrize("own_ban", [None, "before", "after", "in_flight"])
async def test_lift_of_an_account_ban_readmits_a_moved_machine_after_abandonment(own_ban):
    cells = create_moved_machines(1)
    if own_ban == "before":
        cells.remote.apply(commands.AddBan(BANNED_ID, "test"), 0)
    ban_account(cells, "lab0")
    if own_ban == "after":
        cells.remote.apply(commands.AddBan(BANNED_ID, "test"), 0)
        reconcile_fully(cells)
    elif own_ban == "in_flight":
        cells.apply(commands.AddBan(0, "test"))
    abandon_cell(cells)
    assert is_old_id_banned(cells)
    await bans.lift_account_ban(create_clients(cells), "lab0")
    assert is_old_id_banned(cells) == bool(own_ban)


@pytest.mark.parametrize(
    "is_from_0_7_0",
    [False, pytest.param(True, marks=mark_known_issue("0.7.0 reported no account"))],
)
async def test_lift_of_an_account_ban_readmits_a_machine_that_has_not_enrolled_again(is_from_0_7_0):
    cells = create_cells()
    ban_account(cells, "lab")
    cells.remote.apply(commands.AddBan(BANNED_ID, "test"), 0)
    reconcile_fully(cells)
    if is_from_0_7_0:
        cells.exchange.state.root.remote_cells[1].ban_accounts.clear()
    abandon_cell(cells)
    assert not isinstance(attach_key(cells, "c", "lab"), Welcome)
    await bans.lift_account_ban(create_clients(cells), "lab")
    assert [isinstance(attach_key(cells, name, "lab"), Welcome) for name in "bc"] == [False, True]


async def test_lift_of_an_account_ban_covers_a_machine_that_a_survivor_lacks():
    survivor, cells = TwoCells().remote, create_cells()
    ban_account(cells, "lab")
    cells.remote.apply(commands.AddBan(BANNED_ID, "test"), 0)
    reconcile_fully(cells)
    cells.remote = survivor
    recover_cells(cells)
    cells.apply(commands.EndRun(cells.state.run_id, None))
    cells.apply(commands.SetAccountBan("lab", False))
    assert cells.root.bans_by_returning_key == {hash_text("b"): True, hash_text("c"): False}


@pytest.mark.parametrize("is_banned_again", [False, True])
def test_machine_that_was_readmitted_despite_its_account_stays_so(is_banned_again):
    cells = create_moved_machines(1)
    ban_account(cells, "lab0")
    remove_ban(cells)
    if is_banned_again:
        cells.apply(commands.SetAccountBan("lab0", True))
    abandon_cell(cells)
    assert is_old_id_banned(cells) == is_banned_again


async def test_removal_does_not_overtake_a_forwarded_ban(monkeypatch):
    monkeypatch.setattr(bans, "PROPAGATION_WAIT_S", 0.1)
    cells = create_moved_machines(1)
    cells.remote.apply(commands.AddBan(BANNED_ID, "test"), 0)
    remove_ban(cells)
    cells.apply(commands.AddBan(0, "again"))
    with pytest.raises(UnavailableError, match="has not confirmed a ban from cell 0"):
        await bans.lift_ban(create_clients(cells), 0)
    reconcile_fully(cells)
    assert list_ban_flags(cells) == [True]
    await bans.lift_ban(create_clients(cells), 0)
    reconcile_fully(cells)
    assert list_ban_flags(cells) == [False]
