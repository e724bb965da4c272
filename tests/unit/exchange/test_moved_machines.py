"""What queries and admin commands say about a machine that has an ID in each of two cells."""

from unittest.mock import Mock

import pytest

from rollex.admin.bans import fetch_ban_report, find_evidence_ban, list_current_run_bans
from rollex.admin.listing import list_machine_records, list_workers
from rollex.admin.samples import SampleReporter
from rollex.cluster.clients import Clients
from rollex.dashboard.leaderboard import build_leaderboard
from rollex.ledger.client.cells import CellClients
from rollex.protocol import commands
from rollex.protocol.cells import SAMPLE_IDS_PER_CELL, WORKER_IDS_PER_CELL
from rollex.protocol.commands import Outcome
from rollex.protocol.errors import RollexError
from rollex.protocol.queries import GetRun, ListAccounts, ListBanChanges
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_overlapping_bans import create_ledger

OLD_ID, NEW_ID = 0, WORKER_IDS_PER_CELL


class MovedMachine(TwoCells):
    """Two of its samples go into version 3. It then moves, and the run reaches version 6."""

    def __init__(self):
        super().__init__()
        self.publish(2)
        self.add_credited_accounts(lab=2)
        self.apply(commands.MoveAccounts(["lab"], 1))
        self.reconcile_cell()
        self.publish(4)
        self.reconcile_cell()
        remote = CellClients(create_ledger(self.remote), Mock())
        self.clients = Clients(create_ledger(self.exchange), Mock(), [remote])

    def ban_worker(self, worker_id):
        exchange = self.exchange if worker_id == OLD_ID else self.remote
        exchange.apply(commands.AddBan(worker_id, "test"), self.time_ms)


@pytest.mark.parametrize("is_reconciled", [True, False])
@pytest.mark.parametrize("banned_id", [OLD_ID, NEW_ID])
@pytest.mark.parametrize("reported_id", [OLD_ID, NEW_ID])
async def test_report_and_flags_cover_both_ids(banned_id, reported_id, is_reconciled):
    cells = MovedMachine()
    cells.ban_worker(banned_id)
    if is_reconciled:
        cells.reconcile_cell()

    ban, impact, _ = await fetch_ban_report(cells.clients, reported_id, step_count=1000)
    assert (ban.consumed_count, impact.consumed_counts) == (2, {3: 2})
    assert impact.find_last_clean_version([2, 3, 6]) == 2
    _, impact, _ = await fetch_ban_report(cells.clients, reported_id, step_count=1)
    assert (impact.earlier_consumed_count, impact.find_last_clean_version([2, 3, 6])) == (2, None)

    records = await list_machine_records(cells.clients, reported_id)
    assert records == await list_workers(cells.clients, None)
    fields = [(each.worker_id, each.is_banned, each.moved_to_cell) for each in records]
    assert fields == [(OLD_ID, True, 1), (NEW_ID, True, None)]


async def test_forwarded_verdict_has_its_evidence_under_both_ids():
    cells = MovedMachine()
    cells.report_verdicts([cells.state.samples[1]], True, Outcome.FAIL)
    cells.reconcile_cell()
    for worker_id in (OLD_ID, NEW_ID):
        _, bans = await list_current_run_bans(cells.clients, worker_id)
        assert find_evidence_ban(bans, worker_id).evidence.sample.sample_id == 1
        ban, _, _ = await fetch_ban_report(cells.clients, worker_id, step_count=1000)
        assert (ban.worker_id, ban.is_lifted, ban.evidence.sample.sample_id) == (NEW_ID, False, 1)


def test_gateways_of_cell_0_learn_to_refuse_the_id_from_before_a_move():
    cells = TwoCells()
    cells.add_credited_accounts(lab=2, other=2)
    query = ListBanChanges()
    assert not cells.exchange.is_ready(query)
    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.reconcile_cell()
    assert cells.exchange.is_ready(query)
    changes = cells.exchange.query(query)
    assert changes.is_banned == {OLD_ID: True}

    query = ListBanChanges(changes.ban_count, changes.unban_count, changes.moved_count)
    assert not cells.exchange.is_ready(query)
    cells.apply(commands.AddBan(OLD_ID, "test"))
    assert cells.exchange.query(query).is_banned == {OLD_ID: True}


@pytest.mark.parametrize("has_chosen_name", [True, False])
def test_move_keeps_a_host_name_private(has_chosen_name):
    cells = TwoCells()
    cells.add_volunteer("laptop")
    # 0.4.0 enrolled accounts with False.
    cells.state.accounts["laptop#0"].has_chosen_name = has_chosen_name
    cells.apply(commands.MoveAccounts(["laptop#0"], 1))
    for _ in range(2):
        cells.reconcile_cell()
    accounts = [exchange.query(ListAccounts()) for exchange in (cells.exchange, cells.remote)]
    assert [account.name for account in accounts[1]] == ["laptop#0"]
    assert build_leaderboard(accounts).find_page("laptop", 0)[1] == has_chosen_name


async def test_sample_of_a_cell_that_is_still_in_an_ended_run_is_refused():
    cells = MovedMachine()
    view = cells.exchange.query(GetRun())
    next_view = Mock(manifest=Mock(run_id=b"next run"), run=view.run)
    reporter = SampleReporter(cells.clients, next_view, Mock(), None)
    with pytest.raises(RollexError, match="cell 1: it has another run"):
        await reporter.report_sample(SAMPLE_IDS_PER_CELL + 1)
