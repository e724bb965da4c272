"""Keeps the checks that wait for another host's vote from stopping training.

Only a vote for a ban may hold a worker until that host returns. No wait here needs a new version.
"""

from collections.abc import Iterator

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.assignments import iterate_blocked_queues
from rollex.exchange.cell.verification.audits import advance_workers
from rollex.exchange.cell.verification.delays import iterate_long_check_ids
from rollex.exchange.cell.verification.outcomes import end_undecided_check
from rollex.exchange.cell.verification.state import AuditKind
from rollex.protocol.records import UndecidedCause

# Longer than the restart of a host.
BLOCKED_AUDIT_TIMEOUT_MS = 20_000
# Longer than a standby's first download of a large model.
REPEAT_TIMEOUT_MS = 600_000
# The others end in the next scans.
_MAX_ENDED_AUDITS = 64


def release_blocked_workers(state: CellState) -> None:
    """Call before `update_delays`, whose interval this shares."""
    if state.check_time_ms >= state.verification.next_delay_scan_ms:
        _end_repeats(state)
        _skip_rescores(state)
        _end_audits(state)


def _end_repeats(state: CellState) -> None:
    """A repeat pins its payload and its weights, so it does not wait for an offline host."""
    cutoff_ms = state.check_time_ms - REPEAT_TIMEOUT_MS
    for is_audit in (False, True):
        checks = state.verification.get_checks(is_audit)
        blocked_keys = {key for key, _ in iterate_blocked_queues(state, is_audit)}
        ended_ids = [
            sample_id
            for key, queue in state.verification.queues[is_audit].items()
            if key.kind is AuditKind.REPEAT
            for sample_id, queued_at_ms in queue.items()
            if (key in blocked_keys or queued_at_ms < cutoff_ms) and checks[sample_id].is_optional
        ]
        for sample_id in ended_ids:
            end_undecided_check(state, is_audit, sample_id, UndecidedCause.DEADLINE)


def _skip_rescores(state: CellState) -> None:
    """The bound on forgeries needs only audits in order, so such a sample can wait alone."""
    rescores, skipped = state.verification.rescores, state.verification.skipped_rescores
    long_ids = (key for is_audit, key in iterate_long_check_ids(state) if not is_audit)
    worker_ids: dict[int, None] = {}
    for is_blocked, sample_ids in ((False, long_ids), (True, _iterate_blocked_ids(state, False))):
        for sample_id in sample_ids:
            if sample_id in skipped:
                skipped[sample_id] |= is_blocked
            elif (check := rescores[sample_id]).votes and check.sample is None:
                skipped[sample_id], worker_ids[check.worker_id] = is_blocked, None
                state.verification.skipped_streak += 1
    advance_workers(state, [state.workers[key] for key in worker_ids])


def _end_audits(state: CellState) -> None:
    """An outage of all hosts delays every check alike, and so ends none."""
    verification, time_ms = state.verification, state.check_time_ms
    sample_ids = _iterate_blocked_ids(state, True) if verification.list_verifiers(True) else ()
    verification.audits_blocked_at_ms = times_ms = {
        sample_id: verification.audits_blocked_at_ms.get(sample_id, time_ms)
        for sample_id in sample_ids
        if not verification.audits[sample_id].is_suspected
    }
    overdue_ids = [key for key in times_ms if time_ms - times_ms[key] > BLOCKED_AUDIT_TIMEOUT_MS]
    for sample_id in overdue_ids[:_MAX_ENDED_AUDITS]:
        end_undecided_check(state, True, sample_id, UndecidedCause.DEADLINE)


def _iterate_blocked_ids(state: CellState, is_audit: bool) -> Iterator[int]:
    for key, queue in iterate_blocked_queues(state, is_audit):
        if key.voted_hosts:
            yield from queue
