"""A mismatch is confirmed, and bans with evidence, whatever has ended its sample meanwhile."""

import pytest

from rollex.exchange.backups import begin_restored_run, reduce_to_backup
from rollex.protocol.commands import AddBan, EndRun, Outcome, RemoveBan, ReportVerdicts
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.records import BanCause, Trust
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants
from tests.unit.exchange.test_audit_retention import publish_snapshots
from tests.unit.exchange.test_faulty_verifiers import FAULTY, HEALTHY, Scenario

# The first verifier to report a mismatch, and the one that confirms it.
FIRST, SECOND = FAULTY, HEALTHY


@pytest.fixture(params=[False, True], ids=["rescore", "audit"])
def scenario(request):
    return Scenario(request.param)


def end_sample(scenario, event):
    if event == "expiry":
        scenario.publish(20)
    else:
        scenario.apply(AddBan(0, "unrelated"))
    if event == "lifted ban":
        scenario.apply(RemoveBan(0))
    scenario.advance_while_polling(1)
    assert scenario.sample_state.is_terminal


def check_ban_has_evidence(scenario):
    ban = scenario.state.bans[scenario.worker.ban_index]
    assert ban.cause is not BanCause.OPERATOR
    assert ban.evidence.sample.payload_digest in scenario.state.blobs.permanent
    assert ban.evidence.weights_hash
    scenario.publish(20)
    scenario.advance_while_polling(1)
    assert not scenario.verification.suspicions and not scenario.verification.audits
    assert scenario.sample.payload_digest not in scenario.state.blobs.pinned


@pytest.mark.parametrize("is_reported_first", [False, True])
@pytest.mark.parametrize("event", ["expiry", "ban", "lifted ban"])
def test_mismatch_is_confirmed_after_its_sample_has_ended(scenario, event, is_reported_first):
    if is_reported_first:
        scenario.report_outcome(FIRST, Outcome.SUSPECTED)
    end_sample(scenario, event)
    if not is_reported_first:
        scenario.report_outcome(FIRST, Outcome.SUSPECTED)
    assert scenario.take_samples(SECOND) and scenario.is_confirmation
    scenario.report_outcome(SECOND, Outcome.FAIL)
    check_ban_has_evidence(scenario)


@pytest.mark.parametrize("event", ["expiry", "lifted ban"])
def test_late_failure_on_the_only_verifier_has_its_payload(scenario, event):
    scenario.advance_time_while_online(3600)
    scenario.take_checks(0, 0, FIRST)
    end_sample(scenario, event)
    scenario.report_outcome(FIRST, Outcome.FAIL)
    check_ban_has_evidence(scenario)


@pytest.mark.parametrize("is_expired_first", [False, True])
def test_overclaim_that_is_reported_after_a_timeout_and_the_expiry_has_its_payload(
    is_expired_first,
):
    scenario = Scenario(is_audit=False)
    if is_expired_first:
        scenario.publish(20)
        scenario.advance_time()
    scenario.advance_time(6)
    scenario.publish(20)
    scenario.advance_time()
    scenario.report_outcome(FIRST, Outcome.FAIL)
    check_ban_has_evidence(scenario)


@pytest.mark.parametrize("is_run_ended", [False, True])
def test_rescore_that_an_outage_has_retained_ends_at_no_cost(is_run_ended):
    scenario = Scenario(is_audit=False)
    scenario.advance_time(6)
    scenario.publish(20)
    scenario.advance_time()
    if is_run_ended:
        scenario.apply(EndRun(bytes(16), None))
    else:
        assert scenario.take_samples(SECOND)
        scenario.report_outcome(SECOND, Outcome.PASS)
    assert scenario.sample.payload_digest not in scenario.state.blobs.pinned
    assert scenario.worker.trust == scenario.trust


@pytest.mark.parametrize("outcome", [Outcome.PASS, Outcome.ERROR, None])
def test_payload_of_an_ended_check_is_released_after_its_verifier(scenario, outcome):
    scenario.advance_time_while_online(3600)
    scenario.take_checks(0, 0, FIRST)
    end_sample(scenario, "expiry")
    if outcome is not None:
        scenario.report_outcome(FIRST, outcome)
    scenario.advance_while_polling(6, [SECOND])
    scenario.publish()
    if outcome is None and not scenario.is_audit:
        # FIRST may only be paused, so its rescore stays until it has a result.
        assert scenario.take_samples(SECOND)
        scenario.report_outcome(SECOND, Outcome.PASS)
    assert not scenario.take_samples(SECOND)
    assert scenario.sample.payload_digest not in scenario.state.blobs.pinned
    check_invariants(scenario.state)


def crash_verifiers(scenario, count):
    """Return how many of `count` verifiers take the rescore. Each then times out."""
    taken_count = 0
    for verifier_id in range(10, 10 + count):
        scenario.advance_time(6)
        taken_count += bool(scenario.take_samples(verifier_id))
    scenario.advance_time(6)
    return taken_count


@pytest.mark.parametrize("earlier_count", [0, 1, 2, 3])
@pytest.mark.parametrize("event", ["expiry", "ban"])
def test_rescore_at_which_every_verifier_exits_ends_after_its_sample(event, earlier_count):
    scenario = Scenario(is_audit=False)
    assert crash_verifiers(scenario, earlier_count) == earlier_count
    if event == "ban":
        scenario.apply(AddBan(0, "crashes verifiers"))
    else:
        scenario.publish(20)
    assert crash_verifiers(scenario, 5) <= 1
    assert scenario.sample.payload_digest not in scenario.state.blobs.pinned
    check_invariants(scenario.state)


def test_rescore_at_which_every_verifier_exits_ends_without_a_ban():
    assert crash_verifiers(Scenario(is_audit=False), 50) < 50


