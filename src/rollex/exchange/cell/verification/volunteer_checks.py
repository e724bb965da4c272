"""Volunteer checkers, who can accuse but never clear.

A checker gets an ordinary lease that repeats another account's sample, and never sees that
sample. A mismatch sends both samples to a verifier. A match changes nothing, so colluders gain
nothing by agreeing.
"""

from itertools import islice

from rollex.exchange.cell.lifecycle import DUPLICATE, create_sample, set_sample_state
from rollex.exchange.cell.scheduling.leases import (
    cancel_volunteer_check,
    end_volunteer_check,
    hold_lease,
)
from rollex.exchange.cell.scheduling.state import Session
from rollex.exchange.cell.scheduling.tasks import can_run_group
from rollex.exchange.cell.state import CellState, increment_count
from rollex.exchange.cell.verification.audits import start_audit
from rollex.exchange.cell.verification.state import AuditKind
from rollex.protocol.samples import Sample

# Pending audits that one account's accusations may cause.
_MAX_ACCUSATIONS_PER_ACCOUNT = 8
_MAX_CANDIDATES = 64
_MIN_CHECK_TIMEOUT_MS = 5_000
_TIMEOUT_TO_SAMPLE_TIME_RATIO = 4


def lease_volunteer_checks(
    state: CellState, session: Session, version: int, count: int
) -> list[Sample]:
    """Lease up to `count` checks of the riskiest recent samples."""
    checker = state.workers[session.worker_id]
    if checker.probation_remaining or not _can_accuse(state, checker.account):
        return []
    recent_ids = list(islice(reversed(state.verification.checkable_ids), _MAX_CANDIDATES))
    candidates = [
        sample
        for sample in state.samples.find_all(recent_ids)
        if sample.version == version
        and not sample.segments
        and can_run_group(state, session, state.get_group(sample.task_id))
        and state.workers[sample.worker_id].account != checker.account
    ]
    candidates.sort(key=lambda sample: -state.verification.hold_risks[sample.sample_id])
    checks = []
    for sample in candidates[:count]:
        # The hold stays: otherwise a colluder's lease would cancel the chance of a spare audit.
        digest = state.verification.checkable_ids.pop(sample.sample_id)
        state.verification.repeated_digests[sample.sample_id] = digest
        group = state.get_group(sample.task_id)
        check = create_sample(state, checker, group, sample.task_id, version)
        check.repeated_sample_id = sample.sample_id
        hold_lease(state.scheduling, checker, session, check)
        state.verification.volunteer_checks[sample.sample_id] = check.sample_id
        checks.append(check)
    return checks


def finish_volunteer_check(
    state: CellState, check: Sample, repeated: Sample, generation_digest: bytes | None
) -> None:
    accuser = state.workers[check.worker_id].account
    is_comparable = check.version == repeated.version and not check.segments
    # The rescore decides between two claims, so those alone must not cost two audits.
    expected_digest = state.verification.repeated_digests.get(repeated.sample_id)
    is_match = check.payload_digest == repeated.payload_digest or (
        generation_digest is not None and generation_digest == expected_digest
    )
    if is_comparable and not is_match and _can_accuse(state, accuser):
        start_audit(state, repeated, AuditKind.SUSPICION, accuser)
        start_audit(state, check, AuditKind.SUSPICION, accuser)
    set_sample_state(state, check, DUPLICATE)
    increment_count(state.totals.lost_token_counts, DUPLICATE.name.lower(), check.token_count)
    end_volunteer_check(state, repeated.sample_id)


def cancel_late_volunteer_checks(state: CellState) -> None:
    """Stop waiting for checks of samples that are in their last fresh step."""
    last_fresh_version = state.version - state.settings.max_lag
    for sample_id in list(state.verification.volunteer_checks):
        if state.samples[sample_id].version <= last_fresh_version:
            cancel_volunteer_check(state, sample_id)


def cancel_overdue_volunteer_checks(state: CellState, limit: int) -> None:
    """A check holds its worker's later samples, so it can stop the versions that would end it."""
    timeout_ms = max(
        _MIN_CHECK_TIMEOUT_MS, _TIMEOUT_TO_SAMPLE_TIME_RATIO * state.scheduling.mean_sample_ms
    )
    for sample_id, check_id in list(islice(state.verification.volunteer_checks.items(), limit)):
        if state.time_ms - state.samples[check_id].leased_at_ms <= timeout_ms:
            return
        cancel_volunteer_check(state, sample_id)


def _can_accuse(state: CellState, account: str) -> bool:
    return state.verification.accusation_counts.get(account, 0) < _MAX_ACCUSATIONS_PER_ACCOUNT
