"""Format 5 logged heartbeats. No gateway watches its sessions, so each gets a deadline."""

from rollex.exchange.cell.scheduling.watches import mark_seen
from rollex.exchange.migration.records import Record
from rollex.exchange.state import State


def remove_heartbeat_fields(state: Record) -> None:
    for name in ("session_ids_by_second", "next_session_expiry_ms", "session_counts_by_version"):
        vars(state.cell).pop(name, None)
    for session in state.cell.sessions.values():
        del session.version


def add_deadlines(state: State) -> None:
    scheduling = state.cell.scheduling
    for session in scheduling.sessions.values():
        mark_seen(scheduling, session, session.last_seen_ms)
