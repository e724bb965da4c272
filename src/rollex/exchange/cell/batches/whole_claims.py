"""Seals a group that was claimed whole without visiting its samples.

A learner claims while it trains, and then waits for the seals of a whole step. So a claim computes
what the seal needs (journal/step-end.md).
"""

import msgspec

from rollex.exchange.cell.batches.state import WholeClaim
from rollex.exchange.cell.lifecycle import CLAIMED, GroupPart
from rollex.exchange.cell.scheduling.state import Group
from rollex.exchange.cell.state import CellState
from rollex.exchange.cell.verification.audits import list_later_sample_ids
from rollex.protocol.batches import KEY_PREFIX_BYTES
from rollex.protocol.commands import SealRequest
from rollex.protocol.rewards import add_rewards
from rollex.protocol.samples import Sample

# A group, the record of its claim, and the IDs of its members.
WholePart = tuple[Group, WholeClaim, list[int]]

_encode = msgspec.msgpack.Encoder().encode


def record_whole_claims(state: CellState, parts: list[GroupPart]) -> None:
    """Call for every claim, so that no record predates the last claim of one of its members."""
    for group, members in parts:
        is_whole = len(members) == group.unfinished_count and not group.statistics.count
        can_record = is_whole and group.first_part is None
        group.whole_claim = describe_whole_claim(state, group, members) if can_record else None


def describe_whole_claim(state: CellState, group: Group, members: list[Sample]) -> WholeClaim:
    sample_ids, rewards, reexecuted_ids, min_version = [], [], [], members[0].version
    for sample in members:
        sample_ids.append(sample.sample_id)
        rewards.append(sample.reward)
        if sample.is_reexecuted:
            reexecuted_ids.append(sample.sample_id)
        if sample.version < min_version:
            min_version = sample.version
    statistics = add_rewards(group.statistics, rewards)
    prefixes = join_key_prefixes(state, members)
    return WholeClaim(_encode(sample_ids), tuple(reexecuted_ids), min_version, statistics, prefixes)


def join_key_prefixes(state: CellState, samples: list[Sample]) -> bytes:
    """No ban is forwarded to cell 0, so it needs none."""
    if not state.cell_index:
        return b""
    workers = state.workers
    return b"".join([workers[each.worker_id].public_key[:KEY_PREFIX_BYTES] for each in samples])


def discard_whole_claim(state: CellState, sample: Sample) -> None:
    """Call when a check changes a sample that may be claimed."""
    state.get_group(sample.task_id).whole_claim = None


def take_whole_claims(state: CellState, request: SealRequest) -> tuple[list[WholePart], list[int]]:
    """Return the groups that `request` seals as they were claimed, and its other sample IDs."""
    get_sample, get_group = state.samples.get, state.scheduling.groups.get
    group_size, excepted_ids = state.settings.group_size, _collect_excepted_ids(state, request)
    sample_ids, start, taken, other_ids = request.sample_ids, 0, [], []
    while start < len(sample_ids):
        if (
            (sample := get_sample(sample_ids[start])) is not None
            and (group := get_group(sample.task_id // group_size)) is not None
            and (claim := group.whole_claim) is not None
            # A ban, an audit, an expiry or a release of a member lowers `claimed_count`.
            and group.claimed_count == (count := claim.statistics.count)
            and claim.min_version >= state.min_version
            and claim.encoded_ids == _encode(member_ids := sample_ids[start : start + count])
            and excepted_ids.isdisjoint(member_ids)
        ):
            group.whole_claim = None
            taken.append((group, claim, member_ids))
            start += count
        else:
            other_ids.append(sample_ids[start])
            start += 1
    return taken, other_ids


def _collect_excepted_ids(state: CellState, request: SealRequest) -> set[int]:
    """Return the samples that the seal may reject or send to a check."""
    sample_ids = {
        *request.withheld_sample_ids,
        *request.unreadable_sample_ids,
        *request.contested_sample_ids,
    }
    for sample in state.samples.find_all(
        request.withheld_sample_ids + request.contested_sample_ids
    ):
        if sample.state is CLAIMED and not sample.is_reexecuted:
            sample_ids.update(list_later_sample_ids(state, sample))
    for worker_id in (*state.verification.probation_queue, *state.verification.suspicions):
        sample_ids.update(state.workers[worker_id].sample_ids)
    return sample_ids
