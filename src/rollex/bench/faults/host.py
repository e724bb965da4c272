"""`NodeHost`: runs some nodes of a benchmark on this machine, and performs actions on them."""

import asyncio
import contextlib
import shutil
import signal
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
import psutil

from rollex.bench.faults import actions, launcher
from rollex.bench.faults.actions import LEARNER, Action
from rollex.bench.faults.launcher import HostPaths, ProxySpec, RoleSpec, get_journal_directory
from rollex.bench.faults.planning import ProcessPlanner
from rollex.bench.faults.power_loss import drop_unsynced_changes
from rollex.bench.faults.topology import is_ledger_node, locate_ledger_node
from rollex.bench.workload.faults import Trigger
from rollex.bench.workload.schema import Workload
from rollex.cluster.config.schema import load_config
from rollex.cluster.local.ports import PortReservations
from rollex.cluster.local.supervisor import Process, Supervisor, signal_group
from rollex.cluster.roles import build_replica_options

POLL_INTERVAL_S = 0.005


class NodeHost:
    """Runs `nodes` of the cluster that `config_path` describes between `open` and `close`.

    As under a service manager, a process that crashes by itself is restarted.
    """

    def __init__(
        self,
        workload: Workload,
        config_path: Path,
        directory: Path,
        nodes: Sequence[str],
        rank_server_addresses: dict[str, str],
    ) -> None:
        self.paths = HostPaths(directory.absolute())
        self._config = load_config(config_path)
        self._supervisor = Supervisor()
        self._ports = PortReservations()
        self._planner = ProcessPlanner(
            workload,
            self._config,
            config_path.absolute(),
            directory.absolute(),
            self._ports,
            rank_server_addresses,
        )
        for path in (self.paths.history, self.paths.logs, self.paths.control):
            path.mkdir(parents=True, exist_ok=True)
        self._specs = {node: self._planner.plan_node(node) for node in nodes}
        self._conditions = {node: self.paths.open_node_conditions(node) for node in nodes}
        self._groups = {
            node: [self._create_process(name, spec) for name, spec in specs.items()]
            for node, specs in self._specs.items()
        }
        # Learners that a second one has replaced. They may resume but are never started again.
        self._replaced_learners: list[Process] = []

    def open(self) -> None:
        self._supervisor.open()
        for name, spec in self._planner.plan_proxies().items():
            self._supervisor.start_process(self._create_process(name, spec))
        for node in self._groups:
            self._start_node(node)

    async def close(self) -> None:
        with contextlib.closing(self._ports):
            await self._supervisor.stop_processes(self.list_processes(), signal.SIGKILL)
            await self._supervisor.close()
            for node in self._groups:
                self._delete_marker(node)

    def list_processes(self) -> list[Process]:
        return list(self._supervisor.processes.values())

    def get_node_pids(self) -> dict[str, list[int]]:
        return {
            node: [process.pid for process in group if process.pid]
            for node, group in self._groups.items()
        }

    def get_roles(self) -> dict[int, str]:
        """Return the role of each running process of a node, by process ID."""
        return {
            process.pid: spec.role
            for node, specs in self._specs.items()
            for process, spec in zip(self._groups[node], specs.values(), strict=True)
            if process.pid
        }

    def count_crashes(self) -> dict[str, int]:
        """Return how often each node's processes exited without being told to."""
        return {
            node: sum(process.crash_count for process in group)
            for node, group in self._groups.items()
        }

    def get_node_directory(self, node: str) -> Path:
        return self._config.data_directory / node

    async def perform_action(self, action: Action) -> None:
        node = action.node
        match action:
            case actions.StartNode():
                self._start_node(node)
            case actions.KillNode():
                await self._supervisor.stop_processes(self._groups[node], signal.SIGKILL)
            case actions.PauseNode():
                await self._pause_node(node)
            case actions.ResumeNode():
                for process in self._groups[node] + self._replaced_learners * (node == LEARNER):
                    signal_group(process, signal.SIGCONT)
            case actions.SetCondition(name=name, value=value):
                setattr(self._conditions[node], name, value)
            case actions.ChangeLink(source=source, destination=destination, name=name):
                link = self.paths.open_link_conditions(source, destination)
                setattr(link, name, getattr(link, name) + action.change)
            case actions.BeginRun(started_at=started_at):
                self._conditions[node].started_at = started_at
            case actions.HoldLearner(trigger=trigger):
                await self._hold_learner(trigger)
            case actions.ReplaceLearner():
                self._replace_learner()
            case actions.FinishLearner():
                self._conditions[node].is_finishing = 1
                await _wait_until(lambda: self._groups[node][0].is_finished)
            case _:
                await asyncio.to_thread(self._change_disk, action)

    def _create_process(self, name: str, spec: RoleSpec | ProxySpec) -> Process:
        spec_path = self.paths.control / f"{name}.json"
        spec_path.write_bytes(msgspec.json.encode(spec))
        command = [sys.executable, "-P", "-m", launcher.__name__, str(spec_path)]
        return Process(name, command, self.paths.logs / f"{name}.log", is_restarted=True)

    def _start_node(self, node: str) -> None:
        for process in self._groups[node]:
            self._supervisor.start_process(process)

    async def _pause_node(self, node: str) -> None:
        group = self._groups[node]
        for process in group:
            # A restart that is due would end the pause.
            if process.restart_at_s is not None:
                self._supervisor.start_process(process)
            signal_group(process, signal.SIGSTOP)
        await _wait_until(lambda: all(map(_is_stopped, group)))

    async def _hold_learner(self, trigger: Trigger | None) -> None:
        conditions = self._conditions[LEARNER]
        conditions.armed_trigger = 0 if trigger is None else 1 + list(Trigger).index(trigger)
        if trigger is None:
            conditions.is_at_trigger = 0
        else:
            await _wait_until(lambda: conditions.is_at_trigger > 0)

    def _replace_learner(self) -> None:
        self._replaced_learners += self._groups[LEARNER]
        for process in self._replaced_learners:
            process.is_restarted = False
        spec = self._specs[LEARNER][LEARNER]
        spec.overrides["admin.learner_port"] = self._ports.reserve_port()
        name = f"{LEARNER}.{len(self._replaced_learners)}"
        self._groups[LEARNER] = [self._create_process(name, spec)]
        self._start_node(LEARNER)

    def _change_disk(self, action: Action) -> None:
        directory = self.get_node_directory(action.node)
        copies = directory.with_name(f"{directory.name}.copies")
        match action:
            case actions.DropUnsyncedWrites():
                drop_unsynced_changes(get_journal_directory(directory))
                self._delete_marker(action.node)
            case actions.CopyDisk(copy_name=copy_name):
                _copy_live_directory(directory, copies / copy_name)
            case actions.DeleteCopy(copy_name=copy_name):
                shutil.rmtree(copies / copy_name, ignore_errors=True)
            case actions.ReplaceDisk(copy_name=copy_name):
                shutil.rmtree(directory, ignore_errors=True)
                shutil.rmtree(get_journal_directory(directory), ignore_errors=True)
                if copy_name is not None:
                    (copies / copy_name).rename(directory)

    def _delete_marker(self, node: str) -> None:
        if is_ledger_node(node):
            cell_index, node_index = locate_ledger_node(node)
            options = build_replica_options(self._config.select_cell(cell_index), node_index)
            options.marker_path.unlink(missing_ok=True)
            if options.store_marker is not None:
                options.store_marker.path.unlink(missing_ok=True)


def _copy_live_directory(source: Path, destination: Path) -> None:
    """Copy what exists; the node may delete or rename files meanwhile."""
    destination.mkdir(parents=True)
    for path in sorted(source.rglob("*")):
        target = destination / path.relative_to(source)
        with contextlib.suppress(FileNotFoundError):
            if path.is_dir():
                target.mkdir()
            else:
                shutil.copyfile(path, target)


def _is_stopped(process: Process) -> bool:
    try:
        return process.pid is None or psutil.Process(process.pid).status() in (
            psutil.STATUS_STOPPED,
            psutil.STATUS_ZOMBIE,
        )
    except psutil.NoSuchProcess:
        return True


async def _wait_until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(POLL_INTERVAL_S)
