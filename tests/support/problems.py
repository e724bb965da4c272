"""Problem files for tests."""

import json
import shutil

import pytest

requires_sandbox = pytest.mark.skipif(not shutil.which("bwrap"), reason="needs bubblewrap")

MBPP_ROW = {
    "task_id": 1,
    "text": "Write a function that adds two numbers.",
    "code": "def add(a, b):\r\n  return a + b",
    "test_list": ["assert add(1, 2) == 3", "assert add(-4, 4) == 0"],
    "test_setup_code": "",
    "challenge_test_list": [],
}


def write_rows(path, rows):
    """Write JSONL, and return the path as an environment's option takes it."""
    path.write_text("".join(json.dumps(row, ensure_ascii=False) + "\n" for row in rows), "utf-8")
    return str(path)
