"""Places long problems on fast slots, so that all samples take about equally long.

Lengths and speeds are compared by their ranks among recent ones, which match any two
distributions and need no floating-point function that could differ between replicas
(journal/placement.md).
"""

from bisect import bisect_left, insort
from collections import Counter

from rollex.exchange.cell.scheduling.state import Group, RecentValues, Session
from rollex.exchange.cell.state import CellState, increment_count
from rollex.protocol.samples import Sample, SampleState

_RANKED_COUNT = 64
_MAX_POOL_SIZE = 16
# The pool holds the tasks that the fleet leases in this share of a step, so that a group's members
# still start together.
_POOL_STEP_SHARE = 1 / 8
# Samples that take less than this share of the version window need no placement.
_MIN_WINDOW_SHARE = 1 / 16
_LONG_WINDOW_SHARE = 1 / 4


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


def rank_length(state: CellState, group: Group) -> None:
    group.length_rank = _record_and_rank(
        state.scheduling.recent_lengths, group.expected_token_count
    )


def compute_misfits(state: CellState, session: Session, groups: list[Group]) -> list[float]:
    """A group has a low value if its length ranks as the session's speed does, or if it is old."""
    speed_rank = _record_and_rank(state.scheduling.recent_speeds, session.tokens_per_ms)
    ms_per_rank = float(state.scheduling.step_duration_ms)
    return [abs(g.length_rank - speed_rank) * ms_per_rank + g.opened_at_ms for g in groups]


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
