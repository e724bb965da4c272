"""The sample state table. Every change of a sample's state goes through this module."""

import struct

from rollex.exchange.cell.held_out import record_result
from rollex.exchange.cell.retention.archive import register_sample, release_sample
from rollex.exchange.cell.scheduling.state import Group
from rollex.exchange.cell.scheduling.tasks import finish_tasks, update_completeness
from rollex.exchange.cell.state import CellState, Worker, increment_count
from rollex.protocol.samples import Sample, SampleState, get_page_index
from rollex.protocol.seeds import KEY_BYTES

LEASED = SampleState.LEASED
ACKNOWLEDGED = SampleState.ACKNOWLEDGED
VERIFIED = SampleState.VERIFIED
CLAIMED = SampleState.CLAIMED
CONSUMED = SampleState.CONSUMED
ABANDONED = SampleState.ABANDONED
DUPLICATE = SampleState.DUPLICATE
REJECTED = SampleState.REJECTED
EXPIRED = SampleState.EXPIRED
EXCLUDED = SampleState.EXCLUDED
EVALUATED = SampleState.EVALUATED
# The interpreter specializes a list index only if it is a plain `int`.
_LEASED_INDEX, _ACKNOWLEDGED_INDEX = int(LEASED), int(ACKNOWLEDGED)

# Some members of a group.
GroupPart = tuple[Group, list[Sample]]

_DISCARDED = {REJECTED, EXPIRED, EXCLUDED}
# The transitions that lead toward CONSUMED are far more frequent, and have their own functions.
_TRANSITIONS = {
    LEASED: {ABANDONED},
    SampleState.COMMITTED: {ABANDONED},
    ACKNOWLEDGED: {DUPLICATE, EVALUATED, *_DISCARDED},
    VERIFIED: {ACKNOWLEDGED, *_DISCARDED},
    CLAIMED: {ACKNOWLEDGED, *_DISCARDED},
}
_unpack_draw = struct.Struct(f"<Q{KEY_BYTES}s").unpack_from


def create_sample(
    state: CellState, worker: Worker, group: Group, task_id: int, version: int
) -> Sample:
    """The caller gives it a holder and its first reservation."""
    state.last_sample_id = sample_id = state.last_sample_id + 1
    draw, noise_key = _unpack_draw(state.draw_bytes(b"seed", task_id))
    sample = Sample(
        sample_id,
        task_id,
        group.problem_index,
        draw >> 1,
        version,
        worker.worker_id,
        state.time_ms,
        0,
    )
    sample.sampling, sample.encoded_environment = group.sampling, group.encoded_environment
    sample.noise_key = noise_key
    state.state_counts[_LEASED_INDEX] += 1
    worker.sample_ids[sample_id] = None
    page_index = get_page_index(sample_id)
    register_sample(state, sample, page_index)
    add_live_id(state, version, page_index, sample_id)
    return sample


def add_live_id(state: CellState, version: int, page_index: int, sample_id: int) -> None:
    try:
        state.live_ids_by_version[version][page_index][sample_id] = None
    except KeyError:
        state.live_ids_by_version.setdefault(version, {})[page_index] = {sample_id: None}


def set_sample_state(state: CellState, sample: Sample, target: SampleState) -> None:
    """Move `sample` to `target`, and keep the counts and indexes that depend on its state."""
    source = sample.state
    if target not in _TRANSITIONS.get(source, ()):
        raise AssertionError(f"sample {sample.sample_id}: {source.name} -> {target.name}")
    sample.state, sample.reservations = target, ()
    _move_counts(state, source, target, 1)

    if source is VERIFIED or source is CLAIMED:
        group = state.get_group(sample.task_id)
        if source is VERIFIED:
            group.verified_ids.remove(sample.sample_id)
        else:
            group.claimed_count -= 1
        update_completeness(state, group)

    if target > CONSUMED:
        _end_samples(state, [sample])
        release_sample(state, sample)


