"""`rollex problems check`."""

import itertools
import logging
from pathlib import Path
from typing import Annotated

import typer

from rollex.cli.output import format_cell, print_fields

_DETECTION_ROW_COUNT = 10


def check_problem_file(
    path: Annotated[str, typer.Argument(metavar="FILE", help="A file, or a quoted glob pattern.")],
    environment_name: Annotated[
        str | None,
        typer.Option(
            "--environment", help="Default: `python` if the first rows have tests, else `math`."
        ),
    ] = None,
    options: Annotated[
        list[str] | None,
        typer.Option("--set", help="An option of the environment, such as timeout_s=5."),
    ] = None,
    is_verbose: Annotated[bool, typer.Option("--verbose", help="List every skipped row.")] = False,
) -> None:
    """Load a problem file as the learner would, without a cluster, and report skipped rows."""
    from rollex.cluster.config.schema import parse_assignments
    from rollex.environments import iterate_new_problems
    from rollex.protocol.run import PluginSpec, encode_problems

    logging.basicConfig(format="%(message)s")
    logging.getLogger("rollex.environments").setLevel(logging.DEBUG if is_verbose else logging.INFO)
    values = parse_assignments(options or []) | {"path": path}
    spec = PluginSpec(environment_name or _detect_environment(path), values)
    problem_count = total_bytes = max_bytes = 0
    first_prompt = ""
    for problem in iterate_new_problems(spec):
        size = len(encode_problems([problem]))
        problem_count, total_bytes = problem_count + 1, total_bytes + size
        max_bytes, first_prompt = max(max_bytes, size), first_prompt or problem.prompt
    print_fields(
        {
            "environment": spec.name,
            "problems": problem_count,
            "total bytes": total_bytes,
            "largest problem's bytes": max_bytes,
        }
    )
    print("\nThe first prompt:", *map(format_cell, first_prompt.split("\n")), sep="\n")


def _detect_environment(path: str) -> str:
    from rollex.environments.python_problems.row_tests import has_test_fields
    from rollex.environments.row_files import iterate_rows

    if Path(path).is_fifo():
        raise typer.BadParameter(f"{path} is a pipe and can be read only once; pass --environment")
    rows = (row for _, row in itertools.islice(iterate_rows(path), _DETECTION_ROW_COUNT))
    return (
        "python" if any(isinstance(row, dict) and has_test_fields(row) for row in rows) else "math"
    )
