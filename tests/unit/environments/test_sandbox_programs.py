"""`Sandbox.run_program` and `load_program`. test_sandbox.py checks their isolation too."""

import asyncio
import os
import signal
import sys

import psutil
import pytest

from rollex.environments.sandbox import (
    ProgramResult,
    ProgramStatus,
    Sandbox,
    SandboxError,
    SandboxLimits,
    restrictions,
)
from tests.support.problems import requires_sandbox
from tests.support.waiting import wait_until

pytestmark = requires_sandbox

DEEP_RECURSION = """import functools, sys, threading
sys.setrecursionlimit(10**6)
depth = functools.cache(lambda n: n and 1 + depth(n - 1))
def main(): print(depth(100_000) - 99_958)
"""


@pytest.fixture(scope="module")
def sandbox():
    return Sandbox(SandboxLimits(timeout_s=30, memory_mb=512))


@pytest.mark.parametrize(
    "source",
    [
        "if __name__ == '__main__': print(input())",
        "import sys\nsys.stdout.buffer.write(sys.stdin.buffer.read())",
        "print(*open(0), end='')",
        "print(open('/dev/stdin').read(), end='')",
        "import pathlib\nprint(pathlib.Path('/dev/stdin').read_text(), end='')",
        "import os\nos.write(1, os.read(os.open('/dev/fd/0', os.O_RDONLY), 9))",
        "import numpy, sys\nprint(*numpy.fromfile(sys.stdin, int, sep=' '))",
        "import numpy\nprint(numpy.loadtxt('/dev/stdin', int))",
        "import mmap\nprint(int(mmap.mmap(0, 0, access=mmap.ACCESS_READ).readline()))",
        "import select, sys\nprint(input() if select.select([sys.stdin], [], [])[0] else 0)",
        "import faulthandler, signal\nfaulthandler.enable()\nsignal.setitimer(0, 99)\nprint(42)",
        "import fileinput\nprint(next(fileinput.input()), end='')",
        "import os\nos.write(1, os.read(0, os.fstat(0).st_size))",
        "print(42)\nexit()\nprint(1)",
        "print(42)\nquit(0)",
        "import sys\nsys.stderr.write('x' * 10**7)\nprint(42)\nsys.stdout.close()",
        "output = open(1, 'w')\noutput.write('42\\n')",
        "def main():\n    output = open(1, 'w')\n    output.write('42\\n')\n    exit()\nmain()",
        "import io, sys\nsys.stdout = io.TextIOWrapper(sys.stdout.buffer)\nprint(42)",
        "import atexit, io, os, sys\nsys.stdout = text = io.StringIO()\nprint(42)\n"
        "atexit.register(lambda: os.write(1, text.getvalue().encode()))",
        "import os\nclass A:\n    def __del__(self): os.write(1, b'42\\n')\na = A()",
        "import threading\nthreading.Timer(0.05, print, [42]).start()",
        f"{DEEP_RECURSION}threading.stack_size(2**30)\nthreading.Thread(target=main).start()",
        f"{DEEP_RECURSION}main()",
        "import resource\nresource.setrlimit(resource.RLIMIT_STACK, (-1, -1))\nprint(42)",
        "print(len(str(10**5000)) - 4959)",
        "import numpy as np\nprint(np.array(input().split(), int).sum())",
        "import asyncio\nprint(asyncio.run(asyncio.sleep(0, 42)))",
        "from dataclasses import dataclass\nimport pickle\n@dataclass\nclass A: a: 'int'\n"
        "print(pickle.loads(pickle.dumps(A(42))).a)",
    ],
)
def test_contest_idioms_behave_as_in_plain_execution(sandbox, source):
    assert sandbox.run_program(source, "42\n") == ProgramResult(ProgramStatus.EXITED, 0, "42\n")


