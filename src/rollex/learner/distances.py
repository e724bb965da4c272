"""Tells weights that differ by rounding from another model's. See journal/restart-checks.md."""

import math
from collections import defaultdict
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rollex.weights.format.tensors import Tensor, list_tensors
from rollex.weights.parallel import Buffer, map_in_order

# Two machines' exports of the same float32 parameters are closer than this, also after a merge.
MAX_EXPORT_DISTANCE = 2**-22
# A skipped or repeated step gives 1, and a model that has lost earlier steps gives more.
MAX_REPLAY_ERROR_SHARE = 0.5

_BLOCK_ELEMENT_COUNT = 2**20
# By the first letter of a safetensors type. Any other type is read as unsigned integers.
_NUMPY_KINDS = {"F": "f", "C": "f", "I": "i"}


def measure_distance(reference: Buffer, other: Buffer) -> float:
    """Return the mean difference of two safetensors files' elements, relative to `reference`'s.

    The unit is the mean magnitude of the elements of the same type. Unlike a squared difference,
    an absolute one has the same mean before and after an export has rounded the parameters.
    """
    tensors, other_tensors = (
        {tensor.name: tensor for tensor in list_tensors(buffer)[1:]}
        for buffer in (reference, other)
    )
    if _describe_layout(tensors) != _describe_layout(other_tensors):
        return math.inf

    def sum_block(block: tuple[Tensor, int]) -> tuple[int, float, float]:
        tensor, start = block
        values = _read_block(reference, tensor, start)
        differences = values - _read_block(other, other_tensors[tensor.name], start)
        return len(values), np.abs(values).sum(), np.abs(differences).sum()

    blocks = [
        (tensor, start)
        for tensor in tensors.values()
        for start in range(0, tensor.size // tensor.element_width, _BLOCK_ELEMENT_COUNT)
    ]
    totals: dict[str, NDArray[np.float64]] = defaultdict(lambda: np.zeros(3))
    block_sums = map_in_order(sum_block, blocks, len(reference))
    for (tensor, _), sums in zip(blocks, block_sums, strict=True):
        totals[tensor.dtype] += sums
    distance_sum = sum(count * error / (norm or count) for count, norm, error in totals.values())
    return float(distance_sum / max(1, sum(count for count, _, _ in totals.values())))


def _describe_layout(tensors: dict[str, Tensor]) -> dict[str, Tensor]:
    return {name: tensor._replace(offset=0) for name, tensor in tensors.items()}


def _read_block(buffer: Buffer, tensor: Tensor, start: int) -> NDArray[np.float64]:
    width = tensor.element_width
    is_numpy_type = width > 1 or tensor.dtype == "I8"
    kind = _NUMPY_KINDS.get(tensor.dtype[0], "u") if is_numpy_type else "u"
    count = min(_BLOCK_ELEMENT_COUNT, tensor.size // width - start)
    values: NDArray[Any] = np.frombuffer(
        buffer, f"<{kind}{width}", count, tensor.offset + start * width
    )
    if tensor.dtype == "BF16":
        values = (values.astype(np.uint32) << 16).view(np.float32)
    return values.astype(np.float64)
