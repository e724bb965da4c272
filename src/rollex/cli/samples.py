"""`rollex sample` and `rollex export`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.bans import parse_worker
from rollex.cli.options import (
    ConfigOption,
    JsonOption,
    call_cluster,
    call_cluster_until_signal,
    load_command_config,
)
from rollex.cli.output import print_fields, print_json, print_table

if TYPE_CHECKING:
    from rollex.admin.samples import SampleReport
    from rollex.cluster.clients import Clients


def list_samples(
    version: Annotated[int | None, typer.Option(min=0, help="That of the first token.")] = None,
    set_name: Annotated[str | None, typer.Option("--set", help="A problem set's name.")] = None,
    worker: Annotated[str | None, typer.Option(help="A fingerprint or a worker ID.")] = None,
    state: Annotated[str | None, typer.Option(help="Such as consumed or evaluated.")] = None,
    min_reward: Annotated[float | None, typer.Option(help="Inclusive.")] = None,
    max_reward: Annotated[float | None, typer.Option(help="Inclusive.")] = None,
    limit: Annotated[int, typer.Option(min=1, max=1_000_000)] = 50,
    config_path: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """List the newest samples that match every filter."""
    from msgspec.structs import astuple

    from rollex.admin.sample_search import SampleFilter, search_samples
    from rollex.protocol.samples import SampleState

    states = {each.name.lower(): each for each in SampleState}
    if state is not None and state not in states:
        raise typer.BadParameter(f"--state is {state!r}; expected one of {', '.join(states)}")
    filters = SampleFilter(
        version=version,
        set_name=set_name,
        worker=None if worker is None else parse_worker(worker),
        state=None if state is None else states[state],
        min_reward=min_reward,
        max_reward=max_reward,
    )
    config = load_command_config(config_path)
    summaries = call_cluster(config, lambda clients: search_samples(clients, filters, limit))
    if is_json:
        print_json(summaries)
    else:
        headers = "SAMPLE STATE SET PROBLEM GROUP VERSION STEP WORKER TOKENS REWARD STATUS"
        rows = ([*astuple(each)[:-1], each.reward_components or None] for each in summaries)
        print_table([*headers.split(), "COMPONENTS"], rows)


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
    is_held_out: Annotated[
        bool,
        typer.Option(
            "--held-out",
            help="Write the samples of held-out sets instead. The steps select their version.",
        ),
    ] = False,
    config_path: ConfigOption = None,
) -> None:
    """Write the samples that were trained on, with their provenance."""
    from rollex.admin.export import export_samples

    steps = range(from_step, sys.maxsize if until_step is None else until_step)
    if not steps:
        raise typer.BadParameter(f"--until-step {until_step} must exceed --from-step {from_step}")
    config = load_command_config(config_path)
    counts = call_cluster_until_signal(
        config, lambda clients: export_samples(clients, file, steps, is_held_out=is_held_out)
    )
    print(f"Wrote {counts.sample_count} samples to {file}.")
    if counts.missing_payload_count:
        print(f"{counts.missing_payload_count} have no tokens: run.retention has deleted them.")
