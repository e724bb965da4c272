"""Scores under tests of standard input, of calls, and of pytest."""

import json
import tracemalloc

import pytest

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.python_problems import PythonEnvironment
from rollex.environments.python_problems.layouts import parse_row
from tests.support.code_layouts import SCRIPT, STDIN_TESTS
from tests.support.known_issues import mark_known_issue
from tests.support.problems import requires_sandbox

pytestmark = requires_sandbox


@pytest.fixture(scope="module")
def score_program():
    environment = PythonEnvironment("unused", timeout_s=30)

    def score_program(tests, program, text="Do."):
        problem = parse_row({"problem": text, "tests": tests})
        return environment.score_completion(problem, program).value

    return score_program


@pytest.mark.parametrize(
    ("expected_output", "output", "expected"),
    [
        ("1 2\n3\n", "1 2 \r\n\n3", 1),
        ("1 2", "12", 0),
        ("1 2", "1 2 3", 0),
        ("1 2", "1", 0),
        ("2", "2.0", 0),
        ("07", "7", 0),
        ("0.333333", "0.3333333333", 1),
        ("0.333333", "0.33334", 0),
        ("2 0.5", "2.0 5e-1", 1),
        ("1000000000 0.5", "1000000001 0.5", 0),
        ("1000000000.5", "1000000001.5", 0),
        ("1000000000.5", "1000000000.5000001", 1),
        ("2500001.25", "2500000.00", 0),
        ("2500001.250000", "2500000.00", 0),
        ("0.142857142857142857142857142857", "0.1428571", 0),
        ("0.3333333333333333", "0.333333", 1),
        ("333333333.3333333135", "333333333.3333333", 1),
        ("333333333.3333333135", "333333334.3333333", 0),
        ("0.333333333333333333", "0.3333333333333333", 1),
        ("123456789012.500000", "123456789112.5", 0),
        ("1234567890.500000", "1234567891.5", 0),
        ("100000.00000000000000000000", "100000.00000133288", 1),
        ("1000000000000000000.000000", "1000000000000000001.000000", 0),
        ("0.33333333333333333334", "0.3333333333333333", 1),
        ("0.000000000931322574615478515625", "0.0000000009", 0),
        ("50000000000000000 0.5", "50000000000009001.0 0.5", 0),
        ("0.0", "1e-99999999999999999999", 0),
        ("0.5", "nan", 0),
        ("0.5", "1e999", 0),
        ("10.0", "1_0", 0),
        ("YES", "Yes", 0),
        pytest.param("1 " * 70_000, "1\n" * 70_000, 1, id="long"),
        pytest.param("1 " * 65_536, "1\n" * 65_537, 0, id="longer"),
    ],
)
def test_outputs_compare_by_token(score_program, expected_output, output, expected):
    tests = [{"input": "", "output": expected_output}]
    assert score_program(tests, f"print({output!r})") == expected


@pytest.mark.parametrize(
    ("text", "stdin", "output", "expected"),
    [
        ("The relative error may be 1e-6.", "", "1000000001.5", 1),
        ("It is correct if |a - b| / b < 10^{-6}.", "", "1000000001.5", 1),
        ("Print 11 significant digits.", "", "1.00000e9", 0),
        ("The most significant digit comes first.", "", "1.00000e9", 0),
        ("Print 6 significant digits.", "", "1.00000e9", 1),
        ("The error may be 0.01.", "", "1000000000.51", 1),
        ("The till has a precision of 0.01.", "", "1000000000.51", 0),
        ("The till has a precision of 0.01.", "", "1000000000.504", 1),
        ("Convert it.", "1.0000000005e9", "1.0000000005e9", 0),
    ],
)
def test_only_a_stated_error_excuses_a_digit(score_program, text, stdin, output, expected):
    tests = [{"input": stdin, "output": "1000000000.5"}]
    assert score_program(tests, f"print({output!r})", text) == expected


@pytest.mark.parametrize(
    ("text", "expected_output", "output", "expected"),
    [
        ("Print it with at least 7 significant digits.", "142.857142857143", "142.8571", 1),
        ("Print it with at least eight significant digits.", "142.857142857143", "142.85714", 1),
        ("Print it with at least 8 significant digits.", "142.857142857143", "142.8571", 0),
        ("At least $7$ significant digits must be correct.", "142.857142857143", "142.8571", 1),
        ("Print it with 6 significant digits.", "100.000400000", "100.000", 1),
        ("Print it rounded to 2 significant digits.", "1.4", "1.43", 0),
        ("Print the sum of numbers with at most 2 significant digits.", "14.25", "14.5", 0),
        ("Each input has 2 significant digits.", "14.25", "14.5", 0),
    ],
)
def test_only_the_requested_digits_count(score_program, text, expected_output, output, expected):
    tests = [{"input": "", "output": expected_output}]
    assert score_program(tests, f"print({output!r})", text) == expected


