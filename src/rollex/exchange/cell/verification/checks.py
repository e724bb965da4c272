"""The table of pending checks, with their queues and their pins."""

from collections import Counter

from msgspec.structs import replace

from rollex.exchange.cell.state import CellState, decrement_count, increment_count
from rollex.exchange.cell.verification.decisions import (
    is_claim_confirmed,
    list_rerun_hosts,
    list_voted_hosts,
)
from rollex.exchange.cell.verification.state import AuditKind, Check, CheckId, QueueKey
from rollex.protocol.batches import BatchId
from rollex.protocol.commands import Outcome
from rollex.protocol.samples import Sample

# By `AuditKind`, the queue of the checks that no verifier has had. Rescores use the first.
FIRST_VOTE_KEYS = [QueueKey(kind) for kind in AuditKind]
# To isolate a payload that ends verifiers, each holds at most this many checks of one exit count.
CHECK_LIMITS_BY_EXIT_COUNT = {2: 64, 3: 8, 4: 1}
MAX_EXIT_COUNT = max(CHECK_LIMITS_BY_EXIT_COUNT)
_ERROR = Outcome.ERROR


def get_check_sample(state: CellState, sample_id: int, check: Check) -> Sample:
    return check.sample or state.samples[sample_id]


def copy_sample(state: CellState, check: Check, sample: Sample) -> None:
    """Let `check` outlive `sample`. Each audit needs this call once it is in its table."""
    if check.sample is None:
        check.sample = replace(sample)
        digest = sample.blob_digest
        state.blobs.pin(digest, state.blobs.find_size(digest) or sample.payload_size)
        if state.verification.audits.get(sample.sample_id) is check:
            for version in _list_versions(sample):
                increment_count(state.verification.audit_counts, version)


def get_first_vote_queue(
    state: CellState, is_audit: bool, kind: AuditKind = AuditKind.FLOOR
) -> dict[int, int]:
    return state.verification.queues[is_audit].get(FIRST_VOTE_KEYS[kind], {})


def count_exits(check: Check) -> int:
    """A check stays isolated after any further exit."""
    return min(len(check.exits), MAX_EXIT_COUNT)


def count_queued_rescores(state: CellState) -> int:
    return sum(map(len, state.verification.queues[False].values()))


def enqueue_check(
    state: CellState, is_audit: bool, sample_id: int, check: Check, key: QueueKey
) -> None:
    queues = state.verification.queues[is_audit]
    check.queue_key = key
    if (queue := queues.get(key)) is None:
        queue = queues[key] = {}
    queue[sample_id] = state.check_time_ms


def update_queue(state: CellState, is_audit: bool, sample_id: int, check: Check) -> None:
    """Queue the check for the hosts that may vote, or for reruns while one has a lease on it."""
    voted_hosts, holder_ids, is_leased = list_voted_hosts(check.votes), [], False
    running_hosts: set[str] = set()
    for verifier_id, verifier in state.verification.verifiers.items():
        assignments = verifier.assignments[is_audit]
        if sample_id in assignments.assigned_at_ms:
            running_hosts.add(verifier.host)
            if verifier.host not in voted_hosts:
                holder_ids.append(verifier_id)
                is_leased |= sample_id in assignments.renewed_at_ms
    failed_hosts, is_disputed = [each.host for each in check.exits], check.is_suspected
    for vote in check.votes:
        if vote.outcome is _ERROR:
            failed_hosts.append(vote.host)
        elif check.claim is not None and not is_claim_confirmed(check.claim, vote):
            is_disputed = True
    hosts = tuple(sorted(voted_hosts)), tuple(sorted(failed_hosts))
    key = QueueKey(check.kind, is_disputed, *hosts, count_exits(check), tuple(holder_ids))
    if is_leased and check.is_suspected:
        key = key._replace(rerun_hosts=tuple(list_rerun_hosts(check.votes, running_hosts)))
    elif expired_hosts := {vote.host for vote in check.votes if vote.is_expired}:
        key = key._replace(expired_hosts=tuple(sorted(expired_hosts)))
    is_delayed = is_disputed or voted_hosts or failed_hosts or (holder_ids and not is_leased)
    if is_delayed and not check.is_optional:
        state.verification.delayed_checks.setdefault((is_audit, sample_id), state.check_time_ms)
    if is_leased and not key.rerun_hosts:
        _dequeue_check(state, is_audit, sample_id, check)
    elif key != check.queue_key:
        _dequeue_check(state, is_audit, sample_id, check)
        enqueue_check(state, is_audit, sample_id, check, key)


