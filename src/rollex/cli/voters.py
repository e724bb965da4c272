"""The commands that clear and retire a verifier host."""

from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import (
    CellOption,
    ConfigOption,
    call_cluster,
    choose_cell,
    limit_text,
    load_command_config,
    locate_config,
)
from rollex.protocol.errors import RollexError

if TYPE_CHECKING:
    from rollex.cluster.config.schema import Config
    from rollex.protocol.commands import ClearVoter, RetireVoter

_HostArgument = Annotated[
    str, typer.Argument(help="As `rollex status` names it.", callback=limit_text(253))
]


def clear_voter(
    host: _HostArgument, cell_index: CellOption = None, config_path: ConfigOption = None
) -> None:
    """Let a host that was outvoted or retired vote again. Repair it first."""
    from rollex.protocol.commands import ClearVoter

    if not _submit_command(load_command_config(config_path), ClearVoter(host), cell_index):
        raise _create_unknown_host_error(host)
    print(f"Verifier host {host} is cleared.")


def retire_voter(
    host: _HostArgument, cell_index: CellOption = None, config_path: ConfigOption = None
) -> None:
    """Stop counting a verifier host as a voter, and delete its verifier's credential here."""
    from rollex.cluster.provisioning.changes import change_fleet, find_unfinished_command
    from rollex.cluster.provisioning.directories import list_host_directories, remove_verifier_role
    from rollex.cluster.provisioning.voters import list_voters
    from rollex.protocol.commands import RetireVoter

    path = locate_config(config_path)
    config, directories = load_command_config(path), list_host_directories(path)
    own_cell_indexes = [
        index
        for index in range(len(config.list_cells()))
        if cell_index in (None, index) and host in [v.host for v in list_voters(directories, index)]
    ]
    command = f"rollex verifier retire {host}"
    if cell_index is not None:
        command += f" --cell={cell_index}"
    has_directory = bool(own_cell_indexes) or (
        bool(directories) and find_unfinished_command(path) == command
    )
    retirement = RetireVoter(host, is_provisioned=bool(own_cell_indexes))
    indexes: list[int | None] = [*own_cell_indexes] or [cell_index]
    results = [_submit_command(config, retirement, index) for index in indexes]
    if not (any(results) or has_directory):
        raise _create_unknown_host_error(host)
    print(f"Verifier host {host} is retired. Stop its verifier.")
    if has_directory:
        with change_fleet(path, command):
            directory = remove_verifier_role(path, host, cell_index)
        if directory:
            print(f"Copy {directory} to /etc/rollex on {host}, deleting the files that it lacks.")
            if any(list_voters([directory], index) for index in range(len(config.list_cells()))):
                print("Then start its verifier again, for its other cells.")
        print("Its secret can read samples and references until you rotate the credentials.")


def _submit_command(
    config: "Config", command: "ClearVoter | RetireVoter", cell_index: int | None
) -> list[int]:
    from rollex.admin.voters import change_voter

    index = None if cell_index is None else choose_cell(config, cell_index)
    return call_cluster(config, lambda clients: change_voter(clients, command, index))


def _create_unknown_host_error(host: str) -> RollexError:
    return RollexError(f"no verifier host is named {host!r}; `rollex status` lists the voters")
