"""Decides which samples are re-executed, and when a sample counts as verified.

A sample is verified once it is rescored and no check is pending for it or for a sample that its
worker had acknowledged before it. The second condition stops a burst of forgeries at the first
one that is drawn. It ignores optional checks, and the rescores in `skipped_rescores`.
"""

import sys
from collections.abc import Iterable
from itertools import takewhile

from msgspec.structs import replace

from rollex.exchange.cell.batches.state import AbortAction
from rollex.exchange.cell.lifecycle import (
    ACKNOWLEDGED,
    CLAIMED,
    VERIFIED,
    set_sample_state,
    verify_samples,
)
from rollex.exchange.cell.state import CellState, Worker, increment_count
from rollex.exchange.cell.verification.checks import (
    FIRST_VOTE_KEYS,
    copy_sample,
    enqueue_check,
    update_queue,
)
from rollex.exchange.cell.verification.holds import (
    remove_expired_holds,
    remove_hold,
    select_spare_audits,
)
from rollex.exchange.cell.verification.state import AuditKind, Check, CheckId
from rollex.exchange.cell.verification.trust import compute_audit_rate, earn_credit
from rollex.protocol.operations import RevealSample
from rollex.protocol.records import Account, Trust
from rollex.protocol.samples import Sample

# Bounds the burst of optional checks after a period in which none could run.
_MAX_CREDIT = 256.0
_RESCORE_KEY = FIRST_VOTE_KEYS[0]
_FLOOR, _PROBATION, _SPARE = AuditKind.FLOOR, AuditKind.PROBATION, AuditKind.SPARE


def start_verification(
    state: CellState, acknowledged: list[tuple[Worker, Sample, RevealSample]]
) -> None:
    """Queue the rescores of newly acknowledged samples and make their audit draws."""
    verification, settings = state.verification, state.settings.verification
    count, time_ms = len(acknowledged), state.time_ms
    verification.audit_credit = _add_credit(
        verification.audit_credit, count * settings.max_audit_rate
    )
    if settings.checker_rate:
        credit = _add_credit(verification.checker_credit, count * settings.checker_rate)
        verification.checker_credit = credit
    floor, scale = settings.min_audit_rate, settings.probation_count
    rescores, queued_ids = verification.rescores, []
    draws = state.draw_uniforms(b"audit", [each[1].sample_id for each in acknowledged])
    for (worker, sample, reveal), draw in zip(acknowledged, draws, strict=True):
        sample_id, trust = sample.sample_id, worker.trust
        worker.unverified_ids.append(sample_id)
        # `list_later_sample_ids` needs the order of acknowledgement.
        worker.sample_ids[sample_id] = worker.sample_ids.pop(sample_id)
        worker.samples_since_audit += 1
        # Before the sample earns credit, which its audit puts at stake.
        if draw < floor:
            start_audit(state, sample, _FLOOR)
        elif (
            draw < compute_audit_rate(trust, scale, sample.token_count)
            if scale
            else worker.probation_remaining
        ):
            start_audit(state, sample, _PROBATION)
        earn_credit(trust, sample.token_count)
        check = rescores[sample_id] = Check(
            sample.worker_id, time_ms, reveal.claimed_score, None, draw, reveal.generation_digest
        )
        if worker.probation_remaining:
            # A forger chooses how long scoring takes, but not how long a re-execution takes.
            worker.deferred_rescore_ids.append(sample_id)
            _queue_deferred_rescores(state, worker)
        else:
            check.queue_key = _RESCORE_KEY
            queued_ids.append(sample_id)
    if queued_ids:
        queue = verification.queues[False].setdefault(_RESCORE_KEY, {})
        queue |= dict.fromkeys(queued_ids, state.check_time_ms)


