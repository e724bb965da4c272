"""A check stays with a verifier that makes progress, and a backlog of checks stops admission."""

import pytest

from rollex.exchange.cell.verification.audits import start_audit
from rollex.exchange.cell.verification.state import AuditKind
from rollex.protocol.commands import Certainty, Outcome, TakeChecks, Tick
from rollex.protocol.samples import SampleState
from tests.support.exchange import HOST, Harness, check_invariants
from tests.support.voters import FIRST, SECOND, Scenario, get_verifier_id


@pytest.fixture(params=[False, True], ids=["rescore", "audit"])
def scenario(request):
    return Scenario(request.param)


def test_long_check_that_is_renewed_takes_no_second_slot(scenario):
    for _ in range(100):
        scenario.advance_while_polling(1, renewing_name=FIRST)
        assert not scenario.take_samples(SECOND)
    assert not scenario.status.are_audits_stalled


@pytest.mark.parametrize("other_name", [SECOND, "a1"])
@pytest.mark.parametrize("is_holder_first", [False, True])
def test_check_without_progress_is_also_offered_to_another_verifier(
    scenario, other_name, is_holder_first
):
    scenario.advance_while_polling(4, [FIRST, other_name])
    assert not scenario.take_samples(FIRST)
    assert scenario.take_samples(other_name)
    scenario.advance_while_polling(100, [FIRST, other_name])
    assert scenario.status.are_audits_stalled == scenario.is_audit
    assert not scenario.verification.is_behind or not scenario.is_audit
    scenario.cast_vote(FIRST if is_holder_first else other_name, Outcome.PASS)
    assert scenario.sample_state is SampleState.VERIFIED
    assert scenario.worker.trust == scenario.trust


def test_renewal_restores_an_expired_lease(scenario):
    scenario.advance_while_polling(4)
    scenario.advance_while_polling(1, renewing_name=FIRST)
    assert not scenario.take_samples(SECOND)
    check_invariants(scenario.state)


def test_stalled_verifier_leaves_new_checks_to_another_unless_they_wait(scenario):
    scenario.advance_while_polling(4)
    assert scenario.take_samples(SECOND)
    sample = scenario.submit_sample()
    assert not scenario.take_samples(FIRST)
    scenario.advance_while_polling(3, renewing_name=SECOND)
    assert scenario.take_samples(FIRST) == [sample]


def test_host_that_asks_for_no_check_does_not_block_a_retry(scenario):
    scenario.cast_vote(FIRST, Outcome.ERROR)
    poll = TakeChecks(FIRST, get_verifier_id(FIRST), 10**9, 1, 1, 1)
    assert not scenario.exchange.is_ready(poll)
    scenario.advance_while_polling(3)
    assert scenario.exchange.is_ready(poll) and scenario.take_samples(FIRST)


@pytest.mark.parametrize("outcome", [Outcome.DOUBTFUL, Outcome.FAIL, None])
def test_check_that_awaits_another_host_does_not_stop_admission(scenario, outcome):
    others = [scenario.add_volunteer() for _ in range(2)]
    if outcome is not None:
        scenario.cast_vote(FIRST, outcome)
    for _ in range(60):
        scenario.advance_while_polling(1, [FIRST])
        for volunteer in others:
            volunteer.request_grant(0)
    assert not scenario.verification.is_behind
    # An audit without a vote for a ban has ended, and its task is offered again.
    has_ended = scenario.is_audit and outcome is Outcome.DOUBTFUL
    assert scenario.verification.delayed_task_count == (not has_ended)
    assert len(scenario.state.scheduling.reopened_group_ids) == has_ended


@pytest.mark.parametrize("has_first_vote", [False, True])
def test_backlog_of_assigned_or_unclaimed_rescores_stops_admission(has_first_vote):
    harness = Harness(max_batch_samples=1000)
    for volunteer in [harness.add_volunteer() for _ in range(4)]:
        volunteer.claimed_score = None
        volunteer.submit_samples(25)
    rescores = harness.take_checks(peers=["other"]).rescores
    harness.report_verdicts(rescores * has_first_vote, False)
    for _ in range(40):
        harness.advance_time(1)
        harness.take_checks()
        harness.take_checks(0, 0, 2, host="other")
    assert harness.verification.is_behind


