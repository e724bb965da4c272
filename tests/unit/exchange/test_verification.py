"""Audit draws, probation, bans, verifier assignments and volunteer checkers."""

import pytest

from rollex.protocol.commands import AddBan, Outcome, RemoveBan, TakeChecks
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.samples import SampleState
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import HOST, Harness, check_invariants

FLOOR_ONLY = VerificationSettings(max_audit_rate=0.05, probation_count=0)
PROBATION_ONLY = VerificationSettings(min_audit_rate=0, max_audit_rate=0, probation_count=3)
CHECKERS_ONLY = VerificationSettings(0, 0, probation_count=0, checker_rate=1)


def get_ids(samples):
    return [sample.sample_id for sample in samples]


def draw_audits(secret):
    harness = Harness(secret, verification=FLOOR_ONLY, max_batch_samples=5000)
    harness.add_volunteer().submit_samples(2000)
    return get_ids(harness.take_checks().audits)


def test_floor_draws_five_percent_that_depend_on_the_secret():
    first, second = draw_audits("first"), draw_audits("second")
    assert 70 < len(first) < 130
    assert len(set(first) & set(second)) < 20


def test_pending_audit_holds_the_later_samples_of_its_worker():
    harness = Harness(verification=FLOOR_ONLY)
    harness.add_volunteer().submit_samples(200)
    harness.rescore_all()
    audits = harness.take_checks().audits
    assert get_ids(harness.consume()) == list(range(1, audits[0].sample_id))
    harness.report_verdicts(audits[:1], True, Outcome.FAIL)
    assert harness.consume() == []
    assert harness.state.bans[0].excluded_count == 201 - audits[0].sample_id


def test_probation_ends_after_enough_passes():
    harness = Harness(verification=PROBATION_ONLY)
    volunteer = harness.add_volunteer()
    volunteer.submit_samples(3)
    harness.verify_all()
    volunteer.submit_samples(1)
    harness.verify_all()
    assert [sample.is_reexecuted for sample in harness.consume()] == [True, True, True, False]


def test_ban_excludes_samples_in_every_state_and_puts_the_account_on_probation():
    harness = Harness(verification=PROBATION_ONLY)
    harness.import_account("farm", 3)
    forger, sibling = harness.add_volunteer(account="farm"), harness.add_volunteer(account="farm")
    forged = forger.submit_samples(1)
    [queued] = sibling.submit_samples(1)
    harness.verify_all()
    claimed_ids, _ = harness.claim_samples()
    forged += forger.submit_samples(1)
    harness.verify_all()
    forged += forger.submit_samples(1)
    unrevealed = forger.take_lease()

    harness.report_verdicts(harness.take_checks().rescores, False, Outcome.FAIL)

    assert harness.seal_samples(claimed_ids).samples == []
    assert {harness.get_sample_state(lease) for lease in forged} == {SampleState.EXCLUDED}
    assert get_ids(harness.take_checks().audits) == [queued.sample_id]
    assert harness.add_volunteer(account="farm").attach([]).probation_remaining == 3
    with pytest.raises(RefusedError, match=Reason.BANNED):
        forger.submit(unrevealed)
    check_invariants(harness.state)


def test_lifted_ban_lets_the_worker_return_on_probation():
    harness = Harness(verification=PROBATION_ONLY)
    harness.import_account("veteran", 1)
    volunteer = harness.add_volunteer(account="veteran")
    harness.apply(AddBan(volunteer.worker_id, "by hand"))
    with pytest.raises(RefusedError, match="by hand"):
        volunteer.attach([])
    assert harness.apply(RemoveBan(volunteer.worker_id)).is_lifted
    assert volunteer.attach([]).probation_remaining == 3


def test_audit_outlives_its_sample_and_the_evidence_outlives_the_window():
    harness = Harness(verification=PROBATION_ONLY, max_lag=1)
    [lease] = harness.add_volunteer().submit_samples(1)
    harness.publish(2)
    harness.advance_time()
    assert harness.get_sample_state(lease) is SampleState.EXPIRED
    harness.report_verdicts(harness.take_checks().audits, True, Outcome.FAIL)
    harness.publish(100)
    evidence = harness.state.bans[0].evidence
    assert len(evidence.sample.signature) == 64
    assert evidence.sample.payload_digest in harness.state.blobs.permanent
    assert [artifact.version for artifact in evidence.route] == [0]
    assert evidence.route[0].file.index_digest in harness.state.blobs.pinned


def test_verdict_after_the_payload_is_deleted_bans_and_does_not_ask_for_the_payload():
    harness = Harness(max_lag=1)
    harness.add_volunteer().submit_samples(1)
    rescores = harness.take_checks().rescores
    harness.publish(2)
    # The payload stays until the rescore has a result.
    harness.advance_time(6)
    harness.report_verdicts(harness.take_checks(verifier_id=2).rescores, False, verifier_id=2)
    harness.report_verdicts(rescores, False, Outcome.FAIL)
    assert len(harness.state.bans) == 1
    assert harness.state.blobs.permanent == {}


