"""A mismatch is confirmed, and bans with evidence, whatever has ended its sample meanwhile."""

import pytest
from msgspec.structs import replace

from rollex.exchange.backups import begin_restored_run, reduce_to_backup
from rollex.protocol.commands import AddBan, EndRun, Outcome, RemoveBan, ReportVerdicts
from rollex.protocol.limits import SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.records import BanCause, Trust
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants
from tests.support.voters import FIRST, SECOND, THIRD, Scenario, get_verifier_id
from tests.unit.exchange.test_audit_retention import publish_snapshots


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
        scenario.cast_vote(FIRST, Outcome.FAIL)
    end_sample(scenario, event)
    if not is_reported_first:
        scenario.cast_vote(FIRST, Outcome.FAIL)
    checks = scenario.poll_checks(SECOND, 1, 1)
    assert checks.audits if scenario.is_audit else checks.suspected_rescore_ids
    scenario.cast_vote(SECOND, Outcome.FAIL)
    check_ban_has_evidence(scenario)


@pytest.mark.parametrize("is_audit", [False, True])
@pytest.mark.parametrize("event", ["expiry", "lifted ban"])
def test_late_failure_on_the_only_verifier_has_its_payload(is_audit, event):
    scenario = Scenario(is_audit, "a")
    scenario.advance_while_polling(600)
    end_sample(scenario, event)
    scenario.cast_vote(FIRST, Outcome.FAIL)
    check_ban_has_evidence(scenario)


@pytest.mark.parametrize("is_expired_first", [False, True])
def test_overclaim_that_is_reported_after_a_timeout_and_the_expiry_has_its_payload(
    is_expired_first,
):
    scenario = Scenario(False, "a")
    if is_expired_first:
        scenario.publish(20)
        scenario.advance_time()
    scenario.advance_time(6)
    scenario.publish(20)
    scenario.advance_time()
    scenario.cast_vote(FIRST, Outcome.FAIL)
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
        scenario.take_and_vote(SECOND, Outcome.PASS)
    assert scenario.sample.payload_digest not in scenario.state.blobs.pinned
    assert scenario.worker.trust == scenario.trust


@pytest.mark.parametrize("outcome", [Outcome.PASS, Outcome.ERROR, None])
def test_payload_of_an_ended_rescore_is_released_after_its_verifier(outcome):
    scenario = Scenario(is_audit=False, claim=None)
    end_sample(scenario, "expiry")
    if outcome is not None:
        scenario.cast_vote(FIRST, outcome)
    scenario.advance_while_polling(6, [SECOND])
    if outcome is None:
        # FIRST may only be paused, so its rescore stays until it has a result.
        scenario.take_and_vote(SECOND, Outcome.PASS)
    assert not scenario.take_samples(SECOND)
    assert scenario.sample.payload_digest not in scenario.state.blobs.pinned


def crash_verifiers(scenario, count, host=FIRST):
    """Return how many of `count` new processes take the check. Each then times out."""
    taken_count = 0
    for _ in range(count):
        scenario.advance_time(6)
        taken_count += bool(scenario.take_samples(f"{host}{next(scenario.identifiers)}"))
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


def test_check_at_which_every_verifier_exits_ends_without_a_ban(scenario):
    assert crash_verifiers(scenario, 50) == 4
    assert scenario.sample_state is SampleState.ACKNOWLEDGED
    assert crash_verifiers(scenario, 50, SECOND) == 2
    assert scenario.sample_state is SampleState.REJECTED and not scenario.state.bans


def test_host_in_a_restart_loop_leaves_its_checks_to_another(scenario):
    scenario.advance_while_polling(6, [SECOND])
    assert not scenario.take_samples("a1")
    scenario.take_and_vote(SECOND, Outcome.PASS)


@pytest.mark.parametrize("is_audit", [False, True])
@pytest.mark.parametrize("fatal_indexes", [[0], [199], [3, 70, 71]])
def test_only_the_checks_that_end_verifiers_are_undecided(fatal_indexes, is_audit):
    verification = VerificationSettings(is_audit * 1.0, 1, 0, probation_count=0)
    harness = Harness(verification=verification, max_batch_samples=1000)
    leases = [lease for _ in range(8) for lease in harness.add_volunteer().submit_samples(25)]
    fatal_ids = {leases[index].sample_id for index in fatal_indexes}
    counts = (0, 2048) if is_audit else (2048, 0)
    for verifier_id in range(5 * len(fatal_ids) + 1):
        while (
            samples := (checks := harness.take_checks(*counts, verifier_id)).audits
            or checks.rescores
        ):
            if not fatal_ids & {sample.sample_id for sample in samples}:
                harness.report_verdicts(samples, is_audit, verifier_id=verifier_id)
        harness.advance_time(6)
        check_invariants(harness.state)
    samples = harness.state.samples.find_all([lease.sample_id for lease in leases])
    assert {s.sample_id for s in samples if s.state is SampleState.REJECTED} == fatal_ids
    assert not harness.verification.get_checks(is_audit)
    assert is_audit or set(harness.verification.audits) == fatal_ids


