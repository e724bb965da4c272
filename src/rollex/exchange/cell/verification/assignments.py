"""Which verifier takes which check, so that no faulty host blocks one."""

import math
from collections.abc import Iterator
from itertools import islice, takewhile

from msgspec.structs import replace

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.audits import start_spare_audits
from rollex.exchange.cell.verification.checks import (
    CHECK_LIMITS_BY_EXIT_COUNT,
    FIRST_VOTE_KEYS,
    count_exits,
    update_queue,
)
from rollex.exchange.cell.verification.delays import list_working_hosts
from rollex.exchange.cell.verification.holds import count_spare_audits
from rollex.exchange.cell.verification.state import AuditKind, QueueKey, Verifier
from rollex.exchange.cell.verification.voters import register_voters
from rollex.exchange.cell.verification.votes import restart_votes
from rollex.protocol.cells import AUDIT_GRACE_VERSIONS
from rollex.protocol.commands import Checks, TakeChecks
from rollex.protocol.limits import CHECK_LEASE_MS

# A verifier reads the payloads of all checks that it holds. This bounds those of one kind.
MAX_HELD_PAYLOAD_BYTES = 128 * 10**6
_MAX_GRACE_MS = 60_000
_SPARE_KEY = FIRST_VOTE_KEYS[AuditKind.SPARE]


def has_checks(state: CellState, command: TakeChecks) -> bool:
    verifier_id = command.verifier_id
    verifier = state.verification.verifiers.get(verifier_id)
    if verifier is None or command.sequence <= verifier.sequence:
        return True
    if command.renewed_rescore_ids or command.renewed_audit_ids:
        return True
    for is_audit, count in ((False, command.rescore_count), (True, command.audit_count)):
        has_room = count and _count_free_payloads(state, verifier, is_audit) > 0
        for key in state.verification.queues[is_audit] if has_room else ():
            if next(_iterate_assignable_ids(state, verifier_id, is_audit, key), None) is not None:
                return True
    has_idle_slot = command.audit_count > 0 and command.idle_audit_count != 0
    return has_idle_slot and _can_take_spare_audits(state, verifier_id)


def take_checks(state: CellState, command: TakeChecks) -> Checks:
    if register_voters(state, command):
        restart_votes(state)
    verification, verifier_id = state.verification, command.verifier_id
    if (verifier := verification.verifiers.get(verifier_id)) is None:
        # A delayed duplicate must assign nothing, since nobody waits for its reply.
        sequence = verification.ended_verifier_sequences.pop(verifier_id, -1)
        verifier = Verifier(command.host, command.audit_capacity, 0, sequence, pools=command.pools)
        verification.verifiers[verifier_id] = verifier
        for assignments in verifier.assignments:
            assignments.last_progress_ms = state.check_time_ms
    verifier.last_seen_ms = state.check_time_ms
    # It learns of an assignment after one reply, and its first renewal follows the next.
    verifier.grace_ms = min(2 * command.latency_ms, _MAX_GRACE_MS)
    if command.sequence > verifier.sequence:
        verifier.sequence, verifier.audit_capacity = command.sequence, command.audit_capacity
        _renew_leases(state, verifier, False, command.renewed_rescore_ids)
        _renew_leases(state, verifier, True, command.renewed_audit_ids)
        _assign_checks(state, verifier_id, False, command.rescore_count)
        _assign_checks(state, verifier_id, True, command.audit_count)
        _assign_spare_audits(state, command)
    return _describe_checks(state, verifier)


def count_blocked_checks(state: CellState) -> int:
    """For the operator, a stalled host is like an offline one. No sample waits for a repeat."""
    verification, count = state.verification, 0
    for is_audit in (False, True):
        hosts, checks = list_working_hosts(state, is_audit), verification.get_checks(is_audit)
        for key, queue in iterate_blocked_queues(state, is_audit, hosts):
            count += len(queue) if key.kind is not AuditKind.REPEAT or key.is_disputed else 0
        # A verifier that keeps exiting takes them from their queues at each start.
        count += sum(
            sample_id in checks and checks[sample_id].is_suspected
            for verifier in verification.list_verifiers(is_audit)
            if verifier.host not in hosts
            for sample_id in verifier.assignments[is_audit].renewed_at_ms
        )
    return count


def iterate_blocked_queues(
    state: CellState, is_audit: bool, hosts: set[str] | None = None
) -> Iterator[tuple[QueueKey, dict[int, int]]]:
    """Yield those on which no online host may vote, except first votes while none is online."""
    if hosts is None:
        hosts = {verifier.host for verifier in state.verification.list_verifiers(is_audit)}
    for key, queue in state.verification.queues[is_audit].items():
        is_waiting = (hosts or key.voted_hosts) and not key.rerun_hosts
        if is_waiting and not any(_may_vote(state, host, key) for host in hosts):
            yield key, queue


