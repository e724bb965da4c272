"""Runs a program on given inputs and returns its outputs. `fork_server` is the other end."""

import contextlib
import os
import re
import select
import signal
import subprocess
from enum import StrEnum
from typing import Self

from msgspec import Struct

from rollex.environments.sandbox.bubblewrap import (
    POLL_INTERVAL_S,
    ProgramKilledError,
    SandboxError,
    Stopwatch,
    TotalTimeLimitError,
    has_too_many_threads,
    kill_descendants,
    measure_cpu_wait,
)

DEFAULT_MAX_OUTPUT_BYTES = 1_000_000

_CHUNK_BYTES = 2**20
_EXIT_TIMEOUT_S = 1.0
_IMPORT_LINE = re.compile(r"(?m)^(?:import [\w, ]+|from \w+)")
# If the program imports one of these, the server does so once, and not each child.
_SHARED_MODULES = frozenset(
    {
        *("array", "bisect", "cmath", "collections", "copy", "dataclasses", "datetime", "decimal"),
        *("fractions", "functools", "heapq", "itertools", "json", "math", "numpy", "operator"),
        *("queue", "random", "re", "sortedcontainers", "statistics", "string", "threading"),
        "typing",
    }
)


class ProgramStatus(StrEnum):
    EXITED = "exited"
    TIMEOUT = "timeout"
    OUTPUT_LIMIT = "output_limit"
    THREAD_LIMIT = "thread_limit"


class ProgramResult(Struct, frozen=True):
    status: ProgramStatus
    # The negated number of a signal that ended the program. None if the runner killed it.
    exit_code: int | None = None
    # At most `max_output_bytes`, decoded. It is empty if the runner killed the program.
    stdout: str = ""
    # An uncaught exception, such as "ZeroDivisionError: division by zero". Stderr is discarded.
    error: str = ""

    @property
    def is_success(self) -> bool:
        return self.status is ProgramStatus.EXITED and self.exit_code == 0


class _LimitExceededError(Exception):
    """Its argument is the `ProgramStatus`. It has none if the time for all runs has ended."""


class LoadedProgram:
    """A context manager around one sandbox. No state passes from one run to the next.

    With a `function_name`, a run's input is a JSON array of arguments, and its `stdout` is the JSON
    result of that function, or of that method of the class `Solution`.

    Each run gets `timeout_s` plus its waits for a processor, and all runs `max_total_s` with them,
    after which `TotalTimeLimitError` is raised. A result without an exit code ends the sandbox.
    """

    def __init__(
        self,
        command: list[str],
        source: str,
        function_name: str,
        timeout_s: float,
        max_total_s: float,
    ) -> None:
        imported = set(re.findall(r"\w+", " ".join(_IMPORT_LINE.findall(source))))
        module_names = sorted(imported & _SHARED_MODULES) + ["json"] * bool(function_name)
        texts = (source, function_name, " ".join(module_names))
        parts = [text.encode(errors="replace") for text in texts]
        self._first_request = b"%d %d %d\n" % tuple(map(len, parts)) + b"".join(parts)
        self._timeout_s, self._max_total_s = timeout_s, max_total_s
        self._stopwatch = Stopwatch()
        self._run_started_s = 0.0
        pipe = subprocess.PIPE
        try:
            self._process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, env={})
        except OSError as error:
            raise SandboxError(f"the sandbox did not start: {error}") from error
        assert self._process.stdin and self._process.stdout
        self._requests, self._replies = self._process.stdin, self._process.stdout
        os.set_blocking(self._requests.fileno(), False)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        # The server exits at the end of its input. Killed, it would not report its CPU time.
        with self._process:
            self._requests.close()
            try:
                self._process.wait(_EXIT_TIMEOUT_S)
            except subprocess.TimeoutExpired:
                self._process.kill()

    def run_input(
        self,
        stdin: str,
        max_output_bytes: int = DEFAULT_MAX_OUTPUT_BYTES,
        output_encoding: str = "utf-8",
    ) -> ProgramResult:
        data = stdin.encode(errors="replace")
        header, self._first_request = self._first_request, b""
        self._stopwatch.poll_clock()
        self._run_started_s = self._stopwatch.elapsed_s
        try:
            self._send_request(header + b"%d %d\n" % (len(data), max_output_bytes) + data)
            exit_code, output, error = self._receive_reply()
        except _LimitExceededError as limit:
            self._requests.close()
            kill_descendants(self._process)
            if not limit.args:
                raise TotalTimeLimitError(
                    f"the runs took over {self._max_total_s:g} s in all, and none exceeded "
                    "timeout_s, so the score is unknown; max_test_count sets fewer cases"
                ) from None
            return ProgramResult(limit.args[0])
        # The program cannot send signals.
        if -exit_code in (signal.SIGKILL, signal.SIGTERM, signal.SIGHUP):
            raise ProgramKilledError
        is_truncated = len(output) > max_output_bytes
        return ProgramResult(
            ProgramStatus.OUTPUT_LIMIT if is_truncated else ProgramStatus.EXITED,
            exit_code,
            str(memoryview(output)[:max_output_bytes], output_encoding, "replace"),
            error.decode(errors="replace"),
        )

    def _send_request(self, request: bytes) -> None:
        remaining = memoryview(request)
        # `_read_chunk` reports why the server has exited.
        with contextlib.suppress(BrokenPipeError):
            while remaining:
                self._wait_until_ready(self._requests.fileno(), select.POLLOUT)
                remaining = remaining[os.write(self._requests.fileno(), remaining) :]

    def _receive_reply(self) -> tuple[int, bytearray, bytearray]:
        # The server writes the header in one piece.
        header, _, data = bytearray(self._read_chunk()).partition(b"\n")
        exit_code, output_size, error_size = map(int, header.split())
        while len(data) < output_size + error_size:
            data += self._read_chunk()
        error = data[output_size:]
        del data[output_size:]
        return exit_code, data, error

    def _read_chunk(self) -> bytes:
        self._wait_until_ready(self._replies.fileno(), select.POLLIN)
        if chunk := os.read(self._replies.fileno(), _CHUNK_BYTES):
            return chunk
        assert self._process.stderr
        detail = self._process.stderr.read().decode(errors="replace").strip().rpartition("\n")[2]
        raise SandboxError(f"the sandbox failed with exit code {self._process.wait()}: {detail}")

    def _wait_until_ready(self, descriptor: int, event: int) -> None:
        poller = select.poll()
        poller.register(descriptor, event)
        while self._stopwatch.elapsed_s < self._max_total_s:
            is_ready = poller.poll(POLL_INTERVAL_S * 1000)
            self._stopwatch.poll_clock()
            if is_ready:
                return
            excess_s = self._stopwatch.elapsed_s - self._run_started_s - self._timeout_s
            if excess_s > 0 and excess_s > measure_cpu_wait(self._process.pid):
                raise _LimitExceededError(ProgramStatus.TIMEOUT)
            if has_too_many_threads(self._process.pid):
                raise _LimitExceededError(ProgramStatus.THREAD_LIMIT)
        raise _LimitExceededError
