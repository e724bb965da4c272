"""Summarizes the trials of one scenario."""

import math
import statistics
from collections.abc import Sequence

from rollex.bench.fanout.origin import TrialResult
from rollex.bench.fanout.scenario import Method, Scenario


def schedule_trials(methods: Sequence[Method], repeat_count: int) -> list[Method]:
    """Alternate the methods. Direct downloads run once: they are slow, and vary by about 1%."""
    return [
        method
        for repeat_index in range(repeat_count)
        for method in methods
        if repeat_index == 0 or method is not Method.DIRECT
    ]


def summarize_trials(scenario: Scenario, results: Sequence[TrialResult]) -> dict[str, object]:
    """`METHOD_s` is the median of the trials, or None if it was not run or did not finish."""
    summary: dict[str, object] = {}
    for method in Method:
        times_s = [result.seconds or math.inf for result in results if result.method is method]
        median_s = statistics.median(times_s or [math.inf])
        summary[f"{method}_s"] = round(median_s, 3) if math.isfinite(median_s) else None
    return summary | {"bound_s": round(scenario.compute_bound_s(), 3)}


def describe_trial(result: TrialResult) -> str:
    if result.seconds is None:
        return f"{result.method}: not every receiver finished"
    return (
        f"{result.method}: {result.seconds:.2f} s, origin sent {result.origin_mb:.0f} MB, "
        f"heartbeat p99 {result.heartbeat_p99_ms or 0:.0f} ms"
    )
