"""One verifier's errors, wrong results or silence decide no check while another is available."""

import pytest
from msgspec.structs import replace

from rollex.admin.stalls import explain_stall
from rollex.exchange.cell.assignments import is_sole_verifier
from rollex.protocol.batches import CommittedBatch
from rollex.protocol.commands import (
    CommitBatch,
    EndRun,
    Outcome,
    PrepareBatch,
    ReportVerdicts,
    Verdict,
)
from rollex.protocol.errors import RefusedError
from rollex.protocol.queries import GetStatus
from rollex.protocol.records import Trust
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import RetentionSettings, VerificationSettings
from tests.support.exchange import Harness, check_invariants
from tests.support.known_issues import mark_known_issue

FAULTY, HEALTHY, RESTARTED = 1, 2, 3
NO_AUDITS = VerificationSettings(0, 0, probation_count=0)
ALL_AUDITS = VerificationSettings(1, 1, probation_count=0)


class Scenario(Harness):
    """Both verifiers are online, and the faulty one holds the check of one sample."""

    def __init__(self, is_audit, **settings):
        super().__init__(verification=ALL_AUDITS if is_audit else NO_AUDITS, **settings)
        self.is_audit = is_audit
        self.volunteer = self.add_volunteer()
        [self.lease] = self.volunteer.submit_samples(1)
        if is_audit:
            self.rescore_all()
        self.worker = self.state.workers[0]
        self.trust = replace(self.worker.trust)
        [self.sample] = self.take_samples(FAULTY)
        assert not self.take_samples(HEALTHY)

    @property
    def sample_state(self):
        return self.get_sample_state(self.lease)

    def take_samples(self, verifier_id):
        checks = self.take_checks(verifier_id=verifier_id)
        self.is_confirmation = bool(checks.confirming_audit_ids or checks.confirming_rescore_ids)
        return checks.audits if self.is_audit else checks.rescores

    def report_outcome(self, verifier_id, outcome):
        self.report_verdicts([self.sample], self.is_audit, outcome, verifier_id=verifier_id)
        check_invariants(self.state)

    def advance_while_polling(self, seconds, verifier_ids=(FAULTY, HEALTHY)):
        for _ in range(seconds):
            self.advance_time(1)
            for verifier_id in verifier_ids:
                self.take_checks(0, 0, verifier_id)


@pytest.fixture(params=[False, True], ids=["rescore", "audit"])
def scenario(request):
    return Scenario(request.param)


@pytest.mark.parametrize("outcome", [Outcome.ERROR, Outcome.DOUBTFUL, Outcome.SUSPECTED])
def test_failed_check_goes_to_another_verifier_whose_pass_costs_the_worker_nothing(
    scenario, outcome
):
    scenario.report_outcome(FAULTY, outcome)
    assert not scenario.take_samples(FAULTY)
    assert scenario.take_samples(HEALTHY)
    assert scenario.is_confirmation == (outcome is Outcome.SUSPECTED)
    scenario.report_outcome(HEALTHY, Outcome.PASS)
    assert scenario.sample_state is SampleState.VERIFIED
    assert scenario.worker.trust == scenario.trust
    assert scenario.state.failed_attempts == [{}, {}]


@pytest.mark.parametrize(("outcome", "count"), [(Outcome.ERROR, 3), (Outcome.DOUBTFUL, 1)])
def test_sample_whose_check_fails_on_both_verifiers_is_rejected(scenario, outcome, count):
    scenario.report_outcome(FAULTY, outcome)
    for verifier_id in [HEALTHY, *[FAULTY, HEALTHY] * (count - 1)]:
        assert scenario.sample_state is SampleState.ACKNOWLEDGED
        assert scenario.take_samples(verifier_id)
        scenario.report_outcome(verifier_id, outcome)
    assert scenario.sample_state is SampleState.REJECTED
    assert (scenario.worker.trust != scenario.trust) == scenario.is_audit