@pytest.mark.parametrize(
    ("source", "exit_code", "error"),
    [
        ("1 / 0", 1, "ZeroDivisionError: division by zero"),
        ("input()", 1, "EOFError"),
        ("(", 1, "SyntaxError"),
        ("\0\ud800", 1, "SyntaxError"),
        ("bytearray(10**9)", 1, "MemoryError"),
        ("exit('message')", 1, ""),
        ("exit(3)", 3, ""),
        ("import ctypes\nctypes.string_at(0)", -signal.SIGSEGV, ""),
    ],
)
def test_a_failure_has_an_exit_code_and_an_error(sandbox, source, exit_code, error):
    result = sandbox.run_program(source)
    assert (result.exit_code, result.is_success) == (exit_code, False)
    # Python 3.11.0 to 3.11.3 raise ValueError for a null byte.
    assert result.error.replace("ValueError", "SyntaxError").startswith(error)


def test_output_is_bounded(sandbox):
    for source in ("while True: print('ab', end='')", "print('abab')"):
        result = sandbox.run_program(source, max_output_bytes=4)
        assert (result.status, result.stdout) == (ProgramStatus.OUTPUT_LIMIT, "abab")
    assert sandbox.run_program("print('aba')", max_output_bytes=4).is_success


def test_large_input_and_output_arrive_whole(sandbox):
    text = "é1\n" * 10**6
    result = sandbox.run_program("print(open(0).read(), end='')", text, max_output_bytes=10**7)
    assert result.stdout == text


def test_no_state_passes_between_runs(sandbox):
    source = """import builtins, os, random
builtins.count = getattr(builtins, "count", 0) + 1
for descriptor in range(32):
    try:
        if descriptor != 1: os.write(descriptor, b"0 1 0\\n")
    except OSError: pass
print(builtins.count, input(), random.getrandbits(64))
"""
    with sandbox.load_program(source) as program:
        rows = [program.run_input(text).stdout.split() for text in "abc"]
    assert [row[-3:-1] for row in rows] == [["1", "a"], ["1", "b"], ["1", "c"]]
    assert len({row[-1] for row in rows}) == 3


def test_a_program_cannot_keep_more_threads_than_the_limit(sandbox):
    source = "import threading, time\nthreading.stack_size(2**16)\n"
    source += (
        "for _ in range(200): threading.Thread(target=time.sleep, args=[60], daemon=True).start()"
    )
    result = sandbox.run_program(f"{source}\ntime.sleep(60)")
    assert result.status is ProgramStatus.THREAD_LIMIT or "can't start new thread" in result.error


async def test_a_timeout_leaves_no_process_behind():
    other_processes = set(psutil.Process().children(recursive=True))
    result = Sandbox(SandboxLimits(0.5, 200)).run_program("import time\ntime.sleep(1000)")
    assert result == ProgramResult(ProgramStatus.TIMEOUT)
    await wait_until(lambda: set(psutil.Process().children(recursive=True)) <= other_processes)


@pytest.mark.parametrize("depth", [1, 2, 3])
async def test_a_killed_process_is_an_error_and_no_failure(sandbox, depth):
    def list_processes():
        """Return bubblewrap, the server and the program."""
        return [each for each in psutil.Process().children(recursive=True) if each not in others]

    others = psutil.Process().children(recursive=True)
    run = asyncio.create_task(asyncio.to_thread(sandbox.run_program, "import time\ntime.sleep(60)"))
    await wait_until(lambda: len(list_processes()) == 3)
    list_processes()[depth - 1].kill()
    with pytest.raises(SandboxError):
        await run


@pytest.mark.parametrize(
    ("statement", "expected_signal"),
    [("while True: pass", signal.SIGXCPU), ("os.kill(os.getpid(), 9)", signal.SIGKILL)],
)
def test_the_cpu_limit_is_not_taken_for_an_external_kill(monkeypatch, statement, expected_signal):
    monkeypatch.setattr(restrictions, "MAX_CPU_S", 3)
    source = f"import os, resource\nresource.setrlimit(resource.RLIMIT_CPU, (3, 3))\n{statement}"
    pid = os.posix_spawn(sys.executable, [sys.executable, "-S", "-c", source], {})
    assert restrictions.wait_for_program(pid) == -expected_signal
