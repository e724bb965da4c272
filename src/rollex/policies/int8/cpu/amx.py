"""Intel's matrix instructions, on eight tiles of 16 rows of 64 bytes.

Tiles 0 to 3 hold int32 sums, 4 and 5 the first operands, and 6 and 7 the second operands. A row of
a second operand has four consecutive bytes of each of 16 columns.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from rollex.policies.int8.cpu.ir import (
    INT8,
    VOID,
    Pointer,
    Value,
    Variable,
    call_intrinsic,
    loop,
    make_constant,
    make_index,
)

_ROW_COUNT, _ROW_BYTES = 16, 64
_CONFIGURATION = [1] + [0] * 15 + [_ROW_BYTES, 0] * 8 + [0] * 16 + [_ROW_COUNT] * 8 + [0] * 8


def _call(name: str, tiles: Sequence[int], *arguments: Value | Pointer) -> None:
    numbers = [make_constant(tile, INT8) for tile in tiles]
    call_intrinsic(f"llvm.x86.{name}", VOID, *numbers, *arguments)


@contextmanager
def configure_tiles() -> Iterator[None]:
    """Other libraries may configure the same thread's tiles between two tasks."""
    _call("ldtilecfg", [], Variable(make_constant(_CONFIGURATION, INT8)).get_pointer())
    yield
    _call("tilerelease", [])


def loop_products(
    sums: Pointer, first_count: int, second_count: int, depth: Value
) -> Iterator[Value]:
    """Yield each offset in `depth`, and then store the tiles of sums [second, first] in `sums`."""
    tiles = [2 * second + first for second in range(second_count) for first in range(first_count)]
    for tile in tiles:
        _call("tilezero", [tile])
    yield from loop(0, depth, _ROW_BYTES)
    for index, tile in enumerate(tiles):
        _call("tilestored64", [tile], sums + index * _ROW_COUNT**2, make_index(_ROW_BYTES))


def accumulate_tiles(
    firsts: Sequence[Pointer], first_stride: Value, seconds: Sequence[Pointer]
) -> None:
    for first, first_pointer in enumerate(firsts):
        _call("tileloadd64", [4 + first], first_pointer, first_stride)
        for second, second_pointer in enumerate(seconds):
            if first == 0:
                _call("tileloadd64", [6 + second], second_pointer, make_index(_ROW_BYTES))
            _call("tdpbssd", [2 * second + first, 4 + first, 6 + second])
