"""A long audit or retry holds a worker's samples, and so their groups. Others replace those."""

from rollex.exchange.cell.assignments import compute_check_timeout_ms, find_pending_rescore
from rollex.exchange.cell.lifecycle import ACKNOWLEDGED
from rollex.exchange.cell.state import CellState, IdSet


def update_long_audits(state: CellState) -> None:
    cutoff_ms = state.time_ms - max(state.step_duration_ms, compute_check_timeout_ms(state, True))
    worker_ids: IdSet = {}
    for verifier in state.verifiers.values():
        for audit in map(state.audits.get, verifier.audit_ids):
            if audit and not audit.is_detached and audit.first_assigned_at_ms < cutoff_ms:
                worker_ids[audit.sample.worker_id] = None
    for is_audit in (False, True):
        for key, attempts in state.failed_attempts[is_audit].items():
            sample = state.audits[key].sample if is_audit else find_pending_rescore(state, key)
            if sample and any(entry.reported_at_ms < cutoff_ms for entry in attempts.values()):
                worker_ids[sample.worker_id] = None
    group_ids = {
        sample.task_id // state.settings.group_size
        for worker_id in worker_ids
        for sample in state.samples.find_all(state.workers[worker_id].unverified_ids)
        if sample.state is ACKNOWLEDGED
    }
    state.long_audit_worker_ids = worker_ids
    state.long_audit_task_count = sum(state.groups[key].unfinished_count for key in group_ids)
