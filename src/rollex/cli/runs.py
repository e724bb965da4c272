"""`rollex run` and `rollex weights`."""

from pathlib import Path
from typing import Annotated

import typer

from rollex.cli.options import (
    ConfigOption,
    call_cluster_until_signal,
    load_command_config,
)

_RunIdOption = Annotated[
    bytes | None,
    typer.Option(
        parser=bytes.fromhex,
        metavar="ID",
        help="The run that has the version, if the error without this option names one.",
    ),
]


def start_new_run(
    from_version: Annotated[
        int | None, typer.Option(min=0, help="Start from this version's kept checkpoint.")
    ] = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Do not ask.")] = False,
    can_discard_checkpoint: Annotated[
        bool,
        typer.Option(
            "--discard-checkpoint",
            help="End the run although an earlier release has deleted its checkpoint's weights.",
        ),
    ] = False,
    run_id: _RunIdOption = None,
    config_path: ConfigOption = None,
) -> None:
    """End the run. The next learner creates another, with the same accounts, invites and bans."""
    from rollex.admin.runs import end_run

    if run_id is not None and from_version is None:
        raise typer.BadParameter("--run-id needs --from-version")
    config = load_command_config(config_path)
    if not is_confirmed:
        typer.confirm(
            "This deletes the run's samples, their records, ban evidence, and versions that have "
            "no kept checkpoint. `rollex backup create` and `rollex export` save them. Continue?",
            abort=True,
        )
    for index in call_cluster_until_signal(
        config,
        lambda clients: end_run(clients, from_version, can_discard_checkpoint, run_id),
    ):
        print(
            f"Cell {index} does not answer. It ends the run as soon as it reaches cell 0, "
            "and discards the checks that it then has pending."
        )
    origin = "scratch" if from_version is None else f"the checkpoint of version {from_version}"
    print(f"The run has ended. Start a learner: it creates the next one from {origin}.")


def export_weights(
    path: Annotated[
        Path, typer.Argument(help="A .safetensors file, or a directory for `from_pretrained`.")
    ],
    version: Annotated[int | None, typer.Option(min=0, help="Default: the newest.")] = None,
    run_id: _RunIdOption = None,
    config_path: ConfigOption = None,
) -> None:
    """Write the weights of a recent version, or of one with a kept checkpoint."""
    from rollex.admin import runs

    if run_id is not None and version is None:
        raise typer.BadParameter("--run-id needs --version")
    exported_version = call_cluster_until_signal(
        load_command_config(config_path),
        lambda clients: runs.export_weights(clients, path, version, run_id),
    )
    print(f"Wrote version {exported_version} to {path}.")
