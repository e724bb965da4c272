"""Latencies: acknowledgement, recovery, steps, start lag, reissue and weight delivery."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from rollex.bench.history.records import Fault, Starvation
from rollex.bench.metrics.observations import Observations, compute_percentile, divide
from rollex.bench.metrics.truth import MachineTruth, Progress, SampleTruth
from rollex.bench.workload.faults import FaultKind
from rollex.bench.workload.machines import Interval, Machine, merge_intervals
from rollex.bench.workload.schema import ClaimMode

# A fault is recovered from once this share of reveals is acknowledged within this time, in each
# of this many consecutive seconds.
RECOVERED_SHARE = 0.9
RECOVERED_LATENCY_S = 1.0
RECOVERED_SECOND_COUNT = 5
_RECOVERY_RESOLUTION_S = 0.1

_STOPPING_KINDS = (FaultKind.KILL, FaultKind.PAUSE, FaultKind.POWER_LOSS)


def list_ack_latencies_ms(run: Observations) -> list[float]:
    """Return the time from each honest sample's first reveal to its acknowledgement.

    A reveal that is never answered counts until the end of the run.
    """
    recovery_limit_s = run.workload.criteria.max_recovery_s or 0.0
    exemptions = _list_service_outages(run)
    for fault in run.history.get_records(Fault):
        end_s = _get_recovery_start_s(run, fault) + recovery_limit_s
        exemptions.append(Interval(run.get_interval(fault).start_s, end_s))
    exemptions = merge_intervals(exemptions)
    return [
        1000 * ((sample.acknowledged_at_s or run.workload.duration_s) - sample.revealed_at_s)
        for sample in run.honest_samples
        if sample.revealed_at_s is not None
        and _expects_acknowledgement(run, sample)
        and not any(interval.contains_time(sample.revealed_at_s) for interval in exemptions)
    ]


def list_ready_to_ack_latencies_ms(run: Observations) -> list[float]:
    """Return the time from the end of each honest sample's scoring to its acknowledgement.

    It excludes the machine's link time and outages, and time with no quorum or no gateway.
    """
    service_outages = _list_service_outages(run)
    outages = [
        merge_intervals(service_outages + machine.list_outages()) for machine in run.machines
    ]
    latencies_ms = []
    for sample in run.honest_samples:
        if sample.progress is Progress.FINISHED and _expects_acknowledgement(run, sample):
            # `link_delay_s` includes the acknowledgement's way back, which follows its timestamp.
            machine = run.machines[sample.machine_index]
            return_s = 0.0 if machine.is_protocol_only else machine.hardware.rtt_s / 2
            end_s = (sample.acknowledged_at_s or run.workload.duration_s) + return_s
            wait = Interval(sample.ended_at_s or 0.0, end_s)
            wait_s = _compute_uptime_s(wait, outages[sample.machine_index]) - sample.link_delay_s
            latencies_ms.append(1000 * max(0.0, wait_s))
    return latencies_ms


def find_fault_spans(run: Observations) -> dict[str, Interval]:
    return {_name_fault(run, f): run.get_interval(f) for f in run.history.get_records(Fault)}


def compute_ack_gaps_s(run: Observations) -> dict[str, float]:
    """Return the longest gap between acknowledgements that overlaps the window, and each fault."""
    times_s = [s.acknowledged_at_s for s in run.truth.samples if s.acknowledged_at_s is not None]
    edges_s = np.sort([0.0, *times_s, run.workload.duration_s])
    starts_s, ends_s = edges_s[:-1], edges_s[1:]
    spans = {"window": run.window} | find_fault_spans(run)
    return {
        name: float((ends_s - starts_s)[(ends_s > start_s) & (starts_s < end_s)].max(initial=0))
        for name, (start_s, end_s) in spans.items()
    }


def compute_recovery_times_s(run: Observations) -> dict[str, float]:
    """Return the recovery time of each fault that precedes the first `safety_only` one."""
    ready_times_s, timely_counts = _tabulate_submissions(run)
    times_s = {}
    for fault in run.history.get_records(Fault):
        if fault.safety_only:
            break
        start_s = _get_recovery_start_s(run, fault)
        label = _name_fault(run, fault)
        offsets_s = np.arange(0, run.workload.duration_s - start_s, _RECOVERY_RESOLUTION_S)
        edges_s = start_s + offsets_s[:, None] + np.arange(RECOVERED_SECOND_COUNT + 1)
        positions = np.searchsorted(ready_times_s, edges_s)
        totals = np.diff(positions)
        is_met = (np.diff(timely_counts[positions]) >= RECOVERED_SHARE * totals).all(axis=1)
        # An idle fleet proves nothing, so the first second must contain a sample.
        recovered_offsets_s = offsets_s[is_met & (totals[:, 0] > 0)]
        never_s = max(0.0, run.workload.duration_s - start_s)
        times_s[label] = float(recovered_offsets_s[0]) if len(recovered_offsets_s) else never_s
    return times_s


def list_step_durations_s(run: Observations) -> list[float]:
    return [end_s - start_s for start_s, end_s in pairwise(_list_step_starts_s(run))]


def compute_step_rate_share(run: Observations) -> float | None:
    """Return the nominal over the real duration of the steps that overlap the window."""
    outages = _list_learner_outages(run)
    nominal_s = real_s = 0.0
    for start_s, end_s in pairwise([*_list_step_starts_s(run), run.workload.duration_s]):
        if run.window.compute_overlap(start_s, end_s):
            interval_s = run.workload.get_step_interval_s(start_s)
            nominal_s += interval_s
            # Training goes on during an outage, and the end of the run cuts the last step short.
            real_s += max(interval_s, _compute_uptime_s(Interval(start_s, end_s), outages))
    return divide(nominal_s, real_s)


def compute_starved_s(run: Observations, span: Interval) -> float:
    """Return how long, within `span`, the learner was up with a quorum and waited for a batch.

    A streaming learner's waits count only once its step's interval has passed.
    """
    exemptions = _list_learner_outages(run)
    if run.workload.learner.claim_mode is ClaimMode.STREAMING:
        for start_s in _list_step_starts_s(run):
            exemptions.append(
                Interval(start_s, start_s + run.workload.get_step_interval_s(start_s))
            )
    exemptions = merge_intervals(exemptions)
    waits = [run.get_interval(wait) for wait in run.history.get_records(Starvation)]
    return sum(
        _compute_uptime_s(Interval(max(start_s, span.start_s), min(end_s, span.end_s)), exemptions)
        for start_s, end_s in merge_intervals(waits)
        if span.compute_overlap(start_s, end_s)
    )


def count_starved_steps(run: Observations) -> int:
    return math.floor(compute_starved_s(run, run.window) / run.workload.learner.step_interval_s)


def compute_start_lag_p95(run: Observations) -> float | None:
    lags = [
        max(0, run.get_latest_version(sample.started_at_s or 0.0) - sample.version)
        for sample in run.honest_samples
    ]
    return compute_percentile(lags, 95)


def list_reissue_times_s(run: Observations) -> list[float]:
    """Return how long each task waited whose honest machine departed with it in the window."""
    abandoned_samples = [
        sample
        for sample in run.truth.samples
        if run.window.contains_time(run.machines[sample.machine_index].departs_at_s)
        and run.machines[sample.machine_index].is_honest
        and run.is_abandoned(sample)
        # An acknowledgement can be lost with the machine, and a check is never reissued.
        and run.final_states.get(sample.sample_id, "abandoned") in ("abandoned", "leased")
    ]
    task_ids = {sample.task_id for sample in abandoned_samples}
    leases: dict[int, list[SampleTruth]] = defaultdict(list)
    for sample in run.truth.samples:
        if sample.task_id in task_ids:
            leases[sample.task_id].append(sample)
    times_s = []
    for abandoned in abandoned_samples:
        ends_s = [run.task_close_times_s.get(abandoned.task_id, run.workload.duration_s)]
        for other in leases[abandoned.task_id]:
            if other.sample_id > abandoned.sample_id:
                ends_s.append(other.leased_at_s)
            elif run.is_trained(other):
                ends_s.append(other.acknowledged_at_s or other.leased_at_s)
        times_s.append(max(0.0, min(ends_s) - run.machines[abandoned.machine_index].departs_at_s))
    return times_s


def list_version_waits(
    run: Observations, events: Mapping[int, Sequence[tuple[float, int]]]
) -> list[tuple[Machine, Interval]]:
    """Return the span from each publication in the window to a machine's event for that version.

    `events` has each machine's (time, version) pairs, and a newer version counts too. Machines
    with no event before the publication, or that went offline during the span, are left out.
    """
    publications = [
        item for item in run.publish_times_s.items() if run.window.contains_time(item[1])
    ]
    waits = []
    for index, machine_events in events.items():
        machine = run.machines[index]
        if not (machine.is_honest and machine_events):
            continue
        outages = [*machine.list_outages(), Interval(machine.departs_at_s, math.inf)]
        for version, start_s in publications:
            end_s = next(
                (time_s for time_s, held in machine_events if held >= version),
                run.workload.duration_s,
            )
            is_offline = any(outage.compute_overlap(start_s, end_s) for outage in outages)
            if machine_events[0][0] < start_s and not is_offline:
                waits.append((machine, Interval(start_s, max(start_s, end_s))))
    return waits


def list_delivery_times_s(run: Observations) -> dict[str, list[float]]:
    """Return the waits for each version's weights, for "all", each class and each router."""
    installations = {truth.machine_index: truth.installations for truth in run.truth.machines}
    times_s: dict[str, list[float]] = defaultdict(list, all=[])
    for machine, (start_s, end_s) in list_version_waits(run, installations):
        hardware = machine.hardware
        for key in "all", f"class {hardware.class_name}", f"router {hardware.router}":
            times_s[key].append(end_s - start_s)
    return times_s