def start_audit(
    state: CellState, sample: Sample, kind: AuditKind, accuser: str | None = None
) -> None:
    """Queue a re-execution of an unconsumed sample, unless one is pending or has passed."""
    verification, sample_id = state.verification, sample.sample_id
    if sample.is_reexecuted or sample_id in verification.audits:
        return
    worker = state.workers[sample.worker_id]
    if sample.state is VERIFIED or sample.state is CLAIMED:
        if (action := state.batches.prepared_ids.get(sample_id)) is not None:
            state.batches.prepared_ids[sample_id] = max(action, AbortAction.AUDIT)
            return
        set_sample_state(state, sample, ACKNOWLEDGED)
        worker.unverified_ids.insert(0, sample_id)
    remove_hold(state, sample_id)
    check = verification.audits[sample_id] = Check(
        worker.worker_id,
        state.time_ms,
        0.0,
        kind=kind,
        credit=replace(worker.trust),
        accuser=accuser,
    )
    copy_sample(state, check, sample)
    enqueue_check(state, True, sample_id, check, FIRST_VOTE_KEYS[kind])
    worker.samples_since_audit = 0
    if accuser is not None:
        increment_count(verification.accusation_counts, accuser)
    if kind is not _PROBATION:
        verification.audit_credit = _add_credit(verification.audit_credit, -1)


def list_later_sample_ids(state: CellState, sample: Sample) -> list[int]:
    """Return the worker's live samples that it had not yet acknowledged before `sample`."""
    sample_ids = reversed(state.workers[sample.worker_id].sample_ids)
    return [*takewhile(sample.sample_id.__ne__, sample_ids)][::-1]


def withhold_sample(state: CellState, sample: Sample) -> None:
    """Audit a claimed sample, and make its worker's later ones wait as behind a drawn audit."""
    sample.was_withheld = True
    if sample.state is CLAIMED:
        unverify_samples(state, state.samples.find_all(list_later_sample_ids(state, sample)))
    start_audit(state, sample, AuditKind.SUSPICION)


def start_requested_audit(state: CellState, sample: Sample) -> None:
    """Audit a sample whose rescore was slow, had a wrong prefix or ended verifiers."""
    if state.settings.verification.max_audit_rate > 0 and state.is_fresh(sample):
        start_audit(state, sample, AuditKind.SUSPICION)


def suspect_worker(state: CellState, is_audit: bool, sample: Sample, check: Check) -> None:
    """Hold all of the worker's unconsumed samples until `check` ends."""
    if check.is_suspected:
        return
    worker = state.workers[check.worker_id]
    check.is_suspected, check.credit = True, check.credit or replace(worker.trust)
    copy_sample(state, check, sample)
    check_ids = state.verification.suspicions.setdefault(worker.worker_id, [])
    check_ids.append(CheckId(is_audit, sample.sample_id))
    if len(check_ids) == 1:
        hold_suspected_samples(state, state.samples.find_all(worker.sample_ids))


def start_probation(state: CellState, worker: Worker) -> None:
    """Re-execute everything of the worker's that is unconsumed; its next pass ends this."""
    worker.probation_remaining = max(worker.probation_remaining, 1)
    start_probation_audits(state, state.samples.find_all(worker.sample_ids))


def start_account_probation(state: CellState, account: Account, audit_limit: int | None) -> None:
    """Re-execute everything of the account's that is unconsumed, and treat its workers as new."""
    count = state.settings.verification.probation_count
    for worker_id in account.worker_ids:
        worker = state.workers[worker_id]
        worker.trust, worker.probation_remaining = Trust(), max(worker.probation_remaining, count)
        # A run that draws no audits may have no verifier for them.
        if worker.probation_remaining or state.settings.verification.max_audit_rate:
            state.verification.probation_queue[worker_id] = None
    drain_probation_queue(state, sys.maxsize if audit_limit is None else audit_limit)


