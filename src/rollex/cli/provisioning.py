"""The commands that write configuration and credentials."""

from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Annotated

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

_EDITS_NOTICE = (
    "A copy replaces the host's rollex.toml. If that was edited on the host, as for [run], make "
    "the same edits in its directory here first."
)
_HOST_CREDENTIALS_PATH = "/etc/rollex/credentials"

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
    ledger: Annotated[list[str] | None, _build_host_option("Give three per cell.")] = None,
    gateway: Annotated[list[str] | None, _build_host_option("Give one or more.")] = None,
    verifier: Annotated[list[str] | None, _build_host_option("Give any number.")] = None,
    learner: Annotated[list[str] | None, _build_host_option("Where the learner runs.")] = None,
    dashboard: Annotated[list[str] | None, _build_host_option("Where the dashboard runs.")] = None,
    cells: Annotated[
        int,
        typer.Option(
            min=1,
            max=MAX_CELL_COUNT,
            help="Divide the ledger, gateway and verifier hosts, in order, into this many cells.",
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
    provisioning.create_distributed_cluster(directory, topology, overrides, certificate_directory)
    print(f"Wrote {directory}. Keep it private: it has every key of the cluster.")
    path = directory / CONFIG_FILE_NAME
    _complete_hosts(path, topology.get_roles_by_host(), range(cells) if has_standbys else [])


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
    """Write the directories of one more cell, which can join while the run continues."""
    from rollex.cluster.provisioning import directories as provisioning
    from rollex.protocol.roles import Role

    path = locate_config(config_path)
    topology = provisioning.Topology(
        {Role.LEDGER: ledger, Role.GATEWAY: gateway, Role.VERIFIER: verifier}
    )
    index = provisioning.add_cell(path, topology, gateway_url or [], certificate_directory)
    _complete_hosts(path, topology.get_roles_by_host(), [index] if has_standbys else [])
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
        bool, typer.Option("--standby", help="It runs a verifier that takes only disputes.")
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
    Without --cell, a new gateway or verifier serves cell 0.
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

    hosts = rotation.prepare_root(locate_config(config_path), certificate_directory)
    _print_hosts(hosts, _HOST_CREDENTIALS_PATH)
    print("Give the new ca-certificate.pem to relays, Prometheus and browsers as well.")
    print("Once every host has the new credentials, run `rollex credentials rotate`.")


def rotate_credentials(
    certificate_directory: CertificatesOption = None, config_path: ConfigOption = None
) -> None:
    """Create new secrets, a new manifest key and new certificates. The old ones stay valid."""
    from rollex.cluster.provisioning import rotation

    hosts = rotation.rotate_credentials(locate_config(config_path), certificate_directory)
    _print_hosts(hosts, _HOST_CREDENTIALS_PATH)
    print("Once every host has the new credentials, run `rollex credentials retire`.")


def retire_credentials(config_path: ConfigOption = None) -> None:
    """Invalidate the secrets and manifest keys from before the last rotation."""
    from rollex.cluster.provisioning import rotation

    _print_hosts(rotation.retire_credentials(locate_config(config_path)), _HOST_CREDENTIALS_PATH)
    print("A ledger node refuses the old secrets once it has the new credentials.")


def replace_ledger_node(
    index: Annotated[int, typer.Argument(min=0, max=2, help="The index of the dead node.")],
    host: Annotated[str, typer.Argument(help="The new machine; it may have the old one's name.")],
    cell_index: CellOption = None,
    certificate_directory: CertificatesOption = None,
    config_path: ConfigOption = None,
) -> None:
    """Assign a ledger node to a new machine, which then copies its data from the other two."""
    from rollex.cluster.provisioning.directories import list_host_directories, replace_ledger_host
    from rollex.cluster.provisioning.voters import list_voters

    path = locate_config(config_path)
    config = load_command_config(path)
    cell_index = choose_cell(config, cell_index)

    def list_voter_hosts() -> set[str]:
        return {voter.host for voter in list_voters(list_host_directories(path), cell_index)}

    previous_hosts = list_voter_hosts()
    directory = replace_ledger_host(path, index, host, certificate_directory, cell_index)
    print(f"Copy {directory} to /etc/rollex on {host} and start `rollex ledger` there.")
    if host in list_voter_hosts():
        print("Start `rollex verifier` there as well.")
    for removed_host in previous_hosts - list_voter_hosts():
        print(f"Run `rollex verifier retire {removed_host}`, which was a standby verifier.")
    if load_command_config(path).list_cells() != config.list_cells():
        print(
            f"The node's address has changed. Copy every other host's rollex.toml from "
            f"{directory.parent} as well. Its roles follow within seconds, without a restart."
        )
    print(_EDITS_NOTICE)


def _complete_hosts(
    config_path: Path, roles_by_host: Mapping[str, Sequence[str]], standby_cells: Iterable[int]
) -> None:
    """Add standby voters to the cells with the indexes `standby_cells`, and print the hosts."""
    from rollex.cluster.provisioning.directories import add_standby_voters, get_host_directory

    standbys = [host for index in standby_cells for host in add_standby_voters(config_path, index)]
    _print_hosts(
        {
            get_host_directory(config_path, host): [
                *roles,
                *["standby verifier"] * (host in standbys),
            ]
            for host, roles in roles_by_host.items()
        }
    )
    if standbys:
        print("Start `rollex verifier` on the standbys too: three hosts outvote a faulty one.")


def _print_hosts(
    roles_by_directory: Mapping[Path, Sequence[str]], target: str = "/etc/rollex"
) -> None:
    if roles_by_directory:
        print(f"Copy each of these directories to {target} on its host:")
    for directory, roles in roles_by_directory.items():
        print(f"  {directory}  ({', '.join(roles)})")