def test_restarted_verifier_does_not_confirm_its_own_suspicion(scenario):
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    scenario.advance_time(1)
    assert not scenario.take_samples(RESTARTED)
    scenario.advance_while_polling(10, [HEALTHY, RESTARTED])
    assert not scenario.take_samples(RESTARTED)
    assert scenario.take_samples(HEALTHY)


@pytest.mark.parametrize("fault", ["errors", "stall", "exit"])
def test_verifier_confirms_its_own_suspicion_once_no_other_can_give_a_result(scenario, fault):
    scenario.report_outcome(FAULTY, Outcome.ERROR)
    assert scenario.take_samples(HEALTHY)
    scenario.report_outcome(HEALTHY, Outcome.SUSPECTED)
    for _ in range(2 if fault == "errors" else 1):
        assert not scenario.take_samples(HEALTHY)
        assert scenario.take_samples(FAULTY)
        if fault == "errors":
            scenario.report_outcome(FAULTY, Outcome.ERROR)
    if fault == "stall":
        scenario.advance_while_polling(100)
        assert not scenario.take_samples(HEALTHY)
        scenario.advance_while_polling(30)
    elif fault == "exit":
        scenario.advance_while_polling(6, [HEALTHY])
    assert scenario.take_samples(HEALTHY)
    assert scenario.is_confirmation


def test_mismatch_that_another_verifier_only_doubts_bans_nobody(scenario):
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    scenario.take_samples(HEALTHY)
    scenario.report_outcome(HEALTHY, Outcome.DOUBTFUL)
    assert scenario.sample_state is SampleState.REJECTED
    assert not scenario.state.bans


def test_refuted_verifier_gets_no_new_checks_for_a_while(scenario):
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    scenario.take_samples(HEALTHY)
    scenario.report_outcome(HEALTHY, Outcome.PASS)
    scenario.volunteer.submit_samples(1)
    scenario.advance_while_polling(5)
    checks = scenario.take_checks(verifier_id=FAULTY)
    assert not checks.rescores and not checks.audits
    scenario.advance_while_polling(6)
    assert scenario.take_samples(FAULTY)


@pytest.mark.parametrize("finishing_id", [FAULTY, HEALTHY])
def test_overdue_check_is_also_offered_to_another_verifier(scenario, finishing_id):
    scenario.advance_while_polling(4)
    assert not scenario.take_samples(FAULTY)
    assert scenario.take_samples(HEALTHY)
    scenario.advance_while_polling(1000)
    scenario.report_outcome(finishing_id, Outcome.PASS)
    assert scenario.sample_state is SampleState.VERIFIED
    assert scenario.worker.trust == scenario.trust


def test_unresponsive_verifier_leaves_new_checks_to_another(scenario):
    scenario.advance_while_polling(4)
    scenario.volunteer.submit_samples(1)
    assert not scenario.take_samples(FAULTY)
    assert len(scenario.take_samples(HEALTHY)) == 2


@pytest.mark.parametrize("outcome", [Outcome.PASS, Outcome.FAIL])
def test_suspicion_holds_every_unconsumed_sample_of_the_worker(outcome):
    harness = Harness(verification=NO_AUDITS)
    volunteer = harness.add_volunteer()
    leases = volunteer.submit_samples(4)
    *earlier, suspected = harness.take_checks().rescores
    harness.report_verdicts(earlier, False)
    claim = harness.claim_samples(2, allow_partial=True)[0]
    assert harness.state.state_counts[SampleState.CLAIMED] == 2

    harness.report_verdicts([suspected], False, Outcome.SUSPECTED)
    assert {harness.get_sample_state(lease) for lease in leases} == {SampleState.ACKNOWLEDGED}
    harness.seal_samples(claim)
    check_invariants(harness.state)
    harness.report_verdicts(harness.take_checks().rescores, False, outcome)
    expected_state = SampleState.VERIFIED if outcome is Outcome.PASS else SampleState.EXCLUDED
    assert {harness.get_sample_state(lease) for lease in leases} == {expected_state}
    check_invariants(harness.state)


