"""The kernels between the matrix products, which each compute whole rows."""

from collections.abc import Callable, Iterator
from operator import add
from typing import NamedTuple

from rollex.policies.int8.architecture import BLOCK_SIZE
from rollex.policies.int8.arithmetic import LOG2_E
from rollex.policies.int8.cpu.ir import (
    FLOAT,
    INT8,
    INT64,
    Pointer,
    Value,
    Variable,
    call_intrinsic,
    compute_maximum,
    compute_minimum,
    loop,
    make_constant,
    when,
)
from rollex.policies.int8.cpu.kernel import CACHE_LINE_BYTES, Bytes, Float, Floats, Integers, Task
from rollex.policies.int8.cpu.vectors import (
    LANE_COUNT,
    compute_exp2,
    compute_magnitude,
    compute_quantization,
    fold_lanes,
    rotate_block,
    round_to_integers,
)


def loop_rows(task: Task, row_count: Value, task_row_count: Value) -> Iterator[Value]:
    start = task.number * task_row_count
    return loop(start, compute_minimum(start + task_row_count, row_count))


def get_row_buffer(task: Task) -> Pointer:
    """The first cache line of the scratch memory belongs to the matrix product."""
    return (task.scratch + CACHE_LINE_BYTES).view(FLOAT)


def find_max_magnitude(compute_block: Callable[[Value], Value], width: Value) -> Value:
    maximum = Variable(make_constant(0, FLOAT, LANE_COUNT))
    for index in loop(0, width, BLOCK_SIZE):
        magnitudes = compute_magnitude(compute_block(index))
        magnitudes = fold_lanes(magnitudes, compute_maximum, LANE_COUNT)
        maximum.value = compute_maximum(maximum.value, magnitudes)
    return fold_lanes(maximum.value, compute_maximum)


def quantize_row(
    compute_block: Callable[[Value], Value], width: Value, buffer: Pointer, output: Pointer
) -> Value:
    """Quantize the blocks that `compute_block` returns for each offset, and return the scale."""

    def store_block(index: Value) -> Value:
        buffer[index] = block = compute_block(index)
        return block

    factor, scale = compute_quantization(find_max_magnitude(store_block, width), 127)
    for index in loop(0, width, BLOCK_SIZE):
        output[index] = round_to_integers(buffer.load(index, BLOCK_SIZE) * factor).convert(INT8)
    return scale


def compute_rms(values: Pointer, width: Value, epsilon: Value) -> Value:
    maximum = find_max_magnitude(lambda index: values.load(index, BLOCK_SIZE), width)
    factor, scale = compute_quantization(maximum, 32767)
    square_sums = Variable(make_constant(0, INT64, LANE_COUNT))
    for index in loop(0, width, 2 * LANE_COUNT):
        integers = round_to_integers(values.load(index, 2 * LANE_COUNT) * factor)
        # The sum of two squares fits in int32.
        square_sums.value += fold_lanes(integers * integers, add, LANE_COUNT).convert(INT64)
    square_sum = fold_lanes(square_sums.value, add).convert(FLOAT)
    reciprocal = make_constant(1, FLOAT) / width.convert(FLOAT)
    mean = square_sum * (scale * scale) * reciprocal + epsilon
    return call_intrinsic("llvm.sqrt.f32", FLOAT, mean)


class Embedding(NamedTuple):
    row_count: Value
    task_row_count: Value
    token_ids: Integers
    weights: Bytes
    weight_scales: Floats
    width: Value
    residual: Floats


def embed_tokens(task: Task, arguments: Embedding) -> None:
    for row in loop_rows(task, arguments.row_count, arguments.task_row_count):
        token_id, width = arguments.token_ids[row].convert(INT64), arguments.width
        for index in loop(0, width, BLOCK_SIZE):
            # These sums are exact in float32.
            block = arguments.weights.load(token_id * width + index, BLOCK_SIZE).convert(FLOAT)
            values = rotate_block(block) * arguments.weight_scales[token_id]
            arguments.residual[row * width + index] = values


class Normalization(NamedTuple):
    row_count: Value
    task_row_count: Value
    # If present, the row of `residual` and `updates` for each row of `outputs`.
    source_rows: Integers
    residual: Floats
    # If present, they are first added to `residual`.
    updates: Floats
    update_stride: Value
    gains: Floats
    epsilon: Float
    width: Value
    outputs: Bytes
    output_scales: Floats


def normalize_rows(task: Task, arguments: Normalization) -> None:
    width = arguments.width
    for row in loop_rows(task, arguments.row_count, arguments.task_row_count):
        source_row = Variable(row)
        with when(arguments.source_rows.is_present()):
            source_row.value = arguments.source_rows[row].convert(INT64)
        values = arguments.residual + source_row.value * width
        with when(arguments.updates.is_present()):
            updates = arguments.updates + source_row.value * arguments.update_stride
            for index in loop(0, width, LANE_COUNT):
                values[index] = values.load(index, LANE_COUNT) + updates.load(index, LANE_COUNT)

        def compute_block(index: Value) -> Value:
            gains = arguments.gains.load(index, BLOCK_SIZE)
            return rotate_block(values.load(index, BLOCK_SIZE) * gains)

        output = arguments.outputs + row * width
        scale = quantize_row(compute_block, width, get_row_buffer(task), output)
        arguments.output_scales[row] = scale / compute_rms(values, width, arguments.epsilon)


class Encoding(NamedTuple):
    row_count: Value
    task_row_count: Value
    inputs: Floats
    input_stride: Value
    width: Value
    outputs: Bytes
    output_scales: Floats


def _encode_rows(
    task: Task, arguments: Encoding, compute_block: Callable[[Pointer], Value]
) -> None:
    for row in loop_rows(task, arguments.row_count, arguments.task_row_count):
        inputs = arguments.inputs + row * arguments.input_stride
        arguments.output_scales[row] = quantize_row(
            lambda index: rotate_block(compute_block(inputs + index)),
            arguments.width,
            get_row_buffer(task),
            arguments.outputs + row * arguments.width,
        )


def encode_rows(task: Task, arguments: Encoding) -> None:
    _encode_rows(task, arguments, lambda inputs: inputs.load(0, BLOCK_SIZE))


def encode_gated_rows(task: Task, arguments: Encoding) -> None:
    """A row of `inputs` has `width` gates and then `width` factors."""

    def compute_block(inputs: Pointer) -> Value:
        gates = inputs.load(0, BLOCK_SIZE)
        factors = inputs.load(arguments.width, BLOCK_SIZE)
        return gates / (compute_exp2(gates * -LOG2_E) + 1) * factors

    _encode_rows(task, arguments, compute_block)
