"""Create a cluster's configuration and credentials, for one machine or for named hosts."""

import contextlib
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from rollex.cluster.config.credentials import (
    Credential,
    list_limited_roles,
    read_voter,
)
from rollex.cluster.config.schema import (
    CELL_ROLES,
    CONFIG_FILE_NAME,
    DEFAULT_MARKER_DIRECTORY,
    LEDGER_NODE_COUNT,
    LOOPBACK_HOST,
    CellConfig,
    Config,
    encode_cells,
    is_loopback,
    load_config,
    read_config_text,
)
from rollex.cluster.config.writer import (
    create_config_file,
    parse_new_config,
    update_config_file,
    write_config_file,
)
from rollex.cluster.files import delete_file, delete_tree, has_entry, list_entries, rename_entry
from rollex.cluster.provisioning.certificates import (
    generate_authority,
    issue_certificate,
    write_authorities,
)
from rollex.cluster.provisioning.changes import (
    HOSTS_DIRECTORY_NAME,
    PARTIAL_HOSTS_DIRECTORY_NAME,
    create_fleet,
)
from rollex.cluster.provisioning.host_cells import (
    HostCells,
    check_host_cells,
    choose_port_offset,
    encode_host_cells,
    find_port_conflict,
    list_addressed_cells,
    list_ledger_hosts,
    list_served_cells,
    read_host_cells,
)
from rollex.cluster.provisioning.host_certificates import (
    check_gateway_certificate,
    check_supplied_certificates,
    install_certificate,
)
from rollex.cluster.provisioning.host_names import check_distinct_hosts, check_host, normalize_host
from rollex.cluster.provisioning.keys import generate_keys, write_host_keys
from rollex.cluster.provisioning.learner_settings import (
    mark_unconfirmed_settings,
    select_learner_tables,
)
from rollex.cluster.provisioning.voters import (
    DEFAULT_ROLES,
    FAULT_MASKING_VOTER_COUNT,
    delete_voter,
    list_voters,
    update_voters,
    write_voter,
)
from rollex.protocol.errors import ConfigError
from rollex.protocol.roles import Role
from rollex.transport.addresses import format_address, parse_address

DEFAULT_REPLICA_PORT = 7400
DEFAULT_STORE_PORT = 7401
DEFAULT_GATEWAY_PORT = 7443
HOST_DATA_DIRECTORY = "/var/lib/rollex"
_LEDGER_NODES = "the ledger nodes of a cell"
_VOTERS = "the verifier hosts of a cell"


@dataclass(frozen=True)
class Topology:
    """The hosts of each role. A host may have several roles, and in several cells."""

    hosts_by_role: Mapping[Role, Sequence[str]]
    cell_count: int = 1

    def __post_init__(self) -> None:
        ledger_hosts = self.hosts_by_role[Role.LEDGER]
        if self.cell_count == 1:
            if not len(ledger_hosts) == len(set(ledger_hosts)) == LEDGER_NODE_COUNT:
                raise ConfigError(
                    f"--ledger must name {LEDGER_NODE_COUNT} different hosts for a cell, not "
                    f"{list(ledger_hosts)}"
                )
        elif len(ledger_hosts) != LEDGER_NODE_COUNT:
            if len(ledger_hosts) != LEDGER_NODE_COUNT * self.cell_count:
                raise ConfigError(
                    f"--ledger must name {LEDGER_NODE_COUNT} hosts for all cells, or "
                    f"{LEDGER_NODE_COUNT} for each of {self.cell_count}, not {list(ledger_hosts)}"
                )
            for role in CELL_ROLES:
                if len(self.hosts_by_role.get(role, ())) % self.cell_count:
                    raise ConfigError(f"--{role} must name a multiple of {self.cell_count} hosts")
        if not self.hosts_by_role[Role.GATEWAY]:
            raise ConfigError("--gateway must name at least one host")
        for host in self.get_roles_by_host():
            check_host(host)
        node_indexes: dict[str, int] = {}
        for index, host in enumerate(ledger_hosts):
            if (index - node_indexes.setdefault(host, index)) % LEDGER_NODE_COUNT:
                raise ConfigError(
                    f"--ledger must name host {host!r} at the same node index in each of its cells"
                )
        for cell in self.split_by_cell():
            check_distinct_hosts(cell.hosts_by_role[Role.LEDGER], (), _LEDGER_NODES)
            verifier_hosts = dict.fromkeys(cell.hosts_by_role.get(Role.VERIFIER, ()))
            check_distinct_hosts(verifier_hosts, (), _VOTERS)

    def split_by_cell(self) -> "list[Topology]":
        """Divide the hosts equally and in order. With three ledger hosts, each cell has all."""
        if self.cell_count == 1:
            return [self]

        def get_share(role: Role, index: int) -> Sequence[str]:
            hosts = self.hosts_by_role.get(role, ())
            if len(self.hosts_by_role[Role.LEDGER]) == LEDGER_NODE_COUNT:
                return hosts
            size = len(hosts) // self.cell_count
            return hosts[index * size : (index + 1) * size]

        return [
            Topology({role: get_share(role, index) for role in CELL_ROLES})
            for index in range(self.cell_count)
        ]

    def get_roles_by_host(self) -> dict[str, list[Role]]:
        roles_by_host: dict[str, list[Role]] = {}
        for role, hosts in self.hosts_by_role.items():
            for host in dict.fromkeys(hosts):
                roles_by_host.setdefault(host, []).append(role)
        return roles_by_host


