"""Claims. A claim only reserves samples, so that one rank reads them."""

from collections.abc import Iterator
from itertools import chain, islice

from rollex.exchange.cell.batches.whole_claims import record_whole_claims
from rollex.exchange.cell.lifecycle import (
    CLAIMED,
    VERIFIED,
    GroupPart,
    claim_members,
    verify_samples,
)
from rollex.exchange.cell.scheduling.admission import count_excess_waiting_samples
from rollex.exchange.cell.scheduling.state import Group
from rollex.exchange.cell.scheduling.tasks import iterate_waiting_groups
from rollex.exchange.cell.state import CellState
from rollex.exchange.tables import IdSet
from rollex.protocol.batches import ClaimedSamples, SampleCounts, SampleRecord
from rollex.protocol.commands import ClaimSamples, ClaimScope
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import CountReadySamples
from rollex.protocol.samples import Sample

# Bounds the work of a claim that has no room for all expiring samples.
_MAX_EXCUSED_SAMPLES = 2048


def check_epoch(state: CellState, epoch: int) -> None:
    if epoch != state.epoch:
        reason = Reason.FENCED if epoch < state.epoch else Reason.UNAVAILABLE
        raise RefusedError(reason, f"epoch is {epoch}, but the latest known one is {state.epoch}")


def count_ready_samples(state: CellState, query: CountReadySamples) -> SampleCounts:
    check_epoch(state, query.epoch)
    return _count_samples(state, query.allow_partial)


def has_ready_samples(state: CellState, query: CountReadySamples) -> bool:
    return _count_ready_samples(state, query.allow_partial) >= query.min_count


def claim_samples(state: CellState, command: ClaimSamples) -> ClaimedSamples:
    check_epoch(state, command.epoch)
    last_index, sample_ids = state.batches.last_claims.get(command.rank, (-1, []))
    if command.claim_index > last_index:
        if command.max_count == 0:
            state.batches.step.awaited_count = max(
                state.batches.step.awaited_count, command.min_count
            )
        parts = _select_samples(state, command)
        samples = claim_members(state, parts)
        record_whole_claims(state, parts)
        _excuse_late_samples(state, command, samples)
        state.batches.last_claims[command.rank] = (
            command.claim_index,
            [s.sample_id for s in samples],
        )
    else:
        samples = list_claimed_samples(
            state, sample_ids if command.claim_index == last_index else []
        )
    return ClaimedSamples(describe_samples(state, samples), _count_samples(state, False))


def release_claims(state: CellState) -> None:
    """Return every claimed sample to its group. No batch may be prepared."""
    state.batches.last_claims = {}
    if state.state_counts[CLAIMED]:
        verify_samples(state, [sample for sample in state.samples if sample.state is CLAIMED])


def list_claimed_samples(state: CellState, sample_ids: list[int]) -> list[Sample]:
    samples, prepared_ids = state.samples.find_all(sample_ids), state.batches.prepared_ids
    return [s for s in samples if s.state is CLAIMED and s.sample_id not in prepared_ids]


def describe_samples(state: CellState, samples: list[Sample]) -> list[SampleRecord]:
    group_size, max_lag = state.settings.group_size, state.settings.max_lag
    max_context_lag = state.settings.context_lag_limit
    return [
        SampleRecord(
            sample.sample_id,
            sample.task_id,
            sample.task_id // group_size,
            sample.problem_index,
            sample.seed,
            sample.version,
            sample.worker_id,
            sample.payload_digest,
            sample.payload_size,
            sample.token_count,
            sample.reward or 0.0,
            sample.is_reexecuted,
            min(sample.newest_version + max_lag, sample.version + max_context_lag)
            if max_context_lag != max_lag
            else sample.version + max_lag,
            sample.segments,
            sample.context_token_count,
            sample.sampling or state.settings.sampling,
            sample.was_withheld,
            sample.noise_key,
            sample.score_status_code,
            sample.encoded_components,
            sample.bundle_digest,
            sample.payload_offset,
        )
        for sample in samples
    ]


