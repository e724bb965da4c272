"""Compare `python` with plain execution on published programs, and time a sample with 50 tests.

Usage: python_scorer.py [FILE ...]

Each FILE is one of these from GitHub:
  XZC888/MavenCoder    results/{lcb,code_contests}_*.jsonl
  KodCode-AI/kodcode   demo/KodCode_*.json, with every program in `trials`
  rllm-org/rllm        rllm/data/train/code/leetcode.json, of which every fourth row is used
  Md-Ashraful-Pramanik/MapCoder
                       final-results/GPT4/CodeContest/*MapCoder*-0-1.jsonl, whose published verdicts
                       replace plain execution

Plain execution is a new interpreter for each test, or pytest, with exact comparison of tokens.
It runs in bubblewrap without a network, and only /tmp is writable.
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rollex.environments.problem_files import UnsolvableRowError
from rollex.environments.python_problems import PythonEnvironment
from rollex.environments.python_problems.layouts import parse_row
from rollex.environments.python_problems.reference import Reference, decode_reference
from rollex.environments.python_problems.source_tests import _NODE_HELPERS
from rollex.environments.row_files import iterate_rows

STAR_MODULES = "typing string collections functools itertools heapq bisect operator math builtins"
PRELUDE = "".join(f"from {name} import *\n" for name in STAR_MODULES.split())
PRELUDE += "import collections, functools, heapq, itertools, math, random, re, string, sys\n"
PRELUDE += "sys.setrecursionlimit(50000)\n"
CALL = """
import json, sys
result = Solution().{}(*map(json.loads, sys.stdin.read().strip().splitlines()))
print("\\0" + json.dumps(result))
"""


def run_plainly(files, arguments, stdin=""):
    """Return the output, or None after a failure."""
    with tempfile.TemporaryDirectory() as directory:
        for name, source in files.items():
            Path(directory, name).write_text(source)
        Path(directory, "input").write_text(stdin)
        command = ["bwrap", "--ro-bind", "/", "/", "--dev", "/dev", "--bind", directory, "/tmp"]
        command += ["--unshare-all", "--die-with-parent", "--chdir", "/tmp", "prlimit"]
        command += [f"--as={4 * 10**9}", "--cpu=10", sys.executable, *arguments]
        with Path(directory, "input").open() as file:
            variables = {"PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1", "PYTHONHASHSEED": "0"}
            process = subprocess.run(command, stdin=file, capture_output=True, env=variables)
    return None if process.returncode else process.stdout.decode(errors="replace")


def passes_plainly(row, program):
    if "is_solved" in row:
        return row["is_solved"]
    if "test_code" in row:
        tests = f"from solution import *\n{row['test_code']}"
        files = {"solution.py": program, "test_solution.py": tests}
        return run_plainly(files, ["-m", "pytest", "-qx", "--assert=plain"]) is not None
    if "tests" in row:
        source = f"{PRELUDE}{_NODE_HELPERS}{program}\n{row['tests']['functional']}"
        return run_plainly({"a.py": source}, ["a.py"]) is not None
    tests = json.loads(row["public_test_cases"]["input_output"])
    if name := tests.get("fn_name"):
        program = f"{PRELUDE}{program}\n{CALL.format(name)}"
    for stdin, expected in zip(tests["inputs"], tests["outputs"], strict=True):
        if (output := run_plainly({"a.py": program}, ["a.py"], stdin)) is None:
            return False
        if name and json.loads(output.rpartition("\0")[2]) != json.loads(expected):
            return False
        if not name and output.split() != expected.split():
            return False
    return True


def list_programs(path):
    for index, (location, row) in enumerate(iterate_rows(path)):
        if "trials" in row and row["style"] == "instruct":
            for name, trial in row["trials"].items():
                fields = {"test_code": trial["test_code"], "solution": trial["solution_code"]}
                yield f"{location} {name}", row | fields, trial["solution_code"]
        elif "is_solved" in row:
            tests = [case | {"output": case["output"][0]} for case in row["test_list"]]
            yield location, row | {"test_list": None, "tests": tests}, row["source_codes"][-1]
        elif "public_test_cases" in row:
            yield location, row, row["solution"]
        elif "tests" in row and index % 4 == 0:
            yield location, row, row["solutions"]


def compare_file(environment, path):
    def compare_program(location, row, program):
        try:
            problem = parse_row(row)
            reference = decode_reference(problem.reference)
            if isinstance(reference, Reference) and (
                use := environment._find_static_defect(reference)
            ):
                raise UnsolvableRowError(use)
            score = environment.score_completion(problem, f"```python\n{program}\n```").value
        except (UnsolvableRowError, ValueError) as error:
            print(f"{location}: skipped: {error}")
            return "skipped"
        if (expected := int(passes_plainly(row, program))) != score:
            print(f"{location}: plain {expected}, score {score}", flush=True)
        return f"plain {expected}, score {score:.0f}"

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        counts = Counter(executor.map(compare_program, *zip(*list_programs(path), strict=True)))
    print(path, dict(sorted(counts.items())), flush=True)


def time_trivial_tests(environment):
    indexes = range(50)
    scripts = {"inputs": [f"{i} 1\n" for i in indexes], "outputs": [f"{i + 1}\n" for i in indexes]}
    calls = {"fn_name": "add", "inputs": [[i, 1] for i in indexes], "outputs": [*range(1, 51)]}
    functions = "".join(f"def test_{i}(): assert add({i}, 1) == {i + 1}\n" for i in indexes)
    for label, tests, program in (
        ("standard input", scripts, "print(sum(map(int, input().split())))"),
        ("call", calls, "def add(a, b): return a + b"),
        ("pytest", functions, "def add(a, b): return a + b"),
    ):
        problem, durations = parse_row({"problem": "Add.", "tests": tests}), []
        for _ in range(20):
            started_at = time.monotonic()
            assert environment.score_completion(problem, program).value == 1
            durations.append(time.monotonic() - started_at)
        median_s, max_s = statistics.median(durations), max(durations)
        print(f"50 {label} tests: median {median_s:.3f} s, worst {max_s:.3f} s")


if __name__ == "__main__":
    python_environment = PythonEnvironment("unused")
    for argument in sys.argv[1:]:
        compare_file(python_environment, argument)
    if not sys.argv[1:]:
        time_trivial_tests(python_environment)
