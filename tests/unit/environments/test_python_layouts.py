"""Rows in the layouts of published data sets, and `rollex problems check`."""

import json
import os

import pyarrow.parquet
import pytest

from rollex.environments.problem_files import ProblemFileError
from rollex.environments.python_problems import PythonEnvironment
from rollex.environments.python_problems.layouts import parse_row
from rollex.environments.python_problems.rows import parse_script_row
from rollex.protocol.run import decode_problems, encode_problems
from tests.support.cluster import run_rollex
from tests.support.code_layouts import (
    LAYOUTS,
    SCRIPT,
    STARTER_CODE,
    STDIN_TESTS,
    WRONG_PROGRAM,
    create_verl_row,
    pack_value,
)
from tests.support.problems import MBPP_ROW, requires_sandbox, write_rows

pytestmark = requires_sandbox

ROW = {"problem": "Add.", "tests": STDIN_TESTS}


def create_environment(tmp_path, rows, **options):
    return PythonEnvironment(write_rows(tmp_path / "code.jsonl", rows), timeout_s=30, **options)


@pytest.mark.parametrize("name", LAYOUTS)
def test_a_layout_loads_from_json_and_parquet(tmp_path, name):
    row, program = LAYOUTS[name]
    environment = create_environment(tmp_path, [row])
    [problem] = stored = decode_problems(encode_problems(environment.load_problems()))
    assert environment.reload_problems(stored) == stored
    assert environment.score_completion(problem, f"So:\n```python\n{program}\n```").value == 1
    assert environment.score_completion(problem, WRONG_PROGRAM).value == 0
    assert "12" not in problem.prompt
    assert ("standard input" in problem.prompt) == (program == SCRIPT and "verl" not in name)
    assert program == SCRIPT or "add" in problem.prompt
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), tmp_path / "code.parquet")
    assert PythonEnvironment(str(tmp_path / "code.parquet")).reload_problems(stored) == stored


def test_a_pickle_is_never_loaded(tmp_path):
    class Payload:
        def __reduce__(self):
            return os.mkdir, (str(tmp_path / "executed"),)

    environment = create_environment(tmp_path, [ROW | {"tests": pack_value(Payload())}])
    with pytest.raises(ProblemFileError, match="unpickling could run code"):
        environment.load_problems()
    assert not (tmp_path / "executed").exists()


@pytest.mark.parametrize(
    ("tests", "message"),
    [
        ({"inputs": ["1"], "outputs": []}, "1 inputs and 0 outputs"),
        ({"inputs": [None], "outputs": ["1"]}, "expected text or a list of lines"),
        ([{"stdin": "1", "stdout": "1"}], "the keys stdin, stdout"),
        ('{"inputs": [', "tests: Expecting value"),
        (pack_value("[]" * 99)[:-12], "tests: "),
        (7, "expected an object or Python source"),
        ("def test_a(:", "syntax error"),
        ([{"input": "1", "output": "1", "testtype": "functional"}], "no fn_name or starter code"),
        ([{"input": "1", "output": "1", "testtype": t} for t in ("stdin", "functional")], "mixes"),
        ({"fn_name": "f()", "inputs": [[1]], "outputs": [1]}, "expected an identifier"),
    ],
)
def test_malformed_tests_are_reported(tests, message):
    with pytest.raises(ValueError, match=message):
        parse_row(ROW | {"tests": tests})


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"tests": ""}, "the row has no tests"),
        ({"tests": {"inputs": ["1"], "outputs": ["\n"]}}, "every expected output is empty"),
        ({"solutions": ["print(3)"]}, "the row's own solution fails"),
        ({"tests": {"fn_name": "f", "inputs": [['"a"']], "outputs": [3]}}, "includes its quotes"),
        (
            {
                "tests": {"fn_name": "add", "inputs": [[[1]]], "outputs": [3]},
                "starter_code": STARTER_CODE.replace("a: int", "a: Optional[TreeNode]"),
            },
            "takes or returns nodes",
        ),
        ({"problem": "If there are multiple answers, print any."}, "keep_multiple_outputs"),
        ({"problem": "Print the indexes in any order."}, "says 'Print the indexes in any order'"),
        ({"problem": "This is an interactive problem."}, "keep_multiple_outputs"),
        ({"tests": {"inputs": ["1", "1"], "outputs": ["1", "2"]}}, "the same input"),
        ({"tests": {"inputs": ["1"], "outputs": ["1" * 511 + "..."]}}, "each test is truncated"),
        ({"starter_code": STARTER_CODE}, "no test calls a method"),
        ({"tests": "def test_a(capsys): assert f()"}, "the fixture `capsys`"),
        ({"tests": "def test_a(): f()"}, "a stub program passes"),
    ],
)
def test_an_unsolvable_row_is_skipped(tmp_path, caplog, fields, message):
    environment = create_environment(tmp_path, [ROW | {"problem": "Other."} | fields, ROW])
    [problem] = environment.load_problems()
    del problem.reference["rows_digest"]
    assert problem == parse_row(ROW)
    assert "code.jsonl:1: " in caplog.text and message in caplog.text


