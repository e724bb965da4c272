"""Chooses the tasks that a session gets."""

from collections.abc import Iterable
from itertools import islice

from rollex.exchange.cell.lifecycle import LEASED, create_sample
from rollex.exchange.cell.scheduling.admission import find_admission_block
from rollex.exchange.cell.scheduling.leases import hold_lease
from rollex.exchange.cell.scheduling.losses import list_retryable_tasks
from rollex.exchange.cell.scheduling.placement import compute_pool_size, sort_by_fit
from rollex.exchange.cell.scheduling.reclamation import reclaim_leases
from rollex.exchange.cell.scheduling.reservations import reserve_first_tokens, reserve_tokens
from rollex.exchange.cell.scheduling.sessions import (
    get_session,
    renew_session,
    set_session_version,
    set_slot_count,
)
from rollex.exchange.cell.scheduling.shares import (
    can_borrow,
    compute_account_capacity,
    compute_newcomer_capacity,
    count_contended_leases,
    record_contention,
)
from rollex.exchange.cell.scheduling.state import Group, Session
from rollex.exchange.cell.scheduling.task_limit import (
    count_backlog,
    is_held_by_long_audit,
    is_on_standby,
)
from rollex.exchange.cell.scheduling.tasks import (
    can_run_group,
    has_sets_without_tools,
    open_group,
    take_open_task,
)
from rollex.exchange.cell.scheduling.throttling import count_allowed_leases, is_reliable
from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.checks import get_first_vote_queue
from rollex.exchange.cell.verification.delays import lacks_verifiers
from rollex.exchange.cell.verification.probation import (
    compute_audit_headroom,
    compute_probation_capacity,
)
from rollex.exchange.cell.verification.state import AuditKind
from rollex.exchange.cell.verification.trust import is_above_floor
from rollex.exchange.cell.verification.volunteer_checks import lease_volunteer_checks
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.messages import Grant, WaitReason
from rollex.protocol.operations import RequestLeases
from rollex.protocol.samples import Lease, Sample

# Groups that one request may pass over as unsuitable.
_MAX_SKIPPED_GROUPS = 16
# After this long with no suitable worker, any worker gets a group.
_MAX_MATCHING_WAIT_MS = 5_000


def request_leases(state: CellState, operation: RequestLeases) -> Grant:
    session = get_session(state, operation.worker_id, operation.session_id)
    demand = operation.demand
    if demand.version is not None and demand.version > state.version:
        raise RefusedError(
            Reason.FUTURE_VERSION, f"version {demand.version} is above the latest, {state.version}"
        )
    if operation.is_heartbeat:
        renew_session(state, session)
    if session.version != demand.version:
        set_session_version(state, session, demand.version)
    if demand.slot_count and demand.slot_count != session.slot_count:
        set_slot_count(state, session, demand.slot_count)

    cancelled_ids, session.cancelled_ids = [*session.cancelled_ids], ()
    samples: list[Sample] = []
    wait_reason: WaitReason | None = None
    if demand.count:
        if session.last_lease_id > demand.last_sample_id:
            samples = _list_unseen_leases(state, session, demand.last_sample_id)
        if (unseen_count := len(samples)) < demand.count:
            if operation.is_out_of_turn and state.workers[session.worker_id].probation_remaining:
                wait_reason = WaitReason.PROBATION_QUEUE
            else:
                grant_leases = _grant_reopened_tasks if operation.is_drawn else _grant_leases
                wait_reason = grant_leases(state, session, demand.count - unseen_count, samples)
                for sample in samples[unseen_count:]:
                    reserve_first_tokens(state, sample, demand.token_count)
    grant = Grant([*map(_describe_lease, samples)], cancelled_ids, wait_reason, demand.version)
    for reservation in demand.reservations:
        reserve_tokens(state, operation.worker_id, reservation, grant)
    return grant


