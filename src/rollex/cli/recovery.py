"""`rollex ledger recover`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.backups import SkipCellOption, describe_states, print_external_checkpoints
from rollex.cli.options import (
    CellOption,
    ConfigOption,
    IndexOption,
    call_cluster,
    call_cluster_until_signal,
    choose_cell,
    load_cell_config,
    load_command_config,
)
from rollex.cli.output import format_cell
from rollex.cli.status import print_nodes
from rollex.protocol.roles import Role

if TYPE_CHECKING:
    from rollex.admin.forced_recovery import SurvivorBackup
    from rollex.cluster.config.schema import Config


def recover_ledger(
    trust_disk: Annotated[
        bool,
        typer.Option(
            "--trust-disk",
            help="Let two restarted nodes resume without the third, or three without a "
            "server's report. If a disk is an old copy, this can lose what it lacks.",
        ),
    ] = False,
    from_survivor: Annotated[
        bool,
        typer.Option(
            "--from-survivor",
            help="After the loss of two disks: print what is lost, and write what remains to "
            "--output as a backup to restore. This changes no node.",
        ),
    ] = False,
    discard_entries: Annotated[
        bool,
        typer.Option(
            "--discard-entries",
            help="On a node that stops because the others resumed without its log entries: "
            "move its log away, so that it can rejoin.",
        ),
    ] = False,
    starts_empty: Annotated[
        bool,
        typer.Option(
            "--start-empty",
            help="Let three nodes with empty directories found a new ledger, although they have "
            "had one.",
        ),
    ] = False,
    output: Annotated[Path, typer.Option(help="For --from-survivor.")] = Path("survivor.tar"),
    skipped_indexes: SkipCellOption = None,
    index: IndexOption = None,
    cell_index: CellOption = None,
    config_path: ConfigOption = None,
) -> None:
    """End a wait that the ledger cannot end safely. `rollex status` names the option to pass."""
    from rollex.admin.forced_recovery import discard_log, write_survivor_backup

    if trust_disk + from_survivor + discard_entries + starts_empty != 1:
        raise typer.BadParameter(
            "a forced recovery can lose acknowledged samples; pass one of --trust-disk, "
            "--from-survivor, --discard-entries and --start-empty to accept that"
        )
    if skipped_indexes and not from_survivor:
        raise typer.BadParameter("it applies only to --from-survivor", param_hint="--skip-cell")
    config = load_command_config(config_path)
    if trust_disk:
        _trust_disks(config, choose_cell(config, cell_index))
    elif starts_empty:
        _start_empty(config, choose_cell(config, cell_index))
    elif discard_entries:
        flags = {"ledger.node_index": index}
        config = load_cell_config(Role.LEDGER, cell_index, config_path, flags=flags)
        path = call_cluster(config, lambda clients: discard_log(config, clients))
        print(f"Moved this node's log to {path}. Start the node; it copies its peers' log.")
    else:
        backup = call_cluster_until_signal(
            config,
            lambda clients: write_survivor_backup(config, clients, output, skipped_indexes or ()),
        )
        _print_losses(backup)
        print(
            f"\nWrote {output}: {describe_states(backup.states)}. No node has changed. To accept "
            "these losses, or to use your last backup if it is newer:\n"
            "  1. Stop every role on every machine.\n"
            "  2. Move each directory ledger-INDEX away on every ledger machine.\n"
            f"  3. On one ledger machine of cell 0, run `rollex backup restore {output}` "
            "as the ledger's user."
        )


def _trust_disks(config: "Config", cell_index: int) -> None:
    from rollex.admin.status import trust_disks

    status = call_cluster(config, lambda clients: trust_disks(clients.cells[cell_index].ledger))
    print_nodes(config.select_cell(cell_index), status)
    if sum(node is not None for node in status.nodes) < 2:
        print("Fewer than two nodes answered. Start `rollex ledger` on two, then repeat this.")
        raise typer.Exit(1)


def _start_empty(config: "Config", cell_index: int) -> None:
    from rollex.admin.status import start_empty

    status = call_cluster(config, lambda clients: start_empty(clients.cells[cell_index].ledger))
    print_nodes(config.select_cell(cell_index), status)
    if not all(status.nodes):
        print("Not every node answered. Start `rollex ledger` on all three, then repeat this.")
        raise typer.Exit(1)
    if any(node and node.last_index for node in status.nodes):
        print("A node has a log, so this has no effect.")
        raise typer.Exit(1)


def _print_losses(backup: "SurvivorBackup") -> None:
    for each in backup.survivors:
        position = f"version {each.version}" if each.version >= 0 else "no run"
        print(
            f"Cell {each.cell_index}: node {each.node_index} has the newest log, with {position}, "
            f"{each.worker_count} machines and {each.ban_count} bans."
        )
        for index in each.silent_node_indexes:
            print(f"Node {index} does not answer, and may hold newer data.")
        for index in each.silent_store_indexes:
            print(f"The blob store of node {index} does not answer, so its blobs count as lost.")
    for index in backup.unstarted_cell_indexes:
        print(
            f"Cell {index} is taken never to have started: cell 0 has not heard of it, and none of "
            "its nodes gives a log. If it has run, start its nodes and repeat this."
        )
    print(
        "Any later versions, samples, bans, enrollments and admin commands are lost. No disk shows "
        "whether there were any: compare with the learner's log. Samples that were not yet "
        "trained on are lost too."
    )
    for kind, count in backup.missing_blob_counts.items():
        print(f"No store holds {count} {kind}.")
    for index in backup.conflicting_cell_indexes:
        print(f"Cell {index} and cell 0 disagree, because one lacks the other's last commands.")
    for index, count in backup.lost_ban_counts.items():
        print(f"Cell {index} has lost the records of {count} bans, which cell 0 will repeat.")
    _print_checkpoints(backup)


def _print_checkpoints(backup: "SurvivorBackup") -> None:
    from rollex.admin.backup_losses import describe_losses

    for description in describe_losses(backup.states, backup.losses):
        print(description)
    for checkpoint in backup.losses.checkpoints:
        if isinstance(checkpoint.location, str):
            print(f"Your trainer can still load its own file: {format_cell(checkpoint.location)}")
    root = backup.states[0].root
    if backup.is_run_ended:
        print("The run cannot resume, so this backup lacks its sample records and ban evidence.")
    if root.run is None:
        start = root.start_point
        origin = (
            f"the checkpoint of version {start.checkpoint.version}" if start else "NO CHECKPOINT"
        )
        print(f"The next run starts from {origin}.")
    if print_external_checkpoints(backup.states[0]):
        print(
            "Check that those files exist: the trainer may have deleted them after later versions."
        )
