"""Which verifier may take a check, so that one verifier's fault neither decides nor blocks it."""

import math
from collections.abc import Iterator
from itertools import chain

from rollex.exchange.cell.state import CellState, FailedAttempts, Verifier
from rollex.protocol.samples import Sample, SampleState

# A verifier with this many errors on a check, or with one result, has used up its attempts.
MAX_CHECK_ERRORS = 3

_MIN_CHECK_TIMEOUT_MS = 500
_DEFAULT_CHECK_TIMEOUT_MS = 3_000
_TIMEOUT_TO_LATENCY_RATIO = 4
_LATENCY_SMOOTHING = 1 / 16
# A verifier that reports nothing for both of these is no longer awaited for a second result.
_MIN_STALL_MS = 120_000
_STALL_TO_TIMEOUT_RATIO = 8
_MIN_SUSPENSION_MS = 10_000
_MAX_SUSPENSION_MS = 600_000
# How long a verifier that restarts, or that has lost the ledger, is awaited for a second result.
REJOIN_TIMEOUT_MS = 30_000


def compute_check_timeout_ms(state: CellState, is_audit: bool) -> float:
    """Return the time after which an assigned check is also offered to other verifiers."""
    step_timeout_ms = min(_DEFAULT_CHECK_TIMEOUT_MS, state.step_duration_ms)
    latency_timeout_ms = _TIMEOUT_TO_LATENCY_RATIO * state.check_latencies_ms[is_audit]
    return max(_MIN_CHECK_TIMEOUT_MS, step_timeout_ms, latency_timeout_ms)


def compute_stall_timeout_ms(state: CellState, is_audit: bool) -> float:
    return max(_MIN_STALL_MS, _STALL_TO_TIMEOUT_RATIO * compute_check_timeout_ms(state, is_audit))


def record_check_latency(state: CellState, is_audit: bool, assigned_at_ms: int) -> None:
    """One slow check must not lengthen the timeout much."""
    latency_ms = min(2 * compute_check_timeout_ms(state, is_audit), state.time_ms - assigned_at_ms)
    latencies_ms = state.check_latencies_ms
    latencies_ms[is_audit] += _LATENCY_SMOOTHING * (latency_ms - latencies_ms[is_audit])


def suspend_verifier(state: CellState, verifier: Verifier) -> None:
    """Another verifier has passed a check that this one suspected. A repeat doubles the time."""
    if not _is_suspended(state, verifier):
        last_duration_ms = verifier.suspension_ms if _was_refuted_recently(state, verifier) else 0
        duration_ms = max(_MIN_SUSPENSION_MS, 2 * last_duration_ms)
        verifier.suspension_ms = min(duration_ms, _MAX_SUSPENSION_MS)
        verifier.suspended_until_ms = state.time_ms + verifier.suspension_ms


def list_available_ids(state: CellState, is_audit: bool) -> list[int]:
    """Return the IDs of the verifiers that are online and have not stalled."""
    return _list_responsive_ids(state, is_audit, compute_stall_timeout_ms(state, is_audit))


def has_responsive_verifier(state: CellState, is_audit: bool) -> bool:
    return bool(_list_responsive_ids(state, is_audit, compute_check_timeout_ms(state, is_audit)))


def record_registration(state: CellState, verifier: Verifier) -> None:
    """If several verifiers restart or time out together, the first one back is not the only one."""
    verifier.registered_at_ms = state.time_ms
    if state.has_concurrent_verifiers:
        state.has_concurrent_verifiers = False
        state.verifier_rejoin_deadline_ms = state.time_ms + REJOIN_TIMEOUT_MS


def record_poll(state: CellState, verifier_id: int) -> None:
    """A verifier that polls after a later one has registered is not that one's predecessor."""
    if verifier_id != next(reversed(state.verifiers)):
        state.has_concurrent_verifiers, state.verifier_rejoin_deadline_ms = True, 0


def is_sole_verifier(state: CellState, verifier_id: int, is_audit: bool) -> bool:
    """Return whether the verifier must confirm its own failures."""
    has_others = any(key != verifier_id for key in list_available_ids(state, is_audit))
    return not has_others and _can_confirm_own_mismatch(state, verifier_id)


def is_confirmation(state: CellState, verifier_id: int, is_audit: bool, sample_id: int) -> bool:
    """Return whether a failure that the verifier finds in this check bans the worker."""
    attempts = state.failed_attempts[is_audit].get(sample_id, {})
    return any(entry.has_suspicion for entry in attempts.values()) and _can_retry(
        state, verifier_id, is_audit, attempts
    )


