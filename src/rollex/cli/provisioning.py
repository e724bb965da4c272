"""The commands that write configuration and credentials."""

import shlex
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import (
    DEFAULT_DIRECTORY,
    CellOption,
    ConfigOption,
    ModelOption,
    SetOption,
    choose_cell,
    collect_overrides,
    load_command_config,
    locate_config,
)
from rollex.protocol.cells import MAX_CELL_COUNT

if TYPE_CHECKING:
    from rollex.cluster.provisioning.changes import FleetChange

_EDITS_NOTICE = (
    "A copy replaces the host's rollex.toml. If that was edited on the host, as for [run], make "
    "the same edits in its directory here first."
)
_HOST_CREDENTIALS_PATH = "/etc/rollex/credentials"
_STANDBY_ROLE_NAME = "standby verifier"

CertificatesOption = Annotated[
    Path | None,
    typer.Option(
        "--certificates",
        help="Use the ca-certificate.pem, HOST.pem and HOST.key in this directory.",
    ),
]
_StandbysOption = Annotated[
    bool,
    typer.Option(
        "--standbys/--no-standbys",
        help="With fewer than three verifiers in a cell, add standby ones on existing hosts.",
    ),
]


def _build_host_option(help_text: str) -> object:
    return typer.Option(metavar="HOST", help=help_text)


def init_cluster(
    directory: Annotated[Path, typer.Argument(help="A new directory.")] = DEFAULT_DIRECTORY,
    ledger: Annotated[
        list[str] | None, _build_host_option("Give three per cell, or for all.")
    ] = None,
    gateway: Annotated[list[str] | None, _build_host_option("Give one or more.")] = None,
    verifier: Annotated[list[str] | None, _build_host_option("Give any number.")] = None,
    learner: Annotated[list[str] | None, _build_host_option("Where the learner runs.")] = None,
    dashboard: Annotated[list[str] | None, _build_host_option("Where the dashboard runs.")] = None,
    cells: Annotated[
        int,
        typer.Option(
            min=1,
            max=MAX_CELL_COUNT,
            help="With three ledger hosts, every host serves all cells. With more, the ledger, "
            "gateway and verifier hosts are divided among the cells, in order.",
        ),
    ] = 1,
    has_standbys: _StandbysOption = True,
    certificate_directory: CertificatesOption = None,
    model: ModelOption = None,
    assignments: SetOption = None,
) -> None:
    """Write configuration and credentials: for this machine, or for the named hosts."""
    from rollex.cluster.config.schema import CONFIG_FILE_NAME
    from rollex.cluster.model_choice import choose_policy
    from rollex.cluster.provisioning import directories as provisioning
    from rollex.protocol.roles import Role

    overrides = choose_policy(collect_overrides(assignments, {}), model)
    hosts_by_role = {
        Role.LEDGER: ledger or [],
        Role.GATEWAY: gateway or [],
        Role.VERIFIER: verifier or [],
        Role.LEARNER: learner or [],
        Role.DASHBOARD: dashboard or [],
    }
    if certificate_directory is None and cells == 1 and not any(hosts_by_role.values()):
        provisioning.create_local_cluster(directory, overrides)
        print(f"Wrote {directory}. Start it with: rollex up --data-dir {directory}")
        return
    topology = provisioning.Topology(hosts_by_role, cells)
    provisioning.create_distributed_cluster(
        directory, topology, overrides, certificate_directory, has_standbys=has_standbys
    )
    print(f"Wrote {directory}. Keep it private: it has every key of the cluster.")
    _print_new_hosts(directory / CONFIG_FILE_NAME, topology.get_roles_by_host())
    _print_shared_cells(directory / CONFIG_FILE_NAME, range(cells))


def add_cell(
    ledger: Annotated[list[str], _build_host_option("Give three.")],
    gateway: Annotated[list[str], _build_host_option("Give one or more.")],
    verifier: Annotated[list[str], _build_host_option("Give one or more.")],
    gateway_url: Annotated[
        list[str] | None,
        typer.Option(help="How volunteers reach the cell's gateways. Default: by their hosts."),
    ] = None,
    has_standbys: _StandbysOption = True,
    certificate_directory: CertificatesOption = None,
    config_path: ConfigOption = None,
) -> None:
    """Write the directories of one more cell, which can join while the run continues.

    Its hosts may serve other cells already.
    """
    from rollex.cluster.provisioning import directories as provisioning
    from rollex.protocol.roles import Role

    path = locate_config(config_path)
    topology = provisioning.Topology(
        {Role.LEDGER: ledger, Role.GATEWAY: gateway, Role.VERIFIER: verifier}
    )
    with _change_fleet(
        path,
        ["cell", "add"],
        ledger=ledger,
        gateway=gateway,
        verifier=verifier,
        gateway_url=gateway_url,
        no_standbys=not has_standbys,
        certificates=certificate_directory,
    ) as change:
        if not change.has_replaced_config(path):
            provisioning.add_cell(path, topology, gateway_url or [], certificate_directory)
        index = len(load_command_config(path).cells)
        standby_hosts = provisioning.add_standby_voters(path, index) if has_standbys else []
        roles_by_host = topology.get_roles_by_host()
        roles_by_host |= {host: [] for host in standby_hosts if host not in roles_by_host}
        _print_new_hosts(path, roles_by_host)
    if load_command_config(path).cells[-1].port_offset:
        _print_shared_cells(path, [index])
        print(
            "Restart the roles that already run on those hosts. Restart one ledger machine at a "
            "time, and wait until `rollex health ledger --cell INDEX` passes for its other cells."
        )
    print(
        "Start their roles. Then copy every other host's rollex.toml as well, and restart the "
        f"learner and the dashboard. From then on, cell {index} gets new accounts."
    )
    print(_EDITS_NOTICE)