def create_local_cluster(directory: Path, overrides: Mapping[str, Any] | None = None) -> Config:
    """Write a loopback cluster. `LocalCluster` replaces the ports that are in use."""

    def list_addresses(first_port: int) -> list[str]:
        ports = range(first_port, first_port + 2 * LEDGER_NODE_COUNT, 2)
        return [format_address(LOOPBACK_HOST, port) for port in ports]

    values = {
        "ledger.replica_addresses": list_addresses(DEFAULT_REPLICA_PORT),
        "ledger.store_addresses": list_addresses(DEFAULT_STORE_PORT),
        "gateway.urls": [f"http://{LOOPBACK_HOST}:{DEFAULT_GATEWAY_PORT}"],
        # The default, one per core, is for a machine that runs nothing else.
        "verifier.process_count": 1,
    }
    if not DEFAULT_MARKER_DIRECTORY.is_dir():
        # Safe off memory only because `LocalCluster` deletes the markers before it starts.
        values["ledger.marker_directory"] = "markers"
    values |= overrides or {}
    data_directory = parse_new_config(directory / CONFIG_FILE_NAME, values).data_directory
    if not has_entry(directory / CONFIG_FILE_NAME):
        for path in list_entries(data_directory):
            if path.name.startswith("ledger-"):
                raise ConfigError(f"{path} exists; a new cluster needs a data_directory of its own")
    with _create_operator_directory(directory, values, None) as config:
        issue_certificate(config.credentials_directory, config.credentials_directory, [])
    return config


