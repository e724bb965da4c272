"""`rollex backup`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import ConfigOption, IndexOption, call_cluster, load_command_config

if TYPE_CHECKING:
    from rollex.exchange.state import State


def create_backup(
    file: Annotated[Path, typer.Argument(help="The file to write.")],
    index: IndexOption = None,
    config_path: ConfigOption = None,
) -> None:
    """Back up the run, its accounts and its bans. Run it on any ledger machine, while it serves."""
    from rollex.admin.backup import write_backup

    config = load_command_config(config_path, flags={"ledger.node_index": index})
    state = call_cluster(config, lambda clients: write_backup(config, clients, file))
    print(f"Wrote {file} ({file.stat().st_size / 1e6:.1f} MB): {_describe_state(state)}.")


def restore_backup(
    file: Annotated[Path, typer.Argument(help="A file from `rollex backup create`.")],
    index: IndexOption = None,
    config_path: ConfigOption = None,
) -> None:
    """Return the whole cluster to a backup. Run it on one ledger machine, with all roles down."""
    from rollex.admin.restore import restore_node

    config = load_command_config(config_path, flags={"ledger.node_index": index})
    state = call_cluster(config, lambda clients: restore_node(config, clients, file))
    print(f"Restored {_describe_state(state)}. Start all three ledger nodes, then the other roles.")


def _describe_state(state: "State") -> str:
    return f"version {state.version}, {len(state.accounts)} accounts, {len(state.bans)} bans"
