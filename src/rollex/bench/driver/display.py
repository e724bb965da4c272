"""Shows the progress of a run: a live bar on a terminal, and otherwise an occasional line."""

import contextlib
from collections.abc import Callable, Iterator

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn

from rollex.bench.driver.run import RunProgress

LINE_INTERVAL_S = 30.0


@contextlib.contextmanager
def show_progress(console: Console, duration_s: float) -> Iterator[Callable[[RunProgress], None]]:
    """Yield the callback for `run_workload`."""
    columns = (BarColumn(bar_width=20), TextColumn("{task.description}"))
    with Progress(*columns, console=console, transient=True, refresh_per_second=2) as bar:
        task_id = bar.add_task("", total=duration_s)
        printed = ("", 0)

        def update_display(progress: RunProgress) -> None:
            nonlocal printed
            line = (
                f"{progress.time_s:.0f}/{duration_s:g} s, {progress.phase}: version "
                f"{progress.version}, {progress.connected_count:,} workers, "
                f"{progress.acknowledged_count:,} samples"
            )
            bar.update(task_id, description=line, completed=progress.time_s)
            current = (progress.phase, int(progress.time_s // LINE_INTERVAL_S))
            if not console.is_terminal and current != printed:
                console.print(line, soft_wrap=True)
                printed = current

        yield update_display
