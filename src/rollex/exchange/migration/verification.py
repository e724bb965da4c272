"""Format 5 had verifier processes and their attempts, where format 6 has hosts and their votes.

No attempt names its host, so each pending check starts again without votes. A suspicion stays, and
so do the samples that it holds. A pending rescore has no recorded claim, so it needs a quorum.
"""

import copy
from typing import Any

from rollex.exchange.cell.verification.audits import advance_worker
from rollex.exchange.cell.verification.checks import update_queue
from rollex.exchange.migration.records import Record
from rollex.exchange.state import State
from rollex.protocol.samples import SampleState

_MOVED_FIELDS = """probation_queue hold_deadlines hold_risks checkable_ids audit_credit
    checker_credit volunteer_checks accusation_counts"""
_DELETED_FIELDS = """verifiers expired_verifier_sequences rescore_queue audits audit_queues
    check_latencies_ms failed_attempts suspicions suspected_rescores ended_rescores rescore_exits
    earlier_run_ids has_concurrent_verifiers verifier_rejoin_deadline_ms has_failed_controls
    failed_control_score lenient_control_score underclaim_requeued_at_ms is_verification_behind
    long_audit_worker_ids long_audit_task_count audits_per_step"""


def convert_checks(state: Record) -> None:
    cell = state.cell
    verification = Record(**{name: vars(cell).pop(name) for name in _MOVED_FIELDS.split()})
    _remove_owed_audits(state, verification)
    verification.rescores, verification.audits = _convert_rescores(cell), _convert_audits(cell)
    verification.audit_latency_ms, verification.suspicions = cell.check_latencies_ms[True], {}
    verification.audit_latency_weight = float(verification.audit_latency_ms > 0)
    del cell.step.audit_count
    for worker_id, suspicions in cell.suspicions.items():
        for each in suspicions:
            checks = verification.audits if each.is_audit else verification.rescores
            # The next tick would have removed one whose check has ended.
            if (check := checks.get(each.sample_id)) is not None:
                check.is_suspected = True
                check.credit = check.credit or copy.copy(cell.workers[worker_id].trust)
                check_ids = verification.suspicions.setdefault(worker_id, [])
                check_ids.append((each.is_audit, each.sample_id))
    for name in _DELETED_FIELDS.split():
        delattr(cell, name)
    cell.verification = verification


def queue_checks(state: State) -> None:
    cell = state.cell
    deferred_ids = {key for worker in cell.workers.values() for key in worker.deferred_rescore_ids}
    for is_audit in (False, True):
        for sample_id, check in cell.verification.get_checks(is_audit).items():
            if is_audit or check.is_suspected or sample_id not in deferred_ids:
                update_queue(cell, is_audit, sample_id, check)
    for worker in cell.workers.values():
        advance_worker(cell, worker)


def _remove_owed_audits(state: Record, verification: Record) -> None:
    """0.6.0 released the samples behind a lost audit. Ticks and seals now re-execute those."""
    trusts = [audit.credit_at_draw for audit in state.cell.audits.values()]
    for remote in state.root.remote_cells.values():
        trusts += (each.counts.trust for each in remote.enrollments if each.counts)
    for worker in state.cell.workers.values():
        trusts.append(worker.trust)
        if worker.trust.has_raised_audit_rate:
            verification.probation_queue[worker.worker_id] = None
    for trust in filter(None, trusts):
        del trust.owed_audit_count, trust.has_raised_audit_rate


def _convert_rescores(cell: Record) -> dict[int, Record]:
    copies = cell.suspected_rescores | cell.ended_rescores
    samples = copies | {
        sample.sample_id: sample
        for page in cell.samples.pages.values()
        for sample in page
        if sample.state == SampleState.ACKNOWLEDGED and sample.reward is None
    }
    return {
        key: _create_check(cell, samples[key], claim=None, sample=copies.get(key), credit=None)
        for key in sorted(samples)
    }


def _convert_audits(cell: Record) -> dict[int, Record]:
    checks = {}
    for key, audit in cell.audits.items():
        credit = audit.credit_at_draw or copy.copy(cell.workers[audit.sample.worker_id].trust)
        checks[key] = _create_check(
            cell,
            audit.sample,
            claim=0.0,
            sample=audit.sample,
            kind=audit.kind,
            accuser=audit.accuser,
            # The worker of a detached audit has paid for it already.
            credit=None if audit.is_detached else credit,
        )
    return checks


def _create_check(cell: Record, checked: Record, **fields: Any) -> Record:
    return Record(
        worker_id=checked.worker_id,
        started_at_ms=cell.time_ms,
        earlier_run_id=cell.earlier_run_ids.get(checked.sample_id),
        **fields,
    )