def test_a_problem_with_one_correct_output_is_kept(tmp_path):
    texts = ["Do not print any spaces.", "You can print any letter in any case.", "Take any order."]
    rows = [ROW | {"problem": text} for text in texts]
    rows.append(ROW | {"tests": {"inputs": ["1", "1"], "outputs": ["0.5", "0.50\n"]}})
    assert len(create_environment(tmp_path, rows).load_problems()) == len(rows)


def test_a_solution_that_returns_outside_a_function_is_not_tried(tmp_path):
    solutions = [f"if False:\n    return\n{SCRIPT}"] * 3
    assert create_environment(tmp_path, [ROW | {"solutions": [*solutions, SCRIPT]}]).load_problems()
    with pytest.raises(ProblemFileError, match="own solution fails"):
        create_environment(
            tmp_path, [ROW | {"solutions": [*solutions, "print(3)"]}]
        ).load_problems()


def test_multiple_outputs_can_be_kept(tmp_path):
    rows = [ROW | {"problem": "Print any of them."}]
    assert create_environment(tmp_path, rows, keep_multiple_outputs=True).load_problems()


def test_truncated_cases_are_omitted():
    inputs = ["1\r\n" + "2" * 508 + "...", "3" * 255 + "...\n", "#...", "4" * 514]
    problem = parse_row(ROW | {"tests": {"inputs": inputs, "outputs": ["a", "b", "c", "d"]}})
    assert problem.reference["outputs"] == ["c", "d"]


def test_check_solutions_can_be_turned_off(tmp_path):
    rows = [ROW | {"solutions": ["print(3)"]}, MBPP_ROW | {"code": "def add(a, b): return 0"}]
    environment = create_environment(tmp_path, rows, check_solutions=False)
    assert len(stored := environment.load_problems()) == 2
    assert environment.reload_problems(stored) == stored


def test_max_test_count_keeps_the_longest_inputs_in_order():
    inputs = ["333", "1", "4444", "22", "333"]
    problem = parse_row(ROW | {"tests": {"inputs": inputs, "outputs": inputs}}, 2)
    assert problem.reference["inputs"] == problem.reference["outputs"] == ["333", "4444"]


def test_a_row_past_the_size_limit_is_skipped_unless_0_7_0_stored_it(tmp_path, caplog):
    inputs = ["1" * 20_000_000, "2" * 20_000_000, "3"]
    row = ROW | {"tests": {"inputs": inputs, "outputs": ["a", "b", "c"]}}
    environment = create_environment(tmp_path, [row, ROW])
    assert len(loaded := environment.load_problems()) == 1
    assert ":1: the cases have 40,000,004 bytes" in caplog.text
    assert environment.reload_problems(loaded) == loaded
    stored = [parse_row(each, rules_version=3) for each in (row, ROW)]
    assert stored[0].reference["outputs"] == ["a", "c"]
    assert environment.reload_problems(stored) == stored
    assert parse_row(row, max_test_count=1).reference["outputs"] == ["a"]


def test_a_run_of_an_earlier_release_keeps_its_repeated_problems(tmp_path):
    other = MBPP_ROW | {"text": "Sum."}
    stored = [parse_script_row(row, 2) for row in (MBPP_ROW, other, MBPP_ROW)]
    assert (
        create_environment(tmp_path, [MBPP_ROW, other, MBPP_ROW]).reload_problems(stored) == stored
    )
    assert create_environment(tmp_path, [MBPP_ROW, other]).reload_problems(stored) != stored


async def test_the_check_command_reports_rows_without_a_cluster(tmp_path):
    rows = [ROW, ROW, ROW | {"problem": "Other.", "solutions": ["print(3)"]}]
    result = await run_rollex("problems", "check", write_rows(tmp_path / "code.jsonl", rows))
    assert "code.jsonl:3: the row's own solution fails" in result.stderr
    output = result.stdout
    assert ["problems", "1"] in [line.split() for line in output.splitlines()]
    assert "python" in output and "standard input" in output
    for ground_truth, name in (("34", "math"), (json.dumps(STDIN_TESTS), "python")):
        path = write_rows(tmp_path / "verl.jsonl", [create_verl_row("Add.", ground_truth)])
        assert (await run_rollex("problems", "check", path)).stdout.split()[:2] == [
            "environment",
            name,
        ]
