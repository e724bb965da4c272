"""`topology = "cluster"`: one machine per node, and the fleet on others."""

import asyncio
import contextlib
import tomllib
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from rollex.bench.driver.deployment import Deployment
from rollex.bench.driver.part_server import resolve_inside
from rollex.bench.driver.remote import PART_PORT, RANK_SERVER_PORT, Assignment, RemotePart
from rollex.bench.faults.actions import LEARNER, RANKS, VERIFIER
from rollex.bench.faults.launcher import HostPaths
from rollex.bench.faults.system import BenchSystem, build_config_overrides
from rollex.bench.faults.topology import build_cell_values, get_machine_index, list_candidates
from rollex.bench.history.files import FILE_SUFFIX, replace_clock_offset
from rollex.bench.workload.loading import WorkloadError
from rollex.bench.workload.schema import Workload
from rollex.bench.workload.values import Table
from rollex.cluster.config.schema import CONFIG_FILE_NAME, LEDGER_NODE_COUNT
from rollex.cluster.provisioning.changes import HOSTS_DIRECTORY_NAME
from rollex.cluster.provisioning.directories import (
    DEFAULT_GATEWAY_PORT,
    DEFAULT_REPLICA_PORT,
    DEFAULT_STORE_PORT,
    Topology,
    create_distributed_cluster,
    write_host_directory,
)
from rollex.protocol.roles import Role
from rollex.transport.addresses import format_address

# Between the ports of two ledger nodes on one machine.
_NODE_PORT_STEP = 100

_HostList = Annotated[list[str], Meta(min_length=1)]


class Hosts(Table, frozen=True, kw_only=True):
    """The machines of a run. On each, `rollex bench part` listens on `port`."""

    ledger: Annotated[list[str], Meta(min_length=LEDGER_NODE_COUNT)]
    gateway: _HostList
    verifier: str | _HostList
    learner: str | _HostList
    fleet: _HostList
    port: int = PART_PORT

    def list_verifiers(self) -> list[str]:
        return [self.verifier] if isinstance(self.verifier, str) else self.verifier

    def list_learners(self) -> list[str]:
        return [self.learner] if isinstance(self.learner, str) else self.learner


def read_hosts(path: Path) -> Hosts:
    try:
        return msgspec.convert(tomllib.loads(path.read_text(encoding="utf-8")), Hosts)
    except (OSError, ValueError, msgspec.ValidationError) as error:
        raise WorkloadError(f"cannot read the hosts file {path}: {error}") from error


def load_hosts(path: Path, workload: Workload) -> Hosts:
    """Return the hosts in `path`, with as many of each role as the workload has."""
    hosts, environment = read_hosts(path), workload.environment

    def select_hosts(listed: list[str], key: str, count: int = 0) -> list[str]:
        count = count or getattr(environment, key)
        if len(listed) < count:
            raise WorkloadError(f"{key} is {count}, but {path} lists only {listed}")
        return listed[:count]

    return msgspec.structs.replace(
        hosts,
        ledger=select_hosts(
            hosts.ledger, "ledger_node_count", LEDGER_NODE_COUNT * environment.machine_group_count
        ),
        learner=select_hosts(hosts.list_learners(), "learner_node_count"),
        gateway=select_hosts(hosts.gateway, "gateway_count"),
        verifier=select_hosts(hosts.list_verifiers(), "verifier_node_count"),
    )


@contextlib.asynccontextmanager
async def deploy_on_hosts(
    workload: Workload, directory: Path, hosts: Hosts, secret: str
) -> AsyncIterator[Deployment]:
    """Create a cluster with TLS and new credentials, and start its nodes on `hosts`."""
    indexes = (get_machine_index(workload, node) for node in list_candidates(workload, "ledger"))
    hosts = msgspec.structs.replace(hosts, ledger=[hosts.ledger[index] for index in indexes])
    node_hosts = _assign_node_hosts(hosts)
    servers = {
        node: format_address(node_hosts[node], RANK_SERVER_PORT)
        for node in list_candidates(workload, RANKS)
    }
    create_cluster(directory, hosts, build_config_overrides(workload))
    async with contextlib.AsyncExitStack() as stack:
        parts = await stack.enter_async_context(connect_parts(hosts, secret))
        for host, part in parts.items():
            nodes = [node for node, node_host in node_hosts.items() if node_host == host]
            files = read_host_files(directory, host)
            await part.open_part(Assignment(f"fleet on {host}", workload, nodes, files, servers))
        system = BenchSystem(
            workload,
            directory,
            config_path=directory / CONFIG_FILE_NAME,
            hosts={node: parts[host] for node, host in node_hosts.items()},
        )
        await stack.enter_async_context(system)
        fleet_parts = [parts[host] for host in hosts.fleet]
        core_count = min(part.core_count for part in fleet_parts)
        release_parts = partial(_release_parts, parts, HostPaths(directory))
        yield Deployment(
            system,
            list(parts.values()),
            fleet_parts,
            core_count,
            release_fleet=partial(release_parts, parts.keys() - node_hosts.values()),
            release_nodes=partial(release_parts, set(node_hosts.values())),
        )


