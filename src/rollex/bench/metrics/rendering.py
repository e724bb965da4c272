"""Prints a report to the terminal."""

from typing import Any

from rich import box
from rich.console import Console
from rich.markup import escape
from rich.table import Table

from rollex.bench.metrics.report import Report, Verdict

_MIN_PRINTED_LOSS = 0.00005
_MIN_PRINTED_SHARE = 0.0005
_VERDICT_STYLES = {Verdict.PASSED: "green", Verdict.FAILED: "red"}


def print_report(console: Console, report: Report) -> None:
    tables = (
        _build_node_table(report),
        _build_adversary_table(report),
        _build_detail_table(report),
        _build_phase_table(report),
        _build_time_share_table(report),
        _build_loss_table(report),
        _build_metric_table(report),
    )
    for table in tables:
        if table.row_count:
            console.print(table)
    for violation in report.violations:
        console.print(f"[red]violation[/] {escape(violation)}")
    for name, usage in sorted(report.nodes.items()):
        if usage.crash_count:
            console.print(
                f"[yellow]crash[/] {name} has crash_count {usage.crash_count}; see its log"
            )
    for reason in report.void_reasons:
        console.print(f"[yellow]void[/] {escape(reason)}")
    style = _VERDICT_STYLES.get(report.verdict, "yellow")
    console.print(f"{escape(report.workload.name)}: [bold {style}]{report.verdict}[/]")


def _create_table(first_header: str, *headers: str) -> Table:
    table = Table(first_header, box=box.SIMPLE_HEAD, show_edge=False, caption=" ")
    for header in headers:
        table.add_column(header, justify="right")
    return table


def _build_metric_table(report: Report) -> Table:
    table = _create_table("metric", "measured", "criterion", "result")
    results = {result.key.partition("_")[2]: result for result in report.criteria}
    for name, value in report.metrics.items():
        cells = [name, _format_value(value)]
        if result := results.get(name):
            relation = ">=" if result.key.startswith("min_") else "<="
            outcome = "[green]met[/]" if result.is_met else "[red]missed[/]"
            cells.append(f"{relation} {_format_value(result.limit)}")
            cells.append("[yellow]not run[/]" if value is None else outcome)
        table.add_row(*cells)
    return table


def _build_loss_table(report: Report) -> Table:
    class_names = [entry.name for entry in report.workload.classes]
    table = _create_table("lost tokens", "share of capacity", *map(escape, class_names))
    for cause, by_class in report.lost_tokens_by_class.items():
        shares = [report.lost_tokens[cause], *(by_class.get(name, 0) for name in class_names)]
        if abs(shares[0]) >= _MIN_PRINTED_LOSS:
            table.add_row(cause, *(f"{share:.2%}" for share in shares))
    return table


def _build_phase_table(report: Report) -> Table:
    table = _create_table("phase, in s", "count", "p50", "p90", "p99", "max", "slowest 10%")
    for name, phase in report.phases.items():
        values = map(_format_value, (phase.count, *phase.seconds.values()))
        table.add_row(name, *values, _format_shares(phase.tail_causes))
    return table


def _build_time_share_table(report: Report) -> Table:
    table = _create_table("resource", "shares of the window")
    for name, shares in report.time_shares.items():
        table.add_row(name, _format_shares(shares))
    return table


def _format_shares(shares: dict[str, float]) -> str:
    printed = {name: share for name, share in shares.items() if share >= _MIN_PRINTED_SHARE}
    return ", ".join(f"{name} {share:.1%}" for name, share in printed.items())


def _build_detail_table(report: Report) -> Table:
    table = _create_table("detail", "value")
    for name, value in report.details.items():
        table.add_row(name, escape(_format_value(value)))
    return table


def _build_adversary_table(report: Report) -> Table:
    table = _create_table("adversary", "machines", "acts", "bans", "forged", "forged, trained")
    for kind, summary in report.adversaries.items():
        counts = (
            summary.machine_count,
            summary.misbehavior_count,
            summary.banned_identity_count,
            summary.forged_count,
            summary.forged_trained_count,
        )
        table.add_row(kind, *map(_format_value, counts))
    return table


def _build_node_table(report: Report) -> Table:
    table = _create_table(
        "node", "mean cores", "peak cores", "steal cores", "RSS MB", "disk MB", "written MB"
    )
    for name, usage in sorted(report.nodes.items()):
        sizes_mb = (usage.peak_rss_mb, usage.peak_disk_mb, usage.written_mb)
        cores = map("{:.2f}".format, (usage.mean_cores, usage.peak_cores, usage.mean_steal_cores))
        table.add_row(name, *cores, *(f"{size_mb:,.0f}" for size_mb in sizes_mb))
    return table


def _format_value(value: Any) -> str:
    if isinstance(value, dict):
        return ", ".join(f"{key}: {_format_value(item)}" for key, item in value.items()) or "-"
    if isinstance(value, list):
        return "; ".join(map(_format_value, value)) or "-"
    if value is None:
        return "-"
    return f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.4g}"