def needs_controls(state: CellState, is_audit: bool, sample_id: int) -> bool:
    """Verifiers can share a fault. But a lenient one's forgeries would be among the controls."""
    attempts = state.failed_attempts[is_audit][sample_id]
    return not any(each.is_too_lenient for each in attempts.values())


def is_preferred_verifier(state: CellState, verifier_id: int, is_audit: bool) -> bool:
    """A suspended or unresponsive verifier gets new checks only if every other one is so too."""
    timeout_ms = compute_check_timeout_ms(state, is_audit)
    responsive_ids = _list_responsive_ids(state, is_audit, timeout_ms)
    healthy_ids = [key for key in responsive_ids if not _is_suspended(state, state.verifiers[key])]
    return verifier_id in healthy_ids or not healthy_ids


def iterate_confirmations(state: CellState, verifier_id: int, is_audit: bool) -> Iterator[int]:
    """Yield the queued checks that have a suspicion and that the verifier may take."""
    held_ids = state.verifiers[verifier_id].get_assigned_ids(is_audit)
    for suspicion in chain.from_iterable(state.suspicions.values()):
        sample_id = suspicion.sample_id
        if suspicion.is_audit != is_audit or sample_id in held_ids:
            continue
        is_queued = sample_id in (find_check_queue(state, is_audit, sample_id) or ())
        if is_queued and is_confirmation(state, verifier_id, is_audit, sample_id):
            yield sample_id


def iterate_queued_checks(
    state: CellState, verifier_id: int, is_audit: bool, queue: dict[int, int]
) -> Iterator[int]:
    """Yield the other checks of `queue` that the verifier may take, oldest first."""
    verifier, cutoff_ms = state.verifiers[verifier_id], math.inf
    if not is_preferred_verifier(state, verifier_id, is_audit):
        # An unresponsive one may only be busy with a long check, so it still takes a backlog.
        timeout_ms = compute_check_timeout_ms(state, is_audit)
        cutoff_ms = -math.inf if _is_suspended(state, verifier) else state.time_ms - timeout_ms
    held_ids, failed_attempts = verifier.get_assigned_ids(is_audit), state.failed_attempts[is_audit]
    for sample_id, queued_at_ms in queue.items():
        if sample_id in held_ids:
            continue
        if (attempts := failed_attempts.get(sample_id)) is not None:
            has_suspicion = any(entry.has_suspicion for entry in attempts.values())
            if not has_suspicion and _can_retry(state, verifier_id, is_audit, attempts):
                yield sample_id
        elif queued_at_ms <= cutoff_ms:
            yield sample_id
        elif not failed_attempts:
            return


def find_check_queue(state: CellState, is_audit: bool, sample_id: int) -> dict[int, int] | None:
    """Return the queue to which the check belongs, or None if the check has ended."""
    if is_audit:
        audit = state.audits.get(sample_id)
        return None if audit is None else state.audit_queues[audit.kind]
    return None if find_pending_rescore(state, sample_id) is None else state.rescore_queue


def find_pending_rescore(state: CellState, sample_id: int) -> Sample | None:
    """Return the sample, or its copy if it has ended while its rescore is suspected."""
    sample = state.samples.get(sample_id)
    if sample is not None and is_unscored(sample):
        return sample
    return state.suspected_rescores.get(sample_id)


def is_unscored(sample: Sample) -> bool:
    return sample.state is SampleState.ACKNOWLEDGED and sample.reward is None


def requeue_overdue_checks(state: CellState) -> None:
    """The holder keeps the check too, so a long one still finishes. The first result counts."""
    if len(state.verifiers) < 2:
        return
    for is_audit in (False, True):
        cutoff_ms = state.time_ms - compute_check_timeout_ms(state, is_audit)
        for verifier in state.verifiers.values():
            times_ms = verifier.progress[is_audit].assignment_times_ms
            for sample_id in [key for key, time_ms in times_ms.items() if time_ms < cutoff_ms]:
                # Nobody could take it from the queue, where it would stop admission.
                if _is_held_by_all(state, is_audit, sample_id):
                    continue
                verifier.progress[is_audit].overdue_assigned_at_ms = times_ms.pop(sample_id)
                if (queue := find_check_queue(state, is_audit, sample_id)) is not None:
                    queue.setdefault(sample_id, state.time_ms)


