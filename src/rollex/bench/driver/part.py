"""One machine's part of a run: its fleet processes, and the measurement of all its processes."""

import asyncio
import sys
from pathlib import Path
from typing import Protocol

import msgspec
from msgspec import Struct

from rollex.bench.driver.usage import UsageMonitor
from rollex.bench.faults.host import NodeHost
from rollex.bench.faults.launcher import HostPaths
from rollex.bench.fleet import process as fleet_process
from rollex.bench.fleet.context import Shard, ShardStatus
from rollex.bench.metrics.report import NodeUsage
from rollex.bench.workload.machines import Interval
from rollex.cluster.local.supervisor import Process, Supervisor
from rollex.protocol.errors import RollexError

_POLL_INTERVAL_S = 0.1
# Simulated workers dial the addresses of the run directly, whatever the shell's proxy is.
_NO_PROXY_ENVIRONMENT = {"http_proxy": "", "https_proxy": ""}


class FleetProgress(Struct):
    connected_count: int
    acknowledged_count: int


class Part(Protocol):
    """Times are on the caller's monotonic clock."""

    async def start_fleet(self, shards: list[Shard]) -> None:
        """Return when the machines of time 0 are connected."""

    async def begin_run(self, started_at: float, window: Interval) -> None: ...

    async def get_progress(self) -> FleetProgress: ...

    async def finish_run(self) -> dict[str, NodeUsage]:
        """Wait for the fleet to end and write its files, and return the usage by node."""


class LocalPart:
    """Its files are in `directory`. `name` labels the usage of its fleet processes."""

    def __init__(self, directory: Path, name: str, node_host: NodeHost | None) -> None:
        self._paths = HostPaths(directory.absolute())
        self._name = name
        self._node_host = node_host
        self._statuses: list[ShardStatus] = []
        nodes = node_host.get_node_pids() if node_host else {}
        directories = {node: node_host.get_node_directory(node) for node in nodes if node_host}
        self._monitor = UsageMonitor(
            self._list_process_groups, directories, node_host.get_roles if node_host else dict
        )
        self._monitor_task: asyncio.Task[None] | None = None
        self._supervisor = Supervisor()
        self._supervisor.open()

    async def close(self) -> None:
        if self._monitor_task is not None:
            self._monitor_task.cancel()
        await self._supervisor.close()

    async def start_fleet(self, shards: list[Shard]) -> None:
        for path in (self._paths.history, self._paths.logs, self._paths.control):
            path.mkdir(parents=True, exist_ok=True)
        for index, shard in enumerate(shards):
            name = f"fleet-{index}"
            path = self._paths.control / f"{name}.shard"
            path.write_bytes(msgspec.msgpack.encode(shard))
            status_path = path.with_suffix(fleet_process.STATUS_SUFFIX)
            self._statuses.append(ShardStatus.open_file(status_path))
            arguments = ["-P", "-m", fleet_process.__name__, str(path), str(self._paths.history)]
            log_path = self._paths.logs / f"{name}.log"
            self._supervisor.start_process(
                Process(name, [sys.executable, *arguments], log_path, _NO_PROXY_ENVIRONMENT)
            )
        while not all(status.is_ready for status in self._statuses):
            self._check_processes()
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def begin_run(self, started_at: float, window: Interval) -> None:
        for status in self._statuses:
            status.started_at = started_at
        window = Interval(started_at + window.start_s, started_at + window.end_s)
        self._monitor_task = asyncio.create_task(self._monitor.run(window))

    async def get_progress(self) -> FleetProgress:
        self._check_processes()
        return FleetProgress(
            int(sum(status.connected_count for status in self._statuses)),
            int(sum(status.acknowledged_count for status in self._statuses)),
        )

    async def finish_run(self) -> dict[str, NodeUsage]:
        while not all(process.is_finished for process in self._supervisor.processes.values()):
            await asyncio.sleep(_POLL_INTERVAL_S)
        self._check_processes()
        if self._node_host is not None:
            for node, crash_count in self._node_host.count_crashes().items():
                self._monitor.usages[node].crash_count = crash_count
        return dict(self._monitor.usages)

    def _check_processes(self) -> None:
        for process in self._supervisor.processes.values():
            if process.exit_code:
                raise RollexError(
                    f"{process.name} exited with code {process.exit_code}; see {process.log_path}"
                )

    def _list_process_groups(self) -> dict[str, list[int]]:
        groups = self._node_host.get_node_pids() if self._node_host else {}
        if self._supervisor.processes:
            processes = self._supervisor.processes.values()
            groups[self._name] = [process.pid for process in processes if process.pid]
        return groups