def _renew_leases(
    state: CellState, verifier: Verifier, is_audit: bool, sample_ids: list[int]
) -> None:
    assignments, checks = verifier.assignments[is_audit], state.verification.get_checks(is_audit)
    renewed_at_ms, time_ms = assignments.renewed_at_ms, state.check_time_ms
    has_suspicions = bool(state.verification.suspicions)
    for sample_id in sample_ids:
        has_expired = renewed_at_ms.pop(sample_id, None) is None
        if not has_expired or sample_id in assignments.assigned_at_ms:
            renewed_at_ms[sample_id] = assignments.last_progress_ms = time_ms
            check = checks.get(sample_id) if has_expired or has_suspicions else None
            # Reruns start here, so a check that ends before its first renewal has none.
            if check is not None and (has_expired or check.is_suspected):
                update_queue(state, is_audit, sample_id, check)


def _assign_checks(state: CellState, verifier_id: int, is_audit: bool, count: int) -> None:
    verifier = state.verification.verifiers[verifier_id]
    assignments = verifier.assignments[is_audit]
    count = min(count, _count_free_payloads(state, verifier, is_audit))
    if count and not assignments.assigned_at_ms:
        assignments.last_progress_ms = state.check_time_ms
    assignments.last_ids = []
    for key in _sort_queues(state, is_audit):
        _take_from_queue(state, verifier_id, is_audit, key, count - len(assignments.last_ids))


def _count_free_payloads(state: CellState, verifier: Verifier, is_audit: bool) -> int:
    """The cell's mean size stands for each, which spares the applier a visit of every sample."""
    max_count = int(MAX_HELD_PAYLOAD_BYTES / max(1.0, state.retention.mean_payload_size))
    return max_count - len(verifier.assignments[is_audit].assigned_at_ms)


def _assign_spare_audits(state: CellState, command: TakeChecks) -> None:
    verifier_id, count = command.verifier_id, command.audit_count
    if command.idle_audit_count is not None:
        count = min(count, command.idle_audit_count)
    free_count = count - len(state.verification.verifiers[verifier_id].assignments[True].last_ids)
    if free_count > 0 and _can_take_spare_audits(state, verifier_id):
        start_spare_audits(state, free_count)
        _take_from_queue(state, verifier_id, True, _SPARE_KEY, free_count)


def _sort_queues(state: CellState, is_audit: bool) -> list[QueueKey]:
    """Disputes come first. Each kind of audit yields to the one before for a version window.

    A pending audit holds its worker's later samples, so no kind may starve.
    """
    queues = state.verification.queues[is_audit]
    window_ms = (
        state.settings.context_lag_limit + AUDIT_GRACE_VERSIONS
    ) * state.scheduling.step_duration_ms

    def rank_queue(key: QueueKey) -> tuple[bool, int]:
        return not key.is_disputed, next(iter(queues[key].values())) + key.kind * window_ms

    return sorted(queues, key=rank_queue)


def _take_from_queue(
    state: CellState, verifier_id: int, is_audit: bool, key: QueueKey, count: int
) -> None:
    verification = state.verification
    if count <= 0 or (queue := verification.queues[is_audit].get(key)) is None:
        return
    sample_ids = list(islice(_iterate_assignable_ids(state, verifier_id, is_audit, key), count))
    checks = verification.get_checks(is_audit)
    for sample_id in sample_ids:
        checks[sample_id].queue_key = None
    if len(sample_ids) == len(queue):
        del verification.queues[is_audit][key]
    else:
        for sample_id in sample_ids:
            del queue[sample_id]
    verifier = verification.verifiers[verifier_id]
    assignments = verifier.assignments[is_audit]
    for sample_id in sample_ids if key.rerun_hosts else ():
        assignments.rerun_ids[sample_id] = None
        checks[sample_id].votes = tuple(
            replace(vote, has_rerun=True) if vote.host == verifier.host else vote
            for vote in checks[sample_id].votes
        )
    times_ms = dict.fromkeys(sample_ids, state.check_time_ms)
    assignments.assigned_at_ms |= times_ms
    assignments.renewed_at_ms |= times_ms
    assignments.last_ids += sample_ids