def test_cell_without_verifiers_does_not_lease_expired_tasks_again():
    harness = Harness(verification=NO_AUDITS)
    harness.take_checks()
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(1)
    harness.publish(harness.settings.context_lag_limit + 1)
    volunteer.submit_samples(1)
    harness.advance_time(40)
    assert harness.state.reopened_group_ids
    harness.advance_time(10)
    assert not harness.add_volunteer().request_grant(1).leases


def test_backlog_of_assigned_rescores_stops_admission():
    harness = Harness(verification=NO_AUDITS, max_batch_samples=1000)
    for _ in range(4):
        harness.add_volunteer().submit_samples(25)
    assert len(harness.take_checks().rescores) == 100
    for _ in range(100):
        harness.advance_time(1)
        harness.take_checks()
    assert harness.verification.is_behind


def test_verifier_that_reports_only_errors_is_not_awaited_for_a_confirmation():
    scenario = Scenario(is_audit=False)
    scenario.volunteer.submit_samples(1)
    scenario.take_samples(FAULTY)
    scenario.advance_while_polling(100)
    scenario.report_outcome(FAULTY, Outcome.ERROR)
    scenario.advance_while_polling(30)

    assert is_sole_verifier(scenario.state, HEALTHY, False)


def test_unconfirmed_suspicion_stops_only_the_leases_of_its_worker(scenario):
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    assert not scenario.volunteer.request_grant(1).leases
    scenario.advance_while_polling(60)
    assert scenario.add_volunteer().request_grant(1).leases


@pytest.mark.parametrize("outcome", [Outcome.PASS, Outcome.FAIL, Outcome.DOUBTFUL])
def test_suspicion_outlives_its_sample(scenario, outcome):
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    scenario.publish(20)
    scenario.advance_while_polling(1)
    assert scenario.sample_state is SampleState.EXPIRED
    assert scenario.take_samples(HEALTHY)
    assert scenario.is_confirmation
    assert scenario.sample.payload_digest in scenario.state.blobs.pinned

    scenario.report_outcome(HEALTHY, outcome)
    assert len(scenario.state.bans) == (outcome is Outcome.FAIL)
    assert not scenario.verification.suspicions
    assert scenario.sample.payload_digest not in scenario.state.blobs.pinned


@pytest.mark.parametrize("has_returning_peer", [False, True])
def test_first_verifier_back_from_an_outage_waits_for_the_other(scenario, has_returning_peer):
    scenario.advance_while_polling(1)
    scenario.advance_time(10)
    assert scenario.take_samples(FAULTY)
    assert not is_sole_verifier(scenario.state, FAULTY, scenario.is_audit)
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    scenario.advance_while_polling(20, [FAULTY])
    assert not scenario.take_samples(FAULTY)

    scenario.advance_while_polling(20, [FAULTY, HEALTHY] if has_returning_peer else [FAULTY])
    if has_returning_peer:
        assert not scenario.take_samples(FAULTY)
    assert scenario.take_samples(HEALTHY if has_returning_peer else FAULTY)
    assert scenario.is_confirmation


def test_mismatch_from_before_a_restart_of_all_verifiers_confirms_nothing(scenario):
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    first_id, second_id = RESTARTED, RESTARTED + 1
    scenario.advance_while_polling(40, [first_id, second_id])
    assert scenario.take_samples(first_id)
    assert scenario.verification.suspicions and not scenario.is_confirmation
    scenario.report_outcome(first_id, Outcome.SUSPECTED)
    assert not scenario.take_samples(first_id)
    assert scenario.take_samples(second_id)
    assert scenario.is_confirmation


