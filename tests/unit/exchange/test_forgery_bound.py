"""An undecided audit has one consequence, under which the bound on forgeries holds."""

from statistics import mean

import pytest

from rollex.exchange.backups import reduce_to_backup
from rollex.protocol.commands import EndRun, Outcome
from rollex.protocol.queries import ListUndecidedChecks
from rollex.protocol.records import UndecidedCause
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants

# The audit rate is at its floor of 25% from a credit of 36 on.
SETTINGS, STAKE = VerificationSettings(0.25, 0.25), 36


def report_errors(harness, audit):
    for _ in range(3):
        harness.take_checks()
        harness.report_verdicts([audit], True, Outcome.ERROR)


def lose_weights_in_an_outage(harness, audit):
    harness.advance_time(6)
    report_errors(harness, audit)


def report_a_doubt(harness, audit):
    harness.report_verdicts([audit], True, Outcome.DOUBTFUL)


def report_contradicting_results(harness, audit):
    for host, outcome in (("host", Outcome.FAIL), ("other", Outcome.PASS)):
        harness.take_checks(0, 0, host=host, peers=["other"], verifier_id=len(host))
        harness.report_verdicts([audit], True, outcome, host=host)


def crash_verifiers(harness, audit):
    for verifier_id in range(10, 100):
        harness.advance_time(6)
        if audit.sample_id not in harness.verification.audits:
            return
        # Each also takes the later audits, and passes them before it exits.
        audits = harness.take_checks(0, 64, verifier_id).audits
        others = [each for each in audits if each.sample_id != audit.sample_id]
        harness.report_verdicts(others, True, verifier_id=verifier_id)


def pass_the_deadline(harness, _audit):
    harness.advance_time(3600)
    harness.publish(10)


def end_the_run(harness, _audit):
    harness.apply(EndRun(bytes(16), None))


def back_up_without_payloads(harness, _audit):
    reduce_to_backup(harness.exchange.state, deleted_digests={*harness.state.blobs.pinned})


CAUSES = {
    report_errors: UndecidedCause.NO_AGREEMENT,
    lose_weights_in_an_outage: UndecidedCause.NO_AGREEMENT,
    report_a_doubt: UndecidedCause.NO_AGREEMENT,
    report_contradicting_results: UndecidedCause.NO_AGREEMENT,
    crash_verifiers: UndecidedCause.VERIFIER_EXITS,
    pass_the_deadline: UndecidedCause.DEADLINE,
    end_the_run: UndecidedCause.RUN_END,
    back_up_without_payloads: UndecidedCause.RESTORE,
}


def submit_until_a_draw(secret, reputation):
    """Return the harness, the volunteer and the audit, which a verifier holds."""
    harness = Harness(secret, verification=SETTINGS)
    harness.import_account("veteran", 1, reputation)
    volunteer = harness.add_volunteer(account="veteran")
    while not harness.verification.audits:
        volunteer.submit_samples(1)
    harness.rescore_all()
    [audit] = harness.take_checks().audits
    return harness, volunteer, audit


@pytest.mark.parametrize("reputation", [STAKE, 1000])
@pytest.mark.parametrize("end_audit", CAUSES)
def test_undecided_audit_drops_its_sample_takes_the_stake_and_releases_nothing(
    end_audit, reputation
):
    harness, volunteer, audit = submit_until_a_draw("secret", reputation)
    earlier_count = len(harness.consume())
    volunteer.submit_samples(8)
    harness.rescore_all()
    sample = harness.state.samples[audit.sample_id]

    end_audit(harness, audit)

    assert audit.sample_id not in harness.verification.audits and sample.state.is_terminal
    trust = harness.state.workers[0].trust
    assert trust.reputation + trust.sample_count == reputation + earlier_count - STAKE
    [record] = harness.exchange.query(ListUndecidedChecks())
    assert record.last_cause is CAUSES[end_audit] and not harness.state.bans
    if harness.state.run is not None:
        assert all(each.is_reexecuted for each in harness.consume())
        check_invariants(harness.state)


def count_consumed_forgeries(secret):
    """Forge until the first draw, and again while an outage makes that audit lose its weights."""
    harness, forger, audit = submit_until_a_draw(secret, STAKE)
    consumed_count = len(harness.consume())
    harness.advance_time(6)
    harness.publish(10)
    forger.submit_samples(8)
    harness.rescore_all()
    while audit.sample_id in harness.verification.audits:
        harness.take_checks()
        harness.report_verdicts([audit], True, Outcome.ERROR)
    return consumed_count + len(harness.consume())


def test_audit_that_is_lost_in_an_outage_buys_no_second_burst():
    bound = STAKE / (SETTINGS.probation_count - 1)
    # A uniform draw passes 3 forgeries. The standard error is 0.11.
    assert 2.5 < mean(count_consumed_forgeries(str(seed)) for seed in range(1000)) <= bound
