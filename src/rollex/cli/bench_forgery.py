"""`rollex bench forgery`."""

from enum import StrEnum
from typing import Annotated

import typer

from rollex.cli.options import JsonOption
from rollex.protocol.rewards import BaselineKind


class Experiment(StrEnum):
    FORGERS = "forgers"
    STRATEGIES = "strategies"
    POISONING = "poisoning"
    COLLUSION = "collusion"
    SEGMENTS = "segments"


_DEFAULT_EXPERIMENTS = [Experiment.FORGERS, Experiment.STRATEGIES, Experiment.SEGMENTS]


def run_forgery(
    experiments: Annotated[
        list[Experiment] | None,
        typer.Option(
            "--experiment", help=f"May be repeated. Default: {', '.join(_DEFAULT_EXPERIMENTS)}."
        ),
    ] = None,
    first_seed: Annotated[int, typer.Option(min=0)] = 0,
    seed_count: Annotated[int, typer.Option(min=1)] = 3,
    steps: Annotated[int, typer.Option(min=1, help="Learner steps per run.")] = 100,
    group_size: Annotated[int, typer.Option(min=1, max=256, help="As in [run].")] = 8,
    baseline: Annotated[BaselineKind, typer.Option(help="As in [run].")] = BaselineKind.GROUP,
    processes: Annotated[
        int | None, typer.Option(min=1, help="Runs at once. Default: the number of cores.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Measure what forgers achieve against the real transformer, verification and learner."""
    from rollex.bench.forgery.report import run_experiments
    from rollex.cli.output import print_json, print_table
    from rollex.protocol.settings import RunSettings
    from rollex.subprocesses import count_usable_cores

    names = {experiment.value for experiment in experiments or _DEFAULT_EXPERIMENTS}
    seeds = range(first_seed, first_seed + seed_count)
    settings = RunSettings(group_size=group_size, baseline=baseline)
    report = run_experiments(names, seeds, steps, processes or count_usable_cores(), settings)
    if as_json:
        print_json(report.to_json_object())
        return
    for headers, rows in report.build_tables():
        print_table(headers, rows)
        print()
