"""R19: recomputes the baselines and advantages of training.md. It imports nothing from rollex.

Rewards are 0 or 1, so a set of them is a pair of counts: (all rewards, rewards of 1).
"""

import math
from collections import defaultdict
from statistics import median
from typing import NamedTuple

PRIOR_COUNT, WINDOW_COUNT, MIN_WINDOW_SAMPLES = 2, 5, 64
# A group's first part is fixed at most this long before the return of its first seal.
MAX_SEAL_DURATION_S = 30


class FirstPart(NamedTuple):
    rewards: tuple[int, int]
    # The samples that are known to be in it.
    members: list[dict]
    # The return of the group's first seal.
    fixed_at: float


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


def list_first_parts(run, seals, offer_times):
    """Return each possible first part of the group whose (batch, sample) pairs are `seals`.

    With several cells, a batch is prepared before its commit, and the commit may fail. So a seal
    that returned later, or never, may have split the group, with the members that it had offered.
    """
    first_batch, first_sample = seals[0]
    members = [sample for batch, sample in seals if batch is first_batch]
    parts = [FirstPart(count_group_rewards(first_sample), members, first_batch["time"])]
    if run.history.settings["cell_count"] > 1:
        samples = [sample for _, sample in seals]
        offers = {time for s in samples for time in offer_times[s["sample_id"]]}
        for time in (time for time in offers if time < first_batch["time"]):
            offered = [sample for sample in samples if time in offer_times[sample["sample_id"]]]
            if time < run.seals[offered[0]["sample_id"]][1]["time"] or offered[0] not in members:
                least_count, least_total = len(offered), sum(s["reward"] for s in offered)
                parts += (
                    FirstPart((count, total), offered, first_batch["time"])
                    for count, total in list_subsets(parts[0].rewards)
                    if total >= least_total and count - total >= least_count - least_total
                )
    return parts


def list_unbanned_rewards(run, batch, group_id, first_part):
    """Return the sets of rewards that the bans before `batch` may have left of `first_part`."""
    (count, total), members, fixed_at = first_part

    def may_be_banned(name):
        causes = run.history.ban_causes.get(name, ())
        return any(fixed_at - MAX_SEAL_DURATION_S < each < batch["time"] for each in causes)

    kept = [each for each in members if not may_be_banned(run.reveals[each["sample_id"]]["name"])]
    if len(members) < count and not any(map(may_be_banned, run.names_by_group[group_id])):
        return {(count, total)}
    kept_count, kept_total = len(kept), int(sum(each["reward"] for each in kept))
    removable = list_subsets((count - kept_count, total - kept_total))
    return {(kept_count + extra_count, kept_total + ones) for extra_count, ones in removable}


def list_allowed_rewards(run, batch, sample, first_part, known_size, allows_bans):
    """Return the sets of members' rewards that the baseline of `sample` may have."""
    rewards, members, fixed_at = first_part
    is_member, is_complete = sample in members, len(members) == rewards[0]
    if is_member and batch["time"] == fixed_at:
        return {rewards}
    reveal, companions, allowed = run.reveals[sample["sample_id"]], {rewards}, set()
    if allows_bans:
        companions |= list_unbanned_rewards(run, batch, sample["group"][0], first_part)
    if not is_member:
        allowed |= {(count + 1, total + int(sample["reward"])) for count, total in companions}
    is_regenerated = run.key_counts[reveal["task_id"], reveal["seed"]] > 1
    if is_member or (not is_complete and (reveal["time"] < fixed_at or is_regenerated)):
        allowed |= companions - {(0, 0)}
    if rewards[0] == known_size and not is_complete:
        allowed.add(count_group_rewards(sample))
    return allowed


def is_baseline_allowed(run, sample, allowed_rewards, prior):
    used_prior = prior if run.history.settings.get("baseline") == "problem_set" else None
    return any(
        math.dist(compute_baseline(rewards, used_prior), sample["baseline"]) < 1e-6
        for rewards in allowed_rewards
    )


def check_advantage(run, sample):
    reward, (count, mean, squared_sum, prior_count) = sample["reward"], sample["baseline"]
    advantage = (reward - mean) / (math.sqrt(squared_sum / count) + 1e-6)
    # A regenerated sample's reward is not in its group's baseline, so it needs a bound.
    advantage = max(-math.sqrt(count), min(advantage, math.sqrt(count)))
    if abs(advantage - sample["advantage"]) > 1e-4:
        run.report_violation("R19", f"{sample}; expected advantage {advantage}")
    run.counts["rewards_outside_the_baseline"] += abs(reward - mean) == 1
    run.counts["baselines_with_a_prior"] += prior_count > 0
    run.counts["baselines_without_late_members"] += count - prior_count < sample["group"][1]


def check_baselines(run, inherited_group_ids):
    """`inherited_group_ids` had their first seal in the run that was backed up."""
    priors, seals_by_group = compute_priors(run.lineage), defaultdict(list)
    for batch, _, sample in run.seals.values():
        seals_by_group[sample["group"][0]].append((batch, sample))
        check_advantage(run, sample)
    offer_times = defaultdict(list)
    for call in run.events["seal_invoked"]:
        for sample_id in {*call["sample_ids"]} - {*call["withheld_ids"]}:
            offer_times[sample_id].append(call["time"])
    max_size = run.history.settings["group_size"]
    any_rewards = {(count, total) for count in range(1, max_size + 1) for total in range(count + 1)}

    def is_consistent(seals, first_part, allows_bans=True):
        size = max(len(seals), *(sample["group"][1] for _, sample in seals))
        for batch, sample in seals:
            allowed = any_rewards
            if first_part:
                allowed = list_allowed_rewards(run, batch, sample, first_part, size, allows_bans)
            if not is_baseline_allowed(run, sample, allowed, priors.get(batch["step"])):
                return False
        return True

    for group_id, seals in seals_by_group.items():
        seals.sort(key=lambda seal: (seal[0]["step"], seal[0]["index"], seal[0]["rank"]))
        is_inherited = group_id in inherited_group_ids
        parts = [None] if is_inherited else list_first_parts(run, seals, offer_times)
        index = next((i for i, part in enumerate(parts) if is_consistent(seals, part)), None)
        run.counts["groups_split_by_an_uncommitted_batch"] += bool(index)
        run.counts["groups_across_a_restore"] += is_inherited
        run.counts["groups_with_a_possible_ban"] += index is not None and not is_consistent(
            seals, parts[index], allows_bans=False
        )
        if index is None:
            keys = "sample_id", "reward", "group", "baseline"
            rows = [
                [b["step"], b["index"], priors.get(b["step"]), *map(s.get, keys)] for b, s in seals
            ]
            run.report_violation(
                "R19", f"no first part gives these (step, index, prior, {keys}): {rows}"
            )
