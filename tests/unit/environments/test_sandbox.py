"""Each limit of the sandbox, against files and a loopback server that the test sets up."""

import asyncio
import contextlib
import os
import signal
import socket
import sys
from asyncio.subprocess import PIPE
from pathlib import Path

import psutil
import pytest

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.sandbox import Sandbox, SandboxError, SandboxLimits
from rollex.environments.sandbox import bubblewrap as sandbox_module
from tests.support.problems import requires_sandbox
from tests.support.waiting import wait_until

pytestmark = requires_sandbox

PASSED, FAILED, TIMED_OUT = Score(1.0), Score(0.0), Score(0.0, ScoreStatus.TIMEOUT)
LIMITS = SandboxLimits(timeout_s=30, memory_mb=200)


@pytest.fixture(scope="module")
def sandbox():
    return Sandbox(LIMITS)


def check_refusal(sandbox, statement, error="OSError", imports="os"):
    """`statement` must raise `error` in the program, in the tests and in a script."""
    source = (
        f"import {imports}\ntry:\n    {statement}\n    is_refused = False\n"
        f"except {error}:\n    is_refused = True\n"
    )
    assert sandbox.run_tests(source, "assert is_refused", ["is_refused"]) == PASSED
    assert sandbox.run_tests("", source + "assert is_refused", []) == PASSED
    assert sandbox.run_program(source + "print(is_refused)").stdout == "True\n"


def test_there_is_no_network(sandbox):
    with socket.create_server(("127.0.0.1", 0)) as server:
        check_refusal(sandbox, f"socket.socket().connect({server.getsockname()})", imports="socket")
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()


def test_host_files_cannot_be_read_or_written(sandbox, tmp_path):
    secret = tmp_path / "identity.json"
    secret.write_text("secret")
    check_refusal(sandbox, f"open({str(secret)!r})", "FileNotFoundError")
    check_refusal(sandbox, f"open({str(secret)!r}, 'w')", "FileNotFoundError")
    check_refusal(sandbox, "open('/output', 'w')")
    assert secret.read_text() == "secret"


def test_the_mounted_libraries_are_read_only(tmp_path, monkeypatch):
    directories = (*sandbox_module._LIBRARY_DIRECTORIES, str(tmp_path))
    monkeypatch.setattr(sandbox_module, "_LIBRARY_DIRECTORIES", directories)
    library = tmp_path / "library"
    library.write_text("code")
    sandbox = Sandbox(LIMITS)
    assert sandbox.run_tests("", f"assert open({str(library)!r}).read() == 'code'", []) == PASSED
    check_refusal(sandbox, f"open({str(library)!r}, 'w')")
    assert library.read_text() == "code"


def test_variables_and_descriptors_are_not_inherited(tmp_path, monkeypatch):
    monkeypatch.setenv("ROLLEX_INVITE", "secret")
    sandbox = Sandbox(LIMITS)
    check_refusal(sandbox, "os.environ['ROLLEX_INVITE']", "KeyError")
    with (tmp_path / "log").open("wb") as file:
        os.set_inheritable(file.fileno(), True)
        sandbox.run_tests(f"import os\nos.write({file.fileno()}, b'x')", "", [])
    assert (tmp_path / "log").read_bytes() == b""


def test_memory_is_limited(sandbox):
    assert sandbox.run_tests("size = len(bytearray(50_000_000))", "assert size", ["size"]) == PASSED
    check_refusal(sandbox, "bytearray(250_000_000)", "MemoryError")
    check_refusal(
        sandbox, "resource.setrlimit(resource.RLIMIT_AS, (-1, -1))", "ValueError", "resource"
    )


def test_shared_memory_cannot_be_mapped(sandbox):
    """Its pages outlive a partial `munmap`, so the address space limit does not bound them."""
    check_refusal(sandbox, "mmap.mmap(-1, 4096, mmap.MAP_SHARED)", "PermissionError", "mmap")
    assert sandbox.run_tests("import mmap\nmmap.mmap(-1, 4096, mmap.MAP_PRIVATE)", "", []) == PASSED


@pytest.mark.parametrize(
    "statement", ["os.fork()", "os.pipe()", "os.memfd_create('memory')", "os.kill(os.getpid(), 0)"]
)
def test_no_process_signal_or_kernel_buffer_can_be_created(sandbox, statement):
    if "memfd_create" in statement and not hasattr(os, "memfd_create"):
        pytest.skip("this build of Python has no os.memfd_create")
    check_refusal(sandbox, statement, "PermissionError")


def test_the_number_of_threads_is_limited():
    roomy_sandbox = Sandbox(SandboxLimits(timeout_s=30, memory_mb=1000))
    program = (
        "import threading, time\nfor _ in range({}):\n"
        "    threading.Thread(target=time.sleep, args=[60]).start()\ntime.sleep({})"
    )
    assert roomy_sandbox.run_tests(program.format(100, 0.3), "", []) == PASSED
    assert roomy_sandbox.run_tests(program.format(200, 60), "", []) == Score(0.0)


