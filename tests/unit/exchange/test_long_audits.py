"""One long audit holds its own worker's samples, and does not stop the others' leases."""

from rollex.protocol.commands import Outcome
from rollex.protocol.messages import WaitReason
from rollex.protocol.samples import SampleState
from tests.support.exchange import Harness, check_invariants
from tests.unit.exchange.test_pending_audits import withhold_sample


def test_samples_behind_a_long_audit_do_not_fill_the_task_limit():
    harness = Harness(min_batch_samples=4, max_batch_samples=4)
    audited, other = withhold_sample(harness), harness.add_volunteer()
    audits = harness.take_checks().audits
    for lease in audited.request_grant(64).leases:
        audited.submit(lease)
    harness.rescore_all()
    held_count = harness.state.state_counts[SampleState.ACKNOWLEDGED]
    assert not other.request_grant(1).leases

    for _ in range(40):
        harness.advance_time(1)
        harness.take_checks()
        for volunteer in (audited, other):
            volunteer.request_grant(0)
    assert audited.request_grant(1).wait_reason is WaitReason.STANDBY
    for lease in other.request_grant(64).leases:
        other.submit(lease)
    harness.rescore_all()
    assert len(harness.consume()) == held_count

    harness.report_verdicts(audits, True)
    harness.advance_time()
    assert len(harness.consume()) == held_count
    assert audited.request_grant(1).leases
    check_invariants(harness.state)


def test_samples_of_a_suspected_worker_do_not_fill_the_task_limit():
    harness = Harness(min_batch_samples=4, max_batch_samples=4)
    suspected, other = harness.add_volunteer(), harness.add_volunteer()
    for lease in suspected.request_grant(64).leases:
        suspected.submit(lease)
    first, *later = harness.take_checks(peers=["other"]).rescores
    harness.report_verdicts(later, False)
    harness.report_verdicts([first], False, Outcome.FAIL)
    assert not other.request_grant(1).leases

    for _ in range(40):
        harness.advance_time(1)
        harness.take_checks(0, 0)
        other.request_grant(0)
    assert len(other.request_grant(64).leases) == 1 + len(later)
    check_invariants(harness.state)
