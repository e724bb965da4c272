"""A cell's half of a seal: it prepares a batch, and consumes it once the root has committed it.

A cell aborts a batch only on the word of the root or of the batch's rank, never on a timeout.
"""

import sys
from collections.abc import Container

from msgspec.structs import asdict

from rollex.exchange.cell.bans import ban_queued_owners
from rollex.exchange.cell.batches.baselines import add_baselines, discard_unsealed_first_part
from rollex.exchange.cell.batches.claims import check_epoch, describe_samples, list_claimed_samples
from rollex.exchange.cell.batches.credits import credit_samples
from rollex.exchange.cell.batches.rewards import (
    compute_statistics,
    fix_baseline,
    is_split,
    record_rewards,
)
from rollex.exchange.cell.batches.signal_gaps import record_signal
from rollex.exchange.cell.batches.state import AbortAction
from rollex.exchange.cell.batches.whole_claims import (
    WholePart,
    join_key_prefixes,
    take_whole_claims,
)
from rollex.exchange.cell.lifecycle import (
    CLAIMED,
    EXCLUDED,
    REJECTED,
    GroupPart,
    consume_members,
    verify_samples,
)
from rollex.exchange.cell.retention.disk_space import record_consumed_sizes
from rollex.exchange.cell.scheduling.admission import count_excess_waiting_samples
from rollex.exchange.cell.scheduling.leases import discard_sample
from rollex.exchange.cell.scheduling.state import Group
from rollex.exchange.cell.scheduling.task_limit import record_backlog
from rollex.exchange.cell.state import CellState, increment_count
from rollex.exchange.cell.verification.audits import (
    hold_suspected_samples,
    start_audit,
    start_probation_audits,
    withhold_sample,
)
from rollex.exchange.cell.verification.checks import has_suspected_sample
from rollex.exchange.cell.verification.state import AuditKind
from rollex.protocol.batches import (
    KEY_PREFIX_BYTES,
    BatchContents,
    BatchId,
    PreparedPart,
    StoredBatch,
)
from rollex.protocol.cells import RootView
from rollex.protocol.commands import PrepareBatch, ReleaseSamples, SealRequest
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import GetBatch
from rollex.protocol.records import Ban
from rollex.protocol.samples import GroupStatistics, Sample
from rollex.protocol.segments import count_tokens_below

# Ticks consume the rest of a larger batch, so that the learner does not wait for the bookkeeping.
SAMPLES_PER_COMMIT = 128
# A burst of seals has left this many samples unconsumed, with commits at most this far apart, and
# within this share of the step.
MIN_BURST_SAMPLES = 4096
_MAX_BURST_GAP_MS = 250
_MAX_BURST_SHARE_OF_STEP = 1 / 8


def prepare_batch(state: CellState, request: SealRequest) -> BatchContents:
    return _prepare_groups(state, request)[0]


