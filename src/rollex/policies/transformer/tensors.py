"""The transformer's weights: int8 tensors in a safetensors file."""

from collections.abc import Mapping

import numpy as np
import safetensors.numpy
from blake3 import blake3
from numpy.typing import NDArray
from safetensors import SafetensorError

from rollex.policies.transformer.network import TENSOR_SHAPES
from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import CorruptDataError
from rollex.protocol.manifests import Weights


def build_weights(tensors: Mapping[str, NDArray[np.int8]], version: int = 0) -> Weights:
    data = safetensors.numpy.save(dict(tensors))
    return Weights(version, compute_digest(data), data)


def decode_tensors(data: bytes) -> dict[str, NDArray[np.int8]]:
    try:
        entries = dict(safetensors.deserialize(data))  # type: ignore[no-untyped-call]
    except SafetensorError as error:
        raise CorruptDataError(f"the weights are not a safetensors file: {error}") from error
    layout = {name: (entry["dtype"], tuple(entry["shape"])) for name, entry in entries.items()}
    if layout != {name: ("I8", shape) for name, shape in TENSOR_SHAPES.items()}:
        raise CorruptDataError(
            f"the weights, with tensors {sorted(layout)[:20]}, do not have the names, shapes and "
            "int8 type of the built-in transformer"
        )
    return {
        name: np.frombuffer(entries[name]["data"], np.int8).reshape(shape)
        for name, shape in TENSOR_SHAPES.items()
    }


def build_fixed_weights(divisor: int = 8) -> Weights:
    """Return fixed pseudo-random weights in ±128 / `divisor`, the same on every machine."""
    tensors = {}
    for name, (row_count, column_count) in TENSOR_SHAPES.items():
        values = np.frombuffer(blake3(name.encode()).digest(row_count * column_count), np.int8)
        tensors[name] = (values // divisor).reshape(row_count, column_count)
    return build_weights(tensors)
