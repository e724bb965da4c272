"""The inner loop of every product on vectors: row-major rows times a packed matrix.

A packed matrix is laid out as [depth // 4, column, depth % 4]. Each int32 lane therefore belongs to
one column, and four bytes of a row are broadcast to all lanes.
"""

from collections.abc import Callable, Iterator, Sequence
from functools import cache
from itertools import product
from operator import itemgetter
from typing import NamedTuple

from rollex.policies.int8.cpu.instruction_sets import InstructionSet
from rollex.policies.int8.cpu.ir import (
    INT8,
    INT32,
    Pointer,
    Value,
    Variable,
    loop,
    make_constant,
    when,
)

# The bytes of a row in one iteration.
STEP_BYTES = 8


def loop_tiles(row_count: Value, tile_row_count: int) -> Iterator[tuple[Value, int]]:
    """Yield the first row and the row count of whole tiles, and then of the remainder."""
    remainder = row_count % tile_row_count
    for row in loop(0, row_count - remainder, tile_row_count):
        yield row, tile_row_count
    for size in range(1, tile_row_count):
        with when(remainder.equals(size)):
            yield row_count - size, size


class TileProduct(NamedTuple):
    instruction_set: InstructionSet
    # Takes the sums, a vector of the matrix and a broadcast part of a row.
    add_products: Callable[[Value, Value, Value], Value]
    matrix: Pointer
    # The columns of the matrix, and how many of them a tile has.
    width: Value | int
    column_count: int

    def loop_sums(
        self,
        rows: Pointer,
        row_stride: Value | int,
        row_count: Value,
        depth: Value,
        prefetch: Callable[[Value], None],
    ) -> Iterator[tuple[Value, list[Variable]]]:
        """Yield each row's index and sums. `prefetch` gets the offset in `depth` of each step."""
        lane_count = self.instruction_set.lane_count
        vector_count, zeros = self.column_count // lane_count, make_constant(0, INT32, lane_count)
        for row, size in loop_tiles(row_count, self.instruction_set.sum_count // vector_count):
            sums = [[Variable(zeros) for _ in range(vector_count)] for _ in range(size)]
            starts = [rows + (row + index) * row_stride for index in range(size)]
            for step in loop(0, depth, STEP_BYTES):
                prefetch(step)
                for offset in range(0, STEP_BYTES, 4):
                    quads = [start + step + offset for start in starts]
                    self.add_quads(sums, quads, step + offset)
            for index, row_sums in enumerate(sums):
                yield row + index, row_sums

    def add_quads(
        self, sums: list[list[Variable]], quads: Sequence[Pointer], offset: Value
    ) -> None:
        """Add the products of four bytes of each row, which start at `offset` in the depth."""
        lane_count = self.instruction_set.lane_count
        vector_bytes, line = 4 * lane_count, self.matrix + offset * self.width
        vector_indices, row_indices = range(len(sums[0])), range(len(sums))
        get_vector = cache(lambda index: line.load(index * vector_bytes, vector_bytes))
        get_row = cache(
            lambda index: (quads[index].view(INT32)[0]).broadcast(lane_count).view(INT8)
        )
        # Each operand is loaded once. The smaller set stays in registers while the other passes.
        pairs = list(product(row_indices, vector_indices))
        for row, index in sorted(pairs, key=itemgetter(len(row_indices) < len(vector_indices))):
            total = sums[row][index]
            total.value = self.add_products(total.value, get_vector(index), get_row(row))
