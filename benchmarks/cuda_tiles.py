"""Times the CUDA backend's matrix kernels with many tilings, to check the rules of `tiling.py`.

It prints the fastest tilings for each matrix of a 7B model and each row count.

    python benchmarks/cuda_tiles.py --output times.json
"""

import argparse
import itertools
import json
import multiprocessing
from functools import cache
from pathlib import Path

import torch

from rollex.policies.int8.cuda import matrix_kernels
from rollex.policies.int8.cuda.backend import read_hardware
from rollex.policies.int8.cuda.launch import divide_up, launch_kernel
from rollex.policies.int8.cuda.tiling import MatrixTiling, choose_matrix_tiling

SHAPES = {"output": (3584, 3584), "down": (3584, 18_944), "gate_up": (18_944, 3584)}
ROW_COUNTS = {16: [16], 32: [32], 64: [64, 128, 256], 128: [128, 256, 512, 2048], 256: [256, 2048]}


def list_tilings(name, hardware):
    product_count = 2 if name == "gate_up" else 1
    for values in itertools.product(
        ROW_COUNTS, (64, 128, 256), (128, 256), (False, True), (4, 8), (2, 3, 4, 6)
    ):
        height, width, block_size, is_transposed, warp_count, stage_count = values
        sums_per_thread = height * width * product_count / (32 * warp_count)
        if (
            (height + width * product_count) * block_size * stage_count
            <= hardware.shared_memory_bytes
            and (32 if warp_count == 8 else 0) <= sums_per_thread <= 128
            and (width < 256 and stage_count > 2 if height < 128 else stage_count < 6)
            and (height < 128 or not is_transposed)
        ):
            yield MatrixTiling(*values)


@cache
def allocate_buffers():
    """Launches rotate through the weights, which exceed the L2 cache."""
    weights, inputs = (
        torch.randint(-127, 128, (size,), dtype=torch.int8, device="cuda")
        for size in (2**30, 2**26)
    )
    scales = torch.rand(2**16, device="cuda") / 1000 + 0.001
    return weights, inputs, scales, torch.empty(2**26, device="cuda")


def launch_product(name, tiling, row_count, index=0):
    weights, inputs, scales, outputs = allocate_buffers()
    shape, options = SHAPES[name], tiling._asdict()
    weights = weights[index % 7 * 2 * 3584 * 18_944 + index // 7 * 2**24 :]
    grid = divide_up(row_count, tiling.tile_height), divide_up(shape[0], tiling.tile_width)
    kernel, arguments = (
        matrix_kernels.multiply_rows,
        (None, weights, None, outputs.view(torch.int32)),
    )
    if name == "gate_up":
        kernel = matrix_kernels.gate_rows
        arguments = scales, weights, scales, outputs, outputs[3 * 2**24 :]
    grid = *grid, options.pop("split_count")
    launch_kernel(kernel, grid, inputs, *arguments, row_count, *shape, **options)


def measure_microseconds(launch, launch_count=14):
    graph, events = torch.cuda.CUDAGraph(), [torch.cuda.Event(enable_timing=True) for _ in range(2)]
    launch(0)
    with torch.cuda.stream(torch.cuda.Stream()):
        graph.capture_begin()
        for index in range(launch_count):
            launch(index)
        graph.capture_end()
    for event in events:
        graph.replay()
        graph.replay()
        event.record()
    torch.cuda.synchronize()
    return round(events[0].elapsed_time(events[1]) * 500 / launch_count, 1)


def measure_product(name, tiling, row_count):
    return measure_microseconds(lambda index: launch_product(name, tiling, row_count, index))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path)
    parser.add_argument("--process-count", type=int, default=4, help="for compilation")
    arguments, hardware = parser.parse_args(), read_hardware(torch.device("cuda"))
    cases = [(name, each, 16) for name in SHAPES for each in list_tilings(name, hardware)]
    with multiprocessing.get_context("spawn").Pool(arguments.process_count) as pool:
        pool.starmap(launch_product, cases, 1)
    results = {}
    for name, tiling, _ in cases:
        for row_count in ROW_COUNTS[tiling.tile_height]:
            for split_count in (1,) if name == "gate_up" or row_count > 512 else (1, 2, 4, 7):
                tiling = tiling._replace(split_count=split_count)
                duration = measure_product(name, tiling, row_count)
                results.setdefault((name, row_count), []).append((duration, tuple(tiling)))
    if arguments.output:
        arguments.output.write_text(json.dumps(list(results.items())))
    for (name, row_count), times in sorted(results.items()):
        is_gated = name == "gate_up"
        max_split_count = 1 if is_gated else 2048 // row_count
        chosen = choose_matrix_tiling(
            hardware, row_count, SHAPES[name], max_split_count, is_gated=is_gated
        )
        duration = measure_product(name, chosen, row_count)
        print(name, row_count, "microseconds: chosen", duration, "best", *min(times))


if __name__ == "__main__":
    main()
