"""Seeded random completions never make `python` raise, and a mutated solution scores 0."""

import random
from unittest.mock import MagicMock

import pytest

from rollex.environments.python_problems import PythonEnvironment
from rollex.environments.python_problems.layouts import parse_row
from tests.support.problems import MBPP_ROW, requires_sandbox

pytestmark = [requires_sandbox, pytest.mark.filterwarnings("ignore")]

BODY = "    return a + b"
CHECK = "def check(candidate):\n    assert candidate(1, 2) == 3"
CALLS = {"fn_name": "add", "inputs": [[1, 2]], "outputs": [3]}
# Each row has another kind of tests, and a solution.
ROWS = [
    (MBPP_ROW, f"def add(a, b):\n{BODY}"),
    ({"prompt": 'def add(a, b):\n    """Add."""', "entry_point": "add", "test": CHECK}, BODY),
    ({"problem": "Add.", "tests": CALLS}, f"def add(a, b):\n{BODY}"),
    ({"problem": "Add.", "tests": [{"input": "1 2", "output": "3"}]}, "print(int(input()[0]) + 2)"),
    (
        {"query": "Add.", "entry_point": "Solution().add", "test": CHECK},
        f"class Solution:\n  def add(self, a, b):\n{BODY}",
    ),
]
PIECES = [
    *("```", "```python", "~~~", "\n", "\n", "\n", "\r", "    ", "\t", "\\", "#", '"""', "'", "\0"),
    *("\x0c", "\u2028", "é", "(", ")", ":", "@", "...", "pass", "return", "yield", "global add"),
    *("def add(a, b):", BODY, "class Solution:", "add = lambda a, b: a", "async def add(): ..."),
    *("from __future__ import annotations\n", "from x import *", "from . import y", "nonlocal x"),
    *("x: List[int] = 1", "print(input())", "open(0)", "assert add(1, 2)", "'\\N{x}'", "1_", "0x"),
    *(
        "(" * 300,
        "-" * 4000 + "1",
        "1+" * 2000 + "1",
        "9" * 5000,
        "0x" + "f" * 5000,
        "x" + ".y" * 900,
    ),
    *(
        "f'{x!r:{y}}'",
        "f'{\"\\n\"}'",
        "match x:\n case [*_]: pass",
        "try: 1\nexcept* A: 2",
        "1e999j",
    ),
]


def list_failures(environment, seed, case_count):
    generator, failures = random.Random(seed), []
    problems = [(parse_row(row), solution) for row, solution in ROWS]
    for _ in range(case_count):
        problem, solution = generator.choice(problems)
        pieces = generator.choices([*PIECES, *[solution] * 5], k=generator.randint(1, 8))
        completion = generator.choice(("", "\n", "\n", "\n```\n```\n")).join(pieces)
        try:
            environment.score_completion(
                problem, generator.choice(("", "```python\n")) + completion
            )
        except Exception as error:
            failures.append((completion, error))
    return failures


@pytest.fixture
def environment():
    return PythonEnvironment("unused", timeout_s=30)


def test_no_completion_raises_before_the_sandbox(environment):
    environment._sandbox = MagicMock()
    environment._sandbox.load_program().__enter__().run_input().is_success = False
    assert list_failures(environment, 0, 1500) == []


def test_no_completion_raises_in_the_sandbox(environment):
    assert list_failures(environment, 1, 40) == []


@pytest.mark.parametrize(("row", "solution"), ROWS)
def test_a_mutated_solution_scores_0(environment, row, solution):
    completions = [f"```python\n{solution.replace('+', sign)}\n```" for sign in "+-*"]
    scores = [environment.score_completion(parse_row(row), each).value for each in completions]
    assert scores == [1, 0, 0]