def create_distributed_cluster(
    directory: Path,
    topology: Topology,
    overrides: Mapping[str, Any],
    certificate_directory: Path | None = None,
    *,
    has_standbys: bool = False,
) -> Config:
    """Write the operator's directory, and in it one directory for each host.

    `certificate_directory` supplies ca-certificate.pem, and HOST.pem and HOST.key for each host.
    Without it, a new CA issues the certificates.
    """
    roles_by_host = topology.get_roles_by_host()
    if certificate_directory is not None:
        check_supplied_certificates(certificate_directory, certificate_directory, roles_by_host)

    host_cell, *remote_cells = topology.split_by_cell()
    ledger_hosts = host_cell.hosts_by_role[Role.LEDGER]
    gateway_port = overrides.get("gateway.port", DEFAULT_GATEWAY_PORT)
    values = {
        "data_directory": HOST_DATA_DIRECTORY,
        "listen_host": "0.0.0.0",
        "tls": True,
        "ledger.replica_addresses": [format_address(h, DEFAULT_REPLICA_PORT) for h in ledger_hosts],
        "ledger.store_addresses": [format_address(h, DEFAULT_STORE_PORT) for h in ledger_hosts],
        "gateway.urls": _list_gateway_urls(host_cell, gateway_port),
    }
    path, values = directory / CONFIG_FILE_NAME, {**values, **overrides}
    for cell_config in parse_new_config(path, values).list_cells():
        hosts = (host for host in list_ledger_hosts(cell_config) if not is_loopback(host))
        check_distinct_hosts(hosts, (), _LEDGER_NODES)
    if certificate_directory is not None:
        config = parse_new_config(path, values)
        for host in host_cell.hosts_by_role[Role.GATEWAY]:
            host_directory = get_host_directory(path, host)
            check_gateway_certificate(
                config, certificate_directory, certificate_directory, host_directory
            )
    with _create_operator_directory(directory, values, certificate_directory):
        for host, roles in host_cell.get_roles_by_host().items():
            write_host_directory(path, host, roles, certificate_directory, is_cluster_new=True)
        for cell in remote_cells:
            add_cell(path, cell, [], certificate_directory)
        for host, roles in roles_by_host.items() if remote_cells else ():
            if roles := [role for role in roles if role not in CELL_ROLES]:
                write_host_directory(path, host, roles, certificate_directory, is_cluster_new=True)
        for cell_index in range(topology.cell_count) if has_standbys else ():
            add_standby_voters(path, cell_index)
    return load_config(path)


def add_cell(
    config_path: Path,
    topology: Topology,
    gateway_urls: list[str],
    certificate_directory: Path | None,
) -> int:
    """Write the directories of a new cell, list it in every configuration, and return its index.

    The cell uses the ports of cell 0, plus an offset if one of its hosts serves another cell. Empty
    `gateway_urls` stand for those of its gateway hosts.
    """
    config = _load_distributed_config(config_path)
    cell_index, roles_by_host = len(config.list_cells()), topology.get_roles_by_host()
    spellings = {
        normalize_host(each.name): each.name for each in list_host_directories(config_path)
    }
    for host in roles_by_host:
        spelling = spellings.get(normalize_host(host), host)
        if spelling != host and not has_entry(get_host_directory(config_path, host)):
            raise ConfigError(f"host {host!r} has a directory already; name it {spelling!r}")
    offset = choose_port_offset(config, [get_host_directory(config_path, h) for h in roles_by_host])

    def list_addresses(root_addresses: list[str]) -> list[str]:
        pairs = zip(topology.hosts_by_role[Role.LEDGER], root_addresses, strict=True)
        return [format_address(host, parse_address(address)[1] + offset) for host, address in pairs]

    try:
        cell = CellConfig(
            list_addresses(config.ledger.replica_addresses),
            list_addresses(config.ledger.store_addresses),
            gateway_urls or _list_gateway_urls(topology, config.gateway.port + offset),
            offset,
        )
    except ValueError as error:
        raise ConfigError(str(error)) from error
    _change_cells(config_path, {cell_index: cell}, roles_by_host, certificate_directory)
    return cell_index


def write_host_directory(
    config_path: Path,
    host: str,
    roles: Collection[Role],
    certificate_directory: Path | None,
    cell_index: int | None = None,
    *,
    is_cluster_new: bool = False,
    is_standby: bool = False,
) -> Path:
    """Write what `host` needs for `roles` and its earlier ones. `config_path` is the operator's.

    Without `cell_index`, a new role serves the cells that the host already does, or else cell 0.
    `is_standby` applies if `roles` has the verifier, and to all of the host's cells.
    """
    config = _load_distributed_config(config_path)
    directory = get_host_directory(config_path, host)
    host_cells = read_host_cells(config, directory)
    if cell_index is None:
        default_indexes = list_served_cells(host_cells)
        default_indexes = default_indexes or list_addressed_cells(config, Role.LEDGER, host)[:1]
        for role in find_host_roles(config, directory, roles):
            if role in CELL_ROLES and role not in host_cells:
                host_cells[role] = set(default_indexes or [0])
    else:
        load_config(config_path, {"cell_index": cell_index})
        all_roles = find_host_roles(config, directory, roles)
        added_roles = [role for role in all_roles if role in roles or role not in host_cells]
        host_cells = _add_host_cells(host_cells, added_roles, [cell_index])
    for index in host_cells[Role.VERIFIER] if Role.VERIFIER in roles else ():
        voters = list_voters(list_host_directories(config_path), index)
        check_distinct_hosts([host], {voter.host for voter in voters} - {host}, _VOTERS)
    _check_host(config_path, {}, host, host_cells, certificate_directory)
    _write_host(
        config_path, host, roles, host_cells, certificate_directory, {}, is_cluster_new, is_standby
    )
    update_voters(list_host_directories(config_path))
    return directory


