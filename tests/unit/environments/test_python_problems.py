import pytest

from rollex.environments import load_environment
from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.problem_files import ProblemFileError
from rollex.environments.python_problems import PythonEnvironment
from rollex.plugins import PluginError
from rollex.protocol.run import PluginSpec, decode_problems, encode_problems
from tests.support.problems import MBPP_ROW, requires_sandbox, write_rows

pytestmark = requires_sandbox

HUMAN_EVAL_ROW = {
    "task_id": "Example/0",
    "prompt": 'def encode(n):\n    return n + 1\n\n\ndef decode(n):\n    """Undo encode."""\n',
    "entry_point": "decode",
    "canonical_solution": "    return n - 1\n",
    "test": "def check(candidate):\n    assert candidate(encode(5)) == 5\n",
}


def load_row(tmp_path, row):
    environment = PythonEnvironment(write_rows(tmp_path / "problems.jsonl", [row]), timeout_s=30)
    [problem] = decode_problems(encode_problems(environment.load_problems()))
    return problem, lambda completion: environment.score_completion(problem, completion)


def test_an_mbpp_prompt_shows_one_test_and_no_solution(tmp_path):
    problem, score = load_row(tmp_path, MBPP_ROW)
    assert "assert add(1, 2) == 3" in problem.prompt
    assert "-4" not in problem.prompt
    assert "a + b" not in repr(problem)
    assert score("def add(a, b): return 3") == Score(0.0)
    assert score(" \n") == Score(0.0, ScoreStatus.UNPARSED)


@pytest.mark.parametrize(
    "template",
    [
        "{}",
        "Here it is:\r\n```python\r\n{}\r\n```\r\nIt adds.",
        "```\nadd(1, 2)\n```\nneeds\n```py\n{}\n```\n```python\nprint(add(1, 2))\n```",
        "```python\n{}",
        "```python\ndef add(a, b): return 0\n```\nNo:\n```python\n{}\n```",
        "```python\n{}\n```\nTest it:\n```python\ndef test_add(): assert add(1, 1)\n```",
        "<think>\n```python\ndef add(a, b): return 0\n```\n</think>\n{}",
        "Here it is: ```python\n{}\n```\nIt adds.",
        "{}\n```\nIt adds.",
        "```python\n{}\n```\nThe key line is:\n```python\n    return a + b\n```",
        "```python\n{}\n```\nIt starts with:\n```python\ndef add(a, b):\n```",
        "```python\n{}\n```\nUse:\n```python\n    add(1, 2)  # will return 3\n```",
        "{}\n\ndef",
        "```python\n{}```\nIt adds.",
        "Here it is:\n~~~python\n{}\n~~~\nIt adds.",
        "{}\nif __name__ == '__main__':\n    input()",
    ],
)
def test_code_is_found_in_a_completion(tmp_path, template):
    _, score = load_row(tmp_path, MBPP_ROW)
    assert score(template.format(MBPP_ROW["code"])) == Score(1.0)


def test_a_solution_gets_its_imports_and_helpers_from_earlier_blocks(tmp_path):
    _, score = load_row(tmp_path, MBPP_ROW)
    blocks = [
        "import operator\nimport numpy\nZERO = 0\nprint(undefined)",
        "def apply(a, b): return 0\ndef add(a, b): return 0",
        "pip install numpy",
        "def apply(a, b): return operator.add(a, b) + ZERO",
        "def add(a, b): return apply(a, b)",
    ]
    assert score("".join(f"```python\n{block}\n```\n" for block in blocks)) == Score(1.0)


def test_code_is_found_in_a_list_item(tmp_path):
    _, score = load_row(tmp_path, MBPP_ROW)
    assert score("1. Add:\n   ```py\n   def add(a, b):\n       return a + b\n   ```") == Score(1.0)


def test_a_future_import_may_start_the_prompt_or_the_completion(tmp_path):
    statement = "from __future__ import annotations\n"
    _, score = load_row(tmp_path, HUMAN_EVAL_ROW)
    assert score(f"```\n{statement}def decode(n: Undefined):\n    return n - 1\n```") == Score(1.0)
    _, score = load_row(tmp_path, HUMAN_EVAL_ROW | {"prompt": statement + HUMAN_EVAL_ROW["prompt"]})
    assert score(HUMAN_EVAL_ROW["canonical_solution"]) == Score(1.0)


