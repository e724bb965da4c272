"""The reward statistics of a group, from which the learner computes advantages."""

from rollex.exchange.cell.lifecycle import CLAIMED, VERIFIED
from rollex.exchange.cell.state import AbortAction, CellState, Group
from rollex.protocol.samples import GroupStatistics, Sample


def compute_baseline(state: CellState, group: Group, members: list[Sample]) -> GroupStatistics:
    """Return the statistics for `members`: of them, of consumed members and of verified ones.

    All parts of a group get the statistics that its first part got from the whole group, even if a
    member has expired and was generated again. Only a ban takes a reward out of them.
    """
    if group.fixed_baseline is not None and all(
        state.workers[worker_id].ban_index is None for worker_id in group.baseline_worker_ids
    ):
        return group.fixed_baseline
    if len(members) < group.unfinished_count:
        members = members + _list_other_members(state, group, members)
    return _add_rewards(group.statistics, members)


def is_split(group: Group, baseline: GroupStatistics) -> bool:
    return baseline.count < group.statistics.count + group.unfinished_count


def record_rewards(
    state: CellState, group: Group, members: list[Sample], baseline: GroupStatistics
) -> None:
    """Call before `members` are consumed."""
    if len(members) < group.unfinished_count:
        if is_split(group, baseline):
            state.step.split_count += len(members)
        elif baseline != group.fixed_baseline:
            others = _list_other_members(state, group, members)
            if len(members) + len(others) == group.unfinished_count:
                group.fixed_baseline = baseline
                group.baseline_worker_ids = tuple(sample.worker_id for sample in others)
        group.statistics = _add_rewards(group.statistics, members)
    if baseline.squared_deviation_sum == 0:
        if baseline == group.fixed_baseline:
            members = [sample for sample in members if sample.reward == baseline.mean]
        state.step.zero_signal_count += len(members)


def _list_other_members(state: CellState, group: Group, members: list[Sample]) -> list[Sample]:
    member_ids = {sample.sample_id for sample in members}
    holders = state.samples.find_all([i for i in group.holder_ids if i and i not in member_ids])
    return [
        s
        for s in holders
        if s.state in (VERIFIED, CLAIMED)
        and state.is_fresh(s)
        and state.prepared_ids.get(s.sample_id) is not AbortAction.EXCLUDE
    ]


def _add_rewards(statistics: GroupStatistics, samples: list[Sample]) -> GroupStatistics:
    """Welford's update."""
    count, mean, squared_sum = statistics.count, statistics.mean, statistics.squared_deviation_sum
    for sample in samples:
        reward = sample.reward or 0.0
        count += 1
        deviation = reward - mean
        mean += deviation / count
        squared_sum += deviation * (reward - mean)
    return GroupStatistics(count, mean, squared_sum)