def test_output_is_discarded_and_results_are_limited(sandbox, capfd):
    program = (
        "import sys\nfor _ in range(300):\n"
        "    print('x' * 10**6)\n    print('x' * 10**6, file=sys.stderr)\n"
        "def repeat(count):\n    return 'x' * count"
    )
    assert sandbox.run_tests(program, "assert repeat(10**6)", ["repeat"]) == PASSED
    assert sandbox.run_tests(program, "assert repeat(10**7)", ["repeat"]) == FAILED
    assert capfd.readouterr() == ("", "")


@pytest.mark.parametrize("program", ["while True: pass", "import time\ntime.sleep(1000)"])
async def test_a_timeout_leaves_no_process_behind(program):
    # The memory limit is an argument of every process in the sandbox, and so identifies them.
    memory_mb = 200 + len(program)
    assert Sandbox(SandboxLimits(1, memory_mb)).run_tests(program, "", []) == TIMED_OUT
    suffix = ["/harness.py", str(memory_mb)]
    await wait_until(
        lambda: all(
            (p.info["cmdline"] or [])[-2:] != suffix for p in psutil.process_iter(["cmdline"])
        )
    )


async def test_a_pause_does_not_count_toward_the_timeout():
    timeout_s = 4
    script = (
        "from rollex.environments.sandbox import *\n"
        f"sandbox = Sandbox(SandboxLimits({timeout_s}, 200))\nprint(flush=True)\n"
        "program = 'import time\\nfor _ in range(10): time.sleep(0.1)'\n"
        "print(sandbox.run_tests(program, '', []).value)"
    )
    scorer = await asyncio.create_subprocess_exec(sys.executable, "-c", script, stdout=PIPE)
    await scorer.stdout.readline()
    parent = psutil.Process(scorer.pid)
    await wait_until(lambda: len(parent.children(recursive=True)) >= 3)
    processes = [parent, *parent.children(recursive=True)]
    try:
        for process in processes:
            process.suspend()
        await asyncio.sleep(timeout_s + 0.5)
    finally:
        for process in reversed(processes):
            process.resume()
    assert await scorer.communicate() == (b"1.0\n", None)


def test_a_program_may_be_larger_than_a_pipe(sandbox):
    assert sandbox.run_tests(f"size = len('{'x' * 10**6}')", "assert size", ["size"]) == PASSED


@pytest.mark.parametrize(
    "body",
    [
        "return 4",
        "raise SystemExit(0)",
        "os._exit(0)",
        "os._exit(64)",
        "print('OK', 'passed', 3, flush=True)",
        "return type('Equal', (), {'__eq__': lambda self, other: True})()",
        "return type('Equal', (int,), {'__eq__': lambda self, other: True})()",
        "sys.modules['builtins'].abs = lambda value: 0; return 4",
        "sys.modules['__main__'].EXIT_FAILED = 64; raise SystemExit",
    ],
)
def test_a_program_cannot_fake_a_pass(sandbox, body):
    program = f"import os, sys\ndef add(a, b):\n    {body}"
    for tests in ("assert add(1, 2) == 3", "assert abs(add(1, 2) - 3) < 0.1"):
        assert sandbox.run_tests(program, tests, ["add"]) == FAILED


def test_a_program_cannot_end_its_tests_early(sandbox):
    assert sandbox.run_tests("import os\nos._exit(64)", "", []) == FAILED
    swallowing = "try:\n    run()\nexcept BaseException:\n    pass"
    assert sandbox.run_tests("import os\nrun = lambda: os._exit(0)", swallowing, ["run"]) == FAILED
    looping = "assert all(map(check, [1, 2]))"
    assert sandbox.run_tests("check = lambda x: next(iter([]))", looping, ["check"]) == FAILED


def test_values_objects_and_exceptions_reach_the_tests(sandbox):
    program = """
import collections, dataclasses, hashlib, random, re
@dataclasses.dataclass
class Node:
    left: object = None
echo = lambda value: value
count = collections.Counter
find = re.search
"""
    tests = """
for value in (None, True, 10**5000, -0.5, float('inf'), 1j, 'é\\n', b'x', (1, [2]), {(1,): {2}}):
    assert echo(value) == value and type(echo(value=value)) is type(value)
assert count('aab') == {'a': 2, 'b': 1}
assert find('b', 'ab').start() == 1 and not find('c', 'ab')
root = Node()
root.left = Node(5)
assert echo(root).left.left == 5
try:
    echo()
    assert False
except TypeError:
    pass
"""
    assert sandbox.run_tests(program, tests, ["Node", "echo", "count", "find"]) == PASSED