def add_host(
    host: Annotated[str, typer.Argument(help="A DNS name or an IP address.")],
    is_gateway: Annotated[bool, typer.Option("--gateway", help="It runs a gateway.")] = False,
    is_verifier: Annotated[bool, typer.Option("--verifier", help="It runs a verifier.")] = False,
    is_standby: Annotated[
        bool, typer.Option("--standby", help="It runs a verifier that takes only second votes.")
    ] = False,
    is_learner: Annotated[bool, typer.Option("--learner", help="It runs the learner.")] = False,
    is_dashboard: Annotated[
        bool, typer.Option("--dashboard", help="It runs the dashboard.")
    ] = False,
    cell_index: CellOption = None,
    certificate_directory: CertificatesOption = None,
    config_path: ConfigOption = None,
) -> None:
    """Write the directory of one more host, or give a host more roles and a new certificate.

    A new host with no role flag may run a verifier, the learner and the dashboard.
    --cell adds a cell to its gateway or verifier. Without it, a new one serves the host's cells,
    or cell 0.
    """
    from rollex.cluster.provisioning.directories import write_host_directory
    from rollex.protocol.roles import Role

    flags = {
        Role.GATEWAY: is_gateway,
        Role.VERIFIER: is_verifier or is_standby,
        Role.LEARNER: is_learner,
        Role.DASHBOARD: is_dashboard,
    }
    roles = [role for role, is_given in flags.items() if is_given]
    path = locate_config(config_path)
    with _change_fleet(
        path,
        ["host", "add", host],
        gateway=is_gateway,
        verifier=is_verifier,
        standby=is_standby,
        learner=is_learner,
        dashboard=is_dashboard,
        cell=cell_index,
        certificates=certificate_directory,
    ):
        directory = write_host_directory(
            path, host, roles, certificate_directory, cell_index, is_standby=is_standby
        )
    print(f"Copy {directory} to /etc/rollex on {host}.")
    print(_EDITS_NOTICE)


def prepare_root(
    certificate_directory: CertificatesOption = None, config_path: ConfigOption = None
) -> None:
    """Create a new signing key and CA, which the next rotation puts in use. Invites stay valid."""
    from rollex.cluster.provisioning import rotation

    path, words = locate_config(config_path), ["credentials", "prepare-root"]
    with _change_fleet(path, words, certificates=certificate_directory) as change:
        hosts = rotation.prepare_root(path, certificate_directory, change)
    _print_hosts(hosts, _HOST_CREDENTIALS_PATH)
    if rotation.has_new_authority(path):
        print("Give the new ca-certificate.pem to relays, Prometheus and browsers as well.")
    else:
        print("Your CA stays, and its certificates stay valid. To replace it, pass --certificates.")
    print("Once every host has the new credentials, run `rollex credentials rotate`.")


def rotate_credentials(
    certificate_directory: CertificatesOption = None, config_path: ConfigOption = None
) -> None:
    """Create new secrets, a new manifest key and new certificates. The old ones stay valid."""
    from rollex.cluster.provisioning import rotation

    path, words = locate_config(config_path), ["credentials", "rotate"]
    with _change_fleet(path, words, certificates=certificate_directory) as change:
        hosts = rotation.rotate_credentials(path, certificate_directory, change)
    _print_hosts(hosts, _HOST_CREDENTIALS_PATH)
    print("Once every host has the new credentials, run `rollex credentials retire`.")


def retire_credentials(
    is_forced: Annotated[
        bool, typer.Option("--force", help="Also if that locks out a running process.")
    ] = False,
    config_path: ConfigOption = None,
) -> None:
    """Invalidate the secrets and manifest keys from before the last rotation."""
    from rollex.cluster.outdated_hosts import check_secrets_are_installed
    from rollex.cluster.provisioning import rotation
    from rollex.cluster.provisioning.directories import list_host_directories
    from rollex.runtime import run_event_loop

    path = locate_config(config_path)
    with _change_fleet(path, ["credentials", "retire"]) as change:
        if list_host_directories(path) and not (is_forced or change.is_resumed):
            for address in run_event_loop(check_secrets_are_installed(load_command_config(path))):
                print(f"The ledger node at {address} did not answer, so it was not checked.")
        hosts = rotation.retire_credentials(path)
    _print_hosts(hosts, _HOST_CREDENTIALS_PATH)
    print("A ledger node refuses the old secrets once it has the new credentials.")


