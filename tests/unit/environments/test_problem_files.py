"""Which bad rows are skipped, and which refuse their file."""

import pytest

from rollex.environments.problem_files import (
    ProblemFileError,
    UnsolvableRowError,
    get_text,
    read_problems,
)
from rollex.protocol.run import Problem
from tests.support.problems import write_rows


def parse_row(row):
    if row.get("is_unsolvable"):
        raise UnsolvableRowError("it has no solution")
    return Problem(get_text(row, "question"))


def read_rows(tmp_path, valid_count, malformed_count=0, unsolvable_count=0):
    rows = [{"question": str(index)} for index in range(valid_count)]
    rows += [{"question": ""}] * malformed_count + [{"is_unsolvable": True}] * unsolvable_count
    return read_problems(write_rows(tmp_path / "rows.jsonl", rows), None, parse_row)


def test_a_tenth_of_malformed_rows_is_skipped_and_reported(tmp_path, caplog):
    problems = read_rows(tmp_path, 270, malformed_count=30)
    assert [problem.prompt for problem in problems] == [str(index) for index in range(270)]
    assert "skipping 30 of the 300 rows" in caplog.text
    assert "rows.jsonl:271: question is ''" in caplog.text and "and 10 more" in caplog.text


def test_a_larger_share_of_malformed_rows_refuses_the_file(tmp_path):
    with pytest.raises(ProblemFileError, match=r"(?s)31 of the 300 rows .*jsonl:270: question"):
        read_rows(tmp_path, 269, malformed_count=31)


def test_unsolvable_rows_refuse_only_a_file_without_other_rows(tmp_path, caplog):
    assert len(read_rows(tmp_path, 1, malformed_count=1, unsolvable_count=30)) == 1
    assert "jsonl:2: question is ''" in caplog.text and "jsonl:3: it has no" in caplog.text
    with pytest.raises(ProblemFileError, match="no problems that can be solved"):
        read_rows(tmp_path, 0, unsolvable_count=2)


def test_a_truncated_file_is_refused(tmp_path):
    path = tmp_path / "rows.jsonl"
    path.write_text('{"question": "a"}\n' * 99 + '{"quest')
    with pytest.raises(ProblemFileError, match=r"rows\.jsonl:100: "):
        read_problems(str(path), None, parse_row)
