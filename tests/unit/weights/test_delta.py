import json
import math
import tracemalloc

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from safetensors.numpy import save

from rollex.protocol.errors import CorruptDataError, Reason, RefusedError
from rollex.weights.format.delta import MAX_BLOCK_BYTES, Delta, encode_delta
from rollex.weights.format.tensors import check_finite, list_tensors

ELEMENT_WIDTHS = {"BF16": 2, "F16": 2, "F32": 4, "F64": 8, "I8": 1, "BOOL": 1, "F4": 1}


def build_file(tensors: dict[str, tuple[str, bytes]]) -> bytes:
    header, offset = {}, 0
    for name, (dtype, data) in tensors.items():
        header[name] = {"dtype": dtype, "shape": [], "data_offsets": [offset, offset + len(data)]}
        offset += len(data)
    encoded = json.dumps(header).encode()
    return len(encoded).to_bytes(8, "little") + encoded + b"".join(d for _, d in tensors.values())


def encode(base: bytes, target: bytes) -> bytes:
    return b"".join(encode_delta(base, target))


def apply(base: bytes, encoded: bytes) -> bytes:
    delta = Delta(encoded)
    target = bytearray(delta.target_size)
    delta.apply(base, target)
    return bytes(target)


@st.composite
def draw_file(draw: st.DrawFn) -> bytes:
    tensors = {}
    for name in draw(st.lists(st.sampled_from("abcd"), unique=True)):
        dtype = draw(st.sampled_from(sorted(ELEMENT_WIDTHS)))
        size = draw(st.sampled_from([0, 8, 24]))
        tensors[name] = dtype, draw(st.binary(min_size=size, max_size=size))
    return build_file(tensors)


@given(draw_file(), draw_file())
def test_delta_reproduces_any_target_from_any_base(base: bytes, target: bytes) -> None:
    assert apply(base, encode(base, target)) == target


@pytest.mark.parametrize("dtype", [np.int8, np.float16, np.float32, np.int64])
@pytest.mark.parametrize("changed_share", [0.0, 0.0005, 1.0])
def test_delta_spans_several_blocks(dtype: type[np.generic], changed_share: float) -> None:
    rng = np.random.default_rng(0)
    old = np.frombuffer(rng.bytes(MAX_BLOCK_BYTES + 8000), dtype)
    new = np.where(rng.random(len(old)) < changed_share, old[::-1], old)
    base, target = save({"w": old}), save({"w": new})
    assert apply(base, encode(base, target)) == target


def test_sparse_delta_is_within_two_percent_of_the_entropy_bound() -> None:
    rng = np.random.default_rng(0)
    old = rng.integers(0, 2**16, 4_000_000, np.uint16)
    positions = rng.choice(len(old), len(old) // 100, replace=False)
    new = old.copy()
    new[positions] += rng.choice([-4, -3, -2, -1, 1, 2, 3, 4], len(positions)).astype(np.uint16)
    bound_bits = len(old) * -(0.01 * math.log2(0.01) + 0.99 * math.log2(0.99)) + 3 * len(positions)
    assert len(encode(save({"w": old}), save({"w": new}))) < 1.02 * bound_bits / 8


def test_longer_metadata_does_not_make_tensors_look_changed() -> None:
    tensors = {"w": np.random.default_rng(0).random(100_000)}
    base, target = save(tensors, {"step": "9"}), save(tensors, {"step": "1" * 30})
    encoded = encode(base, target)
    assert len(encoded) < 500
    assert apply(base, encoded) == target


@given(draw_file(), draw_file(), st.data())
def test_damaged_delta_raises_only_corrupt_data(
    base: bytes, target: bytes, data: st.DataObject
) -> None:
    encoded = bytearray(encode(base, target))
    encoded[data.draw(st.integers(0, len(encoded) - 1))] = data.draw(st.integers(0, 255))
    damaged = bytes(encoded[: data.draw(st.integers(0, 2 * len(encoded)))])
    try:
        result = apply(base, damaged)
    except CorruptDataError:
        return
    assert len(result) == Delta(damaged).target_size


@given(draw_file(), st.data())
def test_damaged_header_is_refused_or_tiles_the_file(file: bytes, data: st.DataObject) -> None:
    damaged = bytearray(file)
    damaged[data.draw(st.integers(0, len(file) - 1))] = data.draw(st.integers(0, 255))
    try:
        tensors = list_tensors(damaged)
    except RefusedError as error:
        assert error.reason is Reason.MALFORMED
    else:
        assert sum(tensor.size for tensor in tensors) == len(file)


@pytest.mark.parametrize("dtype", [np.float16, np.float32, np.float64])
@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
def test_non_finite_weights_are_refused(dtype: type[np.floating], value: float) -> None:
    values = np.full(1000, np.finfo(dtype).max, dtype)
    check_finite(save({"w": values}))
    values[-1] = value
    with pytest.raises(RefusedError, match="tensor 'w' contains NaN or infinity"):
        check_finite(save({"w": values}))


@pytest.mark.parametrize("dtype", ["F8_E4M3FNUZ", "F8_E5M2FNUZ"])
def test_an_fnuz_dtype_has_one_nan(dtype: str) -> None:
    check_finite(build_file({"w": (dtype, bytes(set(range(256)) - {0x80}))}))
    with pytest.raises(RefusedError, match="NaN or infinity"):
        check_finite(build_file({"w": (dtype, b"\x01\x80")}))


def test_only_float_dtypes_can_be_non_finite() -> None:
    infinity = (0x7F80).to_bytes(2, "little")
    check_finite(build_file({"w": ("U16", infinity)}))
    with pytest.raises(RefusedError, match="NaN or infinity"):
        check_finite(build_file({"w": ("BF16", infinity)}))


def test_dense_patch_needs_memory_for_a_few_blocks_only(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("rollex.weights.format.delta.MAX_BLOCK_BYTES", 10_000)
    old = np.zeros(2_000_000, np.uint8)
    base, target = bytearray(save({"w": old})), save({"w": old + 1})
    patch = Delta(b"".join(encode_delta(base, target))).prepare_patch(base)
    tracemalloc.start()
    patch.write_changes()
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert base == target
    assert peak_bytes < len(base)
