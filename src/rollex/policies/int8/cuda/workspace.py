"""The device memory of a backend. It is allocated once, so CUDA graphs can hold its addresses."""

import math
from typing import Any

import torch

from rollex.policies.int8.architecture import BLOCK_SIZE, Architecture
from rollex.policies.int8.backend import PAGE_SIZE
from rollex.policies.int8.cuda.launch import divide_up
from rollex.policies.int8.cuda.layout import count_max_indices

# A larger step is computed in several passes, and its tokens are sampled in several groups.
MAX_ROW_COUNT = 2048
MAX_OUTPUT_COUNT = 256
SAMPLER_BLOCK_SIZE = 2048
DIGIT_BIT_COUNT = 11

_Layouts = dict[str, tuple[Any, tuple[int, ...]]]


def count_workspace_bytes(architecture: Architecture) -> int:
    """Return the most that `allocate_workspace` takes beyond the cache's pages."""
    layouts = _list_layouts(architecture, 0, architecture.context_length)
    return sum(dtype.itemsize * math.prod(shape) for dtype, shape in layouts.values())


def allocate_workspace(
    architecture: Architecture, page_count: int, max_length: int, device: torch.device
) -> dict[str, torch.Tensor]:
    return {
        name: torch.zeros(shape, dtype=dtype, device=device)
        for name, (dtype, shape) in _list_layouts(architecture, page_count, max_length).items()
    }


def _list_layouts(architecture: Architecture, page_count: int, max_length: int) -> _Layouts:
    hidden_size, head_size = architecture.hidden_size, architecture.head_size
    attended_size = architecture.head_count * head_size
    qkv_size = attended_size + 2 * architecture.kv_head_count * head_size
    max_width = max(hidden_size, attended_size, architecture.intermediate_size)
    logit_count = MAX_OUTPUT_COUNT * architecture.vocabulary_size
    block_count = divide_up(architecture.vocabulary_size, SAMPLER_BLOCK_SIZE)
    pages = architecture.layer_count, page_count, architecture.kv_head_count, 2, PAGE_SIZE
    return {
        "cache": (torch.int8, (*pages, head_size)),
        "cache_scales": (torch.float32, pages),
        "rope": (torch.float32, (2, max_length, head_size // 2)),
        "indices": (torch.int32, (count_max_indices(MAX_ROW_COUNT, max_length),)),
        "residual": (torch.float32, (MAX_ROW_COUNT, hidden_size)),
        # The input of the next matrix product. The scales of the last one's input are still
        # needed while a norm writes its own.
        "levels": (torch.int8, (MAX_ROW_COUNT, max_width)),
        "scales": (torch.float32, (MAX_ROW_COUNT,)),
        "norm_scales": (torch.float32, (MAX_ROW_COUNT,)),
        "sums": (torch.int32, (MAX_ROW_COUNT, max(hidden_size, qkv_size))),
        "queries": (torch.int8, (MAX_ROW_COUNT, attended_size)),
        "query_scales": (torch.float32, (MAX_ROW_COUNT, architecture.head_count)),
        "attended": (torch.float32, (MAX_ROW_COUNT, attended_size)),
        "magnitudes": (torch.float32, (MAX_ROW_COUNT, max_width // BLOCK_SIZE)),
        # In turn the pages' partial results, the gated rows and the logits.
        "floats": (torch.float32, (max(MAX_ROW_COUNT * max_width, logit_count),)),
        # The output rows, and the fields of `Draws`, each in a row of its own type.
        "draws": (torch.int64, (4, MAX_OUTPUT_COUNT)),
        "maxima": (torch.float32, (MAX_OUTPUT_COUNT,)),
        "histograms": (torch.int64, (MAX_OUTPUT_COUNT, 2**DIGIT_BIT_COUNT)),
        "remainders": (torch.int64, (MAX_OUTPUT_COUNT,)),
        "min_weights": (torch.int32, (MAX_OUTPUT_COUNT,)),
        "block_results": (torch.int64, (MAX_OUTPUT_COUNT, block_count, 2)),
        "results": (torch.int64, (MAX_OUTPUT_COUNT, 3)),
    }
