"""The experiments. Each runs its scenarios on a process pool and summarizes them."""

import itertools
import statistics
from collections.abc import Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import replace

from msgspec import Struct
from threadpoolctl import threadpool_limits

from rollex.bench.forgery.collusion import CheckerDesign, CollusionResult, measure_collusion
from rollex.bench.forgery.forgers import SEGMENT_KINDS, SUBTLE_KINDS, ForgerKind
from rollex.bench.forgery.simulation import Defense, Outcome, Scenario, run_scenario
from rollex.bench.forgery.strategies import (
    STRATEGIES,
    StrategyResult,
    run_strategy,
    summarize_strategy,
)
from rollex.environments.arithmetic import ArithmeticEnvironment
from rollex.learner.builtin.checkpoints import encode_checkpoint
from rollex.learner.builtin.warm_start import run_warm_start
from rollex.protocol.run import SamplingParameters
from rollex.protocol.settings import RunSettings, VerificationSettings

AUDIT_CAP = 0.08
FORGERS_PER_KIND = 20
FORGER_KINDS = tuple(
    kind for kind in ForgerKind if kind not in (ForgerKind.POISONER, *SEGMENT_KINDS)
)

_DEFAULTS = VerificationSettings()
_FLOOR_RATE = _DEFAULTS.min_audit_rate
FULL_DEFENSE = Defense(
    _FLOOR_RATE,
    AUDIT_CAP,
    has_screen=True,
    has_group_comparison=True,
    has_hard_cap=True,
    probation_count=_DEFAULTS.probation_count,
)
_DEFENSES = {
    "rollex": FULL_DEFENSE,
    "unscreened": replace(FULL_DEFENSE, has_screen=False),
    "uniform": Defense(AUDIT_CAP, AUDIT_CAP),
}
_HONEST_COUNT = 64
_POISONER_COUNT = 16
_COLLUDING_SHARES = (0.1, 0.33, 0.5, 0.9)
# Steps of the collusion experiment are cheap, and its shares need many samples.
_COLLUSION_STEP_FACTOR = 4


class Setup(Struct):
    """What all arms share. `checkpoints` has each seed's warm start."""

    checkpoints: Mapping[int, bytes]
    settings: RunSettings


class KindResult(Struct):
    """Totals over all seeds for one kind of forger against one defense."""

    forger_count: int
    banned_count: int
    forged_trained_count: int
    forged_per_forger: float
    standard_error: float


class DefenseResult(Struct):
    kinds: dict[str, KindResult]
    max_reexecuted_share: float
    honest_flagged_share: float
    expired_share: float
    mean_lag: float


class ForgersReport(Struct):
    """A reduction is against uniform audits. It counts zero forged samples as one.

    `forged_sample_reduction` is over all kinds but `SUBTLE_KINDS`. `reductions` has every kind's.
    """

    forged_sample_reduction: float
    reductions: dict[str, float]
    honest_ban_count: int
    defenses: dict[str, DefenseResult]


class StrategiesReport(Struct):
    max_forged_per_honest_sample: float
    max_forged_per_honest_token: float
    strategies: list[StrategyResult]


class PoisoningArm(Struct):
    """Each list has one entry per seed."""

    final_accuracy: float
    accuracies: list[dict[int, float]]
    poisoned_shares: list[float]
    reexecuted_shares: list[float]
    ban_counts: list[int]
    honest_ban_count: int


class SegmentsResult(Struct):
    """`reward_bias` is the mean reward of all trained samples, less that of the honest ones."""

    forgers: KindResult
    forged_share: float
    reward_bias: float
    final_accuracies: list[float]
    honest_ban_count: int


def compute_warm_start(seed: int) -> bytes:
    with threadpool_limits(1):
        optimizer = run_warm_start(ArithmeticEnvironment(), SamplingParameters(), seed)
    return encode_checkpoint(optimizer)


def compare_defenses(pool: Executor, setup: Setup, step_count: int) -> ForgersReport:
    """Forgers arrive one of each kind at a time, from 10% to 60% of the run.

    That keeps the samples per worker and step near those of a large fleet, and leaves the last
    forgers time to be caught.
    """
    arrivals = [
        (int(step_count * (0.1 + 0.5 * index / FORGERS_PER_KIND)), kind)
        for index, kind in itertools.product(range(FORGERS_PER_KIND), FORGER_KINDS)
    ]
    arms = {
        name: Scenario(0, b"", step_count, defense, _HONEST_COUNT, arrivals)
        for name, defense in _DEFENSES.items()
    }
    outcomes = _run_arms(pool, setup, arms)
    defenses = {name: _summarize_defense(runs) for name, runs in outcomes.items()}
    return ForgersReport(
        _compute_reduction(defenses, [kind for kind in FORGER_KINDS if kind not in SUBTLE_KINDS]),
        {kind.value: _compute_reduction(defenses, [kind]) for kind in FORGER_KINDS},
        sum(run.honest_ban_count for runs in outcomes.values() for run in runs),
        defenses,
    )


