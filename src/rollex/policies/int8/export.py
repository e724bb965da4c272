"""Converts a trainer's parameters to a version's safetensors file, and back."""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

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


def quantize_parameters(architecture: Architecture, read_parameter: Callable[[str], Any]) -> bytes:
    """Return a version's file. `read_parameter` takes a name of `transformers`.

    The file is a function of the parameters alone, so a resumed trainer exports the same bytes.
    """
    tensors: Tensors = {}
    matrices = architecture.list_matrices()
    for name, parts in list_sources(architecture).items():
        values = np.concatenate([read_parameter(part) for part in parts], dtype=F)
        if name in matrices:
            tensors[name], tensors[f"{name}.scale"] = _quantize_matrix(values)
        else:
            tensors[name] = values
    if architecture.has_qkv_bias:
        tensors.update(_compute_key_offsets(architecture, tensors))
    buffer = create_file(architecture)
    for name, values in view_tensors(architecture, buffer).items():
        values[:] = tensors[name]
    return bytes(buffer)


def dequantize_parameters(
    architecture: Architecture, buffer: Buffer
) -> Iterator[tuple[str, Floats]]:
    """Yield the float32 parameters that a version's file stands for, by their trainer's names."""
    tensors = view_tensors(architecture, buffer)
    for name, parts in list_sources(architecture).items():
        values = tensors[name]
        if values.ndim == 2:
            values = rotate_rows(values.astype(F)) * tensors[f"{name}.scale"][:, None]
        stops = np.cumsum(list(parts.values()))
        yield from zip(parts, np.split(values, stops[:-1]), strict=True)


def _quantize_matrix(values: Floats) -> tuple[Any, Floats]:
    integers, scales = np.empty(values.shape, np.int8), np.empty(len(values), F)
    for start in range(0, len(values), 64):
        rows = slice(start, start + 64)
        rotated = rotate_rows(values[rows]) * F(1 / BLOCK_SIZE)
        bits = (np.maximum(np.abs(rotated).max(-1), MIN_MAGNITUDE) / F(127)).view(np.int32)
        scales[rows] = ((bits >> _DROPPED_SCALE_BITS) + 1 << _DROPPED_SCALE_BITS).view(F)
        integers[rows] = np.rint(rotated / scales[rows, None])
    return integers, scales


def _compute_key_offsets(architecture: Architecture, tensors: Tensors) -> Tensors:
    table = build_rope_table(architecture, _OFFSET_POSITION_COUNT)
    sums = np.rint(table * F(2**20)).astype(np.int64).sum(1)
    cosine, sine = (sums / (2**20 * _OFFSET_POSITION_COUNT)).astype(F)
    offsets = {}
    for layer in range(architecture.layer_count):
        heads = tensors[f"{layer}.qkv.bias"].reshape(-1, architecture.head_size)
        keys = heads[architecture.head_count : -architecture.kv_head_count]
        first, second = np.split(keys, 2, -1)
        halves = first * cosine - second * sine, second * cosine + first * sine
        offsets[f"{layer}.key_offset"] = np.concatenate(halves, -1).ravel()
    return offsets
