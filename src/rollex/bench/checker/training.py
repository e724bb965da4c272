"""P2: the learner trains on verified, fresh samples, at most once."""

from collections.abc import Iterator

from rollex.bench.checker.index import OPEN_STATES, HistoryIndex, Violation
from rollex.bench.history.records import Assignment, Judgement, Method, Read, Reveal, Seal


def check_training(index: HistoryIndex) -> Iterator[Violation]:
    first_assignments = {
        sample_id: assignment
        for assignment in reversed(index.history.get_records(Assignment))
        for sample_id in assignment.sample_ids
    }
    trained_keys: set[tuple[int, int]] = set()
    for step in index.lineage:
        for sample_id, digest in zip(step.sample_ids, step.payload_digests, strict=True):
            lease = index.leases.get(sample_id)
            reveal = _find_reveal(index, sample_id, digest)
            if lease is None or reveal is None:
                cause = "was never leased" if lease is None else "has bytes that no reveal carried"
                yield Violation("P2a", f"trained sample {sample_id} {cause}")
                continue
            defect = _find_commit_defect(index, reveal) or _find_verification_defect(
                index, reveal, index.seals.get(sample_id), first_assignments.get(sample_id)
            )
            if defect:
                yield Violation("P2a", f"trained sample {sample_id} {defect}")
            key = (lease.task_id, lease.seed)
            if key in trained_keys:
                yield Violation("P2b", f"(task, seed) {key} is trained again in step {step.step}")
            trained_keys.add(key)
            context_count = step.context_token_counts.get(sample_id, 0)
            if defect := _find_lag_defect(index, reveal, step.step, context_count):
                yield Violation("P2c", f"sample {sample_id} in step {step.step} {defect}")
            if not lease.version <= reveal.version:
                yield Violation("P2c", f"sample {sample_id} is older than its lease")
    yield from _check_staleness(index)


def _find_reveal(index: HistoryIndex, sample_id: int, digest: bytes) -> Reveal | None:
    """Return the acknowledgement of `digest`, or else the last attempt to reveal it."""
    acknowledgement = index.acknowledgements.get(sample_id)
    attempts = [acknowledgement] if acknowledgement else index.reveal_attempts.get(sample_id, [])
    return next((call for call in reversed(attempts) if call.payload_digest == digest), None)


def _find_lag_defect(
    index: HistoryIndex, reveal: Reveal, step: int, context_count: int
) -> str | None:
    if index.is_stale(reveal, step) or reveal.version > step:
        return f"has version {reveal.version}"
    if any(segment.version > step for segment in reveal.segments):
        return "has tokens of a later version"
    stale_count = sum(s.token_count for s in reveal.segments if step - s.version > index.max_lag)
    if context_count < stale_count:
        return f"has {stale_count} stale tokens, of which {context_count} were context"
    return None


def _find_commit_defect(index: HistoryIndex, reveal: Reveal) -> str | None:
    # Only an acknowledgement bounds the time at which a reveal took effect.
    is_bounded = reveal.sample_id in index.acknowledgements
    for commit in index.commit_attempts.get(reveal.sample_id, ()):
        is_match = (commit.worker, commit.payload_digest) == (reveal.worker, reveal.payload_digest)
        if is_match and not (is_bounded and index.is_before(reveal, commit)):
            return None
    return "has no accepted commit of its payload before its reveal"


def _find_verification_defect(
    index: HistoryIndex, reveal: Reveal, seal: Seal | None, assignment: Assignment | None
) -> str | None:
    if seal is None:
        return "was never sealed"
    sample_id = reveal.sample_id
    if not index.has_verdict(sample_id, Method.RESCORED, Judgement.PASS, seal):
        return "had not passed a rescore at its seal"
    if any(index.has_verdict(sample_id, method, Judgement.FAIL, seal) for method in Method):
        return "had failed a trusted check at its seal"
    is_reexecuted = index.has_verdict(sample_id, Method.REEXECUTED, Judgement.PASS, seal)
    if assignment is not None and index.is_before(assignment, seal) and not is_reexecuted:
        return "had a re-execution pending at its seal"
    if is_reexecuted and reveal.is_forged:
        return "is forged and passed a trusted re-execution"
    return None


def _check_staleness(index: HistoryIndex) -> Iterator[Violation]:
    for sample_id, acknowledgement in index.acknowledgements.items():
        first_attempt = index.reveal_attempts[sample_id][0]
        latest_version = index.published_versions.get_maximum(first_attempt.invoked_at)
        if index.is_stale(acknowledgement, latest_version):
            yield Violation(
                "P2d",
                f"sample {sample_id} of version {acknowledgement.version} was acknowledged, "
                f"though first revealed after version {latest_version} was published",
            )
    for read in index.history.get_records(Read):
        if read.state in OPEN_STATES and read.sample_id in index.leases:
            reveals = index.reveal_attempts.get(read.sample_id, [])
            latest_version = index.published_versions.get_maximum(read.invoked_at)
            if all(index.is_stale(reveal, latest_version) for reveal in reveals):
                yield Violation(
                    "P2d",
                    f"sample {read.sample_id} reads as {read.state}, "
                    f"not expired, after version {latest_version} was published",
                )
