"""A client with fixed samples. Under torchrun, one step of SGD on unequal shares of them.

Usage: trl_fixed_samples.py MODEL_DIRECTORY OUTPUT_DIRECTORY
"""

import os
import sys
from types import SimpleNamespace

import numpy as np
import torch

from rollex import (
    FinishReason,
    Generation,
    PluginSpec,
    Problem,
    Reason,
    RefusedError,
    RunSettings,
    SampleRecord,
    SamplingParameters,
    TrainingSample,
)
from rollex.protocol.payloads import Observation
from tests.support.trl_trainer import create_trainer

SAMPLING = SamplingParameters(max_tokens=16, temperature=0.8)
SGD_OPTIONS = {"optim": "sgd", "learning_rate": 1.0, "max_grad_norm": 0}


class FixedSampleClient:
    def __init__(self, model_directory, samples, policy_name="int8"):
        policy = PluginSpec(policy_name, {"model": str(model_directory)})
        self.settings = RunSettings(
            policy=policy, sampling=SAMPLING, min_batch_samples=8, max_batch_samples=16
        )
        self.samples, self.states, self.step = samples, [], 0

    def open_session(self, create_initial_state, _rank):
        self.states = self.states or [create_initial_state()]
        return SimpleNamespace(checkpoint=self.states[-1].checkpoint)

    def confirm_weights(self, weights):
        assert weights == self.states[-1].weights

    def stream_batches(self, _screen):
        yield SimpleNamespace(samples=self.samples)

    def publish_version(self, state):
        self.states.append(state)
        self.step += 1

    def list_released_checkpoints(self):
        return set()


class ReplayingClient(FixedSampleClient):
    """Resumes from the last checkpoint, and requires each replayed version to be the same."""

    def open_session(self, create_initial_state, _rank):
        self.states = self.states or [create_initial_state()]
        self.step = max(index for index, state in enumerate(self.states) if state.checkpoint)
        return SimpleNamespace(checkpoint=self.states[self.step].checkpoint)

    def confirm_weights(self, weights):
        if weights != self.states[self.step].weights:
            raise RefusedError(Reason.CONFLICT, f"these are not the weights of {self.step}")

    def publish_version(self, state):
        self.step += 1
        if self.step < len(self.states):
            self.confirm_weights(state.weights)
        else:
            self.states.append(state)

    def is_checkpoint_due(self):
        return False


def create_samples(log_probability_offset=0.0):
    """Seven of different lengths. One has context, one an observation, and one is truncated."""
    random, samples = np.random.default_rng(0), []
    for index in range(7):
        token_count = 3 + index
        log_probabilities = random.uniform(-5, -2.5, token_count) + log_probability_offset
        generation = Generation(
            random.integers(1, 37, token_count).astype(np.uint32),
            log_probabilities.astype(np.float32),
            FinishReason.LENGTH if index == 3 else FinishReason.STOP,
            observations=(Observation(2, np.array([5, 6], np.uint32)),) * (index == 2),
        )
        record = SampleRecord(
            *(index, 0, 0, 0, 0, 0, 0, b"", 0, token_count, index % 2, False, 0),
            context_token_count=2 * (index == 1),
            sampling=SAMPLING,
        )
        problem = Problem("a b " * (1 + index % 3))
        samples.append(TrainingSample(record, problem, generation, b"", random.normal()))
    return samples


def train_step(client, output_directory, **options):
    """Return the gradient of each parameter, and the trainer."""
    trainer = create_trainer(client, output_directory, **SGD_OPTIONS | options)
    initial = {name: value.detach().clone() for name, value in trainer.model.named_parameters()}
    trainer.train()
    final = {name: value.detach() for name, value in trainer.model.named_parameters()}
    return {name: initial[name] - final[name] for name in initial}, trainer


def main(model_directory, output_directory):
    rank, samples = int(os.environ["RANK"]), create_samples()
    for loss_type in ("dapo", "grpo"):
        client = FixedSampleClient(model_directory, samples[:1] if rank else samples[1:])
        gradients, _ = train_step(client, output_directory, loss_type=loss_type)
        torch.save(gradients, f"{output_directory}/{loss_type}-{rank}.pt")


if __name__ == "__main__":
    main(*sys.argv[1:])
