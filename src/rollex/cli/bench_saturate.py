"""`rollex bench saturate`."""

import logging
import math
from pathlib import Path
from typing import Annotated

import typer

from rollex.cli.bench_run import read_secret
from rollex.cli.options import JsonOption
from rollex.cli.output import print_fields, print_json

_INTERRUPTED_EXIT_CODE = 130


def _check_finite(value: float | None) -> float | None:
    if value is not None and not math.isfinite(value):
        raise typer.BadParameter(f"{value} is not finite")
    return value


def run_saturate(
    duration_s: Annotated[
        float, typer.Option(min=1, callback=_check_finite, help="Length of the measured window.")
    ] = 30,
    warmup_s: Annotated[
        float, typer.Option(min=0, callback=_check_finite, help="Load before the window.")
    ] = 20,
    identity_count: Annotated[
        int, typer.Option(min=1, max=100_000, help="Workers per cell, at Zipf-distributed rates.")
    ] = 1000,
    rate_per_s: Annotated[
        float | None,
        typer.Option(min=1, callback=_check_finite, help="Offer this rate instead of saturating."),
    ] = None,
    cores: Annotated[
        int | None, typer.Option(min=1, help="Start processes for this many cores. Default: all.")
    ] = None,
    directory: Annotated[
        Path,
        typer.Option(exists=True, file_okay=False, help="Holds temporary data; use a real disk."),
    ] = Path(),
    compare_nats: Annotated[
        Path | None,
        typer.Option(exists=True, dir_okay=False, help="Also measure this nats-server (2.10+)."),
    ] = None,
    cells: Annotated[int, typer.Option(min=1, max=16, help="Cells on this machine.")] = 1,
    hosts: Annotated[
        Path | None, typer.Option(help="Run on these machines instead, with TLS.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Measure the intake path. Exits with 1 if error_count is not 0."""
    from rollex.bench.driver.cluster import read_hosts
    from rollex.bench.saturate.options import SaturateOptions
    from rollex.bench.saturate.run import run_benchmark, run_benchmark_on_hosts
    from rollex.cluster.config.schema import LEDGER_NODE_COUNT
    from rollex.runtime import run_event_loop, run_until_signal
    from rollex.subprocesses import count_usable_cores

    logging.basicConfig(level=logging.INFO, format="%(message)s")
    machines = read_hosts(hosts) if hosts else None
    cell_count = len(machines.ledger) // LEDGER_NODE_COUNT if machines else cells
    options = SaturateOptions(
        duration_s=duration_s,
        warmup_s=warmup_s,
        identity_count=identity_count * cell_count,
        rate_per_s=rate_per_s,
        core_count=cores or count_usable_cores(),
        directory=directory.absolute(),
        nats_server_path=compare_nats and compare_nats.absolute(),
        cell_count=cell_count,
    )
    if machines is None:
        benchmark = run_benchmark(options)
    elif compare_nats or cores or cells > 1:
        raise typer.BadParameter("--hosts excludes --compare-nats, --cores and --cells")
    else:
        benchmark = run_benchmark_on_hosts(options, machines, read_secret())
    figures = run_event_loop(run_until_signal(benchmark))
    if figures is None:
        raise typer.Exit(_INTERRUPTED_EXIT_CODE)
    (print_json if as_json else print_fields)(figures)
    raise typer.Exit(1 if figures["error_count"] else 0)
