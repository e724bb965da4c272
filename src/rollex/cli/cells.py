"""`rollex cell abandon`."""

from typing import Annotated

import typer

from rollex.cli.options import ConfigOption, call_cluster, load_command_config


def abandon_cells(
    indexes: Annotated[list[int], typer.Argument(metavar="CELL...", min=1, max=255)],
    can_drop_samples: Annotated[
        bool,
        typer.Option(
            "--drop-samples",
            help="Also if the cell holds samples that a restarted learner must replay. They are "
            "left out of the model, and the learner exits.",
        ),
    ] = False,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False,
    config_path: ConfigOption = None,
) -> None:
    """Go on without a cell that is lost for good. It can never rejoin."""
    from rollex.admin import abandonment

    config = load_command_config(config_path)
    names = ", ".join(map(str, sorted(set(indexes))))
    if not is_confirmed:
        typer.confirm(
            f"Give up the samples, credit and ban evidence of cell {names} for good?", abort=True
        )
    dropped_count = call_cluster(
        config, lambda clients: abandonment.abandon_cells(clients, indexes, can_drop_samples)
    )
    print(
        f"Cell {names} is abandoned. Stop what still runs of it; its machines then enroll in the "
        "other cells. Keep its entry in rollex.toml. On a host that also serves other cells, "
        "delete it from each cell_indexes, and restart that role."
    )
    if dropped_count is not None:
        print(f"{dropped_count} sealed samples are dropped. Start the learner again.")
