"""Each step's list of batches. A batch belongs to the lineage once it is committed here."""

from msgspec.structs import replace

from rollex.exchange.root.learner import check_epoch, count_known_batches
from rollex.exchange.root.reward_priors import record_step_rewards
from rollex.exchange.root.state import RootState
from rollex.protocol.batches import BatchId, CommittedBatch, StepPhase, count_missing_samples
from rollex.protocol.cells import StepDeficit
from rollex.protocol.commands import FinishStep
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import GetStepPhase, ListBatches
from rollex.protocol.rewards import SetRewards


def check_open_step(state: RootState, batch_id: BatchId) -> None:
    check_epoch(state, batch_id.epoch)
    if batch_id.step != state.version or batch_id.rank not in state.rank_nonces:
        raise RefusedError(
            Reason.CONFLICT,
            f"rank {batch_id.rank} cannot seal in step {batch_id.step}; the open step is "
            f"{state.version}, and ranks {sorted(state.rank_nonces)} have joined",
        )


def find_batch_index(state: RootState, batch_id: BatchId) -> int | None:
    batches = enumerate(state.batches.get(batch_id.step, ()))
    return next((index for index, batch in batches if batch.batch_id == batch_id), None)


def commit_batch(state: RootState, batch: CommittedBatch, rewards: SetRewards) -> int:
    """Return the batch's index in its step."""
    check_epoch(state, batch.batch_id.epoch)
    if (index := find_batch_index(state, batch.batch_id)) is not None:
        return index
    check_open_step(state, batch.batch_id)
    state.batches[state.version].append(replace(batch, rank_count=state.rank_count))
    record_step_rewards(state, rewards)
    for cell_index in batch.cell_indexes:
        state.unconfirmed_batch_ids.setdefault(cell_index, []).append(batch.batch_id)
    update_step_phase(state)
    return len(state.batches[state.version]) - 1


def confirm_batches(state: RootState, cell_index: int, consumed_ids: list[BatchId]) -> None:
    batch_ids = state.unconfirmed_batch_ids.pop(cell_index, [])
    if remaining_ids := [key for key in batch_ids if key not in consumed_ids]:
        state.unconfirmed_batch_ids[cell_index] = remaining_ids


def list_batches(state: RootState, query: ListBatches) -> list[CommittedBatch]:
    check_epoch(state, query.epoch)
    if query.step not in state.batches:
        raise RefusedError(
            Reason.CONFLICT, f"step {query.step} is not between the checkpoint and the open step"
        )
    return state.batches[query.step]


def record_step_end(state: RootState, time_ms: int, wait_ms: int) -> None:
    batches, state.step_wait_ms = state.batches[state.version], wait_ms
    state.step_sample_count = sum(batch.sample_count for batch in batches)
    state.seal_to_publication_ms = time_ms - state.last_seal_at_ms if batches else 0


def finish_step(state: RootState, command: FinishStep) -> None:
    check_epoch(state, command.epoch)
    if command.step == state.version:
        _check_seal_count(state, command.rank, command.seal_count)
        state.finished_seal_counts[command.rank] = command.seal_count
        update_step_phase(state)
    elif command.step < state.replay_end_step and command.rank < len(state.replay_steps):
        state.replay_steps[command.rank] = max(state.replay_steps[command.rank], command.step + 1)


def check_step_is_finished(state: RootState, seal_count: int) -> None:
    """Refuse a publication that omits a batch of rank 0, which has `seal_count`, or of another."""
    _check_seal_count(state, 0, seal_count)
    if ranks := _list_unfinished_ranks(state):
        raise RefusedError(Reason.CONFLICT, f"ranks {ranks} have not finished step {state.version}")


def get_step_phase(state: RootState, query: GetStepPhase) -> StepPhase:
    check_epoch(state, query.epoch)
    return find_step_phase(state, query.step)


def find_step_phase(state: RootState, step: int) -> StepPhase:
    if step < state.replay_end_step and step >= state.replay_steps[0]:
        return StepPhase.FINISHED if step < min(state.replay_steps[1:]) else StepPhase.FILLED
    if step != state.version:
        return StepPhase.PUBLISHED if step < state.version else StepPhase.OPEN
    return state.step_phase


def update_step_phase(state: RootState) -> None:
    """The phase is stored, because the long poll of every rank reads it after every log entry."""
    state.step_phase = _compute_step_phase(state)


def find_step_deficit(state: RootState) -> StepDeficit:
    counts = _count_missing_samples(state)
    return StepDeficit(sum(count for count in counts if count > 0), min(counts) <= 0)


def _compute_step_phase(state: RootState) -> StepPhase:
    has_every_rank = len(state.finished_seal_counts) >= state.rank_count - 1
    if has_every_rank and not _list_unfinished_ranks(state):
        return StepPhase.FINISHED
    return StepPhase.OPEN if max(_count_missing_samples(state)) > 0 else StepPhase.FILLED


def _count_missing_samples(state: RootState) -> list[int]:
    return count_missing_samples(state.batches[state.version], state.settings, state.rank_count)


def _check_seal_count(state: RootState, rank: int, seal_count: int) -> None:
    if seal_count != (count := count_known_batches(state, state.version, rank)):
        raise RefusedError(
            Reason.CONFLICT,
            f"seal_count is {seal_count}, but rank {rank} has {count} in step {state.version}",
        )


def _list_unfinished_ranks(state: RootState) -> list[int]:
    counts = state.finished_seal_counts
    return [
        rank
        for rank in range(1, state.rank_count)
        if rank not in counts or counts[rank] != count_known_batches(state, state.version, rank)
    ]
