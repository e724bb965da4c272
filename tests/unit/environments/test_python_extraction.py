"""The program that `python` takes from a completion with several blocks or a stop string."""

import pytest

from rollex.environments.interface import Score
from tests.support.problems import requires_sandbox
from tests.unit.environments.test_python_problems import HUMAN_EVAL_ROW, load_row

pytestmark = requires_sandbox

BODY = HUMAN_EVAL_ROW["canonical_solution"]
SPREAD_ROW = {"text": "Write it.", "test_list": ["assert spread([1, 5]) == 4"]}


def format_blocks(*blocks):
    return "".join(f"Next:\n```python\n{block}\n```\n" for block in blocks)


@pytest.mark.parametrize(
    ("example", "expression"),
    [
        ("sum = 1 + 2", "sum(items) - 2"),
        ("max = 5\nmin = 1", "max(items) - min(items)"),
        ("from math import pow\nmax: int = 5", "pow(max(items) - 3, 2).is_integer() and 4"),
    ],
)
def test_an_example_s_variable_hides_no_built_in(tmp_path, example, expression):
    _, score = load_row(tmp_path, SPREAD_ROW)
    assert score(format_blocks(example, f"def spread(items): return {expression}")) == Score(1.0)


def test_an_example_s_variable_hides_no_name_of_the_prompt(tmp_path):
    _, score = load_row(tmp_path, HUMAN_EVAL_ROW)
    assert score(format_blocks("encode = 6", "def decode(n): return encode(n) - 2")) == Score(1.0)


@pytest.mark.parametrize("stub", [HUMAN_EVAL_ROW["prompt"], "def decode(n): ..."])
def test_a_quoted_signature_is_no_solution(tmp_path, stub):
    _, score = load_row(tmp_path, HUMAN_EVAL_ROW)
    assert score(format_blocks(stub, BODY)) == Score(1.0)
    assert score(format_blocks(stub, f"def decode(n):\n{BODY}", stub)) == Score(1.0)
    assert score(format_blocks(stub)) == Score(0.0)


def test_a_kept_stop_string_is_removed(tmp_path):
    _, score = load_row(tmp_path, HUMAN_EVAL_ROW)
    stop_strings = ["\n@", "\nprint(", "\nimport", "\nfrom ", "\nfor", "\nasync def", "\ndef"]
    assert [stop for stop in stop_strings if not score(BODY + stop).value] == []
    assert score(BODY + "\nfoo(") == Score(0.0)
