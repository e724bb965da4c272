"""The report of a run: every metric, every criterion and the verdict."""

from collections import defaultdict
from enum import StrEnum
from typing import Any

import msgspec
from msgspec import Struct

from rollex.bench.metrics import integrity, timing, tokens
from rollex.bench.metrics.cpu import compute_cpu_us_per_sample
from rollex.bench.metrics.observations import (
    Observations,
    divide,
    summarize_distribution,
)
from rollex.bench.metrics.phases import PhaseSummary, summarize_phases
from rollex.bench.metrics.time_shares import compute_time_shares
from rollex.bench.metrics.yields import Yields, compute_group_shares
from rollex.bench.workload.machines import Interval
from rollex.bench.workload.schema import Criteria, Workload

REPORT_FORMAT = 2
MAX_SCHEDULING_DELAY_P99_MS = 50.0
MAX_LISTED_VIOLATIONS = 20


class Verdict(StrEnum):
    PASSED = "passed"
    FAILED = "failed"
    VOID = "void"


class CriterionResult(Struct):
    """`value` is None if the run contained nothing to measure; the criterion is then not met."""

    key: str
    limit: float
    value: float | None
    is_met: bool


class NodeUsage(Struct):
    """The processes of one node, summed. The means cover the measuring window."""

    mean_cores: float = 0.0
    peak_cores: float = 0.0
    # Of the whole virtual machine: cores that were runnable while its host ran other work.
    mean_steal_cores: float = 0.0
    peak_rss_mb: float = 0.0
    peak_disk_mb: float = 0.0
    written_mb: float = 0.0
    # Exits that the injector did not order. Each was followed by a restart.
    crash_count: int = 0
    role_cores: dict[str, float] = {}
    # By role, the shares of the window in which its busiest process was in each state.
    process_shares: dict[str, dict[str, float]] = {}


class Report(Struct):
    """`metrics` is keyed by the `[pass]` keys without `min_` or `max_`.

    `lost_tokens` holds shares of the honest fleet's capacity by cause, and `lost_tokens_by_class`
    splits each among the classes.
    """

    format: int
    verdict: Verdict
    void_reasons: list[str]
    criteria: list[CriterionResult]
    metrics: dict[str, float | None]
    lost_tokens: dict[str, float]
    lost_tokens_by_class: dict[str, dict[str, float]]
    violations: list[str]
    adversaries: dict[str, integrity.AdversarySummary]
    nodes: dict[str, NodeUsage]
    phases: dict[str, PhaseSummary]
    time_shares: dict[str, dict[str, float]]
    details: dict[str, Any]
    workload: Workload


def build_report(
    run: Observations,
    violations: list[str],
    nodes: dict[str, NodeUsage],
    skipped_entries: list[str],
) -> Report:
    metrics, details = _compute_metrics(run)
    metrics = {"promise_violations": len(violations), **metrics}
    metrics["rss_mb"] = _compute_peak_rss_mb(nodes)
    criteria = evaluate_criteria(run.workload.criteria, metrics)
    void_reasons = _list_void_reasons(run, skipped_entries)
    losses = tokens.compute_lost_tokens(run)
    if void_reasons:
        verdict = Verdict.VOID
    elif not all(result.is_met for result in criteria):
        verdict = Verdict.FAILED
    else:
        verdict = Verdict.PASSED
    return Report(
        format=REPORT_FORMAT,
        verdict=verdict,
        void_reasons=void_reasons,
        criteria=criteria,
        metrics=metrics,
        lost_tokens={cause: sum(shares.values()) for cause, shares in losses.items()},
        lost_tokens_by_class=losses,
        violations=violations[:MAX_LISTED_VIOLATIONS],
        adversaries=integrity.summarize_adversaries(run),
        nodes=nodes,
        phases=summarize_phases(run),
        time_shares=compute_time_shares(
            run, {name: usage.process_shares for name, usage in nodes.items()}
        ),
        details=details | _collect_details(run) | _summarize_cpu(run, nodes),
        workload=run.workload,
    )


def evaluate_criteria(
    criteria: Criteria, metrics: dict[str, float | None]
) -> list[CriterionResult]:
    results = []
    for key, limit in msgspec.structs.asdict(criteria).items():
        if limit is not None:
            bound, _, name = key.partition("_")
            value = metrics[name]
            is_met = value is not None and (value >= limit if bound == "min" else value <= limit)
            results.append(CriterionResult(key, limit, value, is_met))
    return results


