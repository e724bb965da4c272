"""Runs under torchrun: trains an example on fixed batches, without and with resumes.

Usage: torchrun_resumes.py EXAMPLE POLICY MODEL_DIRECTORY OUTPUT_DIRECTORY. Each of the two runs
leaves its last checkpoint in a subdirectory, `uninterrupted` or `resumed`.
"""

import asyncio
import contextlib
import importlib
import sys
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import safetensors.torch
import torch.distributed as distributed

from rollex import delete_checkpoints
from rollex.learner.batches import TrainingSample
from rollex.protocol.batches import SampleRecord
from rollex.protocol.payloads import FinishReason, Generation
from rollex.protocol.run import PluginSpec, Problem
from rollex.protocol.settings import RunSettings

# By step and rank. After `cell abandon --drop-samples`, a rank or a step can have none.
SAMPLE_COUNTS = [(2, 3), (2, 3), (1, 0), (0, 0), (2, 3), (2, 3)]
LAST_VERSION = len(SAMPLE_COUNTS)


class FixedBatchClient:
    """The calls of `LearnerClient` that the example makes. A batch depends on its step and rank."""

    def __init__(self, policy_name, model_directory):
        self.settings = RunSettings(policy=PluginSpec(policy_name, {"model": model_directory}))
        self.step, self._checkpoint = 0, None
        self._released_uris, self._pending_function = set(), None
        self._weights, self.confirmed_steps = None, []

    async def open_session(self, create_initial_state, _rank=None):
        if not (checkpoint := self._checkpoint):
            state = create_initial_state()
            checkpoint, self._weights = state.checkpoint, state.weights
        if callable(checkpoint):
            self._checkpoint = checkpoint = checkpoint()
        return SimpleNamespace(checkpoint=checkpoint)

    async def confirm_weights(self, weights):
        assert weights == self._weights
        self.confirmed_steps.append(self.step)

    async def list_released_checkpoints(self):
        return self._released_uris

    async def wait_for_checkpoint(self):
        """A function may still be writing until now, so it must give the same checkpoint."""
        if function := self._pending_function:
            self._pending_function, late_checkpoint = None, function()
            assert late_checkpoint.digest == self._checkpoint.digest, "the state has changed"
            delete_checkpoints([late_checkpoint.uri])

    async def stream_batches(self, _screen, **_options):
        random = np.random.default_rng([self.step, distributed.get_rank()])
        count = SAMPLE_COUNTS[self.step][distributed.get_rank()]
        yield SimpleNamespace(samples=[create_sample(random) for _ in range(count)])

    async def publish_version(self, state):
        await self.wait_for_checkpoint()
        checkpoints = [None]
        if distributed.get_rank() == 0:
            self._pending_function, checkpoints = state.checkpoint, [state.checkpoint()]
        distributed.broadcast_object_list(checkpoints)
        self._released_uris = {self._checkpoint.uri} if self._checkpoint else set()
        self.step, self._checkpoint, self._weights = self.step + 1, checkpoints[0], state.weights
        return self.step


def create_sample(random):
    record = SampleRecord(0, 0, 0, 0, 0, 0, 0, b"", 0, 4, 1.0, False, 0)
    token_ids = random.integers(1, 20, 4).astype(np.uint32)
    generation = Generation(token_ids, np.full(4, -3, np.float32), FinishReason.STOP)
    return TrainingSample(record, Problem("a b"), generation, b"", random.normal())


def main(example_name, policy_name, model_directory, output_directory):
    sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
    example = importlib.import_module(example_name)
    distributed.init_process_group("gloo")
    # safetensors returns the keys in a random order. This makes sure that the ranks' orders differ.
    load, is_reversed = safetensors.torch.load, distributed.get_rank() == 1
    safetensors.torch.load = lambda data: dict(sorted(load(data).items(), reverse=is_reversed))
    for name, first_stop in (("uninterrupted", LAST_VERSION), ("resumed", 1)):
        client = FixedBatchClient(policy_name, model_directory)
        connection = contextlib.nullcontext(client)
        example.connect_learner = lambda _, connection=connection: connection
        for version in range(first_stop, LAST_VERSION + 1):
            arguments = SimpleNamespace(
                config=None,
                held_out=None,
                learning_rate=0.01,
                checkpoint_dir=Path(output_directory, name),
                until_version=version,
            )
            asyncio.run(example.train_model(arguments))
        if distributed.get_rank() == 0:
            assert client.confirmed_steps == [0, *range(first_stop, LAST_VERSION)]
    distributed.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
