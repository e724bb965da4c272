"""A pending audit is not lost to an event that ends it, and a held volunteer check times out."""

import pytest
from msgspec.structs import replace

from rollex.exchange.backups import begin_restored_run, reduce_to_backup
from rollex.exchange.cell.verification.audits import start_audit
from rollex.exchange.cell.verification.state import AuditKind
from rollex.protocol import commands
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import GetCellUpdate, ListUndecidedChecks
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants
from tests.unit.exchange.test_cells import TwoCells
from tests.unit.exchange.test_lost_cell_data import CellsWithRemoteWorker
from tests.unit.exchange.test_verification import CHECKERS_ONLY, get_ids, start_volunteer_check


def withhold_sample(harness, account="open"):
    """Return a volunteer whose only sample has a pending audit."""
    volunteer = harness.add_volunteer(account=account)
    [lease] = volunteer.submit_samples(1)
    harness.rescore_all()
    harness.seal_samples(harness.claim_samples()[0], [lease.sample_id])
    assert list(harness.verification.audits) == [lease.sample_id]
    return volunteer


@pytest.mark.parametrize("is_assigned", [False, True])
@pytest.mark.parametrize("outcome", [commands.Outcome.PASS, commands.Outcome.FAIL])
def test_restored_run_decides_an_audit_that_was_pending_at_the_backup(outcome, is_assigned):
    harness = Harness(verification=VerificationSettings(0, 0))
    harness.import_account("veteran", 1, 10**9)
    worker = harness.state.workers[withhold_sample(harness, "veteran").worker_id]
    trust = replace(worker.trust)
    harness.take_checks(audit_count=int(is_assigned))
    reduce_to_backup(harness.exchange.state)
    begin_restored_run(harness.exchange.state, b"restored run", epoch=1000)
    check_invariants(harness.state)
    harness.state.blobs.incarnations.update(dict.fromkeys(range(3), 1))
    harness.epoch = harness.open_session().epoch
    harness.publish(20)
    harness.advance_time(6)

    [sample] = harness.take_checks().audits
    assert sample.payload_digest in harness.state.blobs.pinned
    harness.report_verdicts([sample], True, outcome)
    if outcome is commands.Outcome.PASS:
        assert worker.trust == trust
    else:
        [ban] = harness.state.bans
        assert ban.evidence.route and ban.evidence.earlier_run_id == bytes(16)


def test_backup_during_a_drain_acknowledges_samples():
    harness = Harness()
    harness.apply(commands.DrainChecks())
    reduce_to_backup(harness.exchange.state)
    assert harness.add_volunteer().submit_samples(1)


@pytest.mark.parametrize("is_backup", [False, True])
@pytest.mark.parametrize(("reputation", "expected_reputation"), [(228, 0), (1000, 772)])
def test_drawn_audit_that_never_runs_costs_the_credit_at_stake(
    is_backup, reputation, expected_reputation
):
    harness = Harness(verification=VerificationSettings(0.05, 0.05), max_batch_samples=1000)
    harness.import_account("veteran", 1, reputation)
    harness.add_volunteer(account="veteran").submit_samples(144)
    assert len(harness.verification.audits) > 1
    honest_count = min(harness.verification.audits) - 1
    if is_backup:
        reduce_to_backup(harness.exchange.state, deleted_digests={*harness.state.blobs.pinned})
    else:
        harness.apply(commands.EndRun(bytes(16), None))
    trust = harness.state.workers[0].trust
    assert trust.reputation + trust.sample_count == expected_reputation + honest_count


@pytest.mark.parametrize("is_suspected", [False, True])
def test_check_of_a_cell_that_misses_the_end_of_its_run_ends_undecided(is_suspected):
    cells = CellsWithRemoteWorker()
    remote = cells.remote_harness
    cells.volunteer.submit_samples(1)
    [sample] = remote.take_checks(peers=["other"]).rescores
    if is_suspected:
        remote.report_verdicts([sample], False, commands.Outcome.FAIL)
    else:
        start_audit(remote.state, remote.state.samples[sample.sample_id], AuditKind.FLOOR)
    cells.apply(commands.EndRun(bytes(16), None))
    cells.reconcile_cell()
    [record] = cells.remote.query(ListUndecidedChecks(worker_id=sample.worker_id))
    assert (record.count, record.suspected_count) == (1, is_suspected)
    assert remote.state.workers[sample.worker_id].probation_remaining == 1


def test_move_waits_for_the_audit_of_an_expired_sample():
    cells = TwoCells()
    cells.advance_time(5)
    cells.import_account("lab", 1)
    withhold_sample(cells, "lab")
    cells.publish(cells.settings.context_lag_limit + 1)
    cells.reconcile_cell()
    assert cells.state.state_counts[SampleState.EXPIRED] == 1

    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.reconcile_cell()
    assert cells.state.moved_worker_count == 0
    cells.report_verdicts(cells.take_checks().audits, True)
    cells.reconcile_cell()
    assert cells.state.moved_worker_count == 1


