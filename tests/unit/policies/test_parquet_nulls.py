"""A null argument of a tool call, which a Parquet struct stores like an absent one."""

import pyarrow.parquet
import pytest

from rollex.environments import load_environment
from rollex.protocol.prompts import decode_conversation
from rollex.protocol.run import PluginSpec
from tests.support.known_issues import mark_known_issue
from tests.support.problems import write_rows


def write_calls(path, *call_arguments):
    calls = [{"name": "search", "arguments": arguments} for arguments in call_arguments]
    messages = [{"role": "assistant", "tool_calls": calls}, {"role": "user", "content": "1+1"}]
    rows = [{"prompt": messages, "answer": "2"}]
    if path.suffix == ".parquet":
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist(rows), path)
    else:
        write_rows(path, rows)
    return path


@pytest.mark.parametrize(
    "file_name",
    ["rows.jsonl", pytest.param("rows.parquet", marks=mark_known_issue("it looks like padding"))],
)
def test_null_argument_is_kept(tmp_path, file_name):
    arguments = {"query": "a", "limit": None}
    path = write_calls(tmp_path / file_name, arguments)
    [problem] = load_environment(PluginSpec("math", {"path": str(path)})).load_problems()
    assert decode_conversation(problem.prompt)[0]["tool_calls"][0]["arguments"] == arguments


def test_null_and_absent_arguments_give_the_same_parquet_file(tmp_path):
    null_path = write_calls(tmp_path / "null.parquet", {"limit": 1}, {"limit": None})
    absent_path = write_calls(tmp_path / "absent.parquet", {"limit": 1}, {})
    assert null_path.read_bytes() == absent_path.read_bytes()
