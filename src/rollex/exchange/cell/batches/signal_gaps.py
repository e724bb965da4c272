"""Counts the samples since the last step whose rewards carried a signal, for status."""

from collections import Counter

from msgspec.structs import replace

from rollex.exchange.cell.batches.state import OpenStep
from rollex.exchange.cell.scheduling.state import Group
from rollex.exchange.cell.state import CellState
from rollex.protocol.batches import BatchContents
from rollex.protocol.rewards import SignalGap
from rollex.protocol.samples import GroupStatistics, Sample

# Rewards that differ by less, such as 0.1 + 0.2 and 0.3, give advantages of under 0.001.
_MIN_VARIANCE = 1e-18


def record_signal(
    state: CellState, group: Group, members: list[Sample], batch: BatchContents
) -> None:
    step, statistics = state.batches.step, batch.statistics[group.group_id]
    baselines = batch.baselines
    if members[0].sample_id in baselines:
        for sample in members:
            own = baselines[sample.sample_id]
            if not own.squared_deviation_sum and own.mean == sample.reward:
                step.zero_signal_count += 1
    elif statistics.squared_deviation_sum == 0:
        step.zero_signal_count += [sample.reward for sample in members].count(statistics.mean)
    if step.has_signal:
        return
    if statistics.count > 1:
        step.has_compared_group, step.has_signal = True, _has_variance(statistics)
    elif baseline := baselines.get(members[0].sample_id):
        step.has_prior_signal |= _has_variance(baseline)
    if not step.has_signal:
        _extend_gap(
            state.batches.signal_gap,
            members,
            (group.sampling or state.settings.sampling).max_tokens,
        )


def end_signal_step(state: CellState) -> None:
    step = state.batches.step
    if _has_step_signal(step):
        state.batches.signal_gap = SignalGap(
            earlier_mean_reward=step.reward_sum / sum(step.lag_counts)
        )
        state.batches.score_status_counts_at_signal = dict(state.totals.score_status_counts)
    else:
        state.batches.signal_gap.step_count += 1


def describe_signal_gap(state: CellState) -> SignalGap:
    if state.batches.step.has_signal:
        return SignalGap()
    counts = Counter(state.totals.score_status_counts)
    counts.subtract(state.batches.score_status_counts_at_signal)
    return replace(state.batches.signal_gap, score_status_counts=dict(+counts))


def _has_variance(statistics: GroupStatistics) -> bool:
    return statistics.squared_deviation_sum > _MIN_VARIANCE * statistics.count


def _has_step_signal(step: OpenStep) -> bool:
    """With equal rewards in every group, a prior only tells hard problems from easy ones."""
    return step.has_signal or (step.has_prior_signal and not step.has_compared_group)


def _extend_gap(gap: SignalGap, samples: list[Sample], max_tokens: int) -> None:
    gap.sample_count += len(samples)
    gap.length_limited_count += sum(sample.token_count >= max_tokens for sample in samples)
    rewards = [sample.reward or 0.0 for sample in samples]
    if gap.min_reward is not None and gap.max_reward is not None:
        rewards += gap.min_reward, gap.max_reward
    gap.min_reward, gap.max_reward = min(rewards), max(rewards)