@pytest.mark.parametrize("is_audit", [False, True])
def test_check_that_keeps_failing_to_run_is_neither_a_pass_nor_a_ban(is_audit):
    harness = Harness(verification=PROBATION_ONLY)
    [lease] = harness.add_volunteer().submit_samples(1)
    if not is_audit:
        harness.report_verdicts(harness.take_checks().audits, True)
    for _ in range(3):
        assert harness.get_sample_state(lease) is SampleState.ACKNOWLEDGED
        checks = harness.take_checks()
        harness.report_verdicts(
            checks.audits if is_audit else checks.rescores, is_audit, Outcome.ERROR
        )
    assert harness.get_sample_state(lease) is SampleState.REJECTED
    assert harness.state.bans == []


def test_doubtful_audit_drops_the_sample_and_draws_the_next_one():
    harness = Harness()
    volunteer = harness.add_volunteer()
    [doubtful] = volunteer.submit_samples(1)
    harness.rescore_all()
    harness.seal_samples(harness.claim_samples()[0], [doubtful.sample_id])
    [following] = volunteer.submit_samples(1)
    harness.report_verdicts(harness.take_checks().audits, True, Outcome.DOUBTFUL)
    assert harness.get_sample_state(doubtful) is SampleState.REJECTED
    assert get_ids(harness.take_checks().audits) == [following.sample_id]
    assert harness.state.bans == []


def test_verifiers_share_the_queue_and_take_over_from_a_silent_one():
    harness = Harness()
    harness.add_volunteer().submit_samples(4)
    command = TakeChecks(HOST, 7, 0, 1, rescore_count=3, audit_count=0)
    assert get_ids(harness.apply(command).rescores) == [1, 2, 3]
    assert get_ids(harness.apply(command).rescores) == [1, 2, 3]
    harness.rescore_all()
    harness.advance_time(6)
    assert get_ids(harness.take_checks().rescores) == [1, 2, 3]


def test_delayed_duplicate_from_a_timed_out_verifier_assigns_nothing():
    harness = Harness()
    command = TakeChecks(HOST, 7, 0, 1, rescore_count=3, audit_count=0)
    harness.apply(command)
    harness.add_volunteer().submit_samples(1)
    harness.advance_time(6)
    assert harness.apply(command).rescores == []
    assert get_ids(harness.take_checks().rescores) == [1]


def test_idle_verifiers_reexecute_everything():
    harness = Harness(verification=VerificationSettings(probation_count=0))
    harness.add_volunteer().submit_samples(100)
    harness.verify_all()
    assert [sample.is_reexecuted for sample in harness.consume()] == [True] * 100


def test_scarce_capacity_goes_to_rewarded_samples_and_delays_the_rest_briefly():
    harness = Harness(verification=VerificationSettings(0, probation_count=0))
    for reward in (0.0, 1.0):
        for _ in range(50):
            harness.add_volunteer().submit_samples(1)
        harness.rescore_all(reward)
    audits = harness.take_checks(audit_count=20).audits
    assert sum(sample.reward for sample in audits) >= 17
    assert harness.consume() == []
    harness.advance_time(2)
    assert len(harness.consume()) == 80


def start_volunteer_check(harness):
    [original] = harness.add_volunteer().submit_samples(1)
    harness.rescore_all()
    checker = harness.add_volunteer()
    check = checker.take_lease()
    assert (check.task_id, check.seed) == (original.task_id, original.seed)
    return original, checker, check


def test_checker_mismatch_sends_both_samples_to_a_verifier():
    harness = Harness(verification=CHECKERS_ONLY)
    original, checker, check = start_volunteer_check(harness)
    checker.submit(check, "a lie")
    assert harness.state.bans == []
    honest, lie = harness.take_checks().audits
    harness.report_verdicts([honest], True)
    harness.report_verdicts([lie], True, Outcome.FAIL)
    assert [ban.worker_id for ban in harness.state.bans] == [checker.worker_id]
    assert get_ids(harness.consume()) == [original.sample_id]


def test_checker_match_clears_nothing():
    harness = Harness(verification=CHECKERS_ONLY)
    _, checker, check = start_volunteer_check(harness)
    checker.submit(check)
    assert harness.get_sample_state(check) is SampleState.DUPLICATE
    harness.advance_time(2)
    assert [sample.is_reexecuted for sample in harness.consume()] == [False]


@pytest.mark.parametrize("is_released", [False, True])
def test_colluding_checker_does_not_cancel_a_spare_audit(is_released):
    harness = Harness(verification=VerificationSettings(0, probation_count=0, checker_rate=1))
    original, checker, check = start_volunteer_check(harness)
    (checker.release if is_released else checker.submit)(check)
    assert harness.consume() == []
    assert get_ids(harness.take_checks().audits) == [original.sample_id]


def test_sample_is_given_to_one_checker_only():
    verification = VerificationSettings(0, probation_count=0, check_with_idle_slots=True)
    harness = Harness(verification=verification, max_batch_samples=1, max_lag=1)
    _, checker, check = start_volunteer_check(harness)
    assert harness.add_volunteer().request_grant(1).leases == []
    checker.submit(check)
    assert checker.request_grant(1).leases == []


def test_late_checker_is_dropped_before_the_sample_goes_stale():
    harness = Harness(verification=CHECKERS_ONLY, max_lag=2)
    original, _, _ = start_volunteer_check(harness)
    harness.advance_time(2)
    harness.publish()
    assert harness.consume() == []
    harness.publish()
    assert get_ids(harness.consume()) == [original.sample_id]
