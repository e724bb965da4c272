"""The tensors in a version's safetensors file."""

import math
from typing import Any

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from rollex.policies.int8.architecture import Architecture
from rollex.protocol.errors import Reason, RefusedError
from rollex.weights.format.tensors import HEADER_LENGTH_BYTES, list_tensors
from rollex.weights.parallel import Buffer

Tensors = dict[str, NDArray[Any]]

# Below these, no operation of the engine yields NaN, whose conversion differs between devices.
MAX_SCALE = 1.0
MAX_VECTOR_MAGNITUDE = 4096.0

_DTYPES = {"I8": np.int8, "F32": np.float32}
# Matrices come first, so every row of a mapped file starts on a cache line.
_ALIGNMENT_BYTES = 4096


def create_file(architecture: Architecture) -> bytearray:
    """Return a file of zeros, to be filled through `view_tensors`."""
    entries, offset = {}, 0
    for name, (dtype, shape) in _list_layouts(architecture).items():
        size = math.prod(shape) * np.dtype(_DTYPES[dtype]).itemsize
        entries[name] = {"dtype": dtype, "shape": shape, "data_offsets": (offset, offset + size)}
        offset += size
    header = msgspec.json.encode(entries)
    header += b" " * (-(HEADER_LENGTH_BYTES + len(header)) % _ALIGNMENT_BYTES)
    buffer = bytearray(HEADER_LENGTH_BYTES + len(header) + offset)
    buffer[: len(buffer) - offset] = len(header).to_bytes(HEADER_LENGTH_BYTES, "little") + header
    return buffer


def create_seeded_file(architecture: Architecture, seed: int = 0) -> bytearray:
    """Return the same random model on every platform, with activations of realistic sizes."""
    buffer = create_file(architecture)
    tensors = view_tensors(architecture, buffer)
    for name, values in tensors.items():
        hasher = blake3(f"{seed}/{name}".encode())
        if values.ndim == 2:
            integers = np.frombuffer(hasher.digest(values.size), np.int8)
            np.maximum(integers.reshape(values.shape), -127, out=values)
            continue
        uniform = np.frombuffer(hasher.digest(2 * values.size), "<u2") / 2**16
        if name.endswith(".scale"):
            # A row's integers have a root mean square of 74, which the rotation multiplies by 8.
            width = tensors[name.removesuffix(".scale")].shape[1]
            values[:] = (uniform + 1) / (74 * 8 * math.sqrt(width))
        else:
            values[:] = uniform + (0.5 if name.endswith("norm") else -0.5)
    return buffer


def view_tensors(architecture: Architecture, buffer: Buffer) -> Tensors:
    """Return views of `buffer`, or raise `RefusedError` if it has other tensors."""
    expected = _list_layouts(architecture)
    tensors = list_tensors(buffer)[1:]
    actual = {tensor.name: (tensor.dtype, tensor.shape) for tensor in tensors}
    for name in [*expected, *actual]:
        if actual.get(name) != expected.get(name):
            raise _refuse_weights(
                f"tensor {name!r} is {actual.get(name, 'absent')}; expected "
                f"{expected.get(name, 'none')}. Publish the result of the policy's export_weights"
            )
    views = {}
    for name, dtype, offset, size, shape in tensors:
        values = np.frombuffer(buffer, np.uint8, size, offset).view(_DTYPES[dtype])
        if len(values) != math.prod(shape):
            raise _refuse_weights(f"tensor {name!r} has {size} bytes for the shape {shape}")
        views[name] = values.reshape(shape)
    return views


def check_tensors(architecture: Architecture, buffer: Buffer) -> None:
    """Raise `RefusedError` unless every backend gives the same results with `buffer`."""
    for name, values in view_tensors(architecture, buffer).items():
        if values.dtype == np.int8:
            low, high = -127.0, 127.0
        elif name.endswith(".scale"):
            low, high = 0.0, MAX_SCALE
        else:
            low, high = -MAX_VECTOR_MAGNITUDE, MAX_VECTOR_MAGNITUDE
        if not low <= values.min() <= values.max() <= high:
            raise _refuse_weights(
                f"tensor {name!r} has values from {values.min()} to {values.max()}; "
                f"expected {low} to {high}. Training may have diverged"
            )


def _list_layouts(architecture: Architecture) -> dict[str, tuple[str, tuple[int, ...]]]:
    matrices = {name: ("I8", shape) for name, shape in architecture.list_matrices().items()}
    vectors = {name: ("F32", (size,)) for name, size in architecture.list_vectors().items()}
    return {**matrices, **vectors}


def _refuse_weights(detail: str) -> RefusedError:
    return RefusedError(Reason.MALFORMED, f"the policy 'int8' cannot load the weights: {detail}")
