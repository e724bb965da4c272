"""Who holds a lease, and the ways in which a sample ends without being consumed."""

from bisect import bisect_right
from itertools import filterfalse, islice
from operator import attrgetter

from rollex.exchange.cell.enrollment_pacing import charge_failed_key
from rollex.exchange.cell.lifecycle import ABANDONED, ACKNOWLEDGED, EXPIRED, set_sample_state
from rollex.exchange.cell.scheduling.losses import (
    EXTERNAL_FAILURE_WEIGHT,
    attribute_loss,
    limit_failure_weight,
)
from rollex.exchange.cell.scheduling.placement import count_lengths, record_unfinished_length
from rollex.exchange.cell.scheduling.state import LeaseLoss, SchedulingState, Session
from rollex.exchange.cell.scheduling.tasks import reopen_task
from rollex.exchange.cell.scheduling.watches import notify_gateway
from rollex.exchange.cell.state import CellState, Worker, increment_count
from rollex.exchange.cell.verification.audits import advance_worker
from rollex.exchange.cell.verification.checks import detach_rescore
from rollex.exchange.cell.verification.holds import remove_hold
from rollex.protocol.limits import MAX_LEASES_PER_SESSION, SAMPLES_PER_ARCHIVE_PAGE
from rollex.protocol.samples import Sample, SampleState

_MIN_OVERDUE_MS = 120_000
_get_lease_time_ms = attrgetter("leased_at_ms")


def hold_lease(
    scheduling: SchedulingState, worker: Worker, session: Session, sample: Sample
) -> None:
    """Give `session` the lease. Unless it is a volunteer's check, the caller takes its task."""
    sample_id, is_on_probation = sample.sample_id, worker.probation_remaining > 0
    scheduling.shares[worker.account].lease_count += 1
    session.leases[sample_id] = is_on_probation
    sample.session_id = session.session_id
    if session.delivery_credit:
        session.delivery_credit -= 1
    if is_on_probation:
        scheduling.probation_lease_count += 1
    if sample_id <= scheduling.late_cursor:
        scheduling.late_lease_ids[sample_id] = None
    if sample_id > session.last_lease_id:
        session.last_lease_id = sample_id


def detach_lease(state: CellState, worker: Worker, sample: Sample) -> Session:
    scheduling = state.scheduling
    session = scheduling.sessions[sample.session_id]
    if session.leases.pop(sample.sample_id):
        scheduling.probation_lease_count -= 1
    scheduling.shares[worker.account].lease_count -= 1
    if sample.sample_id <= scheduling.late_cursor:
        del scheduling.late_lease_ids[sample.sample_id]
    sample.session_id = 0
    return session


def lose_lease(
    state: CellState, sample: Sample, loss: LeaseLoss, *, is_charged: bool = True
) -> None:
    """Take a held lease from its session and reopen the task.

    The sample stays valid while its version is fresh, because the first reveal of a task wins.
    """
    worker = state.workers[sample.worker_id]
    session, failure_weight = detach_lease(state, worker, sample), 0.0
    elapsed_ms = state.time_ms - sample.leased_at_ms
    increment_count(state.totals.lost_lease_counts, loss.value)
    state.totals.lost_slot_ms += elapsed_ms
    if loss is LeaseLoss.CANCELLED:
        session.cancelled_ids = (*session.cancelled_ids, sample.sample_id)[-MAX_LEASES_PER_SESSION:]
        notify_gateway(state.scheduling, session)
    elif is_charged and state.time_ms >= state.drain_end_ms:
        failure_weight = attribute_loss(state, sample, loss)
        charge_failed_key(state, worker)
    if sample.repeated_sample_id is not None:
        end_volunteer_check(state, sample.repeated_sample_id)
        set_sample_state(state, sample, ABANDONED)
        return
    if loss is LeaseLoss.AGED_OUT:
        record_unfinished_length(state, sample, int(session.tokens_per_ms * elapsed_ms))
        if not failure_weight:
            _refund_delivery_credit(state, session, sample)
    failure_weight = limit_failure_weight(state, sample, failure_weight)
    reopen_task(state, sample.task_id, sample.worker_id, failure_weight)


def _refund_delivery_credit(state: CellState, session: Session, sample: Sample) -> None:
    """Otherwise every credit can go to retries that start too late for their step."""
    group = state.get_group(sample.task_id)
    remaining_ids = tuple(key for key in group.credited_retry_ids if key != sample.sample_id)
    session.delivery_credit += len(group.credited_retry_ids) - len(remaining_ids)
    group.credited_retry_ids = remaining_ids


def abandon_sample(state: CellState, sample: Sample, loss: LeaseLoss) -> None:
    """End a sample that is not acknowledged."""
    if sample.session_id:
        lose_lease(state, sample, loss)
    if sample.state is not ABANDONED:
        set_sample_state(state, sample, ABANDONED)


