"""Fair shares: an account is entitled to what it has recently delivered, never to what it claims.

An account's count of delivered samples is halved every period. It bounds the leases that the
account may keep when others need them, and the losses that it may attribute to a problem
or to an outage. Workers on probation also draw on one share together, so new keys gain
nothing. Anyone may borrow idle capacity (journal/fair-shares.md).
"""

import math

from rollex.exchange.cell.scheduling.state import Share
from rollex.exchange.cell.scheduling.task_limit import compute_task_limit
from rollex.exchange.cell.state import CellState, Worker

# Leases that a worker is entitled to with no recent delivery.
_BASE_LEASE_COUNT = 2
# Declared slots are free, so this bounds what a worker with a long history can hoard.
_MAX_PROVEN_SLOTS = 64
# Newcomers with no recent delivery may delay this share of the admitted groups.
_NEWCOMER_SHARE_OF_GROUPS = 1 / 8
# A machine of average speed has one to two times this many recent deliveries per lease.
_LEASE_DURATIONS_PER_PERIOD = 4
_MIN_PERIOD_MS = 1000
# More than one, so that an account cannot hoard exactly its share once it has exceeded it.
_DELIVERIES_PER_RECLAIMED_LEASE = 2
# Hoarding delays others for under a period, so repeating it costs them under 2%.
_RESTRICTED_PERIOD_COUNT = 64


def get_share(state: CellState, worker: Worker) -> Share:
    """Return the share of the worker's account."""
    return decay_share(state, state.scheduling.shares[worker.account])


def decay_share(state: CellState, share: Share) -> Share:
    """Bring `share` to the current period. Halving is exact, so all replicas agree."""
    if exponent := share.period - state.scheduling.share_period:
        share.delivery_count = math.ldexp(share.delivery_count, exponent)
        share.loss_count = math.ldexp(share.loss_count, exponent)
        share.period = state.scheduling.share_period
    return share


def advance_period(state: CellState) -> None:
    period_ms = max(_LEASE_DURATIONS_PER_PERIOD * state.scheduling.mean_lease_ms, _MIN_PERIOD_MS)
    if state.time_ms - state.scheduling.share_period_started_at_ms >= period_ms:
        state.scheduling.share_period += 1
        state.scheduling.share_period_started_at_ms = state.time_ms
        state.scheduling.fleet_delivery_count /= 2
        decay_share(state, state.scheduling.newcomer_share)


def get_supply_count(state: CellState, share: Share) -> float:
    """Unlike `delivery_count`, it does not decay while the fleet waits for the learner."""
    return math.ldexp(share.supply_count, share.supply_period - state.scheduling.supply_period)


def restrict_borrower(state: CellState, worker: Worker) -> None:
    """After a lease had to be reclaimed from `worker`, stop it from borrowing again."""
    share = get_share(state, worker)
    share.delivery_count = max(0.0, share.delivery_count - _DELIVERIES_PER_RECLAIMED_LEASE)
    if share.restricted_until_period <= state.scheduling.share_period:
        share.debt_period_count = 0.0
    share.restricted_until_period = state.scheduling.share_period + _RESTRICTED_PERIOD_COUNT
    if worker.probation_remaining:
        _add_newcomer_debt(state, share)


def record_contention(state: CellState, worker: Worker) -> None:
    """Call when the admission limit refuses `worker`. What the next step frees is then not idle."""
    if compute_account_capacity(state, worker) > 0:
        state.scheduling.contended_until_ms = state.time_ms + max(
            state.scheduling.step_duration_ms, _MIN_PERIOD_MS
        )


def can_borrow(state: CellState, worker: Worker) -> bool:
    period = state.scheduling.share_period
    if (
        worker.probation_remaining
        and period < state.scheduling.newcomer_share.restricted_until_period
    ):
        return False
    return period >= state.scheduling.shares[worker.account].restricted_until_period


def compute_account_capacity(state: CellState, worker: Worker) -> int:
    """Return how many more leases `worker` is entitled to. It is negative while it borrows."""
    share = get_share(state, worker)
    if (unused_count := int(share.delivery_count) - share.lease_count) < 0:
        unused_count = max(unused_count, -_count_held_leases(state, worker))
    return _BASE_LEASE_COUNT + unused_count


def count_contended_leases(state: CellState, worker: Worker) -> int:
    """Return how many more leases `worker` may take while the task limit binds.

    Its share decays while it is on standby, so it may also fill as many slots as it has ever
    delivered samples. Those leases are borrowed, and can be reclaimed.
    """
    slot_count = max([state.scheduling.sessions[key].slot_count for key in worker.session_ids])
    proven_count = min(slot_count, worker.acknowledged_count, _MAX_PROVEN_SLOTS)
    held_count = _count_held_leases(state, worker)
    return max(0, proven_count - held_count, compute_account_capacity(state, worker))


def compute_newcomer_capacity(state: CellState) -> int:
    """Return how many more leases the workers on probation are entitled to, all together."""
    base_count = _compute_newcomer_base_count(state)
    return (
        int(base_count + state.scheduling.newcomer_share.delivery_count)
        - state.scheduling.probation_lease_count
    )


def is_borrowing(state: CellState, worker: Worker) -> bool:
    """Return whether the late leases of `worker` may be reclaimed."""
    if worker.probation_remaining and compute_newcomer_capacity(state) <= 0:
        share = get_share(state, worker)
        return share.lease_count > share.delivery_count
    return compute_account_capacity(state, worker) < 0


def _count_held_leases(state: CellState, worker: Worker) -> int:
    count = 0
    for session_id in worker.session_ids:
        count += len(state.scheduling.sessions[session_id].leases)
    return count


def _add_newcomer_debt(state: CellState, share: Share) -> None:
    """Restrict all newcomers while their debt exceeds the most that one account can add.

    One machine that sleeps thus restricts no other. A hoard of the newcomers' base count or more
    still adds `_RESTRICTED_PERIOD_COUNT`, so new keys can repeat it no more often than that.
    """
    period_count = min(
        _RESTRICTED_PERIOD_COUNT / _compute_newcomer_base_count(state),
        _RESTRICTED_PERIOD_COUNT - share.debt_period_count,
    )
    share.debt_period_count += period_count
    end_period = state.scheduling.newcomer_debt_end_period = min(
        max(state.scheduling.newcomer_debt_end_period, state.scheduling.share_period)
        + period_count,
        state.scheduling.share_period + 2.0 * _RESTRICTED_PERIOD_COUNT,
    )
    state.scheduling.newcomer_share.restricted_until_period = (
        round(end_period) - _RESTRICTED_PERIOD_COUNT
    )


def _compute_newcomer_base_count(state: CellState) -> float:
    group_count = compute_task_limit(state) / state.settings.group_size
    return max(_BASE_LEASE_COUNT, _NEWCOMER_SHARE_OF_GROUPS * group_count)
