"""With cells, a commit that arrives after a ban does not consume the banned worker's samples."""

import time

import pytest
from msgspec.msgpack import encode

from rollex.consensus.log import Entry
from rollex.learner.client import LearnerClient
from rollex.ledger.client.cells import CellClients
from rollex.ledger.replica.applier import Applier, Job
from rollex.protocol import commands, queries
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.commands import Outcome
from rollex.protocol.envelopes import Envelope
from rollex.protocol.errors import RefusedError
from tests.support.cluster import build_trainer_state
from tests.support.exchange import HOST
from tests.support.learners import create_learner_harness
from tests.support.volunteers import MemoryLedger
from tests.unit.exchange.test_two_phase_seal import CELL_INDEX, TwoLogs


async def test_seal_whose_commit_follows_a_ban_is_empty(monkeypatch):
    harness = await create_learner_harness()
    [lease] = harness.lease_tasks(1)
    harness.deliver_samples([lease])
    remote = CellClients(MemoryLedger(), harness.stores)
    learner = LearnerClient(harness.settings, harness.ledger, harness.stores, None, [remote])
    await learner.open_session(None)
    claim, submit = await learner.claim_samples(1), harness.ledger.submit
    assert len(claim.samples) == 1

    async def submit_after_ban(command, **options):
        if isinstance(command, commands.CommitBatch):
            harness.apply(commands.AddBan(harness.volunteer.worker_id, "test"))
        return await submit(command, **options)

    monkeypatch.setattr(harness.ledger, "submit", submit_after_ban)
    assert (await learner.seal_batch(claim)).samples == []
    await learner.publish_version(build_trainer_state(1))
    assert harness.get_sample_state(lease).name == "EXCLUDED"
    await learner.close()


async def test_seal_whose_commit_follows_a_suspicion_is_empty(monkeypatch):
    harness = await create_learner_harness()
    earlier, suspected = harness.lease_tasks(2)
    harness.deliver_samples([earlier])
    harness.volunteer.commit(suspected, weights_hash=harness.state.weights_hashes[0])
    harness.volunteer.reveal(suspected)
    remote = CellClients(MemoryLedger(), harness.stores)
    learner = LearnerClient(harness.settings, harness.ledger, harness.stores, None, [remote])
    await learner.open_session(None)
    claim, submit = await learner.claim_samples(1), harness.ledger.submit
    assert len(claim.samples) == 1

    async def submit_after_suspicion(command, **options):
        if isinstance(command, commands.CommitBatch) and not harness.verification.suspicions:
            rescores = harness.take_checks(peers=["other"]).rescores
            harness.report_verdicts(rescores, False, Outcome.FAIL)
        return await submit(command, **options)

    monkeypatch.setattr(harness.ledger, "submit", submit_after_suspicion)
    assert (await learner.seal_batch(claim)).samples == []
    await learner.close()


def commit_part(logs):
    batch = CommittedBatch(logs.request.batch_id, (CELL_INDEX,), 2)
    prefixes = {CELL_INDEX: logs.contents.key_prefixes}
    return logs.host.apply(commands.CommitBatch(batch, {}, prefixes))


def reconcile_cell(logs):
    logs.host.apply(commands.ReportCell(logs.cell.apply(commands.FollowRoot(logs.get_view())), []))


@pytest.mark.parametrize("event", [None, "reported ban", "no report"])
def test_root_commits_a_remote_part_only_if_it_knows_of_no_ban_since(event):
    logs = TwoLogs()
    if event == "reported ban":
        logs.cell.apply(commands.AddBan(logs.workers[0].worker_id, "test"))
    reconcile_cell(logs)
    if event == "no report":
        logs.host.advance_time(5)
    if event is None:
        assert commit_part(logs) == 0
    else:
        detail = "cell 1 is down" if event == "no report" else "was banned"
        with pytest.raises(RefusedError, match=detail):
            commit_part(logs)


@pytest.mark.parametrize("reconciliation_count", range(3))
def test_no_reply_shows_a_ban_while_the_root_can_commit_the_workers_sample(reconciliation_count):
    logs = TwoLogs()
    reconcile_cell(logs)
    applier = Applier(None, time.monotonic)
    applier.exchange = logs.cell.exchange
    ban = Envelope(commands.AddBan(logs.workers[0].worker_id, "test"))
    reads = [queries.ListBans(), queries.ListWorkers(), queries.ListBanChanges()]
    job = Job(entries=[Entry(1, 0, encode(ban))], needs_results=True, queries=[*map(encode, reads)])

    def count_replies():
        return sum(result is not None for result in applier.run_job(job).results)

    assert count_replies() == 0
    for _ in range(reconciliation_count):
        reconcile_cell(logs)
    # The first round tells the root of the ban, and the second tells the cell that it has.
    assert count_replies() == (4 if reconciliation_count == 2 else 0)
    if reconciliation_count:
        with pytest.raises(RefusedError, match="was banned"):
            commit_part(logs)
    else:
        commit_part(logs)
        reconcile_cell(logs)
        logs.follow_root()
        assert (count_replies(), logs.cell.state.bans[0].consumed_count) == (4, 1)


@pytest.mark.parametrize("reconciliation_count", range(3))
def test_no_commit_has_a_workers_sample_after_the_report_of_its_suspicion(reconciliation_count):
    logs = TwoLogs()
    reconcile_cell(logs)
    logs.workers[0].submit_samples(1)
    [sample] = logs.cell.take_checks(peers=["other"]).rescores
    verdict = commands.Verdict(sample.sample_id, False, Outcome.FAIL, evidence=sample)
    logs.cell.apply(report := commands.ReportVerdicts(HOST, 1, [verdict]))
    for _ in range(reconciliation_count):
        reconcile_cell(logs)
    assert logs.cell.exchange.is_reply_withheld(report) == (reconciliation_count < 2)
    if reconciliation_count:
        with pytest.raises(RefusedError, match="suspected"):
            commit_part(logs)
        logs.host.apply(commands.CommitBatch(CommittedBatch(logs.request.batch_id, (), 0)))
        logs.follow_root()
        request = logs.cell.create_seal_request(logs.request.sample_ids)
        sample_ids = logs.cell.apply(commands.PrepareBatch(request)).sample_ids
        assert sample_ids == [logs.leases[1].sample_id]
    else:
        commit_part(logs)
        reconcile_cell(logs)
        assert logs.follow_root() == ["CONSUMED"] * 2
    assert not logs.cell.exchange.is_reply_withheld(report)
