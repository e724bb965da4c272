"""Runs the chosen experiments and lays out their results."""

import multiprocessing
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import msgspec

from rollex.bench.forgery.collusion import CollusionResult
from rollex.bench.forgery.experiments import (
    FORGER_KINDS,
    ForgersReport,
    PoisoningArm,
    SegmentsResult,
    Setup,
    StrategiesReport,
    compare_checker_designs,
    compare_defenses,
    compare_strategies,
    compute_warm_start,
    measure_poisoning,
    measure_segment_forgers,
)
from rollex.protocol.settings import RunSettings

Table = tuple[list[str], list[list[object]]]


class Report(msgspec.Struct):
    forgers: ForgersReport | None = None
    strategies: StrategiesReport | None = None
    poisoning: dict[str, PoisoningArm] | None = None
    collusion: list[CollusionResult] | None = None
    segments: dict[str, SegmentsResult] | None = None

    def to_json_object(self) -> dict[str, Any]:
        """The fields of `forgers` and `strategies` are at the top level."""
        fields = msgspec.to_builtins(self, str_keys=True)
        top_fields = (fields.pop("forgers") or {}) | (fields.pop("strategies") or {})
        return top_fields | {name: value for name, value in fields.items() if value is not None}

    def build_tables(self) -> Iterator[Table]:
        if self.forgers is not None:
            yield from _build_forger_tables(self.forgers)
        if self.strategies is not None:
            yield _build_strategies_table(self.strategies)
        if self.poisoning is not None:
            yield _build_poisoning_table(self.poisoning)
        if self.collusion is not None:
            yield _build_collusion_table(self.collusion)
        if self.segments is not None:
            yield _build_segments_table(self.segments)


def run_experiments(
    names: set[str],
    seeds: Sequence[int],
    step_count: int,
    process_count: int,
    settings: RunSettings,
) -> Report:
    """Run the experiments in `names`, which are the fields of `Report`."""
    report = Report()
    with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn")) as pool:
        checkpoints = {}
        if names & {"forgers", "poisoning", "segments"}:
            checkpoints = dict(zip(seeds, pool.map(compute_warm_start, seeds), strict=True))
        setup = Setup(checkpoints, settings)
        if "forgers" in names:
            report.forgers = compare_defenses(pool, setup, step_count)
        if "strategies" in names:
            report.strategies = compare_strategies(pool, seeds, step_count)
        if "poisoning" in names:
            report.poisoning = measure_poisoning(pool, setup, step_count)
        if "collusion" in names:
            report.collusion = compare_checker_designs(pool, step_count, seeds[0])
        if "segments" in names:
            report.segments = measure_segment_forgers(pool, setup, step_count)
    return report


def _build_forger_tables(report: ForgersReport) -> Iterator[Table]:
    rows: list[list[object]] = []
    for kind in FORGER_KINDS:
        results = [defense.kinds[kind] for defense in report.defenses.values()]
        cells = [
            f"{result.forged_per_forger:.2f} ± {result.standard_error:.2f}" for result in results
        ]
        rows.append([kind.value, *cells, f"{report.reductions[kind]:.1f}"])
    shares = [f"{defense.max_reexecuted_share:.1%}" for defense in report.defenses.values()]
    yield (
        ["trained per forger", *report.defenses, "reduction"],
        [*rows, ["re-executed", *shares, ""]],
    )
    yield (
        ["forged_sample_reduction", "honest_ban_count"],
        [[f"{report.forged_sample_reduction:.1f}", report.honest_ban_count]],
    )


def _build_strategies_table(report: StrategiesReport) -> Table:
    headers = ["honest first", "then forged", "length", "forged per honest sample", "per token"]
    return headers, [
        [
            result.strategy.honest_count,
            f"{result.strategy.forgery_rate:.0%}",
            f"{result.strategy.length_factor:.0%}",
            f"{result.forged_per_honest_sample:.3f} ± {result.standard_error:.3f}",
            f"{result.forged_per_honest_token:.3f}",
        ]
        for result in report.strategies
    ]


def _build_poisoning_table(arms: dict[str, PoisoningArm]) -> Table:
    return ["run", "final accuracy", "poisoned share (worst seed)", "bans"], [
        [name, f"{arm.final_accuracy:.1%}", f"{max(arm.poisoned_shares):.2%}", sum(arm.ban_counts)]
        for name, arm in arms.items()
    ]


def _build_segments_table(results: dict[str, SegmentsResult]) -> Table:
    return ["forger", "banned", "trained per forger", "forged share", "reward bias"], [
        [
            name,
            f"{result.forgers.banned_count} of {result.forgers.forger_count}",
            f"{result.forgers.forged_per_forger:.1f} ± {result.forgers.standard_error:.1f}",
            f"{result.forged_share:.2%}",
            f"{result.reward_bias:.3f}",
        ]
        for name, result in results.items()
    ]


def _build_collusion_table(results: list[CollusionResult]) -> Table:
    headers = ["colluding", "design", "forged checked", "honest checked", "cleared", "checker work"]
    return headers, [
        [
            f"{result.colluding_share:.0%}",
            result.design.value,
            f"{result.forged_checked_share:.1%}",
            f"{result.honest_checked_share:.1%}",
            result.cleared_forged_count,
            f"{result.volunteer_checks_per_sample:.1%}",
        ]
        for result in results
    ]