def is_leasable_version(state: CellState, version: int) -> bool:
    """A lease on the oldest fresh version would go stale at the next publication."""
    return version == state.version or (
        version >= state.min_version and state.version - version < state.settings.max_lag
    )


def update_unassignable_tasks(state: CellState) -> None:
    """A session with tools takes these groups before it opens others, which bounds their number."""
    run, state.scheduling.unassignable_task_count = state.run, 0
    if run and any(each.needs_tools for each in run.problem_sets) and has_sets_without_tools(state):
        groups = (
            state.scheduling.groups[key]
            for key in state.scheduling.open_group_ids | state.scheduling.reopened_group_ids
        )
        state.scheduling.unassignable_task_count = sum(
            group.unfinished_count
            for group in groups
            if _has_waited_for_match(state, group) and run.needs_tools(group.problem_index)
        )


def _list_unseen_leases(state: CellState, session: Session, last_seen_id: int) -> list[Sample]:
    """Return the leases whose grant was lost. They are sent again, and count toward the demand."""
    samples = [state.samples[key] for key in session.leases if key > last_seen_id]
    return [sample for sample in samples if sample.state is LEASED]


def _grant_leases(
    state: CellState, session: Session, count: int, leases: list[Sample]
) -> WaitReason | None:
    """Append up to `count` new leases to `leases`, and return the reason if there were fewer."""
    version = session.version
    if version is None or not is_leasable_version(state, version):
        return WaitReason.OLD_VERSION
    if session.lacks_tools and not has_sets_without_tools(state):
        return WaitReason.NEEDS_TOOLS
    count, wait_reason = _limit_demand(state, session, count)
    if state.verification.checker_credit >= 1:
        limit = min(count, int(state.verification.checker_credit))
        checks = lease_volunteer_checks(state, session, version, limit)
        state.verification.checker_credit -= len(checks)
        leases += checks
        count -= len(checks)
    is_standby = is_on_standby(state, session)
    if is_standby:
        _record_refusal(state, session)
    # Without verifiers, each expiry reopens its task, whose next sample would expire too.
    if count and not (state.verification.is_behind and lacks_verifiers(state)):
        if state.scheduling.reopened_group_ids:
            count = _lease_waiting_tasks(state, session, version, count, leases)
        if count and not is_standby:
            count = _lease_tasks(state, session, version, count, leases)
    if count and state.settings.verification.check_with_idle_slots:
        checks = lease_volunteer_checks(state, session, version, count)
        leases += checks
        count -= len(checks)
    if count and is_standby:
        return WaitReason.STANDBY
    return (find_admission_block(state) or WaitReason.LEARNER_BUSY) if count else wait_reason


def _grant_reopened_tasks(
    state: CellState, session: Session, count: int, leases: list[Sample]
) -> WaitReason | None:
    """The rest of the demand goes on waiting in the gateway, so there is no reason to return."""
    version = session.version
    if (
        not state.scheduling.reopened_group_ids
        or version is None
        or not is_leasable_version(state, version)
    ):
        return None
    if is_on_standby(state, session) or (state.verification.is_behind and lacks_verifiers(state)):
        return None
    count, _ = _limit_demand(state, session, count)
    limit = count + _MAX_SKIPPED_GROUPS
    for group_id in [
        *_select_group_ids(state, session, state.scheduling.reopened_group_ids, limit)
    ]:
        group = state.scheduling.groups[group_id]
        if count and _is_suitable(state, session, group, is_drawn=True):
            count -= _lease_from(state, session, version, group, count, leases)
    return None


