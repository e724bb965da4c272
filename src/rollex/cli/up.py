"""`rollex up`."""

import shlex
import shutil
import sys
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from rollex.cli.options import (
    DEFAULT_DIRECTORY,
    JsonOption,
    ModelOption,
    SetOption,
    collect_overrides,
)
from rollex.cli.output import print_fields, print_json


class Cheat(StrEnum):
    FAKE_SCORE = "fake-score"
    FORGE_TOKENS = "forge-tokens"
    STALE_WEIGHTS = "stale-weights"


def _parse_command(text: str) -> list[str]:
    """A Python script runs with rollex's own interpreter."""
    try:
        program, *arguments = shlex.split(text)
    except ValueError as error:
        raise typer.BadParameter(f"--trainer is {text!r}; expected a command") from error
    if program.endswith(".py") and Path(program).is_file():
        return [sys.executable, program, *arguments]
    if shutil.which(program) is None:
        raise typer.BadParameter(f"--trainer names {program!r}, which is no program or script")
    return [program, *arguments]


def run_local_cluster(
    steps: Annotated[
        int | None, typer.Option(min=0, help="Stop after this many more steps. Default: never.")
    ] = None,
    data_directory: Annotated[
        Path | None,
        typer.Option("--data-dir", help="Created if new, else resumed. Default: rollex-data."),
    ] = None,
    is_temporary: Annotated[
        bool, typer.Option("--temporary", help="Use a new directory and delete it afterwards.")
    ] = False,
    workers: Annotated[int, typer.Option(min=0, max=256, help="Honest workers to start.")] = 2,
    cells: Annotated[
        int | None,
        typer.Option(min=1, max=16, help="Partitions of the ledger. Default: as before, or 1."),
    ] = None,
    cheats: Annotated[
        list[Cheat] | None, typer.Option("--cheat", help="Add a cheating worker. Repeatable.")
    ] = None,
    environment: Annotated[
        str | None, typer.Option(help="arithmetic (math), stack (code) or another plug-in.")
    ] = None,
    model: ModelOption = None,
    has_learner: Annotated[
        bool, typer.Option("--learner/--no-learner", help="Turn off to connect your own trainer.")
    ] = True,
    trainer: Annotated[
        str | None,
        typer.Option(help="The command of your own trainer, which gets ROLLEX_CONFIG."),
    ] = None,
    has_mixed_backends: Annotated[
        bool,
        typer.Option("--mix-backends", help="Give int8 workers different instruction sets."),
    ] = False,
    settings_file: Annotated[
        Path | None,
        typer.Option(
            "--config",
            exists=True,
            dir_okay=False,
            help="A TOML file of keys to set, such as [run].",
        ),
    ] = None,
    assignments: SetOption = None,
    is_json: JsonOption = False,
) -> None:
    """Run a whole cluster on this machine, on free ports, until Ctrl-C or the last step.

    Settings from flags are saved in the directory's rollex.toml, so they last when it is resumed.
    """
    import contextlib
    import logging
    import tempfile

    from rollex.cluster.config.schema import read_overrides
    from rollex.cluster.local.progress import ProgressDisplay
    from rollex.cluster.local.run import LocalRun, LocalRunOptions, summarize_status
    from rollex.cluster.model_choice import choose_policy
    from rollex.runtime import run_event_loop, run_until_signal

    if is_temporary and data_directory is not None:
        raise typer.BadParameter("--temporary and --data-dir exclude each other")
    trainer_command = [] if trainer is None else _parse_command(trainer)
    overrides = {} if settings_file is None else read_overrides(settings_file)
    overrides |= collect_overrides(assignments, {"run.environment.name": environment})
    logging.basicConfig(format="%(message)s")
    overrides = choose_policy(overrides, model)
    with contextlib.ExitStack() as stack:
        if is_temporary:
            data_directory = Path(
                stack.enter_context(tempfile.TemporaryDirectory(prefix="rollex-"))
            )
        options = LocalRunOptions(
            data_directory or DEFAULT_DIRECTORY,
            overrides,
            steps,
            workers,
            cheats or [],
            has_learner and not trainer_command,
            cells,
            trainer_command,
            has_mixed_backends,
        )
        local_run = LocalRun(options, ProgressDisplay())
        run_event_loop(run_until_signal(local_run.run()))
    if local_run.status is None:
        return
    summary = summarize_status(local_run.status)
    if is_json:
        print_json(summary)
    else:
        print_fields({key.replace("_", " "): value for key, value in summary.items()})
