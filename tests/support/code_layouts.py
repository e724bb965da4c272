"""Rows in the layouts of published code data sets. Each asks for the sum of two integers."""

import base64
import json
import pickle
import zlib

SCRIPT = "print(sum(map(int, input().split())))"
FUNCTION = "def add(a, b):\n    return a + b"
METHOD = "class Solution:\n    def add(self, a: int, b: int) -> int:\n        return sum([a, b])"
STARTER_CODE = "class Solution:\n    def add(self, a: int, b: int) -> int:\n        "

STDIN_TESTS = {"inputs": ["1 2\n", "5 7\n"], "outputs": ["3\n", "12\n"]}
STDIN_CASES = [
    {"input": "1 2\n", "output": "3\n", "testtype": "stdin"},
    {"input": "5 7\n", "output": "12\n", "testtype": "stdin"},
]
CALL_CASES = [
    {"input": "1\n2", "output": "3", "testtype": "functional"},
    {"input": "5\n7", "output": "12", "testtype": "functional"},
]
PYTEST_SOURCE = (
    "def test_a():\n    assert add(1, 2) == 3\ndef test_b():\n    assert add(5, 7) == 12"
)
CHECK_SOURCE = "def check(candidate):\n    assert candidate(1, 2) == 3 and candidate(5, 7) == 12\n"


def pack_value(value):
    """Encode `value` as LiveCodeBench does its private tests."""
    return base64.b64encode(zlib.compress(pickle.dumps(value))).decode()


def create_verl_row(content, ground_truth):
    return {
        "data_source": "example",
        "prompt": [{"role": "user", "content": content}],
        "reward_model": {"style": "rule", "ground_truth": ground_truth},
    }


def _create_live_code_bench_row(cases, **fields):
    return {
        "question_content": "Add.",
        "starter_code": "",
        "public_test_cases": json.dumps(cases[:1]),
        "private_test_cases": pack_value(json.dumps(cases[1:])),
        "metadata": "{}",
    } | fields


# Each layout's row, and a correct program. Every row tests 1 + 2, and then 5 + 7.
LAYOUTS = {
    "apps_stdin": (
        {
            "question": "Add.",
            "solutions": json.dumps(["print 3", "print(0)", SCRIPT]),
            "input_output": json.dumps(STDIN_TESTS),
            "starter_code": "",
        },
        SCRIPT,
    ),
    "apps_lines": (
        {
            "question": "Add a line.",
            "solutions": "",
            "input_output": json.dumps(
                {"inputs": [["1 2", ""], ["5 7"]], "outputs": [["3"], [12]]}
            ),
        },
        SCRIPT,
    ),
    "taco_function": (
        {
            "question": "Add.",
            "solutions": json.dumps([FUNCTION]),
            "starter_code": "def add(a, b):\n\t",
            "input_output": json.dumps(
                {"fn_name": "add", "inputs": [[1, 2], [5, 7]], "outputs": [[3], [12]]}
            ),
        },
        FUNCTION,
    ),
    "taco_method": (
        {
            "question": "Add in a method.",
            "starter_code": STARTER_CODE,
            "input_output": '{"fn_name": "add", "inputs": [[1, 2], [5, 7]], "outputs": [3, 12]}',
        },
        METHOD,
    ),
    "code_contests": (
        {
            "description": "Add in a contest.",
            "public_tests": {"input": ["1 2\n"], "output": ["3\n"]},
            "private_tests": {"input": [], "output": []},
            "generated_tests": {"input": ["5 7\r\n"], "output": ["12\r\n"]},
            "solutions": {"language": [2, 1, 3], "solution": ["int main() {}", "print(1)", SCRIPT]},
        },
        SCRIPT,
    ),
    "live_code_bench_stdin": (
        _create_live_code_bench_row(STDIN_CASES, question_content="Add live."),
        SCRIPT,
    ),
    "live_code_bench_call": (
        _create_live_code_bench_row(
            CALL_CASES, starter_code=STARTER_CODE, metadata='{"func_name": "add"}'
        ),
        METHOD,
    ),
    "deepcoder_stdin": (
        {
            "problem": "Add deeply.",
            "solutions": [f"```python\n{SCRIPT}\n```"],
            "tests": json.dumps(STDIN_CASES).replace('testtype": "stdin', 'type": "stdin_stdout'),
        },
        SCRIPT,
    ),
    "deepcoder_call": (
        {
            "problem": "Add deeply.",
            "tests": [
                {"type": "function_call", "fn_name": "add", "input": [1, 2], "output": [3]},
                {"type": "function_call", "fn_name": "add", "input": [5, 7], "output": [12]},
            ],
        },
        FUNCTION,
    ),
    "verl_stdin": (create_verl_row("Add.", json.dumps(STDIN_TESTS)), SCRIPT),
    "verl_call": (
        create_verl_row(f"Add.\n{STARTER_CODE}", json.dumps({"tests": json.dumps(CALL_CASES)})),
        METHOD,
    ),
    "kodcode": (
        {
            "question": "Add.",
            "solution": FUNCTION,
            "test": f"from solution import add\n{PYTEST_SOURCE}",
            "test_info": [{"function_name": "add", "function_declaration": "def add(a, b):"}],
        },
        FUNCTION,
    ),
    "leetcode": (
        {
            "query": f"Add.\n{STARTER_CODE}",
            "prompt": "from typing import *",
            "entry_point": "Solution().add",
            "completion": METHOD,
            "test": CHECK_SOURCE,
        },
        METHOD,
    ),
    "human_eval_plus": (
        {
            "prompt": 'def add(a, b):\n    """Add."""\n',
            "entry_point": "add",
            "canonical_solution": "    return a + b",
            "test": f"import numpy as np\n{CHECK_SOURCE}",
        },
        FUNCTION,
    ),
    "deepcoder_human_eval": (
        {
            "problem": 'def add(a, b):\n    """Sum."""\n',
            "solutions": FUNCTION,
            "tests": CHECK_SOURCE,
        },
        FUNCTION,
    ),
}
# One program for all layouts, and one that passes only the first test of each.
CORRECT_PROGRAM = f"{FUNCTION}\n{METHOD}\nif __name__ == '__main__':\n    {SCRIPT}"
WRONG_PROGRAM = (
    "def add(a, b): return 3\nclass Solution:\n    def add(self, a, b): return 3\nprint(3)"
)
