"""Takes checks back from verifiers that make no progress, or that have exited."""

from itertools import islice

from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.audits import start_requested_audit
from rollex.exchange.cell.verification.checks import MAX_EXIT_COUNT, update_queue
from rollex.exchange.cell.verification.decisions import (
    MAX_ERROR_COUNT,
    NoDecision,
    decide_check,
    list_voted_hosts,
)
from rollex.exchange.cell.verification.delays import iterate_older_ids
from rollex.exchange.cell.verification.outcomes import end_undecided_check, find_unsealed_sample
from rollex.exchange.cell.verification.state import Check, Verifier, VerifierExit, Vote
from rollex.protocol.commands import Outcome
from rollex.protocol.limits import CHECK_LEASE_MS
from rollex.protocol.records import UndecidedCause

_VERIFIER_TIMEOUT_MS = 5_000
_REMEMBERED_VERIFIER_COUNT = 1024
# One exit of a second host, as in a restart, does not show that the payload is the cause.
_MIN_HOST_EXIT_COUNT = 2


def expire_assignments(state: CellState, limit: int) -> bool:
    """Requeue about `limit` checks, or those of one verifier; return whether the limit was reached.

    The holder of an expired lease keeps the check too, so a slow one still finishes.
    """
    verification, time_ms = state.verification, state.check_time_ms
    for verifier_id, verifier in list(verification.verifiers.items()):
        if limit <= 0:
            break
        if time_ms - verifier.last_seen_ms > _VERIFIER_TIMEOUT_MS + verifier.grace_ms:
            limit -= sum(len(each.assigned_at_ms) for each in verifier.assignments)
            remove_verifier(state, verifier_id, has_crashed=True)
            continue
        cutoff_ms = time_ms - CHECK_LEASE_MS - verifier.grace_ms
        for is_audit in (False, True):
            times_ms = verifier.assignments[is_audit].renewed_at_ms
            for sample_id in list(islice(iterate_older_ids(times_ms, cutoff_ms), limit)):
                limit -= 1
                del times_ms[sample_id]
                if (check := verification.get_checks(is_audit).get(sample_id)) is not None:
                    update_queue(state, is_audit, sample_id, check)
    return limit <= 0


def remove_verifier(state: CellState, verifier_id: int, *, has_crashed: bool) -> None:
    verification = state.verification
    verifier, sequences = verification.verifiers[verifier_id], verification.ended_verifier_sequences
    del verification.verifiers[verifier_id]
    sequences[verifier_id] = verifier.sequence
    if len(sequences) > _REMEMBERED_VERIFIER_COUNT:
        del sequences[next(iter(sequences))]
    for is_audit in (False, True):
        checks = verification.get_checks(is_audit)
        if verifier.assignments[is_audit].assigned_at_ms and verifier.host in verification.voters:
            verification.voters[verifier.host].exit_counts[is_audit] += 1
        for sample_id in verifier.assignments[is_audit].assigned_at_ms:
            if (check := checks.get(sample_id)) is None:
                continue
            if has_crashed and _record_exit(state, verifier_id, verifier, check):
                _continue_after_exit(state, is_audit, sample_id, check)
            else:
                update_queue(state, is_audit, sample_id, check)


def _record_exit(state: CellState, verifier_id: int, verifier: Verifier, check: Check) -> bool:
    """Return whether the exit counts.

    A process that times out again had not exited. Those that time out together count once.
    """
    if any(
        each.verifier_id == verifier_id or verifier.last_seen_ms < each.time_ms
        for each in check.exits
    ):
        return False
    check.exits += (VerifierExit(verifier.host, verifier_id, state.check_time_ms),)
    return True


def _continue_after_exit(state: CellState, is_audit: bool, sample_id: int, check: Check) -> None:
    """Exits count as a host's abstention, so that one crashing host of several ends no check."""
    sample = find_unsealed_sample(state, sample_id)
    is_ended = len(check.exits) > 1 and not (is_audit or check.is_suspected or sample is not None)
    if len(check.exits) > MAX_EXIT_COUNT:
        if sample is not None and not is_audit:
            start_requested_audit(state, sample)
        host = check.exits[-1].host
        if sum(
            each.host == host for each in check.exits
        ) >= _MIN_HOST_EXIT_COUNT and host not in list_voted_hosts(check.votes):
            check.votes += (Vote(host, Outcome.ERROR),) * MAX_ERROR_COUNT
            host_count = state.verification.count_voters(is_audit)
            is_ended |= decide_check(None, check.votes, host_count) is NoDecision.UNDECIDED
    if is_ended:
        end_undecided_check(state, is_audit, sample_id, UndecidedCause.VERIFIER_EXITS)
    else:
        update_queue(state, is_audit, sample_id, check)
