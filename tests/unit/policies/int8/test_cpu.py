"""The CPU backend equals the reference on every instruction set that this machine has."""

import gc
import threading
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from rollex.policies.int8.backend import Chunk, create_step
from rollex.policies.int8.cpu import CpuBackend, list_devices, list_instruction_sets
from rollex.policies.int8.cpu.compiler import build_module
from rollex.policies.int8.cpu.instruction_sets import INSTRUCTION_SETS
from rollex.policies.int8.reference import ReferenceBackend
from rollex.policies.int8.sampling import create_draws
from rollex.policies.int8.tensors import create_seeded_file, view_tensors
from rollex.policies.interface import EngineOptions
from rollex.protocol.manifests import Weights
from rollex.protocol.run import SamplingParameters
from tests.unit.policies.int8.backend_checks import ARCHITECTURES, check_backend, create_weights

SMALL = ARCHITECTURES["tied"]


def create_backends(architecture, weights, instruction_set):
    backends = ReferenceBackend(architecture, 8), CpuBackend(architecture, 8, 3, instruction_set)
    for backend in backends:
        backend.load_weights(weights)
    return backends


def create_prefill(row_count, output_count):
    return create_step([Chunk(np.arange(row_count) % 300, 0, range(8), output_count)])


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
def test_instruction_set_gives_the_fixed_digests(instruction_set):
    for name in ARCHITECTURES:
        check_backend(partial(CpuBackend, thread_count=2, instruction_set=instruction_set), name)


@pytest.mark.parametrize("thread_count", [1, 5, 40])
def test_results_do_not_depend_on_the_thread_count(thread_count):
    check_backend(partial(CpuBackend, thread_count=thread_count), "biases", [1])


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
def test_wide_matrices_are_divided_into_blocks_of_rows(instruction_set):
    architecture = replace(SMALL, layer_count=1, intermediate_size=16_448, hidden_size=64)
    reference, backend = create_backends(
        architecture, create_weights(architecture), instruction_set
    )
    for row_count in (1, 2, 3, 4, 5, 16, 33, 67):
        step = create_prefill(row_count, row_count)
        np.testing.assert_array_equal(backend.compute_logits(step), reference.compute_logits(step))


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
@pytest.mark.filterwarnings("ignore:overflow")
@pytest.mark.parametrize(("scale", "gain"), [(1, 4096), (0, 1), (1e-42, 1e-20), (1e-3, 0)])
def test_extreme_weights_give_the_results_of_the_reference(instruction_set, scale, gain):
    """The buffer also changes in place, as under a delta."""
    architecture = replace(SMALL, has_qkv_bias=True)
    weights = Weights(0, bytes(32), create_seeded_file(architecture))
    reference, backend = create_backends(architecture, weights, instruction_set)
    step = create_prefill(70, 70)
    backend.compute_logits(step)
    for name, values in view_tensors(architecture, weights.buffer).items():
        if values.ndim == 2:
            values[:] = np.where(values < 0, -127, 127)
        else:
            values[:] = scale if name.endswith(".scale") else gain * np.sign(values)
    backend.load_weights(weights)
    np.testing.assert_array_equal(backend.compute_logits(step), reference.compute_logits(step))
    draws = create_draws(7, np.arange(70), [SamplingParameters(top_p=0.7)] * 70)
    expected = reference.compute_step(step, draws)
    np.testing.assert_array_equal(backend.compute_step(step, draws), expected)


@pytest.mark.parametrize("instruction_set", list_instruction_sets())
@pytest.mark.parametrize("min_weight", [-127, -128])
def test_largest_products_do_not_saturate(instruction_set, min_weight):
    """One value per block makes every rotated input 127 or -127, and all weights are as large."""
    architecture = replace(SMALL, layer_count=1, hidden_size=4096, intermediate_size=64)
    weights = Weights(0, bytes(32), create_seeded_file(architecture))
    tensors = view_tensors(architecture, weights.buffer)
    tensors["embedding"][:] = np.where(tensors["embedding"][:, ::64] < 0, -127, 127).repeat(64, 1)
    tensors["0.qkv"][:] = np.where(tensors["0.qkv"] < 0, min_weight, 127)
    tensors["0.attention_norm"][:] = 1
    reference, backend = create_backends(architecture, weights, instruction_set)
    for row_count in (1, 2, 3, 4, 128):
        step = create_prefill(row_count, row_count)
        np.testing.assert_array_equal(backend.compute_logits(step), reference.compute_logits(step))


@pytest.mark.parametrize("output_count", [0, 1, 300])
def test_sampler_equals_the_reference_on_a_large_vocabulary(output_count):
    architecture = replace(SMALL, layer_count=1, vocabulary_size=5001)
    reference, backend = create_backends(architecture, create_weights(architecture), None)
    random = np.random.default_rng(0)
    samplings = [
        SamplingParameters(temperature=10 ** random.uniform(-2, 1), top_p=top_p)
        for top_p in random.choice([1, 0.999999, 0.95, 0.5, 1e-6], output_count)
    ]
    step, draws = create_prefill(300, output_count), create_draws(5, range(output_count), samplings)
    expected = reference.compute_step(step, draws)
    np.testing.assert_array_equal(backend.compute_step(step, draws), expected)


@pytest.mark.parametrize(
    ("field", "value"),
    [
        ("token_ids", 333),
        ("token_ids", -1),
        ("positions", 512),
        ("page_tables", 8),
        ("output_rows", 3),
        ("row_starts", 2),
    ],
)
def test_index_out_of_bounds_is_refused(field, value):
    _, backend = create_backends(SMALL, create_weights(SMALL), None)
    step = create_prefill(3, 1)
    getattr(step, field)[-1] = value
    with pytest.raises(ValueError, match=field):
        backend.compute_logits(step)


def test_devices_leave_memory_for_weights_and_end_with_portable_code():
    options = EngineOptions(thread_count=2, max_memory_bytes=10**8)
    devices = list(list_devices(SMALL, options))
    assert devices[0].name == f"cpu ({list_instruction_sets()[0]})"
    assert devices[-1].name == "cpu (portable)"
    assert 0 < devices[0].cache_bytes < 10**8 - len(create_seeded_file(SMALL))


def test_threads_end_with_their_backend():
    existing_threads = set(threading.enumerate())
    backend = CpuBackend(SMALL, 1, 4)
    threads = set(threading.enumerate()) - existing_threads
    del backend
    gc.collect()
    assert [thread.is_alive() for thread in threads] == [False] * 3


@pytest.mark.parametrize(
    ("triple", "instruction_set", "expected", "forbidden"),
    [
        ("arm64-apple-darwin", "neon-dotprod", "sdot", ["fmla", "fmadd", "\tbl\t"]),
        ("x86_64-pc-windows-msvc", "avx2", "vpmaddubsw", ["vfmadd", "chkstk", "memset"]),
    ],
)
def test_code_for_other_platforms_is_unfused_and_needs_no_library(
    triple, instruction_set, expected, forbidden
):
    module, machine = build_module(INSTRUCTION_SETS[instruction_set], triple)
    assembly = machine.emit_assembly(module)
    assert expected in assembly
    assert [word for word in forbidden if word in assembly] == []
