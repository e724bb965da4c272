"""The mean latency of checks, from which their timeouts and the retention of audits follow."""

import pytest

from rollex.protocol.commands import Outcome
from tests.unit.exchange.test_faulty_verifiers import FAULTY, Scenario


@pytest.mark.parametrize("is_audit", [False, True])
def test_burst_of_overdue_passes_raises_the_mean_only_to_their_latency(is_audit):
    scenario = Scenario(is_audit, min_batch_samples=1000, max_batch_samples=1000)
    for _ in range(150):
        scenario.add_volunteer().submit_samples(1)
    if is_audit:
        scenario.rescore_all()
    samples = []
    while assigned_samples := scenario.take_samples(FAULTY):
        samples += assigned_samples
    assert len(samples) == 150

    scenario.advance_while_polling(5)
    scenario.report_verdicts(samples, is_audit, Outcome.PASS, verifier_id=FAULTY)

    assert 4_000 < scenario.state.check_latencies_ms[is_audit] < 6_000
