"""Rules that 0.5.0 documented, and that the fix of another bug has relaxed."""

import pytest

from rollex.environments.interface import Score
from rollex.environments.sandbox import Sandbox, SandboxLimits
from tests.support.known_issues import mark_known_issue
from tests.support.problems import requires_sandbox


@requires_sandbox
@pytest.mark.parametrize(
    "argument_bytes",
    [1, pytest.param(2 * 10**6, marks=mark_known_issue("changed arguments share the reply"))],
)
def test_program_cannot_return_over_8_mb(argument_bytes):
    sandbox = Sandbox(SandboxLimits(timeout_s=30, memory_mb=512))
    program, tests = "def f(text): return 'x' * 10**7", f"assert f('a' * {argument_bytes})"
    assert sandbox.run_tests(program, tests, ["f"]) == Score(0.0)
