"""When a session was last seen: at its gateway's last operation while that gateway watches it.

Otherwise it has an entry in `session_deadlines`. A gateway is told of each watch that ends.
"""

from heapq import heappush

from rollex.exchange.cell.scheduling.state import Gateway, SchedulingState, Session
from rollex.exchange.cell.state import CellState, increment_count
from rollex.protocol.limits import GATEWAY_RENEWAL_INTERVAL_S, SESSION_TIMEOUT_S
from rollex.protocol.operations import UpdateSessions

SESSION_TIMEOUT_MS = int(SESSION_TIMEOUT_S * 1000)
# The sessions of a gateway that has been silent for longer may be counted at another one.
_MAX_COUNT_AGE_MS = int(3000 * GATEWAY_RENEWAL_INTERVAL_S)


def renew_gateway(state: CellState, operation: UpdateSessions) -> tuple[Gateway, bool]:
    """Return the gateway's record, and whether it is new."""
    scheduling, gateway_id = state.scheduling, operation.gateway_id
    gateway = scheduling.gateways.get(gateway_id)
    if is_new := gateway is None or gateway.sequence + 1 != operation.sequence:
        _remove_gateway(scheduling, gateway_id)
        scheduling.gateways[gateway_id] = Gateway()
    gateway = scheduling.gateways[gateway_id]
    gateway.sequence, gateway.last_seen_ms = operation.sequence, state.time_ms
    if operation.version_counts is not None:
        gateway.version_counts, gateway.counted_at_ms = operation.version_counts, state.time_ms
        gateway.intake_delay = operation.intake_delay
    for session_id, silence_ms in operation.silences:
        if session_id in gateway.session_ids:
            session = scheduling.sessions[session_id]
            mark_seen(scheduling, session, max(session.last_seen_ms, state.time_ms - silence_ms))
    return gateway, is_new


def start_watch(state: CellState, session: Session, gateway_id: int) -> None:
    remove_watch(state.scheduling, session)
    gateway = state.scheduling.gateways[gateway_id]
    gateway.session_ids[session.session_id] = None
    gateway.unwatched_ids.pop(session.session_id, None)
    session.gateway_id, session.last_seen_ms = gateway_id, state.time_ms


def remove_watch(scheduling: SchedulingState, session: Session) -> None:
    """The caller ends the session, watches it or gives it a deadline."""
    if session.gateway_id is not None:
        gateway = scheduling.gateways[session.gateway_id]
        del gateway.session_ids[session.session_id]
        gateway.unwatched_ids[session.session_id] = session.gateway_id = None


def mark_seen(scheduling: SchedulingState, session: Session, time_ms: int) -> None:
    """End the session's watch, and let its timeout run from `time_ms`."""
    remove_watch(scheduling, session)
    session.last_seen_ms = time_ms
    heappush(scheduling.session_deadlines, (time_ms + SESSION_TIMEOUT_MS, session.session_id))


def notify_gateway(scheduling: SchedulingState, session: Session) -> None:
    """End the session's watch, so that its gateway sends a request for it."""
    if session.gateway_id is not None:
        mark_seen(scheduling, session, get_last_seen_ms(scheduling, session))


def get_last_seen_ms(scheduling: SchedulingState, session: Session) -> int:
    if session.gateway_id is None:
        return session.last_seen_ms
    return scheduling.gateways[session.gateway_id].last_seen_ms


def expire_gateway(state: CellState) -> bool:
    """Remove one gateway whose sessions have timed out, and return whether there was one."""
    for gateway_id, gateway in state.scheduling.gateways.items():
        if gateway.last_seen_ms + SESSION_TIMEOUT_MS < state.time_ms:
            _remove_gateway(state.scheduling, gateway_id)
            return True
    return False


def count_sessions_by_version(state: CellState) -> dict[int, int]:
    counts: dict[int, int] = {}
    for gateway in state.scheduling.gateways.values():
        if state.time_ms - gateway.counted_at_ms <= _MAX_COUNT_AGE_MS:
            for version, count in gateway.version_counts.items():
                if version <= state.version:
                    increment_count(counts, version, count)
    return counts


def _remove_gateway(scheduling: SchedulingState, gateway_id: int) -> None:
    if (gateway := scheduling.gateways.pop(gateway_id, None)) is not None:
        for session_id in gateway.session_ids:
            session = scheduling.sessions[session_id]
            session.gateway_id = None
            mark_seen(scheduling, session, gateway.last_seen_ms)