def drain_probation_queue(state: CellState, limit: int) -> bool:
    """Audit whole workers until they have had `limit` samples; return whether any remain."""
    while state.verification.probation_queue and limit > 0:
        worker = state.workers[next(iter(state.verification.probation_queue))]
        del state.verification.probation_queue[worker.worker_id]
        start_probation_audits(state, state.samples.find_all(worker.sample_ids))
        limit -= len(worker.sample_ids) or 1
    return bool(state.verification.probation_queue)


def start_probation_audits(state: CellState, samples: list[Sample]) -> None:
    for sample in samples:
        if ACKNOWLEDGED <= sample.state <= CLAIMED and state.is_fresh(sample):
            start_audit(state, sample, AuditKind.PROBATION)


def hold_suspected_samples(state: CellState, samples: list[Sample]) -> None:
    """Make those of `samples` unverified whose worker is in `state.verification.suspicions`."""
    suspicions = state.verification.suspicions
    unverify_samples(state, [sample for sample in samples if sample.worker_id in suspicions])


def unverify_samples(state: CellState, samples: list[Sample]) -> None:
    for sample in reversed(samples):
        is_verified = sample.state is VERIFIED or sample.state is CLAIMED
        is_prepared = sample.sample_id in state.batches.prepared_ids
        if is_verified and not is_prepared:
            set_sample_state(state, sample, ACKNOWLEDGED)
            state.workers[sample.worker_id].unverified_ids.insert(0, sample.sample_id)


def advance_worker(state: CellState, worker: Worker) -> None:
    advance_workers(state, [worker])


def advance_workers(state: CellState, workers: Iterable[Worker]) -> None:
    """Mark each worker's samples verified, in order, up to the first with a pending check."""
    verification, get_sample = state.verification, state.samples.get
    audits, holds = verification.audits, verification.hold_deadlines
    suspicions, volunteer_checks = verification.suspicions, verification.volunteer_checks
    released, skipped_ids = [], []
    for worker in workers:
        if worker.deferred_rescore_ids:
            _queue_deferred_rescores(state, worker)
        if suspicions and worker.worker_id in suspicions:
            continue
        unverified_ids, released_count = worker.unverified_ids, 0
        for sample_id in unverified_ids:
            if sample_id in holds or sample_id in volunteer_checks:
                break
            if sample_id in audits and not audits[sample_id].is_optional:
                break
            sample = get_sample(sample_id)
            if sample is not None and sample.state is ACKNOWLEDGED:
                if sample.reward is not None:
                    released.append(sample)
                elif sample_id in verification.skipped_rescores:
                    skipped_ids.append(sample_id)
                else:
                    break
            released_count += 1
        if skipped_ids:
            unverified_ids[:released_count], skipped_ids = skipped_ids, []
        elif released_count:
            del unverified_ids[:released_count]
    verify_samples(state, released)


def expire_holds(state: CellState, limit: int) -> bool:
    """End up to `limit` holds that are due, and return whether the limit was reached."""
    samples, workers = state.samples.find_all(remove_expired_holds(state, limit)), state.workers
    advance_workers(state, [workers[sample.worker_id] for sample in samples])
    return len(samples) == limit


def start_spare_audits(state: CellState, count: int) -> None:
    for sample in state.samples.find_all(select_spare_audits(state, count)):
        start_audit(state, sample, _SPARE)


def _queue_deferred_rescores(state: CellState, worker: Worker) -> None:
    """Queue them in order, up to the first sample whose re-execution is pending."""
    audits = state.verification.audits
    sample_ids = list(
        takewhile(
            lambda key: key not in audits or audits[key].is_optional, worker.deferred_rescore_ids
        )
    )
    del worker.deferred_rescore_ids[: len(sample_ids)]
    for sample_id in sample_ids:
        if (check := state.verification.rescores.get(sample_id)) is not None:
            update_queue(state, False, sample_id, check)


def _add_credit(credit: float, amount: float) -> float:
    credit += amount
    if credit > _MAX_CREDIT:
        return _MAX_CREDIT
    return credit if credit > -_MAX_CREDIT else -_MAX_CREDIT
