"""Every sample was re-executed during probation, and only the floor's share after it."""

from rollex.exchange.cell.state import AuditKind, CellState, Worker
from rollex.protocol.samples import Sample


def draw_audit(state: CellState, worker: Worker, sample: Sample) -> AuditKind | None:
    draw = state.draw_uniform(b"audit", sample.task_id, worker.worker_id)
    if draw < state.settings.verification.min_audit_rate:
        return AuditKind.FLOOR
    return AuditKind.PROBATION if worker.probation_remaining else None
