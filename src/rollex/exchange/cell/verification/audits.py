"""Decides which samples are re-executed, and when a sample counts as verified.

A sample is verified once it is rescored and no check is pending for it or for a sample that its
worker had acknowledged before it. The second condition stops a burst of forgeries at the first
one that is drawn.
"""

import math
import sys
from itertools import islice, takewhile
from operator import itemgetter

from msgspec.structs import replace

from rollex.exchange.cell.batches.state import AbortAction
from rollex.exchange.cell.lifecycle import (
    ACKNOWLEDGED,
    CLAIMED,
    VERIFIED,
    set_sample_state,
    verify_sample,
)
from rollex.exchange.cell.state import CellState, Worker, increment_count
from rollex.exchange.cell.verification.checks import (
    FIRST_VOTE_KEYS,
    copy_sample,
    enqueue_check,
    update_queue,
)
from rollex.exchange.cell.verification.state import AuditKind, Check, CheckId
from rollex.exchange.cell.verification.trust import compute_audit_rate, earn_credit
from rollex.protocol.records import Account, Trust
from rollex.protocol.samples import Sample

# Bounds the burst of optional checks after a period in which none could run.
_MAX_CREDIT = 256.0
# A forgery pays only if it earns a reward.
_REWARDED_RISK_FACTOR = 8.0
# The fixed cost of one re-execution, in tokens.
_AUDIT_OVERHEAD_TOKENS = 200
_MIN_SPARE_CANDIDATES = 512
# Passed audits beyond this many do not lower a worker's risk.
_MAX_TRUSTED_AUDITS = 200
_MAX_TRUST = math.sqrt(20 + _MAX_TRUSTED_AUDITS)
_RESCORE_KEY = FIRST_VOTE_KEYS[0]


def start_verification(
    state: CellState,
    worker: Worker,
    sample: Sample,
    claimed_score: float | None,
    generation_digest: bytes | None,
) -> None:
    """Queue the rescore of a newly acknowledged sample and make its audit draw."""
    verification, settings = state.verification, state.settings.verification
    verification.audit_credit = _add_credit(verification.audit_credit, settings.max_audit_rate)
    if settings.checker_rate:
        credit = _add_credit(verification.checker_credit, settings.checker_rate)
        verification.checker_credit = credit
    sample_id = sample.sample_id
    worker.unverified_ids.append(sample_id)
    worker.samples_since_audit += 1
    # Before the sample earns credit, which its audit puts at stake.
    if (kind := _draw_audit(state, worker, sample)) is not None:
        start_audit(state, sample, kind)
    earn_credit(worker.trust, sample.token_count)
    check = verification.rescores[sample_id] = Check(worker.worker_id, state.time_ms, claimed_score)
    check.generation_digest = generation_digest
    if worker.probation_remaining:
        # A forger chooses how long scoring takes, but not how long a re-execution takes.
        worker.deferred_rescore_ids.append(sample_id)
        _queue_deferred_rescores(state, worker)
    else:
        enqueue_check(state, False, sample_id, check, _RESCORE_KEY)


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
    if kind is not AuditKind.PROBATION:
        verification.audit_credit = _add_credit(verification.audit_credit, -1)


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
        if worker.probation_remaining:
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
    for sample in reversed(samples):
        is_verified = sample.state is VERIFIED or sample.state is CLAIMED
        is_prepared = sample.sample_id in state.batches.prepared_ids
        if is_verified and not is_prepared and sample.worker_id in state.verification.suspicions:
            set_sample_state(state, sample, ACKNOWLEDGED)
            state.workers[sample.worker_id].unverified_ids.insert(0, sample.sample_id)


def advance_worker(state: CellState, worker: Worker) -> None:
    """Mark the worker's samples verified, in order, up to the first with a pending check."""
    if worker.deferred_rescore_ids:
        _queue_deferred_rescores(state, worker)
    verification = state.verification
    if worker.worker_id in verification.suspicions:
        return
    unverified_ids = worker.unverified_ids
    released_count = 0
    for sample_id in unverified_ids:
        if (
            sample_id in verification.audits
            or sample_id in verification.hold_deadlines
            or sample_id in verification.volunteer_checks
        ):
            break
        sample = state.samples.get(sample_id)
        if sample is not None and sample.state is ACKNOWLEDGED:
            if sample.reward is None:
                break
            verify_sample(state, sample)
        released_count += 1
    if released_count:
        del unverified_ids[:released_count]


