"""Measure what the choice of one switch position is worth on a Hugging Face model.

Each task is generated with a switch at each of 17 positions. A strategy picks one of them, and its
gain is that candidate's reward less the candidates' mean, in standard deviations over seeds. Under
reservations, a strategy sees no noise beyond the position at which it switches. An early switch
also gains what the newer version has learned, so the second figure leaves that out.
"""

import argparse
import pickle
from pathlib import Path

import numpy as np
from blake3 import blake3
from huggingface_drift import Recorder, add_arguments
from huggingface_margins import export_version
from msgspec.structs import replace

from rollex import GenerationRequest, SamplingParameters
from rollex.protocol.seeds import KEY_BYTES, build_position_seeds

INTERVAL_COUNT, WARMUP_STEP_COUNT = 16, 2


def train_two_versions(recorder):
    for step in range(WARMUP_STEP_COUNT + 1):
        older = export_version(recorder.trainer.model)
        recorder.train_step(recorder.decode_samples(["honest"], step, [older]))
    return older, export_version(recorder.trainer.model)


def generate_candidates(policy, older, newer, prompt, seeds, max_tokens):
    """Return the generations by seed and switch position."""
    decoder, generations = policy.create_decoder(), {}
    positions = range(0, max_tokens + 1, max_tokens // INTERVAL_COUNT)
    tasks = []
    for seed in seeds:
        position_seeds = build_position_seeds(seed, blake3(b"%d" % seed).digest(KEY_BYTES))
        request = GenerationRequest(prompt, seed, SamplingParameters(max_tokens, 0.8))
        tasks += [(replace(request, position_seeds=position_seeds), stop) for stop in positions]
    for index, (request, _) in enumerate(tasks):
        decoder.add_sequence(index, request)
    for weights in (older, newer):
        decoder.load_weights(weights)
        limits = {
            index: position if weights is older else max_tokens
            for index, (_, position) in enumerate(tasks)
            if index not in generations
        }
        for index, limit in limits.items():
            decoder.limit_sequence(index, limit, tasks[index][0].position_seeds)
        while any(i not in generations and decoder.count_tokens(i) < limits[i] for i in limits):
            generations |= decoder.decode_step()
    ordered = [generations[index] for index in range(len(tasks))]
    return [
        ordered[start : start + len(positions)] for start in range(0, len(tasks), len(positions))
    ]


def measure_problem(recorder, rows, max_tokens):
    """Return the rewards [seed, position], those of the tokens before each switch, and lengths."""
    positions = range(0, max_tokens + 1, max_tokens // INTERVAL_COUNT)
    prefixes = [
        [replace(row[-1], token_ids=row[-1].token_ids[:stop]) for stop in positions] for row in rows
    ]
    rewards = [
        [[*map(recorder.compute_reward, row)] for row in table] for table in (rows, prefixes)
    ]
    return np.array([*rewards, [[len(each.token_ids) for each in row] for row in rows]])


def choose_best(rewards):
    """Like each strategy, return the probability of each position, as [problem, seed, position]."""
    is_best = rewards == rewards.max(axis=2, keepdims=True)
    return is_best / is_best.sum(axis=2, keepdims=True)


def average_other_seeds(values):
    return (values.sum(axis=1, keepdims=True) - values) / (values.shape[1] - 1)


def choose_first(should_switch):
    """Switch at the first position after 0 for which `should_switch` holds, or never."""
    should_switch[:, :, 0], should_switch[:, :, -1] = False, True
    return np.eye(should_switch.shape[2])[should_switch.argmax(axis=2)]


def print_gains(results):
    rewards, prefix_rewards, lengths = np.stack(results, axis=1)
    deviation = np.sqrt(rewards[:, :, 0].var(axis=1, ddof=1).mean())
    usual_rewards = average_other_seeds(prefix_rewards)
    strategies = {
        "Knows all noise, as without reservations": choose_best(rewards),
        "Tries every position with other noise": average_other_seeds(choose_best(rewards)),
        "Switches once its text scores below the usual": choose_first(
            prefix_rewards < usual_rewards
        ),
        "Switches once it scores above": choose_first(prefix_rewards > usual_rewards),
        "Switches at once": np.eye(rewards.shape[2])[np.zeros(rewards.shape[:2], int)],
    }
    print(f"{len(rewards)} problems, {rewards.shape[1]} seeds each, {lengths.mean():.0f} tokens")
    print("| Strategy | Gain over the mean position | Gain over its own positions, shuffled |")
    for label, choices in strategies.items():
        cells = []
        for baseline in (1 / rewards.shape[2], choices.mean(axis=(0, 1))):
            gains = ((choices - baseline) * rewards).sum(axis=2).mean(axis=1) / deviation
            cells.append(f"{gains.mean():.3f} ± {gains.std(ddof=1) / np.sqrt(len(gains)):.3f}")
        print(f"| {label} | {' | '.join(cells)} |")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_arguments(parser)
    parser.add_argument("--first-problem", type=int, default=0)
    parser.add_argument("--problem-count", type=int, default=64)
    parser.add_argument("--seed-count", type=int, default=4)
    parser.add_argument("--max-tokens", type=int, default=192)
    parser.add_argument("--output", type=Path, help="keeps the rewards of the finished problems")
    arguments = parser.parse_args()
    recorder, results = Recorder(arguments), []
    versions, policy = train_two_versions(recorder), recorder.trainer.policy
    for index in range(arguments.first_problem, arguments.first_problem + arguments.problem_count):
        problem = recorder.problems[index]
        seeds = range(index * arguments.seed_count, (index + 1) * arguments.seed_count)
        rows = generate_candidates(policy, *versions, problem.prompt, seeds, arguments.max_tokens)
        results.append(measure_problem(recorder, rows, arguments.max_tokens))
        if arguments.output:
            arguments.output.write_bytes(pickle.dumps(results))
    print_gains(results)
