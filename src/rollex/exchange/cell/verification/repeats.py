"""A second host repeats the checks that one vote has passed, or in a busy cell a secret share.

A host that confirms false claims is then contradicted and outvoted. No sample waits for a repeat,
since a standby may be far slower than the first host (journal/repeated-checks.md).
"""

from collections.abc import Sequence

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.checks import copy_sample, update_queue
from rollex.exchange.cell.verification.decisions import create_vote
from rollex.exchange.cell.verification.outcomes import find_unsealed_sample
from rollex.exchange.cell.verification.state import AuditKind, Check, VerificationState, Vote
from rollex.protocol.commands import Verdict

# By `is_audit`. Honest workers' scores also expose a wrong scorer, and every sample is rescored.
REPEAT_RATES = 1 / 64, 1 / 16
# By `is_audit`. A cell repeats every pass up to one in each interval, and beyond that as many.
# A repeat takes the applier about 25 us.
_BUDGET_INTERVALS_MS = 2, 10
# Long audits have a longer interval, so that repeats occupy the standbys' slots and other hosts'
# free ones, or this many.
_MIN_BUDGET_SLOT_COUNT = 2
# By `is_audit`. The share is 1 until the repeats are this many intervals ahead of the clock, and at
# its floor when they are twice as many ahead.
_BUDGET_BURST_COUNTS = 256, 16
# By `is_audit`. While this many wait for the other hosts, no further one starts. From half as many,
# the share is at its floor.
_MAX_QUEUED_COUNTS = 256, 16
# The last 13 bits of a rescore's `audit_draw`, which are independent of its other uses.
_DRAW_SCALE = 2.0**40


def start_repeats(
    state: CellState, is_audit: bool, host: str, passed: Sequence[tuple[int, Check, Verdict | Vote]]
) -> None:
    """Call once the checks that `host` has passed are removed, before their workers advance."""
    verification, time_ms = state.verification, state.check_time_ms
    hosts = {verifier.host for verifier in verification.list_verifiers(is_audit)}
    if not (passed and hosts - {host, verification.excluded_host}):
        return
    if is_audit:
        draws = state.draw_uniforms(b"repeat", [sample_id for sample_id, _, _ in passed])
    else:
        draws = [check.audit_draw * _DRAW_SCALE % 1.0 for _, check, _ in passed]
    queues = verification.queues[is_audit].items()
    queued_count = sum(len(queue) for key, queue in queues if key.kind is AuditKind.REPEAT)
    interval_ms = _compute_budget_interval_ms(verification, is_audit, host)
    debt_ms = max(0, verification.repeat_debt_end_ms[is_audit] - time_ms)
    rate, burst_count = REPEAT_RATES[is_audit], _BUDGET_BURST_COUNTS[is_audit]
    free_count = max(0, _MAX_QUEUED_COUNTS[is_audit] - queued_count)
    if queued_count < free_count:
        unused_count = 2 * burst_count - debt_ms / interval_ms
        rate = max(
            rate, min(unused_count / burst_count, min(unused_count, free_count) / len(passed))
        )
    drawn = [each for each, draw in zip(passed, draws, strict=True) if draw < rate]
    debt_ms = min(debt_ms + len(drawn) * interval_ms, 4 * burst_count * interval_ms)
    verification.repeat_debt_end_ms[is_audit] = time_ms + debt_ms
    for sample_id, check, vote in drawn[:free_count]:
        sample = find_unsealed_sample(state, sample_id)
        # A later verdict of the same report may have reopened it.
        if sample is not None and sample_id not in verification.get_checks(is_audit):
            first_vote = (
                vote if isinstance(vote, Vote) else create_vote(host, vote, state.check_time_ms)
            )
            repeat = verification.get_checks(is_audit)[sample_id] = Check(
                check.worker_id,
                state.time_ms,
                check.claim,
                votes=(first_vote,),
                kind=AuditKind.REPEAT,
            )
            copy_sample(state, repeat, sample)
            update_queue(state, is_audit, sample_id, repeat)


def _compute_budget_interval_ms(verification: VerificationState, is_audit: bool, host: str) -> int:
    if not is_audit:
        return _BUDGET_INTERVALS_MS[False]
    slot_count = sum(
        verifier.audit_capacity
        if verification.voters[verifier.host].is_standby
        else max(0, verifier.audit_capacity - len(verifier.assignments[True].assigned_at_ms))
        for verifier in verification.list_verifiers(True)
        if verifier.host != host
    )
    interval_ms = verification.audit_latency_ms / max(_MIN_BUDGET_SLOT_COUNT, slot_count)
    return max(_BUDGET_INTERVALS_MS[True], int(interval_ms))
