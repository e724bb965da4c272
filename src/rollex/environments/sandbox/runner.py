"""Runs a generated Python program inside bubblewrap, against tests or on given input."""

import contextlib
import json
import os
import shutil
import subprocess
import threading
from collections.abc import Sequence
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct

from rollex.environments.interface import Score, ScoreStatus
from rollex.environments.sandbox.bubblewrap import (
    POLL_INTERVAL_S,
    ProgramKilledError,
    SandboxError,
    Stopwatch,
    TotalTimeLimitError,
    build_command,
    has_too_many_threads,
    kill_descendants,
    measure_cpu_wait,
)
from rollex.environments.sandbox.channel import ROUND_TRIPS_PER_BYTE
from rollex.environments.sandbox.programs import (
    DEFAULT_MAX_OUTPUT_BYTES,
    LoadedProgram,
    ProgramResult,
)

# More may not fit in `_MAX_TOTAL_TIME_S` on a slow machine.
MAX_ROUND_TRIP_COUNT = 250_000

# Exit codes of the harness. They differ from those of bubblewrap and of a failing interpreter.
_EXIT_PASSED, _EXIT_FAILED, _EXIT_INCONCLUSIVE, _EXIT_KILLED, _EXIT_UNCONFIRMED = range(64, 69)
_SCORES = {
    **dict.fromkeys((_EXIT_PASSED, _EXIT_UNCONFIRMED), Score(1.0)),
    **dict.fromkeys((_EXIT_FAILED, _EXIT_INCONCLUSIVE), Score(0.0)),
}
# For all attempts at tests that are source, without their waits for a processor.
_MAX_TOTAL_TIME_S = 50.0
# An attempt may wait for a processor this many times as long.
_MAX_WAIT_FACTOR = 2
# For all runs in one sandbox, with every wait. The runner kills a scorer after six minutes.
MAX_SANDBOX_TIME_S = 300.0
# For one more attempt without round trips, if those have used up `_MAX_TOTAL_TIME_S`.
_MAX_ONE_PROCESS_TIME_S = 7.0
_ONE_PROCESS_PROGRAM = """
exec({program!r})
exec({tests!r}, {{name: globals()[name] for name in {names!r}}} | {{"__name__": "__main__"}})
"""
# In one process both sources share one memory limit, and the tests do not see the program rebind
# a name. A failure that either may have caused does not refute a pass.
_CONFIRMING_PROGRAM = """
def _confirm_pass(variables, execute=exec):
    execute({program!r}, variables)
    values = {{name: variables[name] for name in {names!r}}}
    try:
        execute({tests!r}, values | {{"__name__": "__main__"}})
    except MemoryError:
        pass
    except BaseException:
        if not [name for name in values if variables[name] is not values[name]]:
            raise
_confirm_pass(globals())
"""
# For the attempt without dormancy after a pass. A correct program may use all of it.
_MAX_REFUTATION_TIME_S = 5.0
# Each round trip between the two processes extends the timeout by this.
_ROUND_TRIP_ALLOWANCE_S = 0.00025
_MAX_PROGRESS_BYTES = 4096
_SELF_TEST_TIMEOUT_S = 60.0
# The system calls of an import depend on the interpreter's build. A refused one would score 0.
_SELF_TEST_PROGRAM = """
import concurrent.futures, dataclasses, fractions, heapq, math, numpy, random, typing
answer = concurrent.futures.ThreadPoolExecutor().submit(numpy.dot, 6, 7).result().item()
"""
# The limits on recursion differ between releases of Python.
_SELF_TEST_SCRIPT = """
import functools, sys
sys.setrecursionlimit(10**6)
count_levels = functools.cache(lambda n: n and count_levels(n - 1) + 1)
print(count_levels(int(input())))
"""
_SELF_TEST_DEPTH = "20000"
_SELF_TEST_MEMORY_MB = 512


class RoundTripLimitError(TotalTimeLimitError):
    """The process boundary used up the time, so the program may be correct."""


class SandboxLimits(Struct, frozen=True):
    """The operator chooses them and volunteers bear them, so each has a ceiling."""

    # For each run of a program, or for the program and its tests' source together.
    timeout_s: Annotated[float, Meta(gt=0, le=30)]
    # The address space of the program, and separately that of the tests.
    memory_mb: Annotated[int, Meta(ge=64, le=2048)]


