"""Attention for a block of up to 16 queries that share a sequence and a key-value head.

The lanes of a vector are the positions of a page. What the specification computes once per query
and page, such as a maximum or a division, is computed for the whole block, with a lane per query.
"""

from collections.abc import Iterator
from operator import add
from typing import NamedTuple

from rollex.policies.int8.backend import PAGE_SIZE
from rollex.policies.int8.cpu import amx
from rollex.policies.int8.cpu.cache import Entry, locate_entry
from rollex.policies.int8.cpu.instruction_sets import InstructionSet
from rollex.policies.int8.cpu.ir import (
    FLOAT,
    INT8,
    INT32,
    Pointer,
    Value,
    Variable,
    compute_maximum,
    compute_minimum,
    concatenate,
    loop,
    loop_while,
    make_constant,
    make_index,
    select,
    when,
)
from rollex.policies.int8.cpu.kernel import CACHE_LINE_BYTES, Bytes, Float, Floats, Integers, Task
from rollex.policies.int8.cpu.tiles import STEP_BYTES, TileProduct
from rollex.policies.int8.cpu.vectors import (
    LANE_COUNT,
    Operation,
    compute_exp2,
    compute_magnitude,
    compute_quantization,
    fold_lanes,
    make_lane_indices,
    reduce_vectors,
    round_to_integers,
)
from rollex.policies.int8.reference import DENOMINATOR_SCALE, MAX_ATTENTION_LEVEL

QUERY_BLOCK_SIZE = LANE_COUNT
_MAX_HEAD_SIZE = 128
_MIN_AMX_COUNT = 12
# The elements in a row of a buffer.
_STRIDE = _MAX_HEAD_SIZE
_BUFFER_BYTES = QUERY_BLOCK_SIZE * _STRIDE * 4 + CACHE_LINE_BYTES


class Attention(NamedTuple):
    queries: Bytes
    query_scales: Floats
    score_scale: Float
    positions: Integers
    row_starts: Integers
    # The first block of each sequence, and then `block_count`.
    block_starts: Integers
    block_count: Value
    page_tables: Integers
    table_stride: Value
    head_count: Value
    kv_head_count: Value
    head_size: Value
    cache: Bytes
    page_bytes: Value
    outputs: Floats
    output_stride: Value


class _Buffers(NamedTuple):
    """Each has a row per query, or else an element per query."""

    queries: Bytes
    levels: Bytes
    sums: Integers
    scores: Floats
    numerators: Floats
    partial_maxima: Floats
    partial_totals: Integers
    positions: Integers
    query_sums: Integers
    query_scales: Floats
    exponents: Floats
    level_factors: Floats
    old_factors: Floats
    new_factors: Floats


SCRATCH_BYTES = CACHE_LINE_BYTES + len(_Buffers._fields) * _BUFFER_BYTES