def test_announced_exits_reject_no_sample(scenario):
    for name in (f"a{index}" for index in range(10)):
        scenario.advance_time(6)
        assert scenario.take_samples(name)
        scenario.apply(ReportVerdicts(FIRST, get_verifier_id(name), [], is_exiting=True))


def test_repeated_timeouts_of_one_verifier_process_reject_no_sample(scenario):
    for _ in range(10):
        scenario.advance_time(6)
        assert scenario.take_samples(FIRST)


@pytest.mark.parametrize("interval_s", [0, 2])
def test_overclaim_has_its_payload_after_both_holders_time_out_together(interval_s):
    scenario = Scenario(is_audit=False)
    scenario.advance_while_polling(4)
    assert scenario.take_samples(SECOND)
    scenario.publish(20)
    scenario.advance_while_polling(interval_s, [SECOND])
    scenario.advance_while_polling(6, [])
    for host in (FIRST, SECOND):
        scenario.cast_vote(host, Outcome.FAIL)
    check_ban_has_evidence(scenario)


def test_second_vote_on_a_rescore_bans_after_its_page_is_archived():
    scenario = Scenario(is_audit=False)
    scenario.cast_vote(FIRST, Outcome.FAIL)
    while scenario.state.last_sample_id < SAMPLES_PER_ARCHIVE_PAGE:
        scenario.add_volunteer().request_grant(64)
        scenario.publish(10)
        scenario.advance_while_polling(1)
    scenario.archive_pages()
    assert scenario.state.samples.get(scenario.sample.sample_id) is None

    for host in (SECOND, FIRST):
        scenario.take_and_vote(host, Outcome.FAIL)
    check_ban_has_evidence(scenario)


def test_vote_after_a_lift_neither_holds_nor_bans_the_worker():
    scenario = Scenario(False, "abc")
    for host in (FIRST, SECOND):
        scenario.cast_vote(host, Outcome.FAIL)
    scenario.apply(RemoveBan(0))
    scenario.cast_vote(THIRD, Outcome.FAIL)
    assert scenario.worker.ban_index is None and not scenario.verification.suspicions


@pytest.mark.parametrize("is_audit", [False, True])
@pytest.mark.parametrize("is_backup", [False, True])
def test_end_of_work_does_not_forgive_a_suspected_check(is_audit, is_backup):
    scenario = Scenario(is_audit)
    scenario.state.settings = replace(scenario.settings, verification=VerificationSettings())
    scenario.cast_vote(FIRST, Outcome.FAIL)
    if is_backup:
        reduce_to_backup(scenario.exchange.state, deleted_digests={*scenario.state.blobs.pinned})
    else:
        scenario.apply(EndRun(bytes(16), None))
    assert not (scenario.verification.audits or scenario.verification.rescores)
    assert scenario.worker.trust == Trust() != scenario.trust
    assert scenario.verification.undecided_checks[0].suspected_count == 1


@pytest.mark.parametrize("is_audit", [False, True])
@pytest.mark.parametrize("outcome", [Outcome.PASS, Outcome.FAIL])
def test_restored_run_decides_a_suspected_check(is_audit, outcome):
    scenario = Scenario(is_audit, "abc")
    scenario.cast_vote(FIRST, Outcome.FAIL)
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

    assert not scenario.take_samples(FIRST)
    scenario.take_and_vote(SECOND, outcome)
    if outcome is Outcome.PASS:
        scenario.take_and_vote(THIRD, outcome)
        assert not scenario.verification.suspicions and scenario.worker.trust == scenario.trust
        return
    scenario.take_and_vote(FIRST, outcome)
    [ban] = scenario.state.bans
    assert ban.evidence.earlier_run_id == run_id
    assert ban.evidence.route or not is_audit
    check_ban_has_evidence(scenario)
