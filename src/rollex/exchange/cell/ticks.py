"""The maintenance that a cell does as time passes."""

from rollex.exchange.cell import bans, enrollment_pacing
from rollex.exchange.cell.batches import history, seals
from rollex.exchange.cell.retention import archive, compaction
from rollex.exchange.cell.scheduling import (
    admission,
    deadlines,
    disk_pacing,
    intake_budget,
    leases,
    offers,
    reclamation,
    sessions,
    shares,
    tasks,
)
from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification import audits, blocked, delays, timeouts, volunteer_checks
from rollex.exchange.uploads import expire_stagings
from rollex.protocol.commands import Tick

# Per tick. Ending a session costs about as much as eight other records.
_MAX_EXPIRED_SESSIONS = 256


def apply_tick(state: CellState, command: Tick) -> bool:
    limit = command.limit
    state.verification.paused_ms += command.paused_ms
    has_more_work = sessions.expire_sessions(state, min(limit // 8, _MAX_EXPIRED_SESSIONS))
    has_more_work |= leases.expire_stale_samples(state, limit)
    has_more_work |= leases.expire_overdue_leases(state, 2 * limit)
    has_more_work |= reclamation.mark_late_leases(state, 2 * limit)
    shares.advance_period(state)
    intake_budget.update_intake_budget(state, command)
    disk_pacing.update_disk_pace(state)
    tasks.renew_reissue_delay_bound(state)
    volunteer_checks.cancel_overdue_volunteer_checks(state, limit)
    enrollment_pacing.drop_paid_debt(state)
    has_more_work |= bans.drain_ban_queue(state, limit // 2)
    has_more_work |= audits.expire_holds(state, limit)
    has_more_work |= audits.drain_probation_queue(state, limit // 2)
    has_more_work |= timeouts.expire_assignments(state, 2 * limit)
    blocked.release_blocked_workers(state)
    delays.update_delays(state)
    history.record_backlog_peaks(state)
    offers.update_unassignable_tasks(state)
    deadlines.scan_deadlines_if_due(state)
    if not seals.is_seal_burst(state):
        has_more_work |= seals.consume_committed_samples(state, limit)
        has_more_work |= archive.release_covered_batches(state, limit)
    has_more_work |= admission.enforce_retention(state, 2 * limit)
    compaction.skip_evicted_pages(state, limit)
    expire_stagings(state)
    return has_more_work