def add_standby_voters(config_path: Path, cell_index: int) -> list[str]:
    """Give a cell the voters that mask one fault, on hosts that it has. Return those hosts.

    Only the learner's and the ledger's hosts qualify, since they can already read the references.
    The learner's does for its own cells, and for any that shares a ledger host with one of those.
    """
    config, directories = load_config(config_path), list_host_directories(config_path)
    voter_hosts = [voter.host for voter in list_voters(directories, cell_index)]
    hosts_by_cell = list(map(list_ledger_hosts, config.list_cells()))

    def is_learner_eligible(directory: Path) -> bool:
        indexes = list_served_cells(read_host_cells(config, directory))
        own_hosts = {host for index in indexes or [0] for host in hosts_by_cell[index]}
        is_near = not own_hosts.isdisjoint(hosts_by_cell[cell_index])
        return is_near and not find_port_conflict(config, [*indexes, cell_index])

    learner_directories = [path.parent for path in _list_learner_files(config_path)]
    learner_hosts = [each.name for each in filter(is_learner_eligible, learner_directories)]
    candidates = dict.fromkeys(learner_hosts[:1] + hosts_by_cell[cell_index])
    missing_count = max(0, FAULT_MASKING_VOTER_COUNT - len(voter_hosts))
    machines = {normalize_host(host): host for host in candidates}
    for host in voter_hosts:
        machines.pop(normalize_host(host), None)
    hosts = [*machines.values()][:missing_count]
    for host in hosts:
        _add_standby_voter(config_path, host, [cell_index])
    update_voters(list_host_directories(config_path))
    return hosts


def remove_verifier_role(
    config_path: Path, host: str, cell_index: int | None = None
) -> Path | None:
    """Remove it from one cell, or from all.

    Return the host's directory, or None if it had no other role and was therefore deleted.
    """
    config, directory = load_config(config_path), get_host_directory(config_path, host)
    indexes = read_host_cells(config, directory).get(Role.VERIFIER, set())
    kept_indexes = set() if cell_index is None else indexes - {cell_index}
    has_other_roles = find_host_roles(config, directory) != [Role.VERIFIER]
    is_kept = has_entry(directory) and (has_other_roles or bool(kept_indexes))
    if is_kept:
        _set_voter_cells(config, directory, kept_indexes)
    elif has_entry(directory):
        _delete_host_directory(directory)
    update_voters(list_host_directories(config_path))
    return directory if is_kept else None