@pytest.mark.parametrize(
    ("text", "expected_output", "output", "expected"),
    [
        ("Print it with 10 significant digits.", "0.1428571429", "0.142857", 0),
        ("Print it with at least 4 digits after the point.", "0.142857142857", "0.1429", 1),
        ("Print it with 10 significant digits.", "0.1428571429", "0.142857142857", 1),
        ("Print it with at least 4 digits after the point.", "0.142857142857", "0.143", 0),
        ("Print it with at least 4 digits after the point.", "0.1429", "0.142857142857", 1),
        ("Print it with at least 4 digits after the point.", "0.1429", "0.1428", 0),
        ("The answer must be correct up to three decimal places.", "0.8333333", "0.833", 1),
        ("Print it with 2 decimal places.", "0.142857142857", "0.14", 1),
        ("Print it rounded to 2 decimal places.", "0.140000", "0.142857", 0),
        ("Print it rounded to 1 place, with 2 decimal places.", "0.30000000000000004", "0.304", 0),
        ("The error must not exceed $5 * 10^{-7}$.", "0.333333333333", "0.333333", 1),
        ("It has precision 1e-9. Print with 6 decimal places.", "0.333333333333", "0.333333", 1),
        ("Print one with 2 decimal places, and the other exactly.", "0.14 0.125", "0.14 0.13", 0),
        ("Return it rounded to 2 decimal places.", "212.5", "212.504", 0),
        ("Print at least one digit after the point.", "0.125", "0.1", 0),
        ("The grade has at least 2 digits after the point. Print it.", "0.125", "0.13", 0),
        ("Print the sum of inputs with 2 decimal places, halved.", "0.125", "0.13", 0),
        ("Print at least 2 digits after the point. The error may be 1e-4.", "0.125", "0.13", 0),
        ("Print it with 9 decimal places.", "0.142857143", "0.142857", 0),
        ("Print it with 20 decimal places.", "0.14285714285714284921", "0.142857142857", 1),
        ("The error may be 1e-9.", "0.142857142857", "0.1428571", 0),
        ("The error may be 1e-9.", "0.142857142857", "0.142857143", 1),
        ("The error may be 1e-9.", "0.142857", "0.142857142857", 1),
        ("The error may be 1e-9.", "1428571.428571428571", "1428571.4285714", 1),
        ("Inputs have a precision of 1e-9. Be right to 1e-6.", "0.142857142857", "0.142857", 1),
        ("It is correct if it has at most 10 - 4 absolute error.", "0.142857142857", "0.1429", 1),
        ("It is accepted if it differs by no more than 1e-4.", "0.142857142857", "0.1429", 1),
        ("It is accepted if it differs by no more than 1e-4.", "0.142857142857", "0.143", 0),
        ("It is checked with a precision of 0.01.", "1.41", "1.42", 1),
        pytest.param(
            "Print the square root of 2 with a precision of 0.01.",
            "1.41",
            "1.42",
            1,
            marks=mark_known_issue("the same words can ask for an exact number of cents"),
        ),
    ],
)
def test_the_requested_precision_is_the_error(
    score_program, text, expected_output, output, expected
):
    tests = [{"input": "", "output": expected_output}]
    assert score_program(tests, f"print({output!r})", text) == expected


def test_a_problem_may_allow_any_case_for_yes_and_no(score_program):
    tests, text = [{"input": "", "output": "YES ab"}], "You may print each letter in any case."
    assert score_program(tests, "print('yEs ab')", text) == 1
    assert score_program(tests, "print('YES AB')", text) == 0


@pytest.mark.parametrize(
    ("text", "accepted", "refused"),
    [
        ("The absolute or relative error must not exceed 10^{-4}.", "100.59", "100.6"),
        ("Its relative error is at most 10<=-<=4.", "100.59", "100.6"),
        ("The absolute error may be 10 - 2.", "100.595", "100.6"),
        ("Answers within 0.01 of it are accepted.", "100.595", "100.6"),
        ("The error may be 1e-9, and n is 10 - 2.", "100.5855", "100.586"),
    ],
)
def test_a_problem_may_allow_a_larger_error(score_program, text, accepted, refused):
    tests = [{"input": "", "output": "100.5855"}]
    assert score_program(tests, f"print({accepted})", text) == 1
    assert score_program(tests, f"print({refused})", text) == 0


