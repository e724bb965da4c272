"""Checks of the CUDA backend that run on a GPU, or in a process with `TRITON_INTERPRET=1`."""

from unittest import mock

import numpy as np
import pytest
import torch
import triton
from msgspec.structs import replace
from triton.runtime.interpreter import InterpretedFunction

from rollex.policies.int8.backend import Chunk, Draws, create_step
from rollex.policies.int8.cuda import devices, forward, workspace
from rollex.policies.int8.cuda.backend import CudaBackend
from rollex.policies.int8.cuda.tiling import Hardware
from rollex.policies.int8.reference import ReferenceBackend
from rollex.policies.int8.sampling import create_draws, sample_tokens
from rollex.policies.int8.tensors import view_tensors
from rollex.protocol.errors import ConfigError
from rollex.protocol.manifests import AppliedDelta, Weights
from rollex.protocol.run import SamplingParameters
from rollex.weights.format.delta import encode_delta
from tests.unit.policies.int8.backend_checks import ARCHITECTURES, create_weights

PAGE_COUNT = 8
SAMPLINGS = [
    SamplingParameters(temperature=temperature, top_p=top_p)
    for temperature, top_p in [(0.7, 0.9), (1, 1), (1e-50, 1), (100, 1e-9), (0.1, 0.9999999)]
]


def call_device_function(function, *arguments, **options):
    """The interpreter patches `triton.language` again at each call, which takes most of its time.

    A kernel's launch has patched it already, except for what Triton's own functions use.
    """
    if function.fn.__module__ not in PATCHED_MODULES:
        PATCHED_MODULES.add(function.fn.__module__)
        return CALL_AND_PATCH(function, *arguments, **options)
    return function.rewrite()(*arguments, **options)


PATCHED_MODULES, CALL_AND_PATCH = set(), InterpretedFunction.__call__
InterpretedFunction.__call__ = call_device_function


def create_backend(architecture):
    device = "cpu" if triton.knobs.runtime.interpret else "cuda"
    return CudaBackend(architecture, PAGE_COUNT, device=device, hardware=Hardware(16, 100_000))


def create_chunk(start, stop, pages, output_count):
    return Chunk(np.arange(start, stop) ** 2 % 300, start, pages, output_count)


def compare_steps(architecture, steps):
    """Compare the bits of the logits. The version changes with each step, and the cache stays."""
    backend, reference = create_backend(architecture), ReferenceBackend(architecture, PAGE_COUNT)
    for version, chunks in enumerate(steps):
        step, weights = create_step(chunks), create_weights(architecture, version)
        backend.load_weights(weights)
        reference.load_weights(weights)
        actual, expected = backend.compute_logits(step), reference.compute_logits(step)
        np.testing.assert_array_equal(actual.view(np.int32), expected.view(np.int32))


def check_architecture(name):
    layer_count = 2 if name == "tied" else 1
    steps = [create_chunk(0, 3, [1], 2)], [create_chunk(0, 1, [0], 1), create_chunk(3, 5, [1], 1)]
    compare_steps(replace(ARCHITECTURES[name], layer_count=layer_count), steps)


def check_long_context():
    """Tiles cross a page, a step takes two passes, and programs share a sequence's pages."""
    architecture = replace(ARCHITECTURES["tied"], layer_count=1, intermediate_size=64)
    steps = (
        [create_chunk(0, 70, [5, 2], 10), create_chunk(0, 1, [0], 1)],
        [create_chunk(70, 71, [5, 2], 1), create_chunk(1, 2, [0], 1)],
        # Pages may hold anything, also the same positions twice.
        [create_chunk(320, 321, [5, 2, 5, 0, 5, 7], 1), create_chunk(71, 72, [5, 2], 1)],
    )
    with mock.patch.multiple(workspace, MAX_ROW_COUNT=64, MAX_OUTPUT_COUNT=4):
        compare_steps(architecture, steps)


def check_delta():
    """The second version reaches the device only through its delta."""
    architecture = replace(ARCHITECTURES["biases"], layer_count=1)
    base = create_weights(architecture, 0)
    target = Weights(1, b"1", bytearray(base.buffer))
    for values in view_tensors(architecture, target.buffer).values():
        values.reshape(-1)[5::1999] *= -1 if values.ndim == 2 else 0.5
    delta = b"".join(encode_delta(base.buffer, target.buffer))
    deltas = (AppliedDelta(frozenset((base.weights_hash, b"1")), delta),)
    backend, reference = create_backend(architecture), ReferenceBackend(architecture, PAGE_COUNT)
    backend.load_weights(base)
    with mock.patch.object(backend._weights, "_upload_bytes", side_effect=AssertionError):
        backend.load_weights(replace(target, deltas=deltas))
    reference.load_weights(target)
    step = create_step([create_chunk(0, 2, [1], 1)])
    assert backend.compute_logits(step).tobytes() == reference.compute_logits(step).tobytes()


def check_sampler():
    """The vocabulary spans two blocks, and half of the rows have tied logits."""
    vocabulary_size = workspace.SAMPLER_BLOCK_SIZE + 333
    architecture = replace(ARCHITECTURES["tied"], layer_count=1, vocabulary_size=vocabulary_size)
    backend, row_count = create_backend(architecture), 2 * len(SAMPLINGS)
    logits = np.random.default_rng(0).normal(-20, 3, (16, vocabulary_size)).astype(np.float32)
    logits[::2] = logits[::2].round()
    device_logits = torch.from_numpy(logits).to(backend._device)
    step = create_step([create_chunk(0, row_count, [0], row_count)])
    draws = create_draws(2**63 + 5, range(row_count), SAMPLINGS * 2)
    with mock.patch.multiple(
        forward.ForwardPass,
        launch_layers=lambda self, shape: None,
        launch_head=lambda self, _, output_count: device_logits[:output_count],
    ):
        for each in draws, Draws(*draws[:2], np.ones(row_count)):
            expected = sample_tokens(logits[:row_count], each)
            np.testing.assert_array_equal(backend.compute_step(step, each), expected)


def check_self_test():
    architecture = replace(ARCHITECTURES["tied"], layer_count=1, intermediate_size=64)
    backend, launch_head = create_backend(architecture), forward.ForwardPass.launch_head

    def launch_faulty_head(self, row_count, output_count):
        return launch_head(self, row_count, output_count).mul_(1 + 2**-23 * (row_count == 2))

    with (
        mock.patch.object(forward.ForwardPass, "launch_head", launch_faulty_head),
        pytest.raises(ConfigError, match="results for 2 rows differ"),
    ):
        devices.compare_row_counts(backend, architecture, 3, [1, 2])
