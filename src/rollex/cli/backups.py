"""`rollex backup`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import (
    ConfigOption,
    IndexOption,
    OwnCellOption,
    call_cluster,
    call_cluster_until_signal,
    load_cell_configs,
    load_command_config,
)
from rollex.cli.output import format_cell
from rollex.protocol.limits import MAX_KEPT_BACKUP_COUNT
from rollex.protocol.roles import Role

if TYPE_CHECKING:
    from rollex.exchange.state import State

SkipCellOption = Annotated[
    list[int] | None,
    typer.Option(
        "--skip-cell",
        help="Leave out a cell that is down. A restore of this backup abandons that cell.",
    ),
]


def create_backup(
    file: Annotated[
        Path, typer.Argument(help="The file to write, or an existing directory to update.")
    ],
    keep_checkpoints: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=MAX_KEPT_BACKUP_COUNT,
            help="Recent backups whose external checkpoints the trainer keeps. "
            "Default: as for the previous backup, and at least 24.",
        ),
    ] = None,
    skipped_indexes: SkipCellOption = None,
    index: IndexOption = None,
    config_path: ConfigOption = None,
) -> None:
    """Back up the run, its accounts and its bans. It covers every cell, while they serve."""
    from rollex.admin.backup import write_backup
    from rollex.admin.backup_file import check_backup_owner

    config = load_command_config(config_path, flags={"ledger.node_index": index})
    check_backup_owner(file, config.data_directory)
    states = call_cluster_until_signal(
        config,
        lambda clients: write_backup(
            config, clients, file, keep_checkpoints, skipped_indexes or ()
        ),
    )
    size = "" if file.is_dir() else f" ({file.stat().st_size / 1e6:.1f} MB)"
    print(f"Wrote {file}{size}: {describe_states(states)}.")
    print_external_checkpoints(states[0])


def restore_backup(
    file: Annotated[Path, typer.Argument(help="The output of `rollex backup create`.")],
    index: IndexOption = None,
    cell_index: OwnCellOption = None,
    run_id: Annotated[
        bytes | None,
        typer.Option(
            parser=bytes.fromhex, metavar="ID", help="Outside cell 0: what its restore printed."
        ),
    ] = None,
    config_path: ConfigOption = None,
) -> None:
    """Return the cluster to a backup. Run it on one ledger machine per cell, with all roles down.

    It restores every cell that has a node on this machine.
    """
    from rollex.admin.restore import restore_machine

    flags = {"ledger.node_index": index}
    configs = load_cell_configs(Role.LEDGER, cell_index, config_path, flags=flags)
    results = call_cluster(
        configs[0], lambda clients: restore_machine(configs, clients, file, run_id)
    )
    for restored_index in results.keys() - {0}:
        print(f"Restored cell {restored_index}.")
    if (states := results.get(0)) is None:
        return
    abandoned_indexes = states[0].root.abandoned_cell_indexes
    for abandoned_index in abandoned_indexes:
        print(f"Cell {abandoned_index} is abandoned in this backup. Leave it stopped.")
    if (cell_count := len(states) - len(abandoned_indexes)) > len(results):
        print(
            f"This restores only cell {', '.join(map(str, results))} of {cell_count}. On one "
            "ledger node of each other cell, restore the same backup with "
            f"--run-id={states[0].cell.run_series.first_run_id.hex()}"
        )
    print(
        f"Restored {describe_states(states)}. Start all three ledger nodes, then the other roles."
    )
    print_external_checkpoints(states[0])
    print(
        "No new machine can enroll yet. Repeat the imports, and then the bans and revocations, "
        "that followed the backup. Ban machines by fingerprint, not by worker ID. Then run "
        "`rollex invite resume --all`."
    )


def describe_states(states: "list[State]") -> str:
    account_count = len({name for state in states for name in state.cell.accounts})
    ban_count = sum(len(state.cell.bans) for state in states)
    position = f"version {states[0].cell.version}" if states[0].cell.run else "no run"
    return f"{position}, {account_count} accounts, {ban_count} bans"


def print_external_checkpoints(state: "State") -> int:
    """Return their number."""
    kept_checkpoints = [kept.point.checkpoint for kept in state.root.kept_checkpoints]
    checkpoints = filter(None, dict.fromkeys((state.root.checkpoint, *reversed(kept_checkpoints))))
    external = [
        (each.version, uri) for each in checkpoints if isinstance(uri := each.location, str)
    ]
    for version, uri in external:
        print(
            f"The trainer's checkpoint of version {version} is not in the backup. "
            f"Keep it: {format_cell(uri)}"
        )
    return len(external)
