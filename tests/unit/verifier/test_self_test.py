"""The self-test finds a broken scorer without references, and no fault in a correct policy."""

from contextlib import nullcontext
from unittest.mock import Mock

import numpy as np
import pytest

from rollex.policies.tolerant import Tolerance
from rollex.protocol.commands import Outcome
from rollex.protocol.payloads import decode_payload
from rollex.verifier import self_test
from rollex.verifier.verdicts import MachineFaultError, create_verdict
from tests.unit.verifier.test_verdicts import PROBLEMS, SAMPLE, create_payload


@pytest.mark.parametrize(("error_duration_s", "is_exit_expected"), [(0.1, True), (3.0, False)])
async def test_scorer_that_only_fails_ends_the_verifier_unless_it_times_out(
    monkeypatch, error_duration_s, is_exit_expected
):
    monkeypatch.setattr(self_test, "time", clock := Mock())
    subject = self_test.SelfTest(Mock(), PROBLEMS, b"")
    error = create_verdict(SAMPLE, False, Outcome.ERROR, "device-side assert")
    with pytest.raises(MachineFaultError) if is_exit_expected else nullcontext():
        for time_s in range(0, 60, 3):
            clock.monotonic.return_value = time_s
            await subject.check_scorer([SAMPLE], [b""], [error], error_duration_s)
    assert time_s > 10


@pytest.mark.parametrize("mismatch_margin", [0.1, 10.0, 1000.0])
async def test_correct_policy_keeps_its_doubt_at_any_mismatch_margin(mismatch_margin):
    async def verify_payloads(_weights, _jobs, payloads):
        errors = np.abs(decode_payload(payloads[0]).generation.log_probabilities)
        return [Tolerance(mismatch_margin=mismatch_margin).classify_errors(errors)]

    subject = self_test.SelfTest(Mock(verify_payloads=verify_payloads), PROBLEMS, b"")
    doubt = create_verdict(SAMPLE, True, Outcome.DOUBTFUL, "")
    assert await subject.check_refutation(nullcontext, SAMPLE, create_payload(None), doubt) is doubt
