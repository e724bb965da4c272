"""Says in words why the rewards of recent steps carry no signal."""

from rollex.protocol.queries import Status
from rollex.protocol.rewards import SignalGap

MIN_STEP_COUNT = 5
# A few small steps can lack a signal by chance, so a gap also needs this many samples or steps.
_MIN_SAMPLE_COUNT = 256
_MIN_SAMPLE_COUNT_AT_START = 64
_SUFFICIENT_STEP_COUNT = 20
# Rewards that differ by no more than this are reported as one value.
_REWARD_TOLERANCE = 1e-9
_SINGLE_SAMPLE_CAUSE = (
    'group_size is 1, which gives advantages only with run.baseline = "problem_set"'
)


def explain_missing_signal(status: Status) -> str | None:
    """Return the likely cause if no group has had different rewards for several steps."""
    gap = status.signal_gap
    min_count = _MIN_SAMPLE_COUNT_AT_START if gap.earlier_mean_reward is None else _MIN_SAMPLE_COUNT
    is_long = gap.sample_count >= min_count or gap.step_count >= _SUFFICIENT_STEP_COUNT
    low, high = gap.min_reward, gap.max_reward
    if gap.step_count < MIN_STEP_COUNT or not is_long or low is None or high is None:
        return None
    is_constant = high - low <= _REWARD_TOLERANCE
    rewards = f"every reward is {low:g}" if is_constant else f"rewards are {low:g} to {high:g}"
    causes = "; ".join(_list_causes(status, low if is_constant else None))
    return f"no reward signal for {gap.step_count} steps, and {rewards}: {causes}"


def _list_causes(status: Status, constant_reward: float | None) -> list[str]:
    gap = status.signal_gap
    if constant_reward is None and status.group_size == 1:
        return [_SINGLE_SAMPLE_CAUSE]
    causes = _list_scoring_causes(gap)
    if constant_reward is None:
        causes.append(
            "all samples of a problem get the same reward; the temperature is too low, each "
            "problem is too easy or too hard, or the scorer ignores the completion"
        )
    # A complete answer may have exactly `max_tokens` tokens, so a constant high reward is not
    # blamed on truncation. A range may be: one group from before the truncation can widen it.
    if not causes and _is_high_reward(constant_reward or 0.0, gap.earlier_mean_reward):
        causes.append("all answers are correct; add harder problems, or test the scorer")
    elif 2 * gap.length_limited_count > gap.sample_count:
        share = gap.length_limited_count / gap.sample_count
        causes.insert(0, f"{share:.0%} of samples reach max_tokens, so are probably truncated")
    causes = causes or ["all answers are wrong; add easier problems, or check the references"]
    return [*causes, _SINGLE_SAMPLE_CAUSE] if status.group_size == 1 else causes


def _list_scoring_causes(gap: SignalGap) -> list[str]:
    explanations = {
        "unparsed": "are unparsed; ask for the answer format that the scorer reads",
        "timeout": "end in a scoring timeout; raise the environment's time limit",
    }
    counts = gap.score_status_counts
    total = sum(counts.values()) - counts.get("error", 0)
    if 2 * sum(counts.get(status, 0) for status in explanations) <= total:
        return []
    return [
        f"{counts[status] / total:.0%} of samples {explanation}"
        for status, explanation in explanations.items()
        if 10 * counts.get(status, 0) >= total
    ]


def _is_high_reward(reward: float, earlier_mean_reward: float | None) -> bool:
    """An environment declares no range of rewards. Without earlier ones, 0 to 1 is assumed."""
    return reward > (0.5 if earlier_mean_reward is None else earlier_mean_reward)
