"""A worker that is banned for several reasons keeps the ban that a lift must not undo."""

from unittest.mock import Mock

import msgspec
import pytest

from rollex.admin.bans import ban_account, ban_worker, lift_account_ban, lift_ban
from rollex.cluster.clients import Clients
from rollex.protocol import commands
from rollex.protocol.commands import Outcome
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import ListBans, ListWorkers
from rollex.protocol.records import BanCause
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants, hash_text
from tests.unit.exchange.test_cells import TwoCells

ALL_AUDITS = VerificationSettings(min_audit_rate=1, max_audit_rate=1, probation_count=0)


def create_ledger(exchange, before_submit=lambda _command: None, during_poll=lambda: None):
    def copy_result(request, result):
        return msgspec.msgpack.decode(msgspec.msgpack.encode(result), type=request.result_type)

    async def submit(command, **_options):
        before_submit(command)
        return copy_result(command, exchange.apply(command, exchange.time_ms))

    async def run_query(query, wait_s=0, **_options):
        for _ in range(3 if wait_s else 0):
            during_poll()
        return copy_result(query, exchange.query(query))

    return Mock(submit=submit, query=run_query)


class Lab(Harness):
    """An account of two machines. Worker 0 has a sample whose audit is pending."""

    def __init__(self):
        super().__init__(verification=ALL_AUDITS)
        self.import_account("lab", 2)
        self.add_volunteer("a", "lab").submit_samples(1)
        self.add_volunteer("b", "lab")
        self.clients = Clients(create_ledger(self.exchange), Mock())

    def list_active_bans(self):
        check_invariants(self.state)
        bans = [ban for ban in self.exchange.query(ListBans()) if not ban.is_lifted]
        workers = self.exchange.query(ListWorkers())
        assert sorted(ban.worker_id for ban in bans) == [
            w.worker_id for w in workers if w.is_banned
        ]
        return bans


@pytest.mark.parametrize("reason", ["poisoner", "account ban: poisoner", "its account is banned"])
@pytest.mark.parametrize("is_account_first", [True, False])
async def test_own_ban_survives_the_lift_of_the_account_ban(reason, is_account_first):
    lab = Lab()
    calls = [ban_account(lab.clients, "lab", "suspect"), ban_worker(lab.clients, 0, reason)]
    for call in calls if is_account_first else reversed(calls):
        await call

    assert [ban.worker_id for ban in await lift_account_ban(lab.clients, "lab")] == [1]

    [ban] = lab.list_active_bans()
    assert ban.worker_id == 0
    assert ban.detail.endswith(reason)


@pytest.mark.parametrize("is_assigned", [True, False])
@pytest.mark.parametrize("is_lifted_first", [True, False])
async def test_audit_that_is_pending_at_an_account_ban_convicts(is_assigned, is_lifted_first):
    lab = Lab()
    audits = lab.take_checks().audits if is_assigned else []
    await ban_account(lab.clients, "lab", "suspect")
    if is_lifted_first:
        await lift_account_ban(lab.clients, "lab")
    [sample] = audits or lab.take_checks().audits

    lab.report_verdicts([sample], True, Outcome.FAIL)
    await lift_account_ban(lab.clients, "lab")

    [ban] = lab.list_active_bans()
    assert (ban.cause, ban.evidence.sample) == (BanCause.GENERATION_MISMATCH, sample)
    assert ban.evidence.route


async def test_failed_audit_bans_after_the_lift_of_an_unrelated_ban():
    lab = Lab()
    audits = lab.take_checks().audits
    await ban_worker(lab.clients, 0, "a mistake")
    await lift_ban(lab.clients, 0)
    lab.report_verdicts(audits, True, Outcome.FAIL)
    assert [ban.cause for ban in lab.list_active_bans()] == [BanCause.GENERATION_MISMATCH]


async def test_verdict_during_the_lift_of_the_account_ban_stands():
    lab = Lab()
    audits = lab.take_checks().audits
    await ban_account(lab.clients, "lab", "suspect")

    def report_failure(command):
        if isinstance(command, commands.RemoveBan):
            lab.report_verdicts(audits, True, Outcome.FAIL)

    await lift_account_ban(Clients(create_ledger(lab.exchange, report_failure), Mock()), "lab")
    assert [ban.worker_id for ban in lab.list_active_bans()] == [0]


async def test_repeated_ban_adds_no_record():
    lab = Lab()
    for _ in range(2):
        await ban_account(lab.clients, "lab", "suspect")
        await ban_worker(lab.clients, 0, "poisoner")
    assert len(lab.exchange.query(ListBans())) == 3


async def test_lift_of_the_account_ban_covers_an_enrollment_that_the_ban_overtook():
    cells = TwoCells()
    cells.import_account("lab", 2)
    for name, account in [("a", "open"), ("b", "lab")]:
        cells.enroll_key(name, account)
    cells.reconcile_cell()
    cells.enroll_key("c", "lab")
    cells.remote.apply(commands.SetAccountBan("lab", True), 0)
    cells.reconcile_cell()
    assert cells.remote.query(ListWorkers())[1].is_banned

    remote = Mock(ledger=create_ledger(cells.remote, during_poll=cells.reconcile_cell))
    await lift_account_ban(Clients(create_ledger(cells.exchange), Mock(), [remote]), "lab")
    assert not any(worker.is_banned for worker in cells.remote.query(ListWorkers()))
    assert cells.root.remote_cells[1].list_active_ban_keys() == []


async def test_account_that_has_only_an_invite_can_be_banned():
    lab = Lab()
    lab.apply(commands.CreateInvite(hash_text("mallory"), "", "mallory"))
    assert await ban_account(lab.clients, "mallory", "again, after a restore") == []
    with pytest.raises(RefusedError, match="has banned account"):
        lab.add_volunteer(account="mallory")
    with pytest.raises(RefusedError, match="there is no account"):
        await ban_account(lab.clients, "malory", "a typing error")
