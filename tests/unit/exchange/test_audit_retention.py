"""An audit that is running, or that no verifier could take, outlives its versions."""

import itertools

import pytest

from rollex.exchange.root.artifacts import find_route
from rollex.protocol import commands
from rollex.protocol.commands import Outcome
from rollex.protocol.records import Trust
from rollex.protocol.settings import RetentionSettings, VerificationSettings
from tests.support.exchange import Harness, check_invariants, create_artifact
from tests.support.known_issues import mark_known_issue
from tests.unit.exchange.test_cells import TwoCells


@pytest.fixture
def harness():
    harness = Harness(verification=VerificationSettings(1, 1))
    harness.import_account("veteran", 1, 1000)
    harness.add_volunteer(account="veteran").submit_samples(1)
    harness.rescore_all()
    return harness


def publish_snapshots(harness, count):
    """Each version gets a snapshot, so that no route needs those of earlier versions."""
    for _ in range(count):
        harness.publish()
        snapshot = create_artifact(harness.root.version, None)
        harness.apply(commands.AddSnapshot(harness.epoch, snapshot))


def test_verdict_after_its_versions_have_expired_has_evidence(harness):
    audits = harness.take_checks().audits
    publish_snapshots(harness, 20)
    harness.advance_time()
    harness.report_verdicts(audits, True, Outcome.FAIL)
    evidence = harness.state.bans[0].evidence
    assert evidence.weights_hash
    assert [artifact.version for artifact in evidence.route] == [0]
    assert evidence.sample.payload_digest in harness.state.blobs.permanent


def test_verdict_after_the_retention_period_has_evidence(harness):
    audits = harness.take_checks().audits
    harness.advance_time_while_online(3600)
    harness.publish(20)
    harness.report_verdicts(audits, True, Outcome.FAIL)
    assert harness.state.bans[0].evidence.weights_hash


def test_hung_audit_holds_no_sample_after_the_retention_period(harness):
    harness.take_checks()
    harness.advance_time_while_online(3600)
    harness.publish(20)
    harness.add_volunteer(harness.state.workers[0].name, "veteran").submit_samples(1)
    harness.verify_all()
    harness.publish()
    assert harness.verification.audits and len(harness.consume()) == 1
    assert harness.state.workers[0].trust.sample_count == 1
    check_invariants(harness.state)


def test_outage_of_all_verifiers_keeps_the_audit_and_the_trust(harness):
    harness.advance_time(10)
    publish_snapshots(harness, 20)
    harness.take_checks(0, 0)
    harness.publish()
    checks = harness.take_checks()
    assert checks.audits and 0 in checks.weights_hashes and find_route(harness.root, 0)
    harness.report_verdicts(checks.audits, True)
    assert harness.state.workers[0].trust.reputation == 1000
    harness.publish()
    assert not find_route(harness.root, 0)
    harness.advance_time()
    check_invariants(harness.state)


def test_audit_waits_for_the_first_verifier_of_a_run():
    harness = Harness(verification=VerificationSettings(1, 1))
    harness.import_account("veteran", 1, 1000)
    harness.add_volunteer(account="veteran").submit_samples(1)
    publish_snapshots(harness, 20)
    harness.take_checks(0, 0)
    harness.publish()
    assert harness.take_checks().audits and find_route(harness.root, 0)
    assert harness.state.workers[0].trust.reputation == 1000


def test_exits_on_failed_controls_cost_no_trust_and_are_remembered_until_a_pass(harness):
    for verifier_id in range(2, 22):
        assert harness.take_checks(verifier_id=verifier_id).has_failed_controls == (verifier_id > 2)
        harness.apply(commands.ReportVerdicts(verifier_id, [], has_failed_controls=True))
        harness.advance_time(10)
        harness.publish()
    assert harness.state.workers[0].trust.reputation == 1000
    harness.report_verdicts(harness.take_checks().audits, True)
    assert not harness.take_checks().has_failed_controls


def test_audit_that_is_queued_behind_a_stalled_verifier_keeps_the_trust(harness):
    harness.add_volunteer(harness.state.workers[0].name, "veteran").submit_samples(1)
    harness.take_checks(audit_count=1)
    harness.advance_time_while_online(10)
    harness.publish(20)
    assert len(harness.verification.audits) == 2
    assert harness.state.workers[0].trust.reputation == 1000


def test_audit_at_which_every_verifier_exits_expires(harness):
    for verifier_id in range(2, 22):
        harness.take_checks(verifier_id=verifier_id)
        harness.advance_time(10)
        harness.publish()
    assert not harness.verification.audits
    assert harness.state.workers[0].trust == Trust()


def test_root_keeps_the_weights_of_an_audit_in_another_cell():
    cells = TwoCells()
    root_exchange = cells.exchange
    cells.import_account("lab", 1)
    assert [cells.enroll_key("first"), cells.enroll_key("machine", "lab")] == [0, 1]
    cells.reconcile_cell()
    cells.exchange = cells.remote
    for node_index in range(3):
        cells.apply(commands.RegisterStore(node_index, 1))
    [lease] = cells.add_volunteer("machine", "lab").submit_samples(1)
    verdict = commands.Verdict(lease.sample_id, False, Outcome.PASS)
    cells.apply(commands.ReportVerdicts(1, [verdict]))
    sample_ids = cells.claim_samples()[0]
    request = cells.create_seal_request(sample_ids, withheld_sample_ids=sample_ids)
    cells.apply(commands.PrepareBatch(request))
    assert cells.take_checks().audits

    cells.exchange = root_exchange
    for _ in range(20):
        publish_snapshots(cells, 1)
        cells.reconcile_cell()
    assert find_route(cells.root, 0)


@pytest.mark.parametrize("stalled_count", [0, 1, 2])
@pytest.mark.parametrize("are_weights_deleted", [False, True])
def test_stalled_downloads_of_all_verifiers_are_an_outage(are_weights_deleted, stalled_count):
    def poll_for_audits():
        for verifier_id in (1, 2):
            is_stalled = verifier_id <= stalled_count
            harness.apply(commands.TakeChecks(verifier_id, next(sequences), 1, 0, 1, is_stalled))

    retention, sequences = RetentionSettings(disk_limit_mb=1000), itertools.count()
    harness = Harness(verification=VerificationSettings(1, 1), retention=retention)
    harness.import_account("veteran", 1, 1000)
    [lease] = harness.add_volunteer(account="veteran").submit_samples(1)
    for _ in range(1 if are_weights_deleted else 200):
        poll_for_audits()
        harness.advance_time(4)
    for _ in range(20):
        poll_for_audits()
        harness.publish()
    error = commands.Verdict(lease.sample_id, True, Outcome.ERROR, has_no_weights=True)
    for verifier_id in [1, 2] * 3 * are_weights_deleted:
        poll_for_audits()
        harness.apply(commands.ReportVerdicts(verifier_id, [error]))
    assert bool(harness.verification.audits) != are_weights_deleted
    assert (harness.state.workers[0].trust.reputation > 0) == (stalled_count == 2)


@mark_known_issue("a queued audit is retained only while no verifier is responsive")
def test_audit_that_no_verifier_has_taken_keeps_the_trust(harness):
    harness.verify_all()
    harness.add_volunteer(harness.state.workers[0].name, "veteran").submit_samples(1)
    harness.rescore_all()
    harness.publish(20)
    assert harness.state.workers[0].trust.reputation == 1000
