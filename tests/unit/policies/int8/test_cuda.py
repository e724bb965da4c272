"""The CUDA backend equals the reference. Without a GPU, its kernels run in Triton's interpreter."""

import multiprocessing
import os
import re
from concurrent.futures import ProcessPoolExecutor

import pytest
from msgspec.structs import replace

# ruff: noqa: E402
torch = pytest.importorskip("torch")
triton = pytest.importorskip("triton")

from rollex.policies.int8.cuda import devices
from rollex.policies.int8.cuda.layout import PassShape
from rollex.policies.int8.cuda.tiling import Hardware
from rollex.policies.interface import EngineOptions
from rollex.protocol.errors import ConfigError
from tests.unit.policies.int8 import cuda_checks, cuda_compilation
from tests.unit.policies.int8.backend_checks import ARCHITECTURES, check_backend

HAS_GPU = torch.cuda.is_available()
SMALL = ARCHITECTURES["tied"]
LARGE = replace(
    ARCHITECTURES["biases"],
    vocabulary_size=152_064,
    hidden_size=3584,
    intermediate_size=18_944,
    layer_count=28,
    head_count=28,
    kv_head_count=4,
    head_size=128,
)
# Instructions whose results differ from IEEE's, and those without `.rn`, which ptxas may fuse.
INEXACT_INSTRUCTION = re.compile(
    r"\b(?:fma|mad)\S*\.f\d\d|\S+\.(?:approx|full|ftz)\S*|\b(?:add|sub|mul)\.f\d\d\S*"
)


def start_process(*, is_interpreted):
    """Triton reads the variable when it is imported."""
    arguments = "TRITON_INTERPRET", str(int(is_interpreted))
    return ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), os.putenv, arguments)


@pytest.fixture(scope="module")
def run_check():
    if not HAS_GPU and triton.__version__.startswith("3.6."):
        pytest.skip("the interpreter of Triton 3.6 fails with NumPy 2.4")
    with start_process(is_interpreted=not HAS_GPU) as executor:
        yield lambda *arguments: executor.submit(*arguments).result()


@pytest.mark.parametrize("name", ARCHITECTURES)
def test_logits_equal_the_reference(run_check, name):
    run_check(cuda_checks.check_architecture, name)


def test_logits_equal_the_reference_across_pages_and_passes(run_check):
    run_check(cuda_checks.check_long_context)


def test_logits_equal_the_reference_after_a_delta(run_check):
    run_check(cuda_checks.check_delta)


def test_samples_equal_the_reference(run_check):
    run_check(cuda_checks.check_sampler)


def test_self_test_finds_an_error_of_one_ulp_at_one_row_count(run_check):
    run_check(cuda_checks.check_self_test)


@pytest.mark.skipif(not HAS_GPU, reason="it would take minutes in the interpreter")
@pytest.mark.parametrize("name", ARCHITECTURES)
def test_gpu_gives_the_fixed_digests(name):
    (device,) = devices.list_devices(ARCHITECTURES[name], EngineOptions())
    check_backend(device.create_backend, name)


def test_kernels_round_exactly_and_fit_a_home_card():
    architecture = replace(LARGE, layer_count=1, has_head_norms=True)
    hardware, shapes = Hardware(28, 101_376), [PassShape(2048, 1, 1, 2)]
    with start_process(is_interpreted=False) as executor:
        call = executor.submit(cuda_compilation.list_programs, architecture, 86, hardware, shapes)
    assert {"attend_tiles", "gate_rows", "race_tokens"} <= {name for name, _, _ in call.result()}
    for name, ptx, shared_memory_bytes in call.result():
        # The ceiling's argument is an attention score, which is 0 or above 2^-90.
        assert set(INEXACT_INSTRUCTION.findall(ptx)) <= {"cvt.rpi.ftz.f32.f32"}, name
        assert shared_memory_bytes <= hardware.shared_memory_bytes, name


def test_memory_limit_bounds_the_cache_or_names_the_shortfall():
    options = EngineOptions(max_gpu_memory_bytes=10 * 10**9)
    assert 0.5e9 < devices.count_cache_bytes(LARGE, options, 80 * 10**9) < 2.3e9
    with pytest.raises(ConfigError, match="7623 MB of weights, and 10000 MB is the limit"):
        devices.count_cache_bytes(LARGE, replace(options, process_count=2), 80 * 10**9)
    with pytest.raises(ConfigError, match="8000 MB are free"):
        devices.count_cache_bytes(LARGE, options, 7400 * 10**6)
