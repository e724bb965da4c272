"""Expected policy gradient of each baseline for split groups, against whole-group advantages.

    python benchmarks/advantage_bias.py

A sample has two standard normal choices: one sets its quality and one its length. The score
function of each is the choice itself, so E[advantage * choice] is the exact policy gradient. The
reward is 1 if quality + coupling * length exceeds the problem's difficulty. Lengths and speeds are
those of the `reasoning` workload. journal/advantage-baseline.md has the results.
"""

import argparse
from collections.abc import Iterator
from functools import partial

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

MAX_LAG = 4
PROBLEM_SIGMA, SAMPLE_SIGMA, SPEED_SIGMA = 0.7 * 0.7**0.5, 0.7 * 0.3**0.5, 0.4
PRIOR_WEIGHT = 2


def standardize_rewards(
    rewards: Array, prior_mean: float, companions: NDArray[np.bool_], prior_weight: Array | float
) -> Array:
    """Member j is compared with member i of a group if companions[..., i, j]."""
    companions = companions | np.eye(rewards.shape[-1], dtype=bool)
    total = (companions * rewards[..., None, :]).sum(-1) + prior_weight * prior_mean
    mean = total / (companions.sum(-1) + prior_weight)
    return (rewards - mean) / (np.sqrt(mean * (1 - mean)) + 1e-6)


def compute_advantages(
    rewards: Array, end_steps: Array, prior_mean: float
) -> Iterator[tuple[str, Array]]:
    standardize = partial(standardize_rewards, rewards, prior_mean)
    size = rewards.shape[-1]
    seal_steps = np.maximum(end_steps, MAX_LAG)
    known = seal_steps[..., None, :] <= seal_steps[..., :, None]
    everyone = np.ones_like(known)
    is_whole = (seal_steps == seal_steps[..., :1]).all(-1, keepdims=True)
    missing_counts = size - known.sum(-1)
    first_part = everyone & (seal_steps == seal_steps.min(-1, keepdims=True))[..., None, :]
    punctual = everyone & ((end_steps <= MAX_LAG) | is_whole)[..., None, :]
    whole = standardize(everyone, 0)

    def count_missing(companions: NDArray[np.bool_]) -> Array:
        return size - (companions | np.eye(size, dtype=bool)).sum(-1)

    yield "whole group", whole
    yield "verified members (0.6.0)", standardize(known, 0)
    weights = PRIOR_WEIGHT * (missing_counts > 0)
    yield "verified members, 2 prior rewards", standardize(known, weights)
    yield "verified members, prior for missing", standardize(known, missing_counts)
    set_advantages = (rewards - prior_mean) / np.sqrt(prior_mean * (1 - prior_mean))
    yield "set mean for split parts", np.where(missing_counts > 0, set_advantages, whole)
    yield "set mean for all", set_advantages
    yield "first part, no prior", standardize(first_part, 0)
    weights = PRIOR_WEIGHT * (count_missing(first_part) > 0)
    yield "first part, 2 prior rewards", standardize(first_part, weights)
    weights = PRIOR_WEIGHT * (count_missing(first_part) == size - 1)
    yield "first part, prior if alone", standardize(first_part, weights)
    yield "problem_set", standardize(first_part, PRIOR_WEIGHT)
    weights = count_missing(punctual)
    yield "punctual members, prior for missing", standardize(punctual, weights)
    weights = PRIOR_WEIGHT * (weights > 0)
    yield "punctual members, 2 prior rewards", standardize(punctual, weights)


def measure_baselines(options: argparse.Namespace, coupling: float) -> None:
    random = np.random.default_rng(options.seed)
    shape = options.problem_count, options.group_count, options.group_size
    problem_lengths, noise = random.normal(size=(2, options.problem_count, 1, 1))
    # Hard problems have long answers.
    difficulties = 0.5 * problem_lengths + 0.87 * noise
    qualities, lengths, speeds = random.normal(size=(3, *shape))
    log_durations = PROBLEM_SIGMA * problem_lengths + SAMPLE_SIGMA * lengths - SPEED_SIGMA * speeds
    start_times = random.random((*shape[:2], 1))
    end_steps = np.floor(start_times + options.median_steps * np.exp(log_durations))
    rewards = (qualities + coupling * lengths > difficulties).astype(float)
    whole_share = (np.maximum(end_steps, MAX_LAG) >= end_steps.max(-1, keepdims=True)).mean()
    print(f"\ncoupling {coupling}; {whole_share:.0%} of samples are sealed with a whole group")
    print(f"{'baseline':38} length/quality  angle per problem  variance")
    is_trained = (end_steps <= MAX_LAG) | (not options.drop_late)
    for name, advantages in compute_advantages(rewards, end_steps, rewards[is_trained].mean()):
        gradients = (advantages * is_trained * np.stack([qualities, lengths])).mean(-1)
        quality, length = gradients.mean(2)
        # Each problem's true gradient has the direction (1, coupling).
        angles = np.degrees(np.arctan2(length, quality) - np.arctan(coupling))
        angle = np.sqrt(np.average(angles**2, weights=quality**2))
        variance = gradients.var(2).sum(0).mean() / quality.mean() ** 2
        print(f"{name:38} {length.mean() / quality.mean():14.3f} {angle:17.1f}° {variance:9.2f}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--problem-count", type=int, default=100)
    parser.add_argument("--group-count", type=int, default=2000)
    parser.add_argument("--group-size", type=int, default=8)
    parser.add_argument("--median-steps", type=float, default=3.7)
    parser.add_argument("--drop-late", action="store_true", help="as without max_context_lag")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    for length_coupling in (0.5, 0.0, -0.5):
        measure_baselines(arguments, length_coupling)
