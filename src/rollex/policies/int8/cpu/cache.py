"""The layout of the attention cache, and the kernel that fills it and encodes the queries.

The cache is an array [page, layer, key-value head] of entries. Keys are stored as
[dimension // 4, position, dimension % 4] and values as [position // 4, dimension, position % 4],
so that the four bytes of an int32 lane always belong to one dot product. Keys are XORed with the
instruction set's `key_mask`.
"""

from typing import NamedTuple

from rollex.policies.int8.architecture import BLOCK_SIZE
from rollex.policies.int8.backend import PAGE_SIZE
from rollex.policies.int8.cpu.ir import (
    FLOAT,
    INT8,
    INT32,
    INT64,
    Pointer,
    Value,
    loop,
    make_constant,
    when,
)
from rollex.policies.int8.cpu.kernel import Bytes, Float, Floats, Integers, Task
from rollex.policies.int8.cpu.rows import compute_rms, get_row_buffer, loop_rows, quantize_row
from rollex.policies.int8.cpu.vectors import LANE_COUNT, rotate_block


class Entry(NamedTuple):
    keys: Pointer
    key_scales: Pointer
    values: Pointer
    value_scales: Pointer


def locate_entry(page: Pointer, kv_head: Value, head_size: Value) -> Entry:
    """`page` is the address of one layer of a page."""
    half_bytes = (head_size + 4) * PAGE_SIZE
    keys = page + kv_head * half_bytes * 2
    values = keys + half_bytes
    key_scales, value_scales = (each + head_size * PAGE_SIZE for each in (keys, values))
    return Entry(keys, key_scales.view(FLOAT), values, value_scales.view(FLOAT))


class Heads(NamedTuple):
    row_count: Value
    task_row_count: Value
    # Rows of queries, keys and values, which the kernel overwrites.
    inputs: Floats
    input_stride: Value
    positions: Integers
    row_pages: Integers
    head_count: Value
    kv_head_count: Value
    head_size: Value
    # These four may be absent.
    biases: Floats
    key_offsets: Floats
    query_gains: Floats
    key_gains: Floats
    epsilon: Float
    cosines: Floats
    sines: Floats
    cache: Bytes
    page_bytes: Value
    queries: Bytes
    query_scales: Floats


def store_heads(task: Task, arguments: Heads) -> None:
    size, head_count = arguments.head_size, arguments.head_count
    buffer = get_row_buffer(task)
    integers = (buffer + size).view(INT8)

    def encode_head(head: Pointer, output: Pointer) -> Value:
        return quantize_row(
            lambda index: rotate_block(head.load(index, BLOCK_SIZE)), size, buffer, output
        )

    for row in loop_rows(task, arguments.row_count, arguments.task_row_count):
        queries = arguments.inputs + row * arguments.input_stride
        position = arguments.positions[row].convert(INT64)
        with when(arguments.biases.is_present()):
            for index in loop(0, (head_count + arguments.kv_head_count * 2) * size, LANE_COUNT):
                biases = arguments.biases.load(index, LANE_COUNT)
                queries[index] = queries.load(index, LANE_COUNT) + biases
        for head in loop(0, head_count):
            query, index = queries + head * size, row * head_count + head
            _embed_position(arguments, query, arguments.query_gains, position)
            arguments.query_scales[index] = encode_head(query, arguments.queries + index * size)
        page = arguments.cache + arguments.row_pages[row].convert(INT64) * arguments.page_bytes
        slot = position % PAGE_SIZE
        for head in loop(0, arguments.kv_head_count):
            entry, key = locate_entry(page, head, size), queries + (head_count + head) * size
            _embed_position(arguments, key, arguments.key_gains, position)
            with when(arguments.key_offsets.is_present()):
                for index in loop(0, size, LANE_COUNT):
                    offsets = arguments.key_offsets.load(head * size + index, LANE_COUNT)
                    key[index] = key.load(index, LANE_COUNT) - offsets
            entry.key_scales[slot] = encode_head(key, integers)
            for index in loop(0, size // 4):
                quad = integers.load(index * 4, 4) ^ task.instruction_set.key_mask
                entry.keys.view(INT32)[index * PAGE_SIZE + slot] = quad.view(INT32)
            value = key + arguments.kv_head_count * size
            entry.value_scales[slot] = quantize_row(
                lambda index: value.load(index, BLOCK_SIZE), size, buffer, integers
            )
            # Other threads write the other bytes of these lanes.
            target = entry.values + slot // 4 * size * 4 + slot % 4
            for index in loop(0, size, 8):
                for offset in range(8):
                    target[(index + offset) * 4] = integers[index + offset]


def _embed_position(arguments: Heads, head: Pointer, gains: Pointer, position: Value) -> None:
    size, half = arguments.head_size, arguments.head_size // 2
    with when(gains.is_present()):
        factor = make_constant(1, FLOAT) / compute_rms(head, size, arguments.epsilon)
        for index in loop(0, size, LANE_COUNT):
            head[index] = head.load(index, LANE_COUNT) * factor * gains.load(index, LANE_COUNT)
    for index in loop(0, half, LANE_COUNT):
        first, second = head.load(index, LANE_COUNT), head.load(half + index, LANE_COUNT)
        cosines = arguments.cosines.load(position * half + index, LANE_COUNT)
        sines = arguments.sines.load(position * half + index, LANE_COUNT)
        head[index] = first * cosines - second * sines
        head[half + index] = second * cosines + first * sines
