"""One learner sealed each batch in parts, and named every part by the index of its claim."""

from rollex.exchange import hosting
from rollex.exchange.cell.batches import consume_batch, select_batch
from rollex.exchange.cell.claims import list_claimed_samples, reserve_samples
from rollex.exchange.cell.lifecycle import verify_sample
from rollex.exchange.root.learner import check_epoch
from rollex.exchange.state import HOST_CELL_INDEX, State
from rollex.protocol.batches import BatchContents, BatchId, CommittedBatch
from rollex.protocol.commands import (
    ClaimSamples,
    ClaimScope,
    OpenSession,
    PublishVersion,
    Resumption,
    SealRequest,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.released_commands import ClaimPart, SealedPart, SealPart
from rollex.protocol.samples import Sample


def create_batch_id(step: int, index: int) -> BatchId:
    """No session has epoch 0, so every later learner replays the batch."""
    return BatchId(0, step, 0, index)


def open_session(state: State, command: OpenSession) -> Resumption:
    """Claimed samples returned to their groups in the order of their claims."""
    epoch, released = state.root.epoch, state.released_claims
    resumption = hosting.open_session(state, command)
    if resumption.epoch != epoch:
        for sample_ids in released.claims.values():
            for sample in list_claimed_samples(state.cell, sample_ids):
                verify_sample(state.cell, sample)
        released.claims, released.last_claim_index = {}, -1
    return resumption


def publish_version(state: State, command: PublishVersion) -> None:
    hosting.publish_version(state, command)
    released = state.released_claims
    released.part_ranges = {key: released.part_ranges[key] for key in state.cell.batches}


def claim_part(state: State, command: ClaimPart) -> list[Sample]:
    check_epoch(state.root, command.epoch)
    cell, released, index = state.cell, state.released_claims, command.claim_index
    if index <= released.last_claim_index:
        samples = list_claimed_samples(cell, released.claims.pop(index, []))
    elif len(released.claims) >= command.max_open_claims:
        raise RefusedError(Reason.OVERSIZED, f"{len(released.claims)} claims are not sealed yet")
    else:
        released.last_claim_index = index
        scope = ClaimScope.ALL if command.allow_partial else ClaimScope.EXPIRING_OR_COMPLETE
        counts = command.min_count, command.max_count
        samples = reserve_samples(cell, ClaimSamples(cell.epoch, 0, index, *counts, scope))
        cell.step.is_drained |= not cell.complete_groups
    if samples:
        released.claims[index] = [sample.sample_id for sample in samples]
    return samples


def seal_part(state: State, command: SealPart) -> SealedPart:
    check_epoch(state.root, command.epoch)
    cell, step, index = state.cell, command.step, command.index
    batch_id, part_ranges = create_batch_id(step, index), state.released_claims.part_ranges
    if (step, index) == (cell.version, len(state.root.batches[cell.version])):
        cell.batches[batch_id] = BatchContents([], {})
        part_ranges[batch_id] = dict.fromkeys(command.batch_claim_indexes)
        return _append_part(state, batch_id, command)
    if (batch := cell.batches.get(batch_id)) is not None:
        if not command.batch_claim_indexes:
            return SealedPart(
                step, index, cell.samples.find_all(batch.sample_ids), batch.statistics
            )
        if part_range := part_ranges[batch_id].get(command.claim_index):
            samples = cell.samples.find_all(batch.sample_ids[slice(*part_range)])
            group_ids = (sample.task_id // cell.settings.group_size for sample in samples)
            statistics = {group_id: batch.statistics[group_id] for group_id in group_ids}
            return SealedPart(step, index, samples, statistics, part_range[0])
        if step == cell.version and command.claim_index in part_ranges[batch_id]:
            return _append_part(state, batch_id, command)
    raise RefusedError(
        Reason.CONFLICT, f"batch {index} of step {step} cannot take claim {command.claim_index}"
    )


def _append_part(state: State, batch_id: BatchId, command: SealPart) -> SealedPart:
    cell, released, index = state.cell, state.released_claims, command.index
    sample_ids = released.claims.pop(command.claim_index, [])
    unreadable_ids = [key for key in command.unreadable_sample_ids if key in sample_ids]
    request = SealRequest(
        batch_id, sample_ids, command.withheld_sample_ids, unreadable_ids, allow_partial=True
    )
    batch, part = cell.batches[batch_id], select_batch(cell, request)[0]
    consume_batch(cell, part)
    start, stop = len(batch.sample_ids), len(batch.sample_ids) + len(part.sample_ids)
    batch.sample_ids += part.sample_ids
    batch.statistics |= part.statistics
    if command.claim_index in released.part_ranges[batch_id]:
        released.part_ranges[batch_id][command.claim_index] = start, stop
    state.root.batches[command.step][index : index + 1] = [
        CommittedBatch(batch_id, (HOST_CELL_INDEX,), stop)
    ]
    samples = cell.samples.find_all(part.sample_ids)
    return SealedPart(command.step, index, samples, part.statistics, start)