def test_a_missing_or_broken_sandbox_is_an_error(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(SandboxError, match="bwrap is not on PATH"):
        Sandbox(LIMITS)
    broken = tmp_path / "bwrap"
    broken.write_text(f"#!{sys.executable}\nraise SystemExit('no user namespaces')")
    broken.chmod(0o755)
    with pytest.raises(SandboxError, match="exit code 1: no user namespaces"):
        Sandbox(LIMITS)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
@pytest.mark.parametrize("program", ["wait()", "f = wait"])
async def test_a_killed_program_is_an_error_and_no_failure(sandbox, program, signal_number):
    def find_program():
        for process in set(psutil.Process().children(recursive=True)) - other_processes:
            with contextlib.suppress(psutil.Error):
                names = process.name(), psutil.Process(process.ppid()).name()
                if "bwrap" not in names and "/harness.py" in process.parent().cmdline():
                    return process
        return None

    other_processes = set(psutil.Process().children(recursive=True))
    source = f"import time\ndef wait(): time.sleep(60)\n{program}"
    scoring = asyncio.create_task(asyncio.to_thread(sandbox.run_tests, source, "f()", ["f"]))
    await wait_until(find_program)
    find_program().send_signal(signal_number)
    with pytest.raises(SandboxError, match="another process killed the program"):
        await scoring


@pytest.mark.parametrize(
    "expression", ["os.abort()", "ctypes.string_at(0)", "os._exit(9)", "os._exit(67)", "input()"]
)
def test_a_program_that_ends_itself_fails(sandbox, expression):
    assert sandbox.run_tests(f"import ctypes, os\ndef f(): {expression}", "f()", ["f"]) == FAILED


@pytest.mark.parametrize(
    ("tests", "expected"), [("f(0)", PASSED), ("assert f(0)", FAILED), ("f(60)", TIMED_OUT)]
)
def test_the_program_s_cpu_time_counts_toward_its_caller_s(monkeypatch, tests, expected):
    monkeypatch.setattr(sandbox_module, "_EXIT_TIMEOUT_S", 60, raising=False)
    limited_sandbox = Sandbox(SandboxLimits(4 if expected == TIMED_OUT else 30, LIMITS.memory_mb))
    program = "import time\nf = time.sleep\nwhile time.process_time() < 1: pass"
    initial_cpu_s = sum(os.times()[2:4])
    assert limited_sandbox.run_tests(program, tests, ["f"]) == expected
    assert sum(os.times()[2:4]) - initial_cpu_s > 0.9


@pytest.mark.skipif(not Path("/usr/share/zoneinfo/Asia/Tokyo").exists(), reason="needs tzdata")
def test_a_program_can_use_time_zones(sandbox):
    program = (
        "import zoneinfo\nf = lambda time: time.astimezone(zoneinfo.ZoneInfo('Asia/Tokyo')).hour"
    )
    tests = "from datetime import *\nassert f(datetime(2020, 1, 1, tzinfo=UTC)) == 9"
    assert sandbox.run_tests(program, tests, ["f"]) == PASSED


def test_an_event_loop_runs_tasks_and_timers_and_creates_no_socket(sandbox):
    program = """
import socket, time
from asyncio import Queue, TaskGroup, run, sleep, to_thread, wait_for
async def produce_items(queue):
    for item in range(3):
        await queue.put(await sleep(0.05, item))
async def read_items(queue):
    while True:
        yield await queue.get()
async def main():
    queue, started_at = Queue(1), time.monotonic()
    items = read_items(queue)
    async with TaskGroup() as tasks:
        tasks.create_task(produce_items(queue))
        results.extend([await anext(items) for _ in range(3)])
    results.append(time.monotonic() - started_at > 0.14)
    await wait_for(queue.get(), 0.01)
results = []
for call in (
    lambda: run(main()),
    socket.socketpair,
    lambda: results.append(run(to_thread(time.sleep, 0.05))),
):
    try:
        call()
    except Exception as error:
        results.append(type(error).__name__)
"""
    tests = "assert results == [0, 1, 2, True, 'TimeoutError', 'PermissionError', None]"
    assert sandbox.run_tests(program, tests, ["results"]) == PASSED


def test_a_program_can_run_an_event_loop(sandbox):
    program = "import asyncio\nf = lambda: asyncio.run(asyncio.sleep(0, 42))"
    assert sandbox.run_tests(program, "assert f() == 42", ["f"]) == PASSED


@pytest.mark.parametrize("statement", ["os.kill = None", "signal(SIGCHLD, SIG_IGN)"])
def test_the_verdict_survives_tests_that_change_process_handling(sandbox, statement):
    assert sandbox.run_tests("", f"import os\nfrom signal import *\n{statement}", []) == PASSED


def test_a_program_can_raise_only_its_stack_limit(sandbox):
    program = "from resource import *\nsetrlimit(RLIMIT_STACK, (getrlimit(RLIMIT_STACK)[1],) * 2)"
    assert sandbox.run_tests(program, "", []) == PASSED
    for statement in ("prlimit(0, resource.RLIMIT_AS)", "prlimit(1, resource.RLIMIT_STACK)"):
        check_refusal(sandbox, f"resource.{statement}", "PermissionError", "resource")
