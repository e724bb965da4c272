"""The program that `python` takes from a completion with several blocks or a stop string."""

import textwrap

import pytest

from rollex.environments.interface import Score
from tests.support.problems import requires_sandbox
from tests.unit.environments.test_python_problems import HUMAN_EVAL_ROW, load_row

pytestmark = requires_sandbox

BODY = HUMAN_EVAL_ROW["canonical_solution"]
SPREAD_ROW = {"text": "Write it.", "test_list": ["assert spread([1, 5]) == 4"]}
SIGNATURE = "def spread(items):\n"
FIRST_LINES = SIGNATURE + '    """Subtract."""\n    size = max(items)\n'
SOLUTION = FIRST_LINES + "    size -= min(items)\n    return size"
WRONG_SOLUTION = SOLUTION.replace("-=", "+=")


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


@pytest.mark.parametrize(
    "excerpt",
    [
        FIRST_LINES,
        SIGNATURE + "    size = max( items )  # Start here.",
        SIGNATURE + "    ...\n    return size",
        SIGNATURE + "    # ... as above\n\nassert spread([1]) == 0",
        SIGNATURE + "    pass  # as above",
    ],
)
def test_an_excerpt_does_not_replace_the_solution(tmp_path, excerpt):
    _, score = load_row(tmp_path, SPREAD_ROW)
    assert score(format_blocks(SOLUTION, excerpt)) == Score(1.0)
    assert score(format_blocks(SOLUTION, WRONG_SOLUTION, excerpt)) == Score(0.0)


@pytest.mark.parametrize(
    "revision",
    [FIRST_LINES + "    return size", FIRST_LINES + "    print(size)", SOLUTION + " +"],
)
def test_a_revision_replaces_the_solution(tmp_path, revision):
    _, score = load_row(tmp_path, SPREAD_ROW)
    assert score(format_blocks(SOLUTION, revision)) == Score(0.0)
    assert score(format_blocks(revision, SOLUTION)) == Score(1.0)


def test_a_fence_in_a_docstring_does_not_close_the_block(tmp_path):
    _, score = load_row(tmp_path, SPREAD_ROW)
    code = SOLUTION.replace("Subtract.", "Use:\n    ```python\n    spread([1])\n    ```\n    ")
    assert score(code) == score(format_blocks(code)) == Score(1.0)
    assert score(format_blocks(code, WRONG_SOLUTION)) == Score(0.0)
    assert score(format_blocks(SIGNATURE + '    """Open', SOLUTION)) == Score(1.0)
    assert score(f"```python\n{SOLUTION}\n    ```\nIt subtracts.") == Score(1.0)


def test_blocks_may_follow_a_body_that_closes_the_prompt_s_block(tmp_path):
    _, score = load_row(tmp_path, HUMAN_EVAL_ROW)
    assert score(f"{BODY}```\n" + format_blocks("print(decode(1))")) == Score(1.0)
    assert score(f"{BODY}```\n" + format_blocks("def decode(n): return n")) == Score(0.0)
    assert score("    return n\n```\n" + format_blocks(BODY)) == Score(1.0)


def test_a_solution_gets_its_helpers_from_later_blocks(tmp_path):
    _, score = load_row(tmp_path, SPREAD_ROW)
    code = "from typing import Any\ndef spread(items): return subtract(max(items), min(items))"
    helper = "import operator\ndef subtract(a: Any, b): return operator.sub(a, b)"
    assert score(format_blocks(code, helper, "def subtract(a, b): ...")) == Score(1.0)
    assert score(format_blocks(code, helper, "def max(items): return 0")) == Score(1.0)
    assert score(format_blocks(code, helper, "def subtract(a, b): return 0")) == Score(0.0)


@pytest.mark.parametrize(
    ("opening", "indent", "closing"), [("1. ", "   ", "   "), ("\t", "\t", "\t"), ("", "    ", "")]
)
def test_a_block_may_be_wholly_indented(tmp_path, opening, indent, closing):
    _, score = load_row(tmp_path, SPREAD_ROW)
    for code, expected in ((SOLUTION, 1.0), (WRONG_SOLUTION, 0.0)):
        block = f"{opening}```python\n{textwrap.indent(code, indent)}\n{closing}```\nDone.\n"
        assert score(block + format_blocks("print(spread([1]))")) == Score(expected)


def test_a_quoted_method_does_not_replace_the_solution(tmp_path):
    _, score = load_row(tmp_path, SPREAD_ROW)
    assert score(format_blocks(SOLUTION, "    def spread(self): return 0")) == Score(1.0)
