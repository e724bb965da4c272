"""Times the int8 CUDA backend against bfloat16 engines, on a random model of Qwen2.5-7B's shape.

A step's time runs from token IDs on the host to sampled tokens on the host. The engines alternate.
The floor is the larger of the step's bytes at the measured copy bandwidth and its matrix products
at cuBLAS's measured int8 rate. All engines with all cases need about 120 GB of GPU memory.

    python benchmarks/cuda_backend.py --engines int8 --cases 1x256 16x2000 prefill
"""

import argparse
import math
import statistics
import time

import numpy as np
import torch
from cuda_baselines import GraphEngine, TransformersEngine
from triton.testing import do_bench

from rollex.policies.int8.architecture import parse_architecture
from rollex.policies.int8.backend import PAGE_SIZE, Chunk, count_page_bytes, create_step
from rollex.policies.int8.cuda.backend import CudaBackend
from rollex.policies.int8.sampling import create_draws
from rollex.policies.int8.tensors import create_seeded_file, view_tensors
from rollex.protocol.manifests import Weights
from rollex.protocol.run import SamplingParameters
from rollex.weights.cache.applied_deltas import attach_delta
from rollex.weights.format.delta import encode_delta

CONFIG = {
    "vocab_size": 152_064,
    "hidden_size": 3584,
    "intermediate_size": 18_944,
    "num_hidden_layers": 28,
    "num_attention_heads": 28,
    "num_key_value_heads": 4,
}
# Sequences, new rows of each, and the length after the step. An audit samples after every row.
CASES = {f"{count}x{n}": (count, 1, n) for n in (256, 2000) for count in (1, 16, 64, 256)}
CASES["prefill"] = 1, 2000, 2000
PAGES_PER_SEQUENCE = 32


class Int8Engine:
    def __init__(self, config, max_sequence_count, top_p=1.0):
        self.architecture = parse_architecture(config | {"model_type": "qwen2"})
        self.backend = CudaBackend(self.architecture, max_sequence_count * PAGES_PER_SEQUENCE)
        self.buffer = create_seeded_file(self.architecture)
        self.backend.load_weights(Weights(0, b"0", self.buffer))
        self.random = np.random.default_rng(0)
        self.tables = self.random.permutation(max_sequence_count * PAGES_PER_SEQUENCE)
        self.tables = self.tables.reshape(max_sequence_count, -1)
        self.sampling = SamplingParameters(temperature=0.8, top_p=top_p)
        for table in self.tables:
            self.backend.compute_logits(create_step([Chunk(self.draw_tokens(2000), 0, table, 0)]))

    def draw_tokens(self, count):
        return self.random.integers(self.architecture.vocabulary_size, size=count)

    def prepare_step(self, sequence_count, row_count, length):
        step = create_step(
            [
                Chunk(self.draw_tokens(row_count), length - row_count, table, row_count)
                for table in self.tables[:sequence_count]
            ]
        )
        count = len(step.output_rows)
        draws = create_draws(range(count), 0, [self.sampling] * count)
        return lambda: self.backend.compute_step(step, draws)

    def measure_versions(self, changed_share=0.001):
        """Follow new versions as a worker does, then alternate between two as a verifier does."""
        matrices = view_tensors(self.architecture, self.buffer).values()
        matrices = [matrix.reshape(-1) for matrix in matrices if matrix.ndim == 2]
        base, target = Weights(0, b"0", bytes(self.buffer)), Weights(1, b"1", self.buffer)
        for matrix in matrices:
            matrix[self.random.integers(len(matrix), size=int(len(matrix) * changed_share))] ^= 1
        delta = b"".join(encode_delta(base.buffer, target.buffer))
        print(f"a delta of {len(delta) / 1e6:.1f} MB")
        steps = [(version, ("delta", "upload")[version % 2]) for version in range(1, 7)]
        steps += [(5, "first return")] + [(6, "return"), (5, "return")] * 2
        previous = base
        for version, kind in steps:
            weights = Weights(version, b"%d" % version, (base, target)[version % 2].buffer)
            if kind != "upload":
                weights = attach_delta(weights, previous, delta)
            started_at, cpu_started_s = time.perf_counter(), time.process_time()
            self.backend.load_weights(previous := weights)
            cpu_s = time.process_time() - cpu_started_s
            print(f"{kind}: {time.perf_counter() - started_at:.3f} s, {cpu_s:.3f} s of CPU time")


def measure_milliseconds(run_step):
    durations = []
    while len(durations) < 5 or sum(durations) < 0.15:
        started_at = time.perf_counter()
        run_step()
        durations.append(time.perf_counter() - started_at)
    return 1000 * statistics.median(durations)


def measure_limits():
    """Return bytes and int8 operations per millisecond."""
    data = torch.randint(-127, 128, (8, 8192, 8192), dtype=torch.int8, device="cuda")
    copy = torch.empty_like(data)
    bandwidth = 2 * data.numel() / do_bench(lambda: copy.copy_(data))
    return bandwidth, 2 * 8192**3 / do_bench(lambda: torch._int_mm(data[0], data[1].T))


def compute_floor(architecture, limits, sequence_count, row_count, length):
    shapes = architecture.list_matrices()
    weight_count = sum(map(math.prod, shapes.values())) - math.prod(shapes["embedding"])
    cache_bytes = sequence_count * length * count_page_bytes(architecture) / PAGE_SIZE
    operation_count = 2 * weight_count * sequence_count * row_count
    return max((weight_count + cache_bytes) / limits[0], operation_count / limits[1])


@torch.no_grad()
def main():
    parser = argparse.ArgumentParser(description=__doc__)
    names = ["int8", "graph", "transformers"]
    parser.add_argument("--engines", nargs="+", choices=names, default=names)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--layer-count", type=int, default=CONFIG["num_hidden_layers"])
    parser.add_argument("--top-p", type=float, default=1.0, help="only for the int8 engine")
    arguments = parser.parse_args()
    config = CONFIG | {"num_hidden_layers": arguments.layer_count}
    architecture = parse_architecture(config | {"model_type": "qwen2"})
    limits = measure_limits()
    print(
        f"{torch.cuda.get_device_name()}: {limits[0] / 1e6:.0f} GB/s, {limits[1] / 1e9:.0f} TOP/s"
    )
    sequence_count = max(CASES[case][0] for case in arguments.cases)
    constructors = {
        "int8": lambda config: Int8Engine(config, sequence_count, arguments.top_p),
        "graph": GraphEngine,
        "transformers": TransformersEngine,
    }
    engines = {name: constructors[name](config) for name in arguments.engines}
    for case in arguments.cases:
        steps = {name: engine.prepare_step(*CASES[case]) for name, engine in engines.items()}
        runs = [{name: measure_milliseconds(steps[name]) for name in steps} for _ in range(4)][1:]
        times = [f"{name} " + " ".join(f"{run[name]:.2f}" for run in runs) for name in steps]
        floor = compute_floor(architecture, limits, *CASES[case])
        print(f"{case}, ms: floor {floor:.2f};", "; ".join(times), flush=True)
        steps.clear()
        torch.cuda.empty_cache()
    if "int8" in engines:
        engines["int8"].measure_versions()


if __name__ == "__main__":
    main()
