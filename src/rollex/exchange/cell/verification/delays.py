"""What admission control and operators learn of checks that wait."""

from collections import Counter
from collections.abc import Collection, Iterator
from itertools import chain, islice, takewhile
from typing import TypeVar

from rollex.exchange.cell.lifecycle import ACKNOWLEDGED
from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.checks import get_first_vote_queue
from rollex.exchange.cell.verification.decisions import is_provisional_error
from rollex.exchange.cell.verification.state import Check
from rollex.protocol.commands import PendingChecks
from rollex.protocol.limits import CHECK_LEASE_MS
from rollex.protocol.queries import PoolStatus

_Key = TypeVar("_Key")

_MIN_BACKLOG_AGE_MS = 5_000
# Verifiers may hold too few rescores to delay half of a large fleet.
_MAX_DELAYED_WORKERS = 128
# The groups behind any further ones count toward the task limit.
_MAX_LONG_CHECKS = 1024
# Of a worker's skipped rescores to its other samples, against the other workers'.
_MAX_ODDS_RATIO = 4
_MAX_STREAK_COUNT = 8
# In a larger fleet, the workers of this many sessions stand for those without a skipped rescore.
MAX_VISITED_SESSIONS = 256
_MIN_LONG_AUDIT_MS = 500
_LONG_AUDIT_TO_LATENCY_RATIO = 4
_LATENCY_SMOOTHING = 1 / 16
# A scan may visit every pending check, so their number sets the time until the next one.
_CHECKS_PER_SCAN_INTERVAL_MS = 16
_MAX_SCAN_INTERVAL_MS = 1_000
_STALL_TIMEOUT_MS = 60_000
_STALL_EXIT_COUNT = 3
# How long `rollex run new` waits for one running check.
_MIN_DRAIN_TIMEOUT_MS = 600_000
_DRAIN_TO_LATENCY_RATIO = 160


def record_audit_latency(state: CellState, latency_ms: int) -> None:
    """One slow audit must not raise the mean much."""
    verification = state.verification
    limit_ms = 2 * max(CHECK_LEASE_MS, _LONG_AUDIT_TO_LATENCY_RATIO * verification.audit_latency_ms)
    difference_ms = min(latency_ms, limit_ms) - verification.audit_latency_ms
    verification.audit_latency_ms += _LATENCY_SMOOTHING * difference_ms
    verification.audit_latency_weight += _LATENCY_SMOOTHING * (
        1 - verification.audit_latency_weight
    )


