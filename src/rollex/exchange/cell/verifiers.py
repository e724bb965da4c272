"""Assigns checks to verifiers and applies their verdicts."""

from collections.abc import Container, Iterator
from itertools import chain, islice

from rollex.exchange.cell.accounts import get_worker
from rollex.exchange.cell.assignments import (
    dequeue_held_checks,
    find_check_queue,
    find_pending_rescore,
    is_confirmation,
    is_preferred_verifier,
    is_sole_verifier,
    is_unscored,
    iterate_confirmations,
    iterate_queued_checks,
    needs_controls,
    record_check_latency,
    record_poll,
    record_registration,
)
from rollex.exchange.cell.attempts import (
    end_suspected_rescore,
    record_failed_attempt,
    remove_ended_attempts,
    reset_unattributable_mismatches,
    suspend_refuted_verifiers,
)
from rollex.exchange.cell.audit_retention import (
    is_audit_outage,
    is_audit_retained,
    is_audit_running,
    is_audit_suspected,
    is_verifier_outage,
    record_failed_controls,
    retain_audits,
    retain_stalled_audits,
)
from rollex.exchange.cell.audits import (
    advance_worker,
    count_spare_audits,
    detach_audit,
    end_audit,
    hold_for_spare_capacity,
    start_audit,
    start_probation,
    start_spare_audits,
)
from rollex.exchange.cell.bans import ban_worker
from rollex.exchange.cell.ended_rescores import resume_ended_rescore, retain_rescores
from rollex.exchange.cell.enrollment_pacing import refund_working_key
from rollex.exchange.cell.leases import discard_sample
from rollex.exchange.cell.lifecycle import ACKNOWLEDGED, EXPIRED, REJECTED
from rollex.exchange.cell.state import (
    Audit,
    AuditKind,
    CellState,
    Suspicion,
    Verifier,
    VerifierExits,
    increment_count,
)
from rollex.exchange.cell.trust import deduct_credit_at_stake, defer_audit, forfeit_credit
from rollex.protocol.cells import get_oldest_kept_version
from rollex.protocol.commands import (
    AssignedChecks,
    Checks,
    Outcome,
    ReportVerdicts,
    TakeChecks,
    Verdict,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.records import BanCause
from rollex.protocol.samples import Sample

_VERIFIER_TIMEOUT_MS = 5_000
_REMEMBERED_VERIFIER_COUNT = 1024
# To isolate a rescore that ends verifiers, each holds at most this many, all of one exit count.
_RESCORE_LIMITS_BY_EXIT_COUNT = {2: 64, 3: 8, 4: 1}
_MAX_EXIT_COUNT = max(_RESCORE_LIMITS_BY_EXIT_COUNT)
_PASS, _FAIL, _ERROR = Outcome.PASS, Outcome.FAIL, Outcome.ERROR
# Bounds how long one outage of a verifier keeps status from naming its next stall.
_MAX_REPORT_INTERVAL_MS = 600_000


def has_checks(state: CellState, command: TakeChecks) -> bool:
    verifier_id = command.verifier_id
    verifier = state.verifiers.get(verifier_id)
    if verifier is None or command.sequence <= verifier.sequence:
        return True
    if command.rescore_count > 0 and _has_queued_checks(state, verifier_id, False):
        return True
    return command.audit_count > 0 and (
        _has_queued_checks(state, verifier_id, True)
        or (count_spare_audits(state) > 0 and is_preferred_verifier(state, verifier_id, True))
    )


def take_checks(state: CellState, command: TakeChecks) -> Checks:
    verifier_id = command.verifier_id
    verifier = state.verifiers.get(verifier_id)
    if verifier is None:
        if is_verifier_outage(state):
            retain_audits(state, state.audits.values())
        # A delayed duplicate must assign nothing, since nobody waits for its reply.
        sequence = state.expired_verifier_sequences.pop(verifier_id, -1)
        verifier = state.verifiers[verifier_id] = Verifier(command.capacity, 0, sequence)
        record_registration(state, verifier)
    else:
        record_poll(state, verifier_id)
    verifier.last_seen_ms = state.time_ms
    if command.sequence > verifier.sequence:
        verifier.sequence = command.sequence
        verifier.is_download_stalled = command.is_download_stalled
        verifier.last_rescore_ids = _assign_checks(state, verifier_id, False, command.rescore_count)
        verifier.last_audit_ids = _assign_checks(state, verifier_id, True, command.audit_count)
        verifier.rescore_ids.update(dict.fromkeys(verifier.last_rescore_ids))
        verifier.audit_ids.update(dict.fromkeys(verifier.last_audit_ids))
    rescores = [find_pending_rescore(state, key) for key in verifier.last_rescore_ids]
    audits = [state.audits[key] for key in verifier.last_audit_ids if key in state.audits]
    checks = Checks(
        [sample for sample in rescores if sample is not None],
        [audit.sample for audit in audits],
        sum(audit.kind is AuditKind.SPARE for audit in audits),
    )
    return _describe_checks(state, verifier_id, checks)


def report_verdicts(state: CellState, command: ReportVerdicts) -> None:
    for verdict in command.verdicts:
        if verdict.outcome is _FAIL:
            get_worker(state, _get_evidence(verdict).worker_id)
    # A verifier that has timed out holds no assignment, but its conclusive verdicts still count.
    verifier = state.verifiers.get(command.verifier_id) or Verifier(0, 0)
    verifier.last_seen_ms = state.time_ms
    if command.has_failed_controls or command.failed_control_score is not None:
        state.rescore_exits.clear()
    if command.has_failed_controls:
        state.has_failed_controls |= not command.has_no_controls
        record_failed_controls(state, verifier)
    if (score := command.failed_control_score) is not None and not command.has_no_controls:
        last_score = state.failed_control_score
        state.failed_control_score = score if last_score is None else max(score, last_score)
    if (score := command.lenient_control_score) is not None:
        state.rescore_exits.clear()
        last_score = state.lenient_control_score
        state.lenient_control_score = score if last_score is None else min(score, last_score)
        for each in state.verifiers.values():
            each.has_passed_low_score = False
    for verdict in command.verdicts:
        assigned_ids = verifier.get_assigned_ids(verdict.is_audit)
        if verdict.sample_id in assigned_ids:
            del assigned_ids[verdict.sample_id]
            _record_progress(state, verifier, verdict)
        elif verdict.outcome is _ERROR:
            continue
        if verdict.outcome is _PASS and state.suspicions:
            suspend_refuted_verifiers(state, command.verifier_id, verdict)
        if verdict.outcome is _FAIL:
            _apply_failure(state, verdict, command.audit_limit)
        elif verdict.is_audit:
            _apply_audit_verdict(state, command.verifier_id, verdict)
        else:
            _apply_rescore_verdict(state, command.verifier_id, verdict)
    remove_ended_attempts(state)


def expire_verifiers(state: CellState) -> None:
    for verifier_id, verifier in list(state.verifiers.items()):
        if state.time_ms - verifier.last_seen_ms <= _VERIFIER_TIMEOUT_MS:
            continue
        del state.verifiers[verifier_id]
        sequences = state.expired_verifier_sequences
        sequences[verifier_id] = verifier.sequence
        if len(sequences) > _REMEMBERED_VERIFIER_COUNT:
            del sequences[next(iter(sequences))]
        reset_unattributable_mismatches(state)
        for sample_id in verifier.rescore_ids:
            _record_verifier_exit(state, verifier_id, verifier.last_seen_ms, sample_id)
        for sample_id in verifier.rescore_ids:
            if find_pending_rescore(state, sample_id) is not None:
                state.rescore_queue[sample_id] = state.time_ms
        for sample_id in verifier.audit_ids:
            if sample_id in state.audits:
                state.audit_queues[state.audits[sample_id].kind][sample_id] = state.time_ms
        dequeue_held_checks(state)


def drop_audits_below(state: CellState, version: int, *, keeps_trust: bool = False) -> None:
    """Give up the audits of samples older than `version`, except those that are retained."""
    retain_stalled_audits(state)
    if keeps_trust or is_audit_outage(state):
        for audit in state.audits.values():
            audit.is_delayed_by_outage = True
    for sample_id in [key for key, audit in state.audits.items() if audit.sample.version < version]:
        audit = state.audits[sample_id]
        is_running = is_audit_running(state, sample_id)
        if not (is_audit_retained(state, audit) or (is_running and audit.is_detached)):
            _drop_audit(state, sample_id, keeps_trust=keeps_trust, keeps_evidence=is_running)


def drop_all_checks(
    state: CellState, kept_audit_ids: Container[int], *, keeps_suspicions: bool
) -> None:
    """No worker can cause this, and the fastest ones nearly always have an audit pending."""
    for sample_id in list(state.audits):
        if sample_id not in kept_audit_ids:
            _drop_audit(state, sample_id, keeps_trust=True)
    for sample_id, sample in list(state.suspected_rescores.items()):
        if not _is_rescore_suspected(state, sample):
            end_suspected_rescore(state, sample_id)
        elif not keeps_suspicions:
            end_suspected_rescore(state, sample_id)
            forfeit_credit(state.workers[sample.worker_id])
            start_probation(state, state.workers[sample.worker_id])


def _record_verifier_exit(
    state: CellState, verifier_id: int, last_seen_ms: int, sample_id: int
) -> None:
    """The verifier may only be paused, and its late verdict on an overclaim needs the payload.

    But the rescore of a payload that makes each verifier exit must end.
    """
    retain_rescores(state, [sample_id])
    pending = state.suspected_rescores.get(sample_id)
    if pending is None or _is_rescore_suspected(state, pending):
        return
    exits = state.rescore_exits.setdefault(sample_id, VerifierExits())
    sample = _find_unverified_sample(state, sample_id)
    # A process that times out again had not exited, so that must not reject a sample.
    is_repeat = sample is not None and verifier_id in exits.verifier_ids
    if is_repeat or last_seen_ms < exits.last_timeout_ms:
        return
    exits.verifier_ids += (verifier_id,)
    exits.last_timeout_ms = state.time_ms
    if len(exits.verifier_ids) <= (1 if sample is None else _MAX_EXIT_COUNT):
        return
    end_suspected_rescore(state, sample_id)
    if sample is not None:
        _start_requested_audit(state, sample)
        discard_sample(state, sample, REJECTED, is_failure=True)
        advance_worker(state, state.workers[sample.worker_id])


def _limit_by_exit_count(
    state: CellState, verifier_id: int, sample_ids: Iterator[int]
) -> Iterator[int]:
    """Yield the rescores of `sample_ids` that the verifier may take beside those that it holds."""

    def get_exit_count(sample_id: int) -> int:
        exits = state.rescore_exits.get(sample_id)
        return 0 if exits is None else len(exits.verifier_ids)

    limits, held_ids = _RESCORE_LIMITS_BY_EXIT_COUNT, state.verifiers[verifier_id].rescore_ids
    held_counts = [count for count in map(get_exit_count, held_ids) if count in limits]
    for sample_id in sample_ids:
        if (count := get_exit_count(sample_id)) not in limits:
            yield sample_id
        elif not held_counts or (held_counts[0] == count and len(held_counts) < limits[count]):
            held_counts.append(count)
            yield sample_id


def _iterate_assignable_checks(
    state: CellState, verifier_id: int, is_audit: bool, queue: dict[int, int]
) -> Iterator[int]:
    sample_ids = iterate_queued_checks(state, verifier_id, is_audit, queue)
    if is_audit or not state.rescore_exits:
        return sample_ids
    return _limit_by_exit_count(state, verifier_id, sample_ids)


def _is_rescore_suspected(state: CellState, sample: Sample) -> bool:
    return Suspicion(sample.sample_id, False) in state.suspicions.get(sample.worker_id, ())


def _list_queues(state: CellState, is_audit: bool) -> list[dict[int, int]]:
    return state.audit_queues if is_audit else [state.rescore_queue]


def _has_queued_checks(state: CellState, verifier_id: int, is_audit: bool) -> bool:
    if not (queues := [queue for queue in _list_queues(state, is_audit) if queue]):
        return False
    sample_ids = chain(
        *(_iterate_assignable_checks(state, verifier_id, is_audit, queue) for queue in queues),
        iterate_confirmations(state, verifier_id, is_audit),
    )
    return next(sample_ids, None) is not None


def _assign_checks(state: CellState, verifier_id: int, is_audit: bool, count: int) -> list[int]:
    """Confirmations come first, because a suspicion holds all of a worker's samples."""
    sample_ids = list(islice(iterate_confirmations(state, verifier_id, is_audit), count))
    for index, queue in enumerate(_list_queues(state, is_audit)):
        free_count = count - len(sample_ids)
        if index == AuditKind.SPARE and is_preferred_verifier(state, verifier_id, is_audit):
            start_spare_audits(state, free_count - len(queue))
        if queue:
            queued_ids = _iterate_assignable_checks(state, verifier_id, is_audit, queue)
            sample_ids += islice(queued_ids, free_count)
    for sample_id in sample_ids:
        kind = state.audits[sample_id].kind if is_audit else 0
        del _list_queues(state, is_audit)[kind][sample_id]
        if is_audit:
            audit = state.audits[sample_id]
            if audit.assignment_count == 0:
                audit.first_assigned_at_ms = state.time_ms
            audit.assignment_count += 1
    if is_audit:
        retain_audits(state, (state.audits[key] for key in sample_ids))
    verifier = state.verifiers[verifier_id]
    progress = verifier.progress[is_audit]
    if not verifier.get_assigned_ids(is_audit):
        idle_ms = state.time_ms - progress.last_progress_ms
        progress.recent_interval_ms = max(0, progress.recent_interval_ms - idle_ms)
        progress.last_progress_ms = state.time_ms
    progress.assignment_times_ms.update(dict.fromkeys(sample_ids, state.time_ms))
    return sample_ids


def _describe_checks(state: CellState, verifier_id: int, checks: Checks) -> AssignedChecks:
    def list_confirming_ids(is_audit: bool, samples: list[Sample]) -> list[int]:
        sample_ids = (sample.sample_id for sample in samples if state.suspicions)
        return [key for key in sample_ids if is_confirmation(state, verifier_id, is_audit, key)]

    confirming_ids = {
        False: list_confirming_ids(False, checks.rescores),
        True: list_confirming_ids(True, checks.audits),
    }
    return AssignedChecks(
        checks.rescores,
        checks.audits,
        checks.spare_count,
        confirming_ids[False],
        confirming_ids[True],
        is_sole_verifier(state, verifier_id, False),
        is_sole_verifier(state, verifier_id, True),
        dict(state.weights_hashes) if checks.audits else {},
        state.has_failed_controls,
        state.failed_control_score,
        [
            key
            for is_audit, sample_ids in confirming_ids.items()
            for key in sample_ids
            if needs_controls(state, is_audit, key)
        ],
    )


def _record_progress(state: CellState, verifier: Verifier, verdict: Verdict) -> None:
    progress = verifier.progress[verdict.is_audit]
    if verdict.outcome is not _ERROR:
        interval_ms = min(state.time_ms - progress.last_progress_ms, _MAX_REPORT_INTERVAL_MS)
        progress.recent_interval_ms = max(interval_ms, progress.recent_interval_ms - interval_ms)
        progress.last_progress_ms = state.time_ms
    assigned_at_ms = progress.assignment_times_ms.pop(
        verdict.sample_id, progress.overdue_assigned_at_ms
    )
    # The backlog of a verifier that resumes says nothing about the time that a check needs.
    is_pending = find_check_queue(state, verdict.is_audit, verdict.sample_id) is not None
    if verdict.outcome is _PASS and is_pending:
        record_check_latency(state, verdict.is_audit, assigned_at_ms)


def _find_unverified_sample(state: CellState, sample_id: int) -> Sample | None:
    sample = state.samples.get(sample_id)
    return sample if sample is not None and sample.state is ACKNOWLEDGED else None


def _get_evidence(verdict: Verdict) -> Sample:
    if verdict.evidence is None:
        raise RefusedError(Reason.MALFORMED, f"sample {verdict.sample_id} fails without evidence")
    return verdict.evidence


def _apply_failure(state: CellState, verdict: Verdict, audit_limit: int | None) -> None:
    evidence = _get_evidence(verdict)
    cause = BanCause.GENERATION_MISMATCH if verdict.is_audit else BanCause.OVERCLAIMED_SCORE
    worker = state.workers[evidence.worker_id]
    if evidence.sample_id > worker.last_exempt_sample_id:
        ban_worker(state, worker, cause, verdict.detail, evidence, audit_limit)
    if not verdict.is_audit:
        end_suspected_rescore(state, verdict.sample_id)
    elif (audit := state.audits.get(verdict.sample_id)) and audit.is_detached:
        end_audit(state, verdict.sample_id)


def _apply_rescore_verdict(state: CellState, verifier_id: int, verdict: Verdict) -> None:
    sample = state.samples.get(verdict.sample_id)
    is_pass, failed_score = verdict.outcome is _PASS, state.failed_control_score
    if failed_score is not None and is_pass and verdict.reward > failed_score:
        state.failed_control_score = None
    lenient_score, verifier = state.lenient_control_score, state.verifiers.get(verifier_id)
    # A scorer that accepts every answer still gives 0 to an unparsed completion or a timeout.
    is_scored = is_pass and verdict.detail == "scored"
    if verifier is not None and lenient_score is not None and is_scored:
        verifier.has_passed_low_score |= verdict.reward < lenient_score
    if sample is None or not is_unscored(sample):
        if verdict.outcome is Outcome.SUSPECTED:
            resume_ended_rescore(state, verdict.sample_id)
        is_suspected = verdict.sample_id in state.suspected_rescores
        if is_suspected and not is_pass and record_failed_attempt(state, verifier_id, verdict):
            state.rescore_queue[verdict.sample_id] = state.time_ms
        else:
            end_suspected_rescore(state, verdict.sample_id)
        return
    worker = state.workers[sample.worker_id]
    if verdict.needs_audit:
        _start_requested_audit(state, sample)
    can_retry = not is_pass and record_failed_attempt(state, verifier_id, verdict)
    reward = verdict.reward if is_pass else None
    if not is_pass and not can_retry:
        # A rejection would let a worker withhold its failures without being throttled.
        reward = _find_underclaim_reward(state, sample)
        if reward is not None and not _is_underclaim_trusted(state, sample, reward):
            # No pass has shown a repair yet, so these scores must not count afterwards either.
            del state.failed_attempts[False][sample.sample_id]
            reward, can_retry = None, True
            state.underclaim_requeued_at_ms = state.time_ms
    if reward is not None and not is_pass:
        increment_count(state.totals.score_status_counts, "scored")
    elif verdict.outcome is not Outcome.SUSPECTED and not verdict.is_underclaim:
        increment_count(state.totals.score_status_counts, verdict.detail if is_pass else "error")
    if reward is not None:
        sample.reward = reward
        end_suspected_rescore(state, sample.sample_id)
        if worker.enrollment_source:
            refund_working_key(state, worker)
        state.rescore_queue.pop(sample.sample_id, None)
        if hold_for_spare_capacity(state, worker, sample):
            return
    elif can_retry:
        state.rescore_queue[sample.sample_id] = state.time_ms
    else:
        end_suspected_rescore(state, sample.sample_id)
        discard_sample(state, sample, REJECTED, is_failure=True)
    advance_worker(state, worker)


def _find_underclaim_reward(state: CellState, sample: Sample) -> float | None:
    """Return the lowest reported score above the claim, unless one below it was reported too."""
    if _is_rescore_suspected(state, sample):
        return None
    attempts = state.failed_attempts[False].get(sample.sample_id, {}).values()
    rewards = (each.underclaim_reward for each in attempts if each.underclaim_reward is not None)
    return min(rewards, default=None)


def _is_underclaim_trusted(state: CellState, sample: Sample, reward: float) -> bool:
    """A restart changes a verifier's ID, so any one may have reported `lenient_control_score`."""
    if state.lenient_control_score is None or reward < state.lenient_control_score:
        return True
    return any(
        state.verifiers[verifier_id].has_passed_low_score
        for verifier_id, attempts in state.failed_attempts[False][sample.sample_id].items()
        if attempts.underclaim_reward is not None and verifier_id in state.verifiers
    )


def _start_requested_audit(state: CellState, sample: Sample) -> None:
    has_audits = state.settings.verification.max_audit_rate > 0
    if has_audits and state.is_fresh(sample):
        start_audit(state, sample, AuditKind.SUSPICION)


def _apply_audit_verdict(state: CellState, verifier_id: int, verdict: Verdict) -> None:
    audit = state.audits.get(verdict.sample_id)
    if audit is None:
        return
    if verdict.outcome is _PASS:
        worker = state.workers[audit.sample.worker_id]
        worker.passed_audit_count += 1
        state.has_failed_controls = False
        if worker.probation_remaining:
            worker.probation_remaining -= 1
        state.step.audit_count += 1
        state.totals.reexecuted_count += 1
        if sample := _find_unverified_sample(state, verdict.sample_id):
            sample.is_reexecuted = True
        end_audit(state, verdict.sample_id)
        advance_worker(state, worker)
    elif record_failed_attempt(state, verifier_id, verdict):
        state.audit_queues[audit.kind][verdict.sample_id] = state.time_ms
    else:
        keeps_trust = verdict.has_no_weights and _has_lost_weights_in_outage(state, audit)
        _drop_audit(state, verdict.sample_id, keeps_trust=keeps_trust)


def _has_lost_weights_in_outage(state: CellState, audit: Audit) -> bool:
    """Without an outage, a late reveal and slow checks may have outlasted the weights."""
    attempts = state.failed_attempts[True].get(audit.sample.sample_id, {}).values()
    if not state.settings.retention.disk_limit_mb or any(each.has_doubt for each in attempts):
        return False
    # The root deletes no version of its window, so this cell has missed publications.
    is_cell_behind = audit.sample.version >= get_oldest_kept_version(state.min_context_version)
    return audit.is_delayed_by_outage or is_cell_behind


def _drop_audit(
    state: CellState, sample_id: int, *, keeps_trust: bool = False, keeps_evidence: bool = False
) -> None:
    """End an inconclusive audit. A forger may have caused that, so it costs the trust."""
    audit = state.audits[sample_id]
    worker = state.workers[audit.sample.worker_id]
    was_detached, is_suspected = audit.is_detached, is_audit_suspected(state, audit)
    (detach_audit if keeps_evidence else end_audit)(state, sample_id)
    if was_detached and not is_suspected:
        return
    sample = _find_unverified_sample(state, sample_id)
    if sample is not None and state.is_fresh(sample):
        discard_sample(state, sample, REJECTED, is_failure=True)
    elif sample is not None:
        discard_sample(state, sample, EXPIRED)
    if is_suspected or not keeps_trust:
        forfeit_credit(worker)
        start_probation(state, worker)
    elif audit.kind is not AuditKind.SPARE:
        defer_audit(worker)
        # The waiting samples were drawn under the credit that is now deducted.
        start_probation(state, worker)
        if (credit := audit.credit_at_draw) is not None:
            settings = state.settings.verification
            deduct_credit_at_stake(worker.trust, credit, audit.sample.token_count, settings)
    advance_worker(state, worker)
