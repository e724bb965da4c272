"""The CUDA backend equals the reference. Without a GPU, its kernels run in Triton's interpreter."""

import multiprocessing
import os
import re
from concurrent.futures import ProcessPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

# ruff: noqa: E402
torch = pytest.importorskip("torch")
triton = pytest.importorskip("triton")

from rollex.policies.int8.cuda import devices
from rollex.policies.int8.cuda.layout import PassShape
from rollex.policies.int8.cuda.tiling import Hardware
from rollex.policies.int8.cuda.weights import DeviceWeights
from rollex.policies.int8.tensors import create_seeded_file, view_tensors
from rollex.policies.interface import EngineOptions
from rollex.protocol.errors import ConfigError, RefusedError
from rollex.protocol.manifests import Weights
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


class VersionHistory:
    """Each version differs from the one before in about `changed_share` of the matrices."""

    def __init__(self, changed_share, version_count):
        self.weights = DeviceWeights(SMALL, torch.device("cuda" if HAS_GPU else "cpu"))
        self.files, random = [create_seeded_file(SMALL)], np.random.default_rng(0)
        while len(self.files) < version_count:
            self.files.append(bytearray(self.files[-1]))
            for values in view_tensors(SMALL, self.files[-1]).values():
                values[random.random(values.shape) < changed_share] *= -1

    def load_version(self, version, *, has_buffer=True):
        buffer = self.files[version] if has_buffer else b""
        self.weights.load_version(Weights(version, bytes([version]), buffer))
        for name, values in view_tensors(SMALL, self.files[version]).items():
            np.testing.assert_array_equal(self.weights.tensors[name].cpu().numpy(), values)


def test_recorded_versions_are_restored_without_their_buffers():
    history = VersionHistory(0.001, 5)
    for version in 0, 1, 0, 2, 3, 4:
        history.load_version(version)
    for version in 1, 4, 2, 0, 3, 3:
        history.load_version(version, has_buffer=False)


def test_flipped_bit_does_not_outlast_a_change_of_version():
    history = VersionHistory(0.001, 3)
    for version in 0, 1, 0, 2:
        history.load_version(version)
    history.weights.tensors["0.qkv"][5, 7] ^= 4
    for version in 1, 2, 0, 1:
        history.load_version(version)


def test_worker_records_no_versions():
    history = VersionHistory(0.001, 3)
    for version in range(3):
        history.load_version(version)
    with pytest.raises(RefusedError):
        history.load_version(1, has_buffer=False)
    # The failed call has left no version on the device, so the last one is uploaded again.
    history.load_version(2)


@pytest.mark.parametrize("changed_share", [0.006, 0.5])
def test_versions_beyond_the_history_limit_are_uploaded_again(changed_share):
    history = VersionHistory(changed_share, 6)
    for version in 1, 0, 1, 2, 3, 4, 5:
        history.load_version(version)
    with pytest.raises(RefusedError):
        history.load_version(1, has_buffer=False)
    for version in np.random.default_rng(0).integers(6, size=20):
        history.load_version(version)
