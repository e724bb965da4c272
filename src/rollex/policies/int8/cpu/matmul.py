"""The product of int8 rows and the transpose of a row-major int8 matrix, which is read in place.

A task computes a range of columns, in panels, for a block of rows. The instructions need one
operand packed, which each thread does in its scratch memory: rows for AMX, and otherwise a panel.
With few rows, packing would take longer than the products, so those follow the weights' rows.
"""

from collections.abc import Callable, Iterator, Sequence
from operator import add
from typing import NamedTuple

from rollex.policies.int8.cpu import amx
from rollex.policies.int8.cpu.instruction_sets import InstructionSet
from rollex.policies.int8.cpu.ir import (
    BOOLEAN,
    FLOAT,
    INT8,
    INT16,
    INT32,
    INT64,
    Pointer,
    Value,
    Variable,
    call_intrinsic,
    compute_minimum,
    concatenate,
    loop,
    loop_while,
    make_constant,
    make_index,
    select,
    when,
)
from rollex.policies.int8.cpu.kernel import CACHE_LINE_BYTES, Bytes, Floats, Task
from rollex.policies.int8.cpu.tiles import STEP_BYTES, TileProduct, loop_tiles
from rollex.policies.int8.cpu.vectors import (
    LANE_COUNT,
    fold_lanes,
    reduce_vectors,
    transpose_vectors,
)

# The columns of a task are a multiple of this, and a matrix has at least as many.
PANEL_SIZE = 32
# The scratch memory before the packed operand: the identity of the block, and AMX's sums.
SCRATCH_HEADER_BYTES = CACHE_LINE_BYTES + 4 * PANEL_SIZE**2
# Prefetching from several pages at once keeps more requests in flight.
_STREAM_COUNT = 4
_MAX_UNPACKED_ROW_COUNT = 4
_PREFETCH_DISTANCE_BYTES = 1024

# Yields the first column of each panel, and the offset from it of the weights to prefetch.
_Panels = Iterator[tuple[Value, Value]]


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
    stop = compute_minimum(first_column + width, block.column_count)

    def loop_panels() -> _Panels:
        for column in loop(first_column, stop, PANEL_SIZE):
            # A last, partial panel overlaps the one before it, and writes equal values there.
            start = compute_minimum(column, block.column_count - PANEL_SIZE)
            # The panel after the last is another thread's, so the last prefetches itself.
            yield start, select(column + PANEL_SIZE < stop, block.depth * PANEL_SIZE, 0)

    for row_count in range(1, _MAX_UNPACKED_ROW_COUNT + 1):
        with when(block.row_count.equals(row_count)):
            _multiply_unpacked(task.instruction_set, block, row_count, first_column, stop)
    with when(block.row_count > _MAX_UNPACKED_ROW_COUNT):
        multiply = _multiply_with_amx if task.instruction_set.has_amx else _multiply_with_vectors
        multiply(task, block, is_new_block, loop_panels())


def _multiply_unpacked(
    instruction_set: InstructionSet, block: Product, row_count: int, start: Value, stop: Value
) -> None:
    """Each stream reads its own consecutive columns, and a vector's lanes divide the depth."""
    depth, vector_bytes = block.depth, 4 * instruction_set.lane_count
    zeros, mask = make_constant(0, INT32, instruction_set.lane_count), instruction_set.key_mask
    inputs = [block.inputs + depth * row for row in range(row_count)]
    offsets = [_sum_bytes(instruction_set, each, depth) * mask if mask else 0 for each in inputs]
    stream_length = (stop - start + _STREAM_COUNT - 1) // _STREAM_COUNT
    for first_column in loop(start, start + stream_length):
        # Streams that would pass `stop` repeat the last column.
        columns = [
            compute_minimum(first_column + stream_length * stream, stop - 1)
            for stream in range(_STREAM_COUNT)
        ]
        streams = [block.weights + column * depth for column in columns]
        sums = [[Variable(zeros) for _ in streams] for _ in inputs]
        for line in loop(0, depth, CACHE_LINE_BYTES):
            for weights in streams:
                weights.prefetch(line + _PREFETCH_DISTANCE_BYTES)
            for index in (line + each for each in range(0, CACHE_LINE_BYTES, vector_bytes)):
                vectors = [each.load(index, vector_bytes) for each in inputs]
                for stream, weights in enumerate(streams):
                    values = weights.load(index, vector_bytes)
                    for vector, row_sums in zip(vectors, sums, strict=True):
                        # Only the operand that becomes unsigned may be -128.
                        operands = (values ^ mask, vector) if mask else (vector, values)
                        total = row_sums[stream]
                        total.value = instruction_set.add_signed_products(total.value, *operands)
        for row, row_sums in enumerate(sums):
            folded = [fold_lanes(each.value, add, _STREAM_COUNT) for each in row_sums]
            totals = reduce_vectors(folded, add) + offsets[row]
            for column, column_total in zip(columns, totals.split(1), strict=True):
                _store_products(block, column_total, make_index(row), column)