def test_tests_take_only_the_intended_names_from_the_program(tmp_path):
    row = MBPP_ROW | {
        "code": "import math\r\ndef sum(a, b): return a + b",
        "test_setup_code": "values = [1, 2]\r\nexpected = 3",
        "test_list": ["assert math.isclose(abs(sum(*values)), expected)"],
    }
    _, score = load_row(tmp_path, row)
    assert score("def sum(a, b): return a + b") == Score(1.0)
    assert score("def sum(a, b): return 0\nabs = lambda value: 3\nexpected = 0") == Score(0.0)


def test_a_human_eval_completion_continues_or_replaces_the_prompt(tmp_path):
    problem, score = load_row(tmp_path, HUMAN_EVAL_ROW)
    assert problem.prompt == HUMAN_EVAL_ROW["prompt"]
    assert score(HUMAN_EVAL_ROW["canonical_solution"]) == Score(1.0)
    assert score("```python\ndef decode(n):\n    return n - 1\n```") == Score(1.0)
    assert score("    return n - 1\n```\nIt subtracts.") == Score(1.0)
    assert score("```python\n    return n - 1\n```") == Score(1.0)
    assert score("```\n    m = n - 1\n    return m\n```\nNote:\n```\n    return m\n```") == Score(
        1.0
    )
    assert score("    return n\ndef encode(n):\n    return n") == Score(0.0)


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ({"text": "Add."}, "no test_list or entry_point"),
        (MBPP_ROW | {"test_list": []}, "test_list is empty"),
        (MBPP_ROW | {"test_list": [3]}, "expected Python source"),
        (MBPP_ROW | {"test_list": ["assert add(1"]}, "syntax error in the tests"),
        (MBPP_ROW | {"test_list": ["assert True"]}, "nothing that the program defines"),
        (HUMAN_EVAL_ROW | {"entry_point": "other"}, "does not define the entry_point 'other'"),
        (HUMAN_EVAL_ROW | {"test": "pass"}, "does not define check"),
    ],
)
def test_a_bad_row_is_reported_by_file_and_line(tmp_path, row, message):
    environment = PythonEnvironment(write_rows(tmp_path / "code.jsonl", [MBPP_ROW, row]))
    with pytest.raises(ProblemFileError, match=rf"code\.jsonl:2: .*{message}"):
        environment.load_problems()


@pytest.mark.parametrize("limit", [{"timeout_s": 3600}, {"memory_mb": 100_000}])
def test_an_operator_cannot_raise_a_limit_above_its_ceiling(limit):
    with pytest.raises(PluginError, match=next(iter(limit))):
        load_environment(PluginSpec("python", {"path": "unused"} | limit))


@pytest.mark.parametrize(
    "template",
    [
        "```python\n{}\n```\nNo:\n```python\ndef add(a, b): return 0\n```",
        "<think>\n```python\n{}\n```\n</think>\nI cannot.",
        "<think>\n```python\n{}\n```\nBut",
    ],
)
def test_a_draft_earns_nothing(tmp_path, template):
    _, score = load_row(tmp_path, MBPP_ROW)
    assert score(template.format(MBPP_ROW["code"])).value == 0


@pytest.mark.parametrize(
    ("row", "message"),
    [
        (MBPP_ROW | {"code": None, "test_imports": ["import pandas"]}, "`import pandas` fails"),
        (HUMAN_EVAL_ROW | {"test": "def check(f):\n    import pandas"}, "`import pandas` fails"),
        (
            MBPP_ROW | {"code": "def call(f): return f()", "test_list": ["assert call(lambda: 0)"]},
            "the row's own solution fails",
        ),
    ],
)
def test_an_unsolvable_row_is_reported_and_skipped(tmp_path, caplog, row, message):
    environment = PythonEnvironment(write_rows(tmp_path / "code.jsonl", [MBPP_ROW, row]))
    [problem] = environment.load_problems()
    assert f"code.jsonl:2: {message}" in caplog.text
    assert environment.reload_problems([problem]) == [problem]
    write_rows(tmp_path / "code.jsonl", [row])
    with pytest.raises(ProblemFileError, match=message):
        environment.load_problems()


def test_a_skipped_row_stays_skipped_although_another_has_its_task(tmp_path):
    broken, other = MBPP_ROW | {"code": "def add(a, b): return 0"}, MBPP_ROW | {"text": "Sum."}
    rows = [broken, other, MBPP_ROW, broken]
    environment = PythonEnvironment(write_rows(tmp_path / "code.jsonl", rows), timeout_s=30)
    stored = decode_problems(encode_problems(environment.load_problems()))
    assert len(stored) == 2
    assert environment.reload_problems(stored) == stored
