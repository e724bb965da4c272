"""The attempts at a check that did not pass, and the hold on a suspected worker's samples."""

from rollex.exchange.cell.assignments import (
    MAX_CHECK_ERRORS,
    find_check_queue,
    list_available_ids,
    suspend_verifier,
)
from rollex.exchange.cell.audits import advance_worker, hold_suspected_samples
from rollex.exchange.cell.ended_rescores import retain_rescores
from rollex.exchange.cell.state import CellState, FailedAttempts, Suspicion
from rollex.protocol.batches import BatchId
from rollex.protocol.commands import Outcome, Verdict


def record_failed_attempt(state: CellState, verifier_id: int, verdict: Verdict) -> bool:
    """Record an error, doubt or suspicion of a pending check; return whether to repeat it."""
    sample_id, is_audit = verdict.sample_id, verdict.is_audit
    attempts = state.failed_attempts[is_audit].setdefault(sample_id, {})
    own_attempts = attempts.setdefault(verifier_id, FailedAttempts())
    own_attempts.reported_at_ms = state.time_ms
    if verdict.outcome is Outcome.SUSPECTED:
        own_attempts.has_suspicion = True
        _suspect_worker(state, Suspicion(sample_id, is_audit))
    elif verdict.outcome is Outcome.DOUBTFUL:
        own_attempts.has_doubt = True
        own_attempts.underclaim_reward = verdict.reward if verdict.is_underclaim else None
    else:
        own_attempts.error_count += MAX_CHECK_ERRORS if verdict.is_too_lenient else 1
        own_attempts.is_too_lenient |= verdict.is_too_lenient
    entries = attempts.values()
    if any(entry.has_suspicion for entry in entries) and any(entry.has_doubt for entry in entries):
        return False
    if verdict.outcome is Outcome.SUSPECTED:
        return True
    counts = {
        key: entry.error_count + MAX_CHECK_ERRORS * entry.has_doubt
        for key, entry in attempts.items()
    }
    # The verifier with the most errors may be at fault, so they count only if no other is left.
    return sum(counts.values()) - max(counts.values()) < MAX_CHECK_ERRORS and any(
        counts.get(key, 0) < MAX_CHECK_ERRORS
        for key in (verifier_id, *list_available_ids(state, is_audit))
    )


def suspend_refuted_verifiers(state: CellState, verifier_id: int, passed: Verdict) -> None:
    for key, entry in state.failed_attempts[passed.is_audit].get(passed.sample_id, {}).items():
        if entry.has_suspicion and key != verifier_id and key in state.verifiers:
            suspend_verifier(state, state.verifiers[key])


def end_suspected_rescore(state: CellState, sample_id: int) -> None:
    if (sample := state.suspected_rescores.pop(sample_id, None)) is not None:
        state.blobs.unpin(sample.payload_digest, state.time_ms, retain=False)
        if find_check_queue(state, False, sample_id) is None:
            state.rescore_queue.pop(sample_id, None)


def reset_unattributable_mismatches(state: CellState) -> None:
    """If every verifier has registered since a mismatch, any may be the one that reported it.

    The worker stays suspected, but the next mismatch is a first one again.
    """
    times_ms = (verifier.registered_at_ms for verifier in state.verifiers.values())
    oldest_ms = min(times_ms, default=state.time_ms + 1)
    for suspicions in state.suspicions.values():
        for suspicion in suspicions:
            for entry in state.failed_attempts[suspicion.is_audit][suspicion.sample_id].values():
                entry.has_suspicion &= entry.reported_at_ms >= oldest_ms


def list_suspected_batch_ids(state: CellState) -> list[BatchId]:
    """Return the prepared batches of which a worker was suspected after the prepare."""
    return [
        batch_id
        for batch_id, batch in (state.prepared_batches.items() if state.suspicions else ())
        if any(s.worker_id in state.suspicions for s in state.samples.find_all(batch.sample_ids))
    ]


def remove_ended_attempts(state: CellState) -> None:
    """Delete the records of checks that have ended, and release the samples that they held."""
    for is_audit in (False, True):
        attempts = state.failed_attempts[is_audit]
        for sample_id in [k for k in attempts if find_check_queue(state, is_audit, k) is None]:
            del attempts[sample_id]
    for sample_id in [k for k in state.rescore_exits if find_check_queue(state, False, k) is None]:
        del state.rescore_exits[sample_id]
    for worker_id, suspicions in list(state.suspicions.items()):
        suspicions[:] = [s for s in suspicions if s.sample_id in state.failed_attempts[s.is_audit]]
        if not suspicions:
            del state.suspicions[worker_id]
            advance_worker(state, state.workers[worker_id])


def _suspect_worker(state: CellState, suspicion: Suspicion) -> None:
    sample_id = suspicion.sample_id
    if suspicion.is_audit:
        sample = state.audits[sample_id].sample
    else:
        # The record of a sample that has ended may be archived.
        sample = state.suspected_rescores.get(sample_id) or state.samples[sample_id]
    suspicions = state.suspicions.setdefault(sample.worker_id, [])
    if not suspicions:
        worker = state.workers[sample.worker_id]
        hold_suspected_samples(state, state.samples.find_all(worker.sample_ids))
    if suspicion not in suspicions:
        suspicions.append(suspicion)
    if not suspicion.is_audit:
        retain_rescores(state, [sample_id])
