"""Builds the sandbox's command, and supervises its processes from outside.

The sandbox has its own user, network, process, IPC and mount namespaces, an empty environment,
and a read-only file system that holds only the interpreter, libraries and time zones.
`restrictions` adds the system call filter and the memory limit from inside.
"""

import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy
import psutil
import sortedcontainers

from rollex import memory_files
from rollex.environments.progress import report_progress
from rollex.environments.sandbox.restrictions import MAX_THREAD_COUNT
from rollex.protocol.errors import RollexError

# A longer interval between two polls includes a pause.
_MAX_POLL_INTERVAL_S = 2.0
POLL_INTERVAL_S = 0.1
_PROGRESS_INTERVAL_S = 15.0
_EXIT_TIMEOUT_S = 1.0
# BLAS would start a thread for each core, and malloc reserve 64 MB for each thread.
_VARIABLES = {
    "OPENBLAS_NUM_THREADS": 1,
    "OMP_NUM_THREADS": 1,
    "MALLOC_ARENA_MAX": 1,
    "PYTHONHASHSEED": 0,
}
_LIBRARY_DIRECTORIES = ("/lib", "/lib64", "/usr/lib", "/usr/lib64")
_TIME_ZONE_DIRECTORY = "/usr/share/zoneinfo"
_HARNESS_MODULE_NAMES = (
    "arrays",
    "channel",
    "event_loop",
    "interpreter",
    "proxies",
    "restrictions",
    "sets",
    "values",
)
# A wheel of NumPy has its shared libraries beside the package.
_PACKAGE_DIRECTORIES = (
    Path(numpy.__file__).parent,
    Path(numpy.__file__).parents[1] / "numpy.libs",
    Path(sortedcontainers.__file__).parent,
)
_ISOLATION_FLAGS = (
    *("--unshare-all", "--unshare-user", "--uid", "65534", "--gid", "65534", "--cap-drop", "ALL"),
    *("--hostname", "sandbox", "--new-session", "--die-with-parent", "--as-pid-1"),
)


class SandboxError(RollexError):
    """The sandbox does not work on this machine."""


class ProgramKilledError(SandboxError):
    def __init__(self) -> None:
        super().__init__("another process killed the program; is this machine out of memory?")


class TotalTimeLimitError(SandboxError):
    """The sandbox's time ended before the program's did, so the program may be correct."""


class Stopwatch:
    """Measures elapsed time without pauses. Poll it every `POLL_INTERVAL_S`."""

    def __init__(self) -> None:
        self.elapsed_s, self._polled_at = 0.0, time.monotonic()

    def poll_clock(self) -> None:
        previous_poll_at, self._polled_at = self._polled_at, time.monotonic()
        interval_s = self._polled_at - previous_poll_at
        report_count = self.elapsed_s // _PROGRESS_INTERVAL_S
        self.elapsed_s += interval_s if interval_s < _MAX_POLL_INTERVAL_S else POLL_INTERVAL_S
        if self.elapsed_s // _PROGRESS_INTERVAL_S > report_count:
            report_progress()


def kill_descendants(process: subprocess.Popen[bytes]) -> None:
    """Kill the innermost first, so that each parent waits for its child and gets its CPU time."""
    for child in reversed(psutil.Process(process.pid).children(recursive=True)):
        with contextlib.suppress(psutil.Error, subprocess.TimeoutExpired):
            child.kill()
            process.wait(_EXIT_TIMEOUT_S)


def measure_cpu_wait(pid: int) -> float:
    """Return the seconds for which the descendants of `pid` were runnable and had no processor."""
    wait_ns = 0
    with contextlib.suppress(psutil.Error, OSError):
        for child in psutil.Process(pid).children(recursive=True):
            # Under the interpreter's lock, one thread runs at a time.
            paths = Path(f"/proc/{child.pid}/task").glob("*/schedstat")
            wait_ns += max((int(path.read_text().split()[1]) for path in paths), default=0)
    return wait_ns / 10**9


def has_too_many_threads(pid: int) -> bool:
    """The kernel enforces `MAX_THREAD_COUNT` for every user except root."""
    with contextlib.suppress(psutil.Error):
        children = psutil.Process(pid).children(recursive=True) if os.geteuid() == 0 else []
        return sum(child.num_threads() for child in children) > MAX_THREAD_COUNT
    return False


def build_command(bubblewrap: str, script_name: str, memory_mb: int) -> list[str]:
    """Return the command that runs this package's file `script_name` as process 1."""
    # A virtual environment's interpreter is a link to this one, or a copy of it.
    interpreter = os.path.realpath(getattr(sys, "_base_executable", sys.executable))
    library_directory = os.path.realpath(Path(sys.base_prefix, sys.platlibdir))
    mounts = [
        argument
        for path in (*_LIBRARY_DIRECTORIES, _TIME_ZONE_DIRECTORY, library_directory, interpreter)
        for argument in ("--ro-bind-try", path, path)
    ]
    for name in _HARNESS_MODULE_NAMES:
        source = Path(__file__).with_name(f"{name}.py")
        mounts += ["--ro-bind", str(source), f"/harness/rollex/environments/sandbox/{source.name}"]
    mounts += ["--ro-bind", memory_files.__file__, "/harness/rollex/memory_files.py"]
    for directory in _PACKAGE_DIRECTORIES:
        mounts += ["--ro-bind-try", str(directory), f"/harness/{directory.name}"]
    return [
        *(bubblewrap, *_ISOLATION_FLAGS, *mounts),
        *("--ro-bind", str(Path(__file__).with_name("pytest_subset.py")), "/harness/pytest.py"),
        *("--ro-bind", str(Path(__file__).with_name(script_name)), "/harness.py"),
        *("--dev-bind", "/dev/null", "/dev/null"),
        # Only so that the path exists. `interpreter` opens the real input for it.
        *("--symlink", "null", "/dev/stdin", "--remount-ro", "/", "--chdir", "/"),
        *("--setenv", "LD_LIBRARY_PATH", library_directory),
        *(part for name, value in _VARIABLES.items() for part in ("--setenv", name, str(value))),
        *("--setenv", "PYTHONPATH", "/harness", "--setenv", "PYTHONTZPATH", _TIME_ZONE_DIRECTORY),
        *(interpreter, "-B", "-P", "-S", "-X", "utf8", "/harness.py", str(memory_mb)),
    ]
