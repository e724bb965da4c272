"""The self-test finds a broken scorer without references, and not a slow one."""

from contextlib import nullcontext
from unittest.mock import Mock

import pytest

from rollex.protocol.commands import Outcome
from rollex.verifier import self_test
from rollex.verifier.verdicts import MachineFaultError, create_verdict
from tests.unit.verifier.test_verdicts import SAMPLE


@pytest.mark.parametrize(("error_duration_s", "is_exit_expected"), [(0.1, True), (3.0, False)])
def test_scorer_that_only_fails_ends_the_verifier_unless_it_times_out(
    monkeypatch, error_duration_s, is_exit_expected
):
    monkeypatch.setattr(self_test, "time", clock := Mock())
    subject = self_test.ErrorTest("scorer")
    error = create_verdict(SAMPLE, False, Outcome.ERROR, "device-side assert")
    with pytest.raises(MachineFaultError) if is_exit_expected else nullcontext():
        for time_s in range(0, 60, 3):
            clock.monotonic.return_value = time_s
            subject.check_initial_error(error, error_duration_s)
    assert time_s > 10
