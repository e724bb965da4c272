"""Which cells a host serves, and the port offsets that let several cells share a host."""

from collections.abc import Collection, Iterable, Mapping
from itertools import count
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from rollex.cluster.config.credentials import Credential, list_limited_roles
from rollex.cluster.config.schema import (
    CELL_ROLES,
    CONFIG_FILE_NAME,
    CellConfig,
    Config,
    load_config,
)
from rollex.cluster.files import has_entry
from rollex.cluster.provisioning.host_names import normalize_host
from rollex.protocol.errors import ConfigError
from rollex.protocol.roles import Role
from rollex.transport.addresses import parse_address

# The default ports of a cell are within 100 of each other.
PORT_OFFSET_STEP = 100

# The cell indexes by role, for those of `CELL_ROLES` that a host has.
HostCells = Mapping[Role, Collection[int]]


def list_ledger_hosts(cell: CellConfig) -> list[str]:
    return [parse_address(address)[0] for address in cell.replica_addresses]


def list_addressed_cells(config: Config, role: Role, host: str) -> list[int]:
    """Return the cells whose ledger addresses, or gateway URLs, name `host`."""

    def list_hosts(cell: CellConfig) -> list[str]:
        if role is Role.GATEWAY:
            return [urlsplit(url).hostname or "" for url in cell.gateway_urls]
        return list_ledger_hosts(cell) if role is Role.LEDGER else []

    return [
        index
        for index, cell in enumerate(config.list_cells())
        if normalize_host(host) in map(normalize_host, list_hosts(cell))
    ]


def read_host_cells(config: Config, directory: Path) -> dict[Role, set[int]]:
    """Omit a cell that the operator's `config` lacks, and a ledger node that it has moved."""
    if not has_entry(directory / CONFIG_FILE_NAME):
        return {}
    host_config, cells = load_config(directory), config.list_cells()
    roles = {Role.LEDGER, *list_limited_roles(directory / "credentials")}
    # Before 0.5.0, this file marked a gateway.
    if has_entry(directory / "credentials" / Credential.SIGNING_KEY):
        roles.add(Role.GATEWAY)
    host_cells = {
        role: {
            index
            for index in host_config.list_cell_indexes(role)
            if index < len(cells)
            and (role is not Role.LEDGER or directory.name in list_ledger_hosts(cells[index]))
        }
        for role in CELL_ROLES
        if role in roles
    }
    return {role: indexes for role, indexes in host_cells.items() if indexes}


def list_served_cells(host_cells: HostCells) -> list[int]:
    return sorted({index for indexes in host_cells.values() for index in indexes})


def encode_host_cells(directory: Path, host_cells: HostCells) -> dict[str, Any]:
    """Return the dotted keys for the host's file. One that serves a single cell needs no list."""
    indexes = list_served_cells(host_cells)
    values: dict[str, Any] = {"cell_index": min(indexes, default=0)}
    has_lists = len(indexes) > 1
    if has_entry(directory / CONFIG_FILE_NAME):
        config = load_config(directory)
        has_lists |= any(getattr(config, role).cell_indexes is not None for role in CELL_ROLES)
    if has_lists:
        values |= {f"{role}.cell_indexes": sorted(host_cells.get(role, ())) for role in CELL_ROLES}
    return values


def find_port_conflict(config: Config, cell_indexes: Iterable[int]) -> tuple[int, int] | None:
    """Return two of the cells that cannot share a host."""
    indexes_by_offset: dict[int, int] = {}
    for index in sorted(set(cell_indexes)):
        other_index = indexes_by_offset.setdefault(config.list_cells()[index].port_offset, index)
        if other_index != index:
            return other_index, index
    return None


def check_host_cells(config: Config, host: str, host_cells: HostCells) -> None:
    if conflict := find_port_conflict(config, list_served_cells(host_cells)):
        raise ConfigError(
            f"host {host!r} cannot serve both cell {conflict[0]} and cell {conflict[1]}, which "
            "use the same ports because they were created without a common host"
        )
    cells = config.list_cells()
    node_indexes = {
        index: list_ledger_hosts(cells[index]).index(host)
        for index in sorted(host_cells.get(Role.LEDGER, ()))
        if host in list_ledger_hosts(cells[index])
    }
    if len(set(node_indexes.values())) > 1:
        nodes = " and ".join(f"node {node} of cell {cell}" for cell, node in node_indexes.items())
        raise ConfigError(
            f"host {host!r} would be {nodes}; a host needs the same node index in each of its cells"
        )


def choose_port_offset(config: Config, directories: Iterable[Path]) -> int:
    """Return the lowest offset at which a new cell finds its ports free on all of those hosts."""
    cells, admin = config.list_cells(), config.admin
    ports = {
        *(parse_address(a)[1] for a in cells[0].replica_addresses + cells[0].store_addresses),
        *(config.gateway.port, admin.replica_port, admin.store_port, admin.verifier_port),
        *map(config.get_gateway_admin_port, range(config.gateway.process_count)),
    }
    indexes: set[int] = set()
    for directory in directories:
        indexes.update(list_served_cells(read_host_cells(config, directory)))
        # An abandoned cell keeps its addresses.
        indexes.update(*(list_addressed_cells(config, role, directory.name) for role in CELL_ROLES))
    used_ports = {port + cells[index].port_offset for index in indexes for port in ports}
    if used_ports:
        used_ports |= {config.dashboard.port, admin.dashboard_port, admin.learner_port}
    offsets = count(0, PORT_OFFSET_STEP)
    return next(each for each in offsets if used_ports.isdisjoint(port + each for port in ports))