def list_joins(run: Observations) -> dict[str, list[tuple[MachineTruth, Interval]]]:
    """Return the span from each arrival to its first usable version, for "new" and "returning".

    The keys that end in "unfinished" have the waits that a departure or the run's end cut short.
    """
    joins = defaultdict(list)
    for truth in run.truth.machines:
        machine = run.machines[truth.machine_index]
        if machine.is_honest and machine.arrives_at_s > 0 and not machine.is_protocol_only:
            key = "returning" if machine.has_weights else "new"
            if truth.installations:
                end_s = truth.installations[0][0]
            else:
                key, end_s = f"{key}_unfinished", min(machine.departs_at_s, run.workload.duration_s)
            joins[key].append((truth, Interval(machine.arrives_at_s, end_s)))
    return joins


def _expects_acknowledgement(run: Observations, sample: SampleTruth) -> bool:
    if sample.acknowledged_at_s is not None:
        return True
    return not (sample.refusal or run.has_departed(sample))


def _tabulate_submissions(run: Observations) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
    """Return when each valid honest sample was ready, and a running count of the timely ones.

    The clock starts when generation ends, not at the reveal, which a worker delays while it has
    no gateway or no reply to its commit.
    """
    outages = [machine.list_outages() for machine in run.machines]
    is_honest = [machine.is_honest for machine in run.machines]
    rows = []
    for sample in run.truth.samples:
        ready_at_s = sample.ended_at_s
        if ready_at_s is None or sample.progress is not Progress.FINISHED:
            continue
        deadline_s = ready_at_s + sample.link_delay_s + RECOVERED_LATENCY_S
        if (
            is_honest[sample.machine_index]
            and _expects_acknowledgement(run, sample)
            and not any(
                o.compute_overlap(ready_at_s, deadline_s) for o in outages[sample.machine_index]
            )
        ):
            rows.append((ready_at_s, (sample.acknowledged_at_s or math.inf) <= deadline_s))
    rows.sort()
    timely_counts = np.cumsum([False, *(is_timely for _, is_timely in rows)], dtype=np.int64)
    return np.array([ready_at_s for ready_at_s, _ in rows]), timely_counts


