"""The calling convention of kernels.

A program is a table of int64 with one row per phase. A row holds a kernel's address, its task
count and its arguments. The tasks of a phase run in parallel, after all tasks of the phase before.
"""

from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, get_type_hints

from rollex.policies.int8.cpu.instruction_sets import InstructionSet
from rollex.policies.int8.cpu.ir import (
    DOUBLE,
    FLOAT,
    INT8,
    INT32,
    INT64,
    Pointer,
    Value,
    define_function,
)

KERNEL_COLUMN, TASK_COUNT_COLUMN, FIRST_ARGUMENT_COLUMN, COLUMN_COUNT = 0, 1, 2, 24
CACHE_LINE_BYTES = 64

# The types of arguments. A plain `Value` is an int64, and a `Float` is passed as its bits.
Bytes = Annotated[Pointer, INT8]
Integers = Annotated[Pointer, INT32]
Longs = Annotated[Pointer, INT64]
Floats = Annotated[Pointer, FLOAT]
Doubles = Annotated[Pointer, DOUBLE]
Float = Annotated[Value, FLOAT]


class Task(NamedTuple):
    instruction_set: InstructionSet
    number: Value
    # Differs between any two phases that a thread runs, also of different programs.
    phase_id: Value
    # The thread's own memory, aligned to a cache line.
    scratch: Pointer


# Its parameters are a `Task` and a named tuple of arguments.
Kernel = Callable[[Task, Any], None]


def emit_kernel(module: Any, kernel: Kernel, instruction_set: InstructionSet) -> None:
    with define_function(module, kernel.__name__, 4) as (phase, number, phase_id, scratch):
        slots = Pointer.from_address(phase, INT64) + FIRST_ARGUMENT_COLUMN
        arguments_type = get_type_hints(kernel)["arguments"]
        annotations = get_type_hints(arguments_type, include_extras=True).values()
        arguments = [_decode_slot(slots[index], each) for index, each in enumerate(annotations)]
        task = Task(instruction_set, number, phase_id, Pointer.from_address(scratch, INT8))
        kernel(task, arguments_type(*arguments))


def _decode_slot(slot: Value, annotation: Any) -> Value | Pointer:
    if annotation is Value:
        return slot
    if annotation is Float:
        return slot.convert(INT32).view(FLOAT)
    return Pointer.from_address(slot, *annotation.__metadata__)
