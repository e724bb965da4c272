"""Converts a trainer's parameters to a version's file, and back. Only the former needs PyTorch."""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rollex.policies.int8.architecture import BLOCK_SIZE, Architecture
from rollex.policies.int8.arithmetic import MIN_MAGNITUDE, F, Floats, rotate_rows
from rollex.policies.int8.rope import build_rope_table
from rollex.policies.int8.tensors import Tensors, create_file, view_tensors
from rollex.weights.parallel import Buffer

# A scale keeps 4 of its 23 fraction bits, so it rarely changes, and with it a whole row.
_DROPPED_SCALE_BITS = 19
# The key offset is the mean of the rotated key bias over this many positions.
_OFFSET_POSITION_COUNT = 4096


def list_sources(architecture: Architecture) -> dict[str, dict[str, int]]:
    """Return the parameters of `transformers` that each tensor joins, with their row counts."""
    hidden, head_size = architecture.hidden_size, architecture.head_size
    vocabulary_size, intermediate = architecture.vocabulary_size, architecture.intermediate_size
    kv_size = architecture.kv_head_count * head_size
    qkv = {"q": architecture.head_count * head_size, "k": kv_size, "v": kv_size}
    layer_sources = {
        "qkv": {f"self_attn.{name}_proj.weight": size for name, size in qkv.items()},
        "qkv.bias": {f"self_attn.{name}_proj.bias": size for name, size in qkv.items()},
        "query_norm": {"self_attn.q_norm.weight": head_size},
        "key_norm": {"self_attn.k_norm.weight": head_size},
        "output": {"self_attn.o_proj.weight": hidden},
        "gate_up": {"mlp.gate_proj.weight": intermediate, "mlp.up_proj.weight": intermediate},
        "down": {"mlp.down_proj.weight": hidden},
        "attention_norm": {"input_layernorm.weight": hidden},
        "mlp_norm": {"post_attention_layernorm.weight": hidden},
    }
    sources = {
        "embedding": {"model.embed_tokens.weight": vocabulary_size},
        "head": {"lm_head.weight": vocabulary_size},
        "norm": {"model.norm.weight": hidden},
    }
    for layer in range(architecture.layer_count):
        for name, parts in layer_sources.items():
            sources[f"{layer}.{name}"] = {f"model.layers.{layer}.{k}": v for k, v in parts.items()}
    names = architecture.list_matrices().keys() | architecture.list_vectors().keys()
    return {name: parts for name, parts in sources.items() if name in names}


def export_model(architecture: Architecture, model: Any) -> bytes:
    """Return a version's file for a model of `transformers`, wrapped, adapted or sharded."""
    from rollex.policies.huggingface.export import collect_state, gather_tensor

    state = collect_state(model)
    expected = {part for parts in list_sources(architecture).values() for part in parts}
    if name := min(expected ^ state.keys(), default=None):
        raise ValueError(
            f"the model {'lacks' if name in expected else 'has an extra'} parameter {name!r}, so "
            "it is not the one that the run's config.json describes"
        )
    return quantize_parameters(architecture, lambda name: gather_tensor(state[name]))


def quantize_parameters(architecture: Architecture, read_parameter: Callable[[str], Any]) -> bytes:
    """Return a version's file. `read_parameter` maps a name of `transformers` to an array.

    The file is a function of the parameters alone, so a resumed trainer exports the same bytes.
    """
    import torch

    from rollex.policies.int8.balancing import balance_layers

    buffer = create_file(architecture)
    tensors = view_tensors(architecture, buffer)
    targets = {}
    for name, parts in list_sources(architecture).items():
        start = 0
        for part, row_count in parts.items():
            targets[part] = name, slice(start, start := start + row_count)

    def read_tensor(part: str) -> Any:
        values, (name, rows) = torch.as_tensor(read_parameter(part)).detach(), targets[part]
        if values.shape != tensors[name][rows].shape:
            raise ValueError(
                f"parameter {part!r} has the shape {tuple(values.shape)}; the run's "
                f"config.json gives {tensors[name][rows].shape}"
            )
        # Apple's GPUs have no float64.
        return (values.cpu() if values.is_mps else values).float()

    def write_tensor(part: str, values: Any) -> None:
        name, rows = targets.pop(part)
        if values.ndim == 2:
            _quantize_matrix(values, tensors[name][rows], tensors[f"{name}.scale"][rows])
        else:
            tensors[name][rows] = values.cpu().numpy()

    for part, values in balance_layers(architecture.layer_count, read_tensor):
        write_tensor(part, values)
    for part in list(targets):
        write_tensor(part, read_tensor(part))
    if architecture.has_qkv_bias:
        _write_key_offsets(architecture, tensors)
    return bytes(buffer)


def dequantize_parameters(
    architecture: Architecture, buffer: Buffer
) -> Iterator[tuple[str, Floats]]:
    """Yield a version's float32 parameters by their trainer's names. They stay balanced."""
    tensors = view_tensors(architecture, buffer)
    for name, parts in list_sources(architecture).items():
        values = tensors[name]
        if values.ndim == 2:
            values = rotate_rows(values.astype(F)) * tensors[f"{name}.scale"][:, None]
        stops = np.cumsum(list(parts.values()))
        yield from zip(parts, np.split(values, stops[:-1]), strict=True)


def _quantize_matrix(values: Any, integers: NDArray[np.int8], scales: Floats) -> None:
    """Each row's scale follows its largest value, so no weight is ever clipped."""
    import torch

    # In float64, a rotation is exact for nearly all weights.
    rotation = torch.from_numpy(rotate_rows(np.eye(BLOCK_SIZE)) / BLOCK_SIZE).to(values.device)
    row_count = max(1, (2**18 if values.is_cpu else 2**24) // values.shape[1])
    for start in range(0, len(values), row_count):
        rows = slice(start, start + row_count)
        blocks = values[rows].double().reshape(-1, BLOCK_SIZE)
        rotated = (blocks @ rotation).float().view(-1, values.shape[1])
        maxima = rotated.abs().amax(-1, keepdim=True).clamp(min=float(MIN_MAGNITUDE))
        bits = (maxima * (1 / 127)).view(torch.int32)
        rounded = ((bits >> _DROPPED_SCALE_BITS) + 1 << _DROPPED_SCALE_BITS).view(torch.float32)
        # NaN and infinity stay in the scale, where the check before publication finds them.
        scales[rows] = rounded.where(maxima.isfinite(), maxima)[:, 0].cpu().numpy()
        torch.from_numpy(integers[rows]).copy_(rotated.div_(rounded).round_().to(torch.int8))


def _write_key_offsets(architecture: Architecture, tensors: Tensors) -> None:
    table = build_rope_table(architecture, _OFFSET_POSITION_COUNT)
    sums = np.rint(table * F(2**20)).astype(np.int64).sum(1)
    cosine, sine = (sums / (2**20 * _OFFSET_POSITION_COUNT)).astype(F)
    for layer in range(architecture.layer_count):
        heads = tensors[f"{layer}.qkv.bias"].reshape(-1, architecture.head_size)
        keys = heads[architecture.head_count : -architecture.kv_head_count]
        first, second = np.split(keys, 2, -1)
        halves = first * cosine - second * sine, second * cosine + first * sine
        tensors[f"{layer}.key_offset"][:] = np.concatenate(halves, -1).ravel()
