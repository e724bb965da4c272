"""A second host repeats a secret share of the checks that one vote has passed.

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
# By `is_audit`. A cell with few checks repeats more than that share: about one in each interval.
_BUDGET_INTERVALS_MS = 50, 250
# Long audits have a longer interval, so that those repeats occupy this many slots.
_BUDGET_SLOT_COUNT = 2
# The share falls from 1 to its floor as the repeats get this many intervals ahead of the clock.
_BUDGET_BURST_COUNT = 32
# The share is at its floor while this many wait for the other hosts.
_MAX_BUDGET_QUEUED_COUNT = 8
# By `is_audit`. While this many wait for the other hosts, no further one starts.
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
    interval_ms = _compute_budget_interval_ms(verification, is_audit)
    debt_ms = max(0, verification.repeat_debt_end_ms[is_audit] - time_ms)
    rate = REPEAT_RATES[is_audit]
    if queued_count < _MAX_BUDGET_QUEUED_COUNT:
        unused_count = _BUDGET_BURST_COUNT - debt_ms / interval_ms
        rate = max(rate, unused_count / max(_BUDGET_BURST_COUNT, len(passed)))
    drawn = [each for each, draw in zip(passed, draws, strict=True) if draw < rate]
    debt_ms = min(debt_ms + len(drawn) * interval_ms, 2 * _BUDGET_BURST_COUNT * interval_ms)
    verification.repeat_debt_end_ms[is_audit] = time_ms + debt_ms
    for sample_id, check, vote in drawn[: max(0, _MAX_QUEUED_COUNTS[is_audit] - queued_count)]:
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


def _compute_budget_interval_ms(verification: VerificationState, is_audit: bool) -> int:
    latency_ms = verification.audit_latency_ms if is_audit else 0.0
    return max(_BUDGET_INTERVALS_MS[is_audit], int(latency_ms / _BUDGET_SLOT_COUNT))