def _lease_tasks(
    state: CellState, session: Session, version: int, count: int, leases: list[Sample]
) -> int:
    """Lease open, new and then reclaimed tasks, and return how many of `count` are missing."""
    count -= _lease_open_tasks(state, session, version, count, leases)
    while count and find_admission_block(state) is None:
        group = open_group(state, session.lacks_tools)
        # A slow machine leaves a long problem to others, until enough of them are waiting.
        if (
            _is_suitable(state, session, group)
            or len(state.scheduling.open_group_ids) > _MAX_SKIPPED_GROUPS
        ):
            count -= _lease_from(state, session, version, group, count, leases)
    block = find_admission_block(state) if count else None
    is_disk_full = block is WaitReason.DISK_FULL
    if is_disk_full or block is WaitReason.LEARNER_BUSY:
        if is_disk_full:
            record_contention(state, state.workers[session.worker_id])
        else:
            _record_refusal(state, session)
        has_full_batch = count_backlog(state) >= state.scheduling.samples_per_step
        if not has_full_batch and reclaim_leases(state, session, count):
            count -= _lease_open_tasks(state, session, version, count, leases)
    return count


def _lease_waiting_tasks(
    state: CellState, session: Session, version: int, count: int, leases: list[Sample]
) -> int:
    """Lease the reopened tasks that no better session has taken, and return the missing count."""
    for group_id in [
        *_select_group_ids(
            state, session, state.scheduling.reopened_group_ids, count + _MAX_SKIPPED_GROUPS
        )
    ]:
        group = state.scheduling.groups[group_id]
        if count and _has_waited_for_match(state, group):
            count -= _lease_from(state, session, version, group, count, leases)
    return count


def _has_waited_for_match(state: CellState, group: Group) -> bool:
    return state.time_ms - group.opened_at_ms >= min(
        _MAX_MATCHING_WAIT_MS, state.scheduling.step_duration_ms
    )


def _record_refusal(state: CellState, session: Session) -> None:
    state.batches.step.is_limited = True
    record_contention(state, state.workers[session.worker_id])


def _limit_demand(state: CellState, session: Session, count: int) -> tuple[int, WaitReason | None]:
    """Return how many of `count` leases the session may take, and the reason if they are fewer."""
    worker, wait_reason = state.workers[session.worker_id], None
    # In both cases its samples would be held, and would fill the task limit.
    if worker.worker_id in state.verification.suspicions:
        return 0, WaitReason.THROTTLED
    if is_held_by_long_audit(state, worker.worker_id):
        return 0, WaitReason.STANDBY
    allowed_count = count_allowed_leases(state, worker, session)
    if is_restricted := not can_borrow(state, worker):
        allowed_count = max(0, min(allowed_count, compute_account_capacity(state, worker)))
    if allowed_count < count:
        count, wait_reason = allowed_count, WaitReason.THROTTLED
    if state.time_ms < state.scheduling.contended_until_ms:
        is_restricted = True
        if (allowed_count := count_contended_leases(state, worker)) < count:
            count, wait_reason = allowed_count, WaitReason.STANDBY
    if worker.probation_remaining:
        missing_count = count - _count_newcomer_leases(state, is_restricted)
        # While newcomers' audits are queued, their late leases leave no verifier idle.
        if missing_count > 0 and not get_first_vote_queue(state, True, AuditKind.PROBATION):
            reclaim_leases(state, session, missing_count, only_newcomers=True)
        if (capacity := _count_newcomer_leases(state, is_restricted)) < count:
            count, wait_reason = capacity, WaitReason.PROBATION_QUEUE
    elif is_above_floor(state, worker) and compute_audit_headroom(state) <= 0:
        # Its samples cost fewer audits than a newcomer's, so it is the last to wait.
        count, wait_reason = 0, WaitReason.AUDIT_QUEUE
    return count, wait_reason


def _count_newcomer_leases(state: CellState, is_restricted: bool) -> int:
    count = compute_probation_capacity(state)
    return max(0, min(count, compute_newcomer_capacity(state))) if is_restricted else count


