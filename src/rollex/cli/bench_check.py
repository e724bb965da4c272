"""`rollex bench check`."""

import json
from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

_MAX_SHOWN_PER_PREDICATE = 10


def run_check(
    history: Annotated[Path, typer.Argument(help="A run's history directory, or one file of it.")],
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Check a recorded history against the five promises. Exits with 1 on a violation."""
    import msgspec

    from rollex.bench.checker import HistoryIndex, find_violations
    from rollex.bench.checker.coverage import measure_coverage
    from rollex.bench.history.files import read_history

    index = HistoryIndex(read_history(history))
    counts: Counter[str] = Counter()
    shown = []
    for violation in find_violations(index):
        counts[violation.predicate] += 1
        if counts[violation.predicate] <= _MAX_SHOWN_PER_PREDICATE:
            shown.append(f"{violation.predicate}: {violation.detail}")
    summary = msgspec.to_builtins(measure_coverage(index)) | {"violation_count": counts.total()}
    if as_json:
        typer.echo(json.dumps(summary | {"violation_counts": counts, "examples": shown}))
    else:
        typer.echo("\n".join([*shown, *(f"{name}: {value}" for name, value in summary.items())]))
    raise typer.Exit(1 if counts else 0)
