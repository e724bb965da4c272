"""The duration of each phase of a version, a sample and a join, and why the slowest were slow."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from enum import StrEnum
from functools import cached_property
from typing import TypeVar

from msgspec import Struct

from rollex.bench.history.records import (
    Fault,
    Method,
    Observe,
    Propagation,
    Report,
    Result,
    Seal,
)
from rollex.bench.metrics.observations import Observations, summarize_distribution
from rollex.bench.metrics.time_shares import MBIT_PER_BYTE
from rollex.bench.metrics.timing import list_joins, list_version_waits
from rollex.bench.metrics.truth import MachineTruth, Progress, SampleTruth
from rollex.bench.workload.machines import Interval, Machine, Router, merge_intervals

T = TypeVar("T")

# Faults, or the transfer time of a link, are the cause if they cover this share of the duration.
_MIN_CAUSE_SHARE = 0.5


class Cause(StrEnum):
    FAULT = "fault"
    SLOW_LINK = "slow_link"
    # The machine can reach only the operator and peers with an open port.
    ROUTER = "router"
    SLOW_MACHINE = "slow_machine"
    # A long sample, or an audit.
    MORE_WORK = "more_work"
    # For the other members of the sample's group.
    WAITING_FOR_GROUP = "waiting_for_group"
    # For a server, or for senders that served other machines first.
    WAITING = "waiting"


class PhaseSummary(Struct):
    """`tail_causes` has shares of the durations from the 90th percentile on."""

    count: int
    seconds: dict[str, float | None]
    tail_causes: dict[str, float]


def summarize_phases(run: Observations) -> dict[str, PhaseSummary]:
    """Phases with nothing to measure are left out."""
    phases = _Phases(run)
    summaries = phases.summarize_versions() | phases.summarize_samples() | phases.summarize_joins()
    return {name: summary for name, summary in summaries.items() if summary.count}


class _Phases:
    def __init__(self, run: Observations) -> None:
        self._run = run
        self._faults = merge_intervals(list(map(run.get_interval, run.history.get_records(Fault))))
        self._samples = [s for s in run.honest_samples if s.progress is Progress.FINISHED]

    def summarize_versions(self) -> dict[str, PhaseSummary]:
        """All but the first start when the publication is confirmed."""
        run = self._run
        announcements = defaultdict(list)
        for record in run.history.get_records(Observe):
            if not record.is_installed:
                announcements[record.machine].append((run.get_interval(record)[1], record.version))
        installations = {truth.machine_index: truth.installations for truth in run.truth.machines}
        first_uses = {truth.machine_index: truth.first_uses for truth in run.truth.machines}
        publications = map(run.get_interval, run.history.get_records(Propagation))
        return {
            "publication": self._summarize_calls(publications),
            "announcement": self._summarize_spans(list_version_waits(run, announcements)),
            "weights_at_machine": self._summarize_spans(
                list_version_waits(run, installations), self._explain_delivery
            ),
            "first_use": self._summarize_spans(
                list_version_waits(run, first_uses), self._explain_delivery
            ),
        }

    def summarize_samples(self) -> dict[str, PhaseSummary]:
        run = self._run
        seals = [
            seal
            for seal in run.history.get_records(Seal)
            if seal.result is Result.OK and not seal.is_recovered
        ]
        seal_times_s = {key: run.get_interval(s).start_s for s in seals for key in s.sample_ids}

        def summarize(
            get_times_s: Callable[[SampleTruth], tuple[float | None, float | None]],
            explain: Callable[[SampleTruth, Interval], Cause] = lambda *_: Cause.WAITING,
        ) -> PhaseSummary:
            spans = (
                (sample, Interval(times_s[0], max(times_s[0], times_s[1])))
                for sample in self._samples
                if (times_s := get_times_s(sample))[0] is not None and times_s[1] is not None
            )
            return self._summarize_spans(spans, explain)

        def get_publish_time_s(sample: SampleTruth) -> float | None:
            return run.publish_times_s.get(run.trained_steps.get(sample.sample_id, -2) + 1)

        return {
            "generation": summarize(
                lambda s: (s.started_at_s, s.ended_at_s), self._explain_generation
            ),
            "commit_and_upload": summarize(
                lambda s: (s.ended_at_s, s.revealed_at_s),
                lambda s, span: _explain_link(s.link_delay_s, span),
            ),
            "reveal_to_ack": summarize(lambda s: (s.revealed_at_s, s.acknowledged_at_s)),
            "verification": summarize(
                lambda s: (s.acknowledged_at_s, self._verdict_times_s.get(s.sample_id)),
                lambda s, _: Cause.MORE_WORK if s.sample_id in self._audited_ids else Cause.WAITING,
            ),
            "verdict_to_seal": summarize(
                lambda s: (self._verdict_times_s.get(s.sample_id), seal_times_s.get(s.sample_id)),
                self._explain_claim,
            ),
            "seal_call": self._summarize_calls(map(run.get_interval, seals)),
            "seal_to_version": summarize(
                lambda s: (seal_times_s.get(s.sample_id), get_publish_time_s(s))
            ),
        }

    def summarize_joins(self) -> dict[str, PhaseSummary]:
        return {
            f"join_{key}": self._summarize_spans(spans, self._explain_join)
            for key, spans in sorted(list_joins(self._run).items())
        }

    def _summarize_calls(self, calls: Iterable[Interval]) -> PhaseSummary:
        window = self._run.window
        return self._summarize_spans((None, c) for c in calls if window.contains_time(c.end_s))

    def _summarize_spans(
        self,
        spans: Iterable[tuple[T, Interval]],
        explain: Callable[[T, Interval], Cause] = lambda *_: Cause.WAITING,
    ) -> PhaseSummary:
        spans = list(spans)
        seconds = summarize_distribution([end_s - start_s for _, (start_s, end_s) in spans])
        causes = Counter(
            Cause.FAULT if self._is_during_faults(span) else explain(subject, span)
            for subject, span in spans
            if span.end_s - span.start_s >= (seconds["p90"] or 0.0)
        )
        shares = {str(cause): count / causes.total() for cause, count in causes.most_common()}
        return PhaseSummary(len(spans), seconds, shares)

    def _is_during_faults(self, span: Interval) -> bool:
        fault_s = sum(fault.compute_overlap(*span) for fault in self._faults)
        return fault_s > _MIN_CAUSE_SHARE * (span.end_s - span.start_s)

    def _explain_delivery(self, machine: Machine, span: Interval) -> Cause:
        return _explain_download(machine, self._delta_bytes, span)

    def _explain_join(self, truth: MachineTruth, span: Interval) -> Cause:
        byte_count = truth.peer_bytes + truth.operator_bytes
        byte_count -= self._delta_bytes * max(0, len(truth.installations) - 1)
        return _explain_download(self._run.machines[truth.machine_index], byte_count, span)

    def _explain_generation(self, sample: SampleTruth, span: Interval) -> Cause:
        """Return the largest of the three factors by which it took longer than a median sample."""
        median_count, median_rate = self._median_sample
        rate = self._run.machines[sample.machine_index].hardware.slot_tokens_per_s
        factors = {
            Cause.MORE_WORK: sample.token_count / median_count,
            Cause.SLOW_MACHINE: median_rate / rate,
            Cause.WAITING: (span.end_s - span.start_s) * rate / sample.token_count,
        }
        return max(factors, key=factors.__getitem__)

    def _explain_claim(self, sample: SampleTruth, span: Interval) -> Cause:
        ready_at_s = self._group_times_s[sample.task_id // self._run.workload.learner.group_size]
        return Cause.WAITING_FOR_GROUP if 2 * ready_at_s > sum(span) else Cause.WAITING

    @cached_property
    def _delta_bytes(self) -> float:
        """The median machine's bytes for each version after its first."""
        sizes = [
            (truth.peer_bytes + truth.operator_bytes) / version_count
            for truth in self._run.truth.machines
            if truth.installations
            and (version_count := truth.installations[-1][1] - truth.installations[0][1])
        ]
        return statistics.median(sizes or [0.0])

    @cached_property
    def _median_sample(self) -> tuple[float, float]:
        """The median token count, and the median rate of a sample's slot."""
        rates = [machine.hardware.slot_tokens_per_s for machine in self._run.machines]
        return (
            statistics.median(sample.token_count for sample in self._samples),
            statistics.median(rates[sample.machine_index] for sample in self._samples),
        )

    @cached_property
    def _verdict_times_s(self) -> dict[int, float]:
        """When each sample's last verdict was confirmed."""
        return {
            verdict.sample_id: report.returned_at - self._run.start_time
            for report in self._run.history.get_records(Report)
            if report.result is Result.OK
            for verdict in report.verdicts
        }

    @cached_property
    def _audited_ids(self) -> set[int]:
        return {
            verdict.sample_id
            for report in self._run.history.get_records(Report)
            for verdict in report.verdicts
            if verdict.method is Method.REEXECUTED
        }

    @cached_property
    def _group_times_s(self) -> dict[int, float]:
        """When each group's last member had its verdict."""
        times_s: dict[int, float] = defaultdict(lambda: -math.inf)
        for sample in self._run.truth.samples:
            group_id = sample.task_id // self._run.workload.learner.group_size
            time_s = self._verdict_times_s.get(sample.sample_id, -math.inf)
            times_s[group_id] = max(times_s[group_id], time_s)
        return times_s


def _explain_download(machine: Machine, byte_count: float, span: Interval) -> Cause:
    cause = _explain_link(MBIT_PER_BYTE * byte_count / machine.hardware.download_mbit_s, span)
    is_isolated = machine.hardware.router is Router.OUTBOUND_ONLY
    return Cause.ROUTER if cause is Cause.WAITING and is_isolated else cause


def _explain_link(link_s: float, span: Interval) -> Cause:
    is_slow = link_s >= _MIN_CAUSE_SHARE * (span.end_s - span.start_s)
    return Cause.SLOW_LINK if is_slow else Cause.WAITING