def replace_ledger_host(
    config_path: Path,
    node_index: int,
    host: str,
    certificate_directory: Path | None,
    cell_index: int | None = 0,
    is_counted: bool = False,
) -> Path:
    """Move a node of one cell, or of all, to `host` in every configuration. Return its directory.

    With its last node, the earlier host loses the ledger's credentials and, if it has no other
    role, its directory. A standby voter moves with the node, unless its host also runs the learner.
    `is_counted` means that an interrupted attempt has incremented the node's replacement count.
    """
    check_host(host)
    cells = {}
    for index, cell in enumerate(_load_distributed_config(config_path).list_cells()):
        if cell_index in (None, index):
            other_hosts = [h for i, h in enumerate(list_ledger_hosts(cell)) if i != node_index]
            check_distinct_hosts([host], other_hosts, _LEDGER_NODES)
            replicas, stores = list(cell.replica_addresses), list(cell.store_addresses)
            for addresses in (replicas, stores):
                addresses[node_index] = _replace_host(addresses[node_index], host)
            counts = cell.list_replacement_counts()
            counts[node_index] += not is_counted
            cells[index] = replace(
                cell, replica_addresses=replicas, store_addresses=stores, replacement_counts=counts
            )
    _change_cells(config_path, cells, {host: [Role.LEDGER]}, certificate_directory)
    config, former_directories = load_config(config_path), _list_former_ledger_hosts(config_path)
    for directory in list_host_directories(config_path):
        host_config, host_cells = load_config(directory), read_host_cells(config, directory)
        listed_indexes = {index for index in cells if host_config.has_ledger_node(index)}
        if moved_indexes := listed_indexes.difference(host_cells.get(Role.LEDGER, ())):
            voter = read_voter(directory / "credentials")
            voter_indexes = host_cells.get(Role.VERIFIER, set())
            is_learner = Role.LEARNER in find_host_roles(config, directory)
            if voter and voter.is_standby and not is_learner and voter_indexes & moved_indexes:
                _add_standby_voter(config_path, host, voter_indexes & moved_indexes)
                voter_indexes -= moved_indexes
            _set_voter_cells(config, directory, voter_indexes)
    for directory in former_directories:
        if roles := list_limited_roles(directory / "credentials"):
            write_host_keys(config.credentials_directory, directory / "credentials", roles)
        else:
            _delete_host_directory(directory)
    update_voters(list_host_directories(config_path))
    return get_host_directory(config_path, host)


def get_host_directory(config_path: Path, host: str) -> Path:
    check_host(host)
    return config_path.parent / HOSTS_DIRECTORY_NAME / host


def list_host_directories(config_path: Path) -> list[Path]:
    paths = list_entries(config_path.parent / HOSTS_DIRECTORY_NAME)
    return [path for path in paths if has_entry(path / CONFIG_FILE_NAME)]


def find_host_roles(
    config: Config, host_directory: Path, new_roles: Collection[Role] = ()
) -> list[Role]:
    """Return `new_roles` and those that the host already has."""
    directory = host_directory / "credentials"
    roles = {*new_roles, *list_limited_roles(directory)}
    if any(host_directory.name in list_ledger_hosts(cell) for cell in config.list_cells()):
        roles.add(Role.LEDGER)
    # Before 0.5.0, this file marked a gateway, and nothing marked the other roles.
    if has_entry(directory / Credential.SIGNING_KEY):
        roles.add(Role.GATEWAY)
    return [role for role in Role if role in roles] or DEFAULT_ROLES


def check_host_roles(config_path: Path) -> None:
    """Refuse a replaced ledger host's directory, which would get the default roles' secrets."""
    for directory in _list_former_ledger_hosts(config_path):
        if not list_limited_roles(directory / "credentials"):
            raise ConfigError(
                f"host {directory.name!r} is no longer a ledger node, and has no other role; "
                f"delete {directory}, or give the host a role with `rollex host add`"
            )


def _add_standby_voter(config_path: Path, host: str, cell_indexes: Collection[int]) -> None:
    """A host that is a full verifier of another cell becomes one of these cells too."""
    config, directory = load_config(config_path), get_host_directory(config_path, host)
    indexes = read_host_cells(config, directory).get(Role.VERIFIER, set())
    _set_voter_cells(config, directory, indexes.union(cell_indexes))
    if Role.VERIFIER not in (roles := find_host_roles(config, directory)):
        write_voter(directory, is_standby=True)
        roles.append(Role.VERIFIER)
        write_host_keys(config.credentials_directory, directory / "credentials", roles)


def _set_voter_cells(config: Config, directory: Path, cell_indexes: set[int]) -> None:
    """Without a cell, the host loses the verifier's credentials."""
    if not cell_indexes:
        delete_voter(directory)
    host_cells = read_host_cells(config, directory) | {Role.VERIFIER: cell_indexes}
    update_config_file(directory / CONFIG_FILE_NAME, encode_host_cells(directory, host_cells))