class _Attempt(NamedTuple):
    exit_code: int
    errors: bytes
    elapsed_s: float
    round_trip_count: int


class Sandbox:
    """The constructor raises `SandboxError` unless a program really runs in the sandbox."""

    def __init__(self, limits: SandboxLimits) -> None:
        bubblewrap = shutil.which("bwrap")
        if bubblewrap is None:
            raise SandboxError("code problems need Linux and bubblewrap, and bwrap is not on PATH")
        self._command = build_command(bubblewrap, "harness.py", _SELF_TEST_MEMORY_MB)
        self._timeout_s = _SELF_TEST_TIMEOUT_S
        if not self.run_tests(_SELF_TEST_PROGRAM, "assert answer == 42", ["answer"]).value:
            raise SandboxError("a correct program failed the sandbox's self-test")
        self._server_command = build_command(bubblewrap, "fork_server.py", _SELF_TEST_MEMORY_MB)
        result = self.run_program(_SELF_TEST_SCRIPT, _SELF_TEST_DEPTH)
        if result.stdout.strip() != _SELF_TEST_DEPTH:
            raise SandboxError(f"a deep recursion failed the sandbox's self-test: {result}")
        self._command = build_command(bubblewrap, "harness.py", limits.memory_mb)
        self._server_command = build_command(bubblewrap, "fork_server.py", limits.memory_mb)
        self._timeout_s = limits.timeout_s

    def run_program(
        self, source: str, stdin: str = "", *, max_output_bytes: int = DEFAULT_MAX_OUTPUT_BYTES
    ) -> ProgramResult:
        """Run `source` as a script. Only a fault of this machine raises `SandboxError`."""
        with self.load_program(source) as program:
            return program.run_input(stdin, max_output_bytes)

    def load_program(
        self, source: str, function_name: str = "", max_total_s: float | None = None
    ) -> LoadedProgram:
        """Start one sandbox for many runs of `source`, each in a new process."""
        return LoadedProgram(
            self._server_command,
            source,
            function_name,
            self._timeout_s,
            max_total_s or MAX_SANDBOX_TIME_S,
        )

    def run_tests(self, program: str, tests: str, names: Sequence[str]) -> Score:
        """Score 1 if `tests` runs to its end, with `names` bound to those of `program`."""
        try:
            return self.measure_tests(program, tests, names)[0]
        except RoundTripLimitError:
            # In one process a program can fake a pass, so only a failure there is a verdict.
            source = _ONE_PROCESS_PROGRAM.format(program=program, tests=tests, names=list(names))
            score, _ = self.measure_tests(source, "", [], _MAX_ONE_PROCESS_TIME_S)
            if score.value:
                raise
            return score

    def measure_tests(
        self, program: str, tests: str, names: Sequence[str], max_time_s: float | None = None
    ) -> tuple[Score, int]:
        """Return the score in two processes, and the number of round trips unless it timed out."""
        max_time_s = max_time_s or _MAX_TOTAL_TIME_S
        try:
            request = json.dumps([program, tests, names, True]).encode()
            attempt = _run_command(self._command, request, self._timeout_s, max_time_s)
            if attempt.exit_code == _EXIT_UNCONFIRMED:
                attempt = self._confirm_pass(attempt, program, tests, names, max_time_s)
            if attempt.exit_code == _EXIT_INCONCLUSIVE:
                request = json.dumps([program, tests, names, False]).encode()
                attempt = _run_command(
                    self._command, request, self._timeout_s, max_time_s - attempt.elapsed_s
                )
        except subprocess.TimeoutExpired:
            return Score(0.0, ScoreStatus.TIMEOUT), 0
        except OSError as error:
            raise SandboxError(f"the sandbox did not start: {error}") from error
        if attempt.exit_code == _EXIT_KILLED:
            raise ProgramKilledError
        if attempt.exit_code not in _SCORES:
            detail = attempt.errors.decode(errors="replace").strip().rpartition("\n")[2]
            raise SandboxError(f"the sandbox failed with exit code {attempt.exit_code}: {detail}")
        return _SCORES[attempt.exit_code], attempt.round_trip_count

    def _confirm_pass(
        self, attempt: _Attempt, program: str, tests: str, names: Sequence[str], max_time_s: float
    ) -> _Attempt:
        """Return `attempt`, unless the tests fail both in one process and without dormancy.

        One process misses no change of a container, and needs no comparisons for that. A correct
        program can fail there, and can time out without dormancy, so neither refutes the pass.
        """
        source = _CONFIRMING_PROGRAM.format(program=program, tests=tests, names=list(names))
        request = json.dumps([source, "", [], False]).encode()
        remaining_s = max_time_s - attempt.elapsed_s
        with contextlib.suppress(subprocess.TimeoutExpired, RoundTripLimitError):
            repeat = _run_command(self._command, request, self._timeout_s, remaining_s)
            if repeat.exit_code != _EXIT_PASSED:
                request = json.dumps([program, tests, names, False]).encode()
                remaining_s = min(remaining_s - repeat.elapsed_s, _MAX_REFUTATION_TIME_S)
                repeat = _run_command(self._command, request, self._timeout_s, remaining_s)
                if repeat.exit_code == _EXIT_FAILED:
                    return repeat
        return attempt


