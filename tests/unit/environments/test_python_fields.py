"""`python` runs the tests of every field of a row, or refuses the row by the field's name."""

import json

import pytest

from rollex.environments.problem_files import UnsolvableRowError
from rollex.environments.python_problems import PythonEnvironment
from rollex.environments.python_problems.layouts import parse_row
from tests.support.known_issues import mark_known_issue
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
TEST = "def test_double():\n    {}"
TEST_CASE = "import unittest\nclass Cases(unittest.TestCase):\n def test_a(self): {}"
CALLED_CHECK = CHECK + "check(double)"
INPUT_SCRIPT = "test_input = {}\nassert double(test_input) == 2 * test_input"
HELPER = "def check_equal(a, b): assert a == b\ncheck_equal(double(1), 2)"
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
        (MBPP | {"test": EXTRA, "sample_tests": "print(double(int(input())))"}, FUNCTION),
        *(
            ({"question": "?", "tests": first, "hidden_tests": second}, FUNCTION)
            for first, second in [
                (TEST_CASE.format(EXTRA), TEST_CASE.format(BASE)),
                (CALLED_CHECK.format(-3), CALLED_CHECK.format(1)),
                (INPUT_SCRIPT.format(-3), INPUT_SCRIPT.format(1)),
                (HELPER, "check_equal(double(-3), -6)"),
            ]
        ),
        (HUMAN_EVAL | {"hidden_tests": ["assert candidate(-3) == -6"]}, FUNCTION),
        (
            {"question": "?", "tests": TEST.format(EXTRA), "visible_tests": TEST.format(BASE)},
            FUNCTION,
        ),
        (
            CASES | {"official_tests": EXTRA_CASES, "train_test": "train", "examples": ["1 -> 2"]},
            SCRIPT,
        ),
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
        (MBPP | {"extra_tests": "We assert nothing here."}, "extra_tests"),
        (CASES | {"unit_tests": [EXTRA]}, "unit_tests"),
        (CASES | {"hidden_tests": [{"stdin": "-3"}]}, "hidden_tests"),
        ({"question": "?", "test": f"N = 1\n{TEST.format(BASE)}", "my_tests": "N = 2 == 2"}, "`N`"),
        ({"question": "?", "tests": [CHECK.format(-3), CALLED_CHECK.format(1)]}, "`check`"),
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


@pytest.mark.parametrize("change", ["append", "prepend", "repair", "option", "none"])
def test_a_reload_notices_rows_that_it_would_load(tmp_path, change):
    rows = [CASES | {"solution": "print(0)", "tests": EXTRA_CASES}, CASES]
    rows.append(CASES | {"question": "If there are several, print any."})
    stored = PythonEnvironment(write_rows(tmp_path / "a", rows)).load_problems()
    new_row = CASES | {"question": "Another."}
    changed = {
        "append": [*rows, new_row],
        "prepend": [new_row, *rows],
        "repair": [new_row, *rows[1:]],
    }
    path = write_rows(tmp_path / "b", changed.get(change, [row | {"id": 1} for row in rows]))
    environment = PythonEnvironment(path, keep_multiple_outputs=change == "option")
    assert (environment.reload_problems(stored) == stored) == (change == "none")


@pytest.mark.parametrize(
    ("fields", "new_fields", "is_noticed"),
    [
        ({}, {"question": "Another."}, True),
        ({}, {}, False),
        ({}, {"question": "If there are several, print any."}, False),
        ({}, {"tests": [{"input": "1", "output": each} for each in "23"]}, False),
        ({"solution": "print(2 * int(input()))"}, {"question": "Halve.", "solution": "0"}, False),
        pytest.param(
            {"solution": "print(2 * int(input()))"},
            {"question": "Another."},
            True,
            marks=mark_known_issue("the row's solution may have failed under 0.7.0"),
        ),
    ],
)
def test_a_reload_notices_a_row_after_the_problems_that_0_7_0_stored(
    tmp_path, fields, new_fields, is_noticed
):
    row = CASES | fields
    stored = [parse_row(row, rules_version=3)]
    environment = PythonEnvironment(write_rows(tmp_path / "a", [row, row | new_fields]))
    assert environment.reload_problems(stored) == ([] if is_noticed else stored)


def find_skip_reason(environment, tests):
    row = {"question": "Write `f`.", "test": f"import pytest, unittest\n{tests}"}
    return environment._find_defect(row, parse_row(row)) or ""


