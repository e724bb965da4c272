"""How many checks of each kind a verifier asks for."""

from typing import NamedTuple

from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.verifier.slots import VerifierSlots

# Rescores are usually short, so each unit of capacity queues several.
_RESCORES_PER_CAPACITY = 32
# A longer queue of slow ones would keep them from verifiers that are idle.
_SLOW_RESCORES_PER_SLOT = 2
# The share of the capacity that waits in the verifier, so that no slot waits for the next poll.
_AUDIT_PREFETCH_SHARE = 1 / 4
# The share of a shared pool's capacity that audits keep while slow rescores need all of it.
_MIN_AUDIT_SHARE = 1 / 4


class CheckDemand(NamedTuple):
    """As in `TakeChecks`."""

    rescore_count: int
    audit_count: int
    idle_audit_count: int
    # The part of the audit pool's capacity that rescores leave now.
    audit_capacity: int


def compute_demand(
    rescore_slots: VerifierSlots | None,
    audit_slots: VerifierSlots | None,
    open_rescore_count: int,
    open_audit_count: int,
) -> CheckDemand:
    """In a shared pool, audits yield to rescores, which every worker's samples need."""
    rescore_limit = audit_limit = idle_count = capacity = 0
    if rescore_slots is not None:
        rescore_limit = min(
            _RESCORES_PER_CAPACITY * rescore_slots.capacity, 2 * MAX_SAMPLES_PER_COMMAND
        )
        if rescore_slots.is_scoring_slow:
            slow_limit = _SLOW_RESCORES_PER_SLOT * rescore_slots.slot_count
            rescore_limit = min(rescore_limit, slow_limit + rescore_slots.blocked_rescore_count)
    if audit_slots is not None:
        idle_count = capacity = audit_slots.capacity
        audit_limit = capacity + int(_AUDIT_PREFETCH_SHARE * capacity)
        if audit_slots is rescore_slots:
            idle_count -= open_rescore_count
            if audit_slots.is_scoring_slow:
                min_limit = max(1, int(_MIN_AUDIT_SHARE * capacity))
                audit_limit = max(min_limit, audit_limit - open_rescore_count)
                capacity = max(min_limit, capacity - open_rescore_count)
    rescore_count, audit_count, idle_count = (
        max(0, min(limit - open_count, MAX_SAMPLES_PER_COMMAND))
        for limit, open_count in (
            (rescore_limit, open_rescore_count),
            (audit_limit, open_audit_count),
            (idle_count, open_audit_count),
        )
    )
    return CheckDemand(rescore_count, audit_count, idle_count, capacity)