def attend_queries(task: Task, arguments: Attention) -> None:
    size, group_size = arguments.head_size, arguments.head_count // arguments.kv_head_count
    buffers = _Buffers(
        *(
            (task.scratch + (CACHE_LINE_BYTES + index * _BUFFER_BYTES)).view(*each.__metadata__)
            for index, each in enumerate(_Buffers.__annotations__.values())
        )
    )
    # A sequence's last blocks take longest, so they start first.
    kv_head = task.number // arguments.block_count
    block = arguments.block_count - 1 - task.number % arguments.block_count
    sequence = Variable(make_index(0))
    for _ in loop_while(lambda: make_index(arguments.block_starts[sequence.value + 1]) <= block):
        sequence.value += 1
    row_start, row_stop = (make_index(arguments.row_starts[sequence.value + i]) for i in (0, 1))
    block -= make_index(arguments.block_starts[sequence.value])
    first = row_start * group_size + block * QUERY_BLOCK_SIZE
    count = compute_minimum(row_stop * group_size - first, QUERY_BLOCK_SIZE)

    def loop_queries() -> Iterator[tuple[Value, Value, Value]]:
        for query in loop(0, count):
            head = kv_head * group_size + (first + query) % group_size
            yield query, (first + query) // group_size, head

    for query, row, head in loop_queries():
        source = row * arguments.head_count + head
        buffers.positions[query] = arguments.positions[row]
        buffers.query_scales[query] = arguments.query_scales[source] * arguments.score_scale
        sums = Variable(make_constant(0, INT32, LANE_COUNT))
        for index in loop(0, size, LANE_COUNT):
            integers = arguments.queries.load(source * size + index, LANE_COUNT)
            buffers.queries[query * _STRIDE + index] = integers
            sums.value += integers.convert(INT32)
            buffers.numerators[query * _STRIDE + index] = make_constant(0, FLOAT, LANE_COUNT)
        buffers.query_sums[query] = fold_lanes(sums.value, add)
    pages = arguments.page_tables + sequence.value * arguments.table_stride
    last_page = make_index(buffers.positions[count - 1]) // PAGE_SIZE
    exponents = Variable(make_constant(-float("inf"), FLOAT, LANE_COUNT))
    denominators = Variable(make_constant(0, FLOAT, LANE_COUNT))
    if task.instruction_set.has_amx:
        with when(count >= _MIN_AMX_COUNT):
            amx.configure_tiles()
    for page in loop(0, last_page + 1):
        entry, next_entry = (
            locate_entry(arguments.cache + make_index(each) * arguments.page_bytes, kv_head, size)
            for each in (pages[page], pages[compute_minimum(page + 1, last_page)])
        )
        reducer = _PageReducer(task.instruction_set, buffers, count, size, page)
        reducer.add_page(entry, next_entry, exponents, denominators)
    if task.instruction_set.has_amx:
        with when(count >= _MIN_AMX_COUNT):
            amx.release_tiles()
    buffers.new_factors[0] = make_constant(DENOMINATOR_SCALE, FLOAT) / denominators.value
    for query, row, head in loop_queries():
        output = arguments.outputs + row * arguments.output_stride + head * size
        for index in loop(0, size, LANE_COUNT):
            numerators = buffers.numerators.load(query * _STRIDE + index, LANE_COUNT)
            output[index] = numerators * buffers.new_factors[query]