def dequeue_held_checks(state: CellState) -> None:
    """Call after a verifier's timeout. The checks are queued again if another one registers."""
    for is_audit in (False, True):
        for verifier in state.verifiers.values():
            times_ms = verifier.progress[is_audit].assignment_times_ms
            for sample_id in verifier.get_assigned_ids(is_audit):
                queue = find_check_queue(state, is_audit, sample_id) or {}
                if sample_id in queue and _is_held_by_all(state, is_audit, sample_id):
                    times_ms.setdefault(sample_id, queue.pop(sample_id))


def _is_held_by_all(state: CellState, is_audit: bool, sample_id: int) -> bool:
    return all(sample_id in each.get_assigned_ids(is_audit) for each in state.verifiers.values())


def _is_suspended(state: CellState, verifier: Verifier) -> bool:
    return state.time_ms < verifier.suspended_until_ms


def _was_refuted_recently(state: CellState, verifier: Verifier) -> bool:
    end_ms = verifier.suspended_until_ms + _MAX_SUSPENSION_MS
    return verifier.suspension_ms > 0 and state.time_ms < end_ms


def _can_confirm_own_mismatch(state: CellState, verifier_id: int) -> bool:
    """One whose mismatch was refuted must not ban while the verifier that refuted it restarts."""
    verifier = state.verifiers[verifier_id]
    # Until its predecessor has timed out, it is not told that it is alone, and runs no controls.
    has_predecessor = any(
        other.last_seen_ms < verifier.registered_at_ms for other in state.verifiers.values()
    )
    if has_predecessor or _was_refuted_recently(state, verifier):
        return False
    return state.time_ms >= state.verifier_rejoin_deadline_ms


def _list_responsive_ids(state: CellState, is_audit: bool, timeout_ms: float) -> list[int]:
    return [
        verifier_id
        for verifier_id, verifier in state.verifiers.items()
        if not verifier.get_assigned_ids(is_audit)
        or state.time_ms - verifier.progress[is_audit].last_progress_ms <= timeout_ms
    ]


def _can_retry(
    state: CellState, verifier_id: int, is_audit: bool, attempts: dict[int, FailedAttempts]
) -> bool:
    def count_attempts(key: int) -> int:
        return sum(
            entry.error_count + MAX_CHECK_ERRORS * (entry.has_suspicion or entry.has_doubt)
            for entry in _list_own_attempts(state, key, attempts)
        )

    def has_suspicion(key: int) -> bool:
        return any(entry.has_suspicion for entry in _list_own_attempts(state, key, attempts))

    own_count = count_attempts(verifier_id)
    if own_count < MAX_CHECK_ERRORS:
        timeout_ms = compute_check_timeout_ms(state, is_audit)
        responsive_ids = _list_responsive_ids(state, is_audit, timeout_ms)
        return all(count_attempts(key) >= own_count for key in responsive_ids)
    available_ids = list_available_ids(state, is_audit)
    # A verifier in a restart loop is always available, each time under an ID without attempts.
    suspicion_times_ms = [each.reported_at_ms for each in attempts.values() if each.has_suspicion]
    cutoff_ms = min(suspicion_times_ms, default=math.inf) + REJOIN_TIMEOUT_MS
    awaited_ids = (
        key for key in available_ids if state.verifiers[key].registered_at_ms < cutoff_ms
    )
    if any(count_attempts(key) < MAX_CHECK_ERRORS for key in awaited_ids):
        return False
    # No other verifier can give a result, so the one that found the mismatch repeats the check.
    if has_suspicion(verifier_id):
        return _can_confirm_own_mismatch(state, verifier_id)
    return not any(map(has_suspicion, available_ids))


def _list_own_attempts(
    state: CellState, verifier_id: int, attempts: dict[int, FailedAttempts]
) -> list[FailedAttempts]:
    """A restart changes the ID, so a verifier that started after another's end may be that one."""
    registered_at_ms, own_attempts = state.verifiers[verifier_id].registered_at_ms, []
    for key, entry in attempts.items():
        reporter = state.verifiers.get(key)
        last_seen_ms = entry.reported_at_ms if reporter is None else reporter.last_seen_ms
        if key == verifier_id or last_seen_ms < registered_at_ms:
            own_attempts.append(entry)
    return own_attempts
