"""The product of int8 rows and the transpose of a row-major int8 matrix, which is read in place.

A task computes a range of columns for a block of rows. Each thread first copies the block to its
scratch memory, in the layout that its instructions need.
"""

from collections.abc import Callable, Iterator, Sequence
from operator import add
from typing import NamedTuple

from rollex.policies.int8.cpu import amx
from rollex.policies.int8.cpu.instruction_sets import InstructionSet
from rollex.policies.int8.cpu.ir import (
    FLOAT,
    INT8,
    INT32,
    INT64,
    Pointer,
    Value,
    Variable,
    compute_minimum,
    loop,
    make_constant,
    make_index,
    when,
)
from rollex.policies.int8.cpu.kernel import CACHE_LINE_BYTES, Bytes, Floats, Task
from rollex.policies.int8.cpu.vectors import LANE_COUNT, reduce_vectors, transpose_vectors

# The columns of a task are a multiple of this, and a matrix has at least as many.
PANEL_SIZE = 32
TILE_COLUMN_COUNT = 4
# The scratch memory before the packed rows: the identity of the block, and AMX's sums.
SCRATCH_HEADER_BYTES = CACHE_LINE_BYTES + 4 * PANEL_SIZE**2
_PREFETCH_BYTES = 4096
_MIN_AMX_ROW_COUNT = 5

# Takes the sums, a row and a column.
AddProducts = Callable[[Value, Value, Value], Value]


class Product(NamedTuple):
    """`inputs`, `input_scales` and `outputs` have room for a multiple of 16 rows."""

    inputs: Bytes
    input_scales: Floats
    weights: Bytes
    weight_scales: Floats
    outputs: Floats
    output_stride: Value
    row_count: Value
    column_count: Value
    depth: Value
    block_row_count: Value
    task_column_count: Value


def multiply_matrices(task: Task, arguments: Product) -> None:
    width, height = arguments.task_column_count, arguments.block_row_count
    range_count = (arguments.column_count + width - 1) // width
    first_row, first_column = task.number // range_count * height, task.number % range_count * width
    block = arguments._replace(
        inputs=arguments.inputs + first_row * arguments.depth,
        input_scales=arguments.input_scales + first_row,
        outputs=arguments.outputs + first_row * arguments.output_stride,
        row_count=compute_minimum(arguments.row_count - first_row, height),
    )
    identity = task.scratch.view(INT64)
    is_new_block = identity[0].differs_from(task.phase_id) | identity[1].differs_from(first_row)
    identity[0], identity[1] = task.phase_id, first_row

    def loop_panels() -> Iterator[Value]:
        stop = compute_minimum(first_column + width, block.column_count)
        for column in loop(first_column, stop, PANEL_SIZE):
            # A last, partial panel overlaps the one before it, and writes equal values there.
            yield compute_minimum(column, block.column_count - PANEL_SIZE)

    min_amx_row_count = _MIN_AMX_ROW_COUNT if task.instruction_set.has_amx else 2**62
    with when(block.row_count < min_amx_row_count):
        _multiply_with_vectors(task, block, is_new_block, loop_panels())
    if task.instruction_set.has_amx:
        with when(block.row_count >= min_amx_row_count):
            _multiply_with_amx(task, block, is_new_block, loop_panels())


def loop_tiles(row_count: Value, tile_row_count: int) -> Iterator[tuple[Value, int]]:
    """Yield the first row and the row count of whole tiles, and then of the remainder."""
    remainder = row_count % tile_row_count
    for row in loop(0, row_count - remainder, tile_row_count):
        yield row, tile_row_count
    for size in range(1, tile_row_count):
        with when(remainder.equals(size)):
            yield row_count - size, size


def create_sums(instruction_set: InstructionSet, row_count: int) -> list[list[Variable]]:
    zeros = make_constant(0, INT32, instruction_set.lane_count)
    return [[Variable(zeros) for _ in range(TILE_COLUMN_COUNT)] for _ in range(row_count)]


def accumulate_tile(
    add_products: AddProducts,
    sums: list[list[Variable]],
    rows: Sequence[Value],
    columns: Sequence[Value],
) -> None:
    for index, column in enumerate(columns):
        for row_sums, row in zip(sums, rows, strict=True):
            total = row_sums[index]
            total.value = add_products(total.value, row, column)