class _PageReducer(NamedTuple):
    instruction_set: InstructionSet
    buffers: _Buffers
    query_count: Value
    head_size: Value
    page: Value

    def add_page(
        self, entry: Entry, next_entry: Entry, exponents: Variable, denominators: Variable
    ) -> None:
        """A query that sees none of the page gets weights of 0 and keeps its exponent."""
        buffers, size, page_size = self.buffers, self.head_size, make_index(PAGE_SIZE)
        for slot in range(0, PAGE_SIZE, LANE_COUNT):
            next_entry.key_scales.prefetch(slot)
            next_entry.value_scales.prefetch(slot)
        self._multiply(entry.keys, next_entry.keys, size, page_size, has_keys=True)
        page_exponents = self._compute_scores(entry)
        totals, level_scales = self._compute_levels(entry)
        self._multiply(entry.values, next_entry.values, page_size, size, has_keys=False)
        maximum = compute_maximum(exponents.value, page_exponents)
        old = compute_exp2(exponents.value - maximum, is_negative=True)
        new = compute_exp2(page_exponents - maximum, is_negative=True)
        exponents.value, denominators.value = maximum, denominators.value * old + totals * new
        buffers.old_factors[0], buffers.new_factors[0] = old, level_scales * new
        for query in loop(0, self.query_count):
            old, new = buffers.old_factors[query], buffers.new_factors[query]
            for index in loop(query * _STRIDE, query * _STRIDE + size, PAGE_SIZE):
                sums = buffers.sums.load(index, PAGE_SIZE).convert(FLOAT)
                numerators = buffers.numerators.load(index, PAGE_SIZE)
                buffers.numerators[index] = numerators * old + sums * new

    def _compute_scores(self, entry: Entry) -> Value:
        """Store the scores, and return the page's exponents."""
        buffers = self.buffers
        for query in loop(0, self.query_count):
            offset = buffers.query_sums[query] * self.instruction_set.key_mask
            scores = (buffers.sums.load(query * _STRIDE, PAGE_SIZE) + offset).convert(FLOAT)
            scores = scores * buffers.query_scales[query] * entry.key_scales.load(0, PAGE_SIZE)
            buffers.scores[query * _STRIDE] = scores = self._mask(query, scores, -3e38)
            maxima = fold_lanes(scores, compute_maximum, LANE_COUNT)
            buffers.partial_maxima[query * LANE_COUNT] = maxima
        maxima = _reduce_rows(buffers.partial_maxima, compute_maximum)
        truncated = maxima.convert(INT32).convert(FLOAT)
        ceilings = select(truncated < maxima, truncated + 1, truncated)
        ceilings = select(compute_magnitude(maxima) < 2**23, ceilings, maxima)
        buffers.exponents[0] = ceilings
        return ceilings

    def _compute_levels(self, entry: Entry) -> tuple[Value, Value]:
        """Store the levels, and return the sums of weights and the scales of the levels."""
        buffers = self.buffers
        for query in loop(0, self.query_count):
            scores = buffers.scores.load(query * _STRIDE, PAGE_SIZE) - buffers.exponents[query]
            weights = self._mask(query, compute_exp2(scores, is_negative=True), 0)
            integers = round_to_integers(weights * DENOMINATOR_SCALE)
            buffers.partial_totals[query * LANE_COUNT] = fold_lanes(integers, add, LANE_COUNT)
            weights *= entry.value_scales.load(0, PAGE_SIZE)
            buffers.scores[query * _STRIDE] = weights
            maxima = fold_lanes(weights, compute_maximum, LANE_COUNT)
            buffers.partial_maxima[query * LANE_COUNT] = maxima
        maxima = _reduce_rows(buffers.partial_maxima, compute_maximum)
        buffers.level_factors[0], scales = compute_quantization(maxima, MAX_ATTENTION_LEVEL)
        for query in loop(0, self.query_count):
            weights = buffers.scores.load(query * _STRIDE, PAGE_SIZE)
            levels = round_to_integers(weights * buffers.level_factors[query])
            buffers.levels[query * _STRIDE] = levels.convert(INT8)
        return _reduce_rows(buffers.partial_totals, add).convert(FLOAT), scales

    def _mask(self, query: Value, values: Value, replacement: float) -> Value:
        """Replace the lanes of the positions after the query's."""
        last_slot = self.buffers.positions[query] - (self.page * PAGE_SIZE).convert(INT32)
        result = Variable(values)
        with when(last_slot < PAGE_SIZE - 1):
            result.value = select(make_lane_indices(PAGE_SIZE) <= last_slot, values, replacement)
        return result.value

    def _multiply(
        self, matrix: Pointer, next_matrix: Pointer, depth: Value, width: Value, *, has_keys: bool
    ) -> None:
        """Store queries times keys, or else levels times values, in `sums`."""
        instruction_set, results = self.instruction_set, self.buffers.sums
        rows = self.buffers.queries if has_keys else self.buffers.levels
        count = 4 * instruction_set.lane_count

        def add_products(sums: Value, columns: Value, row: Value) -> Value:
            if has_keys:
                return instruction_set.add_signed_products(sums, columns, row)
            return instruction_set.add_dot_products(sums, row, columns)

        for column in loop(0, width, count):
            columns, next_columns = matrix + column * 4, next_matrix + column * 4

            def prefetch(step: Value) -> None:
                for offset in range(0, STEP_BYTES, 4):
                    for line in range(0, 4 * count, CACHE_LINE_BYTES):
                        next_columns.prefetch((step + offset) * width + line)

            for uses_amx in amx.branch_on_rows(instruction_set, self.query_count, _MIN_AMX_COUNT):
                if uses_amx:
                    starts = range(0, count, LANE_COUNT)
                    tiles = [results + column + start for start in starts]
                    for index in amx.loop_products(tiles, 4 * _STRIDE, depth):
                        seconds = [columns + index * width + 4 * start for start in starts]
                        amx.accumulate_tiles(
                            [rows + index], _STRIDE, seconds, width * 4, is_second_unsigned=has_keys
                        )
                    for step in loop(0, depth, STEP_BYTES):
                        prefetch(step)
                    continue
                product = TileProduct(instruction_set, add_products, columns, width, count)
                for row, sums in product.loop_sums(
                    rows, _STRIDE, self.query_count, depth, prefetch
                ):
                    results[row * _STRIDE + column] = concatenate([each.value for each in sums])


def _reduce_rows(rows: Pointer, operation: Operation) -> Value:
    """Lanes beyond the block's queries get arbitrary values, which nothing reads."""
    vectors = [rows.load(index * LANE_COUNT, LANE_COUNT) for index in range(QUERY_BLOCK_SIZE)]
    return reduce_vectors(vectors, operation)
