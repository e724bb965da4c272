"""Reward statistics: the baselines of advantages, and the record of steps without a signal."""

from collections.abc import Iterable
from enum import StrEnum

from msgspec import Struct

from rollex.protocol.samples import GroupStatistics

# Keyed by a problem set and the options of its environment, since those determine the scale.
SetRewards = dict[str, GroupStatistics]


class BaselineKind(StrEnum):
    GROUP = "group"
    PROBLEM_SET = "problem_set"


class Baseline(GroupStatistics, array_like=True, gc=False):
    """The rewards against which one sample is standardized.

    `prior_count` of the `count` rewards have the distribution of the problem set's earlier rewards.
    The others are those of members of the sample's group.
    """

    prior_count: int = 0


class SignalGap(Struct):
    """The latest steps, in none of which the rewards of a group differed, and their samples."""

    step_count: int = 0
    sample_count: int = 0
    min_reward: float | None = None
    max_reward: float | None = None
    # Samples with `max_tokens` tokens.
    length_limited_count: int = 0
    # The rescores during those steps, as in `Totals`.
    score_status_counts: dict[str, int] = {}
    # Of the last step that had a signal. None if no step has had one.
    earlier_mean_reward: float | None = None


def add_rewards(statistics: GroupStatistics, rewards: Iterable[float | None]) -> GroupStatistics:
    """Welford's update."""
    count, mean, squared_sum = statistics.count, statistics.mean, statistics.squared_deviation_sum
    for optional_reward in rewards:
        reward = optional_reward or 0.0
        count += 1
        deviation = reward - mean
        mean += deviation / count
        squared_sum += deviation * (reward - mean)
    return GroupStatistics(count, mean, squared_sum)


def merge_statistics(first: GroupStatistics, second: GroupStatistics) -> GroupStatistics:
    """Return the statistics of the rewards of both. Equal rewards give a variance of exactly 0."""
    if not (first.count and second.count):
        return first if first.count else second
    count, difference = first.count + second.count, second.mean - first.mean
    shift = difference * second.count / count
    squared_sum = first.squared_deviation_sum + second.squared_deviation_sum
    return GroupStatistics(
        count, first.mean + shift, squared_sum + shift * difference * first.count
    )


def add_set_rewards(totals: SetRewards, key: str, statistics: GroupStatistics) -> None:
    totals[key] = merge_statistics(totals[key], statistics) if key in totals else statistics
