"""Products of int8 rows [row, input] and weights [output, input]. Tiles never change a result."""

import triton
import triton.language as tl

from rollex.policies.int8 import arithmetic
from rollex.policies.int8.cuda.arithmetic import MAX_EXPONENT, compute_exp2, rotate_blocks

NEGATIVE_LOG2_E = tl.constexpr(-float(arithmetic.LOG2_E))


@triton.jit
def multiply_tile(
    inputs,
    weights,
    rows,
    columns,
    row_count,
    first_block,
    stop_block,
    input_size,
    block_size: tl.constexpr,
    second_offset,
    is_transposed: tl.constexpr,
):
    """Return the int32 sums [row, column], and those `second_offset` columns later, if given.

    Tensor cores need a tall left operand, so with few rows the weights take that side.
    """
    offsets = first_block * block_size + tl.arange(0, block_size)[None, :]
    inputs += rows[:, None] * input_size + offsets
    weights += columns[:, None].to(tl.int64) * input_size + offsets
    first = tl.zeros((rows.shape[0], columns.shape[0]), tl.int32)
    if is_transposed:
        first = tl.zeros((columns.shape[0], rows.shape[0]), tl.int32)
    second = first
    for _ in range(first_block, stop_block):
        block = tl.load(inputs, rows[:, None] < row_count, 0)
        first = accumulate_product(block, tl.load(weights), first, is_transposed)
        if second_offset is not None:
            second_weights = tl.load(weights + second_offset.to(tl.int64) * input_size)
            second = accumulate_product(block, second_weights, second, is_transposed)
        inputs += block_size
        weights += block_size
    if is_transposed:
        first, second = tl.trans(first), tl.trans(second)
    return first, second


@triton.jit
def accumulate_product(inputs, weights, sums, is_transposed: tl.constexpr):
    if is_transposed:
        sums = tl.dot(weights, tl.trans(inputs), sums, out_dtype=tl.int32)
    else:
        sums = tl.dot(inputs, tl.trans(weights), sums, out_dtype=tl.int32)
    return sums


@triton.jit(do_not_specialize=["row_count"])
def multiply_rows(
    inputs,
    row_scales,
    weights,
    column_scales,
    outputs,
    row_count,
    output_size,
    input_size,
    tile_height: tl.constexpr,
    tile_width: tl.constexpr,
    block_size: tl.constexpr,
    is_transposed: tl.constexpr,
):
    """Store int32 partial sums [split, row, output], or the float32 product if given scales."""
    rows = tl.program_id(0) * tile_height + tl.arange(0, tile_height)
    columns = tl.program_id(1) * tile_width + tl.arange(0, tile_width)
    split, split_count = tl.program_id(2), tl.num_programs(2)
    block_count = input_size // block_size
    sums, _ = multiply_tile(
        inputs,
        weights,
        rows,
        tl.minimum(columns, output_size - 1),
        row_count,
        split * block_count // split_count,
        (split + 1) * block_count // split_count,
        input_size,
        block_size,
        None,
        is_transposed,
    )
    if row_scales is not None:
        sums = sums.to(tl.float32) * tl.load(row_scales + rows, rows < row_count, 0.0)[:, None]
        sums *= tl.load(column_scales + columns, columns < output_size, 0.0)[None, :]
    outputs += (split * row_count + rows[:, None]) * output_size + columns[None, :]
    tl.store(outputs, sums, (rows[:, None] < row_count) & (columns[None, :] < output_size))


@triton.jit(do_not_specialize=["row_count"])
def gate_rows(
    inputs,
    row_scales,
    weights,
    column_scales,
    outputs,
    magnitudes,
    row_count,
    output_size,
    input_size,
    tile_height: tl.constexpr,
    tile_width: tl.constexpr,
    block_size: tl.constexpr,
    is_transposed: tl.constexpr,
):
    """Store the rotated SwiGLU of both products, and its largest magnitude in each tile."""
    rows = tl.program_id(0) * tile_height + tl.arange(0, tile_height)
    columns = tl.program_id(1) * tile_width + tl.arange(0, tile_width)
    gate, up = multiply_tile(
        inputs,
        weights,
        rows,
        columns,
        row_count,
        0,
        input_size // block_size,
        input_size,
        block_size,
        output_size,
        is_transposed,
    )
    scales = tl.load(row_scales + rows, rows < row_count, 0.0)[:, None]
    gate = gate.to(tl.float32) * scales * tl.load(column_scales + columns)[None, :]
    up = up.to(tl.float32) * scales * tl.load(column_scales + output_size + columns)[None, :]
    denominators = compute_exp2(tl.minimum(gate * NEGATIVE_LOG2_E, MAX_EXPONENT)) + 1.0
    values = rotate_blocks(tl.div_rn(gate, denominators) * up)
    outputs += rows[:, None] * output_size + columns[None, :]
    tl.store(outputs, values, rows[:, None] < row_count)
    magnitudes += rows * tl.num_programs(1) + tl.program_id(1)
    tl.store(magnitudes, tl.max(tl.abs(values), 1), rows < row_count)
