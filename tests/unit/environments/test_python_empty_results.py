"""NumPy broadcasts an empty array against any scalar, so that a comparison checks no element."""

import pytest

from rollex.environments.interface import Score
from rollex.environments.python_problems import PythonEnvironment
from rollex.environments.python_problems.layouts import parse_row
from tests.support.known_issues import mark_known_issue
from tests.support.problems import MBPP_ROW, requires_sandbox, write_rows

pytestmark = requires_sandbox


def build_row(assertion):
    return {
        "prompt": 'def halve(x):\n    """Return half of x."""\n',
        "entry_point": "halve",
        "canonical_solution": "    return x / 2\n",
        "test": f"import numpy as np\ndef check(candidate):\n    {assertion}\n",
    }


@pytest.fixture(scope="module")
def environment():
    return PythonEnvironment("unused", timeout_s=30)


@pytest.mark.parametrize(
    ("assertion", "correct_result", "wrong_result"),
    [
        ("assert np.allclose(candidate(3), 1.5, rtol=1e-07, atol=1e-6)", "x / 2 + 1e-7", "[]"),
        ("assert np.allclose(candidate([]), [])", "[]", "0"),
        ("np.testing.assert_allclose(candidate(3), 1.5)", "x / 2", "[[]]"),
        ("assert np.allclose(np.diff(candidate(1)), 0.5)", "[0.0]", "[0.0, 1.0]"),
        ("assert not np.allclose(candidate(5), [5.0])", "[6.0]", "[]"),
        ("assert np.allclose(candidate([]), 0.0)", "0.0", "x"),
        ("r = candidate(0); assert len(r) == 0 and np.allclose(r, 0.5)", "[]", "[0.5]"),
        ("r = candidate(0); assert np.allclose(r, 0) and np.shape(r) == (0,)", "[]", "0"),
        ("for i in range(len('a')): assert np.allclose(candidate(3), 1.5)", "x / 2", "[]"),
        ("assert np.allclose(candidate(3), 3 / len('ab'))", "x / 2", "[]"),
        ("assert candidate(1) and np.isclose(candidate(0), 0.5).all()", "[0.5] * x", "[1]"),
        ("assert np.allclose(b=candidate(3), a=1.5)", "x / 2", "[]"),
        ("a, b = candidate(3), candidate(0); assert np.allclose(a, 1.5)", "x / 2", "x and []"),
    ],
)
def test_an_empty_value_is_close_only_to_an_empty_one(
    environment, assertion, correct_result, wrong_result
):
    problem = parse_row(build_row(assertion))
    scores = [
        environment.score_completion(problem, f"def halve(x):\n    return {result}")
        for result in (correct_result, wrong_result)
    ]
    assert scores == [Score(1.0), Score(0.0)]


def test_a_row_that_an_empty_result_passes_is_skipped(tmp_path):
    rows = [
        build_row("assert np.isclose(candidate(3), 1.5).all()"),
        build_row("assert np.allclose(candidate(3), 1.5)"),
        MBPP_ROW,
    ]
    environment = PythonEnvironment(write_rows(tmp_path / "code.jsonl", rows), timeout_s=30)
    problem, _ = environment.load_problems()
    assert problem == parse_row(rows[1])


@mark_known_issue("only `allclose` checks sizes, and the row's other case refuses a constant `[]`")
def test_an_empty_result_fails_other_numpy_comparisons(environment):
    row = build_row("assert candidate(0) == 0 and np.isclose(candidate(3), 1.5).all()")
    program = "def halve(x):\n    return x and []"
    assert environment.score_completion(parse_row(row), program) == Score(0.0)