def compare_strategies(pool: Executor, seeds: Sequence[int], step_count: int) -> StrategiesReport:
    """A strategy with little honest work gets more identities, for a similar standard error."""
    futures = {
        strategy: [
            pool.submit(
                run_strategy, strategy, step_count * (4 + 80 // strategy.honest_count), seed
            )
            for seed in seeds
        ]
        for strategy in STRATEGIES
    }
    results = [
        summarize_strategy(strategy, [identity for run in runs for identity in run.result()])
        for strategy, runs in futures.items()
    ]
    return StrategiesReport(
        max(result.forged_per_honest_sample for result in results),
        max(result.forged_per_honest_token for result in results),
        results,
    )


def measure_poisoning(pool: Executor, setup: Setup, step_count: int) -> dict[str, PoisoningArm]:
    """A fifth of the workers poison. They start trusted, and return as newcomers when banned."""
    # Probation has a budget of its own, outside the cap.
    defense = replace(FULL_DEFENSE, has_hard_cap=False)
    arrivals = [(0, ForgerKind.POISONER)] * _POISONER_COUNT
    poisoned = Scenario(0, b"", step_count, defense, _HONEST_COUNT, arrivals, has_sybils=True)
    arms = {
        "all_honest": replace(poisoned, honest_count=_HONEST_COUNT + _POISONER_COUNT, arrivals=[]),
        "verification_on": poisoned,
        "verification_off": replace(poisoned, defense=Defense(0, 0)),
    }
    return {
        name: PoisoningArm(
            statistics.fmean(run.accuracies[step_count] for run in runs),
            [run.accuracies for run in runs],
            [sum(map(sum, run.forged_counts.values())) / run.trained_count for run in runs],
            [run.reexecuted_share for run in runs],
            [sum(run.ban_counts.values()) for run in runs],
            sum(run.honest_ban_count for run in runs),
        )
        for name, runs in _run_arms(pool, setup, arms).items()
    }


def measure_segment_forgers(
    pool: Executor, setup: Setup, step_count: int
) -> dict[str, SegmentsResult]:
    """In each arm, a fifth of the workers are trusted forgers of one kind."""
    honest = Scenario(0, b"", step_count, FULL_DEFENSE, _HONEST_COUNT, [])
    arms = {
        kind.value: replace(honest, arrivals=[(0, kind)] * _POISONER_COUNT)
        for kind in SEGMENT_KINDS
    }
    results = {}
    for name, runs in _run_arms(pool, setup, arms).items():
        forgers = _summarize_kind(runs, ForgerKind(name))
        biases = [
            statistics.fmean(itertools.chain(*run.rewards.values()))
            - statistics.fmean(run.rewards[None])
            for run in runs
        ]
        results[name] = SegmentsResult(
            forgers,
            forgers.forged_trained_count / sum(run.trained_count for run in runs),
            statistics.fmean(biases),
            [run.accuracies[step_count] for run in runs],
            sum(run.honest_ban_count for run in runs),
        )
    return results


def compare_checker_designs(pool: Executor, step_count: int, seed: int) -> list[CollusionResult]:
    futures = [
        pool.submit(measure_collusion, share, design, _COLLUSION_STEP_FACTOR * step_count, seed)
        for share, design in itertools.product(_COLLUDING_SHARES, CheckerDesign)
    ]
    return [future.result() for future in futures]


def _run_arms(
    pool: Executor, setup: Setup, arms: Mapping[str, Scenario]
) -> dict[str, list[Outcome]]:
    """Run each arm once per seed. The arms of one seed share its warm start."""
    futures = {
        name: [
            pool.submit(
                run_scenario,
                replace(scenario, seed=seed, checkpoint=checkpoint, settings=setup.settings),
            )
            for seed, checkpoint in setup.checkpoints.items()
        ]
        for name, scenario in arms.items()
    }
    return {name: [future.result() for future in runs] for name, runs in futures.items()}


def _compute_reduction(defenses: Mapping[str, DefenseResult], kinds: Sequence[ForgerKind]) -> float:
    uniform_count, rollex_count = (
        sum(defenses[name].kinds[kind].forged_trained_count for kind in kinds)
        for name in ("uniform", "rollex")
    )
    return uniform_count / max(1, rollex_count)


def _summarize_kind(runs: Sequence[Outcome], kind: ForgerKind) -> KindResult:
    counts = [count for run in runs for count in run.forged_counts[kind]]
    return KindResult(
        len(counts),
        sum(run.ban_counts[kind] for run in runs),
        sum(counts),
        statistics.fmean(counts),
        statistics.stdev(counts) / len(counts) ** 0.5,
    )


def _summarize_defense(runs: Sequence[Outcome]) -> DefenseResult:
    return DefenseResult(
        {kind.value: _summarize_kind(runs, kind) for kind in FORGER_KINDS},
        max(run.reexecuted_share for run in runs),
        statistics.fmean(run.honest_flagged_share for run in runs),
        statistics.fmean(run.expired_share for run in runs),
        statistics.fmean(run.mean_lag for run in runs),
    )