def test_verifier_in_a_restart_loop_does_not_block_a_confirmation(scenario):
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    for restarted_id in range(RESTARTED, RESTARTED + 20):
        scenario.advance_while_polling(2, [FAULTY, restarted_id])
    assert scenario.take_samples(FAULTY)
    assert scenario.is_confirmation


def test_refuted_verifier_does_not_ban_while_the_other_restarts(scenario):
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    scenario.take_samples(HEALTHY)
    scenario.report_outcome(HEALTHY, Outcome.PASS)
    scenario.volunteer.submit_samples(1)
    scenario.advance_while_polling(60, [FAULTY])
    [scenario.sample] = scenario.take_samples(FAULTY)
    assert not is_sole_verifier(scenario.state, FAULTY, scenario.is_audit)
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    assert not scenario.take_samples(FAULTY)
    scenario.advance_while_polling(600, [FAULTY])
    assert scenario.take_samples(FAULTY)


def test_suspicion_refuses_the_commit_of_a_prepared_batch():
    harness = Harness(verification=NO_AUDITS)
    harness.add_volunteer().submit_samples(2)
    earlier, suspected = harness.take_checks().rescores
    harness.report_verdicts([earlier], False)
    request = harness.create_seal_request(harness.claim_samples()[0])
    assert harness.apply(PrepareBatch(request)).sample_ids == [earlier.sample_id]
    harness.report_verdicts([suspected], False, Outcome.SUSPECTED)
    with pytest.raises(RefusedError, match="suspected"):
        harness.apply(CommitBatch(CommittedBatch(request.batch_id, (0,), 1)))


def test_end_of_a_run_does_not_forgive_a_suspected_audit():
    scenario = Scenario(is_audit=True)
    scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
    scenario.apply(EndRun(bytes(16), None))
    assert scenario.worker.trust == Trust()


def test_long_check_that_every_verifier_holds_does_not_stop_admission():
    scenario = Scenario(is_audit=True)
    scenario.advance_while_polling(4)
    assert scenario.take_samples(HEALTHY)
    scenario.advance_while_polling(60)
    assert not scenario.verification.is_behind


@pytest.mark.parametrize("is_taken", [False, True])
def test_long_check_does_not_stop_admission_once_its_holder_is_alone(is_taken):
    scenario = Scenario(is_audit=True)
    scenario.advance_while_polling(4)
    assert not is_taken or scenario.take_samples(HEALTHY)
    scenario.advance_while_polling(60, [FAULTY])
    assert not scenario.verification.is_behind
    check_invariants(scenario.state)
    scenario.advance_while_polling(2, [FAULTY, RESTARTED])
    assert scenario.take_samples(RESTARTED)


@pytest.mark.parametrize("outcome", [Outcome.DOUBTFUL, Outcome.SUSPECTED])
def test_check_that_awaits_another_verifier_does_not_stop_admission(scenario, outcome):
    scenario.report_outcome(FAULTY, outcome)
    scenario.advance_while_polling(60)
    assert not scenario.verification.is_behind
    assert scenario.verification.delayed_task_count == 1


@pytest.mark.parametrize(("worker_count", "first_count"), [(1, 1), (4, 2), (4, 3), (4, 4)])
def test_last_slot_gets_the_audit_of_a_hung_verifier(worker_count, first_count):
    harness = Harness(verification=ALL_AUDITS)
    for _ in range(worker_count):
        harness.add_volunteer().submit_samples(1)
    harness.rescore_all()
    assert len(harness.take_checks(0, first_count, FAULTY, capacity=1).audits) == first_count
    copied_audits = []
    for second in range(1, 126):
        harness.advance_time(1)
        # After a partial batch, the hung verifier also takes the remaining audits.
        harness.take_checks(0, worker_count - first_count, FAULTY, capacity=1)
        assert len(harness.verification.verifiers[FAULTY].audit_ids) == worker_count
        copied_audits += harness.take_checks(0, 64, HEALTHY, capacity=1).audits
        assert not harness.verification.is_behind
        assert second < 5 or len(copied_audits) == worker_count