@pytest.mark.parametrize("worker_count", [1, 8])
def test_workers_without_claims_stop_no_other_worker_while_a_second_host_is_down(worker_count):
    harness = Harness()
    honest, *others = volunteers = [harness.add_volunteer() for _ in range(1 + worker_count)]
    for _ in range(40):
        for volunteer in others:
            volunteer.claimed_score = None
            for lease in volunteer.request_grant(64).leases:
                volunteer.submit(lease)
        harness.report_verdicts(harness.take_checks(peers=["other"]).rescores, False)
        harness.advance_time(1)
        for volunteer in volunteers:
            volunteer.request_grant(0)
    honest.submit_samples(1)
    harness.rescore_all()
    assert [sample.worker_id for sample in harness.consume()] == [honest.worker_id]


def test_cell_without_verifiers_does_not_lease_expired_tasks_again():
    harness = Harness()
    harness.take_checks()
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(1)
    harness.publish(harness.settings.context_lag_limit + 1)
    volunteer.submit_samples(1)
    harness.advance_time(40)
    assert harness.state.scheduling.reopened_group_ids
    harness.advance_time(10)
    assert not harness.add_volunteer().request_grant(1).leases


@pytest.mark.parametrize(("wait_s", "expected_index"), [(1, 1), (600, 0)])
def test_floor_audit_goes_first_unless_another_has_waited_for_its_windows(wait_s, expected_index):
    harness = Harness()
    leases = harness.add_volunteer().submit_samples(2)
    for lease, kind in zip(leases, (AuditKind.PROBATION, AuditKind.FLOOR), strict=True):
        start_audit(harness.state, harness.state.samples[lease.sample_id], kind)
        harness.advance_time(wait_s)
    [audit] = harness.take_checks(0, 1).audits
    assert audit.sample_id == leases[expected_index].sample_id


def test_one_slow_audit_barely_raises_the_mean_latency():
    scenario = Scenario(is_audit=True)
    scenario.advance_while_polling(100, renewing_name=FIRST)
    scenario.cast_vote(FIRST, Outcome.PASS)
    assert 0 < scenario.verification.audit_latency_ms < 1000


def test_verifier_holds_a_bounded_size_of_payloads():
    harness = Harness(max_batch_samples=1000)
    for volunteer in [harness.add_volunteer() for _ in range(8)]:
        for lease in volunteer.request_grant(40).leases:
            volunteer.submit(lease, token_count=2**17)
    rescores = harness.take_checks().rescores
    assert 100 * 10**6 < sum(sample.payload_size for sample in rescores) < 300 * 10**6
    assert not harness.exchange.is_ready(TakeChecks(HOST, 1, 10**9, 1, 2048, 0))
    assert not harness.take_checks().rescores
    harness.report_verdicts(rescores[:10], False)
    assert len(harness.take_checks().rescores) == 10


def test_slow_replies_of_the_ledger_do_not_give_a_check_to_another_verifier(scenario):
    sample_ids = [scenario.sample.sample_id]
    renewals = {"renewed_rescore_ids": sample_ids, "renewed_audit_ids": sample_ids}
    for _ in range(3):
        scenario.poll_checks(FIRST, latency_ms=4000, **renewals)
        scenario.advance_while_polling(8, SECOND)
        assert not scenario.take_samples(SECOND)
    scenario.advance_while_polling(4, SECOND)
    assert scenario.take_samples(SECOND)


def test_dead_verifier_loses_its_checks_while_ledger_time_is_paused(scenario):
    time_ms = scenario.state.time_ms
    for _ in range(6):
        scenario.apply(Tick(paused_ms=1000))
        scenario.poll_checks(SECOND)
    assert (scenario.state.time_ms, scenario.status.verifier_count) == (time_ms, 1)
    scenario.take_and_vote(SECOND, Outcome.PASS)
    assert scenario.sample_state is SampleState.VERIFIED


def test_rescores_that_wait_for_the_full_timeout_do_not_stop_admission():
    scenario = Scenario(False, "a")
    scenario.cast_vote(FIRST, Outcome.ERROR, certainty=Certainty.VARIABLE)
    assert scenario.take_samples(FIRST)
    scenario.advance_while_polling(60)
    assert not scenario.verification.is_behind