def mark_acknowledged(state: CellState, sample: Sample) -> None:
    """Move `sample` from LEASED to ACKNOWLEDGED."""
    state.state_counts[_LEASED_INDEX] -= 1
    state.state_counts[_ACKNOWLEDGED_INDEX] += 1
    sample.state, sample.reservations = ACKNOWLEDGED, ()


def verify_samples(state: CellState, samples: list[Sample]) -> None:
    """Move `samples` from ACKNOWLEDGED, or back from CLAIMED, to VERIFIED.

    A held-out sample ends instead, so that no claim can reach it.
    """
    groups, group_size = state.scheduling.groups, state.settings.group_size
    last_fresh_version = state.version - state.settings.max_lag
    verified_count, claimed_count = len(samples), 0
    for sample in samples:
        group = groups[sample.task_id // group_size]
        set_name = group.held_out_set_name
        # A ban in progress can unblock a sample, which it then excludes.
        if set_name is not None and state.workers[sample.worker_id].ban_index is None:
            _record_evaluation(state, sample, set_name)
            finish_tasks(state, group, 1)
            verified_count -= 1
            continue
        if sample.state is CLAIMED:
            group.claimed_count -= 1
            claimed_count += 1
        sample.state, verified_ids = VERIFIED, group.verified_ids
        verified_ids.append(sample.sample_id)
        if not 1 < len(verified_ids) < group.unfinished_count - group.claimed_count:
            update_completeness(state, group)
        if sample.version <= last_fresh_version:
            state.batches.searched_page_indexes.pop(get_page_index(sample.sample_id), None)
    _move_counts(state, CLAIMED, VERIFIED, claimed_count)
    _move_counts(state, ACKNOWLEDGED, VERIFIED, verified_count - claimed_count)


def claim_members(state: CellState, parts: list[GroupPart]) -> list[Sample]:
    """Move the samples of `parts` from VERIFIED to CLAIMED, and return them."""
    samples: list[Sample] = []
    for group, members in parts:
        if len(members) == len(group.verified_ids):
            group.verified_ids.clear()
        else:
            for sample in members:
                group.verified_ids.remove(sample.sample_id)
        group.claimed_count += len(members)
        update_completeness(state, group)
        samples += members
    for sample in samples:
        sample.state = CLAIMED
    _move_counts(state, VERIFIED, CLAIMED, len(samples))
    return samples


def consume_members(state: CellState, parts: list[GroupPart], samples: list[Sample]) -> None:
    """Move `samples`, which `parts` has by group, from CLAIMED to CONSUMED, and finish their tasks.

    They are released later, when a checkpoint covers their step.
    """
    step = state.version
    for sample in samples:
        sample.state, sample.step = CONSUMED, step
    _end_samples(state, samples)
    _move_counts(state, CLAIMED, CONSUMED, len(samples))
    for group, members in parts:
        group.claimed_count -= len(members)
        finish_tasks(state, group, len(members))


def _record_evaluation(state: CellState, sample: Sample, set_name: str) -> None:
    set_sample_state(state, sample, EVALUATED)
    record_result(state, sample, set_name)
    increment_count(state.totals.lost_token_counts, EVALUATED.name.lower(), sample.token_count)


def _end_samples(state: CellState, samples: list[Sample]) -> None:
    workers, pages_by_version = state.workers, state.live_ids_by_version
    for sample in samples:
        sample_id, pages = sample.sample_id, pages_by_version[sample.version]
        sample.signature = sample.salt = b""
        live_ids = pages[page_index := get_page_index(sample_id)]
        del live_ids[sample_id], workers[sample.worker_id].sample_ids[sample_id]
        if not live_ids:
            del pages[page_index]


def _move_counts(state: CellState, source: SampleState, target: SampleState, count: int) -> None:
    state.state_counts[source] -= count
    state.state_counts[target] += count