def _add_host_cells(
    host_cells: HostCells, roles: Collection[Role], cell_indexes: Collection[int]
) -> dict[Role, set[int]]:
    return {
        role: {*host_cells.get(role, ()), *(cell_indexes if role in roles else ())}
        for role in CELL_ROLES
        if role in roles or role in host_cells
    }


def _prepare_partial_directory(host_directory: Path) -> Path:
    """Return an unused path with the host's name, at which no command looks for a host."""
    parent = host_directory.parent.with_name(PARTIAL_HOSTS_DIRECTORY_NAME)
    delete_tree(parent)
    parent.mkdir()
    return parent / host_directory.name


def _delete_host_directory(directory: Path) -> None:
    partial_directory = _prepare_partial_directory(directory)
    rename_entry(directory, partial_directory)
    delete_tree(partial_directory.parent)


def _load_distributed_config(config_path: Path) -> Config:
    config = load_config(config_path)
    if not config.tls:
        raise ConfigError(
            f"{config_path} describes a cluster on one machine; "
            "for separate hosts, create one with `rollex init --ledger HOST ...`"
        )
    return config


def _change_cells(
    config_path: Path,
    cells_by_index: Mapping[int, CellConfig],
    roles_by_host: Mapping[str, Collection[Role]],
    certificate_directory: Path | None,
) -> None:
    """Replace or append cells. The operator's file changes last, so a failed call can repeat."""
    config = load_config(config_path)
    cells = list((dict(enumerate(config.list_cells())) | dict(cells_by_index)).values())
    values = encode_cells(cells)
    # Refuse invalid input before any file has changed.
    load_config(config_path, values)
    cells_by_host = {}
    for host, roles in roles_by_host.items():
        host_cells = read_host_cells(config, get_host_directory(config_path, host))
        cells_by_host[host] = _add_host_cells(host_cells, roles, cells_by_index)
        _check_host(config_path, values, host, cells_by_host[host], certificate_directory)
    for host, roles in roles_by_host.items():
        _write_host(config_path, host, roles, cells_by_host[host], certificate_directory, values)
    for directory in list_host_directories(config_path):
        _update_host_file(directory / CONFIG_FILE_NAME, cells, range(len(config.list_cells())), {})
    update_voters(list_host_directories(config_path))
    update_config_file(config_path, values)


def _update_host_file(
    path: Path,
    cells: Sequence[CellConfig],
    kept_url_cell_indexes: Collection[int],
    values: Mapping[str, Any],
) -> None:
    """Set `values` and `cells`, except the gateway URLs of the cells in `kept_url_cell_indexes`.

    The operator edits those URLs in each host's file.
    """
    new_cells = list(cells)
    for index, cell in enumerate(load_config(path).list_cells()):
        if index in kept_url_cell_indexes:
            new_cells[index] = replace(cells[index], gateway_urls=cell.gateway_urls)
    update_config_file(path, {**encode_cells(new_cells), **values})


def _check_host(
    config_path: Path,
    cell_values: Mapping[str, Any],
    host: str,
    host_cells: HostCells,
    certificate_directory: Path | None,
) -> None:
    directory = get_host_directory(config_path, host)
    config = load_config(config_path, {**cell_values, **encode_host_cells(directory, host_cells)})
    check_host_cells(config, host, host_cells)
    if certificate_directory is not None:
        ca_directory = config.credentials_directory
        check_supplied_certificates(ca_directory, certificate_directory, [host])
        if Role.GATEWAY in host_cells:
            check_gateway_certificate(config, ca_directory, certificate_directory, directory)


