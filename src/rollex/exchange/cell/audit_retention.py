"""Which audits stay pending, with their payloads and weights, after their versions have expired."""

from collections.abc import Iterable

from rollex.exchange.cell.assignments import compute_stall_timeout_ms, has_responsive_verifier
from rollex.exchange.cell.state import Audit, CellState, Suspicion, Verifier

_RETENTION_TO_STALL_RATIO = 5
# A payload that makes each verifier exit must still expire.
MAX_RETAINED_ASSIGNMENTS = 8


def retain_audits(state: CellState, audits: Iterable[Audit]) -> None:
    """Give a verifier that takes one of `audits` now the time to report a verdict with evidence."""
    duration_ms = int(_RETENTION_TO_STALL_RATIO * compute_stall_timeout_ms(state, True))
    for audit in audits:
        audit.retained_until_ms = state.time_ms + duration_ms


def retain_stalled_audits(state: CellState) -> None:
    """Queued audits also stay while every verifier is stalled.

    If they all lack weights, no payload is the cause, so assigned audits stay too.
    """
    if not state.verifiers:
        return
    if is_audit_outage(state):
        retain_audits(state, state.audits.values())
    elif not has_responsive_verifier(state, True):
        retain_audits(state, (each for each in state.audits.values() if not each.assignment_count))


def record_failed_controls(state: CellState, verifier: Verifier) -> None:
    """No pending payload has caused this exit, so the assignments so far do not count."""
    for sample_id, audit in state.audits.items():
        audit.assignment_count = min(audit.assignment_count, 1)
        if sample_id in verifier.audit_ids:
            state.audit_queues[audit.kind].setdefault(sample_id, state.time_ms)


def is_audit_retained(state: CellState, audit: Audit) -> bool:
    if audit.assignment_count > MAX_RETAINED_ASSIGNMENTS:
        return False
    is_recent = state.time_ms < audit.retained_until_ms
    return is_recent or is_verifier_outage(state) or is_audit_suspected(state, audit)


def is_audit_suspected(state: CellState, audit: Audit) -> bool:
    suspicions = state.suspicions.get(audit.sample.worker_id, ())
    return Suspicion(audit.sample.sample_id, True) in suspicions


def is_audit_running(state: CellState, sample_id: int) -> bool:
    return any(sample_id in verifier.audit_ids for verifier in state.verifiers.values())


def is_verifier_outage(state: CellState) -> bool:
    return not state.verifiers


def is_audit_outage(state: CellState) -> bool:
    """Return whether no verifier is online and able to download weights."""
    return all(verifier.is_download_stalled for verifier in state.verifiers.values())


def list_audit_versions(state: CellState) -> list[int]:
    """Return the versions whose weights the pending audits need."""
    versions = set()
    for audit in state.audits.values():
        versions.add(audit.sample.version)
        versions.update(segment.version for segment in audit.sample.segments)
    return sorted(versions)
