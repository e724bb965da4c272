"""What the end of a check does: a pass, a ban, or the one consequence of no decision."""

from itertools import takewhile

from rollex.exchange.cell.bans import ban_worker
from rollex.exchange.cell.batches.whole_claims import discard_whole_claim
from rollex.exchange.cell.enrollment_pacing import refund_working_key
from rollex.exchange.cell.lifecycle import ACKNOWLEDGED, CLAIMED, EXPIRED, REJECTED
from rollex.exchange.cell.scheduling.leases import discard_sample
from rollex.exchange.cell.state import CellState, Worker, increment_count
from rollex.exchange.cell.verification import rejections
from rollex.exchange.cell.verification.audits import (
    advance_worker,
    advance_workers,
    start_probation,
)
from rollex.exchange.cell.verification.checks import get_check_sample, remove_check
from rollex.exchange.cell.verification.holds import add_holds
from rollex.exchange.cell.verification.state import Check, Vote
from rollex.exchange.cell.verification.trust import deduct_credit_at_stake
from rollex.exchange.cell.verification.voters import record_disagreements
from rollex.protocol.commands import Verdict
from rollex.protocol.limits import NO_PAYLOAD_DETAIL
from rollex.protocol.records import Ban, BanCause, UndecidedCause, UndecidedChecks
from rollex.protocol.samples import Sample
from rollex.protocol.scores import SCORE_STATUS_CODES

# A check outlives its versions for this long, so that a host can return from an outage.
CHECK_DEADLINE_MS = 3_600_000


def find_unsealed_sample(state: CellState, sample_id: int) -> Sample | None:
    """Return the sample if it has neither ended nor been prepared for a batch."""
    sample = state.samples.get(sample_id)
    if sample is None or sample.state is ACKNOWLEDGED:
        return sample
    is_open = ACKNOWLEDGED < sample.state <= CLAIMED and sample_id not in state.batches.prepared_ids
    return sample if is_open else None