def hold_for_spare_capacity(
    state: CellState, worker: Worker, sample: Sample, rescore: Check
) -> bool:
    """Give idle verifiers and checkers a chance at a rescored sample; return whether it is held."""
    settings = state.settings.verification
    has_checkers = settings.has_volunteer_checks
    has_optional_checks = has_checkers or settings.max_audit_rate > settings.min_audit_rate
    if (
        not has_optional_checks
        or sample.is_reexecuted
        or sample.sample_id in state.verification.audits
    ):
        return False
    # A forger can choose to be late, so even a sample that may expire in its audit is held.
    state.verification.hold_deadlines[sample.sample_id] = state.time_ms + int(
        settings.audit_hold_s * 1000
    )
    state.verification.hold_risks[sample.sample_id] = _estimate_risk(state, worker, sample)
    if has_checkers:
        state.verification.checkable_ids[sample.sample_id] = rescore.generation_digest
    return True


def remove_hold(state: CellState, sample_id: int) -> None:
    if state.verification.hold_deadlines.pop(sample_id, None) is not None:
        del state.verification.hold_risks[sample_id]
        if state.verification.checkable_ids:
            state.verification.checkable_ids.pop(sample_id, None)


def expire_holds(state: CellState, limit: int) -> bool:
    """End up to `limit` holds that are due, and return whether the limit was reached."""
    expired_ids, time_ms = [], state.time_ms
    for sample_id, deadline_ms in islice(state.verification.hold_deadlines.items(), limit):
        if deadline_ms > time_ms:
            break
        expired_ids.append(sample_id)
    for sample in state.samples.find_all(expired_ids):
        remove_hold(state, sample.sample_id)
        advance_worker(state, state.workers[sample.worker_id])
    return len(expired_ids) == limit


def count_spare_audits(state: CellState) -> int:
    return max(0, min(len(state.verification.hold_risks), int(state.verification.audit_credit)))


def start_spare_audits(state: CellState, count: int) -> None:
    count = min(count, count_spare_audits(state))
    if count <= 0:
        return
    # Ranks the holds that end next; the others come to the front later.
    candidates = islice(
        state.verification.hold_risks.items(), max(_MIN_SPARE_CANDIDATES, 8 * count)
    )
    for sample_id, _ in sorted(candidates, key=itemgetter(1), reverse=True)[:count]:
        start_audit(state, state.samples[sample_id], AuditKind.SPARE)


def _draw_audit(state: CellState, worker: Worker, sample: Sample) -> AuditKind | None:
    settings = state.settings.verification
    if settings.probation_count:
        rate = compute_audit_rate(worker.trust, settings.probation_count, sample.token_count)
    else:
        rate = 1.0 if worker.probation_remaining else 0.0
    draw = state.draw_uniform(b"audit", sample.sample_id)
    if draw < settings.min_audit_rate:
        return AuditKind.FLOOR
    return AuditKind.PROBATION if draw < rate else None


def _queue_deferred_rescores(state: CellState, worker: Worker) -> None:
    """Queue them in order, up to the first sample whose re-execution is pending."""
    sample_ids = list(
        takewhile(lambda key: key not in state.verification.audits, worker.deferred_rescore_ids)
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


def _estimate_risk(state: CellState, worker: Worker, sample: Sample) -> float:
    """Rank a sample by forgeries found per unit of verifier time.

    The secret random factor keeps a worker from predicting its rank.
    """
    passed_count = worker.passed_audit_count
    trust = math.sqrt(20 + passed_count) if passed_count < _MAX_TRUSTED_AUDITS else _MAX_TRUST
    risk = (1 + worker.samples_since_audit) / trust
    if sample.reward is not None and sample.reward > 0:
        risk *= _REWARDED_RISK_FACTOR
    cost = sample.token_count + _AUDIT_OVERHEAD_TOKENS
    return risk / cost / (0.05 + state.draw_uniform(b"risk", sample.sample_id))