def _run_command(
    command: list[str], request: bytes, timeout_s: float, max_elapsed_s: float
) -> _Attempt:
    """Round trips count toward `max_elapsed_s` only.

    Pauses count toward neither limit, nor do waits for a processor, up to `_MAX_WAIT_FACTOR`.
    """
    # `communicate` cannot resume writing to a pipe after a timeout.
    read_descriptor, write_descriptor = os.pipe()
    threading.Thread(target=_write_request, args=(write_descriptor, request), daemon=True).start()
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as child_descriptors:
            child_descriptors.callback(os.close, read_descriptor)
            progress_descriptor, stdout_descriptor = os.pipe()
            stack.callback(os.close, progress_descriptor)
            child_descriptors.callback(os.close, stdout_descriptor)
            process = subprocess.Popen(
                command,
                stdin=read_descriptor,
                stdout=stdout_descriptor,
                stderr=subprocess.PIPE,
                env={},
            )
        stack.enter_context(process)
        stack.callback(process.kill)
        os.set_blocking(progress_descriptor, False)
        stopwatch, round_trip_count, limit_s = Stopwatch(), 0, timeout_s
        wait_s, max_wait_s = 0.0, _MAX_WAIT_FACTOR * max_elapsed_s
        while (elapsed_s := stopwatch.elapsed_s - wait_s) < min(limit_s, max_elapsed_s):
            errors = None
            with contextlib.suppress(subprocess.TimeoutExpired):
                # The harness closes stderr before it runs either source, which bounds this.
                _, errors = process.communicate(timeout=POLL_INTERVAL_S)
            with contextlib.suppress(BlockingIOError):
                progress = os.read(progress_descriptor, _MAX_PROGRESS_BYTES)
                round_trip_count += len(progress) * ROUND_TRIPS_PER_BYTE
            if errors is not None:
                return _Attempt(process.returncode, errors, elapsed_s, round_trip_count)
            if has_too_many_threads(process.pid):
                kill_descendants(process)
                return _Attempt(_EXIT_FAILED, b"", elapsed_s, round_trip_count)
            limit_s = timeout_s + round_trip_count * _ROUND_TRIP_ALLOWANCE_S
            stopwatch.poll_clock()
            if stopwatch.elapsed_s - wait_s >= min(limit_s, max_elapsed_s):
                wait_s = min(max(wait_s, measure_cpu_wait(process.pid)), max_wait_s)
        kill_descendants(process)
        if elapsed_s < limit_s and round_trip_count:
            raise RoundTripLimitError(
                f"the tests made {round_trip_count:,} round trips to the program's process and "
                f"did not end within {max_elapsed_s:.0f} s, so the score is unknown"
            )
        raise subprocess.TimeoutExpired(command, timeout_s)


def _write_request(descriptor: int, request: bytes) -> None:
    with contextlib.suppress(BrokenPipeError), os.fdopen(descriptor, "wb") as pipe:
        pipe.write(request)