def replace_ledger_node(
    index: Annotated[int, typer.Argument(min=0, max=2, help="The index of the dead node.")],
    host: Annotated[str, typer.Argument(help="The new machine; it may have the old one's name.")],
    cell_index: CellOption = None,
    certificate_directory: CertificatesOption = None,
    config_path: ConfigOption = None,
) -> None:
    """Assign a ledger node to a new machine, which then copies its data from the other two.

    If one machine has that node of every cell, all of them move, unless --cell names one.
    """
    from rollex.cluster.provisioning.directories import list_host_directories, replace_ledger_host
    from rollex.cluster.provisioning.host_cells import list_ledger_hosts
    from rollex.cluster.provisioning.voters import list_voters

    path, words = locate_config(config_path), ["ledger", "replace", str(index), host]
    config = load_command_config(path)
    previous_hosts = [list_ledger_hosts(cell)[index] for cell in config.list_cells()]
    if cell_index is not None or len(set(previous_hosts)) > 1:
        cell_index = choose_cell(config, cell_index)
    with _change_fleet(path, words, cell=cell_index, certificates=certificate_directory) as change:
        directory = replace_ledger_host(
            path, index, host, certificate_directory, cell_index, change.has_replaced_config(path)
        )
        cells, directories = load_command_config(path).list_cells(), list_host_directories(path)
        voter_hosts = {v.host for i in range(len(cells)) for v in list_voters(directories, i)}
    print(f"Copy {directory} to /etc/rollex on {host} and start `rollex ledger` there.")
    if host in voter_hosts:
        print("Start `rollex verifier` there as well.")
    for removed_host in change.list_initial_voter_hosts() - voter_hosts:
        print(f"Run `rollex verifier retire {removed_host}`, which was a standby verifier.")
    previous_host = previous_hosts[cell_index or 0]
    if previous_host != host and any(previous_host in list_ledger_hosts(cell) for cell in cells):
        print(
            f"{previous_host} keeps its nodes of other cells. Before you start the new node, copy "
            "that host's directory and restart its roles, which stops the old node."
        )
        if host in voter_hosts:
            print(
                f"If it was a standby of this cell, run `rollex verifier retire {previous_host} "
                f"--cell {cell_index}`."
            )
    if change.is_resumed or previous_host != host:
        print("The node's address has changed.", end=" ")
    print(
        f"Copy every other host's rollex.toml from {directory.parent} as well. Unless it is named "
        "above, a host needs no restart: its roles follow within seconds."
    )
    print(_EDITS_NOTICE)


def _change_fleet(
    config_path: Path, words: list[str], **flags: object
) -> "AbstractContextManager[FleetChange]":
    """`words` and `flags` identify the command, and tell the operator how to repeat it."""
    from rollex.cluster.provisioning.changes import change_fleet

    arguments = ["rollex", *words]
    for name, values in flags.items():
        flag = f"--{name.replace('_', '-')}"
        for value in values if isinstance(values, list) else [values]:
            if isinstance(value, bool):
                arguments += [flag] * value
            elif value is not None:
                arguments.append(f"{flag}={value.resolve() if isinstance(value, Path) else value}")
    return change_fleet(config_path, shlex.join(arguments))


def _print_new_hosts(config_path: Path, roles_by_host: Mapping[str, Sequence[str]]) -> None:
    from rollex.cluster.config.credentials import read_voter
    from rollex.cluster.provisioning.directories import get_host_directory

    roles_by_directory = {}
    for host, roles in roles_by_host.items():
        directory = get_host_directory(config_path, host)
        voter = read_voter(directory / "credentials")
        is_standby = voter is not None and voter.is_standby
        roles_by_directory[directory] = [*roles, *[_STANDBY_ROLE_NAME] * is_standby]
    _print_hosts(roles_by_directory)
    if any(_STANDBY_ROLE_NAME in roles for roles in roles_by_directory.values()):
        print("Start `rollex verifier` on the standbys too: a ban needs two hosts.")


def _print_shared_cells(config_path: Path, cell_indexes: Iterable[int]) -> None:
    from rollex.cluster.provisioning.host_cells import list_ledger_hosts

    config = load_command_config(config_path)
    for index in cell_indexes:
        if offset := config.list_cells()[index].port_offset:
            print(
                f"Cell {index} shares hosts, so its ports are {offset} higher: volunteers must "
                f"reach its gateways' port {config.gateway.port + offset}."
            )
    node_counts = Counter(host for cell in config.list_cells() for host in list_ledger_hosts(cell))
    if (node_count := max(node_counts.values())) > 1:
        print(
            f"{node_count} ledger nodes share a machine. Its disk must hold {node_count} times "
            "run.retention.disk_limit_mb."
        )


def _print_hosts(
    roles_by_directory: Mapping[Path, Sequence[str]], target: str = "/etc/rollex"
) -> None:
    if roles_by_directory:
        print(f"Copy each of these directories to {target} on its host:")
    for directory, roles in roles_by_directory.items():
        print(f"  {directory}  ({', '.join(roles)})")
