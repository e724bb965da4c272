"""The task limit was a fixed number of steps, of a size that followed the learner."""

from rollex.exchange.cell.state import AuditKind, CellState


def compute_probation_capacity(state: CellState) -> int:
    """A lease counted as much as a queued audit."""
    capacity = sum(verifier.capacity for verifier in state.verifiers.values())
    budget = max(4 * capacity, 2 * state.audits_per_step, 4 * state.settings.group_size)
    backlog = len(state.audit_queues[AuditKind.PROBATION]) + state.probation_lease_count
    return max(0, budget - backlog)


def update_samples_per_step(state: CellState) -> None:
    step, settings = state.step, state.settings
    consumed_count, estimate = sum(step.lag_counts), state.samples_per_step
    if step.is_drained or not state.complete_groups:
        estimate = max(consumed_count, estimate * 5 // 4 + 1)
    else:
        estimate = (estimate + consumed_count) // 2
    estimate = max(estimate, settings.min_batch_samples)
    state.samples_per_step = min(estimate, settings.max_batch_samples)
