"""Wrong rewards of `python` that its limits on size and time cause."""

import pytest

from rollex.environments.interface import Score
from rollex.environments.problem_files import UnsolvableRowError
from rollex.environments.python_problems import PythonEnvironment, layouts
from rollex.environments.sandbox import Sandbox, SandboxLimits, runner
from tests.support.known_issues import mark_known_issue
from tests.support.problems import requires_sandbox
from tests.unit.environments.test_python_boundary import QUERIES, SUMS

pytestmark = requires_sandbox


@pytest.fixture(scope="module")
def sandbox():
    return Sandbox(SandboxLimits(timeout_s=30, memory_mb=512))


def test_a_program_that_fails_only_a_large_case_gets_no_reward(monkeypatch):
    monkeypatch.setattr(layouts, "_MAX_CASE_BYTES", 100)
    tests = {"inputs": ["a", "a" * 200], "outputs": ["1", "200"]}
    try:
        problem = layouts.parse_row({"question": "Print the line's length.", "tests": tests})
    except UnsolvableRowError:
        return
    environment = PythonEnvironment("unused", timeout_s=30)
    assert environment.score_completion(problem, "print(len(input()[:9]))") == Score(0.0)


@mark_known_issue("bug 496: a correct program gets no score if its round trips use up the time")
def test_a_correct_program_scores_1_although_round_trips_use_up_the_time(sandbox, monkeypatch):
    monkeypatch.setattr(runner, "_MAX_TOTAL_TIME_S", 2.0)
    try:
        score = sandbox.run_tests("f = lambda i: i + 1", "i = 0\nwhile i < 10**6: i = f(i)", ["f"])
    except runner.RoundTripLimitError:
        score = None
    assert score == Score(1.0)


def test_a_temporary_change_of_an_idle_container_is_seen(sandbox):
    tests = QUERIES.format(50) + "items[0] = 7\nassert sums.get_first() == 0\nitems[0] = 0"
    assert sandbox.run_tests(SUMS, tests, ["f"]) == Score(0.0)


@pytest.mark.parametrize(("first", "expected"), [(0, 0.0), (7, 1.0)])
def test_the_tests_see_a_temporary_change_by_the_program(sandbox, first, expected):
    tests = f"sums.set_first(7)\nassert items[0] == {first}\nsums.set_first(0)"
    assert sandbox.run_tests(SUMS, QUERIES.format(50) + tests, ["f"]) == Score(expected)


@pytest.mark.parametrize(
    ("program", "tests"),
    [
        ("def g():\n global count\n count += 1", "g()\nassert count == 1"),
        ("g = bytes(400_000_000).__len__", "assert len(bytes(400_000_000)) == g()"),
    ],
)
def test_a_pass_stands_if_only_one_process_would_fail_it(sandbox, program, tests):
    """With every container watched, these queries would time out."""
    sources = f"{SUMS}count = 0\n{program}", QUERIES.format(10000) + tests
    assert sandbox.run_tests(*sources, ["f", "g", "count"]) == Score(1.0)


def test_a_pass_stands_if_the_run_without_dormancy_times_out(sandbox, monkeypatch):
    """In one process, the program's decimal precision applies to the tests too."""
    monkeypatch.setattr(runner, "_MAX_REFUTATION_TIME_S", 0.5)
    program = f"{SUMS}import decimal\ndecimal.getcontext().prec = 2"
    tests = QUERIES.format(10000) + "import decimal\nassert decimal.Decimal(100) + 1 == 101"
    assert sandbox.run_tests(program, tests, ["f"]) == Score(1.0)


@mark_known_issue("bug 497: a pass stands if the run without dormancy times out")
def test_a_temporary_change_is_seen_after_many_calls(sandbox):
    tests = QUERIES.format(10000) + "items[0] = 7\nassert sums.get_first() == 0\nitems[0] = 0"
    assert sandbox.run_tests(SUMS, tests, ["f"]) == Score(0.0)
