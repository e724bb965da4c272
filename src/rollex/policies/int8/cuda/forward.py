"""The order of the kernels. No launch allocates or waits, so a CUDA graph can record them."""

import math
from typing import Any

import torch

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.cuda import (
    attention_kernels,
    matrix_kernels,
    row_kernels,
    sampling_kernels,
    tiling,
    workspace,
)
from rollex.policies.int8.cuda.launch import divide_up, launch_kernel, round_up_to_power
from rollex.policies.int8.cuda.layout import PassShape
from rollex.policies.int8.reference import compute_score_scale

_HEAD_TILE_HEIGHT = 4
_QUANTIZER_BLOCK_SIZE = 2048
_COMBINE_UNROLL_COUNT = 16


class ForwardPass:
    def __init__(
        self,
        architecture: Architecture,
        hardware: tiling.Hardware,
        tensors: dict[str, torch.Tensor],
        buffers: dict[str, torch.Tensor],
    ) -> None:
        self._architecture, self._hardware = architecture, hardware
        self._tensors, self._buffers = tensors, buffers
        self._heads = architecture.head_count, architecture.kv_head_count, architecture.head_size
        self._widths = architecture.hidden_size, round_up_to_power(architecture.hidden_size)
        self._row_warp_count = min(max(self._widths[1] // 256, 1), 16)

    def launch_layers(self, shape: PassShape) -> None:
        """Read `indices`. The last layer's output is `residual` plus the product in `sums`."""
        buffers, tensors, row_count = self._buffers, self._tensors, shape.row_count
        token_ids, *indices = (buffers["indices"][offset:] for offset in shape.list_offsets())
        launch_kernel(
            row_kernels.embed_tokens,
            (row_count,),
            *(token_ids, tensors["embedding"], tensors["embedding.scale"], buffers["residual"]),
            *self._widths,
            num_warps=self._row_warp_count,
        )
        for layer in range(self._architecture.layer_count):
            previous = f"{layer - 1}.down" if layer else None
            self._normalize_rows(f"{layer}.attention_norm", previous, row_count)
            self._multiply_rows(f"{layer}.qkv", row_count)
            self._store_heads(layer, row_count, *indices[:2])
            self._attend_rows(layer, shape, indices)
            self._multiply_rows(f"{layer}.output", row_count)
            self._normalize_rows(f"{layer}.mlp_norm", f"{layer}.output", row_count)
            self._gate_rows(f"{layer}.gate_up", row_count)
            self._multiply_rows(f"{layer}.down", row_count)

    def launch_head(self, row_count: int, output_count: int) -> torch.Tensor:
        """Return the logits of the rows in `draws`, after a pass over `row_count` rows."""
        architecture, buffers = self._architecture, self._buffers
        output_rows = buffers["draws"][0, :output_count]
        self._normalize_rows("norm", f"{architecture.layer_count - 1}.down", row_count, output_rows)
        weights, scales = self._get_matrix(architecture.head_name)
        self._launch_product(
            matrix_kernels.multiply_rows,
            tiling.choose_matrix_tiling(self._hardware, output_count, weights.shape, 1),
            (buffers["norm_scales"], weights, scales, buffers["floats"]),
            output_count,
            weights.shape,
        )
        return buffers["floats"][: output_count * len(weights)].view(output_count, -1)

    def launch_sampler(self, row_count: int, output_count: int, uses_top_p: bool) -> None:
        """Run the head too, and fill `results`."""
        buffers, logits = self._buffers, self.launch_head(row_count, output_count)
        _, noise_keys, logit_scales, top_ps = buffers["draws"]
        weights = logits, buffers["maxima"].fill_(-math.inf), logit_scales.view(torch.float32)
        min_weights, histograms = buffers["min_weights"].zero_(), buffers["histograms"]
        sizes = logits.shape[1], workspace.SAMPLER_BLOCK_SIZE
        grid = output_count, divide_up(*sizes)
        launch_kernel(sampling_kernels.find_maxima, grid, *weights[:2], *sizes)
        shifts = range(0, 31, workspace.DIGIT_BIT_COUNT)
        for shift in reversed(shifts) if uses_top_p else ():
            launch_kernel(
                sampling_kernels.sum_digit_weights,
                grid,
                *(*weights, min_weights, histograms, shift, *sizes, histograms.shape[1]),
            )
            launch_kernel(
                sampling_kernels.select_digit,
                (output_count,),
                histograms,
                top_ps.view(torch.float64) if shift == shifts[-1] else None,
                *(buffers["remainders"], min_weights, shift, histograms.shape[1]),
            )
        launch_kernel(
            sampling_kernels.race_tokens,
            grid,
            *(*weights, noise_keys, min_weights, buffers["block_results"], *sizes),
            num_warps=8,
        )
        launch_kernel(
            sampling_kernels.select_winners,
            (output_count,),
            *(*weights, buffers["block_results"], buffers["results"]),
            *(sizes[0], grid[1], round_up_to_power(grid[1])),
        )

    def _get_matrix(self, name: str) -> tuple[torch.Tensor, torch.Tensor]:
        return self._tensors[name], self._tensors[f"{name}.scale"]

    def _choose_tiling(self, name: str, row_count: int) -> tiling.MatrixTiling:
        shape, max_split_count = self._tensors[name].shape, workspace.MAX_ROW_COUNT // row_count
        return tiling.choose_matrix_tiling(self._hardware, row_count, shape, max_split_count)

    def _launch_product(
        self,
        kernel: Any,
        tiles: tiling.MatrixTiling,
        arguments: tuple[torch.Tensor | None, ...],
        row_count: int,
        shape: tuple[int, int],
    ) -> None:
        options = tiles._asdict()
        grid = divide_up(row_count, tiles.tile_height), divide_up(shape[0], tiles.tile_width)
        launch_kernel(
            kernel,
            (*grid, options.pop("split_count")),
            *(self._buffers["levels"], *arguments, row_count, *shape),
            **options,
        )

    def _multiply_rows(self, name: str, row_count: int) -> None:
        weights = self._tensors[name]
        self._launch_product(
            matrix_kernels.multiply_rows,
            self._choose_tiling(name, row_count),
            (None, weights, None, self._buffers["sums"]),
            row_count,
            weights.shape,
        )

    def _gate_rows(self, name: str, row_count: int) -> None:
        buffers, (weights, scales) = self._buffers, self._get_matrix(name)
        shape = len(weights) // 2, weights.shape[1]
        tiles = tiling.choose_matrix_tiling(self._hardware, row_count, shape, 1, is_gated=True)
        self._launch_product(
            matrix_kernels.gate_rows,
            tiles,
            (buffers["norm_scales"], weights, scales, buffers["floats"], buffers["magnitudes"]),
            row_count,
            shape,
        )
        self._quantize_rows(buffers["floats"], row_count, shape[0], tiles.tile_width)

    def _quantize_rows(
        self, values: torch.Tensor, row_count: int, width: int, part_width: int
    ) -> None:
        buffers, part_count = self._buffers, width // part_width
        launch_kernel(
            row_kernels.quantize_blocks,
            (row_count, divide_up(width, _QUANTIZER_BLOCK_SIZE)),
            *(values, buffers["magnitudes"], buffers["levels"], buffers["scales"]),
            *(width, part_count, round_up_to_power(part_count), _QUANTIZER_BLOCK_SIZE),
        )

    def _normalize_rows(
        self,
        name: str,
        product_name: str | None,
        row_count: int,
        output_rows: torch.Tensor | None = None,
    ) -> None:
        buffers, split_count = self._buffers, 0
        product = None, None, None
        if product_name is not None:
            product = buffers["sums"], buffers["scales"], self._get_matrix(product_name)[1]
            split_count = self._choose_tiling(product_name, row_count).split_count
        launch_kernel(
            row_kernels.normalize_rows,
            (row_count if output_rows is None else len(output_rows),),
            *(buffers["residual"], output_rows, *product, self._tensors[name]),
            *(buffers["levels"], buffers["norm_scales"], row_count, self._architecture.epsilon),
            *(*self._widths, split_count),
            num_warps=self._row_warp_count,
        )

    def _store_heads(
        self, layer: int, row_count: int, positions: torch.Tensor, row_pages: torch.Tensor
    ) -> None:
        architecture, buffers = self._architecture, self._buffers
        head_count = architecture.head_count + 2 * architecture.kv_head_count
        names = "qkv.scale", "qkv.bias", "key_offset", "query_norm", "key_norm"
        launch_kernel(
            attention_kernels.store_heads,
            (divide_up(row_count, _HEAD_TILE_HEIGHT), head_count),
            *(buffers["sums"], buffers["norm_scales"]),
            *(self._tensors.get(f"{layer}.{name}") for name in names),
            *(*buffers["rope"], positions, row_pages, *self._get_attention_inputs(layer)),
            *(row_count, architecture.epsilon, float(compute_score_scale(architecture))),
            *self._heads,
            *(self._choose_tiling(f"{layer}.qkv", row_count).split_count, _HEAD_TILE_HEIGHT),
        )

    def _get_attention_inputs(self, layer: int) -> tuple[torch.Tensor, ...]:
        buffers = self._buffers
        cache = buffers["cache"][layer], buffers["cache_scales"][layer]
        return buffers["queries"], buffers["query_scales"], *cache

    def _attend_rows(self, layer: int, shape: PassShape, indices: list[torch.Tensor]) -> None:
        buffers, (head_count, kv_head_count, head_size) = self._buffers, self._heads
        positions, _, decode_tiles, prefill_tiles, page_tables = indices
        outputs = buffers["attended"], buffers["magnitudes"]
        decode_tiling, prefill_tiling = tiling.choose_attention_tilings(head_count // kv_head_count)
        for tiles, tile_count, split_count, options in (
            (prefill_tiles, shape.prefill_tile_count, 1, prefill_tiling),
            (decode_tiles, shape.decode_tile_count, shape.page_split_count, decode_tiling),
        ):
            if tile_count:
                launch_kernel(
                    attention_kernels.attend_tiles,
                    (kv_head_count, tile_count, split_count),
                    *(tiles, page_tables, positions, *self._get_attention_inputs(layer), *outputs),
                    *(buffers["floats"] if split_count > 1 else None, *self._heads),
                    **options._asdict(),
                )
        if shape.page_split_count > 1:
            launch_kernel(
                attention_kernels.combine_pages,
                (head_count, shape.decode_tile_count),
                *(decode_tiles, positions, buffers["floats"], *outputs),
                *(head_count, head_size, _COMBINE_UNROLL_COUNT),
                num_warps=1,
            )
        self._quantize_rows(buffers["attended"], shape.row_count, head_count * head_size, head_size)