def _name_fault(run: Observations, fault: Fault) -> str:
    return f"{fault.kind} {fault.target} at {run.get_interval(fault).start_s:.1f} s"


def _compute_uptime_s(span: Interval, outages: list[Interval]) -> float:
    return span.end_s - span.start_s - sum(outage.compute_overlap(*span) for outage in outages)


def _list_step_starts_s(run: Observations) -> list[float]:
    """The first version is published before time 0."""
    times_s = [*run.publish_times_s.values()][run.workload.first_version :]
    return [max(0.0, time_s) for time_s in times_s]


def _list_learner_outages(run: Observations) -> list[Interval]:
    return _list_outages(run, ("learner",))


def _list_service_outages(run: Observations) -> list[Interval]:
    """Return the intervals in which no worker can reach a quorum: it or every gateway is down."""
    is_single = run.workload.environment.gateway_count == 1
    return _list_outages(run, ("gateway:all", "gateway:0") if is_single else ("gateway:all",))


def _list_outages(run: Observations, targets: tuple[str, ...]) -> list[Interval]:
    """Return the intervals in which there is no quorum or one of `targets` is stopped."""
    target_outages = [
        run.get_interval(fault)
        for fault in run.history.get_records(Fault)
        if fault.target in targets and fault.kind in _STOPPING_KINDS
    ]
    return merge_intervals(run.quorum_outages + target_outages)


def _get_recovery_start_s(run: Observations, fault: Fault) -> float:
    """Return the fault's start or, if it removes the quorum, the end of that outage."""
    start_s = run.get_interval(fault).start_s
    in_force_at_s = fault.invoked_at + fault.injection_s - run.start_time
    outages = _list_service_outages(run)
    return next(
        (outage.end_s for outage in outages if outage.contains_time(in_force_at_s)), start_s
    )