def pass_rescores(state: CellState, passed: list[tuple[int, Check, Verdict | Vote]]) -> None:
    """Record the scores of rescores that the caller has removed, and verify what they release."""
    workers, get_sample = state.workers, state.samples.get
    scored, released, statuses = [], [], []
    for sample_id, check, vote in passed:
        worker, sample = workers[check.worker_id], get_sample(sample_id)
        if sample is not None and sample.state is not ACKNOWLEDGED:
            sample = _find_changeable_sample(state, sample_id)
        if sample is None or sample.reward is not None or check.is_suspected:
            released.append(worker)
        if sample is None:
            continue
        if sample.reward is None:
            statuses.append(vote.detail)
            scored.append((worker, sample, check))
            if worker.enrollment_source:
                refund_working_key(state, worker)
        elif group := state.scheduling.groups.get(sample.task_id // state.settings.group_size):
            group.has_second_score = True
        sample.reward, sample.encoded_components = vote.reward, vote.encoded_components
        sample.score_status_code = SCORE_STATUS_CODES.get(vote.detail, 0)
    for status in dict.fromkeys(statuses):
        increment_count(state.totals.score_status_counts, status, statuses.count(status))
    if scored:
        state.verification.skipped_streak = 0
    add_holds(state, scored)
    holds = state.verification.hold_deadlines
    released += [worker for worker, sample, _ in scored if sample.sample_id not in holds]
    advance_workers(state, released)


def pass_audit(state: CellState, sample_id: int, check: Check) -> Worker:
    """The caller advances the worker that this returns."""
    remove_check(state, True, sample_id)
    worker = state.workers[check.worker_id]
    worker.passed_audit_count += 1
    if worker.probation_remaining:
        worker.probation_remaining -= 1
    state.totals.reexecuted_count += 1
    if (sample := _find_changeable_sample(state, sample_id)) is not None:
        sample.is_reexecuted = True
    return worker


def can_ban(state: CellState, worker_id: int, sample_id: int) -> bool:
    worker = state.workers[worker_id]
    if worker.ban_index is not None and state.bans[worker.ban_index].cause is not BanCause.OPERATOR:
        return False
    return sample_id > worker.last_exempt_sample_id


def ban_for_sample(
    state: CellState, is_audit: bool, sample: Sample, detail: str, audit_limit: int | None
) -> Ban:
    cause = BanCause.GENERATION_MISMATCH if is_audit else BanCause.OVERCLAIMED_SCORE
    return ban_worker(state, state.workers[sample.worker_id], cause, detail, sample, audit_limit)


def end_undecided_check(
    state: CellState, is_audit: bool, sample_id: int, cause: UndecidedCause
) -> None:
    """Drop the sample. If the check could have banned, take the stake and re-execute the rest.

    A forger can bring about most causes, so none is cheaper than another (step 3 of the proof in
    docs/reference/threat-model.md).
    """
    checks = state.verification.get_checks(is_audit)
    if (check := checks[sample_id]).is_optional:
        if len(check.votes) > 1:
            record_disagreements(state, check.votes, None)
        remove_check(state, is_audit, sample_id)
        return
    worker, checked = state.workers[check.worker_id], get_check_sample(state, sample_id, check)
    record_disagreements(state, check.votes, None)
    is_excessive = False
    # The check stays until the end, so that none of the samples behind it is released meanwhile.
    if (sample := find_unsealed_sample(state, sample_id)) is not None:
        is_excessive = _discard_undecided_sample(state, is_audit, sample, check)
    if check.credit is not None:
        settings = state.settings.verification
        deduct_credit_at_stake(worker.trust, check.credit, checked.token_count, settings)
        start_probation(state, worker)
    if check.credit is not None or is_excessive:
        _record_undecided_check(state, sample_id, check, cause)
    if is_audit:
        state.totals.undecided_audit_count += 1
    elif sample is not None or check.is_suspected:
        state.totals.undecided_rescore_count += 1
    if sample_id in checks:
        remove_check(state, is_audit, sample_id)
    advance_worker(state, worker)


def end_overdue_checks(state: CellState, oldest_kept_version: int) -> None:
    """End the checks that are past their deadline, and that alone keep their version."""
    cutoff_ms = state.time_ms - CHECK_DEADLINE_MS
    for is_audit in (False, True):
        checks = state.verification.get_checks(is_audit)
        overdue = takewhile(lambda item: item[1].started_at_ms <= cutoff_ms, checks.items())
        for sample_id, check in list(overdue):
            if get_check_sample(state, sample_id, check).version < oldest_kept_version:
                end_undecided_check(state, is_audit, sample_id, UndecidedCause.DEADLINE)


def record_false_score(state: CellState, sample_id: int, check: Check) -> None:
    """Call for a claim above a reproducible score, which its worker marked as not reproducible."""
    if rejections.add_debt(state, state.workers[check.worker_id], rejections.FALSE_SCORE_DEBT):
        _record_undecided_check(state, sample_id, check, UndecidedCause.FALSE_SCORE)


def _discard_undecided_sample(
    state: CellState, is_audit: bool, sample: Sample, check: Check
) -> bool:
    """Return whether its worker has too many rejections."""
    worker, is_fresh = state.workers[sample.worker_id], state.is_fresh(sample)
    if is_lost := is_fresh and {vote.detail for vote in check.votes} == {NO_PAYLOAD_DETAIL}:
        state.record_lost_payload()
    has_debt = is_fresh and not is_lost and rejections.is_caused_by_worker(state, sample, check)
    is_credible = rejections.is_credible(state, worker)
    target = REJECTED if is_fresh else EXPIRED
    discard_sample(state, sample, target, is_failure=is_fresh, is_credible=is_credible)
    if has_debt and rejections.add_debt(state, worker, rejections.REJECTION_DEBT):
        return True
    if not is_audit and rejections.is_irreproducible(state, check):
        rejections.charge_rejection(state, worker)
    return False


def _find_changeable_sample(state: CellState, sample_id: int) -> Sample | None:
    """Like `find_unsealed_sample`, for a caller that records the result of a check in it."""
    sample = find_unsealed_sample(state, sample_id)
    if sample is not None and sample.state is CLAIMED:
        discard_whole_claim(state, sample)
    return sample


def _record_undecided_check(
    state: CellState, sample_id: int, check: Check, cause: UndecidedCause
) -> None:
    records = state.verification.undecided_checks
    last = records.get(check.worker_id)
    records[check.worker_id] = UndecidedChecks(
        check.worker_id,
        1 + (last.count if last else 0),
        check.is_suspected + (last.suspected_count if last else 0),
        sample_id,
        cause,
        check.earlier_run_id or state.run_id,
    )
