"""An audit outlives its versions, with its weights, until its deadline."""

import pytest

from rollex.exchange.root.artifacts import find_route
from rollex.protocol import commands
from rollex.protocol.commands import Outcome
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants, create_artifact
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


@pytest.mark.parametrize(("elapsed_s", "version_count"), [(3599, 20), (36_000, 8)])
def test_audit_ends_only_once_both_its_deadline_and_its_versions_have_passed(
    harness, elapsed_s, version_count
):
    harness.take_checks()
    harness.advance_time(elapsed_s)
    harness.publish(version_count)
    assert harness.verification.audits
    harness.advance_time(1)
    harness.publish()
    assert not harness.verification.audits
    harness.add_volunteer(harness.state.workers[0].name, "veteran").submit_samples(1)
    harness.verify_all()
    assert len(harness.consume()) == 1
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


def test_audit_that_is_queued_behind_a_stalled_verifier_keeps_the_trust(harness):
    harness.add_volunteer(harness.state.workers[0].name, "veteran").submit_samples(1)
    harness.take_checks(audit_count=1)
    harness.advance_time_while_online(10)
    harness.publish(20)
    assert len(harness.verification.audits) == 2
    assert harness.state.workers[0].trust.reputation == 1000


def test_root_keeps_the_weights_of_an_audit_in_another_cell():
    cells = TwoCells()
    root_exchange = cells.exchange
    cells.import_account("lab", 1)
    assert [cells.enroll_key("first"), cells.enroll_key("machine", "lab")] == [0, 1]
    cells.reconcile_cell()
    cells.exchange = cells.remote
    for node_index in range(3):
        cells.apply(commands.RegisterStore(node_index, 1))
    cells.add_volunteer("machine", "lab").submit_samples(1)
    cells.rescore_all()
    sample_ids = cells.claim_samples()[0]
    request = cells.create_seal_request(sample_ids, withheld_sample_ids=sample_ids)
    cells.apply(commands.PrepareBatch(request))
    assert cells.take_checks().audits

    cells.exchange = root_exchange
    for _ in range(20):
        publish_snapshots(cells, 1)
        cells.reconcile_cell()
    assert find_route(cells.root, 0)


def test_audit_that_no_verifier_has_taken_keeps_the_trust(harness):
    harness.verify_all()
    harness.add_volunteer(harness.state.workers[0].name, "veteran").submit_samples(1)
    harness.rescore_all()
    harness.publish(20)
    assert harness.state.workers[0].trust.reputation == 1000