@pytest.mark.parametrize(
    ("tests", "reason"),
    [
        ("@pytest.fixture(scope='module')\ndef n(): return []", "scope='module'"),
        ("@pytest.fixture(scope='module')\ndef n(): return 2", ""),
        ("from pytest import fixture as x\n@x(name='n')\ndef m(): return 1", "name='n'"),
        ("@pytest.mark.parametrize('n', [2], indirect=True)\ndef test_b(n): f(n)", "indirect"),
        ("@pytest.mark.xfail(raises=KeyError)\ndef test_b(): f(1)", "raises=KeyError"),
        ("@pytest.mark.filterwarnings('error')\ndef test_b(): f(1)", "filterwarnings"),
        ("def test_b():\n with pytest.raises(KeyError, check=bool): f(1)", "check=bool"),
        ("def test_b():\n with pytest.warns(UserWarning): f(1)", "pytest.warns"),
        ("def test_b():\n typename = 'list'\n assert f([2]) != typename", ""),
        ("def setUpModule(): pass", "setUpModule"),
        ("class Checks:\n __test__ = True", "__test__"),
        ("class A(unittest.TestCase):\n @pytest.fixture\n def n(self): pass", "class A"),
        ("def test_b(): assert Counter(f([1])) == Counter([1])", "`Counter` without importing"),
        ("@pytest.mark.slow\ndef test_b(): assert f([2]) == pytest.approx([2], rel=0.1)", ""),
        ("from solution import Counter\ndef test_b(): assert Counter(1) == 2", ""),
    ],
)
def test_a_row_whose_verdict_could_differ_from_pytest_is_skipped(environment, tests, reason):
    defect = find_skip_reason(environment, f"def test_a(): assert f([1]) == [1]\n{tests}")
    assert reason in defect and bool(defect) == bool(reason)


@pytest.mark.parametrize(("argument", "is_skipped"), [("items", True), ("items[:]", False)])
def test_a_row_that_an_emptied_argument_passes_is_skipped(environment, argument, is_skipped):
    tests = f"def test_a():\n items = [2, 1]\n assert f({argument}) == sorted(items)"
    assert ("empties its arguments" in find_skip_reason(environment, tests)) == is_skipped


@pytest.mark.parametrize(
    ("result", "expected", "score"),
    [
        ("numpy.array([[6.0, 6.0]])", "approx(6)", 1),
        ("numpy.array([6.0, 7.0])", "approx(6)", 0),
        ("2 * 10**17 + 1", "approx(2 * 10**17, abs=0)", 0),
    ],
)
def test_approx_compares_as_pytest_does(environment, result, expected, score):
    problem = parse_row({"question": "?", "test": f"def test_a(): assert f() == pytest.{expected}"})
    program = f"import numpy\ndef f(): return {result}"
    assert environment.score_completion(problem, program).value == score


@pytest.mark.parametrize(
    ("tests", "is_skipped"),
    [
        ("def test_a():\n for n in range(10**6): assert abs(f(n) - 2 * n) < 1", True),
        ("n = 0\nwhile n < 10**6:\n n += 1\n assert f(n) == 2 * n", True),
        ("for n in range(1000): assert f(n) == 2 * n", False),
        (
            "def test_a():\n with pytest.raises(ValueError):\n  for n in range(10**6): f(3 - n)",
            False,
        ),
        (
            "def test_a():\n try: f(-1)\n except ValueError: pass\n"
            " for n in range(10**6): assert f(n) == n",
            True,
        ),
        ("n = 0\ntry:\n while n < 10**6:\n  n += 1\n  f(n)\nexcept KeyError: assert n == 3", False),
        ("a = [2, 1]\nwhile len(a) > 0: n = f(a)\nassert n == 2", False),
        ("a = [2, 1]\nwhile a != []: n = f(a)\nassert n == 2", False),
        ("n = 9\nwhile n != 1: n = f(n)\nassert f(2) == 1", False),
        pytest.param(
            "n = 0\nwhile n < 10**6: n = f(n)\nassert n == 10**6",
            True,
            marks=mark_known_issue("the program's results decide the number of calls"),
        ),
    ],
)
def test_a_row_with_too_many_calls_is_skipped_without_a_solution(environment, tests, is_skipped):
    assert ("over 250,000 times" in find_skip_reason(environment, tests)) == is_skipped


@mark_known_issue("only a phrase or a checker's field shows that a row has several outputs")
def test_a_row_with_several_correct_outputs_is_skipped_or_accepts_each(environment):
    row = {"question": "Print a divisor of n above 1.", "tests": [{"input": "6", "output": "2"}]}
    is_skipped = environment._find_defect(row, parse_row(row))
    assert is_skipped or environment.score_completion(parse_row(row), "print(input())").value == 1


@pytest.mark.parametrize(
    ("text", "is_skipped"),
    [
        ("If there are multiple ways to select them, pick any of them.", True),
        ("If there are many optimal trees, output a description of any one of them.", True),
        ("Print YES in the first line and any correct coloring in the second.", True),
        ("Print s, where s is any binary string satisfying the conditions.", True),
        ("Print the addresses, one per line in the arbitrary order.", True),
        ("The interactor is not adaptive.", True),
        ("Выведите любой из них.", True),
        ("If there are multiple such hooks, he chooses any of them.", False),
        ("Print the maximal length of any valid path.", False),
        pytest.param(
            "Print the count of bacteria when you finally find any microscope.",
            False,
            marks=mark_known_issue("a phrase of the story counts like one about the output"),
        ),
    ],
)
def test_a_phrase_shows_several_correct_outputs(environment, text, is_skipped):
    row = CASES | {"question": text}
    assert bool(environment._find_defect(row, parse_row(row))) == is_skipped
