"""Plans the processes of one machine: their roles, cores, ports and proxies."""

import math
import os
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import cycle, islice
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from msgspec.structs import replace

from rollex.bench.faults.actions import FLEET, RANKS, VERIFIER
from rollex.bench.faults.launcher import ProxySpec, RoleSpec
from rollex.bench.faults.proxy import Route
from rollex.bench.faults.topology import (
    Link,
    find_lossy_links,
    find_proxied_links,
    get_added_rtt_ms,
    get_machine_index,
    get_node_index,
    is_ledger_node,
    list_candidates,
    list_cell_nodes,
    locate_ledger_node,
)
from rollex.bench.workload.schema import Workload
from rollex.cluster.config.schema import LOOPBACK_HOST, CellConfig, Config, encode_cells
from rollex.cluster.local.ports import PortReservations
from rollex.transport.addresses import format_address

# One process saturates a core at about 4,600 checks a second.
SLOTS_PER_VERIFIER = 1500


class ProcessPlanner:
    """Call `plan_node` for each node of the machine, and then `plan_proxies`."""

    def __init__(
        self,
        workload: Workload,
        config: Config,
        config_path: Path,
        directory: Path,
        ports: PortReservations,
        rank_server_addresses: dict[str, str],
    ) -> None:
        self._workload = workload
        self._config = config
        self._cells = config.list_cells()
        self._config_path = config_path
        self._directory = directory
        self._ports = ports
        self._rank_server_addresses = rank_server_addresses
        self._proxied_links = find_proxied_links(workload)
        self._lossy_links = find_lossy_links(workload)
        # Routes by the kind of port that they lead to, so bulk data cannot delay Raft messages.
        self._routes: dict[str, list[Route]] = defaultdict(list)
        self._cores = _iterate_cores()
        self._ledger_machine_cores: dict[int, list[int]] = {}

    def plan_node(self, node: str) -> dict[str, RoleSpec]:
        """Return the node's processes by name. They share `cores_per_node` cores."""
        workload = self._workload
        core_count = workload.environment.cores_per_node
        cores = self._assign_cores(node)
        cell_count = len(self._cells)
        values: dict[str, Any] = encode_cells(self._route_cell(node, i) for i in range(cell_count))
        # Each with its cell.
        roles: dict[str, tuple[str, int]] = {node: (node.partition("-")[0], 0)}
        if is_ledger_node(node):
            cell_index, values["ledger.node_index"] = locate_ledger_node(node)
            roles = {f"{r}-{get_node_index(node)}": (r, cell_index) for r in ("replica", "store")}
        elif node.startswith("gateway"):
            index, cell_index = divmod(get_node_index(node), cell_count)
            url = self._cells[cell_index].gateway_urls[index]
            values["gateway.port"] = self._route_gateway(node, url)
            count = self._config.gateway.process_count
            roles = {f"{node}.{number}": ("gateway", cell_index) for number in range(count)}
        elif node.startswith(VERIFIER):
            environment = workload.environment
            slot_count = environment.verifier_slots // environment.verifier_node_count
            count = min(core_count, math.ceil(slot_count / SLOTS_PER_VERIFIER))
            count = math.ceil(count / cell_count) * cell_count
            slot_count = max(1, slot_count // count)
            share = replace(environment, verifier_slots=slot_count, verifier_node_count=1)
            if environment.rescore_slots is not None:
                rescore_count = environment.rescore_slots // environment.verifier_node_count
                share = replace(share, rescore_slots=max(1, rescore_count // count))
            hosts = list_candidates(workload, VERIFIER)
            values["verifier.voter"] = {"host": node, "required_hosts": hosts}
            workload = replace(workload, environment=share)
            roles = {f"{node}.{number}": (VERIFIER, number % cell_count) for number in range(count)}
        return {
            name: RoleSpec(
                str(self._directory),
                workload,
                role,
                node,
                str(self._config_path),
                values | {"cell_index": cell_index} | self._reserve_admin_port(role),
                cores,
                self._rank_server_addresses,
            )
            for name, (role, cell_index) in roles.items()
        }

    def plan_proxies(self) -> dict[str, ProxySpec]:
        return {
            f"proxy-{port_kind}": ProxySpec(str(self._directory), self._workload.seed, routes)
            for port_kind, routes in self._routes.items()
        }

    def _assign_cores(self, node: str) -> list[int]:
        """The ledger nodes of one machine share its cores."""
        index = get_machine_index(self._workload, node) if is_ledger_node(node) else None
        if index in self._ledger_machine_cores:
            return self._ledger_machine_cores[index]
        cores = sorted(set(islice(self._cores, self._workload.environment.cores_per_node)))
        if index is not None:
            self._ledger_machine_cores[index] = cores
        return cores

    def _reserve_admin_port(self, role: str) -> dict[str, int]:
        return {} if role == RANKS else {f"admin.{role}_port": self._ports.reserve_port()}

    def _route_gateway(self, node: str, url: str) -> int:
        """Return the gateway's port. A proxy takes over the public one."""
        public_port = urlsplit(url).port or self._config.gateway.port
        link = Link(FLEET, node)
        if link not in self._proxied_links:
            return public_port
        port = self._ports.reserve_port()
        listen_address = format_address(self._config.listen_host, public_port)
        self._add_route("gateway", link, listen_address, format_address(LOOPBACK_HOST, port))
        return port

    def _route_cell(self, node: str, cell_index: int) -> CellConfig:
        """Return the addresses at which `node` reaches a cell."""

        def route_addresses(port_kind: str, addresses: Sequence[str]) -> list[str]:
            dialed = list(addresses)
            for index, destination in enumerate(list_cell_nodes(cell_index)):
                if (link := Link(node, destination)) in self._proxied_links:
                    dialed[index] = format_address(LOOPBACK_HOST, self._ports.reserve_port())
                    self._add_route(port_kind, link, dialed[index], addresses[index])
            return dialed

        cell = self._cells[cell_index]
        return CellConfig(
            route_addresses("replica", cell.replica_addresses),
            route_addresses("store", cell.store_addresses),
            cell.gateway_urls,
        )

    def _add_route(self, port_kind: str, link: Link, listen_address: str, address: str) -> None:
        rtt_ms = get_added_rtt_ms(self._workload) if is_ledger_node(link.source) else 0
        self._routes[port_kind].append(
            Route(
                *link,
                listen_address,
                address,
                one_way_delay_s=rtt_ms / 2000,
                is_http=link.source == FLEET,
                has_lost_replies=link in self._lossy_links,
            )
        )


def _iterate_cores() -> Iterator[int]:
    """Cycle through the usable cores, from a start that differs between concurrent runs."""
    if not hasattr(os, "sched_getaffinity"):
        return iter(())
    cores = sorted(os.sched_getaffinity(0))
    return islice(cycle(cores), os.getpid() % len(cores), None)
