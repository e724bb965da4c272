"""Start, signal, restart and stop child processes, and leave no orphan."""

import asyncio
import contextlib
import logging
import os
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from rollex.cluster.exit_codes import REFUSAL_MARKER_VARIABLE, ExitCode
from rollex.learner.launches import LAUNCH_ID_VARIABLE
from rollex.runtime import run_with_restarts

ROLLEX_COMMAND = (sys.executable, "-P", "-m", "rollex")
POLL_INTERVAL_S = 0.05
STOP_TIMEOUT_S = 5.0
MIN_RESTART_DELAY_S = 0.1
MAX_RESTART_DELAY_S = 5.0
# A process that ran for this long counts as healthy, and its restart delay is reset.
STABLE_UPTIME_S = 20.0

_FINAL_EXIT_CODES = (ExitCode.SUCCESS, ExitCode.INVALID_CONFIGURATION, ExitCode.REFUSED)
_REAPER_SCRIPT = Path(__file__).with_name("reaper.py")
# The processes share the machine's cores, so BLAS thread pools would only contend.
_DEFAULT_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}

_logger = logging.getLogger(__name__)


@dataclass
class Process:
    """A command and its current run. Each run leads a process group with all its descendants."""

    name: str
    command: Sequence[str]
    # None: the process shares the supervisor's standard output and error.
    log_path: Path | None = None
    environment: Mapping[str, str] = field(default_factory=dict)
    # Whether to restart the process unless it exits with one of `_FINAL_EXIT_CODES`.
    is_restarted: bool = False
    # For a command whose launcher may replace its exit code: where a run creates its marker.
    marker_directory: Path | None = None
    refusal_marker_path: Path | None = None
    # Shared by a run and its automatic restarts.
    launch_id: str = ""
    # The exit code of the last run, negative for a signal; None while it runs.
    exit_code: int | None = None
    crash_count: int = 0
    consecutive_crash_count: int = 0
    started_at_s: float = 0.0
    restart_at_s: float | None = None
    child: "subprocess.Popen[bytes] | None" = None

    @property
    def pid(self) -> int | None:
        return None if self.child is None else self.child.pid

    @property
    def is_finished(self) -> bool:
        """Whether the process has exited and no restart is due."""
        return self.exit_code is not None and self.restart_at_s is None


