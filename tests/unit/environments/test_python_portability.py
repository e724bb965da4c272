"""A correct program scores 1 whatever the host's limits, its Python, and the number of cases."""

import asyncio
import subprocess
import sys
from contextlib import closing, nullcontext
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from rollex.environments import progress
from rollex.environments.interface import Score
from rollex.environments.python_problems import PythonEnvironment
from rollex.environments.python_problems.extraction import extract_script
from rollex.environments.python_problems.layouts import parse_row
from rollex.environments.sandbox import Sandbox, SandboxError, SandboxLimits, bubblewrap, runner
from rollex.execution import calls, process
from rollex.execution.process import ChildError, ChildProcess
from rollex.subprocesses import FRAME_HEADER, encode_frame
from tests.support.problems import requires_sandbox

pytestmark = requires_sandbox

RECURSION = """import functools, resource, sys, threading
sys.setrecursionlimit(10**6)
resource.setrlimit(resource.RLIMIT_STACK, (2**29, resource.RLIM_INFINITY))
depth = functools.cache(lambda n: n and 1 + max(depth(each) for each in [n - 1]))
def measure(n):
    results = [depth(n)]
    depth.cache_clear()
    threading.stack_size(2**29)
    thread = threading.Thread(target=lambda: results.append(depth(n)))
    thread.start()
    thread.join()
    return results
"""
SCRIPT = "def add(a, b):\n    return a + b\nprint(add(*map(int, input().split())))\n"


class ManualClockLoop(asyncio.SelectorEventLoop):
    now_s = 0.0

    def time(self):
        return self.now_s


def check_recursion():
    sandbox = Sandbox(SandboxLimits(timeout_s=30, memory_mb=512))
    assert sandbox.run_program(f"{RECURSION}print(*measure(40_000))").stdout == "40000 40000\n"
    tests = "assert measure(40_000) == [40_000] * 2"
    assert sandbox.run_tests(RECURSION, tests, ["measure"]) == Score(1.0)


@pytest.mark.parametrize("limit", ["", "ulimit -s 8192 &&"])
def test_a_deep_recursion_needs_nothing_of_the_host(limit):
    source = f"from {__name__} import check_recursion; check_recursion()"
    subprocess.run(["sh", "-c", f'{limit} "$0" -c "$1"', sys.executable, source], check=True)


def test_a_host_that_cannot_recurse_is_refused(monkeypatch):
    monkeypatch.setattr(runner, "_SELF_TEST_DEPTH", "2000000")
    with pytest.raises(SandboxError, match="a deep recursion failed"):
        Sandbox(SandboxLimits(timeout_s=30, memory_mb=512))


@pytest.mark.parametrize(
    "example",
    [
        "# For the sample input\nprint(add(1, 2))",
        "print('input 1 2 gives', add(1, 2))",
        "input = [1, 2]\nprint(add(*input))",
        "input\n12\nprint\n3",
        "sys.stdin = io.StringIO('1 2')\nprint(main())",
    ],
)
def test_an_example_is_not_the_script(example):
    assert extract_script(f"```python\n{SCRIPT}```\nExample:\n```\n{example}\n```") == SCRIPT


def test_the_time_of_all_cases_is_no_timeout(monkeypatch):
    environment, reports = PythonEnvironment("unused", timeout_s=30), []
    cases = {"inputs": list(map(str, range(8))), "outputs": list(map(str, range(8)))}
    problem = parse_row({"question": "Echo.", "tests": cases})
    program = "import time\ntime.sleep(0.1)\nprint(input())"
    monkeypatch.setattr(runner, "_MAX_TOTAL_TIME_S", 0.3)
    monkeypatch.setattr(bubblewrap, "_PROGRESS_INTERVAL_S", 0.2)
    monkeypatch.setattr(progress, "_listeners", [lambda: reports.append(1)])
    assert environment.score_completion(problem, program) == Score(1.0)
    assert reports
    monkeypatch.setattr(runner, "MAX_SANDBOX_TIME_S", 0.3)
    with pytest.raises(SandboxError, match="the score is unknown"):
        environment.score_completion(problem, program)


def test_waits_for_a_processor_are_no_timeout(monkeypatch):
    sandbox = Sandbox(SandboxLimits(timeout_s=0.1, memory_mb=512))
    monkeypatch.setattr(runner, "_MAX_TOTAL_TIME_S", 0.2)
    monkeypatch.setattr(runner, "_MAX_WAIT_FACTOR", 500)
    monkeypatch.setattr(runner, "measure_cpu_wait", lambda _: 100.0)
    assert sandbox.run_tests("import time\ntime.sleep(0.5)", "", []) == Score(1.0)


@pytest.mark.parametrize(("max_call_s", "is_answered"), [(360, True), (100, False)])
def test_progress_restarts_the_timeout_of_a_call(monkeypatch, max_call_s, is_answered):
    frames = [FRAME_HEADER.pack(0)] * 5 + [encode_frame(calls.Reply(True, None))]

    async def read_chunk(_):
        loop.now_s += 40
        for _ in range(3):
            await asyncio.sleep(0)
        return frames.pop(0)

    async def read_reply():
        child = ChildProcess(None, 1)
        child._process = SimpleNamespace(stdout=SimpleNamespace(read=read_chunk), returncode=None)
        child._unread_reply_count, child.kill = 1, AsyncMock()
        return await child.read_reply(calls.bool_decoder, 60), child.is_ready

    monkeypatch.setattr(process, "_MAX_CALL_WITH_PROGRESS_S", max_call_s)
    outcome = nullcontext() if is_answered else pytest.raises(ChildError, match="timed out")
    with closing(ManualClockLoop()) as loop, outcome:
        assert loop.run_until_complete(read_reply()) == (True, True)