def prepare_part(state: CellState, command: PrepareBatch) -> PreparedPart:
    batch, whole_parts = _prepare_groups(state, command.request)
    prefixes = b"".join([claim.key_prefixes for _, claim, _ in whole_parts])
    # The whole groups come first. A claim from before 0.8.0 has no prefixes.
    if len(prefixes) < KEY_PREFIX_BYTES * sum([len(ids) for _, _, ids in whole_parts]):
        prefixes = b""
    other_ids = batch.sample_ids[len(prefixes) // KEY_PREFIX_BYTES :] if state.cell_index else []
    prefixes += join_key_prefixes(state, state.samples.find_all(other_ids))
    return PreparedPart(**asdict(batch), key_prefixes=prefixes)


def _prepare_groups(
    state: CellState, request: SealRequest
) -> tuple[BatchContents, list[WholePart]]:
    batch_id = request.batch_id
    check_epoch(state, batch_id.epoch)
    if known := state.batches.prepared_batches.get(batch_id) or state.batches.committed_batches.get(
        batch_id
    ):
        return known, []
    if batch_id.step != state.version:
        raise RefusedError(
            Reason.CONFLICT if batch_id.step < state.version else Reason.UNAVAILABLE,
            f"the batch is for step {batch_id.step}, but the cell's open step is {state.version}",
        )
    ban_queued_owners(state, request.sample_ids)
    batch = BatchContents([], {}, forwarded_ban_count=state.forwarded_ban_count)
    whole_parts, other_ids = take_whole_claims(state, request)
    for group, claim, sample_ids in whole_parts:
        batch.sample_ids += sample_ids
        batch.reexecuted_ids += claim.reexecuted_ids
        batch.statistics[group.group_id] = claim.statistics
        if group.has_second_score:
            _add_scores(batch, state.samples.find_all(sample_ids))
    # Before the others are selected, since they may repeat these.
    state.batches.prepared_ids |= dict.fromkeys(batch.sample_ids, AbortAction.RELEASE)
    parts = select_members(state, request, other_ids, batch.statistics)
    add_baselines(state, batch, whole_parts, parts)
    _add_members(state, batch, [sample for _, members in parts for sample in members])
    _add_scores(batch, [s for group, members in parts if group.has_second_score for s in members])
    state.batches.prepared_batches[batch_id] = batch
    return batch, whole_parts


def list_invalid_batch_ids(state: CellState) -> list[BatchId]:
    return [key for key in state.batches.prepared_batches if is_batch_invalid(state, key)]


def is_batch_invalid(state: CellState, batch_id: BatchId) -> bool:
    """Return whether it is a prepared batch with a sample that a seal would no longer take.

    After the prepare, its worker was banned or suspected, or it became due for an audit.
    """
    batch = state.batches.prepared_batches.get(batch_id)
    sample_ids = batch.sample_ids if batch else []
    queue = state.verification.probation_queue
    return (
        any(map(state.batches.prepared_ids.__getitem__, sample_ids))
        or has_suspected_sample(state, sample_ids)
        or any(
            sample.worker_id in queue and not sample.is_reexecuted
            for sample in state.samples.find_all(sample_ids if queue else [])
        )
    )


def resolve_batches(state: CellState, view: RootView) -> None:
    for batch_id in list(state.batches.prepared_batches):
        if batch_id in view.committed_batch_ids:
            _complete_batch(state, batch_id)
        elif batch_id.epoch < view.epoch or batch_id.step < view.version:
            abort_batch(state, batch_id)
    if (view.epoch, view.version) > (state.epoch, state.version):
        consume_committed_samples(state, sys.maxsize)


def resolve_all_batches(state: CellState, committed_ids: Container[BatchId]) -> None:
    for batch_id in list(state.batches.prepared_batches):
        (_complete_batch if batch_id in committed_ids else abort_batch)(state, batch_id)
    consume_committed_samples(state, sys.maxsize)


def is_seal_burst(state: CellState) -> bool:
    """Return whether the learner is sealing a whole step at once, so that bookkeeping should wait.

    The rest of the step suffices for it, also if the learner goes on sealing (journal/step-end.md).
    """
    batches, time_ms = state.batches, state.time_ms
    max_duration_ms = _MAX_BURST_SHARE_OF_STEP * state.scheduling.step_duration_ms
    return (
        len(batches.prepared_ids) >= MIN_BURST_SAMPLES
        and time_ms - batches.last_commit_at_ms < _MAX_BURST_GAP_MS
        and time_ms - batches.step.started_at_ms < max_duration_ms
    )


def consume_committed_samples(state: CellState, limit: int) -> bool:
    """Consume up to `limit` samples of committed batches, and return whether any remain."""
    offsets = state.batches.consumed_offsets
    while offsets and limit > 0:
        batch_id, start = next(iter(offsets.items()))
        batch = state.batches.committed_batches[batch_id]
        sample_ids = batch.sample_ids[start : start + limit]
        actions = [*map(state.batches.prepared_ids.pop, sample_ids)]
        for sample_id, action in zip(sample_ids, actions, strict=True) if any(actions) else ():
            if action is AbortAction.EXCLUDE:
                _get_last_ban(state, state.samples[sample_id]).consumed_count += 1
        consume_batch(state, batch, sample_ids)
        offsets[batch_id] = start + len(sample_ids)
        if offsets[batch_id] == len(batch.sample_ids):
            del offsets[batch_id]
        limit -= len(sample_ids)
    return bool(offsets)


def abort_batch(state: CellState, batch_id: BatchId, *, keeps_claims: bool = False) -> None:
    """With `keeps_claims`, the rank can seal the unaffected samples again without reading them."""
    for sample in state.samples.find_all(state.batches.prepared_batches.pop(batch_id).sample_ids):
        action = state.batches.prepared_ids.pop(sample.sample_id)
        discard_unsealed_first_part(state, state.get_group(sample.task_id))
        match action:
            case AbortAction.RELEASE if not keeps_claims:
                verify_samples(state, [sample])
            case AbortAction.AUDIT:
                start_audit(state, sample, AuditKind.PROBATION)
            case AbortAction.REJECT:
                discard_sample(state, sample, REJECTED)
            case AbortAction.EXCLUDE:
                discard_sample(state, sample, EXCLUDED)
                _get_last_ban(state, sample).excluded_count += 1


def release_samples(state: CellState, command: ReleaseSamples) -> None:
    check_epoch(state, command.epoch)
    if command.batch_id in state.batches.prepared_batches:
        abort_batch(state, command.batch_id, keeps_claims=True)
    verify_samples(state, list_claimed_samples(state, [*dict.fromkeys(command.sample_ids)]))


def get_batch(state: CellState, query: GetBatch) -> StoredBatch:
    if query.batch_id in state.batches.prepared_batches:
        raise RefusedError(
            Reason.UNAVAILABLE, f"the root has not told the cell the outcome of {query.batch_id}"
        )
    batch = state.batches.committed_batches.get(query.batch_id)
    if batch is None:
        raise RefusedError(
            Reason.CONFLICT, f"{query.batch_id} is not committed, or is checkpointed"
        )
    records = describe_samples(state, state.samples.find_all(batch.sample_ids))
    return StoredBatch(records, batch.statistics, batch.baselines)


def select_members(
    state: CellState,
    request: SealRequest,
    sample_ids: list[int],
    statistics: dict[int, GroupStatistics],
) -> list[GroupPart]:
    """Return those of `sample_ids` that may be trained on, and add their groups to `statistics`.

    The others stop being claimed.
    """
    claimed = list_claimed_samples(
        state, [*dict.fromkeys(sample_ids + request.unreadable_sample_ids)]
    )
    # Expiry is incremental, so the version is tested here.
    claimed = state.select_fresh(claimed)
    if request.withheld_sample_ids or request.unreadable_sample_ids:
        _remove_flagged_samples(state, claimed, request)
    if state.verification.probation_queue:
        start_probation_audits(
            state, [s for s in claimed if s.worker_id in state.verification.probation_queue]
        )
    if state.verification.suspicions:
        # A batch that was aborted after the suspicion has made its samples verified again.
        hold_suspected_samples(state, claimed)
    while True:
        candidates = _group_samples(state, [s for s in claimed if s.state is CLAIMED])
        # That holds their workers' later samples, which may leave further groups incomplete.
        if not [part for part in candidates if _withhold_contested_samples(state, *part, request)]:
            break
    parts, excess_count = [], count_excess_waiting_samples(state)
    for group, members in candidates:
        group.whole_claim = None
        baseline = compute_statistics(state, group, members)
        if (
            excess_count + len(members) <= 0
            and is_split(group, baseline)
            and _can_wait(state, members, request)
        ):
            verify_samples(state, members)
            excess_count = count_excess_waiting_samples(state)
        else:
            fix_baseline(state, group, members, baseline)
            parts.append((group, members))
            statistics[group.group_id] = baseline
    return parts


def consume_batch(state: CellState, batch: BatchContents, sample_ids: list[int]) -> None:
    samples = state.samples.find_all(sample_ids)
    parts = _group_samples(state, samples)
    for group, members in parts:
        record_rewards(state, group, members, batch.statistics[group.group_id])
        record_signal(state, group, members, batch)
    consume_members(state, parts, samples)
    credit_samples(state, samples)
    record_consumed_sizes(state, samples)


def _add_members(state: CellState, batch: BatchContents, samples: list[Sample]) -> None:
    sample_ids = [sample.sample_id for sample in samples]
    batch.sample_ids += sample_ids
    batch.reexecuted_ids += [sample.sample_id for sample in samples if sample.is_reexecuted]
    batch.context_token_counts = {
        sample.sample_id: count_tokens_below(sample.segments, state.min_version)
        for sample in samples
        if sample.version < state.min_version
    }
    state.batches.prepared_ids |= dict.fromkeys(sample_ids, AbortAction.RELEASE)


def _add_scores(batch: BatchContents, samples: list[Sample]) -> None:
    for each in samples:
        score = each.reward or 0.0, each.score_status_code, each.encoded_components
        batch.scores[each.sample_id] = score


def _complete_batch(state: CellState, batch_id: BatchId) -> None:
    batch = state.batches.committed_batches[batch_id] = state.batches.prepared_batches.pop(batch_id)
    for sample_id, token_count in batch.context_token_counts.items():
        state.samples[sample_id].context_token_count = token_count
        increment_count(state.totals.lost_token_counts, "context", token_count)
    state.batches.consumed_offsets[batch_id] = 0
    state.batches.last_commit_at_ms = state.time_ms
    if not is_seal_burst(state):
        consume_committed_samples(state, SAMPLES_PER_COMMIT)
    record_backlog(state)


def _get_last_ban(state: CellState, sample: Sample) -> Ban:
    return next(ban for ban in reversed(state.bans) if ban.worker_id == sample.worker_id)


def _remove_flagged_samples(state: CellState, claimed: list[Sample], request: SealRequest) -> None:
    """Reject the unreadable samples, and send the withheld ones to be re-executed."""
    withheld_ids, contested_ids = (
        set(request.withheld_sample_ids),
        set(request.contested_sample_ids),
    )
    unreadable_ids = set(request.unreadable_sample_ids)
    for sample in claimed:
        if sample.sample_id in unreadable_ids:
            discard_sample(state, sample, REJECTED)
            state.record_lost_payload()
        elif sample.sample_id in withheld_ids and not sample.is_reexecuted:
            withhold_sample(state, sample)
        elif sample.sample_id in contested_ids:
            group = state.get_group(sample.task_id)
            group.contested_ids = tuple(dict.fromkeys((*group.contested_ids, sample.sample_id)))


def _withhold_contested_samples(
    state: CellState, group: Group, members: list[Sample], request: SealRequest
) -> bool:
    """Re-execute them if `members` will not wait for the rest of `group`.

    Return whether any has stopped being claimed.
    """
    if not group.contested_ids:
        return False
    members = [sample for sample in members if sample.state is CLAIMED]
    contested = [s for s in members if s.sample_id in group.contested_ids and not s.is_reexecuted]
    if not contested or len(members) >= group.unfinished_count:
        return False
    is_incomplete = is_split(group, compute_statistics(state, group, members))
    if is_incomplete and _can_wait(state, members, request):
        return False
    group.whole_claim = None
    for sample in contested:
        withhold_sample(state, sample)
    return any(sample.state is not CLAIMED for sample in contested)


def _group_samples(state: CellState, samples: list[Sample]) -> list[GroupPart]:
    """A claim lists a group's members together, so most need no lookup."""
    groups, group_size = state.scheduling.groups, state.settings.group_size
    parts: dict[int, GroupPart] = {}
    members: list[Sample] = []
    last_group_id = -1
    for sample in samples:
        if (group_id := sample.task_id // group_size) != last_group_id:
            last_group_id = group_id
            members = parts.setdefault(group_id, (groups[group_id], []))[1]
        members.append(sample)
    return [*parts.values()]


def _can_wait(state: CellState, members: list[Sample], request: SealRequest) -> bool:
    """Return whether neither `request`, lag nor disk space requires that `members` are consumed."""
    if request.allow_partial:
        return False
    max_lag = state.settings.max_lag
    is_last_fresh_step = max_lag > 0 and any(
        sample.has_version(state.version - max_lag) for sample in members
    )
    return not is_last_fresh_step and count_excess_waiting_samples(state) + len(members) <= 0