class Supervisor:
    """Owns child processes between `open` and `close`."""

    def __init__(self) -> None:
        self.processes: dict[str, Process] = {}
        self._stopping_names: set[str] = set()

    def open(self) -> None:
        self._reaper = subprocess.Popen(
            [sys.executable, "-I", "-S", _REAPER_SCRIPT],
            stdin=subprocess.PIPE,
            bufsize=0,
            start_new_session=True,
        )
        self._monitor = asyncio.create_task(
            run_with_restarts(self._monitor_processes, "the process monitor")
        )

    async def close(self) -> None:
        try:
            await self.stop_processes(self.processes.values())
        finally:
            self._monitor.cancel()
            self._reaper.communicate()

    def start_process(self, process: Process, *, is_restart: bool = False) -> None:
        """Start `process` unless it is running."""
        self.processes[process.name] = process
        self._collect_exit(process)
        if process.child is not None:
            return
        environment = {**_DEFAULT_ENVIRONMENT, **os.environ, **process.environment}
        if not is_restart:
            process.launch_id = secrets.token_hex(16)
        environment[LAUNCH_ID_VARIABLE] = process.launch_id
        if process.marker_directory is not None:
            # Each run has its own, because it may fence the ranks that outlive an earlier launcher.
            name = f"{process.name}-{secrets.token_hex(8)}.refused"
            process.refusal_marker_path = process.marker_directory / name
            environment[REFUSAL_MARKER_VARIABLE] = str(process.refusal_marker_path)
        with contextlib.ExitStack() as stack:
            log_file = (
                stack.enter_context(process.log_path.open("ab")) if process.log_path else None
            )
            process.child = subprocess.Popen(
                process.command,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=environment,
                start_new_session=True,
            )
        self._stopping_names.discard(process.name)
        process.exit_code = process.restart_at_s = None
        process.started_at_s = time.monotonic()
        self._update_reaper()

    async def stop_processes(
        self, processes: Iterable[Process], signal_number: int = signal.SIGTERM
    ) -> None:
        """Signal `processes` and wait for them, with SIGKILL after `STOP_TIMEOUT_S`."""
        processes = list(processes)
        for process in processes:
            self._stopping_names.add(process.name)
            process.restart_at_s = None
            if process.child is not None:
                process.child.send_signal(signal_number)
                is_killed = signal_number == signal.SIGKILL
                signal_group(process, signal.SIGKILL if is_killed else signal.SIGCONT)
        deadline_s = time.monotonic() + STOP_TIMEOUT_S
        while running := [process for process in processes if process.child is not None]:
            if time.monotonic() > deadline_s:
                for process in running:
                    signal_group(process, signal.SIGKILL)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _monitor_processes(self) -> None:
        while True:
            for process in self.processes.values():
                self._collect_exit(process)
                if process.restart_at_s is not None and time.monotonic() >= process.restart_at_s:
                    self._restart_process(process)
            await asyncio.sleep(POLL_INTERVAL_S)

    def _restart_process(self, process: Process) -> None:
        try:
            self.start_process(process, is_restart=True)
        except OSError as error:
            _logger.error("cannot restart %s: %s", process.name, error)
            process.restart_at_s = time.monotonic() + MAX_RESTART_DELAY_S

    def _collect_exit(self, process: Process) -> None:
        if process.child is None or (exit_code := process.child.poll()) is None:
            return
        signal_group(process, signal.SIGKILL)
        if process.refusal_marker_path is not None and process.refusal_marker_path.exists():
            process.refusal_marker_path.unlink()
            if exit_code not in _FINAL_EXIT_CODES:
                exit_code = ExitCode.REFUSED
        process.child, process.exit_code = None, exit_code
        self._update_reaper()
        is_expected = exit_code in _FINAL_EXIT_CODES or process.name in self._stopping_names
        if is_expected or not process.is_restarted:
            return
        if time.monotonic() - process.started_at_s >= STABLE_UPTIME_S:
            process.consecutive_crash_count = 0
        exponent = min(process.consecutive_crash_count, 16)
        delay_s = min(MIN_RESTART_DELAY_S * 2**exponent, MAX_RESTART_DELAY_S)
        process.crash_count += 1
        process.consecutive_crash_count += 1
        process.restart_at_s = time.monotonic() + delay_s
        _logger.warning(
            "%s exited with code %d; restarting it in %.1f s", process.name, exit_code, delay_s
        )

    def _update_reaper(self) -> None:
        group_ids = [str(process.pid) for process in self.processes.values() if process.pid]
        if self._reaper.stdin is not None:
            with contextlib.suppress(BrokenPipeError):
                self._reaper.stdin.write(f"{' '.join(group_ids)}\n".encode())


def signal_group(process: Process, signal_number: int) -> None:
    """Send a signal to a running process and all its descendants."""
    if process.pid is not None:
        with contextlib.suppress(ProcessLookupError, PermissionError):
            os.killpg(process.pid, signal_number)


async def supervise_commands(groups: Sequence[Mapping[str, Sequence[str]]]) -> int:
    """Run and restart the named commands. One that ends permanently stops only its own group.

    Return the highest exit code of those commands, once every group has stopped.
    """
    supervisor = Supervisor()

    async def wait_for_group(commands: Mapping[str, Sequence[str]]) -> int:
        processes = [supervisor.processes[name] for name in commands]
        while not (finished := next((each for each in processes if each.is_finished), None)):
            await asyncio.sleep(POLL_INTERVAL_S)
        if len(groups) > 1:
            _logger.error("%s exited with code %d for good", finished.name, finished.exit_code)
        await supervisor.stop_processes(processes)
        return finished.exit_code or ExitCode.SUCCESS

    supervisor.open()
    try:
        for commands in groups:
            for name, command in commands.items():
                supervisor.start_process(Process(name, command, is_restarted=True))
        return max(await asyncio.gather(*map(wait_for_group, groups)))
    finally:
        await supervisor.close()