def discard_sample(
    state: CellState,
    sample: Sample,
    target: SampleState,
    *,
    is_failure: bool = False,
    is_credible: bool = True,
) -> None:
    """End an acknowledged sample and reopen its task. A pending audit or suspicion goes on."""
    detach_rescore(state, sample)
    set_sample_state(state, sample, target)
    remove_hold(state, sample.sample_id)
    cancel_volunteer_check(state, sample.sample_id)
    increment_count(state.totals.lost_token_counts, target.name.lower(), sample.token_count)
    count_lengths(state, [sample.token_count], is_trained=False)
    weight = is_failure * (1.0 if is_credible else EXTERNAL_FAILURE_WEIGHT)
    failure_weight = limit_failure_weight(state, sample, weight)
    reopen_task(state, sample.task_id, sample.worker_id, failure_weight)


def end_volunteer_check(state: CellState, repeated_sample_id: int) -> None:
    del state.verification.volunteer_checks[repeated_sample_id]
    state.verification.repeated_digests.pop(repeated_sample_id, None)
    advance_worker(state, state.workers[state.samples[repeated_sample_id].worker_id])


def cancel_volunteer_check(state: CellState, repeated_sample_id: int) -> None:
    check_id = state.verification.volunteer_checks.get(repeated_sample_id)
    if check_id is not None:
        lose_lease(state, state.samples[check_id], LeaseLoss.CANCELLED)


def expire_stale_samples(state: CellState, limit: int) -> bool:
    """End up to `limit` stale samples below `min_context_version`; return whether more may be."""
    for version in [
        version for version in state.live_ids_by_version if version < state.min_context_version
    ]:
        samples = map(state.samples.__getitem__, state.iterate_live_ids(version))
        for sample in list(islice(filterfalse(state.is_fresh_held_out, samples), limit)):
            limit -= 1
            if sample.state < ACKNOWLEDGED:
                # At `max_lag = 0`, each lease after a step's last seal is stale before the next.
                had_no_seal = sample.leased_at_ms > state.scheduling.final_seal_at_ms
                loss = LeaseLoss.CANCELLED if had_no_seal else LeaseLoss.AGED_OUT
                abandon_sample(state, sample, loss)
            elif not sample.state.is_terminal:
                _expire_acknowledged_sample(state, sample)
        if not state.live_ids_by_version[version]:
            del state.live_ids_by_version[version]
        elif limit == 0:
            return True
    return False


def expire_context_only_samples(state: CellState) -> None:
    """End the samples whose first token is recent enough for context, but whose last is stale."""
    for version in range(state.min_context_version, state.min_version):
        for sample in state.samples.find_all([*state.iterate_live_ids(version)]):
            if not (state.is_fresh(sample) or sample.state.is_terminal):
                _expire_acknowledged_sample(state, sample)


def expire_overdue_leases(state: CellState, limit: int) -> bool:
    """Reopen the tasks of leases that are held for twice the usual length of the version window.

    Versions do not advance while the learner waits, so without this, workers that send heartbeats
    and no samples could hold every admitted task for ever.
    Tests up to `limit` IDs, and returns whether the limit ended the scan.
    """
    window_ms = (state.settings.context_lag_limit + 1) * state.scheduling.step_duration_ms
    cutoff_ms = state.time_ms - max(2 * window_ms, _MIN_OVERDUE_MS)
    scheduling = state.scheduling
    leases, cursor = list_old_leases(state, scheduling.overdue_cursor, cutoff_ms, limit)
    for sample in leases:
        if sample.session_id:
            lose_lease(state, sample, LeaseLoss.OVERDUE)
    has_more_work, scheduling.overdue_cursor = cursor == scheduling.overdue_cursor + limit, cursor
    return has_more_work


def list_old_leases(
    state: CellState, cursor: int, cutoff_ms: float, limit: int
) -> tuple[list[Sample], int]:
    """Return the held leases that began by `cutoff_ms`, and the last ID that is that old.

    Only `limit` IDs after `cursor` are tested. IDs rise with the time of their lease.
    """
    leases: list[Sample] = []
    last_id = min(cursor + limit, state.last_sample_id)
    while cursor < last_id:
        page_index, start = divmod(cursor, SAMPLES_PER_ARCHIVE_PAGE)
        end = stop = min(start + last_id - cursor, SAMPLES_PER_ARCHIVE_PAGE)
        if page := state.samples.pages.get(page_index):
            stop = bisect_right(page, cutoff_ms, start, end, key=_get_lease_time_ms)
            leases += [sample for sample in page[start:stop] if sample.session_id]
        cursor += stop - start
        if stop < end:
            break
    return leases, cursor


def _expire_acknowledged_sample(state: CellState, sample: Sample) -> None:
    worker = state.workers[sample.worker_id]
    # Revealing after the step's last claim withholds a sample as surely as never revealing it.
    if sample.sample_id in state.get_group(sample.task_id).late_winner_ids:
        attribute_loss(state, sample, LeaseLoss.AGED_OUT)
    # Such a task may wait for the offline host at each attempt, and they would accumulate.
    was_blocked = state.verification.skipped_rescores.get(sample.sample_id, False)
    discard_sample(state, sample, EXPIRED, is_failure=was_blocked)
    advance_worker(state, worker)
