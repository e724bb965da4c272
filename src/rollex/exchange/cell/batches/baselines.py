"""The baseline of each sealed sample that is not simply compared with its whole group.

The gradient is unbiased only if the companions of a sample do not depend on its own length. So all
members of a split group, early or late, are compared with those that were verified at its first
seal. Whether a group is split depends on its lengths too, so that never decides the use of the
prior. See journal/advantage-baseline.md.
"""

from bisect import bisect_right
from collections import defaultdict
from functools import lru_cache

from blake3 import blake3

from rollex.exchange.cell.batches.rewards import is_split, list_other_members
from rollex.exchange.cell.batches.state import FirstPart
from rollex.exchange.cell.batches.whole_claims import WholePart
from rollex.exchange.cell.scheduling.state import Group
from rollex.exchange.cell.state import CellState, get_run
from rollex.protocol.batches import BatchContents
from rollex.protocol.rewards import (
    Baseline,
    BaselineKind,
    add_rewards,
    add_set_rewards,
    merge_statistics,
)
from rollex.protocol.samples import GroupStatistics, Sample

_NO_REWARDS = GroupStatistics()
_PROBLEM_SET = BaselineKind.PROBLEM_SET


def add_baselines(
    state: CellState,
    batch: BatchContents,
    whole_parts: list[WholePart],
    parts: list[tuple[Group, list[Sample]]],
) -> None:
    """Fill `batch.baselines` and `batch.set_rewards`, given the members of each of its groups."""
    set_stops = list_set_stops(state)
    priors = state.reward_priors if state.settings.baseline is _PROBLEM_SET else {}
    set_rewards: defaultdict[str, list[float | None]] = defaultdict(list)
    for group, claim, sample_ids in whole_parts:
        key = build_scorer_key(set_stops, group)
        if (prior := priors.get(key, _NO_REWARDS)).count:
            baseline = _build_baseline(claim.statistics, prior)
            batch.baselines |= dict.fromkeys(sample_ids, baseline)
        add_set_rewards(batch.set_rewards, key, claim.statistics)
    for group, members in parts:
        key = build_scorer_key(set_stops, group)
        statistics, prior = batch.statistics[group.group_id], priors.get(key, _NO_REWARDS)
        if group.first_part is None and is_split(group, statistics):
            verified = members + list_other_members(state, group, members)
            rewards = {each.task_id: (each.worker_id, each.reward) for each in verified}
            companions = add_rewards(group.statistics, [each.reward for each in verified])
            verified_ids = tuple(each.sample_id for each in verified)
            group.first_part = FirstPart(group.statistics, rewards, companions, verified_ids)
        if group.first_part is not None:
            _add_split_baselines(state, batch, group.first_part, members, prior)
        elif prior.count:
            baseline = _build_baseline(statistics, prior)
            for sample in members:
                batch.baselines[sample.sample_id] = baseline
        key_rewards = set_rewards[key]
        for sample in members:
            key_rewards.append(sample.reward)
    for key, key_rewards in set_rewards.items():
        add_set_rewards(batch.set_rewards, key, add_rewards(_NO_REWARDS, key_rewards))


def discard_unsealed_first_part(state: CellState, group: Group) -> None:
    """Call after an abort, so that a group of which no member is sealed can still become whole."""
    if not group.statistics.count and state.batches.prepared_ids.keys().isdisjoint(
        group.holder_ids
    ):
        group.first_part, group.fixed_baseline, group.baseline_worker_ids = None, None, ()


def _add_split_baselines(
    state: CellState,
    batch: BatchContents,
    first_part: FirstPart,
    members: list[Sample],
    prior: GroupStatistics,
) -> None:
    rewards, companions, workers = first_part.rewards, first_part.companions, state.workers
    for worker_id, _ in rewards.values():
        if workers[worker_id].ban_index is not None:
            rewards = {k: each for k, each in rewards.items() if workers[each[0]].ban_index is None}
            companions = add_rewards(first_part.consumed, [each[1] for each in rewards.values()])
            break
    for sample in members:
        known = rewards.get(sample.task_id)
        is_known_sample = not first_part.sample_ids or sample.sample_id in first_part.sample_ids
        is_included = is_known_sample and known is not None and known[1] == sample.reward
        statistics = companions if is_included else add_rewards(companions, (sample.reward,))
        batch.baselines[sample.sample_id] = _build_baseline(statistics, prior)


def _build_baseline(statistics: GroupStatistics, prior: GroupStatistics) -> Baseline:
    merged = merge_statistics(statistics, prior) if prior.count else statistics
    return Baseline(merged.count, merged.mean, merged.squared_deviation_sum, prior.count)


def list_set_stops(state: CellState) -> list[int]:
    return [indexes.stop for indexes in get_run(state).list_set_ranges()]


def build_scorer_key(set_stops: list[int], task: Group | Sample) -> str:
    """Identify the problem set of `task`, with the environment that scores it."""
    return _build_key(bisect_right(set_stops, task.problem_index), task.encoded_environment)


@lru_cache(maxsize=512)
def _build_key(set_index: int, encoded_environment: bytes) -> str:
    return f"{set_index}/{blake3(encoded_environment).hexdigest(8)}"