@mark_known_issue("the ledger cannot tell a long audit from a verifier that hangs")
def test_long_audit_leaves_the_last_slot_of_the_cell_to_other_checks():
    harness = Harness(verification=ALL_AUDITS)
    harness.add_volunteer().submit_samples(1)
    assert harness.take_checks(0, 1, FAULTY, capacity=1).audits
    for _ in range(10):
        harness.advance_time(1)
        harness.take_checks(0, 0, FAULTY, capacity=1)
        assert not harness.take_checks(0, 1, HEALTHY, capacity=1).audits


@pytest.mark.parametrize(("healthy_s", "expected_suspension_s"), [(20, 20), (700, 10)])
def test_suspension_doubles_only_if_the_last_one_was_recent(healthy_s, expected_suspension_s):
    scenario = Scenario(is_audit=False)
    for _ in range(2):
        scenario.report_outcome(FAULTY, Outcome.SUSPECTED)
        scenario.take_samples(HEALTHY)
        scenario.report_outcome(HEALTHY, Outcome.PASS)
        suspension_ms = (
            scenario.verification.verifiers[FAULTY].suspended_until_ms - scenario.time_ms
        )
        scenario.advance_while_polling(healthy_s + 1)
        scenario.add_volunteer().submit_samples(1)
        [scenario.sample] = scenario.take_samples(FAULTY)
    assert suspension_ms == 1000 * expected_suspension_s


def test_restarted_verifier_repeats_its_own_mismatch_only_as_the_sole_one():
    harness = Harness(verification=ALL_AUDITS)
    harness.add_volunteer().submit_samples(1)
    harness.report_verdicts(harness.take_checks().audits, True, Outcome.SUSPECTED)
    for _ in range(10):
        harness.advance_time(1)
        if (checks := harness.take_checks(verifier_id=RESTARTED)).audits:
            break
    assert checks.audits and checks.is_sole_auditor


def test_only_a_pass_above_every_failed_control_score_ends_the_need_for_controls():
    harness = Harness(verification=NO_AUDITS)
    for score in (0.5, 0.0):
        harness.apply(ReportVerdicts(FAULTY, [], failed_control_score=score))
    for reward in (0.25, 0.75):
        harness.add_volunteer().submit_samples(1)
        harness.rescore_all(reward)
        assert harness.take_checks().failed_control_score == (0.5 if reward < 0.5 else None)


def test_exit_without_controls_records_no_new_failure_of_controls():
    harness = Harness(verification=NO_AUDITS)
    fields = {"has_failed_controls": True, "failed_control_score": 1.0, "has_no_controls": True}
    harness.apply(ReportVerdicts(FAULTY, [], **fields))
    checks = harness.take_checks()
    assert (checks.has_failed_controls, checks.failed_control_score) == (False, None)


@pytest.mark.parametrize("last_outcome", [Outcome.ERROR, Outcome.SUSPECTED])
def test_underclaim_passes_if_the_other_verifier_has_only_errors(last_outcome):
    scenario = Scenario(is_audit=False)
    sample_id = scenario.sample.sample_id
    scenario.report_outcome(FAULTY, Outcome.ERROR)
    assert scenario.take_samples(HEALTHY)
    underclaim = Verdict(sample_id, False, Outcome.DOUBTFUL, 0.5, is_underclaim=True)
    scenario.apply(ReportVerdicts(HEALTHY, [underclaim]))
    for outcome in (Outcome.ERROR, last_outcome):
        assert scenario.take_samples(FAULTY)
        scenario.report_outcome(FAULTY, outcome)
    if last_outcome is Outcome.ERROR:
        assert scenario.sample_state is SampleState.VERIFIED
        assert scenario.state.samples[sample_id].reward == 0.5
    else:
        assert scenario.sample_state is SampleState.REJECTED


