"""The normative forward pass, under the rules of `arithmetic.py`. Every backend must equal it."""

from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rollex.policies.int8.architecture import BLOCK_SIZE, Architecture
from rollex.policies.int8.arithmetic import (
    LOG2_E,
    F,
    Floats,
    compute_exp2,
    compute_rms,
    encode_rows,
    multiply_integers,
    quantize_rows,
    rotate_rows,
)
from rollex.policies.int8.backend import PAGE_SIZE, Draws, Step
from rollex.policies.int8.rope import build_rope_table
from rollex.policies.int8.sampling import sample_tokens
from rollex.policies.int8.tensors import Tensors, view_tensors
from rollex.protocol.manifests import Weights

# The largest integer that multiplies a cached value.
MAX_ATTENTION_LEVEL = 127
# The unit of the softmax's denominator.
DENOMINATOR_SCALE = F(2**22)

# Whole numbers, and the scale of each row.
_Rows = tuple[NDArray[Any], Floats]


def compute_score_scale(architecture: Architecture) -> np.float32:
    """Rotating both queries and keys multiplies their dot product by 64."""
    return F(LOG2_E / np.sqrt(F(architecture.head_size)) / F(BLOCK_SIZE))


class ReferenceBackend:
    def __init__(self, architecture: Architecture, page_count: int) -> None:
        self._architecture = architecture
        length = min(architecture.context_length, page_count * PAGE_SIZE)
        self._rope_table = build_rope_table(architecture, length)
        shape = architecture.layer_count, 2, page_count, architecture.kv_head_count, PAGE_SIZE
        self._cache = np.zeros((*shape, architecture.head_size), np.int8)
        self._cache_scales = np.zeros(shape, F)
        self._tensors: Tensors = {}

    def load_weights(self, weights: Weights) -> None:
        self._tensors = view_tensors(self._architecture, weights.buffer)

    def compute_step(self, step: Step, draws: Draws) -> NDArray[np.int64]:
        return sample_tokens(self.compute_logits(step), draws)

    def compute_logits(self, step: Step) -> Floats:
        integers = rotate_rows(self._tensors["embedding"][step.token_ids].astype(np.int32))
        residual = integers.astype(F) * self._tensors["embedding.scale"][step.token_ids, None]
        for layer in range(self._architecture.layer_count):
            rows = self._normalize_rows(f"{layer}.attention_norm", residual)
            attended = self._attend_rows(layer, self._project_rows(f"{layer}.qkv", rows), step)
            residual += self._project_rows(f"{layer}.output", encode_rows(attended))
            rows = self._normalize_rows(f"{layer}.mlp_norm", residual)
            gate, up = np.split(self._project_rows(f"{layer}.gate_up", rows), 2, -1)
            gated = gate / (F(1) + compute_exp2(gate * -LOG2_E)) * up
            residual += self._project_rows(f"{layer}.down", encode_rows(gated))
        rows = self._normalize_rows("norm", residual[step.output_rows])
        return self._project_rows(self._architecture.head_name, rows)

    def _normalize_rows(self, name: str, residual: Floats) -> _Rows:
        integers, scales = encode_rows(residual * self._tensors[name])
        return integers, scales / compute_rms(residual, self._architecture.epsilon)

    def _project_rows(self, name: str, rows: _Rows) -> Floats:
        integers, scales = rows
        products = multiply_integers(integers, self._tensors[name].T)
        values: Floats = products * scales[:, None] * self._tensors[f"{name}.scale"]
        return values

    def _attend_rows(self, layer: int, qkv: Floats, step: Step) -> Floats:
        architecture, tensors = self._architecture, self._tensors
        head_count, kv_head_count = architecture.head_count, architecture.kv_head_count
        if architecture.has_qkv_bias:
            qkv = qkv + tensors[f"{layer}.qkv.bias"]
        heads = qkv.reshape(len(qkv), -1, architecture.head_size)
        queries, keys, values = np.split(heads, [head_count, head_count + kv_head_count], 1)
        queries = self._embed_positions(f"{layer}.query_norm", queries, step)
        keys = self._embed_positions(f"{layer}.key_norm", keys, step)
        if architecture.has_qkv_bias:
            # Softmax ignores a vector that all keys share, and without it they quantize better.
            keys = keys - tensors[f"{layer}.key_offset"].reshape(kv_head_count, -1)
        tables = step.page_tables.repeat(np.diff(step.row_starts), 0)
        pages = tables[np.arange(len(qkv)), step.positions // PAGE_SIZE]
        index = pages, slice(None), step.positions % PAGE_SIZE
        for kind, rows in enumerate((encode_rows(keys), quantize_rows(values, 127))):
            self._cache[layer, kind][index], self._cache_scales[layer, kind][index] = rows
        integers, scales = encode_rows(queries)
        scales = scales * compute_score_scale(architecture)
        outputs = [
            self._attend_sequence(
                layer, (integers[start:stop], scales[start:stop]), step.positions[start:stop], table
            )
            for (start, stop), table in zip(
                pairwise(step.row_starts), step.page_tables, strict=True
            )
        ]
        return np.concatenate(outputs)

    def _embed_positions(self, norm_name: str, heads: Floats, step: Step) -> Floats:
        if self._architecture.has_head_norms:
            factors = F(1) / compute_rms(heads, self._architecture.epsilon)
            heads = heads * factors[..., None] * self._tensors[norm_name]
        first, second = np.split(heads, 2, -1)
        cosine, sine = self._rope_table[:, step.positions, None]
        return np.concatenate([first * cosine - second * sine, second * cosine + first * sine], -1)

    def _attend_sequence(
        self, layer: int, queries: _Rows, positions: NDArray[np.int32], pages: NDArray[np.int32]
    ) -> Floats:
        """Each page is reduced on its own, and a row adds the pages that it sees in their order."""
        shape = len(positions), self._architecture.kv_head_count, -1
        integers = queries[0].reshape(*shape, self._architecture.head_size)
        scales = queries[1].reshape(*shape, 1)
        exponent, numerator = np.full_like(scales, -np.inf), np.zeros_like(integers)
        denominator = np.zeros_like(scales)
        for page_index, page in enumerate(pages[: positions[-1] // PAGE_SIZE + 1]):
            rows = positions >= page_index * PAGE_SIZE
            is_visible = page_index * PAGE_SIZE + np.arange(PAGE_SIZE) <= positions[rows, None]
            page_exponent, sums, sum_scales, total = self._reduce_page(
                layer, page, (integers[rows], scales[rows]), is_visible[:, None, None]
            )
            maximum = np.maximum(exponent[rows], page_exponent)
            # Both are powers of two.
            old, new = compute_exp2(exponent[rows] - maximum), compute_exp2(page_exponent - maximum)
            numerator[rows] = numerator[rows] * old + sums * (sum_scales * new)
            denominator[rows] = denominator[rows] * old + total * new
            exponent[rows] = maximum
        attended: Floats = numerator * (DENOMINATOR_SCALE / denominator)
        return attended.reshape(len(positions), -1)

    def _reduce_page(
        self, layer: int, page: int, queries: _Rows, is_visible: NDArray[np.bool_]
    ) -> tuple[Floats, Floats, Floats, Floats]:
        """Return the page's exponent, weighted sum of values, scale of that, and sum of weights."""
        keys, values = self._cache[layer, :, page]
        key_scales, value_scales = self._cache_scales[layer, :, page, :, None]
        scores = multiply_integers(queries[0], keys.mT) * queries[1] * key_scales
        exponent = np.ceil(np.where(is_visible, scores, -np.inf).max(-1, keepdims=True))
        weights = np.where(is_visible, compute_exp2(scores - exponent), F(0))
        total = np.rint(weights * DENOMINATOR_SCALE).astype(np.int32).sum(-1, keepdims=True)
        levels, level_scales = quantize_rows(weights * value_scales, MAX_ATTENTION_LEVEL)
        return exponent, multiply_integers(levels, values), level_scales[..., None], total.astype(F)