def _compute_metrics(run: Observations) -> tuple[dict[str, float | None], dict[str, Any]]:
    """Return the metrics, and the details that some of them summarize."""
    yields = Yields(run)
    class_yields = yields.compute_class_yields()
    ack_ms = summarize_distribution(timing.list_ack_latencies_ms(run))
    ready_to_ack_ms = summarize_distribution(timing.list_ready_to_ack_latencies_ms(run))
    ack_gaps_s = timing.compute_ack_gaps_s(run)
    recovery_times_s = timing.compute_recovery_times_s(run)
    reissue_s = summarize_distribution(timing.list_reissue_times_s(run))
    metrics = {
        "honest_bans": integrity.count_honest_bans(run),
        "token_efficiency": tokens.compute_token_efficiency(run, run.window),
        "mean_token_lag": tokens.compute_mean_token_lag(run),
        "step_rate_share": timing.compute_step_rate_share(run),
        "goodput_per_hour": tokens.compute_goodput_per_hour(run),
        "yield": yields.compute_overall_yield(),
        "long_sample_yield": yields.compute_long_sample_yield(),
        "class_yield": min(class_yields.values(), default=None),
        "newcomer_yield": yields.compute_newcomer_yield(),
        **compute_group_shares(run),
        "forged_share": integrity.compute_forged_share(run),
        "forged_share_per_step": integrity.compute_forged_share_per_step(run),
        "reward_bias": integrity.compute_reward_bias(run),
        "ack_p99_ms": ack_ms["p99"],
        "ready_to_ack_p99_ms": ready_to_ack_ms["p99"],
        "recovery_s": max(recovery_times_s.values(), default=0.0),
        "ack_gap_s": max(ack_gaps_s.values()),
        "starved_steps": timing.count_starved_steps(run),
        "start_lag_p95": timing.compute_start_lag_p95(run),
        "task_reissue_s": reissue_s["max"] or 0.0,
    }
    details = {
        "class_yields": class_yields,
        "recovery_s": recovery_times_s,
        "ack_gap_s": ack_gaps_s,
        "ack_ms": ack_ms,
        "ready_to_ack_ms": ready_to_ack_ms,
        "task_reissue_s": reissue_s,
    }
    return metrics, details


def _collect_details(run: Observations) -> dict[str, Any]:
    peer_bytes = sum(truth.peer_bytes for truth in run.truth.machines)
    operator_bytes = sum(truth.operator_bytes for truth in run.truth.machines)
    delivery_times_s = timing.list_delivery_times_s(run)
    return {
        "version_delivery_s": summarize_distribution(delivery_times_s.pop("all")),
        "version_delivery_by_group_s": {
            key: summarize_distribution(times_s)
            for key, times_s in sorted(delivery_times_s.items())
        },
        "weight_mbit_s": 8e-6 * (peer_bytes + operator_bytes) / run.workload.duration_s,
        "peer_byte_share": divide(peer_bytes, peer_bytes + operator_bytes),
        "starved_s": timing.compute_starved_s(run, run.window),
        "startup_wait_s": timing.compute_starved_s(run, Interval(0.0, run.window.start_s)),
        "true_lag_counts": integrity.count_true_lags(run),
        "reexecuted_share": integrity.compute_reexecuted_share(run),
        "disconnection_count": sum(truth.disconnection_count for truth in run.truth.machines),
        "token_efficiency_by_minute": tokens.list_efficiency_by_minute(run),
        "token_efficiency_during_faults": {
            name: tokens.compute_token_efficiency(run, span)
            for name, span in timing.find_fault_spans(run).items()
            if all(map(run.window.contains_time, span))
        },
        "step_count": len(run.lineage),
        "step_durations_s": timing.list_step_durations_s(run),
        "step_sample_counts": [len(step.sample_ids) for step in run.lineage],
        "lease_count": len(run.truth.samples),
        "trained_count": len(run.trained_steps),
        "closed_task_count": len(run.task_close_times_s),
        "scheduling_delay_p99_ms": max(run.truth.scheduling_delays_p99_ms, default=0.0),
        "clock_error_ms": 1000 * run.history.clock_error_s,
    }


def _summarize_cpu(run: Observations, nodes: dict[str, NodeUsage]) -> dict[str, Any]:
    cores: dict[str, float] = defaultdict(float)
    for usage in nodes.values():
        for role, role_cores in usage.role_cores.items():
            cores[role] += role_cores
    times_s = (sample.acknowledged_at_s for sample in run.truth.samples)
    count = sum(time_s is not None and run.window.contains_time(time_s) for time_s in times_s)
    rate_per_s = count / (run.window.end_s - run.window.start_s)
    return {
        "acknowledged_per_s": rate_per_s,
        "cpu_us_per_sample": compute_cpu_us_per_sample(cores, rate_per_s),
    }


def _compute_peak_rss_mb(nodes: dict[str, NodeUsage]) -> float | None:
    usages = [usage for name, usage in nodes.items() if name.startswith(("ledger", "gateway"))]
    return max((usage.peak_rss_mb for usage in usages), default=None)


def _list_void_reasons(run: Observations, skipped_entries: list[str]) -> list[str]:
    reasons = [*skipped_entries, *run.truth.errors]
    delay_ms = max(run.truth.scheduling_delays_p99_ms, default=0.0)
    if delay_ms > MAX_SCHEDULING_DELAY_P99_MS:
        reasons.append(
            f"the p99 scheduling delay of a fleet process is {delay_ms:.1f} ms, "
            f"above {MAX_SCHEDULING_DELAY_P99_MS:.0f} ms"
        )
    return reasons
