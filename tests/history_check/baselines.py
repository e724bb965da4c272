"""R19: recomputes the baselines and advantages of docs/training.md. It imports nothing from rollex.

Rewards are 0 or 1, so a set of them is a pair of counts: (all rewards, rewards of 1).
"""

import math
from collections import defaultdict
from statistics import median

PRIOR_COUNT, WINDOW_COUNT, MIN_WINDOW_SAMPLES = 2, 5, 64
# A group's first part is fixed at most this long before the return of its first seal.
MAX_SEAL_DURATION_S = 30


def compute_priors(lineage):
    """By step, the (mean, variance) of the prior. The first step has none."""
    priors, windows = {}, []
    for step, samples in sorted(lineage.items()):
        rewards = [sample["reward"] for sample in samples]
        is_open = windows and windows[-1][0] < MIN_WINDOW_SAMPLES
        count, total = windows.pop() if is_open else (0, 0)
        windows.append((count + len(rewards), total + sum(rewards)))
        complete = [window for window in windows if window[0] >= MIN_WINDOW_SAMPLES]
        means = [total / count for count, total in complete[-WINDOW_COUNT:] or windows]
        priors[step + 1] = median(means), median(mean - mean**2 for mean in means)
    return priors


def compute_baseline(rewards, prior):
    """Return [count, mean, squared_deviation_sum, prior_count]. `prior` may be None."""
    count, total = rewards
    prior_count, prior_mean, prior_variance = (PRIOR_COUNT, *prior) if prior else (0, 0, 0)
    mean = (total + prior_count * prior_mean) / (count + prior_count)
    squares = total + prior_count * (prior_variance + prior_mean**2)
    return [count + prior_count, mean, squares - (count + prior_count) * mean**2, prior_count]


def count_group_rewards(sample):
    _, count, mean = sample["group"]
    return count, round(count * mean)


def list_subsets(rewards):
    count, total = rewards
    return {(zeros + ones, ones) for zeros in range(count - total + 1) for ones in range(total + 1)}


def list_allowed_rewards(run, seal, group_seals):
    """Return the sets of members' rewards that the baseline of `seal`'s sample may have.

    `group_seals` are the (batch, sample) of its group, from the first seal on.
    """
    (batch, sample), (first_batch, first_sample) = seal, group_seals[0]
    first_part = count_group_rewards(first_sample)
    if batch is first_batch:
        return {first_part}
    first_members = [each for own_batch, each in group_seals if own_batch is first_batch]
    known_size = max(len(group_seals), *(each["group"][1] for _, each in group_seals))
    is_first_part_sealed = len(first_members) == first_part[0]
    causes = run.history.ban_causes
    names = [run.reveals[each["sample_id"]]["name"] for each in first_members]
    start = first_batch["time"] - MAX_SEAL_DURATION_S
    has_ban = any(
        start < caused_at < batch["time"]
        for name in (names if is_first_part_sealed else causes)
        for caused_at in causes.get(name, ())
    )
    companions = list_subsets(first_part) if has_ban else {first_part}
    allowed = {(count + 1, total + int(sample["reward"])) for count, total in companions}
    if not is_first_part_sealed:
        allowed |= companions - {(0, 0)}
        if first_part[0] == known_size:
            allowed.add(count_group_rewards(sample))
    return allowed


def check_sample(run, step, sample, allowed_rewards, prior, known_size):
    """The sample's group has at least `known_size` members."""
    settings, reward = run.history.settings, sample["reward"]
    count, mean, squared_sum, prior_count = sample["baseline"]
    member_count = count - prior_count
    contexts = {t["max_context_lag"] > t["max_lag"] for t in run.history.trainers.values()}
    has_prior = settings.get("baseline") == "problem_set"
    may_have_prior = has_prior or (any(contexts) and member_count < settings["group_size"])
    needs_prior = has_prior or (all(contexts) and member_count < known_size)
    priors = [prior] * may_have_prior + [None] * (not needs_prior)
    if not any(
        math.dist(compute_baseline(rewards, each), sample["baseline"]) < 1e-6
        for rewards in allowed_rewards
        for each in priors
    ):
        detail = (
            f"step {step}: {sample}; expected rewards {allowed_rewards} and a prior of {priors}"
        )
        run.report_violation("R19", detail)
    advantage = (reward - mean) / (math.sqrt(squared_sum / count) + 1e-6)
    # A regenerated sample's reward is not in its group's baseline, so it needs a bound.
    advantage = max(-math.sqrt(count), min(advantage, math.sqrt(count)))
    if abs(advantage - sample["advantage"]) > 1e-4:
        run.report_violation("R19", f"{sample}; expected advantage {advantage}")
    run.counts["rewards_outside_the_baseline"] += abs(reward - mean) == 1
    run.counts["baselines_with_a_prior"] += prior_count > 0
    run.counts["baselines_of_late_members"] += member_count < sample["group"][1]


def check_baselines(run, inherited_group_ids):
    """`inherited_group_ids` had their first seal in the run that was backed up."""
    priors, seals_by_group = compute_priors(run.lineage), defaultdict(list)
    for batch, _, sample in run.seals.values():
        seals_by_group[sample["group"][0]].append((batch, sample))
    max_size = run.history.settings["group_size"]
    any_rewards = {(count, total) for count in range(1, max_size + 1) for total in range(count + 1)}
    for group_id, seals in seals_by_group.items():
        seals.sort(key=lambda seal: (seal[0]["step"], seal[0]["index"], seal[0]["rank"]))
        known_size = max(sample["group"][1] for _, sample in seals)
        for seal in seals:
            is_inherited = group_id in inherited_group_ids
            allowed = any_rewards if is_inherited else list_allowed_rewards(run, seal, seals)
            step = seal[0]["step"]
            check_sample(run, step, seal[1], allowed, priors.get(step), known_size)
