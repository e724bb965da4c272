"""Measure the limits of the int8 engine on the cores that this process may use.

They are the rate of reading a buffer of each size, and of multiply-adds within the L1 cache.
"""

import os
import time
from typing import NamedTuple

import numpy as np

from rollex.policies.int8.cpu import amx
from rollex.policies.int8.cpu.compiler import Library
from rollex.policies.int8.cpu.instruction_sets import INSTRUCTION_SETS, list_instruction_sets
from rollex.policies.int8.cpu.ir import INT32, Value, Variable, concatenate, loop, make_index, when
from rollex.policies.int8.cpu.kernel import COLUMN_COUNT, Bytes, Task
from rollex.policies.int8.cpu.memory import allocate_array, get_address
from rollex.policies.int8.cpu.threads import ThreadPool
from rollex.policies.int8.cpu.tiles import TileProduct

THREAD_COUNT = len(os.sched_getaffinity(0))
TASK_COUNT = 16 * THREAD_COUNT
ITERATION_COUNT = 100_000
STREAM_COUNT = 4


class Arguments(NamedTuple):
    data: Bytes
    size: Value


def read_memory(task: Task, arguments: Arguments):
    """Several streams keep more requests in flight than one."""
    data, length = arguments.data + task.number * arguments.size, arguments.size // STREAM_COUNT
    total = Variable(data.load(0, 64))
    for index in loop(0, length, 64):
        for stream in range(STREAM_COUNT):
            data.prefetch(index + length * stream + 2048)
            total.value ^= data.load(index + length * stream, 64)
    task.scratch[0] = total.value


def multiply_cached(task: Task, arguments: Arguments):
    """With AMX, an iteration has 4 tile products. Otherwise it has one tile of vector products."""
    instruction_set, data = task.instruction_set, task.scratch
    if instruction_set.has_amx:
        amx.configure_tiles()
        for index in amx.loop_products([data] * 4, 64, arguments.size * 64):
            with when(index.equals(0)):
                amx.accumulate_tiles([arguments.data] * 2, 64, [arguments.data] * 2, 64)
            for tile in range(4):
                amx._call("tdpbssd", [tile, 4 + tile % 2, 6 + tile // 2])
        amx.release_tiles()
        return
    count, row_count = 4 * instruction_set.lane_count, instruction_set.sum_count // 4
    product = TileProduct(instruction_set, instruction_set.add_dot_products, data, count, count)
    for _ in loop(0, arguments.size, 64):
        sizes = make_index(row_count), make_index(256)
        for row, sums in product.loop_sums(arguments.data, 256, *sizes, lambda _: None):
            (data + 2**14).view(INT32)[row * count] = concatenate([each.value for each in sums])


def measure_seconds(name, kernel, data, size):
    library = Library(INSTRUCTION_SETS[name], [kernel])
    pool = ThreadPool(library.run_tasks, THREAD_COUNT, 2**16)
    program = np.zeros((2, COLUMN_COUNT), np.int64)
    program[0, :4] = library.addresses[kernel], TASK_COUNT, get_address(data), size
    durations = []
    for _ in range(15):
        started_at = time.perf_counter()
        pool.run_program(program)
        durations.append(time.perf_counter() - started_at)
    return np.median(durations)


def main():
    names = list_instruction_sets()
    data = allocate_array(2**31, np.int8)
    data.reshape(-1, 2**16)[:] = np.random.default_rng(0).integers(-127, 128, 2**16)
    for size in (2**27, 3 * 2**27, 2**31):
        seconds = measure_seconds(names[0], read_memory, data, size // TASK_COUNT)
        print(f"{size / 1e6:.0f} MB: {size / seconds / 1e9:.1f} GB/s")
    for name in names:
        each = INSTRUCTION_SETS[name]
        count = 4 * 16 * 16 * 64 if each.has_amx else each.sum_count * 4 * each.lane_count
        seconds = measure_seconds(name, multiply_cached, data, ITERATION_COUNT)
        print(f"{name}: {count * ITERATION_COUNT * TASK_COUNT / seconds / 1e9:.0f} GMAC/s")


if __name__ == "__main__":
    main()
