"""Adds consumed samples to the totals of the step, the run, their workers and their accounts."""

from rollex.exchange.cell.accounts import trim_leaderboard
from rollex.exchange.cell.scheduling.placement import count_lengths
from rollex.exchange.cell.state import CellState
from rollex.protocol.samples import Sample


def credit_samples(state: CellState, samples: list[Sample]) -> None:
    workers, accounts, threshold = state.workers, state.accounts, state.leaderboard_threshold
    step, totals = state.batches.step, state.totals
    token_counts, versions, reward_sum = [], [], step.reward_sum
    context_token_count = 0
    for sample in samples:
        version, token_count = sample.version, sample.token_count
        token_counts.append(token_count)
        if sample.context_token_count:
            token_count -= sample.context_token_count
            context_token_count += sample.context_token_count
            lag = state.version - version
            totals.max_observed_context_lag = max(totals.max_observed_context_lag, lag)
            version = min([s.version for s in sample.segments if s.version >= state.min_version])
        versions.append(version)
        reward_sum += sample.reward or 0.0
        worker = workers[sample.worker_id]
        worker.consumed_count += 1
        account = accounts[worker.account]
        account.consumed_count += 1
        account.consumed_token_count = total = account.consumed_token_count + token_count
        if total > threshold:
            state.leaderboard[worker.account] = total
    trim_leaderboard(state)
    count_lengths(state, token_counts, is_trained=True)
    for version in dict.fromkeys(versions):
        lag = state.version - version
        step.lag_counts += [0] * (lag + 1 - len(step.lag_counts))
        step.lag_counts[lag] += versions.count(version)
        totals.max_observed_lag = max(totals.max_observed_lag, lag)
    trained_token_count = sum(token_counts) - context_token_count
    step.token_count += trained_token_count
    step.reward_sum = reward_sum
    totals.consumed_token_count += trained_token_count
