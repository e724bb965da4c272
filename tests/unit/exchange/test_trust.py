"""Gradual trust: the bound on forgeries, and what forfeits credit."""

import itertools

from rollex.exchange.cell.trust import compute_audit_rate
from rollex.protocol.commands import AddBan, Outcome, RemoveBan
from rollex.protocol.records import Trust
from rollex.protocol.settings import VerificationSettings
from tests.support.exchange import Harness, check_invariants

SCALE = VerificationSettings().probation_count
TRUST_ONLY = VerificationSettings(0, 0)


def count_audits(harness, volunteer, sample_count):
    before_count = harness.state.totals.reexecuted_count
    for _ in range(sample_count):
        volunteer.submit_samples(1)
        harness.verify_all()
        harness.consume()
    return harness.state.totals.reexecuted_count - before_count


def test_no_forgery_raises_the_expected_sum_of_gain_and_potential():
    for count, tokens, length in itertools.product([0, 1, 20, 500], [0, 99, 10**6], [1, 16384]):
        survival = 1 - compute_audit_rate(Trust(0, count, tokens), SCALE, length)
        for credit, gain in ((count, 1), (tokens, length)):
            assert survival * (gain + (credit + gain) / (SCALE - 1)) <= credit / (SCALE - 1) + 1e-6


def test_rate_falls_with_delivered_samples_and_a_ban_forfeits_them():
    harness = Harness(verification=TRUST_ONLY)
    volunteer = harness.add_volunteer()
    # The expected counts are 35 and 8.
    assert 22 < count_audits(harness, volunteer, 200) < 48
    assert 0 < count_audits(harness, volunteer, 200) < 18
    harness.apply(AddBan(volunteer.worker_id, ""))
    harness.apply(RemoveBan(volunteer.worker_id))
    volunteer.attach([])
    assert 22 < count_audits(harness, volunteer, 200) < 48


def test_doubtful_audit_forfeits_the_reputation():
    harness = Harness(verification=TRUST_ONLY)
    harness.import_account("veteran", 1, 10**9)
    volunteer = harness.add_volunteer(account="veteran")
    [lease] = volunteer.submit_samples(1)
    harness.rescore_all()
    harness.seal_samples(harness.claim_samples()[0], [lease.sample_id])
    harness.report_verdicts(harness.take_checks().audits, True, Outcome.DOUBTFUL)
    assert count_audits(harness, volunteer, 200) > 22


def test_undrawn_sample_of_a_newcomer_is_scored_only_after_the_earlier_audits():
    harness = Harness(verification=TRUST_ONLY)
    harness.take_checks()
    harness.add_volunteer().submit_samples(60)
    checks = harness.take_checks()
    assert len(checks.audits) < 40
    assert checks.rescores == []
    check_invariants(harness.state)
    harness.report_verdicts(checks.audits, True)
    assert len(harness.take_checks().rescores) == 60