def create_cluster(directory: Path, hosts: Hosts, overrides: dict[str, Any]) -> None:
    """Each process is told its cell when it starts, so one machine can serve several.

    `hosts.ledger` has the host of each node.
    """

    def list_addresses(first_port: int) -> list[str]:
        return [
            format_address(host, first_port + _NODE_PORT_STEP * hosts.ledger[:index].count(host))
            for index, host in enumerate(hosts.ledger)
        ]

    values = build_cell_values(
        list_addresses(DEFAULT_REPLICA_PORT),
        list_addresses(DEFAULT_STORE_PORT),
        [f"https://{format_address(host, DEFAULT_GATEWAY_PORT)}" for host in hosts.gateway],
    )
    roles = {
        Role.LEDGER: hosts.ledger[:LEDGER_NODE_COUNT],
        Role.GATEWAY: hosts.gateway,
        Role.VERIFIER: hosts.list_verifiers(),
        Role.LEARNER: hosts.list_learners(),
    }
    create_distributed_cluster(directory, Topology(roles), overrides | values)
    for host in set(hosts.ledger) - set(roles[Role.LEDGER]):
        write_host_directory(directory / CONFIG_FILE_NAME, host, [Role.LEDGER], None)


@contextlib.asynccontextmanager
async def connect_parts(hosts: Hosts, secret: str) -> AsyncIterator[dict[str, RemotePart]]:
    names = hosts.ledger + hosts.gateway + hosts.list_verifiers() + hosts.list_learners()
    parts = {h: RemotePart(format_address(h, hosts.port), secret) for h in names + hosts.fleet}
    with contextlib.ExitStack() as stack:
        for part in parts.values():
            stack.callback(part.close)
            await part.connect()
        yield parts


def _assign_node_hosts(hosts: Hosts) -> dict[str, str]:
    return {
        **{f"ledger-{index}": host for index, host in enumerate(hosts.ledger)},
        **{f"gateway-{index}": host for index, host in enumerate(hosts.gateway)},
        **{f"{VERIFIER}-{index}": host for index, host in enumerate(hosts.list_verifiers())},
        LEARNER: hosts.list_learners()[0],
        **{f"{RANKS}-{index}": host for index, host in enumerate(hosts.list_learners()[1:], 1)},
    }


def read_host_files(cluster_directory: Path, host: str) -> dict[str, bytes]:
    directory = cluster_directory / HOSTS_DIRECTORY_NAME / host
    paths = (path for path in directory.rglob("*") if path.is_file())
    return {path.relative_to(directory).as_posix(): path.read_bytes() for path in paths}


async def _release_parts(parts: dict[str, RemotePart], paths: HostPaths, hosts: set[str]) -> None:
    """Copy the histories and logs of each of `hosts` to a subdirectory of its name, and end it."""
    offsets = {host: await parts[host].bound_clock_offset() for host in hosts}

    async def collect_part(host: str, part: RemotePart) -> None:
        for relative_path in await part.list_files():
            data = await part.read_file(relative_path)
            if relative_path.endswith(FILE_SUFFIX):
                data = replace_clock_offset(data, *offsets[host])
            kind, _, name = relative_path.partition("/")
            directory = paths.history if kind == paths.history.name else paths.logs
            path = resolve_inside(directory / host, name)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(data)
        part.close()

    await asyncio.gather(*(collect_part(host, parts[host]) for host in hosts))
