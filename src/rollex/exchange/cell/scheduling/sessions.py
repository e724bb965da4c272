"""Worker sessions: a session holds its leases for as long as heartbeats arrive."""

from collections.abc import Callable
from functools import partial
from heapq import heappop

from rollex.exchange.cell.accounts import check_not_banned, get_worker
from rollex.exchange.cell.enrollment_pacing import charge_failed_key
from rollex.exchange.cell.lifecycle import ACKNOWLEDGED
from rollex.exchange.cell.scheduling.leases import abandon_sample, hold_lease, lose_lease
from rollex.exchange.cell.scheduling.losses import record_worker_error
from rollex.exchange.cell.scheduling.state import LeaseLoss, Session
from rollex.exchange.cell.scheduling.tasks import is_task_open, take_open_task
from rollex.exchange.cell.scheduling.throttling import (
    MAX_AVERAGED_SLOTS,
    count_allowed_leases,
    record_session,
)
from rollex.exchange.cell.scheduling.watches import (
    SESSION_TIMEOUT_MS,
    expire_gateway,
    get_last_seen_ms,
    mark_seen,
    remove_watch,
)
from rollex.exchange.cell.state import CellState, Worker
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_SESSIONS_PER_WORKER, MISSED_HEARTBEAT_S
from rollex.protocol.messages import Welcome
from rollex.protocol.operations import AttachSession, DetachSession, ReleaseLeases

# A session that has missed a heartbeat probably belongs to a process that has crashed.
_MIN_EVICTED_SILENCE_MS = int(MISSED_HEARTBEAT_S * 1000)
# Ending a session costs about as much as dropping this many void deadlines.
_DEADLINES_PER_SESSION = 16


def attach_session(
    state: CellState, operation: AttachSession, enroll_worker: Callable[[], Worker]
) -> Welcome:
    """Open or resume a session, and make the ledger and the worker agree on its leases."""
    worker_id = state.worker_ids_by_key.get(operation.public_key)
    session = state.scheduling.sessions.get(operation.session_id)
    if session is not None and session.worker_id != worker_id:
        raise RefusedError(Reason.CONFLICT, f"session_id {operation.session_id} is in use")
    worker = enroll_worker() if worker_id is None else state.workers[worker_id]
    check_not_banned(state, worker)
    _record_connection(worker, operation)
    if session is None:
        session = _open_session(state, worker, operation)
    set_slot_count(state, session, operation.slot_count)
    mark_seen(state.scheduling, session, state.time_ms)
    worker.release, session.lacks_tools = operation.release, operation.lacks_tools
    session.keeps_held_out_leases = operation.keeps_held_out_leases

    held_ids = dict.fromkeys(operation.held_sample_ids)
    for sample_id in [sample_id for sample_id in session.leases if sample_id not in held_ids]:
        lose_lease(state, state.samples[sample_id], LeaseLoss.RELEASED)
    lost_ids = [sample_id for sample_id in held_ids if not _resume_lease(state, session, sample_id)]
    return Welcome(worker.worker_id, worker.account, worker.probation_remaining, lost_ids)


def get_session(state: CellState, worker_id: int, session_id: int) -> Session:
    session = state.scheduling.sessions.get(session_id)
    # A ban ends the worker's sessions.
    if session is None or session.worker_id != worker_id:
        check_not_banned(state, get_worker(state, worker_id))
        raise RefusedError(Reason.UNKNOWN_SESSION, f"session {session_id} has ended; reconnect")
    return session


def set_slot_count(state: CellState, session: Session, slot_count: int) -> None:
    state.scheduling.slot_count += slot_count - session.slot_count
    session.slot_count = slot_count
    record_session(state.workers[session.worker_id], session)


def release_leases(state: CellState, operation: ReleaseLeases) -> None:
    session = get_session(state, operation.worker_id, operation.session_id)
    release = operation.release
    loss = LeaseLoss.RELEASED
    if release.is_failure:
        loss = LeaseLoss.EXCEEDED_MEMORY if release.exceeds_memory else LeaseLoss.FAILED
    if not release.is_failure:
        _record_held_leases(state, session)
    for sample_id in release.sample_ids:
        if sample_id in session.leases:
            abandon_sample(state, state.samples[sample_id], loss)
            if release.detail:
                record_worker_error(state, release.detail)


def detach_session(state: CellState, operation: DetachSession) -> None:
    session = get_session(state, operation.worker_id, operation.session_id)
    _record_held_leases(state, session)
    end_session(state, session, LeaseLoss.RELEASED)


