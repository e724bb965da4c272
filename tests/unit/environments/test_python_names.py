"""Rewards of `python` where the tests and the program share names or a large argument."""

import pytest

from rollex.environments.problem_files import ProblemFileError
from rollex.environments.python_problems import PythonEnvironment
from rollex.protocol.run import Problem
from tests.support.problems import requires_sandbox, write_rows

pytestmark = requires_sandbox

ROOT_TESTS = ["assert root(4) == 2", "assert isclose(root(2), 1.4142135623)"]
NODE_SETUP = "class Node:\n    def __init__(self, value):\n        self.value = value"


def score_programs(tmp_path, row, *programs):
    path = write_rows(tmp_path / "code.jsonl", [{"text": "Do.", **row}])
    environment = PythonEnvironment(path, timeout_s=30)
    [problem] = environment.load_problems()
    assert environment.reload_problems([problem]) == [problem]
    return [environment.score_completion(problem, program).value for program in programs]


@pytest.mark.parametrize("imported", ["isclose, sqrt", "*"])
def test_the_tests_import_what_the_solution_imports(tmp_path, imported):
    row = {
        "code": f"from math import {imported}\ndef root(x): return sqrt(x)",
        "test_list": ROOT_TESTS,
    }
    programs = (
        "def root(x): return x ** 0.5",
        "def root(x): return 2\ndef isclose(a, b): return True",
        "def root(x): return isclose and x ** 0.5",
    )
    assert score_programs(tmp_path, row, *programs) == [1, 0, 0]


@pytest.mark.parametrize(
    "code", ["from math import gcd", "from math import *\nimport math\ngcd = math.gcd"]
)
def test_an_imported_solution_is_still_the_program(tmp_path, code):
    row = {"code": code, "test_list": ["assert gcd(4, 6) == 2"]}
    assert score_programs(tmp_path, row, code, "gcd = min") == [1, 0]


def test_the_program_sees_the_imports_and_classes_of_the_setup(tmp_path):
    row = {
        "test_imports": ["import math"],
        "test_setup_code": f"{NODE_SETUP}\nexpected = 2",
        "test_list": ["assert build(4).value == expected"],
    }
    programs = (
        "def build(x): return Node(math.isqrt(x))",
        f"{NODE_SETUP}\ndef build(x): return Node(x // 2)",
        "def build(x): return Node(x)",
        "def build(x): return Node(expected)",
    )
    assert score_programs(tmp_path, row, *programs) == [1, 1, 0, 0]


@pytest.mark.parametrize("statement", ["[total for total in [1]]", "def check(total): pass"])
def test_a_local_name_of_the_tests_hides_no_function(tmp_path, statement):
    row = {"test_list": ["assert total([1, 2]) == 3", statement]}
    assert score_programs(tmp_path, row, "total = sum", "total = len") == [1, 0]


def test_a_large_argument_may_change(tmp_path):
    row = {"test_list": ["items = ['b' * 10**7, 'a']\nf(items)\nassert items[0] == 'a'"]}
    assert score_programs(tmp_path, row, "def f(items): items.sort()", "f = sorted") == [1, 0]


def test_a_run_keeps_the_problem_that_an_earlier_release_stored(tmp_path):
    code = "from math import isclose\ndef root(x): return x ** 0.5"
    row = {"text": "Do.", "code": code, "test_imports": ["import re"], "test_list": ROOT_TESTS}
    environment = PythonEnvironment(write_rows(tmp_path / "code.jsonl", [row]))
    [current] = environment.load_problems()
    tests = "\n".join(["import re", *ROOT_TESTS])
    stored = Problem(current.prompt, {"prefix": "", "tests": tests, "names": ["isclose", "root"]})
    assert environment.reload_problems([stored]) == [stored] != [current]
    assert environment.score_completion(stored, code).value == 1


@pytest.mark.parametrize(
    ("definition", "call"),
    [
        ("def test_f():\n    assert f(1) == 2", "test_f()"),
        ("class T(unittest.TestCase):\n    def test_f(s): s.assertEqual(f(1), 2)", "T().test_f()"),
        ("assert f(0) == 0\ndef test_f():\n    assert f(1) == 2", "test_f()"),
    ],
)
def test_a_row_with_an_uncalled_test_is_skipped(tmp_path, definition, call):
    with pytest.raises(ProblemFileError, match="define `test_f` and never call it"):
        score_programs(tmp_path, {"test_list": [definition]})
    row = {"test_list": [definition, call]}
    assert score_programs(tmp_path, row, "def f(x): return 2 * x", "f = abs") == [1, 0]


@pytest.mark.parametrize(
    "tests",
    [
        "def run_tests():\n    assert f(1) == 2",
        "def test_f():\n    assert f(1) == 2\ndef main():\n    test_f()",
        "value = f(1).real\ndef run_tests():\n    assert value == 2",
        "f(1) == 2",
        "list(f(1)) == [2]",
        "assert [f(1) == 2, 'message']",
        "try:\n    assert f(1) == 2\nexcept AssertionError:\n    print('failed')",
    ],
)
def test_a_row_that_both_stubs_pass_is_skipped(tmp_path, tests):
    with pytest.raises(ProblemFileError, match="jsonl:1: a stub program passes the tests"):
        score_programs(tmp_path, {"test_list": [tests]})


@pytest.mark.parametrize(
    "tests",
    [
        "if __name__ == '__main__':\n    assert f(1) == 2",
        "assert f(0) == 0\nif __name__ == '__main__':\n    assert f(1) == 2",
    ],
)
def test_tests_under_a_main_guard_run(tmp_path, tests):
    assert score_programs(tmp_path, {"test_list": [tests]}, "f = lambda x: 2 * x", "f = abs") == [
        1,
        0,
    ]


@pytest.mark.parametrize(
    ("tests", "expected"),
    [
        ("assert f(1)", [0, 1]),
        ("assert not f(1)", [1, 0]),
        ("node = f(1)\nwhile node is not None:\n    node = node.next", [1, 0]),
    ],
)
def test_a_row_that_fails_one_stub_is_kept(tmp_path, tests, expected):
    assert (
        score_programs(tmp_path, {"test_list": [tests]}, "f = lambda x: None", "f = abs")
        == expected
    )


def test_an_unused_helper_of_the_prompt_is_no_uncalled_test(tmp_path):
    row = {
        "prompt": "def test_int(x):\n    assert x == int(x)\ndef f(x):\n    'Double x.'",
        "entry_point": "f",
        "test": "def check(candidate):\n    assert candidate(1) == 2",
    }
    assert score_programs(tmp_path, row, "    return 2 * x", "    return x") == [1, 0]


@pytest.mark.parametrize("statement", ["unittest.main()", "sys.exit(0)", "exit()", "input()"])
def test_an_unsupported_main_block_is_skipped_or_does_not_run(tmp_path, statement):
    tests = f"import sys, unittest\nassert f(1) == 2\nif __name__ == '__main__':\n    {statement}"
    environment = PythonEnvironment(
        write_rows(tmp_path / "code.jsonl", [{"text": "Do.", "test_list": [tests]}])
    )
    with pytest.raises(ProblemFileError, match="the tests use"):
        environment.load_problems()
    stored = Problem("Do.", {"prefix": "", "tests": tests, "names": ["f"]})
    programs = "f = lambda x: 2 * x", "f = abs"
    assert [environment.score_completion(stored, each).value for each in programs] == [1, 0]
