"""Commit and reveal. A reveal that returns is the acknowledgement."""

from rollex.exchange.accounts import check_not_banned, get_worker
from rollex.exchange.audits import start_verification
from rollex.exchange.leases import LeaseLoss, detach_lease, lose_lease
from rollex.exchange.lifecycle import ABANDONED, ACKNOWLEDGED, COMMITTED, LEASED, set_sample_state
from rollex.exchange.state import State, Worker
from rollex.exchange.tasks import is_task_open, remove_open_task
from rollex.exchange.throttling import record_delivery
from rollex.exchange.volunteer_checks import finish_volunteer_check
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.operations import CommitSample, RevealSample
from rollex.protocol.samples import Sample, get_page_index

# Weights of a new value in moving averages.
_DEFAULT_WEIGHT = 1 / 4
_FLEET_WEIGHT = 1 / 512


def commit_sample(state: State, operation: CommitSample) -> None:
    commit = operation.commit
    if commit.version > state.version:
        raise RefusedError(
            Reason.FUTURE_VERSION, f"version {commit.version} is above the latest, {state.version}"
        )
    worker = get_worker(state, operation.worker_id)
    sample = _get_own_sample(state, worker, commit.sample_id)
    if sample.commitment:
        _check_commitment(sample, commit.commitment)
    if sample.payload_digest:
        return
    _check_usable(state, worker, sample)
    if (commit.task_id, commit.seed) != (sample.task_id, sample.seed):
        raise RefusedError(
            Reason.UNKNOWN_LEASE, f"sample {sample.sample_id} has another task_id or seed"
        )
    if (commit.version, commit.weights_hash) != (
        sample.version,
        state.weights_hashes[sample.version],
    ):
        raise RefusedError(
            Reason.WRONG_WEIGHTS,
            f"sample {sample.sample_id} needs the weights of version {sample.version}",
        )
    if sample.state is LEASED:
        sample.commitment, sample.signature = commit.commitment, commit.signature
        set_sample_state(state, sample, COMMITTED)


def reveal_sample(state: State, operation: RevealSample) -> None:
    worker = get_worker(state, operation.worker_id)
    sample = _get_own_sample(state, worker, operation.sample_id)
    if sample.payload_digest:
        _check_commitment(sample, operation.commitment)
        return
    _check_usable(state, worker, sample)
    if sample.state is LEASED:
        raise RefusedError(Reason.NOT_COMMITTED, f"sample {sample.sample_id} has no commitment")
    _check_commitment(sample, operation.commitment)
    state.blobs.check_receipts(operation.receipts, state.time_ms)

    state.blobs.pin(operation.payload_digest, operation.payload_size)
    sample.payload_digest, sample.payload_size = operation.payload_digest, operation.payload_size
    sample.salt, sample.token_count = operation.salt, operation.token_count
    set_sample_state(state, sample, ACKNOWLEDGED)
    state.mean_payload_size = _average(state.mean_payload_size, sample.payload_size, _FLEET_WEIGHT)
    worker.acknowledged_count += 1
    state.totals.acknowledged_count += 1
    if sample.session_id:
        _complete_lease(state, worker, sample)
    if sample.repeated_sample_id is None:
        _win_task(state, sample)
        start_verification(state, worker, sample)
    else:
        finish_volunteer_check(state, sample, state.samples[sample.repeated_sample_id])


def _get_own_sample(state: State, worker: Worker, sample_id: int) -> Sample:
    sample = state.samples.get(sample_id)
    if sample is not None and sample.worker_id == worker.worker_id:
        return sample
    if get_page_index(sample_id) in state.archived_pages:
        raise RefusedError(Reason.ARCHIVED, f"sample {sample_id} is archived")
    raise RefusedError(Reason.UNKNOWN_LEASE, f"this worker has no lease {sample_id}")


def _check_commitment(sample: Sample, commitment: bytes) -> None:
    if commitment != sample.commitment:
        raise RefusedError(
            Reason.COMMITMENT_MISMATCH, f"sample {sample.sample_id} has another commitment"
        )


def _check_usable(state: State, worker: Worker, sample: Sample) -> None:
    check_not_banned(state, worker)
    if sample.version < state.min_version:
        raise RefusedError(
            Reason.STALE, f"version {sample.version} is below min_version {state.min_version}"
        )
    task = state.tasks.get(sample.task_id)
    is_taken = task is None or (task.winner_id is not None and sample.repeated_sample_id is None)
    if is_taken or sample.state is ABANDONED:
        raise RefusedError(Reason.DUPLICATE, f"task {sample.task_id} needs no sample any more")


def _complete_lease(state: State, worker: Worker, sample: Sample) -> None:
    session = detach_lease(state, sample)
    record_delivery(state, worker)
    elapsed_ms = state.time_ms - sample.leased_at_ms or 1
    state.totals.busy_slot_ms += elapsed_ms
    session.tokens_per_ms = _average(session.tokens_per_ms, sample.token_count / elapsed_ms)


def _win_task(state: State, sample: Sample) -> None:
    task = state.tasks[sample.task_id]
    if task.holder_id is not None and task.holder_id != sample.sample_id:
        lose_lease(state, state.samples[task.holder_id], LeaseLoss.CANCELLED)
    if is_task_open(state, sample.task_id):
        remove_open_task(state, sample.task_id)
    task.holder_id, task.winner_id = None, sample.sample_id
    task.is_winner_late = state.version - sample.version >= state.settings.max_lag > 0
    known_count = state.problem_token_counts.get(sample.problem_index, 0)
    state.problem_token_counts[sample.problem_index] = int(
        _average(known_count, sample.token_count)
    )


def _average(previous: float, value: float, weight: float = _DEFAULT_WEIGHT) -> float:
    return previous + weight * (value - previous) if previous else float(value)
