"""The bound on forgeries holds on the state machine, however the forger's audit ends."""

from statistics import mean

from rollex.protocol.commands import Outcome, ReportVerdicts, Verdict
from rollex.protocol.settings import RetentionSettings, VerificationSettings
from tests.support.exchange import Harness

# The audit rate is at its floor of 25% from a credit of 36 on.
SETTINGS, CREDIT = VerificationSettings(0.25, 0.25), 36
BOUND = CREDIT / (SETTINGS.probation_count - 1)


def count_consumed_forgeries(secret):
    """Forge until the first draw, and again while that audit is pending."""
    retention = RetentionSettings(disk_limit_mb=1000)
    harness = Harness(secret, verification=SETTINGS, retention=retention)
    harness.import_account("forger", 1, CREDIT)
    forger = harness.add_volunteer(account="forger")
    while not harness.verification.audits:
        forger.submit_samples(1)
    [lost_id] = harness.verification.audits
    harness.rescore_all()
    consumed_count = len(harness.consume())
    harness.take_checks()
    harness.advance_time(6)
    harness.publish(10)
    forger.submit_samples(8)
    harness.rescore_all()
    while lost_id in harness.verification.audits:
        harness.take_checks()
        error = Verdict(lost_id, True, Outcome.ERROR, has_no_weights=True)
        harness.apply(ReportVerdicts(1, [error]))
    return consumed_count + len(harness.consume())


def test_audit_that_is_lost_in_an_outage_buys_no_second_burst():
    # A uniform draw passes 3 forgeries. The standard error is 0.11.
    assert 2.5 < mean(count_consumed_forgeries(str(seed)) for seed in range(1000)) <= BOUND