def _write_host(
    config_path: Path,
    host: str,
    roles: Collection[Role],
    host_cells: HostCells,
    certificate_directory: Path | None,
    cell_values: Mapping[str, Any],
    is_cluster_new: bool = False,
    is_standby: bool = False,
) -> None:
    host_directory = get_host_directory(config_path, host)
    values = encode_host_cells(host_directory, host_cells)
    config = load_config(config_path, {**cell_values, **values})
    previous_config = load_config(config_path)
    added_roles = set(roles).difference(find_host_roles(previous_config, host_directory))
    is_named_verifier = Role.VERIFIER in roles
    roles = find_host_roles(config, host_directory, roles)
    host_path = host_directory / CONFIG_FILE_NAME
    values["credentials_directory"] = "credentials"
    if Role.LEARNER in roles and host_path not in (paths := _list_learner_files(config_path)):
        values |= select_learner_tables(config_path, paths, host_path)
        if not is_cluster_new:
            values |= mark_unconfirmed_settings(config_path, paths, host_path)
    for index in host_cells.get(Role.LEDGER, ()):
        if host in (ledger_hosts := list_ledger_hosts(config.list_cells()[index])):
            values["ledger.node_index"] = ledger_hosts.index(host)

    is_new = not has_entry(host_directory)
    output_directory = _prepare_partial_directory(host_directory) if is_new else host_directory
    install_certificate(config, output_directory, roles, certificate_directory)
    # Before the secrets: once the host has a role's, a repeat takes its settings for written.
    if has_entry(host_path):
        # Only these roles use gateway URLs, so those of any other host may be outdated.
        kept_indexes = set(range(len(previous_config.list_cells())))
        previous_cells = read_host_cells(previous_config, host_directory)
        for role in (Role.GATEWAY, Role.LEDGER):
            if role in added_roles:
                kept_indexes.clear()
            kept_indexes -= set(host_cells.get(role, ())).difference(previous_cells.get(role, ()))
        _update_host_file(host_path, config.list_cells(), kept_indexes, values)
    else:
        text = read_config_text(config_path)
        write_config_file(output_directory / CONFIG_FILE_NAME, text, {**cell_values, **values})
    write_host_keys(config.credentials_directory, output_directory / "credentials", roles)
    if is_named_verifier:
        write_voter(output_directory, is_standby=is_standby)
    if is_new:
        host_directory.parent.mkdir(exist_ok=True)
        rename_entry(output_directory, host_directory)
        delete_tree(output_directory.parent)


def _list_learner_files(config_path: Path) -> list[Path]:
    config, former_directories = load_config(config_path), _list_former_ledger_hosts(config_path)
    return [
        directory / CONFIG_FILE_NAME
        for directory in list_host_directories(config_path)
        if Role.LEARNER in list_limited_roles(directory / "credentials")
        or (
            directory not in former_directories
            and Role.LEARNER in find_host_roles(config, directory)
        )
    ]


def _list_former_ledger_hosts(config_path: Path) -> list[Path]:
    """Return the directories that were written for a ledger node that is now on another host."""
    cells = load_config(config_path).list_cells()
    return [
        directory
        for directory in list_host_directories(config_path)
        if load_config(directory).ledger.node_index is not None
        and all(directory.name not in list_ledger_hosts(cell) for cell in cells)
        # Before 0.5.0, this file marked a gateway.
        and not has_entry(directory / "credentials" / Credential.SIGNING_KEY)
    ]


def _list_gateway_urls(topology: Topology, port: int) -> list[str]:
    return [
        f"https://{format_address(host, port)}" for host in topology.hosts_by_role[Role.GATEWAY]
    ]


def _replace_host(address: str, host: str) -> str:
    return format_address(host, parse_address(address)[1])


@contextlib.contextmanager
def _create_operator_directory(
    directory: Path, values: Mapping[str, Any], certificate_directory: Path | None
) -> Iterator[Config]:
    """Write the configuration, the keys and the CA. Keep the keys of an interrupted attempt."""
    path = directory / CONFIG_FILE_NAME
    credentials_directory = parse_new_config(path, values).credentials_directory
    key_path = credentials_directory / Credential.CA_KEY
    certificate_path = credentials_directory / Credential.CA_CERTIFICATE
    with create_fleet(path, credentials_directory):
        config = create_config_file(path, values)
        generate_keys(credentials_directory)
        if certificate_directory is not None:
            delete_file(key_path)
            write_authorities(credentials_directory, certificate_directory)
        elif not (has_entry(key_path) and has_entry(certificate_path)):
            delete_file(certificate_path)
            generate_authority(credentials_directory)
        yield config
