"""Attention over the paged int8 cache.

For each page and key-value head, the cache holds keys [position, dimension], values [dimension,
position], and the scales [keys or values, position]. Both products thus reduce along memory.

A tile is a run of one sequence's rows, described by (first row, row count, offset of the page
table, offset of the partial results). A lane is one query head of one of its rows.
"""

import triton
import triton.language as tl

from rollex.policies.int8 import backend, reference
from rollex.policies.int8.cuda.arithmetic import (
    compute_exp2,
    compute_rms,
    quantize_rows,
    rotate_blocks,
    round_to_integer,
    swap_pairs,
)
from rollex.policies.int8.cuda.row_kernels import load_product

PAGE_SIZE = tl.constexpr(backend.PAGE_SIZE)
MAX_LEVEL = tl.constexpr(reference.MAX_ATTENTION_LEVEL)
DENOMINATOR_SCALE = tl.constexpr(float(reference.DENOMINATOR_SCALE))
NEGATIVE_INFINITY = tl.constexpr(float("-inf"))


@triton.jit(do_not_specialize=["row_count"])
def store_heads(
    sums,
    row_scales,
    column_scales,
    biases,
    key_offsets,
    query_gains,
    key_gains,
    cosines,
    sines,
    positions,
    row_pages,
    queries,
    query_scales,
    cache,
    cache_scales,
    row_count,
    epsilon,
    score_scale,
    head_count: tl.constexpr,
    kv_head_count: tl.constexpr,
    head_size: tl.constexpr,
    split_count: tl.constexpr,
    tile_height: tl.constexpr,
):
    """Finish one head of the QKV product. A row whose page is negative is padding."""
    rows = tl.program_id(0) * tile_height + tl.arange(0, tile_height)[:, None]
    head, dimensions = tl.program_id(1), tl.arange(0, head_size)[None, :]
    width: tl.constexpr = (head_count + 2 * kv_head_count) * head_size
    columns, kv_head = head * head_size + dimensions, head % kv_head_count
    position = tl.load(positions + rows, rows < row_count, 0)
    page = tl.load(row_pages + rows, rows < row_count, -1)
    values = load_product(
        sums, row_scales, column_scales, rows, columns, row_count, width, split_count
    )
    if biases is not None:
        values += tl.load(biases + columns)
    block, slot = (page.to(tl.int64) * kv_head_count + kv_head) * 2, position % PAGE_SIZE
    if head >= head_count + kv_head_count:
        levels, scales = quantize_rows(values, 127)
        offsets = ((block + 1) * head_size + dimensions) * PAGE_SIZE + slot
        tl.store(cache + offsets, levels.to(tl.int8), page >= 0)
        tl.store(cache_scales + (block + 1) * PAGE_SIZE + slot, scales, page >= 0)
    else:
        if query_gains is not None:
            roots = compute_rms(values, head_size, epsilon)
            gains = tl.where(
                head < head_count,
                tl.load(query_gains + dimensions),
                tl.load(key_gains + dimensions),
            )
            values = values * tl.div_rn(tl.full(roots.shape, 1, tl.float32), roots) * gains
        angles = position * (head_size // 2) + dimensions % (head_size // 2)
        sine = tl.load(sines + angles) * tl.where(dimensions < head_size // 2, -1.0, 1.0)
        values = values * tl.load(cosines + angles) + swap_pairs(values, head_size // 2) * sine
        if key_offsets is not None:
            offset = tl.load(key_offsets + kv_head * head_size + dimensions)
            values = tl.where(head < head_count, values, values - offset)
        levels, scales = quantize_rows(rotate_blocks(values), 127)
        if head < head_count:
            index = rows * head_count + head
            tl.store(queries + index * head_size + dimensions, levels.to(tl.int8), page >= 0)
            tl.store(query_scales + index, scales * score_scale, page >= 0)
        else:
            key = block * PAGE_SIZE + slot
            tl.store(cache + key * head_size + dimensions, levels.to(tl.int8), page >= 0)
            tl.store(cache_scales + key, scales, page >= 0)


@triton.jit
def reduce_page(query, query_scale, cache, cache_scales, block, last_slots):
    """Return a page's exponent, weighted sum of values, scale of that, and sum of weights."""
    head_size: tl.constexpr = query.shape[1]
    slots, dimensions = tl.arange(0, PAGE_SIZE), tl.arange(0, head_size)
    cache += block * (2 * PAGE_SIZE * head_size)
    cache_scales += block * (2 * PAGE_SIZE) + slots[None, :]
    keys = tl.load(cache + slots[None, :] * head_size + dimensions[:, None])
    values = tl.load(cache + (head_size + dimensions[None, :]) * PAGE_SIZE + slots[:, None])
    is_visible = slots[None, :] <= last_slots
    scores = tl.dot(query, keys).to(tl.float32) * query_scale * tl.load(cache_scales)
    exponent = tl.ceil(tl.max(tl.where(is_visible, scores, NEGATIVE_INFINITY), 1, keep_dims=True))
    weights = tl.where(is_visible, compute_exp2(scores - exponent), 0.0)
    total = tl.sum(round_to_integer(weights * DENOMINATOR_SCALE), 1, keep_dims=True)
    levels, level_scale = quantize_rows(weights * tl.load(cache_scales + PAGE_SIZE), MAX_LEVEL)
    sums = tl.dot(levels.to(tl.int8), values)
    return exponent, sums.to(tl.float32), level_scale, total.to(tl.float32)


@triton.jit
def add_page(exponent, numerator, denominator, page_exponent, sums, sum_scale, total):
    """Return the first three arguments after one more page. An invisible page changes nothing."""
    maximum = tl.maximum(exponent, page_exponent)
    old, new = compute_exp2(exponent - maximum), compute_exp2(page_exponent - maximum)
    return maximum, numerator * old + sums * (sum_scale * new), denominator * old + total * new


@triton.jit
def store_attended(outputs, magnitudes, indices, is_valid, numerator, denominator):
    head_size: tl.constexpr = numerator.shape[1]
    factor = tl.div_rn(tl.full(denominator.shape, DENOMINATOR_SCALE, tl.float32), denominator)
    values = rotate_blocks(numerator * factor)
    tl.store(outputs + indices * head_size + tl.arange(0, head_size)[None, :], values, is_valid)
    tl.store(magnitudes + indices, tl.max(tl.abs(values), 1, keep_dims=True), is_valid)


@triton.jit
def attend_tiles(
    tiles,
    page_tables,
    positions,
    queries,
    query_scales,
    cache,
    cache_scales,
    outputs,
    magnitudes,
    partials,
    head_count: tl.constexpr,
    kv_head_count: tl.constexpr,
    head_size: tl.constexpr,
    lane_count: tl.constexpr,
):
    """Store the rotated attention of a tile's rows, and each head's largest magnitude.

    With `partials`, tiles have one row. The grid's third axis then divides the pages, and their
    results are stored as [page, head, head_size + 4] for `combine_pages`.
    """
    group_size: tl.constexpr = head_count // kv_head_count
    kv_head, tile = tl.program_id(0), tiles + tl.program_id(1) * 4
    first_row, row_count = tl.load(tile), tl.load(tile + 1)
    if row_count == 0:
        return
    page_tables += tl.load(tile + 2)
    lanes, dimensions = tl.arange(0, lane_count)[:, None], tl.arange(0, head_size)[None, :]
    is_valid, heads = lanes < row_count * group_size, kv_head * group_size + lanes % group_size
    indices = (first_row + lanes // group_size) * head_count + heads
    query = tl.load(queries + indices * head_size + dimensions, is_valid, 0)
    query_scale = tl.load(query_scales + indices, is_valid, 0.0)
    first_position = tl.load(positions + first_row)
    lane_positions = first_position + lanes // group_size
    page_count = (first_position + row_count - 1) // PAGE_SIZE + 1
    if partials is not None:
        partials += (tl.load(tile + 3) * head_count + heads) * (head_size + 4)
    exponent = tl.full((lane_count, 1), NEGATIVE_INFINITY, tl.float32)
    numerator = tl.zeros((lane_count, head_size), tl.float32)
    denominator = tl.zeros((lane_count, 1), tl.float32)
    for index in range(tl.program_id(2), page_count, tl.num_programs(2)):
        block = tl.load(page_tables + index).to(tl.int64) * kv_head_count + kv_head
        page_exponent, sums, sum_scale, total = reduce_page(
            query, query_scale, cache, cache_scales, block, lane_positions - index * PAGE_SIZE
        )
        if partials is None:
            exponent, numerator, denominator = add_page(
                exponent, numerator, denominator, page_exponent, sums, sum_scale, total
            )
        else:
            record = partials + index * (head_count * (head_size + 4))
            tl.store(record + dimensions, sums, is_valid)
            tl.store(record + head_size, page_exponent, is_valid)
            tl.store(record + head_size + 1, sum_scale, is_valid)
            tl.store(record + head_size + 2, total, is_valid)
    if partials is None:
        store_attended(outputs, magnitudes, indices, is_valid, numerator, denominator)


@triton.jit
def combine_pages(
    tiles,
    positions,
    partials,
    outputs,
    magnitudes,
    head_count: tl.constexpr,
    head_size: tl.constexpr,
    unroll_count: tl.constexpr,
):
    """Add one head's partial results in page order. Unrolling overlaps the loads' latencies."""
    head, tile = tl.program_id(0) + tl.zeros((1, 1), tl.int32), tiles + tl.program_id(1) * 4
    if tl.load(tile + 1) == 0:
        return
    row, dimensions = tl.load(tile), tl.arange(0, head_size)[None, :]
    partials += (tl.load(tile + 3) * head_count + head) * (head_size + 4)
    page_count = tl.load(positions + row) // PAGE_SIZE + 1
    page_counts = page_count + tl.zeros((1, 1), tl.int32)
    exponent = tl.full((1, 1), NEGATIVE_INFINITY, tl.float32)
    numerator, denominator = tl.zeros((1, head_size), tl.float32), tl.zeros((1, 1), tl.float32)
    for start in range(0, page_count, unroll_count):
        for offset in tl.static_range(unroll_count):
            record = partials + (start + offset) * (head_count * (head_size + 4))
            mask = page_counts > start + offset
            exponent, numerator, denominator = add_page(
                exponent,
                numerator,
                denominator,
                tl.load(record + head_size, mask, NEGATIVE_INFINITY),
                tl.load(record + dimensions, mask, 0.0),
                tl.load(record + head_size + 1, mask, 0.0),
                tl.load(record + head_size + 2, mask, 0.0),
            )
    store_attended(outputs, magnitudes, row * head_count + head, None, numerator, denominator)
