"""The limit on what a `python` program returns: 8 MB, plus twice the largest call's arguments."""

import pytest

from rollex.environments.sandbox import Sandbox, SandboxLimits
from tests.support.problems import requires_sandbox


@requires_sandbox
@pytest.mark.parametrize("argument_bytes", [1, 2 * 10**6])
@pytest.mark.parametrize(("excess_bytes", "expected"), [(-1000, 1.0), (1000, 0.0)])
def test_result_is_accepted_up_to_the_limit(argument_bytes, excess_bytes, expected):
    sandbox = Sandbox(SandboxLimits(timeout_s=30, memory_mb=512))
    result_bytes = 8 * 10**6 + 2 * argument_bytes + excess_bytes
    program = f"def f(text): return 'x' * {result_bytes}"
    score = sandbox.run_tests(program, f"assert f('a' * {argument_bytes})", ["f"])
    assert score.value == expected
