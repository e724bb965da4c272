"""How much work newcomers get: as much as keeps the audit pool busy, with a queue under one step.

Most of their samples need an audit. With a budget of their own, a flood of new accounts waits for
verifiers and delays nobody else. The budget changes no audit rate (journal/verifier-pools.md).
"""

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.checks import get_first_vote_queue
from rollex.exchange.cell.verification.state import AuditKind

# On probation, over half of the samples are audited.
_LEASES_PER_AUDIT = 2
# For each audit slot, or each sample of a group. It applies alone until an audit has been timed.
_MIN_AUDITS_PER_SLOT = 4


def compute_probation_capacity(state: CellState) -> int:
    """Return how many more leases workers on probation may take, all together.

    By Little's law, the leases that saturate the pool are its audits in the duration of a lease.
    That limit falls to 0 as the queue grows to one step's audits.
    """
    slot_count = _count_audit_slots(state)
    free_share = 1 - _count_queued(state) / _count_audits(
        state, slot_count, state.scheduling.step_duration_ms
    )
    limit = (
        _LEASES_PER_AUDIT
        * _count_audits(state, slot_count, state.scheduling.mean_lease_ms)
        * free_share
    )
    return max(0, round(limit) - state.scheduling.probation_lease_count)


def has_audit_headroom(state: CellState) -> bool:
    """Return whether more audits above the floor may be queued."""
    queued_count, step_ms = _count_queued(state), state.scheduling.step_duration_ms
    # The first test is cheaper, and implies the second.
    return queued_count < _MIN_AUDITS_PER_SLOT * state.settings.group_size or (
        queued_count < _count_audits(state, _count_audit_slots(state), step_ms)
    )


def _count_queued(state: CellState) -> int:
    return len(get_first_vote_queue(state, True, AuditKind.PROBATION))


def _count_audits(state: CellState, slot_count: int, duration_ms: float) -> float:
    """Return the audits that the pool can finish in `duration_ms`, whether it is busy or idle."""
    verification = state.verification
    latency_ms = verification.audit_latency_ms / (verification.audit_latency_weight or 1.0)
    min_count = _MIN_AUDITS_PER_SLOT * max(slot_count, state.settings.group_size)
    return max(min_count, slot_count * duration_ms / latency_ms if latency_ms else 0)


def _count_audit_slots(state: CellState) -> int:
    """Count those that take first votes: a standby's only while no other host has any."""
    verification, counts = state.verification, [0, 0]
    for verifier in verification.verifiers.values():
        if verifier.pools[True] and verifier.host != verification.excluded_host:
            counts[verification.voters[verifier.host].is_standby] += verifier.audit_capacity
    return counts[False] or counts[True]
