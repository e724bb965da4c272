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
# Of a replay's error, over the published change. A skipped or repeated step gives 1.
_MAX_ROUNDING_SHARE = 0.5
# Steps in unrelated directions, as with other dropout masks, give up to the root of 2.
_MAX_NOISE_SHARE, _MAX_LENGTH_RATIO = 1.5, 1.25
# Steps in opposite directions give 2, and an optimizer that has lost its moments gives more.
_MAX_CONFIRMED_SHARE = 2.0
# Of a whole replay's change, over the published one. A replay that applies no gradient gives 0.
_MIN_CONFIRMED_LENGTH_RATIO = 0.25

_BLOCK_ELEMENT_COUNT = 2**20
# By the first letter of a safetensors type. Any other type is read as unsigned integers.
_NUMPY_KINDS = {"F": "f", "C": "f", "I": "i"}


def measure_distance(reference: Buffer, other: Buffer, unit: Buffer | None = None) -> float:
    """Return the mean difference of two safetensors files' elements, relative to `reference`'s.

    The unit is the mean magnitude of the elements of the same type, in `unit` if that is given.
    Unlike a squared difference, an absolute one keeps its mean when an export rounds parameters.
    """
    buffers = [reference, other, *([] if unit is None else [unit])]
    layouts = [{tensor.name: tensor for tensor in list_tensors(each)[1:]} for each in buffers]
    tensors = layouts[0]
    if any(_describe_layout(each) != _describe_layout(tensors) for each in layouts):
        return math.inf

    def sum_block(block: tuple[Tensor, int]) -> tuple[int, float, float]:
        tensor, start = block
        first, second, *units = (
            _read_block(buffer, layout[tensor.name], start)
            for buffer, layout in zip(buffers, layouts, strict=True)
        )
        return len(first), np.abs(units[0] if units else first).sum(), np.abs(first - second).sum()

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


def is_replay_plausible(
    error: float,
    published_change: float,
    replayed_change: float,
    is_start_confirmed: bool,
    is_latest: bool,
) -> bool:
    """The arguments are the distances between a replay's start, its result and the published one.

    Adam scales a gradient of noise to a whole step, so an honest error can be as large as a lost
    step. Such a replay has started from confirmed weights, or has moved as far as the original.
    One gradient may be exactly 0, but by the latest version a replay must have moved.
    """
    changes = published_change, replayed_change
    max_share = _MAX_ROUNDING_SHARE
    has_moved = replayed_change >= _MIN_CONFIRMED_LENGTH_RATIO * published_change
    if is_start_confirmed and (has_moved or not is_latest):
        max_share = _MAX_CONFIRMED_SHARE
    elif max(changes) <= _MAX_LENGTH_RATIO * min(changes):
        max_share = _MAX_NOISE_SHARE
    return math.isfinite(error) and error <= max_share * published_change + MAX_EXPORT_DISTANCE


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
