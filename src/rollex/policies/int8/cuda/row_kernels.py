"""The kernels between the matrix products, which finish one product and quantize for the next."""

import triton
import triton.language as tl

from rollex.policies.int8.cuda.arithmetic import (
    compute_rms,
    quantize_rows,
    quantize_values,
    rotate_blocks,
)


@triton.jit
def load_product(
    sums,
    row_scales,
    column_scales,
    rows,
    columns,
    row_count,
    width: tl.constexpr,
    split_count: tl.constexpr,
):
    """Add the partial sums of `multiply_rows` and dequantize them. Beyond the matrix, return 0."""
    mask = (rows < row_count) & (columns < width)
    total = tl.load(sums + rows * width + columns, mask, 0)
    for split in tl.static_range(1, split_count):
        total += tl.load(sums + (split * row_count + rows) * width + columns, mask, 0)
    values = total.to(tl.float32) * tl.load(row_scales + rows, rows < row_count, 0.0)
    return values * tl.load(column_scales + columns, columns < width, 0.0)


@triton.jit
def embed_tokens(
    token_ids, weights, scales, residual, width: tl.constexpr, padded_width: tl.constexpr
):
    row, columns = tl.program_id(0), tl.arange(0, padded_width)
    token_id = tl.load(token_ids + row).to(tl.int64)
    # The sums are below 2^24, so float32 computes the integer transform exactly.
    levels = tl.load(weights + token_id * width + columns, columns < width, 0).to(tl.float32)
    values = rotate_blocks(levels) * tl.load(scales + token_id)
    tl.store(residual + row * width + columns, values, columns < width)


@triton.jit(do_not_specialize=["row_count"])
def normalize_rows(
    residual,
    source_rows,
    sums,
    row_scales,
    column_scales,
    gains,
    outputs,
    output_scales,
    row_count,
    epsilon,
    width: tl.constexpr,
    padded_width: tl.constexpr,
    split_count: tl.constexpr,
):
    """Add the product in `sums`, if any, to the residual, and store its quantized RMSNorm.

    With `source_rows`, it processes only those rows and leaves `residual` unchanged.
    """
    output_row = tl.program_id(0) + tl.zeros((1, 1), tl.int32)
    row, columns = output_row, tl.arange(0, padded_width)[None, :]
    if source_rows is not None:
        row = tl.load(source_rows + output_row)
    mask = columns < width
    values = tl.load(residual + row * width + columns, mask, 0.0)
    gain = tl.load(gains + columns, mask, 0.0)
    if sums is not None:
        values += load_product(
            sums, row_scales, column_scales, row, columns, row_count, width, split_count
        )
    levels, scale = quantize_rows(rotate_blocks(values * gain), 127)
    scale = tl.div_rn(scale, compute_rms(values, width, epsilon))
    tl.store(outputs + output_row * width + columns, levels.to(tl.int8), mask)
    tl.store(output_scales + output_row, scale)
    if source_rows is None:
        # Several threads may have loaded the same element.
        tl.debug_barrier()
        tl.store(residual + row * width + columns, values, mask)


@triton.jit
def quantize_blocks(
    values,
    magnitudes,
    outputs,
    output_scales,
    width: tl.constexpr,
    magnitude_count: tl.constexpr,
    padded_count: tl.constexpr,
    block_size: tl.constexpr,
):
    """Quantize rotated rows, given the largest magnitude of each of `magnitude_count` parts."""
    row, parts = tl.program_id(0), tl.arange(0, padded_count)
    columns = tl.program_id(1) * block_size + tl.arange(0, block_size)
    block = tl.load(values + row * width + columns, columns < width, 0.0)
    magnitudes = tl.load(magnitudes + row * magnitude_count + parts, parts < magnitude_count, 0.0)
    levels, scale = quantize_values(block, tl.max(magnitudes, 0), 127)
    tl.store(outputs + row * width + columns, levels.to(tl.int8), columns < width)
    tl.store(output_scales + row, scale, tl.program_id(1) == 0)
