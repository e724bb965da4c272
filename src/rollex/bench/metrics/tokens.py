"""Token efficiency, and where every other token that the honest fleet could generate went."""

from collections import defaultdict

from rollex.bench.metrics.observations import Observations, divide
from rollex.bench.metrics.truth import SampleTruth, SlotUse

_SECONDS_PER_HOUR = 3600
_LOSSES_BY_FINAL_STATE = {"expired": "aged_out", "excluded": "excluded", "rejected": "rejected"}
_LOSSES_BY_REFUSAL = {
    "stale": "aged_out",
    "duplicate": "duplicate",
    "cancelled": "duplicate",
    "lost": "lease_lost",
}


def compute_token_capacity(run: Observations) -> float:
    """Return the tokens that honest, awake machines could generate in the window if never idle."""
    return sum(
        machine.compute_awake_s(*run.window)
        * machine.hardware.slot_count
        * machine.hardware.slot_tokens_per_s
        for machine in run.machines
        if machine.is_honest
    )


def compute_token_efficiency(run: Observations) -> float | None:
    trained = sum(sample.token_count for sample in run.honest_samples if run.is_trained(sample))
    return divide(trained, compute_token_capacity(run))


def compute_goodput_per_hour(run: Observations) -> float:
    task_ids = {sample.task_id for sample in run.honest_samples if run.is_trained(sample)}
    return len(task_ids) * _SECONDS_PER_HOUR / (run.window.end_s - run.window.start_s)


def compute_lost_tokens(run: Observations) -> dict[str, float]:
    """Return the shares of capacity that were lost, largest first.

    They add up to 1 less the token efficiency. `window_edge` is the work done inside the window
    on earlier samples, less the work done after it on the window's samples; its mean is zero.
    """
    losses: dict[str, float] = defaultdict(float)
    for truth in run.truth.machines:
        machine = run.machines[truth.machine_index]
        if machine.is_honest:
            for use, seconds in truth.slot_seconds.items():
                losses[_name_slot_use(use)] += seconds * machine.hardware.slot_tokens_per_s
    for sample in run.honest_samples:
        losses["window_edge"] -= sample.generated_token_count
        if not run.is_trained(sample):
            losses[classify_loss(run, sample)] += sample.generated_token_count
    capacity = compute_token_capacity(run)
    ranked = sorted(losses.items(), key=lambda item: -item[1])
    return {name: count / capacity for name, count in ranked if count and capacity}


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