def _multiply_with_vectors(
    task: Task, block: Product, is_new_block: Value, panels: Iterator[Value]
) -> None:
    """An unsigned operand is the input plus 128. A row of 128 yields the sums to subtract."""
    instruction_set, depth = task.instruction_set, block.depth
    packed, vector_bytes = task.scratch + SCRATCH_HEADER_BYTES, 4 * instruction_set.lane_count
    offset = instruction_set.sign_mask
    with when(is_new_block):
        for index in loop(0, block.row_count * depth, vector_bytes):
            packed[index] = block.inputs.load(index, vector_bytes) ^ offset
    tile_count = (block.row_count - 1) // instruction_set.tile_row_count + 1
    # The tiles of some columns together prefetch as many weights as each of them reads.
    prefetch_step = (make_index(vector_bytes) + tile_count - 1) // tile_count
    for panel in panels:
        for column in loop(panel, panel + PANEL_SIZE, TILE_COLUMN_COUNT):
            weights = block.weights + column * depth
            prefetched = Variable(depth * TILE_COLUMN_COUNT + _PREFETCH_BYTES)
            weight_rows = [weights + depth * index for index in range(TILE_COLUMN_COUNT)]
            offsets = make_constant(0, INT32, TILE_COLUMN_COUNT)
            if offset:
                sums = create_sums(instruction_set, 1)
                for index in loop(0, depth, vector_bytes):
                    columns = [each.load(index, vector_bytes) for each in weight_rows]
                    rows = [make_constant(offset, INT8, vector_bytes)]
                    accumulate_tile(instruction_set.add_dot_products, sums, rows, columns)
                offsets = reduce_vectors([each.value for each in sums[0]], add)
            for row, size in loop_tiles(block.row_count, instruction_set.tile_row_count):
                sums = create_sums(instruction_set, size)
                input_rows = [packed + (row + index) * depth for index in range(size)]
                for index in loop(0, depth, vector_bytes):
                    for line in range(TILE_COLUMN_COUNT * vector_bytes // CACHE_LINE_BYTES):
                        weights.prefetch(prefetched.value + line * CACHE_LINE_BYTES)
                    prefetched.value += prefetch_step * TILE_COLUMN_COUNT
                    rows = [each.load(index, vector_bytes) for each in input_rows]
                    columns = [each.load(index, vector_bytes) for each in weight_rows]
                    accumulate_tile(instruction_set.add_dot_products, sums, rows, columns)
                _store_tile(block, sums, offsets, row, column)


def _store_tile(
    block: Product, sums: list[list[Variable]], offsets: Value, row: Value, column: Value
) -> None:
    padded = sums + sums[-1:] if len(sums) == 3 else sums
    totals = reduce_vectors([each.value for row_sums in padded for each in row_sums], add)
    lanes = range(totals.lane_count)
    rows, columns = zip(*(divmod(lane, TILE_COLUMN_COUNT) for lane in lanes), strict=True)
    values = (
        (totals - offsets.shuffle(columns)).convert(FLOAT)
        * block.input_scales.load(row, 4).shuffle(rows)
        * block.weight_scales.load(column, TILE_COLUMN_COUNT).shuffle(columns)
    )
    for index, part in enumerate(values.split(TILE_COLUMN_COUNT)[: len(sums)]):
        block.outputs[(row + index) * block.output_stride + column] = part


def _multiply_with_amx(
    task: Task, block: Product, is_new_block: Value, panels: Iterator[Value]
) -> None:
    """Weights are the first operand, which alone is row-major, so the sums are transposed."""
    depth, packed = block.depth, task.scratch + SCRATCH_HEADER_BYTES
    sums = (task.scratch + CACHE_LINE_BYTES).view(INT32)
    group_count = (block.row_count + LANE_COUNT - 1) // LANE_COUNT
    with when(is_new_block):
        for row in loop(0, block.row_count, LANE_COUNT):
            for index in loop(0, depth, CACHE_LINE_BYTES):
                source = block.inputs + row * depth + index
                target = (packed + row * depth + index * LANE_COUNT).view(INT32)
                lines = [(source + depth * each).view(INT32) for each in range(LANE_COUNT)]
                vectors = transpose_vectors([line.load(0, LANE_COUNT) for line in lines])
                for line_index, vector in enumerate(vectors):
                    target[line_index * LANE_COUNT] = vector
    tile_count = (group_count + 1) // 2
    prefetch_line_count = (tile_count + PANEL_SIZE - 1) // tile_count
    with amx.configure_tiles():
        for column in panels:
            weights = block.weights + column * depth
            prefetched = Variable(depth * PANEL_SIZE)
            for group, size in loop_tiles(group_count, 2):
                row = group * LANE_COUNT
                for index in amx.loop_products(sums, 2, size, depth):
                    for _ in loop(0, prefetch_line_count):
                        weights.prefetch(prefetched.value)
                        prefetched.value += CACHE_LINE_BYTES
                    inputs = packed + row * depth + index * LANE_COUNT
                    amx.accumulate_tiles(
                        [weights + index + depth * (each * LANE_COUNT) for each in range(2)],
                        depth,
                        [inputs + depth * (each * LANE_COUNT) for each in range(size)],
                    )
                for tile in loop(0, 2 * size):
                    _store_transposed_tile(
                        block,
                        sums + tile * LANE_COUNT**2,
                        row + tile // 2 * LANE_COUNT,
                        column + tile % 2 * LANE_COUNT,
                    )


def _store_transposed_tile(block: Product, sums: Pointer, row: Value, column: Value) -> None:
    lines = [sums.load(index * LANE_COUNT, LANE_COUNT) for index in range(LANE_COUNT)]
    weight_scales = block.weight_scales.load(column, LANE_COUNT)
    for index, totals in enumerate(transpose_vectors(lines)):
        values = totals.convert(FLOAT) * block.input_scales[row + index] * weight_scales
        block.outputs[(row + index) * block.output_stride + column] = values
