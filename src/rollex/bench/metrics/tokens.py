"""Token efficiency, and where every other token that the honest fleet could generate went."""

from collections import defaultdict

from rollex.bench.metrics.observations import Observations, divide
from rollex.bench.metrics.truth import SampleTruth, SlotUse
from rollex.bench.workload.machines import Interval

_SECONDS_PER_MINUTE = 60
_SECONDS_PER_HOUR = 3600
_LOSSES_BY_FINAL_STATE = {"expired": "aged_out", "excluded": "excluded", "rejected": "rejected"}
_LOSSES_BY_REFUSAL = {
    "stale": "stale_before_ack",
    "duplicate": "duplicate",
    "cancelled": "duplicate",
    "lost": "lease_lost",
}


def compute_token_capacity(run: Observations, span: Interval) -> float:
    """Return the tokens that honest, awake machines could generate in `span` if never idle."""
    return sum(
        machine.compute_awake_s(*span)
        * machine.hardware.slot_count
        * machine.hardware.slot_tokens_per_s
        for machine in run.machines
        if machine.is_honest
    )


def compute_token_efficiency(run: Observations, span: Interval) -> float | None:
    """Count the samples that started in `span`, which must lie inside the window."""
    trained = sum(
        sample.token_count - run.context_token_counts[sample.sample_id]
        for sample in run.honest_samples
        if run.is_trained(sample) and span.contains_time(sample.started_at_s or 0.0)
    )
    return divide(trained, compute_token_capacity(run, span))


def list_efficiency_by_minute(run: Observations) -> list[float | None]:
    """Return the token efficiency of each whole minute of the window."""
    minute_count = int((run.window.end_s - run.window.start_s) // _SECONDS_PER_MINUTE)
    starts_s = [run.window.start_s + index * _SECONDS_PER_MINUTE for index in range(minute_count)]
    spans = [Interval(start_s, start_s + _SECONDS_PER_MINUTE) for start_s in starts_s]
    return [compute_token_efficiency(run, span) for span in spans]


def compute_mean_token_lag(run: Observations) -> float | None:
    lag_sum = trained_count = 0.0
    for sample in run.trained_samples:
        segments = [(segment.version, float(segment.token_count)) for segment in sample.segments]
        start = -float(run.context_token_counts[sample.sample_id])
        for version, count in segments or [(sample.true_version, sample.generated_token_count)]:
            trained_part = max(0.0, start + count) - max(0.0, start)
            lag_sum += trained_part * (run.trained_steps[sample.sample_id] - version)
            trained_count += trained_part
            start += count
    return divide(lag_sum, trained_count)


def compute_goodput_per_hour(run: Observations) -> float:
    task_ids = {sample.task_id for sample in run.honest_samples if run.is_trained(sample)}
    return len(task_ids) * _SECONDS_PER_HOUR / (run.window.end_s - run.window.start_s)


def compute_lost_tokens(run: Observations) -> dict[str, dict[str, float]]:
    """Return the shares of capacity that were lost, by cause and class, largest cause first.

    They add up to 1 less the token efficiency. `window_edge` is the work done inside the window
    on earlier samples, less the work done after it on the window's samples; its mean is zero.
    """
    capacity = compute_token_capacity(run, run.window)
    losses: dict[str, dict[str, float]] = defaultdict(dict)

    def add_loss(cause: str, machine_index: int, token_count: float) -> None:
        if token_count and capacity:
            class_name = run.machines[machine_index].hardware.class_name
            losses[cause][class_name] = losses[cause].get(class_name, 0) + token_count / capacity

    for truth in run.truth.machines:
        machine = run.machines[truth.machine_index]
        if machine.is_honest:
            for use, seconds in truth.slot_seconds.items():
                token_count = seconds * machine.hardware.slot_tokens_per_s
                add_loss(_name_slot_use(use), machine.index, token_count)
    for sample in run.honest_samples:
        add_loss("window_edge", sample.machine_index, -sample.generated_token_count)
        add_loss("context", sample.machine_index, run.context_token_counts[sample.sample_id])
        if not run.is_trained(sample):
            add_loss(classify_loss(run, sample), sample.machine_index, sample.generated_token_count)
    return dict(sorted(losses.items(), key=lambda item: -sum(item[1].values())))


def classify_loss(run: Observations, sample: SampleTruth) -> str:
    """Name the reason that a started sample was not trained on."""
    if run.is_check(sample):
        return "checking"
    if run.is_abandoned(sample):
        return "abandoned"
    if sample.refusal:
        return _LOSSES_BY_REFUSAL.get(sample.refusal, "refused")
    final_state = run.final_states.get(sample.sample_id, "")
    return _LOSSES_BY_FINAL_STATE.get(final_state, "pending_at_end")


def _name_slot_use(use: SlotUse) -> str:
    if use is SlotUse.GENERATING:
        return "window_edge"
    if use.is_idle and use is not SlotUse.WAITING_FOR_WEIGHTS:
        return f"idle_{use}"
    return str(use)
