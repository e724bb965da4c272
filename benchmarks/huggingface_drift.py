"""Train a Hugging Face model, and record its logits on honest and forged samples at every lag.

Samples come from the worker's decoder on the published weights, and updates from the trainer of
examples/train_huggingface.py. huggingface_screen.py evaluates the screen on the records.
"""

import argparse
import pickle
import runpy
from collections import deque
from pathlib import Path
from random import Random
from unittest.mock import patch

import numpy as np
import torch
from huggingface_cheats import quantize_weights
from huggingface_margins import export_version

from rollex import GenerationRequest, RunSettings, SampleRecord, SamplingParameters, TrainingSample
from rollex.environments.math_problems import MathEnvironment
from rollex.learner.deviations import select_candidates
from rollex.policies.tolerant import choose_token, draw_noise
from rollex.protocol.run import PluginSpec
from rollex.protocol.segments import Segment

EXAMPLE = runpy.run_path(Path(__file__).parents[1] / "examples" / "train_huggingface.py")
MAX_LAG, GROUP_SIZE, TRAINED_COUNT = 4, 4, 12
MAX_TOKENS = 64
NEAR_TIE_MARGIN = 0.1
# Samples per version. The first three kinds are honest.
SAMPLE_COUNTS = {
    "honest": 24,
    "top_p 0.9": 4,
    "three versions": 4,
    "one chosen token": 2,
    "near ties": 2,
    "8-bit weights": 2,
}


@torch.no_grad()
def dither_parameters(model):
    """Spread each parameter over its bfloat16 rounding interval, as a long run does.

    Pretrained parameters are at the centers, so rounding undoes nearly all of the first updates.
    """
    torch.manual_seed(0)
    for parameter in model.parameters():
        offsets = torch.ldexp(torch.rand_like(parameter) - 0.5, parameter.frexp().exponent - 8)
        parameter += offsets * (parameter != 0)


class Recorder:
    def __init__(self, arguments):
        self.settings = RunSettings(policy=PluginSpec("huggingface", {"model": arguments.model}))
        self.trainer = EXAMPLE["Trainer"](self.settings, arguments.learning_rate, Path())
        if not arguments.new_run:
            dither_parameters(self.trainer.model)
        self.environment = MathEnvironment(arguments.problems)
        problems = sorted(self.environment.load_problems(), key=lambda p: len(p.prompt))
        self.problems = problems[: len(problems) // 2]
        self.random = Random(0)
        self.versions = deque(maxlen=3)
        self.kinds_by_seed = {}
        self.altered_seeds = set()

    def generate_samples(self, step):
        """Return (kind, sample) pairs that end on version `step`."""
        self.versions.append(latest := export_version(self.trainer.model))
        pairs = self.decode_samples(
            ["honest", "top_p 0.9", "one chosen token", "near ties"], step, [latest]
        )
        pairs += self.decode_samples(["8-bit weights"], step, [quantize_weights(latest)])
        if len(self.versions) == 3:
            pairs += self.decode_samples(["three versions"], step, self.versions)
        return [(k, s) for k, s in pairs if k != "near ties" or s.record.seed in self.altered_seeds]

    def decode_samples(self, kinds, step, versions):
        tasks, generations = [], {}
        decoder = self.trainer.policy.create_decoder()
        for kind in kinds:
            sampling = SamplingParameters(MAX_TOKENS, 0.8, top_p=0.9 if "top_p" in kind else 1.0)
            for index in range(SAMPLE_COUNTS[kind]):
                if index % GROUP_SIZE == 0:
                    problem = self.random.choice(self.problems)
                seed = self.random.getrandbits(63)
                self.kinds_by_seed[seed] = kind
                decoder.add_sequence(seed, GenerationRequest(problem.prompt, seed, sampling))
                tasks.append((kind, problem, seed, sampling))
        segment_length = -(-MAX_TOKENS // len(versions))
        with patch("rollex.policies.huggingface.decoder.choose_token", self.choose_token):
            for position in range(MAX_TOKENS):
                decoder.load_weights(versions[position // segment_length])
                generations |= decoder.decode_step()
        pairs, version = [], step + 1 - len(versions)
        for kind, problem, seed, sampling in tasks:
            count = len(generations[seed].token_ids)
            lengths = np.bincount(np.arange(count) // segment_length).tolist()
            segments = tuple(Segment(*pair) for pair in enumerate(lengths, version) if lengths[1:])
            record = SampleRecord(
                *(seed, 0, 0, 0, seed, version, 0, b"", 0, count, 0.0, False, 0, segments, 0),
                sampling,
            )
            pairs.append((kind, TrainingSample(record, problem, generations[seed], b"")))
        return pairs

    def choose_token(self, request, position, logits):
        """A forger takes the second-best token, reports its true probability and continues."""
        kind = self.kinds_by_seed[request.seed]
        if kind == "near ties" or (kind == "one chosen token" and position == request.seed % 8):
            values = (torch.tensor(logits) / request.sampling.temperature).log_softmax(0).numpy()
            scores = values + draw_noise(request.seed, position, len(logits))
            second_id, best_id = np.argpartition(scores, -2)[-2:]
            if kind != "near ties" or scores[best_id] - scores[second_id] < NEAR_TIE_MARGIN:
                self.altered_seeds.add(request.seed)
                return int(second_id), float(values[second_id])
        return choose_token(request, position, logits)

    @torch.no_grad()
    def compute_candidates(self, sample):
        token_ids, temperature = sample.generation.token_ids, sample.record.sampling.temperature
        return select_candidates(self.trainer.compute_logits(sample), token_ids, temperature)

    def compute_reward(self, generation):
        """The share of digits, since this model's answers are nearly all wrong."""
        text = self.trainer.policy.decode_tokens(generation)
        return sum(map(str.isdigit, text)) / max(1, len(text))

    def train_step(self, pairs):
        samples = [sample for _, sample in pairs[:TRAINED_COUNT]]
        rewards = np.array([self.compute_reward(sample.generation) for sample in samples])
        groups = rewards.reshape(-1, GROUP_SIZE)
        advantages = (groups.T - groups.mean(1)) / (groups.std(1) + 1e-6)
        for sample, advantage in zip(samples, advantages.T.flat, strict=True):
            sample.advantage = float(advantage)
        self.trainer.accumulate_gradients(samples)
        self.trainer.apply_gradients(1 / (MAX_TOKENS * len(samples)))


def record_steps(arguments):
    recorder, window = Recorder(arguments), []
    with arguments.output.open("wb") as file:
        for step in range(arguments.steps):
            pairs = recorder.generate_samples(step)
            # The screen never sees a sample that was trained on.
            window += pairs[TRAINED_COUNT:]
            window = [(k, s) for k, s in window if step - s.record.version <= MAX_LAG]
            pickle.dump([(k, s, recorder.compute_candidates(s)) for k, s in window], file)
            file.flush()
            recorder.train_step(pairs)
            print(f"step {step}: {len(window)} records", flush=True)


def add_arguments(parser):
    parser.add_argument("problems", help="a GSM8K file")
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--learning-rate", type=float, default=1e-6)
    parser.add_argument("--new-run", action="store_true", help="do not dither the parameters")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add_arguments(parser)
    parser.add_argument("output", type=Path)
    parser.add_argument("--steps", type=int, default=24)
    record_steps(parser.parse_args())