def _lease_open_tasks(
    state: CellState, session: Session, version: int, count: int, leases: list[Sample]
) -> int:
    """Lease from reopened groups first: the rest of each is already waiting, and aging."""
    missing_count, pool_size = count, compute_pool_size(state)
    for group in _find_open_groups(state, session, pool_size, count + _MAX_SKIPPED_GROUPS):
        if _is_suitable(state, session, group, pool_size > 0):
            missing_count -= _lease_from(state, session, version, group, missing_count, leases)
            if not missing_count:
                break
    return count - missing_count


def _find_open_groups(
    state: CellState, session: Session, pool_size: int, limit: int
) -> Iterable[Group]:
    while len(state.scheduling.open_group_ids) < pool_size and find_admission_block(state) is None:
        open_group(state, session.lacks_tools)
    # `_lease_waiting_tasks` has given the session its share of the other reopened groups.
    reopened_ids = _select_group_ids(state, session, state.scheduling.reopened_group_ids, limit)
    group_ids = [
        key
        for key in reopened_ids
        if not _has_waited_for_match(state, state.scheduling.groups[key])
    ]
    group_ids += _select_group_ids(state, session, state.scheduling.open_group_ids, limit)
    groups = map(state.scheduling.groups.__getitem__, group_ids)
    return sort_by_fit(state, session, list(groups)) if pool_size else groups


def _select_group_ids(
    state: CellState, session: Session, group_ids: Iterable[int], limit: int
) -> Iterable[int]:
    """Return the first `limit` groups that the session has the tools for."""
    if session.lacks_tools:
        group_ids = (
            key for key in group_ids if can_run_group(state, session, state.scheduling.groups[key])
        )
    return islice(group_ids, limit)


def _lease_from(
    state: CellState, session: Session, version: int, group: Group, limit: int, leases: list[Sample]
) -> int:
    """Lease the session's even share of the group, so that no group waits on one machine."""
    share = -(-state.settings.group_size // len(state.scheduling.sessions))
    task_ids = group.open_task_ids
    if group.failed_accounts_by_task:
        account = state.workers[session.worker_id].account
        task_ids = list_retryable_tasks(state, group, account) or task_ids
    task_ids = task_ids[: share if share < limit else limit]
    for task_id in task_ids:
        sample = create_sample(state, session, group, task_id, version)
        take_open_task(state, group, task_id, sample.sample_id)
        hold_lease(state, session, sample)
        leases.append(sample)
    return len(task_ids)


def _describe_lease(sample: Sample) -> Lease:
    return Lease(
        sample.sample_id,
        sample.task_id,
        sample.problem_index,
        sample.seed,
        sample.version,
        sample.sampling,
        sample.encoded_environment != b"",
        sample.reservations[0].token_count,
        sample.noise_key,
    )


def _is_suitable(
    state: CellState,
    session: Session,
    group: Group,
    is_placed: bool = False,
    *,
    is_drawn: bool = False,
) -> bool:
    """Return whether the session is likely to finish a task of `group` well inside the window."""
    if _has_waited_for_match(state, group):
        return True
    if group.avoided_worker_id is not None:
        # Not after a timeout: the worker may still reveal the lost lease's sample.
        if state.scheduling.online_worker_count == 1 and group.reported_failures:
            return True
        # Each chance at a reopened task costs a delivery, and the time to use it is unknown.
        if state.time_ms < group.opened_at_ms or not session.delivery_credit:
            return False
        # A demand that gets no new task keeps its credit, so only the gateway's draw is a chance.
        if not is_drawn and find_admission_block(state) is not None:
            return False
        if group.avoided_worker_id == session.worker_id or not is_reliable(
            state.workers[session.worker_id]
        ):
            return False
    if group.failed_accounts_by_task and not list_retryable_tasks(
        state, group, state.workers[session.worker_id].account
    ):
        return False
    available_ms = (state.settings.max_lag + 1) * state.scheduling.step_duration_ms / 2
    token_budget = session.tokens_per_ms * available_ms
    return is_placed or token_budget == 0 or group.expected_token_count <= token_budget
