"""Joins the history with the ground truth. Every metric is a function of the result."""

import bisect
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np

from rollex.bench.history.derivations import find_lineage, find_quorum_outages
from rollex.bench.history.files import History
from rollex.bench.history.records import Publish, Read, Record, Result, Train
from rollex.bench.metrics.truth import FleetTruth, SampleTruth
from rollex.bench.workload.machines import Interval, Machine
from rollex.bench.workload.schema import Workload


@dataclass
class Observations:
    """`start_time` is the history's clock at time 0; all other times are relative to it."""

    workload: Workload
    machines: list[Machine]
    truth: FleetTruth
    history: History
    start_time: float
    # When each task was first seen recorded as closed.
    task_close_times_s: dict[int, float] = field(default_factory=dict)

    @cached_property
    def window(self) -> Interval:
        return Interval(self.workload.measure_from_s, self.workload.measure_until_s)

    @cached_property
    def window_samples(self) -> list[SampleTruth]:
        """The samples whose generation started in the measuring window."""
        return [
            sample
            for sample in self.truth.samples
            if sample.started_at_s is not None and self.window.contains_time(sample.started_at_s)
        ]

    @cached_property
    def honest_samples(self) -> list[SampleTruth]:
        """The members of `window_samples` that come from honest machines."""
        is_honest = [machine.is_honest for machine in self.machines]
        return [s for s in self.window_samples if is_honest[s.machine_index] and not s.is_forged]

    @cached_property
    def trained_samples(self) -> list[SampleTruth]:
        """The members of `window_samples` that were trained on."""
        return [sample for sample in self.window_samples if self.is_trained(sample)]

    @cached_property
    def yield_machine_indices(self) -> set[int]:
        """The machines that count for yields and bans: no adversary in the account, no clone."""
        accounts = {machine.account for machine in self.machines if machine.adversary}
        cloned = {machine.original_index for machine in self.machines}
        return {
            machine.index
            for machine in self.machines
            if machine.account not in accounts and machine.identity_index not in cloned
        }

    @cached_property
    def lineage(self) -> list[Train]:
        return find_lineage(self.history)

    @cached_property
    def trained_steps(self) -> dict[int, int]:
        """The step that trained each trained sample, by sample ID."""
        return {sample_id: step.step for step in self.lineage for sample_id in step.sample_ids}

    @cached_property
    def context_token_counts(self) -> Counter[int]:
        """The first tokens of each trained sample that served only as context."""
        return Counter(
            {key: n for step in self.lineage for key, n in step.context_token_counts.items()}
        )

    @cached_property
    def final_states(self) -> dict[int, str]:
        return {read.sample_id: read.state for read in self.history.get_records(Read)}

    @cached_property
    def publish_times_s(self) -> dict[int, float]:
        """When each version was first confirmed as published, in order of version."""
        times: dict[int, float] = {}
        for call in self.history.get_records(Publish):
            if call.result is Result.OK:
                times.setdefault(call.version, call.returned_at - self.start_time)
        return dict(sorted(times.items()))

    @cached_property
    def quorum_outages(self) -> list[Interval]:
        return [
            Interval(start - self.start_time, end - self.start_time)
            for start, end in find_quorum_outages(self.history)
        ]

    @cached_property
    def _publish_columns(self) -> tuple[list[int], list[float]]:
        return list(self.publish_times_s), list(self.publish_times_s.values())

    def get_interval(self, record: Record) -> Interval:
        return Interval(record.invoked_at - self.start_time, record.returned_at - self.start_time)

    def get_latest_version(self, time_s: float) -> int:
        versions, times_s = self._publish_columns
        count = bisect.bisect_right(times_s, time_s)
        return versions[count - 1] if count else 0

    def is_trained(self, sample: SampleTruth) -> bool:
        return sample.sample_id in self.trained_steps

    def is_check(self, sample: SampleTruth) -> bool:
        """Whether the lease repeated another worker's sample, which its worker cannot tell."""
        return self.final_states.get(sample.sample_id) == "duplicate"

    def has_departed(self, sample: SampleTruth) -> bool:
        return self.machines[sample.machine_index].departs_at_s < self.workload.duration_s

    def is_abandoned(self, sample: SampleTruth) -> bool:
        """Whether the machine left permanently before the sample was acknowledged or refused."""
        is_unanswered = sample.acknowledged_at_s is None and not sample.refusal
        return self.has_departed(sample) and is_unanswered and not self.is_trained(sample)


def divide(numerator: float, denominator: float) -> float | None:
    """Return the quotient, or None if there was nothing to measure."""
    return numerator / denominator if denominator else None


def compute_percentile(values: Sequence[float], percent: float) -> float | None:
    """Return the nearest-rank percentile, or None if there are no values."""
    return float(np.percentile(values, percent, method="inverted_cdf")) if values else None


def summarize_distribution(values: Sequence[float]) -> dict[str, float | None]:
    percents = {"p50": 50, "p90": 90, "p99": 99, "max": 100}
    return {name: compute_percentile(values, percent) for name, percent in percents.items()}