def _sum_bytes(instruction_set: InstructionSet, values: Pointer, count: Value) -> Value:
    ones = make_constant(1, INT8, 4 * instruction_set.lane_count)
    sums = Variable(make_constant(0, INT32, instruction_set.lane_count))
    for index in loop(0, count, ones.lane_count):
        vector = values.load(index, ones.lane_count)
        sums.value = instruction_set.add_dot_products(sums.value, ones, vector)
    return fold_lanes(sums.value, add)


def _multiply_with_vectors(
    task: Task, block: Product, is_new_block: Value, panels: _Panels
) -> None:
    """Each panel of weights is packed in scratch memory, while the next one is prefetched."""
    instruction_set, depth = task.instruction_set, block.depth
    panel = task.scratch + SCRATCH_HEADER_BYTES
    rows = _locate_rows(instruction_set, block, panel + depth * PANEL_SIZE)
    with when(is_new_block):
        _prepare_rows(instruction_set, block, rows)
    add_products = instruction_set.add_dot_products
    product = TileProduct(instruction_set, add_products, panel, PANEL_SIZE, PANEL_SIZE)
    tile_row_count = instruction_set.sum_count * instruction_set.lane_count // PANEL_SIZE
    # Packing counts as one tile.
    tile_count = (block.row_count - 1) // tile_row_count + 2
    prefetch_bytes = (tile_count - 1 + STEP_BYTES * PANEL_SIZE) // tile_count
    for column, prefetch_offset in panels:
        weights = block.weights + column * depth
        prefetched = Variable(prefetch_offset)

        def prefetch(_: Value) -> None:
            weights.prefetch(prefetched.value)
            weights.prefetch(prefetched.value + (prefetch_bytes >> 1))
            prefetched.value += prefetch_bytes

        _pack_panel(instruction_set, weights, depth, panel, prefetch)
        for row, sums in product.loop_sums(rows.bytes, depth, block.row_count, depth, prefetch):
            if instruction_set.saturates:
                for index in loop(rows.starts[row], rows.starts[row + 1], 2):
                    quad, offset = rows.remainders + index, rows.remainders[index + 1]
                    product.add_quads([sums], [quad], make_index(offset))
            totals = concatenate([each.value for each in sums]) + rows.offsets[row]
            _store_products(block, totals, row, column)


class _Rows(NamedTuple):
    """A block of rows, prepared for weights that `sign_mask` has increased by 128."""

    bytes: Pointer
    # What each row's sums need to cancel that increase.
    offsets: Pointer
    # Pairs of four bytes that were moved out of `bytes` and their offset, and each row's first.
    remainders: Pointer
    starts: Pointer


def _locate_rows(instruction_set: InstructionSet, block: Product, memory: Pointer) -> _Rows:
    size = block.row_count * block.depth
    offsets = (memory + size).view(INT32)
    starts = offsets + block.row_count
    inputs = memory if instruction_set.saturates else block.inputs
    return _Rows(inputs, offsets, starts + block.row_count + 1, starts)


def _prepare_rows(instruction_set: InstructionSet, block: Product, rows: _Rows) -> None:
    vector_bytes = 4 * instruction_set.lane_count
    count = Variable(make_constant(0, INT32))
    rows.starts[0] = 0
    for row in loop(0, block.row_count):
        start = row * block.depth
        total = _sum_bytes(instruction_set, block.inputs + start, block.depth)
        rows.offsets[row] = total * instruction_set.sign_mask
        if instruction_set.saturates:
            for index in loop(0, block.depth, vector_bytes):
                vector = block.inputs.load(start + index, vector_bytes)
                rows.bytes[start + index] = _extract_remainders(vector, index, rows, count)
        rows.starts[row + 1] = count.value


