"""Runs a generated Python program against its tests, inside bubblewrap.

The sandbox has its own user, network, process, IPC and mount namespaces, an empty environment,
and a read-only file system that holds only the interpreter and the system's libraries.
`sandbox_harness` adds the system call filter and the memory limit from inside.
"""

import json
import os
import shutil
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from rollex.environments.interface import Score, ScoreStatus
from rollex.protocol.errors import RollexError

# Exit codes of the harness. They differ from those of bubblewrap and of a failing interpreter.
_SCORES = {64: Score(1.0), 65: Score(0.0)}
_SELF_TEST_TIMEOUT_S = 60.0
# The system calls of an import depend on the interpreter's build. A refused one would score 0.
_SELF_TEST_PROGRAM = "import dataclasses, fractions, heapq, math, random, typing\nanswer = 42"
_LIBRARY_DIRECTORIES = ("/lib", "/lib64", "/usr/lib", "/usr/lib64")
_HARNESS_MODULE_NAMES = ("sandbox_channel", "sandbox_proxies", "sandbox_values")
_ISOLATION_FLAGS = (
    *("--unshare-all", "--unshare-user", "--uid", "65534", "--gid", "65534", "--cap-drop", "ALL"),
    *("--hostname", "sandbox", "--new-session", "--die-with-parent", "--as-pid-1"),
)


class SandboxError(RollexError):
    """This machine has no working sandbox."""


class SandboxLimits(Struct, frozen=True):
    """The operator chooses them and volunteers bear them, so each has a ceiling."""

    # For the program and all its tests together.
    timeout_s: Annotated[float, Meta(gt=0, le=30)]
    # The address space of the program, and separately that of the tests.
    memory_mb: Annotated[int, Meta(ge=64, le=2048)]


class Sandbox:
    """The constructor raises `SandboxError` unless a program really runs in the sandbox."""

    def __init__(self, limits: SandboxLimits) -> None:
        bubblewrap = shutil.which("bwrap")
        if bubblewrap is None:
            raise SandboxError("code problems need Linux and bubblewrap, and bwrap is not on PATH")
        self._command = _build_command(bubblewrap, limits.memory_mb)
        self._timeout_s = _SELF_TEST_TIMEOUT_S
        if not self.run_tests(_SELF_TEST_PROGRAM, "assert answer == 42", ["answer"]).value:
            raise SandboxError("a correct program failed the sandbox's self-test")
        self._timeout_s = limits.timeout_s

    def run_tests(self, program: str, tests: str, names: Sequence[str]) -> Score:
        """Score 1 if `tests` runs to its end, with `names` bound to those of `program`."""
        try:
            # The harness closes stderr before it runs either source, so the capture is bounded.
            result = subprocess.run(
                self._command,
                input=json.dumps([program, tests, names]).encode(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                env={},
                timeout=self._timeout_s,
            )
        except subprocess.TimeoutExpired:
            return Score(0.0, ScoreStatus.TIMEOUT)
        except OSError as error:
            raise SandboxError(f"the sandbox did not start: {error}") from error
        if result.returncode not in _SCORES:
            detail = result.stderr.decode(errors="replace").strip().rpartition("\n")[2]
            raise SandboxError(f"the sandbox failed with exit code {result.returncode}: {detail}")
        return _SCORES[result.returncode]


def _build_command(bubblewrap: str, memory_mb: int) -> list[str]:
    # A virtual environment's interpreter is a link to this one, or a copy of it.
    interpreter = os.path.realpath(getattr(sys, "_base_executable", sys.executable))
    library_directory = os.path.realpath(Path(sys.base_prefix, sys.platlibdir))
    mounts = [
        argument
        for path in (*_LIBRARY_DIRECTORIES, library_directory, interpreter)
        for argument in ("--ro-bind-try", path, path)
    ]
    for name in _HARNESS_MODULE_NAMES:
        source = Path(__file__).with_name(f"{name}.py")
        mounts += ["--ro-bind", str(source), f"/harness/rollex/environments/{source.name}"]
    return [
        *(bubblewrap, *_ISOLATION_FLAGS, *mounts),
        *("--ro-bind", str(Path(__file__).with_name("sandbox_harness.py")), "/harness.py"),
        *("--dev-bind", "/dev/null", "/dev/null", "--remount-ro", "/", "--chdir", "/"),
        *("--setenv", "LD_LIBRARY_PATH", library_directory, "--setenv", "PYTHONHASHSEED", "0"),
        *("--setenv", "PYTHONPATH", "/harness"),
        *(interpreter, "-B", "-P", "-S", "-X", "utf8", "/harness.py", str(memory_mb)),
    ]
