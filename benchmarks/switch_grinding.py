"""Measure what the choice of one switch position is worth on a Hugging Face model.

A gain is the best candidate's reward less the candidates' mean, in standard deviations over seeds.
"""

import argparse

import numpy as np
from huggingface_drift import Recorder, add_arguments
from huggingface_margins import export_version

from rollex import GenerationRequest, SamplingParameters

INTERVAL_COUNT, SEED_COUNT, WARMUP_STEP_COUNT = 16, 6, 2


def train_two_versions(recorder):
    for step in range(WARMUP_STEP_COUNT + 1):
        older = export_version(recorder.trainer.model)
        recorder.train_step(recorder.decode_samples(["honest"], step, [older]))
    return older, export_version(recorder.trainer.model)


def generate_candidates(policy, older, newer, prompts, max_tokens):
    """Return each task's generations: one per switch position, then one per other seed.

    A sequence starts as many steps before the one switch as its position.
    """
    decoder, generations = policy.create_decoder(), {}
    positions = range(0, max_tokens + 1, max_tokens // INTERVAL_COUNT)
    variants = [(0, position) for position in positions] + [(i, 0) for i in range(1, SEED_COUNT)]
    keys = [(task, *variant) for task in range(len(prompts)) for variant in variants]
    for step in range(-max_tokens, max_tokens):
        decoder.load_weights(older if step < 0 else newer)
        for index, (task, seed_index, position) in enumerate(keys):
            if position == -step:
                seed, sampling = task * SEED_COUNT + seed_index, SamplingParameters(max_tokens, 0.8)
                decoder.add_sequence(index, GenerationRequest(prompts[task], seed, sampling))
        generations |= decoder.decode_step()
    return [
        [generations[index] for index, key in enumerate(keys) if key[0] == task]
        for task in range(len(prompts))
    ]


def print_gains(recorder, rows, max_tokens):
    rewards = np.array([[recorder.compute_reward(g) for g in row] for row in rows])
    seed_columns = [0, *range(INTERVAL_COUNT + 1, len(rows[0]))]
    deviation = np.sqrt(rewards[:, seed_columns].var(axis=1, ddof=1).mean())
    choices = {
        f"A multiple of {stride * max_tokens // INTERVAL_COUNT}": range(
            0, INTERVAL_COUNT + 1, stride
        )
        for stride in (1, 2, 4, 8, 16)
    }
    choices |= {f"{count} seeds": seed_columns[:count] for count in (2, SEED_COUNT)}
    print(f"Mean length: {np.mean([len(g.token_ids) for row in rows for g in row]):.0f} tokens")
    print("| Choice | Distinct samples | Gain | Standard error |")
    for label, columns in choices.items():
        count = np.mean([len({row[i].token_ids.tobytes() for i in columns}) for row in rows])
        gains = (rewards[:, columns].max(axis=1) - rewards[:, columns].mean(axis=1)) / deviation
        error = gains.std(ddof=1) / np.sqrt(len(gains))
        print(f"| {label} | {count:.1f} | {gains.mean():.2f} | {error:.2f} |")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_arguments(parser)
    parser.add_argument("--tasks", type=int, default=8)
    parser.add_argument("--max-tokens", type=int, default=192)
    arguments = parser.parse_args()
    recorder = Recorder(arguments)
    prompts = [problem.prompt for problem in recorder.problems[: arguments.tasks]]
    versions, policy = train_two_versions(recorder), recorder.trainer.policy
    rows = generate_candidates(policy, *versions, prompts, arguments.max_tokens)
    print_gains(recorder, rows, arguments.max_tokens)
