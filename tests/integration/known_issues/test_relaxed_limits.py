"""Rules that 0.5.0 documented, and that the fix of another bug has relaxed."""

import pytest

from rollex.environments.interface import Score
from rollex.environments.sandbox import Sandbox, SandboxLimits
from rollex.protocol.commands import Outcome, ReportVerdicts, Verdict
from rollex.protocol.settings import RetentionSettings, VerificationSettings
from tests.support.exchange import Harness
from tests.support.known_issues import mark_known_issue
from tests.support.problems import requires_sandbox

FORGIVEN_OUTAGE = pytest.param(True, marks=mark_known_issue("an outage costs only the stake"))


def lose_weights_of_drawn_audit(is_outage):
    """Return the harness, and the leases that the worker has delivered since the draw."""
    harness = Harness(
        max_batch_samples=1000,
        verification=VerificationSettings(0.05, 0.05),
        retention=RetentionSettings(disk_limit_mb=1000),
    )
    harness.import_account("veteran", 1, 1000)
    volunteer = harness.add_volunteer(account="veteran")
    while not harness.verification.audits:
        volunteer.submit_samples(1)
    [sample_id] = harness.verification.audits
    harness.rescore_all()
    harness.take_checks()
    if is_outage:
        harness.advance_time(6)
    harness.publish(20)
    leases = volunteer.submit_samples(2)
    harness.rescore_all()
    while sample_id in harness.verification.audits:
        harness.take_checks()
        error = Verdict(sample_id, True, Outcome.ERROR, has_no_weights=True)
        harness.apply(ReportVerdicts(1, [error]))
    return harness, leases


@pytest.mark.parametrize("is_outage", [False, FORGIVEN_OUTAGE])
def test_audit_that_cannot_run_forfeits_all_trust(is_outage):
    harness, _ = lose_weights_of_drawn_audit(is_outage)
    assert harness.state.workers[0].trust.reputation == 0


@pytest.mark.parametrize("is_outage", [False, True])
def test_samples_after_an_audit_that_cannot_run_are_reexecuted(is_outage):
    harness, leases = lose_weights_of_drawn_audit(is_outage)
    assert {lease.sample_id for lease in leases} <= harness.verification.audits.keys()


@requires_sandbox
@pytest.mark.parametrize(
    "argument_bytes",
    [1, pytest.param(2 * 10**6, marks=mark_known_issue("changed arguments share the reply"))],
)
def test_program_cannot_return_over_8_mb(argument_bytes):
    sandbox = Sandbox(SandboxLimits(timeout_s=30, memory_mb=512))
    program, tests = "def f(text): return 'x' * 10**7", f"assert f('a' * {argument_bytes})"
    assert sandbox.run_tests(program, tests, ["f"]) == Score(0.0)
