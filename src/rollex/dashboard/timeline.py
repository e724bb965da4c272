"""Turns the ledger's steps and history into the dashboard's figures and chart series."""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import zip_longest
from typing import Any

from msgspec.structs import replace

from rollex.dashboard.efficiency import split_fleet_time
from rollex.protocol.history import HistoryPoint
from rollex.protocol.queries import Status
from rollex.protocol.records import StepSummary

# Efficiency is averaged over at least this time, which covers a few steps of half a minute.
EFFICIENCY_WINDOW_MS = 120_000
RECENT_STEP_COUNT = 20
# The standard error of an accuracy over this many independent samples is at most 3 points.
MIN_SAMPLES_PER_HELD_OUT_POINT = 256


def summarize_supply(status: Status, steps: Sequence[StepSummary]) -> dict[str, Any]:
    """Return the figures that say whether the learner gets enough fresh samples."""
    recent = steps[-RECENT_STEP_COUNT:]
    lag_counts = list(map(sum, zip_longest(*(step.lag_counts for step in recent), fillvalue=0)))
    lag_sum = sum(lag * count for lag, count in enumerate(lag_counts))
    now_ms = max(status.time_ms, recent[-1].time_ms)
    # The step in progress counts once it is longer than the others, so a stall lowers the rate.
    step_ms = max(
        (recent[-1].time_ms - recent[0].time_ms) / max(1, len(recent) - 1),
        (now_ms - recent[0].time_ms) / len(recent),
    )
    return {
        "step_age_s": (now_ms - recent[-1].time_ms) / 1000,
        "steps_per_hour": 3_600_000 / step_ms if len(recent) > 1 and step_ms else None,
        "ready_count": status.sample_counts["verified"] + status.sample_counts["claimed"],
        "mean_lag": lag_sum / sum(lag_counts) if any(lag_counts) else None,
        "lag_counts": lag_counts,
    }


def build_learning_series(
    history: Sequence[HistoryPoint], steps: Sequence[StepSummary]
) -> list[dict[str, Any]]:
    """A point of `history` repeats each metric until the next measurement, which is not charted."""
    earlier: list[StepSummary] = []
    charted: dict[str, float] = {}
    for step in (point.step for point in history if point.step.version < steps[0].version):
        earlier.append(replace(step, metrics=dict(sorted(step.metrics.items() - charted.items()))))
        charted = step.metrics
    return [
        {
            "version": step.version,
            "reward": step.reward_sum / sum(step.lag_counts) if any(step.lag_counts) else None,
            "metrics": step.metrics,
        }
        for step in [*earlier, *steps]
    ]


def build_held_out_series(history: Sequence[HistoryPoint]) -> dict[str, list[tuple[int, float]]]:
    """Return, by set, versions and the mean reward of the samples since the previous point."""
    series: dict[str, list[tuple[int, float]]] = {}
    charted: dict[str, tuple[int, float]] = {}
    for point in history:
        totals = point.totals
        for name, count in totals.held_out_counts.items():
            count += totals.removed_held_out_counts.get(name, 0)
            charted_count, charted_sum = charted.get(name, (0, 0.0))
            if count - charted_count >= MIN_SAMPLES_PER_HELD_OUT_POINT:
                reward_sum = totals.held_out_reward_sums[name]
                reward_sum += totals.removed_held_out_reward_sums.get(name, 0.0)
                mean = (reward_sum - charted_sum) / (count - charted_count)
                series.setdefault(name, []).append((point.step.version, mean))
                charted[name] = count, reward_sum
    return series


def build_fleet_series(history: Sequence[HistoryPoint], status: Status) -> list[dict[str, Any]]:
    """Return a point for each of `history`, and a last one for `status`."""
    earlier = [point for point in history if point.step.time_ms < status.time_ms]
    times_ms = [*(point.step.time_ms for point in earlier), status.time_ms]
    readings: list[HistoryPoint | Status] = [*earlier, status]
    series = []
    for time_ms, reading in zip(times_ms, readings, strict=True):
        window_start = readings[max(0, bisect_right(times_ms, time_ms - EFFICIENCY_WINDOW_MS) - 1)]
        series.append(
            {
                "age_s": (status.time_ms - time_ms) / 1000,
                "shares": split_fleet_time(window_start.totals, reading.totals),
                "rescore_backlog": reading.rescore_backlog,
                "audit_backlog": reading.audit_backlog,
            }
        )
    return series
