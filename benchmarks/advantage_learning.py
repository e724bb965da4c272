"""Generated tokens to a held-out accuracy, for each group size, baseline and learning rate.

    python benchmarks/advantage_learning.py stack 8,group,5e-4 2,problem_set,5e-4

It runs the ledger's state machine and the built-in learner in one process, with 256 samples a step
and a lag of 1 or 2. The runs of one seed share their warm start, and all have the same token
budget. Ratios are against the first configuration. docs/reference/builtin-model.md has the results.
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from statistics import fmean
from typing import NamedTuple

from threadpoolctl import threadpool_limits

from rollex.bench.forgery.ledger import InProcessLedger
from rollex.environments.arithmetic import ArithmeticEnvironment
from rollex.environments.generated import GeneratedEnvironment
from rollex.environments.stack import StackEnvironment
from rollex.learner.batches import TrainingSample, create_batch
from rollex.learner.builtin.checkpoints import decode_checkpoint, encode_checkpoint
from rollex.learner.builtin.evaluation import Evaluator
from rollex.learner.builtin.trainer import Trainer
from rollex.learner.builtin.warm_start import run_warm_start
from rollex.policies.interface import GenerationRequest
from rollex.policies.transformer import TransformerPolicy
from rollex.protocol.commands import Outcome, Verdict
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import Generation
from rollex.protocol.rewards import BaselineKind
from rollex.protocol.run import SamplingParameters
from rollex.protocol.samples import Lease
from rollex.protocol.settings import RunSettings, VerificationSettings

SAMPLING = SamplingParameters()
ROUND_MS = 500
EVALUATION_INTERVAL = 10
# The final accuracy is the mean of this many evaluations.
FINAL_EVALUATION_COUNT = 3


class Task(NamedTuple):
    environment: GeneratedEnvironment
    target_accuracy: float
    token_budget: int


TASKS = {
    "arithmetic": Task(ArithmeticEnvironment(), 0.8, 1_200_000),
    "stack": Task(StackEnvironment(), 0.6, 330_000),
}
# (generated tokens, held-out accuracy)
Curve = list[tuple[int, float]]


class Fleet:
    """One honest worker, a verifier and the learner's seal."""

    def __init__(self, environment: GeneratedEnvironment, settings: RunSettings, seed: int) -> None:
        self._environment, self._problems = environment, environment.load_problems()
        self._sample_count = settings.min_batch_samples
        self.ledger = InProcessLedger(settings, len(self._problems), seed)
        self._worker_id = self.ledger.enroll_worker(self._sample_count)

    def generate_batch(self, weights: Weights) -> list[TrainingSample]:
        ledger = self.ledger
        generations: dict[int, Generation] = {}
        while missing_count := self._sample_count - len(generations):
            if leases := ledger.request_leases(self._worker_id, missing_count):
                generations |= self._deliver_samples(weights, leases)
            ledger.advance_time(ROUND_MS)
        records = ledger.claim_samples(self._sample_count)
        contents = ledger.seal_batch(records)
        assert len(contents.sample_ids) == self._sample_count
        samples = [
            TrainingSample(r, self._problems[r.problem_index], generations[r.sample_id], b"")
            for r in records
        ]
        return create_batch(0, 0, samples, contents.statistics, contents.baselines).samples

    def _deliver_samples(self, weights: Weights, leases: list[Lease]) -> dict[int, Generation]:
        ledger, policy = self.ledger, TransformerPolicy()
        requests = [
            GenerationRequest(self._problems[lease.problem_index].prompt, lease.seed, SAMPLING)
            for lease in leases
        ]
        generations, verdicts = {}, []
        for lease, generation in zip(
            leases, policy.generate_tokens(weights, requests), strict=True
        ):
            sample_id, problem = lease.sample_id, self._problems[lease.problem_index]
            generations[sample_id] = generation
            payload = str(sample_id).encode()
            ledger.submit_sample(self._worker_id, lease, payload, len(generation.token_ids))
            score = self._environment.score_completion(problem, policy.decode_tokens(generation))
            verdicts.append(Verdict(sample_id, False, Outcome.PASS, score.value, score.status))
        ledger.take_rescores()
        ledger.report_verdicts(verdicts)
        return generations


def compute_warm_start(task_name: str, seed: int) -> bytes:
    with threadpool_limits(1):
        return encode_checkpoint(run_warm_start(TASKS[task_name].environment, SAMPLING, seed))


def measure_curve(task_name: str, configuration: str, seed: int, checkpoint: bytes) -> Curve:
    environment, _, token_budget = TASKS[task_name]
    group_size, baseline, learning_rate = configuration.split(",")
    settings = RunSettings(
        group_size=int(group_size),
        baseline=BaselineKind(baseline),
        verification=VerificationSettings(0, 0, audit_hold_s=0, probation_count=0),
    )
    fleet = Fleet(environment, settings, seed)
    trainer = Trainer(decode_checkpoint(checkpoint), float(learning_rate))
    evaluator = Evaluator(environment, environment.load_held_out_problems(), SAMPLING)
    versions, token_count, curve = [trainer.weights] * 3, 0, []
    with threadpool_limits(1):
        for step in itertools.count():
            if step % EVALUATION_INTERVAL == 0 or token_count >= token_budget:
                curve.append((token_count, evaluator.measure_accuracy(trainer.weights)))
            if token_count >= token_budget:
                break
            samples = fleet.generate_batch(versions[step % 2])
            token_count += sum(sample.record.token_count for sample in samples)
            trainer.train_step(samples)
            versions = [*versions[1:], trainer.weights]
            fleet.ledger.publish_version()
    return curve


def interpolate_tokens(curve: Curve, accuracy: float) -> float | None:
    """Return the token count at which `curve` first reaches `accuracy`, if it does."""
    for (start, low), (stop, high) in itertools.pairwise(curve):
        if high >= accuracy > low:
            return start + (stop - start) * (accuracy - low) / (high - low)
    return None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("task", choices=TASKS)
    parser.add_argument("configurations", nargs="+", metavar="GROUP_SIZE,BASELINE,LEARNING_RATE")
    parser.add_argument("--seeds", type=int, nargs="+", default=[3, 4, 5])
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    task, seeds = TASKS[options.task], options.seeds
    with ProcessPoolExecutor(options.processes) as pool:
        checkpoints = list(pool.map(compute_warm_start, [options.task] * len(seeds), seeds))
        futures = {
            configuration: [
                pool.submit(measure_curve, options.task, configuration, *start)
                for start in zip(seeds, checkpoints, strict=True)
            ]
            for configuration in options.configurations
        }
        reference_count = None
        for configuration, runs in futures.items():
            curves = [run.result() for run in runs]
            counts = [interpolate_tokens(curve, task.target_accuracy) for curve in curves]
            finals = [fmean(a for _, a in curve[-FINAL_EVALUATION_COUNT:]) for curve in curves]
            # A run that misses the target counts with its budget.
            mean_count = fmean(count or task.token_budget for count in counts)
            reference_count = reference_count or mean_count
            print(
                f"{configuration}: thousand tokens to {task.target_accuracy:.0%}",
                [count and round(count / 1000) for count in counts],
                f"mean {mean_count / 1000:.0f}, ratio {reference_count / mean_count:.2f};",
                f"final accuracy {[round(100 * a, 1) for a in finals]} mean {fmean(finals):.1%}",
                flush=True,
            )


if __name__ == "__main__":
    main()
