"""Converts a trainer's model to the safetensors file of a version."""

import math
from functools import cache
from typing import Any

import safetensors.torch
import torch
import transformers
from blake3 import blake3

from rollex.policies.huggingface.network import list_state

# A prime, so that no row length makes two rows of a matrix share their thresholds.
_DITHER_LENGTH = 262_139
_FLOAT32_FRACTION_BITS = 23


def export_weights(model: Any, dtype: Any = torch.bfloat16, *, use_dither: bool = True) -> bytes:
    """Return a version's safetensors file, with every floating-point parameter in `dtype`.

    Pretrained weights lie on the grid of `dtype`, so rounding to nearest would undo each update
    below half a grid step. With `use_dither`, each element has its own fixed threshold, which
    makes the rounding unbiased (journal/dithered-export.md).

    For a model that FSDP2 has sharded, every rank must make this call.
    """
    # Skip wrappers such as DistributedDataParallel and `torch.compile`, which prefix every name.
    model = next(
        (module for module in model.modules() if isinstance(module, transformers.PreTrainedModel)),
        model,
    )
    state = list_state(model)
    if adapted_name := next((name for name in state if ".base_layer." in name), None):
        raise ValueError(
            f"parameter {adapted_name!r} has an adapter that workers cannot load; keep the base "
            "model in float32, and export `copy.deepcopy(model).merge_and_unload()`"
        )
    tensors = {}
    for name, source in state.items():
        tensor = source.detach()
        # Some builds of PyTorch have no `torch.distributed`, and so no `DTensor` to test for.
        if hasattr(tensor, "full_tensor"):
            tensor = tensor.full_tensor()
        if isinstance(source, torch.nn.Parameter) and tensor.is_floating_point():
            is_lossy = torch.finfo(dtype).eps > max(torch.finfo(tensor.dtype).eps, 2**-23)
            is_dithered = use_dither and is_lossy
            tensor = round_with_dither(tensor, dtype, name) if is_dithered else tensor.to(dtype)
        tensors[name] = tensor.cpu().contiguous()
    data: bytes = safetensors.torch.save(tensors)
    return data


def round_with_dither(tensor: Any, dtype: Any, name: str) -> Any:
    """Round each magnitude up if its distance from the grid exceeds that element's threshold.

    The thresholds depend only on `name` and the index, and the arithmetic is on integers. So every
    device and sharding gives the same bytes, and an element changes only if its value has.
    """
    dropped_bit_count = _FLOAT32_FRACTION_BITS + round(math.log2(torch.finfo(dtype).eps))
    start = int.from_bytes(blake3(name.encode()).digest(8)) % _DITHER_LENGTH
    dither = _create_dither(tensor.device, dropped_bit_count)[start : start + _DITHER_LENGTH]
    result = torch.empty(tensor.shape, dtype=dtype, device=tensor.device)
    sources, targets = (each.reshape(-1).split(_DITHER_LENGTH) for each in (tensor, result))
    for source, target in zip(sources, targets, strict=True):
        values = source.float()
        bits = values.view(torch.int32) + dither[: len(values)]
        bits &= -1 << dropped_bit_count
        # The addition can turn a NaN into 0.
        target.copy_(torch.where(values.isnan(), values, bits.view(torch.float32)))
    return result


@cache
def _create_dither(device: Any, bit_count: int) -> Any:
    """Return two periods of uniform integers below `2**bit_count`."""
    data = bytearray(blake3(b"rollex/1/dither").digest(4 * _DITHER_LENGTH))
    return (torch.frombuffer(data, dtype=torch.int32) & (1 << bit_count) - 1).repeat(2).to(device)