def _record_held_leases(state: CellState, session: Session) -> None:
    """A pause or a stop returns every lease at once, which may be more than the slots cover."""
    if len(session.leases) > MAX_AVERAGED_SLOTS:
        record_session(state.workers[session.worker_id], session)


def end_session(state: CellState, session: Session, loss: LeaseLoss) -> None:
    for sample in state.samples.find_all([*session.leases]):
        if sample.repeated_sample_id is None:
            state.get_group(sample.task_id).interrupted_ids += (sample.sample_id,)
        lose_lease(state, sample, loss)
    del state.scheduling.sessions[session.session_id]
    remove_watch(state.scheduling, session)
    worker = state.workers[session.worker_id]
    worker.session_ids.remove(session.session_id)
    state.scheduling.online_worker_count -= not worker.session_ids
    state.scheduling.slot_count -= session.slot_count
    charge_failed_key(state, worker)


def expire_sessions(state: CellState, limit: int) -> bool:
    """End up to `limit` silent sessions, and return whether the limit was reached."""
    has_more_work, deadlines = expire_gateway(state), state.scheduling.session_deadlines
    budget = limit * _DEADLINES_PER_SESSION
    while budget > 0 and deadlines and deadlines[0][0] < state.time_ms:
        deadline_ms, session_id = heappop(deadlines)
        session, budget = state.scheduling.sessions.get(session_id), budget - 1
        if (
            session is not None
            and session.gateway_id is None
            and session.last_seen_ms + SESSION_TIMEOUT_MS == deadline_ms
        ):
            record_session(state.workers[session.worker_id], session)
            end_session(state, session, LeaseLoss.TIMED_OUT)
            budget -= _DEADLINES_PER_SESSION - 1
    return has_more_work or budget <= 0


def _record_connection(worker: Worker, operation: AttachSession) -> None:
    """Refuse an operation that waited in one gateway while the worker moved to another."""
    indexes = worker.connection_indexes
    if operation.connection_index < indexes.get(operation.session_id, 0):
        raise RefusedError(Reason.UNKNOWN_SESSION, "the session has a newer connection")
    worker.connection_indexes = {key: indexes[key] for key in worker.session_ids if key in indexes}
    if operation.connection_index:
        worker.connection_indexes[operation.session_id] = operation.connection_index


def _open_session(state: CellState, worker: Worker, operation: AttachSession) -> Session:
    if len(worker.session_ids) >= MAX_SESSIONS_PER_WORKER:
        sessions = [state.scheduling.sessions[session_id] for session_id in worker.session_ids]
        least_recent = min(sessions, key=partial(get_last_seen_ms, state.scheduling))
        silence_ms = state.time_ms - get_last_seen_ms(state.scheduling, least_recent)
        if silence_ms < _MIN_EVICTED_SILENCE_MS:
            # The evicted worker would reconnect and evict the next one.
            raise RefusedError(
                Reason.RATE_LIMITED,
                f"{len(sessions)} other workers run with this identity, which is the limit; "
                "delete identity.json on each copy and join again with an invite",
            )
        end_session(state, least_recent, LeaseLoss.RELEASED)
    session = Session(operation.session_id, worker.worker_id, 0, state.time_ms)
    state.scheduling.sessions[session.session_id] = session
    state.scheduling.online_worker_count += not worker.session_ids
    worker.session_ids.append(session.session_id)
    return session


def _resume_lease(state: CellState, session: Session, sample_id: int) -> bool:
    """Return whether the sample is still worth finishing.

    A lost lease is held again only once, if it ended with its session, and within the session's
    limit. Otherwise a worker could keep the task, and its group's, from all others.
    """
    sample = state.samples.get(sample_id)
    if sample is None or sample.worker_id != session.worker_id:
        return False
    if sample.session_id:
        return True
    can_win = (
        sample.state < ACKNOWLEDGED
        and state.is_fresh(sample)
        # The overdue scan visits each lease once.
        and sample_id > state.scheduling.overdue_cursor
        and is_task_open(state, sample.task_id)
    )
    if not can_win:
        return False
    group, worker = state.get_group(sample.task_id), state.workers[session.worker_id]
    is_interrupted = sample_id in group.interrupted_ids and sample_id not in group.resumed_ids
    if is_interrupted and count_allowed_leases(state, worker, session):
        group.resumed_ids += (sample_id,)
        take_open_task(state, group, sample.task_id, sample_id)
        hold_lease(state.scheduling, worker, session, sample)
    return True
