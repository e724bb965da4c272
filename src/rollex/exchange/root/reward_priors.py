"""Each problem set's earlier rewards, toward which cells shrink the baselines of advantages.

A prior changes only with a publication. It is the median over several windows of consumed samples,
so a burst of forgeries in under half of them cannot move it outside the range of the others.
"""

from statistics import median

from rollex.exchange.root.state import RootState
from rollex.protocol.rewards import SetRewards, add_set_rewards, merge_statistics
from rollex.protocol.samples import GroupStatistics

# A prior counts as this many rewards: journal/advantage-baseline.md.
PRIOR_COUNT = 2
WINDOW_COUNT = 5
# A window consists of whole steps.
MIN_WINDOW_SAMPLES = 64
# Groups that were opened under earlier options of a set's environment are consumed for a while.
_KEPT_OPTIONS_PER_SET = 4


def record_step_rewards(state: RootState, rewards: SetRewards) -> None:
    for key, statistics in rewards.items():
        add_set_rewards(state.step_rewards, key, statistics)


def update_priors(state: RootState) -> None:
    """Add the rewards of the step that has ended."""
    for key, statistics in state.step_rewards.items():
        windows = state.reward_windows.pop(key, [])
        if windows and windows[-1].count < MIN_WINDOW_SAMPLES:
            statistics = merge_statistics(windows.pop(), statistics)
        kept_count = WINDOW_COUNT + (statistics.count < MIN_WINDOW_SAMPLES)
        state.reward_windows[key] = windows = [*windows, statistics][-kept_count:]
        state.reward_priors[key] = _compute_prior(windows)
        _drop_oldest_options(state, key)
    state.step_rewards = {}


def _compute_prior(windows: list[GroupStatistics]) -> GroupStatistics:
    windows = [window for window in windows if window.count >= MIN_WINDOW_SAMPLES] or windows
    variance = median(window.squared_deviation_sum / window.count for window in windows)
    mean = median(window.mean for window in windows)
    return GroupStatistics(PRIOR_COUNT, mean, PRIOR_COUNT * variance)


def _drop_oldest_options(state: RootState, key: str) -> None:
    set_prefix = key[: key.index("/") + 1]
    keys = [other for other in state.reward_windows if other.startswith(set_prefix)]
    for dropped_key in keys[:-_KEPT_OPTIONS_PER_SET]:
        del state.reward_windows[dropped_key], state.reward_priors[dropped_key]
