"""Converts a trainer's model to the safetensors file of a version."""

import copy
import json
import logging
import math
from collections import Counter
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
import transformers
from blake3 import blake3

from rollex.policies.huggingface.network import list_state
from rollex.protocol.errors import ConfigError

# A prime, so that no row length makes two rows of a matrix share their thresholds.
_DITHER_LENGTH = 262_139
_FLOAT32_FRACTION_BITS = 23
# The name of a parameter to which `peft` adds an adapter contains this.
_ADAPTED_NAME_PART = ".base_layer."
# By the name in a safetensors file.
_CONFIG_DTYPES = {"F16": "float16", "BF16": "bfloat16"}

_logger = logging.getLogger(__name__)


def export_weights(model: Any, dtype: Any = torch.bfloat16, *, use_dither: bool = True) -> bytes:
    """Return a version's safetensors file, with every floating-point parameter in `dtype`.

    Pretrained weights lie on the grid of `dtype`, so rounding to nearest would undo each update
    below half a grid step. With `use_dither`, each element has its own fixed threshold, which
    makes the rounding unbiased (journal/dithered-export.md).

    The adapters of a `PeftModel` are merged. For a model that FSDP2 has sharded, every rank must
    make this call.
    """
    tensors = {}
    for name, source in collect_state(model, warns_of_rounding=use_dither).items():
        tensor = gather_tensor(source)
        if isinstance(source, torch.nn.Parameter) and tensor.is_floating_point():
            is_lossy = torch.finfo(dtype).eps > max(torch.finfo(tensor.dtype).eps, 2**-23)
            is_dithered = use_dither and is_lossy
            tensor = round_with_dither(tensor, dtype, name) if is_dithered else tensor.to(dtype)
        tensors[name] = tensor.cpu().contiguous()
    data: bytes = safetensors.torch.save(tensors)
    return data


def collect_state(model: Any, *, warns_of_rounding: bool = True) -> dict[str, Any]:
    """Return the tensors of the `PreTrainedModel` in `model`, with its adapters merged."""
    tuner = _find_module(model, lambda module: hasattr(type(module), "merge_and_unload"))
    _check_training_is_exported(model, tuner)
    model = find_pretrained_model(_merge_adapters(tuner) if tuner else model)
    state = list_state(model)
    if adapted_name := next((name for name in state if _ADAPTED_NAME_PART in name), None):
        raise ValueError(
            f"parameter {adapted_name!r} has an adapter that workers cannot load; add adapters "
            "with `peft.get_peft_model`, and export the model that it returns"
        )
    if warns_of_rounding and all(each.element_size() < 4 for each in model.parameters()):
        _warn_of_rounded_parameters()
    return state


def find_pretrained_model(model: Any) -> Any:
    """Skip wrappers such as DistributedDataParallel and `torch.compile`, which prefix each name."""
    return _find_module(model, lambda m: isinstance(m, transformers.PreTrainedModel)) or model


def gather_tensor(source: Any) -> Any:
    """Return all values of `source`. If it is sharded, every rank must make this call."""
    tensor = source.detach()
    # Some builds of PyTorch have no `torch.distributed`, and so no `DTensor` to test for.
    return tensor.full_tensor() if hasattr(tensor, "full_tensor") else tensor


def correct_config_dtype(config_path: Path, weights_path: Path) -> None:
    """`from_pretrained` rounds the weights to the configured type, which would undo the dither."""
    with safetensors.safe_open(weights_path, "pt") as file:
        # Buffers may have another type than the parameters, which have the most elements.
        slices = map(file.get_slice, file.keys())
        largest = max(slices, key=lambda each: math.prod(each.get_shape()))
        dtype = _CONFIG_DTYPES.get(largest.get_dtype(), "float32")

    def replace_dtype(table: dict[str, Any]) -> dict[str, Any]:
        return table | {key: dtype for key in ("dtype", "torch_dtype") if key in table}

    text = config_path.read_text(encoding="utf-8")
    if (config := json.loads(text, object_hook=replace_dtype)) != json.loads(text):
        config_path.write_text(json.dumps(config, indent=2), encoding="utf-8")


def _find_module(model: Any, condition: Callable[[Any], bool]) -> Any:
    return next(filter(condition, model.modules()), None)


def _check_training_is_exported(model: Any, tuner: Any) -> None:
    """Other trained parameters may exist beside the exported ones, as those of a value head do."""
    adapted = _find_module(model, lambda module: hasattr(type(module), "active_peft_config"))
    if adapted is not None and tuner is None:
        raise ConfigError(
            f"the adapter of {type(adapted.active_peft_config).__name__} cannot be merged into the "
            "model's weights, so workers would get only the base model; use one such as LoRA"
        )
    exported_ids = set(map(id, (tuner or find_pretrained_model(model)).parameters()))
    trained = {id(each): name for name, each in model.named_parameters() if each.requires_grad}
    if trained and exported_ids.isdisjoint(trained):
        raise ConfigError(
            f"the trainable parameters, such as {next(iter(trained.values()))!r}, are all outside "
            "the model that workers load, so every version would be the same"
        )


def _merge_adapters(tuner: Any) -> Any:
    """Return a merged float32 copy on the CPU. In bfloat16, a merge would round to nearest."""
    parameters = list(tuner.named_parameters(remove_duplicate=False))
    use_counts = Counter(id(parameter) for _, parameter in parameters)
    copies: dict[int, Any] = {}
    for name, parameter in parameters:
        is_tied = use_counts[id(parameter)] > 1
        if _ADAPTED_NAME_PART in name and (is_tied or not parameter.is_floating_point()):
            raise ValueError(
                f"parameter {name!r} is {'tied' if is_tied else 'quantized'}, so a merge of its "
                "adapter would give workers another model; adapt only untied floating-point layers"
            )
        values = parameter.detach().to("cpu", torch.float32, copy=True)
        copies[id(parameter)] = torch.nn.Parameter(values, requires_grad=False)
    # `deepcopy` takes an object whose ID is in `copies` from there.
    return copy.deepcopy(tuner, copies).cpu().merge_and_unload()


@cache
def _warn_of_rounded_parameters() -> None:
    _logger.warning(
        "export_weights got only 16-bit parameters, which have already lost most of a small "
        "update; pass dtype=torch.float32 to from_pretrained, or export a PeftModel unmerged"
    )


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