def remove_check(state: CellState, is_audit: bool, sample_id: int) -> None:
    """The caller decides the sample's fate, and then calls `advance_worker`."""
    verification = state.verification
    check = (verification.audits if is_audit else verification.rescores).pop(sample_id)
    if check.queue_key is not None:
        _dequeue_check(state, is_audit, sample_id, check)
    if verification.delayed_checks:
        verification.delayed_checks.pop((is_audit, sample_id), None)
        if not is_audit:
            verification.skipped_rescores.pop(sample_id, None)
    if (sample := check.sample) is None:
        return
    state.blobs.unpin(sample.blob_digest, state.time_ms, retain=False)
    for version in _list_versions(sample) if is_audit else ():
        decrement_count(verification.audit_counts, version)
    if check.accuser is not None:
        decrement_count(verification.accusation_counts, check.accuser)
    if check.is_suspected:
        check_ids = verification.suspicions[check.worker_id]
        check_ids.remove(CheckId(is_audit, sample_id))
        if not check_ids:
            del verification.suspicions[check.worker_id]


def detach_rescore(state: CellState, sample: Sample) -> None:
    """Call before `sample` ends. Its rescore goes on only if a vote for a ban may still come."""
    if (check := state.verification.rescores.get(sample.sample_id)) is None:
        return
    # A verifier that has timed out may only be paused.
    if check.is_suspected or check.exits or is_check_assigned(state, False, sample.sample_id):
        copy_sample(state, check, sample)
    else:
        remove_check(state, False, sample.sample_id)


def is_check_assigned(state: CellState, is_audit: bool, sample_id: int) -> bool:
    verifiers = state.verification.verifiers.values()
    return any(sample_id in each.assignments[is_audit].assigned_at_ms for each in verifiers)


def list_lasting_checks(state: CellState) -> list[tuple[bool, Check, Sample]]:
    """Return the required audits and suspected rescores, each with `is_audit` and its sample."""
    verification = state.verification
    suspected = (check for check in verification.rescores.values() if check.is_suspected)
    return [
        (is_audit, check, check.sample)
        for is_audit, checks in ((True, verification.audits.values()), (False, suspected))
        for check in checks
        if check.sample is not None and not check.is_optional
    ]


def list_audit_versions(state: CellState) -> list[int]:
    """Return the versions whose weights the pending audits need, or a slow held-out sample's."""
    versions: set[int] = set()
    if state.run is not None and state.run.list_held_out_ranges():
        stop = state.min_context_version
        live_versions = (key for key, pages in state.live_ids_by_version.items() if pages)
        versions.update(range(min(live_versions, default=stop), stop))
    return sorted(versions.union(state.verification.audit_counts))


def count_audits_by_version(state: CellState) -> dict[int, int]:
    """Derive `audit_counts` from the audits."""
    samples = (get_check_sample(state, *item) for item in state.verification.audits.items())
    return dict(Counter(version for sample in samples for version in _list_versions(sample)))


def list_rescore_versions(state: CellState) -> list[int]:
    """Return the versions whose hashes the evidence of a pending overclaim would need."""
    rescores = state.verification.rescores.items()
    return sorted({get_check_sample(state, key, check).version for key, check in rescores})


def list_suspected_batch_ids(state: CellState) -> list[BatchId]:
    """Return the prepared batches of which a worker was suspected after the prepare."""
    batches = state.batches.prepared_batches.items()
    return [key for key, batch in batches if has_suspected_sample(state, batch.sample_ids)]


def has_suspected_sample(state: CellState, live_ids: list[int]) -> bool:
    """Suspected workers are few, so their samples are visited instead of those of `live_ids`."""
    workers = map(state.workers.__getitem__, state.verification.suspicions)
    suspected_ids = {key for worker in workers for key in worker.sample_ids}
    return bool(suspected_ids) and not suspected_ids.isdisjoint(live_ids)


def _list_versions(sample: Sample) -> list[int]:
    return [segment.version for segment in sample.segments] if sample.segments else [sample.version]


def _dequeue_check(state: CellState, is_audit: bool, sample_id: int, check: Check) -> None:
    if (key := check.queue_key) is not None:
        queues, check.queue_key = state.verification.queues[is_audit], None
        del queues[key][sample_id]
        if not queues[key]:
            del queues[key]
