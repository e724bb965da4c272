"""The transformer yields the committed vectors however the arithmetic is carried out."""

import json
import os
import platform
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from rollex.policies.transformer.network import AttentionCache, IntegerNetwork
from rollex.policies.transformer.tensors import decode_tensors
from tests.support.transformer_vectors import WEIGHTS, compute_vectors

VECTORS = json.loads(Path(__file__).with_name("transformer_vectors.json").read_text())
IS_X86 = platform.machine() in {"x86_64", "AMD64"}
SIMD_FEATURES = np.show_config(mode="dicts")["SIMD Extensions"].get("found", [])


def compute_vectors_in_subprocess(**variables):
    output = subprocess.check_output(
        [sys.executable, "-m", "tests.support.transformer_vectors"],
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"} | variables,
        cwd=Path(__file__).parents[3],
    )
    return json.loads(output)


def test_teacher_forcing_matches_decoding_in_the_vectors():
    assert {VECTORS[name]["teacher_forced"] for name in WEIGHTS} == {"match"}


@pytest.mark.parametrize("batch_size", [1, 7, 64, 150])
def test_batch_size_changes_nothing(batch_size):
    assert compute_vectors(batch_size) == VECTORS


@pytest.mark.parametrize("thread_count", ["2", "4"])
def test_thread_count_changes_nothing(thread_count):
    assert compute_vectors_in_subprocess(OPENBLAS_NUM_THREADS=thread_count) == VECTORS


@pytest.mark.parametrize(
    ("kernel", "required_features"),
    [
        ("Prescott", None),
        ("Nehalem", None),
        ("Sandybridge", {"X86_V3", "AVX2"}),
        ("Haswell", {"X86_V3", "AVX2"}),
        ("SkylakeX", {"X86_V4", "AVX512_SKX"}),
    ],
)
def test_blas_kernel_changes_nothing(kernel, required_features):
    if not IS_X86 or (required_features and required_features.isdisjoint(SIMD_FEATURES)):
        pytest.skip(f"this processor cannot run the {kernel} kernels")
    assert compute_vectors_in_subprocess(OPENBLAS_CORETYPE=kernel) == VECTORS


def test_numpy_simd_dispatch_changes_nothing():
    disabled = " ".join(SIMD_FEATURES)
    assert compute_vectors_in_subprocess(NPY_DISABLE_CPU_FEATURES=disabled) == VECTORS


def shift_right(values, bit_count):
    return np.rint(values / 2**bit_count).astype(np.int64)


def scale_in_float32(values, scales):
    return np.rint(values.astype(np.float32) * scales.astype(np.float32)).astype(np.int64)


def normalize_rows(values):
    return scale_in_float32(values, 128 / np.sqrt((values**2).sum(1, keepdims=True) / 64 + 1))


def compute_reference_logits(tensors, token_ids):
    """The forward pass of one sequence with every sum in int64."""
    matrices = {name: tensor.astype(np.int64) for name, tensor in tensors.items()}
    residual = 2 * (matrices["embedding"][token_ids] + matrices["position"])
    for layer in range(3):
        qkv = shift_right(normalize_rows(residual) @ matrices[f"{layer}.qkv"], 8).clip(-1023, 1023)
        queries, keys, values = qkv.reshape(32, 3, 4, 16).transpose(1, 2, 0, 3)
        scores = shift_right(queries @ keys.swapaxes(1, 2), 6)
        scores = np.where(np.tri(32, dtype=bool), scores, -(2**30))
        shares = np.rint(2048 * np.exp((scores - scores.max(2, keepdims=True)) / 256))
        shares = scale_in_float32(shares, 4096 / shares.sum(2, keepdims=True).astype(np.float32))
        attended = shift_right(shares @ values, 12).swapaxes(0, 1).reshape(32, 64)
        residual += shift_right(attended @ matrices[f"{layer}.attention_out"], 5)
        residual = residual.clip(-32767, 32767)
        hidden = shift_right(normalize_rows(residual) @ matrices[f"{layer}.up"], 9).clip(0, 511)
        residual += shift_right(hidden @ matrices[f"{layer}.down"], 4)
        residual = residual.clip(-32767, 32767)
    return shift_right(normalize_rows(residual) @ matrices["head"], 6)


@pytest.mark.parametrize("name", WEIGHTS)
def test_no_sum_is_rounded(name):
    tensors = decode_tensors(WEIGHTS[name].buffer)
    token_ids = np.random.default_rng(0).integers(24, size=(8, 32))
    logits = IntegerNetwork(tensors).compute_logits(token_ids, AttentionCache(8))
    assert logits.tolist() == [compute_reference_logits(tensors, row).tolist() for row in token_ids]


def test_no_table_entry_is_near_a_rounding_boundary():
    indexes = np.arange(65536)
    for values in (
        -256 * np.log(-np.log((indexes + 0.5) / 65536)),
        2048 * np.exp(-indexes[:4096] / 256),
        65536 * np.exp(-indexes[:4096] / 256),
        65536 * np.exp((indexes[:1024] + 0.5) / 256),
    ):
        assert (np.abs(values % 1 - 0.5) > 1000 * np.spacing(np.abs(values))).all()
