"""What a workload's samples are and cost. The fleet and the verifiers share this definition."""

import math
from random import Random

import msgspec

from rollex.bench.workload.events import LengthChange, PoisonTasks, ScoreCostChange
from rollex.bench.workload.loading import WorkloadError
from rollex.bench.workload.schema import Workload
from rollex.policies.interface import GenerationRequest
from rollex.policies.synthetic import SamplePlan, SyntheticPolicy, SyntheticReplay
from rollex.protocol.limits import MAX_TOKENS_PER_SAMPLE
from rollex.protocol.payloads import Generation
from rollex.protocol.run import PluginSpec, SamplingParameters
from rollex.protocol.settings import RunSettings

SAMPLING = SamplingParameters(max_tokens=MAX_TOKENS_PER_SAMPLE)


class SampleModel:
    """All times are seconds from the start of the run."""

    def __init__(self, workload: Workload) -> None:
        self.policy = SyntheticPolicy(**_build_policy_spec(workload).options)
        self._workload = workload
        self._length_changes = workload.get_events(LengthChange)
        self._score_changes = workload.get_events(ScoreCostChange)
        self._poisonings = workload.get_events(PoisonTasks)
        change_times = [
            time_s for event in self._length_changes for time_s in (event.at_s, event.end_s)
        ]
        self._length_factors = sorted({1.0, *map(self._get_length_factor, change_times)})

    def plan_sample(self, prompt: str, seed: int, version: int, time_s: float) -> SamplePlan:
        """Return the length and outcome of an honest generation that starts at `time_s`."""
        request = GenerationRequest(prompt, seed, SAMPLING)
        return self.policy.plan_sample(request, version, self._get_length_factor(time_s))

    def start_replays(
        self, prompt: str, seed: int, reported: Generation, sampling: SamplingParameters = SAMPLING
    ) -> list[SyntheticReplay]:
        """Return a replay per length factor: a verifier does not know when generation started."""
        request = GenerationRequest(prompt, seed, sampling)
        return [SyntheticReplay(self.policy, request, reported, f) for f in self._length_factors]

    def draw_score_seconds(self, task_id: int, issued_at_s: float) -> float:
        distribution = self._workload.samples.score_ms
        for event in self._score_changes:
            if event.is_active(issued_at_s):
                distribution = event.score_ms
        return distribution.draw_value(Random(f"{self._workload.seed} score {task_id}")) / 1000

    def is_poisoned(self, task_id: int, first_issued_at_s: float) -> bool:
        return any(
            event.is_active(first_issued_at_s)
            and Random(f"{self._workload.seed} poison {task_id}").random() < event.share
            for event in self._poisonings
        )

    def _get_length_factor(self, time_s: float) -> float:
        return math.prod(event.factor for event in self._length_changes if event.is_active(time_s))


def build_run_settings(workload: Workload) -> RunSettings:
    """Return the system's settings: what an operator would know, and the `run.` overrides."""
    learner = workload.learner
    table = {
        "policy": msgspec.to_builtins(_build_policy_spec(workload)),
        "environment": {
            "name": "synthetic",
            "options": {"problem_count": workload.samples.problem_count},
        },
        "sampling": msgspec.to_builtins(SAMPLING),
        "group_size": learner.group_size,
        "max_lag": learner.max_lag,
        "max_context_lag": learner.max_context_lag or learner.max_lag,
        "min_batch_samples": learner.min_batch_samples,
        "max_batch_samples": learner.max_batch_samples,
        **workload.run,
    }
    try:
        settings = msgspec.convert(table, RunSettings)
    except msgspec.ValidationError as error:
        raise WorkloadError(f"invalid setting: {error}".replace("`$", "`run")) from error
    disk_limit_mb = settings.retention.disk_limit_mb or workload.environment.ledger_node_disk_mb
    retention = msgspec.structs.replace(settings.retention, disk_limit_mb=disk_limit_mb)
    return msgspec.structs.replace(settings, retention=retention)


def _build_policy_spec(workload: Workload) -> PluginSpec:
    tokens = workload.samples.tokens
    options = {
        "median_tokens": tokens.median,
        "sigma": tokens.sigma,
        "problem_length_share": workload.samples.problem_length_share,
        "min_tokens": max(1, round(tokens.min or 1)),
        "max_tokens": max(1, round(tokens.max or MAX_TOKENS_PER_SAMPLE)),
    }
    return PluginSpec("synthetic", options)
