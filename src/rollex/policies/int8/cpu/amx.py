"""Intel's matrix instructions, on eight tiles of 16 rows of 64 bytes.

Tiles 0 to 3 hold int32 sums, 4 and 5 the first operands, and 6 and 7 the second operands. A row of
a second operand has four consecutive bytes of each of 16 columns.
"""

from collections.abc import Iterator, Sequence

from rollex.policies.int8.cpu.instruction_sets import InstructionSet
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
    when,
)

_ROW_COUNT, _ROW_BYTES = 16, 64
_CONFIGURATION = [1] + [0] * 15 + [_ROW_BYTES, 0] * 8 + [0] * 16 + [_ROW_COUNT] * 8 + [0] * 8


def _call(name: str, tiles: Sequence[int], *arguments: Value | Pointer) -> None:
    numbers = [make_constant(tile, INT8) for tile in tiles]
    call_intrinsic(f"llvm.x86.{name}", VOID, *numbers, *arguments)


def branch_on_rows(
    instruction_set: InstructionSet, row_count: Value, minimum: int
) -> Iterator[bool]:
    """Emit one branch for vectors, and one for AMX if that exists. Yield which it is."""
    if not instruction_set.has_amx:
        yield False
        return
    with when(row_count < minimum):
        yield False
    with when(row_count >= minimum):
        yield True


def configure_tiles() -> None:
    """Other libraries may configure the same thread's tiles between two tasks."""
    _call("ldtilecfg", [], Variable(make_constant(_CONFIGURATION, INT8)).get_pointer())


def release_tiles() -> None:
    """Without this, the system saves the tiles at every context switch."""
    _call("tilerelease", [])


def loop_products(sums: Sequence[Pointer], stride_bytes: int, depth: Value) -> Iterator[Value]:
    """Yield each offset in `depth`, and then store the tiles of sums [second, first]."""
    for tile in range(len(sums)):
        _call("tilezero", [tile])
    yield from loop(0, depth, _ROW_BYTES)
    for tile, pointer in enumerate(sums):
        _call("tilestored64", [tile], pointer, make_index(stride_bytes))


def accumulate_tiles(
    firsts: Sequence[Pointer],
    first_stride: Value | int,
    seconds: Sequence[Pointer],
    second_stride: Value | int,
    *,
    is_second_unsigned: bool = False,
) -> None:
    """The second operands are read once, so they are loaded past the L1 cache."""
    name = "tdpbsud" if is_second_unsigned else "tdpbssd"
    for second, second_pointer in enumerate(seconds):
        _call("tileloaddt164", [6 + second % 2], second_pointer, make_index(second_stride))
        for first, first_pointer in enumerate(firsts):
            if second == 0:
                _call("tileloadd64", [4 + first], first_pointer, make_index(first_stride))
            _call(name, [second * len(firsts) + first, 4 + first, 6 + second % 2])
