"""Takes back borrowed leases when others need the capacity, and those that block a step.

Only late leases are reclaimed, and only for a worker that would otherwise be idle. The holder is
not told to stop, and still wins if it reveals first.
"""

from itertools import islice

from rollex.exchange.cell.retention.disk_space import count_free_bytes
from rollex.exchange.cell.scheduling.leases import list_old_leases, lose_lease
from rollex.exchange.cell.scheduling.shares import is_borrowing, restrict_borrower
from rollex.exchange.cell.scheduling.state import LeaseLoss, Session
from rollex.exchange.cell.scheduling.task_limit import compute_task_limit, count_backlog
from rollex.exchange.cell.scheduling.throttling import is_reliable
from rollex.exchange.cell.state import CellState, Worker
from rollex.protocol.samples import Sample

# A lease is late after this many times the fleet's mean duration.
_LATE_FACTOR = 2
_MIN_LATE_MS = 1000
# The same for a lease within its account's share, which is reclaimed only if it blocks the step.
_BLOCKING_FACTOR = 8
_MIN_BLOCKING_MS = 3000
# Late leases within their accounts' shares that one request may pass over.
_MAX_SKIPPED_LEASES = 16


def mark_late_leases(state: CellState, limit: int) -> bool:
    """Test up to `limit` sample IDs, and return whether the limit ended the scan."""
    late_ms = _LATE_FACTOR * state.scheduling.mean_lease_ms or state.scheduling.step_duration_ms
    cutoff_ms = state.time_ms - max(late_ms, _MIN_LATE_MS)
    cursor = max(state.scheduling.late_cursor, state.scheduling.overdue_cursor)
    leases, state.scheduling.late_cursor = list_old_leases(state, cursor, cutoff_ms, limit)
    state.scheduling.late_lease_ids |= {sample.sample_id: None for sample in leases}
    return state.scheduling.late_cursor == cursor + limit


def reclaim_leases(
    state: CellState, session: Session, count: int, *, only_newcomers: bool = False
) -> int:
    """Reopen up to `count` tasks for `session` that other accounts borrow; return how many.

    Tasks that block the step may exceed `count`, since each waits for its offer after this.
    """
    requester = state.workers[session.worker_id]
    late_ids, reclaimed_count = state.scheduling.late_lease_ids, 0
    if not late_ids:
        return 0
    needs_every_task = not only_newcomers and _needs_every_task(state)
    for sample in state.samples.find_all([*islice(late_ids, count + _MAX_SKIPPED_LEASES)]):
        if reclaimed_count >= count and not _is_blocking_step(state, sample, requester):
            break
        holder = state.workers[sample.worker_id]
        if is_borrowed := (
            holder.account != requester.account
            # A retry that wins the race would replace a held-out set's long answers by short ones.
            and (_is_very_late(state, sample) or not state.is_fresh_held_out(sample))
            and (holder.probation_remaining > 0 or not only_newcomers)
            and is_borrowing(state, holder)
        ):
            restrict_borrower(state, holder)
        elif not (needs_every_task and _is_blocking_step(state, sample, requester)):
            late_ids[sample.sample_id] = late_ids.pop(sample.sample_id)
            continue
        # A borrower that delivers may only be slow, and its restriction already bounds it.
        is_charged = not (is_borrowed and holder.acknowledged_count)
        lose_lease(state, sample, LeaseLoss.RECLAIMED, is_charged=is_charged)
        reclaimed_count += 1
    return reclaimed_count


def _is_very_late(state: CellState, sample: Sample) -> bool:
    blocking_ms = max(_BLOCKING_FACTOR * state.scheduling.mean_lease_ms, _MIN_BLOCKING_MS)
    return state.time_ms - sample.leased_at_ms >= blocking_ms


def _is_blocking_step(state: CellState, sample: Sample, requester: Worker) -> bool:
    """Requires `_needs_every_task`."""
    return (
        _is_very_late(state, sample)
        and sample.repeated_sample_id is None
        and sample.worker_id != requester.worker_id
        # Otherwise keys that never deliver could pass the task among themselves.
        and requester.acknowledged_count > 0
        and is_reliable(requester)
    )


def _needs_every_task(state: CellState) -> bool:
    """Return whether admission has no spare group for the open step, and adds none as it waits."""
    settings = state.settings
    if settings.max_lag == 0 or count_free_bytes(state) <= 0:
        return True
    # The limit is fixed until the first step under the current settings has ended.
    return not state.scheduling.task_limit and (
        compute_task_limit(state) < settings.min_batch_samples + settings.group_size
        or sum(state.batches.step.lag_counts) + count_backlog(state) < settings.min_batch_samples
    )
