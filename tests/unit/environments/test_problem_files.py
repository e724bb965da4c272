"""Which bad rows are skipped, and which refuse their file."""

import gzip
import hashlib
import json
import logging
import tracemalloc

import pyarrow.parquet
import pytest

from rollex.environments import row_files
from rollex.environments.problem_files import (
    ProblemFileError,
    UnsolvableRowError,
    get_text,
    iterate_file_problems,
)
from rollex.protocol.run import Problem
from tests.support.problems import write_rows


def parse_row(row):
    if row.get("is_unsolvable"):
        raise UnsolvableRowError("it has no solution")
    return Problem(get_text(row, "question"))


def read_problems(*arguments):
    return list(iterate_file_problems(*arguments))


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


def list_prompts(path, sha256=None):
    return [problem.prompt for problem in read_problems(str(path), sha256, parse_row)]


def test_a_repeated_problem_loads_once(tmp_path, caplog):
    rows = [{"question": text, "index": index} for index, text in enumerate("abacab")]
    assert list_prompts(write_rows(tmp_path / "rows.jsonl", rows)) == ["a", "b", "c"]
    assert "3 of the 6 rows" in caplog.text and "repeat an earlier problem" in caplog.text


def test_another_layout_is_refused_without_reading_the_whole_file(tmp_path):
    path = tmp_path / "rows.jsonl"
    path.write_text('{"other": 1}\n' * 1000 + "invalid")
    with pytest.raises(ProblemFileError, match=r"(?s)the first 1000 rows .* its fields: other"):
        list_prompts(path)


@pytest.mark.parametrize("chunk_size", [1, 2, 3, 7, 64])
def test_an_array_gives_the_same_rows_in_chunks_of_any_size(tmp_path, monkeypatch, chunk_size):
    monkeypatch.setattr(row_files, "_CHUNK_SIZE", chunk_size)
    rows = [{"a": 'é\\"],😀' * 9, "b": [-float("inf"), 1.5e-10, None, True]}, 1234567, {}, "x"] * 3
    path = tmp_path / "rows.json"
    path.write_text(f"\n {json.dumps(rows, indent=1)} \n")
    assert [row for _, row in row_files.iterate_rows(str(path))] == rows


@pytest.mark.parametrize("ending", ["", ",", ",]", ', {"question": "b', "] []", ' {"a": 1}]'])
def test_a_damaged_array_is_refused(tmp_path, ending):
    path = tmp_path / "rows.json"
    path.write_text('[{"question": "a"}' + ending)
    with pytest.raises(ProblemFileError, match=r"rows\.json: row [12]: invalid JSON"):
        list_prompts(path)


def test_a_lone_surrogate_or_a_huge_integer_affects_only_its_row(tmp_path, caplog):
    lines = [json.dumps({"question": str(index)}) for index in range(10)]
    lines += [r'{"question": "\ud800"}', f'{{"question": "huge", "value": {"9" * 5000}}}']
    path = tmp_path / "rows.jsonl"
    path.write_text("\n".join(lines))
    assert list_prompts(path) == [*map(str, range(10)), "huge"]
    assert "rows.jsonl:11: " in caplog.text


def test_a_pattern_reads_shards_in_order_and_pins_their_concatenation(tmp_path):
    for name in "ba":
        write_rows(tmp_path / f"{name}.jsonl", [{"question": name}])
    data = (tmp_path / "a.jsonl").read_bytes() + (tmp_path / "b.jsonl").read_bytes()
    assert list_prompts(tmp_path / "*.jsonl", hashlib.sha256(data).hexdigest()) == ["a", "b"]
    with pytest.raises(ProblemFileError, match="has the SHA-256"):
        list_prompts(tmp_path / "a*.jsonl", hashlib.sha256(data).hexdigest())
    with pytest.raises(ProblemFileError, match="No such file"):
        list_prompts(tmp_path / "*.parquet")


@pytest.mark.parametrize("suffix", ["jsonl", "json", "json.gz", "parquet"])
def test_a_file_is_never_in_memory_whole(tmp_path, monkeypatch, caplog, suffix):
    monkeypatch.setattr(row_files, "_PROGRESS_INTERVAL_S", -1)
    monkeypatch.setattr(row_files, "_MAX_BATCH_BYTES", 10**6)
    caplog.set_level(logging.INFO)
    rows, path = [{"question": f"{index:100000}"} for index in range(300)], tmp_path / f"a.{suffix}"
    if suffix == "parquet":
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path)
    elif suffix == "jsonl":
        write_rows(path, rows)
    else:
        data = json.dumps(rows).encode()
        path.write_bytes(gzip.compress(data, 1) if suffix == "json.gz" else data)
    tracemalloc.start()
    try:
        assert sum(1 for _ in iterate_file_problems(str(path), None, parse_row)) == 300
        assert tracemalloc.get_traced_memory()[1] < 10**7
    finally:
        tracemalloc.stop()
    assert "read 299 rows" in caplog.text


@pytest.mark.parametrize("pattern", ["data [v2]/*.jsonl", "data [v2]/**/a.jsonl"])
@pytest.mark.parametrize("is_absolute", [False, True])
def test_an_existing_directory_is_no_pattern(tmp_path, monkeypatch, pattern, is_absolute):
    for name in ("data [v2]", "data 2"):
        (tmp_path / name).mkdir()
        (tmp_path / name / "a.jsonl").write_text(json.dumps({"name": name}))
    monkeypatch.chdir(tmp_path)
    path = str(tmp_path / pattern) if is_absolute else pattern
    assert [row for _, row in row_files.iterate_rows(path)] == [{"name": "data [v2]"}]
