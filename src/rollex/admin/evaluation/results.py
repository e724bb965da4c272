"""The figures of an evaluation, and the export of its samples. Neither needs the cluster."""

import math
import statistics
from collections import Counter, defaultdict
from itertools import islice
from pathlib import Path

from msgspec import Struct

from rollex.admin.evaluation.directory import EvaluationDirectory, EvaluationSample, Inputs, Plan
from rollex.admin.export import open_export
from rollex.environments.math_problems.environment import CORRECTNESS
from rollex.protocol.errors import RollexError
from rollex.protocol.limits import SCORE_TOLERANCE
from rollex.protocol.payloads import FinishReason

# Usual values of k, apart from the powers of two.
_DECIMAL_K_VALUES = (5, 10, 100, 1000)
_EXPORT_BATCH_SIZE = 1024


class Scores(Struct):
    """A failed sample counts as incorrect. The means and `truncated_share` leave it out."""

    avg_at_k: float
    # Of `avg_at_k`, if the problems were a random sample. None for a set of one problem.
    standard_error: float | None
    pass_at_k: dict[int, float]
    truncated_share: float | None
    mean_reward: float | None
    mean_token_count: float | None
    mean_components: dict[str, float]
    score_status_counts: dict[str, int]


class Results(Struct):
    directory: str
    inputs: Inputs
    weights_hash: str
    is_held_out: bool
    problem_count: int
    samples_per_problem: int
    pass_reward: float
    scored_count: int
    failed_count: int
    pending_count: int
    # The share of all samples that are scored.
    coverage: float
    first_error: str | None
    # None while samples are pending: short ones finish first, so a part would be biased.
    scores: Scores | None


class _ExportedSample(EvaluationSample, kw_only=True):
    is_correct: bool = False


def estimate_pass_at_k(sample_count: int, correct_count: int, k: int) -> float:
    """Return the probability that `k` samples, drawn without replacement, have a correct one."""
    return 1 - math.comb(sample_count - correct_count, k) / math.comb(sample_count, k)


def is_sample_correct(sample: EvaluationSample, pass_reward: float) -> bool:
    value = sample.reward_components.get(CORRECTNESS, sample.reward)
    return value is not None and value >= pass_reward - SCORE_TOLERANCE


def compute_results(directory: EvaluationDirectory) -> Results:
    plan = directory.read_plan()
    tally = _Tally(plan)
    for sample in directory.iterate_samples(plan, EvaluationSample):
        tally.add_sample(sample)
    total_count, scored_count = plan.problem_count * plan.samples_per_problem, len(tally.rewards)
    pending_count = total_count - scored_count - len(tally.errors)
    return Results(
        directory=str(directory.path),
        inputs=plan.inputs,
        weights_hash=plan.weights_hash,
        is_held_out=plan.is_held_out,
        problem_count=plan.problem_count,
        samples_per_problem=plan.samples_per_problem,
        pass_reward=plan.pass_reward,
        scored_count=scored_count,
        failed_count=len(tally.errors),
        pending_count=pending_count,
        coverage=scored_count / total_count,
        first_error=next(iter(tally.errors), None),
        scores=None if pending_count else tally.compute_scores(),
    )


def export_evaluation(directory: EvaluationDirectory, path: Path) -> int:
    """Return the number of rows. `path` appears only once it is complete."""
    plan, row_count = directory.read_plan(), 0
    samples = directory.iterate_samples(plan, _ExportedSample)
    with open_export(path, _ExportedSample) as write_rows:
        while batch := list(islice(samples, _EXPORT_BATCH_SIZE)):
            for sample in batch:
                sample.is_correct = is_sample_correct(sample, plan.pass_reward)
            write_rows(batch)
            row_count += len(batch)
        if pending_count := plan.problem_count * plan.samples_per_problem - row_count:
            raise RollexError(
                f"{pending_count} samples of {directory.path} are pending; `rollex eval run` "
                "with the same arguments completes it"
            )
    return row_count


class _Tally:
    def __init__(self, plan: Plan) -> None:
        self.rewards: list[float] = []
        self.errors: list[str] = []
        self._plan = plan
        self._correct_counts = [0] * plan.problem_count
        self._components: defaultdict[str, list[float]] = defaultdict(list)
        self._status_counts = Counter[str]()
        self._token_count = self._truncated_count = 0

    def add_sample(self, sample: EvaluationSample) -> None:
        if sample.reward is None:
            self.errors.append(f"problem {sample.problem_index}: {sample.error}")
            return
        self.rewards.append(sample.reward)
        is_correct = is_sample_correct(sample, self._plan.pass_reward)
        self._correct_counts[sample.problem_index] += is_correct
        self._status_counts[str(sample.score_status)] += 1
        self._token_count += sample.token_count
        self._truncated_count += sample.finish_reason == FinishReason.LENGTH
        for name, value in sample.reward_components.items():
            self._components[name].append(value)

    def compute_scores(self) -> Scores:
        sample_count, problem_count = self._plan.samples_per_problem, self._plan.problem_count
        shares = [count / sample_count for count in self._correct_counts]
        powers = (2**exponent for exponent in range(sample_count.bit_length()))
        k_values = {sample_count, *powers, *(k for k in _DECIMAL_K_VALUES if k < sample_count)}
        histogram, scored_count = Counter(self._correct_counts), len(self.rewards)

        def compute_mean(total: float) -> float | None:
            return total / scored_count if scored_count else None

        return Scores(
            avg_at_k=sum(self._correct_counts) / (problem_count * sample_count),
            standard_error=statistics.stdev(shares) / math.sqrt(problem_count)
            if problem_count > 1
            else None,
            pass_at_k={
                k: statistics.fmean(
                    [estimate_pass_at_k(sample_count, count, k) for count in histogram],
                    list(histogram.values()),
                )
                for k in sorted(k_values)
            },
            truncated_share=compute_mean(self._truncated_count),
            mean_reward=compute_mean(math.fsum(self.rewards)),
            mean_token_count=compute_mean(self._token_count),
            mean_components={name: statistics.fmean(v) for name, v in self._components.items()},
            score_status_counts=dict(self._status_counts),
        )
