"""`rollex sample show` and `rollex export`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import (
    ConfigOption,
    JsonOption,
    call_cluster,
    call_cluster_until_signal,
    load_command_config,
)
from rollex.cli.output import print_fields, print_json

if TYPE_CHECKING:
    from rollex.admin.samples import SampleReport
    from rollex.cluster.clients import Clients


def show_sample(
    sample_id: Annotated[int, typer.Argument(min=1, max=2**63 - 1)],
    config_path: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Trace one sample: who made it, on which version, how it was checked and where it ended."""
    from msgspec.structs import asdict

    from rollex.admin.samples import SampleReporter

    async def fetch_report(clients: "Clients") -> "SampleReport":
        return await (await SampleReporter.open(clients)).report_sample(sample_id)

    fields = asdict(call_cluster(load_command_config(config_path), fetch_report))
    if is_json:
        print_json(fields)
    else:
        del fields["token_ids"], fields["log_probabilities"]
        print_fields(fields)


def export_consumed_samples(
    file: Annotated[Path, typer.Argument(help="Ends in .jsonl or .parquet.")],
    from_step: Annotated[int, typer.Option(min=0, help="The first step to include.")] = 0,
    until_step: Annotated[
        int | None, typer.Option(min=0, help="The first step to leave out.")
    ] = None,
    config_path: ConfigOption = None,
) -> None:
    """Write the samples that were trained on, with their provenance."""
    from rollex.admin.export import export_samples

    steps = range(from_step, sys.maxsize if until_step is None else until_step)
    if not steps:
        raise typer.BadParameter(f"--until-step {until_step} must exceed --from-step {from_step}")
    config = load_command_config(config_path)
    counts = call_cluster_until_signal(config, lambda clients: export_samples(clients, file, steps))
    print(f"Wrote {counts.sample_count} samples to {file}.")
    if counts.missing_payload_count:
        print(f"{counts.missing_payload_count} have no tokens: run.retention has deleted them.")