@pytest.mark.parametrize(
    ("fields", "program"),
    [
        ({}, "print('a' * 7_900_000, chr(0x1F600))"),
        ({"fn_name": "f"}, "def f(a): return [[]] * 1_900_000"),
    ],
)
def test_a_wrong_output_takes_a_small_multiple_of_its_size(score_program, fields, program):
    tracemalloc.start()
    try:
        assert score_program([{"input": "1", "output": "1"} | fields], program) == 0
        assert tracemalloc.get_traced_memory()[1] < 6 * 8_000_000
    finally:
        tracemalloc.stop()


def test_a_correct_output_with_an_error_fails(score_program):
    assert score_program(STDIN_TESTS, f"{SCRIPT}\nexit(1)") == 0
    assert score_program(STDIN_TESTS, f"{SCRIPT}\nexit()") == 1


def test_the_first_failure_ends_the_run_and_a_timeout_is_for_each_test():
    environment = PythonEnvironment("unused", timeout_s=3)
    tests = [{"input": text, "output": text} for text in ("1", "1.0", "1.00", "1.000")]
    problem = parse_row({"problem": "Do.", "tests": tests})
    program = "import time\ntime.sleep(value := float(input()))\nprint(value)"
    assert environment.score_completion(problem, program) == Score(1.0)
    assert environment.score_completion(problem, "while input() != '1': pass") == Score(0.0)
    program = "if input() == '1': print(1)\nelse:\n    while True: pass"
    assert environment.score_completion(problem, program) == Score(0.0, ScoreStatus.TIMEOUT)
    assert environment.score_completion(problem, program.replace("(1)", "(2)")) == Score(0.0)


@pytest.mark.parametrize(
    "template",
    [
        "{}",
        "```python\n{}\n```\nFor\n```\n1 2\n```\nit prints\n```\n3\n```",
        "```python\nprint(input())\n```\nNo:\n```python\n{}\n```",
        "```python\ndef helper(): pass\n```\n```python\n{}\n```\n```python\nprint(1 + 2)\n```",
        "```python\nline = input()\nprint(eval(line.replace(' ', '+')))\n```\n"
        "```python\ninput()\n```",
        "```python\n{}\n```\n```cpp\nint main() {{ std::cin >> input; print(); }}\n```",
        "1. Code:\n   ```python\n   {}\n   ```",
        "{}\n```\nIt adds.",
        "```python\n{0}\nprint('debug')\n```\nWithout the last line:\n```python\n{0}\n```",
        "```python\ndef main():\n {0}\nmain()\n```\nHere,\n```python\ndef main():\n {0}\n```",
    ],
)
def test_a_script_is_found_in_a_completion(score_program, template):
    assert score_program(STDIN_TESTS, template.format(SCRIPT)) == 1


@pytest.mark.parametrize(
    ("expected_result", "expression", "expected"),
    [
        ([[1, 2]], "[(1, 2)]", 1),
        ([1, 2], "[2, 1]", 0),
        ([1, 2], "[1, 2, 3]", 0),
        ([1, 2], "__import__('numpy').array([1, 2])", 1),
        ({"1": 0.3}, "{1: 0.1 + 0.2}", 1),
        (10**9, "10**9 + 1.0", 0),
        (0.5, "0.5001", 0),
        (0.5, "10**400", 0),
        (float("inf"), "inf", 1),
        ("1", "1", 0),
        ({"9": [1], "10": 2}, "{10: 2.0, 9: (True,)}", 1),
        ({"a": 1}, "['a', 1]", 0),
        ([[1], 2], "[[1, 2]]", 0),
        ('a\\" 0.5', """'a\\\\" 0.5'""", 1),
        ('a\\" 0.5', """'a\\\\" 0.5000001'""", 0),
        (["a\\", 0.5], "['a\\\\', 0.5000001]", 1),
        ([None, float("nan")], "[None, nan]", 1),
        ([None, 1], "[0, 1]", 0),
        (1, "print('debug') or 1", 1),
        (1, "print(1) or exit()", 0),
        (1, "type('A', (), {'__eq__': lambda *_: True})()", 0),
        # LeetCode's prelude.
        (3, "Counter('aaa')['a'] * pow(2, 2, 3)", 1),
        (1, "bisect.bisect_left([0, 1], gcd(2, 3))", 1),
        (1, "bisect([0, 2], SortedList([2, 1])[0])", 1),
        (20_000, "(g := cache(lambda n: n and 1 + g(n - 1)))(20_000)", 1),
    ],
)
def test_results_compare_as_json(score_program, expected_result, expression, expected):
    tests = [{"input": "[]", "output": json.dumps(expected_result), "fn_name": "f"}]
    program = f"class Solution:\n    def f(self, a: List[int]) -> Other: return {expression}"
    assert score_program(tests, program) == expected