def _excuse_late_samples(state: CellState, command: ClaimSamples, claimed: list[Sample]) -> None:
    """A sample that a claim of expiring groups has found was not withheld, even if it expires."""
    is_expiring_claim = command.scope not in (ClaimScope.COMPLETE, ClaimScope.EXPIRING_NEXT)
    if is_expiring_claim and command.max_count and state.settings.max_lag:
        skipped = islice(_iterate_last_fresh_samples(state), _MAX_EXCUSED_SAMPLES)
        groups, group_size = state.scheduling.groups, state.settings.group_size
        for sample in chain(claimed, skipped):
            if sample_ids := (group := groups[sample.task_id // group_size]).late_winner_ids:
                group.late_winner_ids = tuple(key for key in sample_ids if key != sample.sample_id)


def _count_samples(state: CellState, allow_partial: bool) -> SampleCounts:
    expiring_count = sum(len(ids) for pages in _list_oldest_pages(state) for ids in pages.values())
    return SampleCounts(_count_ready_samples(state, allow_partial), expiring_count)


def _count_ready_samples(state: CellState, allow_partial: bool) -> int:
    if allow_partial:
        return state.state_counts[VERIFIED]
    return state.batches.complete_sample_count + int(max(0, count_excess_waiting_samples(state)))


def _select_samples(state: CellState, command: ClaimSamples) -> list[GroupPart]:
    selected: dict[int, GroupPart] = {}
    selected_count, free_bytes = 0, command.max_bytes
    find_samples = state.samples.find_all
    has_stale_samples = any(key < state.min_version for key in state.live_ids_by_version)
    for group, is_optional in _iterate_candidate_groups(state, command.scope):
        if group.group_id in selected:
            continue
        members = find_samples(group.verified_ids)
        if has_stale_samples:
            members = state.select_fresh(members)
        remaining_capacity = command.max_count - selected_count
        # A group is divided only to reach `min_count`.
        would_divide = is_optional or len(members) > remaining_capacity
        if remaining_capacity == 0 or (would_divide and selected_count >= command.min_count):
            break
        del members[remaining_capacity:]
        selected[group.group_id] = group, members
        selected_count += len(members)
        if free_bytes is not None:
            free_bytes -= sum([sample.payload_size for sample in members])
            if free_bytes <= 0:
                break
    return list(selected.values())


def _iterate_candidate_groups(state: CellState, scope: ClaimScope) -> Iterator[tuple[Group, bool]]:
    """Yield groups in claim order, each with whether it is incomplete and can still wait."""
    if scope is ClaimScope.EXPIRING_NEXT:
        version = state.version + 1 - state.settings.max_lag
        for group in iterate_waiting_groups(state):
            if any(
                each.has_version(version) for each in state.samples.find_all(group.verified_ids)
            ):
                yield group, False
        return
    # With max_lag 0 every sample is in its last fresh step, so that says nothing about order.
    if state.settings.max_lag > 0 and scope is not ClaimScope.COMPLETE:
        for sample in _iterate_last_fresh_samples(state):
            yield state.get_group(sample.task_id), False
    if scope is ClaimScope.EXPIRING:
        return
    for group_id in state.batches.complete_groups:
        yield state.scheduling.groups[group_id], False
    excess_count = count_excess_waiting_samples(state)
    for group in iterate_waiting_groups(state):
        if excess_count <= 0 and scope is not ClaimScope.ALL:
            return
        yield group, excess_count <= 0
        excess_count -= len(group.verified_ids)


def _iterate_last_fresh_samples(state: CellState) -> Iterator[Sample]:
    """Yield the verified samples of which the next publication makes a token stale."""
    last_fresh_version = state.version - state.settings.max_lag
    page_tables = _list_oldest_pages(state)
    for page_index in dict.fromkeys(chain.from_iterable(page_tables)):
        if page_index not in state.batches.searched_page_indexes:
            sample_ids = [key for pages in page_tables for key in pages.get(page_index, ())]
            verified = [
                sample
                for sample in state.samples.find_all(sample_ids)
                if sample.state is VERIFIED and sample.has_version(last_fresh_version)
            ]
            if not verified:
                state.batches.searched_page_indexes[page_index] = None
            yield from verified


def _list_oldest_pages(state: CellState) -> list[dict[int, IdSet]]:
    """Return the live IDs of each version up to the last fresh one."""
    last_fresh_version = state.version - state.settings.max_lag
    versions = range(min(state.min_context_version, last_fresh_version), last_fresh_version + 1)
    return [state.live_ids_by_version.get(version, {}) for version in versions]