@pytest.mark.parametrize(
    ("cause", "disk_limit_mb", "keeps_trust"),
    [
        ("verifier outage", 1000, True),
        ("cell is behind the root", 1000, True),
        ("slow checks", 1000, False),
        ("verifier outage", None, False),
    ],
)
def test_deleted_weights_keep_the_trust_only_after_an_outage(cause, disk_limit_mb, keeps_trust):
    scenario = Scenario(True, retention=RetentionSettings(disk_limit_mb=disk_limit_mb))
    if cause == "verifier outage":
        scenario.advance_while_polling(6, [])
    if cause != "cell is behind the root":
        scenario.publish(20)
    error = Verdict(scenario.sample.sample_id, True, Outcome.ERROR, has_no_weights=True)
    assert scenario.verification.audits
    for verifier_id in [FAULTY, HEALTHY] * 3:
        scenario.take_samples(verifier_id)
        scenario.apply(ReportVerdicts(verifier_id, [error]))
    assert not scenario.verification.audits
    assert scenario.worker.trust.sample_count == keeps_trust


class LenientScenario(Scenario):
    """A verifier has reported a `lenient_control_score` of 1, and `HEALTHY` has passed a 0."""

    def __init__(self):
        super().__init__(is_audit=False)
        self.report_lenient_score()
        self.report_low_pass(HEALTHY)

    def report_lenient_score(self):
        self.apply(ReportVerdicts(RESTARTED, [], lenient_control_score=1.0))

    def report_low_pass(self, verifier_id, score_status="scored"):
        [lease] = self.add_volunteer().submit_samples(1)
        verdict = Verdict(lease.sample_id, False, Outcome.PASS, 0.0, score_status)
        self.apply(ReportVerdicts(verifier_id, [verdict]))

    def report_underclaims(self, verifier_ids, reward=1.0):
        """Return the sample's reward afterwards."""
        verdict = Verdict(self.sample.sample_id, False, Outcome.DOUBTFUL, reward)
        for verifier_id in verifier_ids:
            self.take_samples(verifier_id)
            self.apply(ReportVerdicts(verifier_id, [replace(verdict, is_underclaim=True)]))
        check_invariants(self.state)
        return self.state.samples[self.sample.sample_id].reward


def test_low_pass_restores_trust_only_in_the_verifier_that_reported_it():
    scenario = LenientScenario()
    scenario.advance_while_polling(12, [FAULTY])
    assert not scenario.exchange.query(GetStatus()).are_underclaims_requeued
    assert scenario.report_underclaims([FAULTY]) is None
    status = scenario.exchange.query(GetStatus())
    status.step = replace(status.step, usual_duration_ms=0, needed_count=100)
    assert "this verifier is faulty" in explain_stall(status)
    scenario.report_low_pass(FAULTY)
    assert scenario.report_underclaims([FAULTY]) == 1.0
    scenario.advance_while_polling(31, [FAULTY])
    assert not scenario.exchange.query(GetStatus()).are_underclaims_requeued


def test_each_lenient_report_requires_a_new_low_pass_from_one_of_the_scorers():
    scenario = LenientScenario()
    scenario.report_lenient_score()
    assert scenario.report_underclaims([FAULTY, HEALTHY]) is None
    scenario.report_low_pass(HEALTHY)
    assert scenario.report_underclaims([FAULTY, HEALTHY]) == 1.0


def test_underclaim_below_the_lenient_score_requires_no_pass():
    scenario = LenientScenario()
    scenario.advance_while_polling(6, [FAULTY])
    assert scenario.report_underclaims([FAULTY], 0.5) == 0.5


@pytest.mark.parametrize("score_status", ["unparsed", "timeout"])
def test_pass_without_a_comparison_shows_no_repair(score_status):
    scenario = LenientScenario()
    scenario.advance_while_polling(6, [FAULTY])
    scenario.report_low_pass(FAULTY, score_status)
    assert scenario.report_underclaims([FAULTY]) is None