@pytest.mark.parametrize("fatal_indexes", [[0], [199], [3, 70, 71]])
def test_only_the_rescores_that_end_verifiers_are_rejected_and_audited(fatal_indexes):
    harness = Harness(
        verification=VerificationSettings(0, 1, probation_count=0), max_batch_samples=1000
    )
    leases = [lease for _ in range(8) for lease in harness.add_volunteer().submit_samples(25)]
    fatal_ids = {leases[index].sample_id for index in fatal_indexes}
    for verifier_id in range(5 * len(fatal_ids) + 1):
        while rescores := harness.take_checks(2048, 0, verifier_id).rescores:
            if not fatal_ids & {sample.sample_id for sample in rescores}:
                harness.report_verdicts(rescores, False, verifier_id=verifier_id)
        harness.advance_time(6)
        check_invariants(harness.state)
    samples = harness.state.samples.find_all([lease.sample_id for lease in leases])
    assert {s.sample_id for s in samples if s.state is SampleState.REJECTED} == fatal_ids
    assert {s.sample_id for s in samples if s.reward is None} == fatal_ids
    assert set(harness.verification.audits) == fatal_ids
    assert not harness.state.rescore_exits


def test_exits_for_failed_controls_reject_no_sample():
    scenario = Scenario(is_audit=False)
    for verifier_id in range(10, 20):
        scenario.advance_time(6)
        assert scenario.take_samples(verifier_id)
        scenario.apply(ReportVerdicts(verifier_id, [], failed_control_score=0.0))


def test_repeated_timeouts_of_one_verifier_process_reject_no_sample():
    scenario = Scenario(is_audit=False)
    for _ in range(10):
        scenario.advance_time(6)
        assert scenario.take_samples(FIRST)


@pytest.mark.parametrize("interval_s", [0, 2])
def test_overclaim_has_its_payload_after_both_holders_time_out_together(interval_s):
    scenario = Scenario(is_audit=False)
    scenario.advance_while_polling(4)
    assert scenario.take_samples(SECOND)
    scenario.advance_while_polling(interval_s, [SECOND])
    scenario.advance_while_polling(6, [])
    scenario.publish(20)
    scenario.advance_time()
    scenario.report_outcome(FIRST, Outcome.SUSPECTED)
    assert scenario.verification.suspicions
    scenario.report_outcome(SECOND, Outcome.FAIL)
    check_ban_has_evidence(scenario)


def test_second_suspicion_of_a_rescore_is_recorded_after_its_page_is_archived():
    scenario = Scenario(is_audit=False)
    scenario.report_outcome(FIRST, Outcome.SUSPECTED)
    other = scenario.add_volunteer()
    while scenario.state.last_sample_id < SAMPLES_PER_ARCHIVE_PAGE:
        other.request_grant(64)
        scenario.publish(10)
        scenario.advance_while_polling(1)
        other = scenario.add_volunteer()
    scenario.archive_pages()
    assert scenario.state.samples.get(scenario.lease.sample_id) is None

    scenario.report_outcome(SECOND, Outcome.SUSPECTED)
    assert scenario.verification.suspicions


def test_suspected_check_stays_while_its_only_verifier_may_not_confirm_it(scenario):
    scenario.report_outcome(FIRST, Outcome.SUSPECTED)
    scenario.take_samples(SECOND)
    scenario.report_outcome(SECOND, Outcome.PASS)
    scenario.volunteer.submit_samples(1)
    scenario.advance_while_polling(6, [FIRST])
    [scenario.sample] = scenario.take_samples(FIRST)
    scenario.report_outcome(FIRST, Outcome.SUSPECTED)
    scenario.advance_while_polling(601, [FIRST])
    scenario.publish(20)
    scenario.advance_while_polling(10, [FIRST])
    assert scenario.take_samples(FIRST) and scenario.is_confirmation


@pytest.mark.parametrize("is_backup", [False, True])
def test_end_of_work_does_not_forgive_a_suspected_check(scenario, is_backup):
    scenario.report_outcome(FIRST, Outcome.SUSPECTED)
    if is_backup:
        reduce_to_backup(scenario.exchange.state, deleted_digests={*scenario.state.blobs.pinned})
        assert not (scenario.verification.audits or scenario.state.suspected_rescores)
    else:
        scenario.apply(EndRun(bytes(16), None))
    assert scenario.worker.trust == Trust()


@pytest.mark.parametrize("is_forged", [False, True])
def test_restored_run_decides_a_suspected_check(scenario, is_forged):
    scenario.report_outcome(FIRST, Outcome.SUSPECTED)
    publish_snapshots(scenario, 20)
    run_id = scenario.state.run_id
    reduce_to_backup(scenario.exchange.state)
    begin_restored_run(scenario.exchange.state, b"restored run", epoch=1000)
    check_invariants(scenario.state)
    for node_index in range(3):
        scenario.state.blobs.incarnations[node_index] = 1
    scenario.epoch = scenario.open_session().epoch
    scenario.advance_time(6)
    scenario.publish(2)

    assert scenario.take_samples(FIRST) and not scenario.take_samples(SECOND)
    scenario.report_outcome(FIRST, Outcome.SUSPECTED if is_forged else Outcome.PASS)
    if not is_forged:
        assert not scenario.verification.suspicions and scenario.worker.trust == scenario.trust
        return
    assert scenario.take_samples(SECOND) and scenario.is_confirmation
    scenario.report_outcome(SECOND, Outcome.FAIL)
    [ban] = scenario.state.bans
    assert ban.evidence.earlier_run_id == run_id
    assert ban.evidence.route or not scenario.is_audit
    check_ban_has_evidence(scenario)
