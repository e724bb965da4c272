"""Print the share of each kind of sample that the screen flags, by lag.

Each record of huggingface_drift.py is screened at the step that it was recorded in. Each fold of
the honest samples tests a screen that the other folds have calibrated.
"""

import argparse
import pickle
from collections import defaultdict
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from rollex.learner.deviations import compare_candidates
from rollex.learner.screen import SeededScreen
from rollex.policies.tolerant import draw_token_noise

LAGS = range(5)
FOLD_COUNT = 10


def read_steps(path):
    with path.open("rb") as file:
        while file.peek():
            yield pickle.load(file)


def derive_forgeries(sample, step):
    """Yield the forgeries that have the tokens of an honest sample, and so need no other logits."""
    record, generation = sample.record, sample.generation
    changes = {
        "another seed": {"seed": ~record.seed},
        "top_p 0.9 ignored": {"sampling": replace(record.sampling, top_p=0.9)},
        "weights 1 version old": {"version": record.version + 1},
        "weights 3 versions old": {"version": record.version + 3},
    }
    for kind, change in changes.items():
        if (claimed := replace(record, **change)).version <= step:
            yield kind, replace(sample, record=claimed)
    scaled = replace(generation, log_probabilities=1.1 * generation.log_probabilities)
    yield "log-probabilities x 1.1", replace(sample, _generation=scaled)


def measure_step(records, step):
    """Return (kind, sample, deviation) triples. A sample's ID is its index."""
    triples = []
    for kind, original, candidates in records:
        forgeries = derive_forgeries(original, step) if kind == "honest" else ()
        for label, sample in [(kind, original), *forgeries]:
            record = replace(sample.record, sample_id=len(triples))
            noise = draw_token_noise(record.seed, candidates.token_ids)
            deviation = compare_candidates(
                sample.generation, candidates, noise, record.sampling.top_p
            )
            triples.append((label, replace(sample, record=record), deviation))
    return triples


def screen_steps(steps, fold):
    """Yield (kind, lag, is_flagged)."""

    def is_calibration(kind, sample):
        return kind == "honest" and sample.record.seed % FOLD_COUNT != fold

    screen = SeededScreen(lambda samples: [triples[s.record.sample_id][2] for s in samples])
    for step, triples in enumerate(steps):
        for lag in LAGS:
            claim = [
                replace(sample, record=replace(sample.record, is_reexecuted=True))
                for kind, sample, _ in triples
                if is_calibration(kind, sample) and step - sample.record.version == lag
            ]
            # The screen skips a claim that has only re-executed samples.
            screen.select_suspects([triples[0][1], *claim], step)
    for step, triples in enumerate(steps):
        tested = [(kind, s) for kind, s, _ in triples if not is_calibration(kind, s)]
        suspect_ids = set(screen.select_suspects([sample for _, sample in tested], step))
        for kind, sample in tested:
            yield kind, step - sample.record.version, sample.record.sample_id in suspect_ids


def print_rates(steps):
    flags = defaultdict(lambda: [[] for _ in LAGS])
    for fold in range(FOLD_COUNT):
        for kind, lag, is_flagged in screen_steps(steps, fold):
            flags[kind][lag].append(is_flagged)
    print("| Sample | Count | " + " | ".join(f"Lag {lag}" for lag in LAGS) + " |")
    for kind, by_lag in flags.items():
        count = len({s.record.seed for triples in steps for k, s, _ in triples if k == kind})
        rates = [f"{100 * np.mean(values):.1f}" if values else "" for values in by_lag]
        print(f"| {kind} | {count} | " + " | ".join(rates) + " |")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", type=Path, help="the output of huggingface_drift.py")
    records_by_step = read_steps(parser.parse_args().records)
    print_rates([measure_step(records, step) for step, records in enumerate(records_by_step)])
