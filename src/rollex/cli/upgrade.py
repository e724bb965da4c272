"""`rollex ledger prepare-upgrade`."""

from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import ConfigOption, load_command_config, locate_config

if TYPE_CHECKING:
    from rollex.admin.upgrade import CellStatuses


def prepare_ledger_upgrade(
    is_cancelled: Annotated[
        bool, typer.Option("--cancel", help="Let a prepared ledger continue on this release.")
    ] = False,
    allows_missing_node: Annotated[
        bool,
        typer.Option("--allow-missing-node", help="Go on if one node of a cell does not answer."),
    ] = False,
    timeout_s: Annotated[
        float, typer.Option(min=1, help="How long to wait for the nodes' snapshots.")
    ] = 300,
    config_path: ConfigOption = None,
) -> None:
    """Stop every cell at a snapshot that the next release can open. It is safe to repeat.

    The ledger then takes no command. In a directory of `rollex up`, nothing needs to be running.
    """
    from rollex.admin import upgrade
    from rollex.runtime import run_event_loop

    config = load_command_config(config_path)

    async def change_barrier() -> None:
        async with upgrade.open_ledger(config, locate_config(config_path)) as clients:
            ledgers = await upgrade.select_ledgers(clients)
            if is_cancelled:
                await upgrade.cancel_upgrade(ledgers, timeout_s)
                print("The ledger is past the barrier, and takes commands again.")
                return
            _print_nodes(
                await upgrade.prepare_upgrade(ledgers, int(allows_missing_node), timeout_s)
            )
            if notice := await upgrade.describe_pending_replay(clients.ledger):
                print(notice)

    run_event_loop(change_barrier())


def _print_nodes(cells: dict[int, "CellStatuses"]) -> None:
    for cell_index, nodes in cells.items():
        for index, node in enumerate(nodes):
            print(
                f"Cell {cell_index}, node {index}: "
                + (
                    f"prepared, with a snapshot at log index {node.snapshot_index}"
                    if node
                    else "missed the barrier. Before it starts with the next release, move its "
                    "directory replica/ away. Keep store/, which may hold the second copy of "
                    "payloads"
                )
            )
    print(
        "The ledger takes no more commands. Stop every server and trainer, install the next "
        "release, and start them. To stay on this one, repeat this command with --cancel."
    )
