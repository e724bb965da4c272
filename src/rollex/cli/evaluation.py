"""`rollex eval`."""

import math
import sys
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from rollex.cli.options import (
    ConfigOption,
    JsonOption,
    call_cluster_until_signal,
    load_command_config,
)
from rollex.cli.output import print_fields, print_json
from rollex.protocol.devices import DeviceKind

if TYPE_CHECKING:
    from rollex.admin.evaluation.results import Results, Scores

_DirectoryArgument = Annotated[Path, typer.Argument(help="The one that `eval run` printed.")]
_SAMPLING_PANEL = "Sampling (default: as now in effect)"
_MACHINE_PANEL = "This machine"


def run_evaluation(
    set_name: Annotated[
        str, typer.Argument(metavar="SET", help="A problem set; `initial` in a run without sets.")
    ],
    version: Annotated[int | None, typer.Option(min=0, help="Default: the newest.")] = None,
    samples_per_problem: Annotated[int, typer.Option(min=1, max=4096, help="The k of avg@k.")] = 1,
    seed: Annotated[int, typer.Option(min=0, max=2**63 - 1)] = 0,
    pass_reward: Annotated[
        float, typer.Option(help="The lowest correct reward, or `correctness` component.")
    ] = 1.0,
    output_directory: Annotated[
        Path | None, typer.Option("--output", help="Default: a new one in rollex-evaluations/.")
    ] = None,
    max_tokens: Annotated[int | None, typer.Option(rich_help_panel=_SAMPLING_PANEL)] = None,
    temperature: Annotated[
        float | None, typer.Option(help="0 is greedy.", rich_help_panel=_SAMPLING_PANEL)
    ] = None,
    top_p: Annotated[float | None, typer.Option(rich_help_panel=_SAMPLING_PANEL)] = None,
    stop: Annotated[
        list[str] | None,
        typer.Option(help='Repeatable; "" for none.', rich_help_panel=_SAMPLING_PANEL),
    ] = None,
    cores: Annotated[
        int | None, typer.Option(min=1, help="Default: all.", rich_help_panel=_MACHINE_PANEL)
    ] = None,
    device: Annotated[DeviceKind, typer.Option(rich_help_panel=_MACHINE_PANEL)] = DeviceKind.AUTO,
    max_memory_mb: Annotated[
        int | None, typer.Option(min=1, help="Of the engine.", rich_help_panel=_MACHINE_PANEL)
    ] = None,
    max_gpu_memory_mb: Annotated[
        int | None, typer.Option(min=1, rich_help_panel=_MACHINE_PANEL)
    ] = None,
    config_path: ConfigOption = None,
    is_json: JsonOption = False,
) -> None:
    """Sample every problem of a set on one version, on this machine, and report avg@k and pass@k.

    The same command resumes an interrupted evaluation. It exits with 1 if a sample failed.
    """
    from rollex.admin.evaluation import run
    from rollex.execution.pool import PoolOptions
    from rollex.subprocesses import count_usable_cores

    if not math.isfinite(pass_reward):
        raise typer.BadParameter(f"--pass-reward is {pass_reward}; expected a finite number")
    stop = stop and [text for text in stop if text]
    sampling = {"max_tokens": max_tokens, "temperature": temperature, "top_p": top_p, "stop": stop}
    request = run.EvaluationRequest(
        set_name=set_name,
        version=version,
        samples_per_problem=samples_per_problem,
        sampling={key: value for key, value in sampling.items() if value is not None},
        seed=seed,
        pass_reward=pass_reward,
        output_directory=output_directory,
        pool_options=PoolOptions(
            slot_count=cores or count_usable_cores(),
            device=device,
            max_memory_bytes=max_memory_mb and max_memory_mb * 10**6,
            max_gpu_memory_bytes=max_gpu_memory_mb and max_gpu_memory_mb * 10**6,
        ),
    )
    report_progress = partial(print, file=sys.stderr, flush=True)
    results = call_cluster_until_signal(
        load_command_config(config_path),
        lambda clients: run.run_evaluation(clients, request, report_progress),
    )
    _print_results(results, is_json)


def show_evaluation(directory: _DirectoryArgument, is_json: JsonOption = False) -> None:
    """Print an evaluation's results. Exits with 1 unless every sample is scored."""
    from rollex.admin.evaluation.directory import EvaluationDirectory
    from rollex.admin.evaluation.results import compute_results

    _print_results(compute_results(EvaluationDirectory(directory)), is_json)


def export_evaluation(
    directory: _DirectoryArgument,
    file: Annotated[Path, typer.Argument(help="Ends in .jsonl or .parquet.")],
) -> None:
    """Write an evaluation's samples, in order of problem."""
    from rollex.admin.evaluation import results
    from rollex.admin.evaluation.directory import EvaluationDirectory

    row_count = results.export_evaluation(EvaluationDirectory(directory), file)
    print(f"Wrote {row_count} samples to {file}.")


def _print_results(results: "Results", is_json: bool) -> None:
    if is_json:
        print_json(results)
    else:
        print_fields(_describe_results(results))
    if results.failed_count or results.pending_count:
        raise typer.Exit(1)


def _describe_results(results: "Results") -> dict[str, object]:
    from msgspec.structs import asdict

    inputs, total_count = results.inputs, results.problem_count * results.samples_per_problem
    usage = "held out" if results.is_held_out else "not held out"
    sampling = asdict(inputs.sampling) | {"stop": list(inputs.sampling.stop), "seed": inputs.seed}
    fields: dict[str, object] = {
        "set": f"{inputs.set_name}, {results.problem_count} problems, {usage}",
        "version": f"{inputs.version}, weights {results.weights_hash[:16]}",
        "sampling": " ".join(f"{key}={value}" for key, value in sampling.items()),
        "coverage": f"{results.coverage:.2%}, {results.scored_count} of {total_count} samples",
    }
    if results.pending_count:
        fields["pending"] = f"{results.pending_count}; there are no scores until they are finished"
    if results.failed_count:
        fields["failed"] = f"{results.failed_count}, counted as incorrect; `eval run` retries them"
        fields["first error"] = results.first_error
    if results.scores is not None:
        fields |= _describe_scores(results.scores, results.samples_per_problem)
    return fields | {"directory": results.directory}


def _describe_scores(scores: "Scores", sample_count: int) -> dict[str, object]:
    error = "" if scores.standard_error is None else f", standard error {scores.standard_error:.2%}"
    fields: dict[str, object] = {f"avg@{sample_count}": f"{scores.avg_at_k:.2%}{error}"}
    fields |= {f"pass@{k}": f"{value:.2%}" for k, value in scores.pass_at_k.items()}
    if scores.mean_reward is None:
        return fields
    fields["truncated"] = f"{scores.truncated_share:.2%}"
    fields["mean tokens"] = f"{scores.mean_token_count:.1f}"
    fields["mean reward"] = f"{scores.mean_reward:.4f}"
    fields |= {f"component {name}": f"{mean:.4f}" for name, mean in scores.mean_components.items()}
    counts = scores.score_status_counts.items()
    return fields | {"score statuses": ", ".join(f"{count} {name}" for name, count in counts)}
