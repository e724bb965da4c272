"""Where the benchmark runs: on this machine, or with TLS on the machines of a hosts file."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any, Protocol

import msgspec

from rollex.bench.driver.cluster import Hosts, connect_parts, create_cluster, read_host_files
from rollex.bench.driver.remote import RemotePart
from rollex.bench.saturate.machine import CpuSeconds, read_cpu_seconds
from rollex.bench.saturate.options import Plan, RankPlan, RolePlan
from rollex.bench.saturate.process import RESULT_SUFFIX, write_plan
from rollex.bench.saturate.records import SampleLog
from rollex.cluster.clients import Clients, open_clients
from rollex.cluster.config.schema import LEDGER_NODE_COUNT, Config, load_config
from rollex.cluster.local.processes import LocalCluster

# On separate machines, which are taken to have eight cores.
_GATEWAY_PROCESS_COUNT = 6
_VERIFIERS_PER_HOST = 4
_RANKS_PER_HOST = 4
_LOAD_PROCESSES_PER_HOST = 7


class Site(Protocol):
    config: Config
    clients: Clients
    rank_count: int
    load_process_count: int

    async def start_processes(self, plans: dict[str, Plan]) -> None: ...

    async def stop_process(self, name: str) -> SampleLog:
        """Return its log, with times on this machine's clock."""

    async def read_cpu_seconds(self) -> dict[str, CpuSeconds]:
        """Raise an error if a process has failed."""


class LocalSite:
    def __init__(self, cluster: LocalCluster, load_process_count: int) -> None:
        self.config, self.clients = cluster.config, cluster.clients
        self.rank_count, self.load_process_count = len(self.clients.cells), load_process_count
        self._cluster = cluster

    async def start_processes(self, plans: dict[str, Plan]) -> None:
        for name, plan in plans.items():
            self._cluster.add_process(name, write_plan(self._cluster.directory, name, plan))
            self._cluster.start_process(name)

    async def stop_process(self, name: str) -> SampleLog:
        await self._cluster.stop_process(name)
        path = self._cluster.directory / f"{name}{RESULT_SUFFIX}"
        return msgspec.msgpack.decode(path.read_bytes(), type=SampleLog)

    async def read_cpu_seconds(self) -> dict[str, CpuSeconds]:
        self._cluster.check_processes()
        return read_cpu_seconds(self._cluster.processes.values())


class RemoteSite:
    def __init__(
        self, config: Config, clients: Clients, hosts: Hosts, parts: dict[str, RemotePart]
    ) -> None:
        self.config, self.clients = config, clients
        self.rank_count = _RANKS_PER_HOST * len(hosts.list_learners())
        self.load_process_count = _LOAD_PROCESSES_PER_HOST * len(hosts.fleet)
        self._hosts = hosts
        self._parts = parts
        self._parts_by_name: dict[str, RemotePart] = {}

    async def start_processes(self, plans: dict[str, Plan]) -> None:
        for index, (name, plan) in enumerate(plans.items()):
            hosts = self._hosts.list_learners() if isinstance(plan, RankPlan) else self._hosts.fleet
            part = self._parts_by_name[name] = self._parts[hosts[index % len(hosts)]]
            await part.start_plans({name: plan})

    async def stop_process(self, name: str) -> SampleLog:
        part = self._parts_by_name[name]
        await part.stop_plan(name)
        log = msgspec.msgpack.decode(await part.read_file(name + RESULT_SUFFIX), type=SampleLog)
        log.shift_times(part.clock_offset_s)
        return log

    async def read_cpu_seconds(self) -> dict[str, CpuSeconds]:
        readings = await asyncio.gather(*(p.read_cpu_seconds() for p in self._parts.values()))
        return {key: seconds for reading in readings for key, seconds in reading.items()}


@contextlib.asynccontextmanager
async def open_remote_site(
    directory: Path, overrides: dict[str, Any], hosts: Hosts, secret: str
) -> AsyncIterator[Site]:
    create_cluster(directory, hosts, overrides | {"gateway.process_count": _GATEWAY_PROCESS_COUNT})
    config = load_config(directory)
    async with connect_parts(hosts, secret) as parts, open_clients(config) as clients:
        for host, part in parts.items():
            await part.install_files(read_host_files(directory, host))
        for index, (host, plan) in enumerate(_plan_roles(hosts, len(clients.cells))):
            await parts[host].start_plans({f"{plan.role}-{index}": plan})
        yield RemoteSite(config, clients, hosts, parts)


def _plan_roles(hosts: Hosts, cell_count: int) -> list[tuple[str, RolePlan]]:
    """The cells take the gateways' machines in turn, and the verifiers' processes."""
    plans = []
    for index, host in enumerate(hosts.ledger):
        location = divmod(index, LEDGER_NODE_COUNT)
        plans += [(host, RolePlan("replica", *location)), (host, RolePlan("store", *location))]
    for index, host in enumerate(hosts.gateway):
        plans += [(host, RolePlan("gateway", index % cell_count))] * _GATEWAY_PROCESS_COUNT
    for index, host in enumerate(hosts.list_verifiers() * _VERIFIERS_PER_HOST):
        plans.append((host, RolePlan("verifier", index % cell_count)))
    return plans
