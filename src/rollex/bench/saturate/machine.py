"""The benchmark's processes on one machine."""

import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import psutil

from rollex.bench.metrics.cpu import get_child_role
from rollex.bench.saturate.options import Plan
from rollex.bench.saturate.process import write_plan
from rollex.cluster.local.supervisor import Process, Supervisor
from rollex.protocol.errors import RollexError

_BUSY_CPU_STATES = ("user", "nice", "system", "irq", "softirq", "steal")


class CpuSeconds(NamedTuple):
    """The CPU time of a process, of its event loop's thread, and of everything on its machine."""

    process: float
    event_loop: float
    machine: float


class SaturationPart:
    """Runs plans for a coordinator on another machine."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._supervisor = Supervisor()
        self._supervisor.open()
        (directory / "logs").mkdir(parents=True, exist_ok=True)

    async def start_processes(self, plans: dict[str, Plan]) -> None:
        for name, plan in plans.items():
            command = write_plan(self._directory, name, plan)
            log_path = self._directory / "logs" / f"{name}.log"
            self._supervisor.start_process(Process(name, command, log_path, {"no_proxy": "*"}))

    async def stop_process(self, name: str) -> None:
        await self._supervisor.stop_processes([self._supervisor.processes[name]])

    async def read_cpu_seconds(self, _argument: None) -> dict[str, CpuSeconds]:
        for process in self._supervisor.processes.values():
            if process.exit_code:
                raise RollexError(f"{process.name} has failed; see {process.log_path}")
        return read_cpu_seconds(self._supervisor.processes.values())

    async def close(self) -> None:
        await self._supervisor.close()


def read_cpu_seconds(processes: Iterable[Process]) -> dict[str, CpuSeconds]:
    """Return the CPU time of each process and of each of its children, by "ROLE-NAME/PID"."""
    cpu_seconds = {}
    times = psutil.cpu_times()._asdict()
    machine_s = sum(times.get(name, 0) for name in _BUSY_CPU_STATES)
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            root = psutil.Process(process.pid)
            for member in (root, *root.children()):
                main_threads = [thread for thread in member.threads() if thread.id == member.pid]
                role = process.name.partition("-")[0]
                role = role if member is root else get_child_role(role)
                cpu_seconds[f"{role}-{process.name}/{member.pid}"] = CpuSeconds(
                    sum(member.cpu_times()[:4]),
                    sum(thread.user_time + thread.system_time for thread in main_threads),
                    machine_s,
                )
    return cpu_seconds
