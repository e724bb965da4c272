"""Measure the CPU time that the screen adds to the example trainer's gradient computation."""

import argparse
import time
from types import SimpleNamespace

import torch
from huggingface_drift import GROUP_SIZE, Recorder, add_arguments
from huggingface_margins import export_version

from rollex import create_screen
from rollex.policies.tolerant import draw_noise, draw_token_noise

REPEAT_COUNT = 5


def print_costs(recorder):
    trainer, client = recorder.trainer, SimpleNamespace(settings=recorder.settings, step=0)
    pairs = recorder.decode_samples(["top_p 0.9"], 0, [export_version(trainer.model)])
    samples = [sample for _, sample in pairs[:GROUP_SIZE]]
    for sample in samples:
        sample.advantage = 1.0
    compute_logits = torch.no_grad()(lambda samples: [*map(trainer.compute_logits, samples)])
    logits = compute_logits(samples)
    token_ids = [recorder.compute_candidates(sample).token_ids for sample in samples]
    shared, separate, precomputed = (
        create_screen(client, function)
        for function in (trainer.compute_screen_logits, compute_logits, lambda _: logits)
    )
    token_count, vocabulary_size = sum(map(len, logits)), logits[0].shape[1]
    calls = {
        "gradients": lambda: trainer.accumulate_gradients(samples),
        "with a shared pass": lambda: (shared(samples), trainer.accumulate_gradients(samples)),
        "with a separate pass": lambda: (separate(samples), trainer.accumulate_gradients(samples)),
        "the screen alone": lambda: precomputed(samples),
        "its noise": lambda: [draw_token_noise(0, ids) for ids in token_ids],
        "noise of all tokens": lambda: [
            draw_noise(0, i, vocabulary_size).max() for i in range(token_count)
        ],
    }
    costs = {label: [] for label in calls}
    for _ in range(1 + REPEAT_COUNT):
        for label, call in calls.items():
            started_at = time.process_time()
            call()
            costs[label].append(round(1e6 * (time.process_time() - started_at) / token_count, 1))
    for label, (_warmup, *values) in costs.items():
        print(f"{label}: {values} microseconds per token")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_arguments(parser)
    print_costs(Recorder(parser.parse_args()))