def test_move_waits_for_a_rescore_that_may_still_vote_for_a_ban():
    cells = TwoCells()
    cells.advance_time(5)
    cells.import_account("lab", 1)
    cells.add_volunteer(account="lab").submit_samples(1)
    rescores = cells.take_checks(peers=["other"]).rescores
    cells.publish(cells.settings.context_lag_limit + 1)
    cells.reconcile_cell()
    assert cells.state.state_counts[SampleState.EXPIRED] == 1

    cells.apply(commands.MoveAccounts(["lab"], 1))
    cells.reconcile_cell()
    assert cells.state.moved_worker_count == 0
    cells.report_verdicts(rescores, False)
    cells.reconcile_cell()
    assert cells.state.moved_worker_count == 1


@pytest.mark.parametrize("is_outage", [False, True])
def test_audit_outlives_an_outage_of_its_cell_and_keeps_the_trust(is_outage):
    cells = TwoCells()
    root_exchange = cells.exchange
    cells.import_account("lab", 1)
    assert cells.enroll_key("first") == 0
    assert cells.enroll_key("machine", "lab") == 1
    cells.reconcile_cell()
    cells.exchange = cells.remote
    for node_index in range(3):
        cells.apply(commands.RegisterStore(node_index, 1))
    [lease] = cells.add_volunteer("machine", "lab").submit_samples(1)
    cells.rescore_all()
    request = cells.create_seal_request(cells.claim_samples()[0])
    request.withheld_sample_ids.append(lease.sample_id)
    cells.apply(commands.PrepareBatch(request))
    assert cells.verification.audits

    cells.exchange = root_exchange
    for _ in range(1 if is_outage else 20):
        cells.publish(20 if is_outage else 1)
        cells.remote.apply(commands.FollowRoot(root_exchange.query(GetCellUpdate(1))), 0)
    [worker] = cells.remote.state.cell.workers.values()
    assert cells.remote.state.cell.verification.audits
    assert (worker.trust.reputation, worker.probation_remaining) == (1000, 0)


def test_volunteer_check_that_is_held_stops_blocking_without_a_new_version():
    harness = Harness(verification=CHECKERS_ONLY)
    original, _, check = start_volunteer_check(harness)
    harness.advance_time(4)
    assert harness.get_sample_state(check) is SampleState.LEASED
    harness.advance_time(2)
    assert harness.get_sample_state(check) is SampleState.ABANDONED
    assert get_ids(harness.consume()) == [original.sample_id]
    check_invariants(harness.state)


def test_move_does_not_wait_for_unfinished_leases_to_age_out():
    cells = TwoCells()
    cells.advance_time(5)
    cells.import_account("lab", 1)
    volunteer = cells.add_volunteer(account="lab")
    cells.publish()
    cells.reconcile_cell()
    _, committed, _ = volunteer.request_grant(3).leases
    volunteer.commit(committed)
    volunteer.attach([committed.sample_id])
    volunteer.take_lease()
    cells.apply(commands.MoveAccounts(["lab"], 1))
    # Its task is open, so it is no duplicate.
    with pytest.raises(RefusedError, match="stale: the lease of sample 2 has ended"):
        volunteer.reveal(committed)
    cells.reconcile_cell()
    assert cells.state.moved_worker_count == 1


def test_ban_has_its_accounts_samples_audited_also_without_probation():
    harness = Harness(verification=VerificationSettings(0, 0.05, probation_count=0))
    harness.import_account("lab", 2)
    banned, other = (harness.add_volunteer(account="lab") for _ in range(2))
    leases = other.submit_samples(3)
    harness.rescore_all()
    harness.advance_time(3)
    harness.apply(commands.AddBan(banned.worker_id, "forgery"))
    assert [*harness.verification.audits] == [lease.sample_id for lease in leases]
    assert not harness.consume()


@pytest.mark.parametrize("outcome", [commands.Outcome.PASS, commands.Outcome.FAIL])
def test_samples_acknowledged_after_a_withheld_one_wait_for_its_audit(outcome):
    harness = Harness()
    volunteer = harness.add_volunteer()
    later, withheld, earlier = volunteer.request_grant(3).leases
    for lease in (earlier, withheld, later):
        volunteer.submit(lease)
    [other] = harness.add_volunteer().submit_samples(1)
    harness.verify_all()
    batch = harness.seal_samples(harness.claim_samples()[0], [withheld.sample_id])
    assert set(get_ids(batch.samples)) == {earlier.sample_id, other.sample_id}
    check_invariants(harness.state)

    harness.report_verdicts(harness.take_checks().audits, True, outcome)
    expected_ids = {withheld.sample_id, later.sample_id} if outcome == "pass" else set()
    assert set(get_ids(harness.consume())) == expected_ids


def test_samples_acknowledged_after_a_contested_one_wait_for_its_audit():
    harness = Harness(group_size=2)
    [withheld] = harness.add_volunteer().submit_samples(1)
    contested, *_ = harness.add_volunteer().submit_samples(3)
    assert withheld.task_id // 2 == contested.task_id // 2
    harness.verify_all()
    sample_ids, _ = harness.claim_samples()
    options = {"contested_sample_ids": [contested.sample_id], "allow_partial": True}
    batch = harness.seal_samples(sample_ids, [withheld.sample_id], **options)
    assert len(sample_ids) == 4 and not batch.samples
    check_invariants(harness.state)
