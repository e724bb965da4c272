"""Slows down workers that take leases and do not deliver.

Withholding, seed grinding and lease hoarding re-execute correctly, so they leave no evidence for
a ban. They all show as a high share of lost leases, which an honest machine has only briefly.
"""

from rollex.exchange.cell.scheduling.state import Session
from rollex.exchange.cell.state import CellState, Worker

# Losing every lease at once, as in a sleep, stays below this; withholding failures exceeds it.
_THROTTLE_LOSS_RATE = 0.25
_RELIABLE_LOSS_RATE = 0.1
# The same rate as a ratio.
_DELIVERIES_PER_LOSS = 3
# When this share of all leases times out, the cause is on the operator's side.
_OUTAGE_LOSS_RATE = 0.12
_MIN_FLEET_WINDOW = 256
# A slow machine, or one with old weights, ages out through no fault of its own. Each such lease
# takes a whole version window, so this limit bounds a withholder as a pause does. With 3 it gained
# up to 2.6 times as much: journal/bug-299-gaps-in-defences.md.
_AGE_OUT_LEASE_LIMIT = 1
_HOARDING_LOSS_RATE = 0.75
_MAX_THROTTLE_LEVEL = 10
_MAX_PAUSE_MS = 600_000
# A worker cannot slow its detection further by declaring more slots than this.
MAX_AVERAGED_SLOTS = 64
# Leases that a worker can hold before its first sample; each sample adds one.
_INITIAL_LEASE_LIMIT = 64


def record_session(worker: Worker, session: Session) -> None:
    """Use one weight for all sessions, so that a small one cannot offset a large one's losses."""
    # Leases that are prefetched or being scored are lost together with those of the slots.
    lease_count = max(session.slot_count, len(session.leases))
    # Above the cap, only leases count that it holds, and whose loss its deliveries outweigh.
    earned_count = min(len(session.leases), worker.acknowledged_count // _DELIVERIES_PER_LOSS)
    weight = 1 / (4 + 4 * max(min(lease_count, MAX_AVERAGED_SLOTS), earned_count))
    worker.loss_weight = min(worker.loss_weight, weight)


def _count_averaged_slots(worker: Worker) -> int:
    """`record_session` derives the weight from the slot count."""
    return round(1 / worker.loss_weight / 4)


def relax_throttle(worker: Worker) -> None:
    """Call for each delivery of a worker that is throttled."""
    if is_reliable(worker):
        worker.throttle_level = worker.throttle_credit = 0
    else:
        # Enough to lose each slot once.
        max_credit = _DELIVERIES_PER_LOSS * _count_averaged_slots(worker)
        worker.throttle_credit = min(worker.throttle_credit + 1, max_credit)


def record_fleet_timeout(state: CellState) -> None:
    """Only timeouts can indicate an outage: one worker can release leases at any rate."""
    state.scheduling.fleet_loss_rate += (1 - state.scheduling.fleet_loss_rate) / get_fleet_window(
        state
    )


def record_loss(state: CellState, worker: Worker, *, is_age_out: bool = False) -> None:
    worker.loss_rate += worker.loss_weight * (1 - worker.loss_rate)
    if worker.throttle_credit >= _DELIVERIES_PER_LOSS:
        # `loss_rate` falls slowly under the lower limit, so it still reflects earlier losses.
        worker.throttle_credit -= _DELIVERIES_PER_LOSS
    elif worker.loss_rate > _THROTTLE_LOSS_RATE and state.time_ms >= worker.throttled_until_ms:
        worker.throttle_credit = 0
        pause_ms = min(state.scheduling.step_duration_ms << worker.throttle_level, _MAX_PAUSE_MS)
        worker.throttled_until_ms = state.time_ms + pause_ms
        worker.throttle_level = min(worker.throttle_level + 1, _MAX_THROTTLE_LEVEL)
        worker.min_lease_limit = _AGE_OUT_LEASE_LIMIT
    if not is_age_out or worker.loss_rate > _HOARDING_LOSS_RATE:
        worker.min_lease_limit = 0


def is_reliable(worker: Worker) -> bool:
    return worker.loss_rate < _RELIABLE_LOSS_RATE


def is_outage(state: CellState) -> bool:
    return state.scheduling.fleet_loss_rate > _OUTAGE_LOSS_RATE


def count_allowed_leases(state: CellState, worker: Worker, session: Session) -> int:
    """Return how many more leases the session may hold."""
    if state.time_ms < worker.throttled_until_ms:
        limit = worker.min_lease_limit
    elif worker.throttle_level:
        slot_count = min(
            session.slot_count, max(MAX_AVERAGED_SLOTS, _count_averaged_slots(worker) - 1)
        )
        # Losing all of these would keep it within the rate that is not throttled.
        earned_count = worker.throttle_credit // _DELIVERIES_PER_LOSS // len(worker.session_ids)
        limit = max(1, slot_count >> worker.throttle_level, min(earned_count, slot_count))
        limit = max(limit, worker.min_lease_limit) - _count_doubted_samples(state, worker)
    else:
        # Per slot: one prefetched, one generating, one being scored and one being submitted.
        limit = 4 * session.slot_count + 8
        if limit > _INITIAL_LEASE_LIMIT:
            limit = min(limit, _INITIAL_LEASE_LIMIT + worker.acknowledged_count)
    remaining_capacity = limit - len(session.leases)
    return remaining_capacity if remaining_capacity > 0 else 0


def _count_doubted_samples(state: CellState, worker: Worker) -> int:
    """While a worker has a rejection debt, its unverified samples count as leases.

    Otherwise a burst of deliveries would end its throttle before their rejections arrive.
    """
    verification, sample_ids = state.verification, worker.unverified_ids
    debt = verification.rejection_debts.get(worker.worker_id)
    if debt is None or not debt.compute_amount(worker.acknowledged_count - len(sample_ids)):
        return 0
    # One that waits for an offline host may end only with a new version.
    return sum(not verification.skipped_rescores.get(key) for key in sample_ids)


def get_fleet_window(state: CellState) -> float:
    window = state.scheduling.slot_count / 4
    return window if window > _MIN_FLEET_WINDOW else _MIN_FLEET_WINDOW
