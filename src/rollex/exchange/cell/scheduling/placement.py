"""Places long problems on fast slots, so that all samples take about equally long.

Lengths and speeds are compared by their ranks among recent ones, which match any two
distributions and need no floating-point function that could differ between replicas
(journal/placement.md).
"""

from bisect import bisect_left, bisect_right, insort
from collections import Counter
from operator import attrgetter

from rollex.exchange.cell.scheduling.state import Group, RecentValues, SchedulingState
from rollex.exchange.cell.state import CellState, increment_count
from rollex.protocol.samples import Sample, SampleState

_RANKED_COUNT = 64
_MAX_POOL_SIZE = 16
# Of one operation, this many sessions join the recent speeds.
_MAX_RECORDED_SPEEDS = 4
# The pool holds the tasks that the fleet leases in this share of a step, so that a group's members
# still start together.
_POOL_STEP_SHARE = 1 / 8
# Samples that take less than this share of the version window need no placement.
_MIN_WINDOW_SHARE = 1 / 16
_LONG_WINDOW_SHARE = 1 / 4
_get_length_rank = attrgetter("length_rank")


def compute_pool_size(state: CellState) -> int:
    """Return how many groups to keep open for sessions to choose from; 0 means no placement."""
    window_ms = (state.settings.max_lag + 1) * state.scheduling.step_duration_ms
    if state.scheduling.mean_sample_ms < _MIN_WINDOW_SHARE * window_ms:
        return 0
    lease_count = state.state_counts[SampleState.LEASED]
    task_count = (
        lease_count
        * _POOL_STEP_SHARE
        * state.scheduling.step_duration_ms
        / state.scheduling.mean_sample_ms
    )
    group_count = int(task_count / state.settings.group_size)
    return min(group_count, _MAX_POOL_SIZE) if group_count > 1 else 0


class Pool:
    """Groups in order of their lengths' ranks.

    The best for a session has the least sum of `opened_at_ms` and the difference between that rank
    and the rank of the session's speed. A difference of 1 counts as a step's duration.
    """

    __slots__ = ("_keys_above", "_keys_below", "_ranks", "_recorded_count", "_scheduling", "groups")

    def __init__(self, scheduling: SchedulingState, groups: list[Group]) -> None:
        self._scheduling, self._recorded_count = scheduling, 0
        for group in groups:
            if group.length_rank < 0:
                self._rank_length(group)
        self.groups = groups = sorted(groups, key=_get_length_rank)
        self._ranks: list[float] = [*map(_get_length_rank, groups)]
        # Each group's sum, without the speed's term, for a speed rank below and above its own.
        ms_per_rank = float(scheduling.step_duration_ms)
        self._keys_above = [g.opened_at_ms + g.length_rank * ms_per_rank for g in groups]
        self._keys_below = [g.opened_at_ms - g.length_rank * ms_per_rank for g in groups]

    def add_group(self, group: Group) -> None:
        scheduling, rank = self._scheduling, self._rank_length(group)
        index, rank_ms = bisect_right(self._ranks, rank), rank * scheduling.step_duration_ms
        self.groups.insert(index, group)
        self._ranks.insert(index, rank)
        self._keys_above.insert(index, group.opened_at_ms + rank_ms)
        self._keys_below.insert(index, group.opened_at_ms - rank_ms)

    def remove_group(self, group: Group) -> None:
        index = bisect_left(self._ranks, group.length_rank)
        while self.groups[index] is not group:
            index += 1
        del self.groups[index], self._ranks[index], self._keys_above[index], self._keys_below[index]

    def rank_speed(self, tokens_per_ms: float) -> float:
        speeds = self._scheduling.recent_speeds
        if self._recorded_count < _MAX_RECORDED_SPEEDS or not tokens_per_ms:
            self._recorded_count += tokens_per_ms > 0
            return _record_and_rank(speeds, tokens_per_ms)
        return bisect_left(speeds.by_value, tokens_per_ms) / len(speeds.by_value)

    def find_best_group(self, speed_rank: float) -> Group:
        """The pool must have a group."""
        index = bisect_left(self._ranks, speed_rank)
        below, above = self._keys_below[:index], self._keys_above[index:]
        if not above:
            return self.groups[below.index(min(below))]
        key = min(above)
        if below:
            speed_ms = speed_rank * self._scheduling.step_duration_ms
            if (key_below := min(below)) + speed_ms <= key - speed_ms:
                return self.groups[below.index(key_below)]
        return self.groups[index + above.index(key)]

    def sort_groups(self, speed_rank: float) -> list[Group]:
        ms_per_rank = self._scheduling.step_duration_ms
        return sorted(
            self.groups,
            key=lambda g: abs(g.length_rank - speed_rank) * ms_per_rank + g.opened_at_ms,
        )

    def _rank_length(self, group: Group) -> float:
        lengths = self._scheduling.recent_lengths
        group.length_rank = _record_and_rank(lengths, group.expected_token_count)
        return group.length_rank


def are_samples_long(state: CellState) -> bool:
    """Return whether the fleet's samples take so long that many honest ones age out."""
    window_ms = (state.settings.context_lag_limit + 1) * state.scheduling.step_duration_ms
    return state.scheduling.mean_sample_ms >= _LONG_WINDOW_SHARE * window_ms


def record_unfinished_length(state: CellState, sample: Sample, token_count: int) -> None:
    """Learn from a sample that aged out after about `token_count` tokens."""
    group = state.get_group(sample.task_id)
    group.expected_token_count = max(group.expected_token_count, token_count)
    group.length_rank = -1.0
    if token_count:
        max_tokens = (sample.sampling or state.settings.sampling).max_tokens
        count_lengths(state, [min(token_count, max_tokens)], is_trained=False)


def count_lengths(state: CellState, token_counts: list[int], *, is_trained: bool) -> None:
    counts = state.totals.trained_lengths if is_trained else state.totals.lost_lengths
    for bit_count, count in Counter(map(int.bit_length, token_counts)).items():
        increment_count(counts, 1 << bit_count, count)


def _record_and_rank(recent_values: RecentValues, value: float) -> float:
    """Return the share of `recent_values` below `value`, or a half for 0, which means unknown."""
    if not value:
        return 0.5
    by_age, by_value = recent_values.by_age, recent_values.by_value
    by_age.append(value := float(value))
    insort(by_value, value)
    if len(by_age) > _RANKED_COUNT:
        del by_value[bisect_left(by_value, by_age.pop(0))]
    return (bisect_left(by_value, value) + 0.5) / len(by_value)