def _extract_remainders(vector: Value, offset: Value, rows: _Rows, count: Variable) -> Value:
    """Move out the second byte of each pair whose products with bytes up to 255 could saturate.

    After the Hadamard transform, about one pair in a hundred has such a sum.
    """
    pairs = vector.view(INT16)
    sums = (pairs << 8).shift_signed(8) + pairs.shift_signed(8)
    remainders = select((sums > 128) | (sums < -128), pairs & -256, 0)
    quads = Variable(remainders.view(INT32))
    mask = Variable(quads.value.differs_from(0).collect_bits())
    for _ in loop_while(lambda: mask.value.differs_from(0)):
        lane = call_intrinsic("llvm.cttz.i32", INT32, mask.value, make_constant(1, BOOLEAN))
        rows.remainders[count.value] = quads.get_pointer()[lane]
        rows.remainders[count.value + 1] = offset.convert(INT32) + lane * 4
        count.value += 2
        mask.value &= mask.value - 1
    return (pairs ^ remainders).view(INT8)


def _pack_panel(
    instruction_set: InstructionSet,
    weights: Pointer,
    depth: Value,
    panel: Pointer,
    prefetch: Callable[[Value], None],
) -> None:
    size = instruction_set.lane_count
    for column in loop(0, PANEL_SIZE, size):
        for index in loop(0, depth, 4 * size):
            for _ in range(max(1, 4 * size * size // (STEP_BYTES * PANEL_SIZE))):
                prefetch(index)
            lines = _load_transposed(weights + column * depth + index, depth, size)
            for line_index, line in enumerate(lines):
                target = (index + 4 * line_index) * PANEL_SIZE + column * 4
                panel[target] = line.view(INT8) ^ instruction_set.sign_mask


def _load_transposed(source: Pointer, stride: Value, size: int) -> Sequence[Value]:
    """Transpose a square of int32, whose rows are `stride` bytes apart."""
    rows = [(source + stride * index).view(INT32) for index in range(size)]
    return transpose_vectors([row.load(0, size) for row in rows])


def _store_products(block: Product, sums: Value, row: Value, column: Value) -> None:
    weight_scales = block.weight_scales.load(column, sums.lane_count)
    values = sums.convert(FLOAT) * block.input_scales[row] * weight_scales
    block.outputs[row * block.output_stride + column] = values


def _multiply_with_amx(task: Task, block: Product, is_new_block: Value, panels: _Panels) -> None:
    """Weights are the first operand, which alone is row-major, so the sums are transposed."""
    depth, packed = block.depth, task.scratch + SCRATCH_HEADER_BYTES
    sums = (task.scratch + CACHE_LINE_BYTES).view(INT32)
    group_count = (block.row_count + LANE_COUNT - 1) // LANE_COUNT
    with when(is_new_block):
        for row in loop(0, block.row_count, LANE_COUNT):
            for index in loop(0, depth, CACHE_LINE_BYTES):
                source = block.inputs + row * depth + index
                target = (packed + row * depth + index * LANE_COUNT).view(INT32)
                vectors = _load_transposed(source, depth, LANE_COUNT)
                for line_index, vector in enumerate(vectors):
                    target[line_index * LANE_COUNT] = vector
    tile_count = (group_count + 1) // 2
    prefetch_line_count = (tile_count + PANEL_SIZE - 1) // tile_count
    amx.configure_tiles()
    for column, prefetch_offset in panels:
        weights = block.weights + column * depth
        prefetched = Variable(prefetch_offset)
        for group, size in loop_tiles(group_count, 2):
            row = group * LANE_COUNT
            tiles = [sums + tile * LANE_COUNT**2 for tile in range(2 * size)]
            for index in amx.loop_products(tiles, CACHE_LINE_BYTES, depth):
                for _ in loop(0, prefetch_line_count, _STREAM_COUNT):
                    for stream in range(0, PANEL_SIZE, PANEL_SIZE // _STREAM_COUNT):
                        weights.prefetch(prefetched.value + depth * stream)
                    prefetched.value += CACHE_LINE_BYTES
                inputs = packed + row * depth + index * LANE_COUNT
                firsts = [weights + index + depth * (each * LANE_COUNT) for each in range(2)]
                seconds = [inputs + depth * (each * LANE_COUNT) for each in range(size)]
                amx.accumulate_tiles(firsts, depth, seconds, CACHE_LINE_BYTES)
            for tile in loop(0, 2 * size):
                corner = row + tile // 2 * LANE_COUNT, column + tile % 2 * LANE_COUNT
                _store_transposed_tile(block, sums + tile * LANE_COUNT**2, *corner)
    amx.release_tiles()


def _store_transposed_tile(block: Product, sums: Pointer, row: Value, column: Value) -> None:
    lines = [sums.load(index * LANE_COUNT, LANE_COUNT) for index in range(LANE_COUNT)]
    for index, totals in enumerate(transpose_vectors(lines)):
        _store_products(block, totals, row + index, column)