def _iterate_assignable_ids(
    state: CellState, verifier_id: int, is_audit: bool, key: QueueKey
) -> Iterator[int]:
    queue = state.verification.queues[is_audit][key]
    cutoff_ms = _find_cutoff_ms(state, verifier_id, is_audit, key)
    sample_ids = iter(queue)
    if cutoff_ms < math.inf:
        sample_ids = takewhile(lambda sample_id: queue[sample_id] <= cutoff_ms, sample_ids)
    if (limit := CHECK_LIMITS_BY_EXIT_COUNT.get(key.exit_count)) is None:
        return sample_ids
    checks = state.verification.get_checks(is_audit)
    held_ids = state.verification.verifiers[verifier_id].assignments[is_audit].assigned_at_ms
    exit_counts = (count_exits(checks[sample_id]) for sample_id in held_ids if sample_id in checks)
    held_counts = [count for count in exit_counts if count in CHECK_LIMITS_BY_EXIT_COUNT]
    has_other_count = any(count != key.exit_count for count in held_counts)
    return islice(sample_ids, 0 if has_other_count else max(0, limit - len(held_counts)))


def _find_cutoff_ms(state: CellState, verifier_id: int, is_audit: bool, key: QueueKey) -> float:
    """Return the time up to which the verifier may take the checks that were added to a queue.

    It leaves each to a better verifier for the length of a lease.
    """
    voters = state.verification.voters
    candidates = {
        candidate_id: each
        for candidate_id, each in state.verification.verifiers.items()
        if each.pools[is_audit]
        and candidate_id not in key.holder_ids
        and _may_vote(state, each.host, key)
    }
    if (verifier := candidates.get(verifier_id)) is None:
        return -math.inf

    def has_recent_progress(each: Verifier) -> bool:
        idle_ms = state.check_time_ms - each.assignments[is_audit].last_progress_ms
        return idle_ms <= CHECK_LEASE_MS + each.grace_ms

    def is_stalled(each: Verifier) -> bool:
        assignments = each.assignments[is_audit]
        has_expired_lease = len(assignments.renewed_at_ms) < len(assignments.assigned_at_ms)
        return has_expired_lease and not has_recent_progress(each)

    def is_working(each: Verifier) -> bool:
        """One that holds no check and asks for none has its slots filled by calls that hang."""
        if each.assignments[is_audit].assigned_at_ms:
            return not is_stalled(each)
        return has_recent_progress(each)

    needs_standby = all(
        voters[each.host].is_standby
        or each.assignments[is_audit].is_failing
        or not is_working(each)
        for each in candidates.values()
    )

    def rank_verifier(each: Verifier) -> tuple[bool, int, bool, bool, bool]:
        return (
            is_stalled(each),
            key.failed_hosts.count(each.host),
            each.host == state.verification.excluded_host,
            bool(key.expired_hosts) and each.host not in key.expired_hosts,
            voters[each.host].is_standby and not (key.is_disputed or needs_standby),
        )

    if voters[verifier.host].is_standby and key == FIRST_VOTE_KEYS[key.kind] and not needs_standby:
        return -math.inf
    rank = rank_verifier(verifier)
    is_best = not any(rank) or rank == min(map(rank_verifier, candidates.values()))
    return math.inf if is_best else state.check_time_ms - CHECK_LEASE_MS


def _may_vote(state: CellState, host: str, key: QueueKey) -> bool:
    if key.rerun_hosts:
        return host in key.rerun_hosts
    is_repeat = key.kind is AuditKind.REPEAT and not key.is_disputed
    if host == state.verification.excluded_host and (is_repeat or not key.voted_hosts):
        return False
    return host not in key.voted_hosts


def _can_take_spare_audits(state: CellState, verifier_id: int) -> bool:
    return count_spare_audits(state) > 0 and (
        _find_cutoff_ms(state, verifier_id, True, _SPARE_KEY) == math.inf
    )


def _describe_checks(state: CellState, verifier: Verifier) -> Checks:
    verification, samples = state.verification, state.samples
    rescore_ids, audit_ids = (assignments.last_ids for assignments in verifier.assignments)
    rescores, audits = verification.rescores, verification.audits
    assigned_audits = [audits[key] for key in audit_ids if key in audits]
    spare_audits = takewhile(lambda each: each.kind is AuditKind.SPARE, reversed(assigned_audits))
    suspected_ids = rescore_ids if verification.suspicions else ()
    return Checks(
        [rescores[key].sample or samples[key] for key in rescore_ids if key in rescores],
        [check.sample for check in assigned_audits if check.sample is not None],
        sum(not check.is_suspected for check in spare_audits),
        dict(state.weights_hashes) if assigned_audits else {},
        [key for key in suspected_ids if key in rescores and rescores[key].is_suspected],
        bool(assigned_audits) and verification.count_voters(True) == 1,
    )
