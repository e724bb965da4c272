"""The entry point of every process under test: `python -m rollex.bench.faults.launcher SPEC`.

It runs the production role with a substituted file system and wall clock, or a benchmark role.
"""

import asyncio
import os
import selectors
import sys
import time
from pathlib import Path
from random import Random
from typing import Any

import msgspec
from msgspec import Struct

from rollex.bench.faults.disk import FaultyFileSystem
from rollex.bench.faults.power_loss import JournaledFileSystem
from rollex.bench.faults.proxy import Route, run_proxy
from rollex.bench.roles.conditions import LinkConditions, NodeConditions
from rollex.bench.workload.faults import FaultKind
from rollex.bench.workload.schema import Workload
from rollex.cluster import roles
from rollex.cluster.config.schema import Config, load_config
from rollex.protocol.errors import Reason, RefusedError
from rollex.runtime import run_event_loop
from rollex.transport.addresses import parse_address


class HostPaths:
    """The files of the benchmark on one machine, outside the directories that faults touch."""

    def __init__(self, directory: Path) -> None:
        self.history = directory / "history"
        self.logs = directory / "logs"
        self.control = directory / "control"

    def open_node_conditions(self, node: str) -> NodeConditions:
        return NodeConditions.open_file(self.control / f"{node}.conditions")

    def open_link_conditions(self, source: str, destination: str) -> LinkConditions:
        return LinkConditions.open_file(self.control / f"{source}.{destination}.conditions")


class RoleSpec(Struct, tag=True):
    """`role` is "replica", "store", "gateway", "verifier", "learner" or "ranks"."""

    directory: str
    workload: Workload
    role: str
    node: str
    config_path: str
    overrides: dict[str, Any]
    cores: list[int]
    # By node.
    rank_server_addresses: dict[str, str]


class ProxySpec(Struct, tag=True):
    directory: str
    seed: int
    routes: list[Route]


def get_journal_directory(node_directory: Path) -> Path:
    return node_directory.with_name(f"{node_directory.name}.undo")


def run_role(spec: RoleSpec) -> None:
    """Each process imports only its own role, which keeps restarts as fast as in production."""
    if spec.cores:
        os.sched_setaffinity(0, spec.cores)
    paths = HostPaths(Path(spec.directory))
    conditions = paths.open_node_conditions(spec.node)
    if _has_fault(spec.workload, FaultKind.CLOCK_JUMP):
        shift_wall_clock(conditions)
    config = load_config(spec.config_path, spec.overrides)
    match spec.role:
        case "replica":
            with _create_file_system(spec.workload, config, conditions).intercept_disk_calls():
                roles.run_replica_process(config)
        case "store":
            with _create_file_system(spec.workload, config, conditions).intercept_disk_calls():
                roles.run_store_process(config)
        case "gateway":
            roles.run_gateway_process(config)
        case "verifier":
            from rollex.bench.roles.verifier import run_verifier_process

            run_verifier_process(config, spec.workload, conditions, paths.history)
        case "learner":
            from rollex.bench.roles.learner import run_learner_process

            addresses = list(spec.rank_server_addresses.values())
            run_learner_process(config, spec.workload, conditions, paths.history, addresses)
        case "ranks":
            from rollex.bench.roles.rank_server import run_rank_server

            _, port = parse_address(spec.rank_server_addresses[spec.node])
            run_rank_server(config, spec.workload, paths.history, port)


def run_proxy_process(spec: ProxySpec) -> None:
    paths = HostPaths(Path(spec.directory))
    routes = [(r, paths.open_link_conditions(r.source, r.destination)) for r in spec.routes]
    main = run_proxy(routes, Random(spec.seed))
    if not any(route.one_way_delay_s for route in spec.routes):
        run_event_loop(main)
        return
    # epoll and libuv round a timeout to whole milliseconds; select does not.
    loop = asyncio.SelectorEventLoop(selectors.SelectSelector())
    loop.run_until_complete(main)


def shift_wall_clock(conditions: NodeConditions) -> None:
    """Add the node's offset to `time.time` and `time.time_ns`. The monotonic clock never jumps."""
    get_real_time_ns = time.time_ns
    time.time_ns = lambda: get_real_time_ns() + round(conditions.clock_offset_s * 1e9)
    time.time = lambda: time.time_ns() / 1e9


def _has_fault(workload: Workload, kind: FaultKind) -> bool:
    return any(fault.kind is kind for fault in workload.faults)


def _create_file_system(
    workload: Workload, config: Config, conditions: NodeConditions
) -> FaultyFileSystem:
    directory = config.get_node_directory(config.get_node_index())
    disk_mb, fsync_ms = workload.environment.ledger_node_disk_mb, workload.environment.fsync_ms
    capacity_bytes = None if disk_mb is None else round(disk_mb * 1e6)
    if _has_fault(workload, FaultKind.POWER_LOSS):
        journal_directory = get_journal_directory(directory)
        return JournaledFileSystem(
            journal_directory, directory, conditions, fsync_ms, capacity_bytes
        )
    return FaultyFileSystem(directory, conditions, fsync_ms, capacity_bytes)


def _belongs_to_other_run(error: BaseException) -> bool:
    return isinstance(error, RefusedError) and error.reason is Reason.OTHER_RUN


if __name__ == "__main__":
    _spec = msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=RoleSpec | ProxySpec)
    if isinstance(_spec, RoleSpec):
        try:
            run_role(_spec)
        except* RefusedError as _errors:
            # Like the shipped roles, it exits after a forced recovery and is restarted.
            if _errors.split(_belongs_to_other_run)[1] is not None:
                raise
            sys.exit("error: the ledger holds another run, or has had a forced recovery")
    else:
        run_proxy_process(_spec)
