"""Turns a range of a step's rows into the one index array that the kernels read."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.backend import PAGE_SIZE, Step
from rollex.policies.int8.cuda import tiling
from rollex.policies.int8.cuda.launch import divide_up, round_up_to_power

# The first row, the row count, and the offsets of the page table and of the partial results.
TILE_SIZE = 4


class PassShape(NamedTuple):
    """Everything that a forward pass's launches depend on, and so the key of its CUDA graph."""

    row_count: int
    # Of the sequences with one row, and of the others.
    decode_tile_count: int
    prefill_tile_count: int
    page_split_count: int

    def list_offsets(self) -> list[int]:
        """Return where the token IDs, positions, row pages, both tile lists and tables start.

        They are multiples of 16 bytes, since Triton compiles a kernel anew for each alignment.
        """
        size = divide_up(self.row_count, 4) * 4
        prefill_offset = 3 * size + TILE_SIZE * self.decode_tile_count
        table_offset = prefill_offset + TILE_SIZE * self.prefill_tile_count
        return [0, size, 2 * size, 3 * size, prefill_offset, table_offset]


def count_max_indices(max_row_count: int, max_length: int) -> int:
    table_offset = PassShape(max_row_count, max_row_count, max_row_count, 1).list_offsets()[-1]
    return table_offset + max_row_count * divide_up(max_length, PAGE_SIZE)


def build_indices(
    architecture: Architecture,
    hardware: tiling.Hardware,
    step: Step,
    rows: slice,
    max_partial_count: int,
) -> tuple[PassShape, NDArray[np.int32]]:
    """`max_partial_count` is the number of pages whose partial results fit the workspace."""
    positions = step.positions[rows]
    bounds = np.minimum(np.maximum(step.row_starts - rows.start, 0), len(positions))
    sequences = (bounds[1:] > bounds[:-1]).nonzero()[0]
    starts, stops = bounds[sequences], bounds[sequences + 1]
    page_counts = positions[stops - 1] // PAGE_SIZE + 1
    tables = step.page_tables[sequences, : page_counts.max()]
    table_offsets, row_counts = np.arange(len(tables)) * tables.shape[1], stops - starts

    is_decode = row_counts == 1
    page_counts = page_counts[is_decode]
    group_size = architecture.head_count // architecture.kv_head_count
    height = tiling.choose_attention_tilings(group_size)[1].lane_count // group_size
    # Later rows see more pages, so their tiles start first.
    prefill_tiles = [
        (row, min(height, stop - row), table_offset, 0)
        for start, stop, table_offset in zip(
            *(each[~is_decode].tolist() for each in (starts, stops, table_offsets)), strict=True
        )
        for row in reversed(range(start, stop, height))
    ]
    decode_count, split_count = round_up_to_power(len(page_counts)), 1
    if decode_count and page_counts.sum() <= max_partial_count:
        program_count = decode_count * architecture.kv_head_count
        split_count = tiling.choose_page_split_count(hardware, program_count, page_counts.max())
    row_count = tiling.pad_row_count(len(positions))
    shape = PassShape(row_count, decode_count, round_up_to_power(len(prefill_tiles)), split_count)

    offsets = shape.list_offsets()
    indices = np.zeros(offsets[-1] + tables.size, np.int32)
    indices[offsets[2] : offsets[3]] = -1
    row_pages = tables.ravel()[table_offsets.repeat(row_counts) + positions // PAGE_SIZE]
    decode_tiles = np.ones((len(page_counts), TILE_SIZE), np.int32)
    decode_tiles[:, 0], decode_tiles[:, 2] = starts[is_decode], table_offsets[is_decode]
    decode_tiles[:, 3] = page_counts.cumsum() - page_counts
    parts = step.token_ids[rows], positions, row_pages, decode_tiles, prefill_tiles, tables
    for offset, part in zip(offsets, parts, strict=True):
        values = np.asarray(part).ravel()
        indices[offset : offset + len(values)] = values
    return shape, indices
