"""Holds the riskiest rescored samples for a moment, so that idle verifiers can re-execute them."""

import math
from itertools import compress, islice

from rollex.exchange.cell.state import CellState, Worker
from rollex.exchange.cell.verification.state import Check, VerificationState
from rollex.protocol.samples import Sample

# A forgery pays only if it earns a reward.
_REWARDED_RISK_FACTOR = 8.0
# The fixed cost of one re-execution, in tokens.
_AUDIT_OVERHEAD_TOKENS = 200
# Passed audits beyond this many do not lower a worker's risk.
_MAX_TRUSTED_AUDITS = 200
_TRUST_BY_AUDIT_COUNT = [math.sqrt(20 + count) for count in range(_MAX_TRUSTED_AUDITS + 1)]
# Every sample is held while there are fewer holds. Beyond that, a report adds its riskiest: one in
# `_SAMPLES_PER_HOLD`, or `_HOLDS_PER_SPARE_AUDIT` for each recent spare audit if that is more.
_MIN_CANDIDATE_COUNT = 512
_SAMPLES_PER_HOLD = 8
_HOLDS_PER_SPARE_AUDIT = 2
# The low bits of the audit draw are independent of its outcome.
_RISK_DRAW_SCALE = 2.0**24


def add_holds(state: CellState, scored: list[tuple[Worker, Sample, Check]]) -> None:
    """Hold those of the newly rescored samples that a spare audit or a checker may get."""
    settings, verification = state.settings.verification, state.verification
    has_checkers = settings.has_volunteer_checks
    if not (has_checkers or settings.max_audit_rate > settings.min_audit_rate):
        return
    audits, risks = verification.audits, {}
    for worker, sample, check in scored:
        if sample.is_reexecuted or sample.sample_id in audits:
            continue
        # Forgeries found per unit of verifier time. The secret factor keeps the rank unpredictable.
        count = worker.passed_audit_count
        trust = _TRUST_BY_AUDIT_COUNT[count if count < _MAX_TRUSTED_AUDITS else -1]
        cost = (sample.token_count + _AUDIT_OVERHEAD_TOKENS) * trust
        risk = (1 + worker.samples_since_audit) / (
            cost * (0.05 + check.audit_draw * _RISK_DRAW_SCALE % 1.0)
        )
        is_rewarded = (sample.reward or 0.0) > 0.0
        risks[sample.sample_id] = risk * _REWARDED_RISK_FACTOR if is_rewarded else risk
        if has_checkers:
            verification.checkable_ids[sample.sample_id] = check.generation_digest
    if not has_checkers:
        risks = _select_candidates(verification, risks)
    # A forger can choose to be late, so even a sample that may expire in its audit is held.
    verification.hold_risks |= risks
    deadline_ms = state.time_ms + int(settings.audit_hold_s * 1000)
    verification.hold_deadlines |= dict.fromkeys(risks, deadline_ms)


def remove_hold(state: CellState, sample_id: int) -> None:
    if sample_id in state.verification.hold_deadlines:
        _remove_holds(state.verification, [sample_id])


def remove_expired_holds(state: CellState, limit: int) -> list[int]:
    """Remove up to `limit` holds that are due, and return their sample IDs."""
    expired_ids, time_ms = [], state.time_ms
    for sample_id, deadline_ms in islice(state.verification.hold_deadlines.items(), limit):
        if deadline_ms > time_ms:
            break
        expired_ids.append(sample_id)
    _remove_holds(state.verification, expired_ids)
    return expired_ids


def count_spare_audits(state: CellState) -> int:
    return max(0, min(len(state.verification.hold_risks), int(state.verification.audit_credit)))


def select_spare_audits(state: CellState, count: int) -> list[int]:
    """Return the IDs of up to `count` held samples, for which the caller starts audits."""
    verification, count = state.verification, min(count, count_spare_audits(state))
    verification.hold_credit = min(
        verification.hold_credit + _HOLDS_PER_SPARE_AUDIT * count, 4 * _MIN_CANDIDATE_COUNT
    )
    # Ranks the holds that end next; the others come to the front later.
    return _list_riskiest(verification.hold_risks, count, max(_MIN_CANDIDATE_COUNT, 8 * count))


def _select_candidates(
    verification: VerificationState, risks: dict[int, float]
) -> dict[int, float]:
    free_count = _MIN_CANDIDATE_COUNT - len(verification.hold_risks)
    count = max(free_count, -(-len(risks) // _SAMPLES_PER_HOLD), verification.hold_credit)
    verification.hold_credit = max(0, verification.hold_credit - min(count, len(risks)))
    if count >= len(risks):
        return risks
    return {sample_id: risks[sample_id] for sample_id in _list_riskiest(risks, count, len(risks))}


def _list_riskiest(risks: dict[int, float], count: int, candidate_count: int) -> list[int]:
    """Rank the first `candidate_count`. Sorting their risks alone is faster than sorting pairs."""
    values = [*islice(risks.values(), candidate_count)]
    if not (count and values):
        return []
    min_risk = sorted(values)[-min(count, len(values))]
    sample_ids = compress(risks, map(min_risk.__le__, values))
    return sorted(sample_ids, key=risks.__getitem__, reverse=True)[:count]


def _remove_holds(verification: VerificationState, sample_ids: list[int]) -> None:
    deadlines, risks = verification.hold_deadlines, verification.hold_risks
    for sample_id in sample_ids:
        del deadlines[sample_id], risks[sample_id]
    for sample_id in sample_ids if verification.checkable_ids else ():
        verification.checkable_ids.pop(sample_id, None)
