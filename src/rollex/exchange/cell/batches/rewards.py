"""The reward statistics of a group, over all of its members that are known at a seal."""

from rollex.exchange.cell.batches.state import AbortAction
from rollex.exchange.cell.lifecycle import CLAIMED, VERIFIED
from rollex.exchange.cell.scheduling.state import Group
from rollex.exchange.cell.state import CellState
from rollex.protocol.rewards import add_rewards
from rollex.protocol.samples import GroupStatistics, Sample


def compute_statistics(state: CellState, group: Group, members: list[Sample]) -> GroupStatistics:
    """Return the statistics for `members`: of them, of consumed members and of verified ones.

    All parts of a group get the statistics that its first part got from the whole group, even if a
    member has expired and was generated again. Only a ban takes a reward out of them.
    """
    if (fixed_baseline := _find_fixed_baseline(state, group)) is not None:
        return fixed_baseline
    if len(members) < group.unfinished_count:
        members = members + list_other_members(state, group, members)
    return add_rewards(group.statistics, [sample.reward for sample in members])


def is_split(group: Group, baseline: GroupStatistics) -> bool:
    return baseline.count < group.statistics.count + group.unfinished_count


def fix_baseline(
    state: CellState, group: Group, members: list[Sample], baseline: GroupStatistics
) -> None:
    """Call when `members` are prepared, since a later part may precede their consumption."""
    is_divided = len(members) < group.unfinished_count and not is_split(group, baseline)
    if is_divided and _find_fixed_baseline(state, group) is None:
        unconsumed = members + list_other_members(state, group, members)
        group.fixed_baseline = baseline
        group.baseline_worker_ids = tuple(sample.worker_id for sample in unconsumed)


def record_rewards(
    state: CellState, group: Group, members: list[Sample], baseline: GroupStatistics
) -> None:
    """Call before `members` are consumed."""
    if len(members) < group.unfinished_count:
        if is_split(group, baseline):
            state.batches.step.split_count += len(members)
        group.statistics = add_rewards(group.statistics, [sample.reward for sample in members])


def list_other_members(state: CellState, group: Group, members: list[Sample]) -> list[Sample]:
    """`members` are claimed."""
    if not group.verified_ids and len(members) == group.claimed_count:
        return []
    member_ids = {sample.sample_id for sample in members}
    holders = state.samples.find_all([i for i in group.holder_ids if i and i not in member_ids])
    return [
        s
        for s in holders
        if s.state in (VERIFIED, CLAIMED)
        and state.is_fresh(s)
        and state.batches.prepared_ids.get(s.sample_id) is not AbortAction.EXCLUDE
    ]


def _find_fixed_baseline(state: CellState, group: Group) -> GroupStatistics | None:
    for worker_id in group.baseline_worker_ids:
        if state.workers[worker_id].ban_index is not None:
            return None
    return group.fixed_baseline
