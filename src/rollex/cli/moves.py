"""`rollex account move`."""

from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import ConfigOption, call_cluster, load_command_config
from rollex.protocol.errors import RollexError

if TYPE_CHECKING:
    from rollex.cluster.clients import Clients


def move_accounts(
    cell_index: Annotated[int, typer.Option("--to", min=1, max=255, help="The destination cell.")],
    names: Annotated[list[str] | None, typer.Argument(metavar="[ACCOUNT]...")] = None,
    machine_count: Annotated[
        int | None, typer.Option("--machines", min=1, help="Choose accounts with this many.")
    ] = None,
    config_path: ConfigOption = None,
) -> None:
    """Move accounts from cell 0 to another cell. It takes a few steps, in which they idle."""
    from rollex.admin import moves
    from rollex.admin.listing import resolve_account_name

    if bool(names) == bool(machine_count):
        raise typer.BadParameter("give either account names or --machines")

    async def complete_moves(clients: "Clients") -> list[str]:
        chosen = [await resolve_account_name(clients, name) for name in names or ()]
        chosen = chosen or await moves.choose_accounts(clients.ledger, machine_count or 0)
        print(f"Moving {len(chosen)} accounts to cell {cell_index}.", flush=True)
        return await moves.move_accounts(clients.ledger, chosen, cell_index)

    if cancelled := call_cluster(load_command_config(config_path), complete_moves):
        raise RollexError(
            f"{len(cancelled)} accounts, such as {cancelled[0]!r}, are not in cell {cell_index}: a "
            "ban, stalled steps, an outage of that cell or a later command cancelled their moves"
        )
    print("The accounts have moved.")
