"""A long audit or suspicion holds a worker's samples, and so their groups. Others replace those."""

from rollex.exchange.cell.assignments import compute_check_timeout_ms
from rollex.exchange.cell.lifecycle import ACKNOWLEDGED
from rollex.exchange.cell.state import CellState, IdSet


def update_long_audits(state: CellState) -> None:
    cutoff_ms = state.time_ms - max(state.step_duration_ms, compute_check_timeout_ms(state, True))
    worker_ids: IdSet = {}
    for verifier in state.verifiers.values():
        for audit in map(state.audits.get, verifier.audit_ids):
            if audit and not audit.is_detached and audit.first_assigned_at_ms < cutoff_ms:
                worker_ids[audit.sample.worker_id] = None
    for worker_id, suspicions in state.suspicions.items():
        attempts = state.failed_attempts[suspicions[0].is_audit][suspicions[0].sample_id]
        if any(entry.reported_at_ms < cutoff_ms for entry in attempts.values()):
            worker_ids[worker_id] = None
    group_ids = {
        sample.task_id // state.settings.group_size
        for worker_id in worker_ids
        for sample in state.samples.find_all(state.workers[worker_id].unverified_ids)
        if sample.state is ACKNOWLEDGED
    }
    state.long_audit_worker_ids = worker_ids
    state.long_audit_task_count = sum(state.groups[key].unfinished_count for key in group_ids)
