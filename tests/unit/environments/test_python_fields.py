"""`python` runs the tests of every field of a row, or refuses the row by the field's name."""

import json

import pytest

from rollex.environments.problem_files import UnsolvableRowError
from rollex.environments.python_problems import PythonEnvironment
from rollex.environments.python_problems.layouts import parse_row
from tests.support.problems import requires_sandbox, write_rows

pytestmark = requires_sandbox

BASE, EXTRA = "assert double(1) == 2", "assert double(-3) == -6"
CHECK = "def check(candidate):\n    assert candidate({0}) == 2 * {0}\n"
MBPP = {"prompt": "Double n.", "test_list": [BASE], "code": "def double(n): return 2 * n"}
HUMAN_EVAL = {"prompt": "def double(n):\n    ...", "entry_point": "double", "test": CHECK.format(1)}
CASES = {"question": "Double n.", "tests": {"inputs": ["1"], "outputs": ["2"]}}
EXTRA_CASES = [{"input": "-3", "output": "-6"}]
LEETCODE = {
    "problem_description": "Double n.",
    "prompt": "from typing import *\n",
    "entry_point": "Solution().double",
    "test": "def check(candidate):\n    assert candidate(n = -3) == -6\n",
    "input_output": [{"input": "n = -3", "output": "-6"}],
}
FUNCTION = "def double(n):\n    return 2 * {}"
METHOD = "class Solution:\n    def double(self, n):\n        return 2 * {}"
SCRIPT = "n = int(input())\nprint(2 * {})"


@pytest.fixture(scope="module")
def environment():
    return PythonEnvironment("unused", timeout_s=30)


@pytest.mark.parametrize(
    ("row", "program"),
    [
        (MBPP | {"test": f"for inputs in [0]:\n    {EXTRA}"}, FUNCTION),
        (MBPP | {"entry_point": "double", "test": CHECK.format(-3)}, FUNCTION),
        (MBPP | {"hidden_test_list": [EXTRA]}, FUNCTION),
        (HUMAN_EVAL | {"test_cases": json.dumps([EXTRA])}, FUNCTION),
        (HUMAN_EVAL | {"plus_test": CHECK.format(-3)}, FUNCTION),
        ({"question": "Double n.", "tests": BASE, "assertions": [EXTRA]}, FUNCTION),
        (CASES | {"official_tests": EXTRA_CASES, "num_tests": "2", "test_info": None}, SCRIPT),
        (CASES | {"verification_info": {"language": "python", "test_cases": EXTRA_CASES}}, SCRIPT),
        (CASES | {"inputs": ["-3"], "outputs": ["-6"]}, SCRIPT),
        (LEETCODE, METHOD),
    ],
)
def test_a_program_must_pass_the_tests_of_every_field(environment, row, program):
    problem = parse_row(row)
    completions = [f"```python\n{program.format(each)}\n```" for each in ("n", "abs(n)")]
    assert [environment.score_completion(problem, each).value for each in completions] == [1, 0]


@pytest.mark.parametrize(
    ("row", "name"),
    [
        (HUMAN_EVAL | {"plus_input": [[-3]]}, "plus_input"),
        (HUMAN_EVAL | {"test_cases": EXTRA_CASES}, "test_cases"),
        (MBPP | {"extra_tests": "See the wiki."}, "extra_tests"),
        (CASES | {"unit_tests": [EXTRA]}, "unit_tests"),
        (CASES | {"hidden_tests": [{"stdin": "-3"}]}, "hidden_tests"),
        (CASES | {"figure": "1.png"}, "figure"),
    ],
)
def test_a_field_that_cannot_be_used_refuses_its_row(row, name):
    with pytest.raises((ValueError, UnsolvableRowError), match=name):
        parse_row(row)


def test_a_row_with_a_checker_is_skipped(tmp_path, caplog):
    path = write_rows(tmp_path / "a.jsonl", [CASES | {"generated_checker": "..."}, CASES])
    assert len(PythonEnvironment(path).load_problems()) == 1
    assert "a.jsonl:1: the row has a generated_checker" in caplog.text


def test_the_prompt_has_every_part_of_the_statement():
    row = CASES | {"context": "n is an integer.", "output_format": "One line."}
    expected = "n is an integer.\n\nDouble n.\n\nOutput format:\nOne line.\n\nWrite a Python"
    assert parse_row(row).prompt.startswith(expected)
    assert parse_row(LEETCODE).prompt.startswith("Double n.")


def test_a_run_of_0_7_0_keeps_its_problems(tmp_path):
    rows = [MBPP | {"test": EXTRA}, CASES | {"note": "Small."}, HUMAN_EVAL | {"plus_input": [[2]]}]
    stored = [parse_row(row, rules_version=3) for row in rows]
    assert "-3" not in str(stored) and "Small" not in str(stored)
    assert PythonEnvironment(write_rows(tmp_path / "a", rows)).reload_problems(stored) == stored