def update_delays(state: CellState) -> None:
    verification = state.verification
    if state.check_time_ms < verification.next_delay_scan_ms:
        return
    verification.is_behind = _has_backlog(state, True) or _has_backlog(state, False)
    _update_delayed_workers(state)
    check_count = len(verification.rescores) + len(verification.audits)
    interval_ms = min(check_count // _CHECKS_PER_SCAN_INTERVAL_MS, _MAX_SCAN_INTERVAL_MS)
    verification.next_delay_scan_ms = state.check_time_ms + interval_ms


def iterate_long_check_ids(state: CellState) -> Iterator[tuple[bool, int]]:
    """Yield the keys of `delayed_checks` that are older than a step and than a usual audit."""
    return iterate_older_ids(state.verification.delayed_checks, _find_long_check_cutoff_ms(state))


def describe_pool(state: CellState, is_audit: bool) -> PoolStatus:
    verifier_count = len(state.verification.list_verifiers(is_audit))
    return PoolStatus(verifier_count, _has_backlog(state, is_audit))


def lacks_verifiers(state: CellState) -> bool:
    """Return whether a kind of check is pending and has no online verifier."""
    verification = state.verification
    return not verification.verifiers or any(
        verification.get_checks(is_audit) and not verification.list_verifiers(is_audit)
        for is_audit in (False, True)
    )


def are_audits_stalled(state: CellState) -> bool:
    return bool(state.verification.list_verifiers(True)) and not list_working_hosts(state, True)


def list_working_hosts(state: CellState, is_audit: bool) -> set[str]:
    """Return the online hosts, without those whose verifiers all hang or keep exiting."""
    cutoff_ms, voters = state.check_time_ms - _STALL_TIMEOUT_MS, state.verification.voters
    return {
        verifier.host
        for verifier in state.verification.list_verifiers(is_audit)
        if voters[verifier.host].exit_counts[is_audit] < _STALL_EXIT_COUNT
        and (
            not (assignments := verifier.assignments[is_audit]).assigned_at_ms
            or assignments.last_progress_ms >= cutoff_ms
        )
    }


def describe_pending_checks(state: CellState) -> PendingChecks:
    verification = state.verification
    # A hold and an entry of `probation_queue` can each still become an audit.
    future_count = len(verification.hold_deadlines) + len(verification.probation_queue)
    return PendingChecks(
        len(verification.rescores) + len(verification.audits) + future_count,
        sorted(verification.suspicions),
        any(
            sample_id in verification.get_checks(is_audit)
            for verifier in verification.verifiers.values()
            for is_audit in (False, True)
            for sample_id in verifier.assignments[is_audit].assigned_at_ms
        ),
        max(_MIN_DRAIN_TIMEOUT_MS, int(_DRAIN_TO_LATENCY_RATIO * verification.audit_latency_ms)),
    )


def _has_backlog(state: CellState, is_audit: bool) -> bool:
    """Return whether a first vote is overdue in its queue, or most workers wait for a rescore.

    One worker must not suffice, since a payload decides how long and how often it is scored.
    """
    verification = state.verification
    cutoff_ms = state.check_time_ms - max(state.scheduling.step_duration_ms, _MIN_BACKLOG_AGE_MS)
    is_overdue = any(iterate_older_ids(get_first_vote_queue(state, is_audit), cutoff_ms))
    if is_overdue or is_audit:
        return is_overdue
    held = (each.assignments[False].assigned_at_ms for each in verification.verifiers.values())
    hosts = {each.host for each in verification.list_verifiers(False)}
    # Workers that omit their claims must not stop the others while a second host is down.
    queued = (
        queue
        for key, queue in verification.queues[False].items()
        if not key.is_disputed and hosts.difference(key.voted_hosts)
    )
    worker_ids, limit = set(), min(state.scheduling.online_worker_count // 2, _MAX_DELAYED_WORKERS)
    for times_ms in chain(held, queued):
        for check in map(verification.rescores.get, iterate_older_ids(times_ms, cutoff_ms)):
            # A rescore has a copy only if it is suspected or its sample has ended.
            if check is not None and check.sample is None and not _awaits_full_timeout(check):
                worker_ids.add(check.worker_id)
                if len(worker_ids) > limit:
                    return True
    return False


def _awaits_full_timeout(check: Check) -> bool:
    """Such a rescore takes no slot and holds no other sample, so it is no backlog."""
    return bool(check.votes) and is_provisional_error(check.votes[-1])


def _find_long_check_cutoff_ms(state: CellState) -> float:
    long_audit_ms = _LONG_AUDIT_TO_LATENCY_RATIO * state.verification.audit_latency_ms
    return state.check_time_ms - max(
        state.scheduling.step_duration_ms, _MIN_LONG_AUDIT_MS, long_audit_ms
    )


def _update_delayed_workers(state: CellState) -> None:
    """A long check holds a worker's samples, and so their groups. Others replace those."""
    verification, cutoff_ms = state.verification, _find_long_check_cutoff_ms(state)
    skipped = verification.skipped_rescores
    long_checks = (
        verification.get_checks(is_audit)[sample_id]
        for is_audit, sample_id in iterate_long_check_ids(state)
        if is_audit or sample_id not in skipped or verification.rescores[sample_id].is_suspected
    )
    worker_ids = {check.worker_id: None for check in islice(long_checks, _MAX_LONG_CHECKS)}
    for verifier in verification.verifiers.values():
        long_ids = iterate_older_ids(verifier.assignments[True].assigned_at_ms, cutoff_ms)
        for sample_id in islice(long_ids, max(0, _MAX_LONG_CHECKS - len(worker_ids))):
            if (check := verification.audits.get(sample_id)) is not None and not check.is_optional:
                worker_ids[check.worker_id] = None
    held_ids = [key for worker_id in worker_ids for key in state.workers[worker_id].unverified_ids]
    group_ids = {
        sample.task_id // state.settings.group_size
        for sample in state.samples.find_all([*held_ids, *skipped])
        if sample.state is ACKNOWLEDGED
    }
    verification.delayed_task_count = sum(
        state.scheduling.groups[key].unfinished_count for key in group_ids
    )
    if skipped:
        worker_ids |= dict.fromkeys(_list_often_skipped_worker_ids(state))
    verification.delayed_worker_ids = worker_ids


def _list_often_skipped_worker_ids(state: CellState) -> list[int]:
    """Return the online workers whose rescores are skipped far more often than the others'.

    One that omits its claims would hold the replacements too. If no rescore passes, as with private
    references, or if replacements fill no step, this returns every worker that has a skipped one.
    """
    verification, settings, workers = state.verification, state.settings, state.workers
    counts = Counter(verification.rescores[key].worker_id for key in verification.skipped_rescores)
    max_step_count = settings.max_attempts + settings.context_lag_limit + 1
    max_streak = max_step_count * state.scheduling.samples_per_step
    if verification.skipped_streak > max_streak or counts.total() > _MAX_STREAK_COUNT * max_streak:
        return [*counts]
    online_ids = [key for key in counts if workers[key].session_ids]
    other_counts = {key: max(0, len(workers[key].sample_ids) - counts[key]) for key in online_ids}
    other_total = sum(other_counts.values()) + _estimate_other_samples(state, other_counts)
    total = sum(counts[key] for key in online_ids)
    return [
        key
        for key, other_count in other_counts.items()
        if counts[key] * (other_total - other_count)
        > _MAX_ODDS_RATIO * (total - counts[key]) * other_count
    ]


def _estimate_other_samples(state: CellState, online_ids: Collection[int]) -> int:
    """Return the live samples of the online workers that are not in `online_ids`."""
    worker_ids = (session.worker_id for session in state.scheduling.sessions.values())
    other_ids = (key for key in worker_ids if key not in online_ids)
    visited_ids = dict.fromkeys(islice(other_ids, MAX_VISITED_SESSIONS))
    sample_count = sum(len(state.workers[key].sample_ids) for key in visited_ids)
    worker_count = state.scheduling.online_worker_count - len(online_ids)
    return sample_count * worker_count // (len(visited_ids) or 1)


def iterate_older_ids(times_ms: dict[_Key, int], cutoff_ms: float) -> Iterator[_Key]:
    return takewhile(lambda key: times_ms[key] < cutoff_ms, times_ms)