@pytest.mark.parametrize(
    "tests",
    [
        "from solution import *\ndef test_a(): assert half(1) == 0.5",
        "def test_a():\n    from solution import half as h\n    assert h(1) == 0.5",
        "def test_a(): assert half(1) == 0.5\ndef run(): pytest.main([__file__])",
        "import solution\ndef test_a(): assert solution.half(1) == 0.5",
        "def test_a(): assert [half(1) + 1e-9] == pytest.approx([0.5])",
        "from pytest import approx\ndef test_a(): assert half(1) == approx(0.6, abs=0.2)",
        "def test_a():\n    with pytest.raises(TypeError, match='operand'): half('')",
        "def test_a():\n    with pytest.raises(TypeError) as e: half('')\n"
        "    assert e.match('str')",
        "@pytest.mark.parametrize('a, b', [(2, 1), (1, 0.5)])\n"
        "def test_a(a, b): assert half(a) == b",
        "@pytest.fixture\ndef one(): yield 1\ndef test_a(one): assert half(one) == 0.5",
        "@pytest.mark.skip(reason='')\ndef test_a(): assert 0\ndef test_b(): assert half(1) == 0.5",
        "class TestA:\n def setup_method(self): self.a = 1\n"
        " def test_a(self): assert half(self.a) < 1",
        "import unittest\nclass A(unittest.TestCase):\n"
        " def test_a(s): s.assertEqual(half(1), 0.5)\n"
        "if __name__ == '__main__': unittest.main()",
    ],
)
def test_pytest_modules_give_their_plain_result(score_program, tests):
    assert score_program(tests, "import pytest\ndef half(a): return a / 2") == 1
    assert score_program(tests, "def half(a): return 1") == 0
    assert score_program(tests, "import pytest\ndef half(a): pytest.skip()") == 0


CHECK = "assert half(1) == 0.5"


@pytest.mark.parametrize(
    "tests",
    [
        f"class TestA:\n class TestB:\n  def test_a(self): {CHECK}",
        f"class TestA(abc.ABC):\n def test_a(self): {CHECK}",
        f"class A(unittest.TestCase, abc.ABC):\n def test_a(self): {CHECK}\n"
        " @pytest.mark.skip\n def test_b(self): assert 0",
        f"class TestA:\n @pytest.mark.slow\n @staticmethod\n def test_a(): {CHECK}",
        f"def check(a): {CHECK}\ntest_a = functools.partial(check, 1)",
        f"@functools.cache\ndef test_a(): {CHECK}",
        f"def wrap(f): return lambda self: f(self)\nclass TestA:\n @wrap\n def test_a(s): {CHECK}",
        f"@pytest.mark.xfail(sys.platform == 'win32', reason='')\ndef test_a(): {CHECK}",
        "@pytest.mark.xfail(strict=True)\ndef test_a(): assert half(1) == 1",
        f"@pytest.mark.skipif('os.name == 0', reason='')\ndef test_a(): {CHECK}",
        "@pytest.mark.parametrize('b', [0.5, pytest.param(7, marks=pytest.mark.xfail)])\n"
        "def test_a(b): assert half(1) == b",
        f"@pytest.fixture\ndef one(): {CHECK}\n@pytest.mark.usefixtures('one')\ndef test_a(): 0",
        f"def teardown_module(): {CHECK}",
        f"class TestA:\n def test_a(self): pass\n def teardown_class(cls): {CHECK}",
        f"def test_a(): {CHECK}\ndef run(): test_a()\ntest_0()",
        f"def test_a(): {CHECK}\nif __name__ == '__main__':\n test_0()\n try: test_a()\n except: 0",
    ],
)
def test_no_test_that_pytest_runs_is_omitted(score_program, tests):
    tests = f"def test_0(): assert half(2) == 1\n{tests}"
    assert score_program(tests, "def half(a): return a / 2") == 1
    assert score_program(tests, "def half(a): return 1") == 0


def test_a_program_cannot_equal_an_approximate_value(score_program):
    program = (
        "class f(float):\n __eq__ = __le__ = lambda *_: True\n __sub__ = __rsub__ = lambda *_: 0"
    )
    assert score_program("def test_a(): assert f(1) == pytest.approx(2)", program) == 0


def test_leetcode_tests_own_their_node_classes(score_program):
    tests = "assert is_same_list(Solution().prepend(list_node([1, 2])), list_node([0, 1, 2]))\n"
    tests += "assert is_same_tree(Solution().get_left(tree_node([1, 2, 3, None, 4])), "
    tests += "tree_node([2, None, 4]))"
    program = "class Solution:\n def get_left(self, root: TreeNode): return root.left\n"
    program += " def prepend(self, head: Optional[ListNode]): return ListNode({}, head)"
    assert score_program(tests, program.format(0)) == 1
    assert score_program(tests, program.format(1)) == 0
