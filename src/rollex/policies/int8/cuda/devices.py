"""Finds the GPU, divides its memory, and tests the kernels that were compiled for it."""

import numpy as np
import torch

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.backend import PAGE_SIZE, Chunk, create_step
from rollex.policies.int8.cuda import workspace
from rollex.policies.int8.cuda.backend import CudaBackend
from rollex.policies.int8.cuda.tiling import pad_row_count
from rollex.policies.int8.cuda.weights import UPLOAD_BYTES
from rollex.policies.int8.device import Device, count_weight_bytes
from rollex.policies.int8.sampling import create_draws
from rollex.policies.interface import EngineOptions
from rollex.protocol.errors import ConfigError
from rollex.protocol.run import SamplingParameters

_MIN_CAPABILITY = 8, 0
# The driver's context, which exists before the free memory is read.
_CONTEXT_BYTES = 600 * 10**6
# Kernels, graphs, the probe's backend and the allocator's rounding.
_RESERVED_BYTES = 300 * 10**6
_BATCH_SIZE = 128
_TEST_PAGE_COUNT = 6
_REPEATED_COUNT = 8


def list_devices(architecture: Architecture, options: EngineOptions) -> list[Device]:
    """Return the first GPU of `CUDA_VISIBLE_DEVICES`, or raise `ConfigError`."""
    if torch.version.cuda is None or not torch.cuda.is_available():
        raise ConfigError(f"PyTorch {torch.__version__} finds no NVIDIA GPU")
    name, capability = torch.cuda.get_device_name(0), torch.cuda.get_device_capability(0)
    if capability < _MIN_CAPABILITY:
        raise ConfigError(
            f"{name} has compute capability {capability[0]}.{capability[1]}; expected 8.0 "
            "(Ampere, such as the RTX 30 series) or later"
        )
    # An earlier backend's memory counts as free.
    torch.cuda.empty_cache()
    cache_bytes = count_cache_bytes(architecture, options, torch.cuda.mem_get_info(0)[0])
    prefill_row_count = workspace.MAX_ROW_COUNT - 2 * _BATCH_SIZE
    return [Device(f"cuda ({name})", create_backend, cache_bytes, _BATCH_SIZE, prefill_row_count)]


def count_cache_bytes(architecture: Architecture, options: EngineOptions, free_bytes: int) -> int:
    """Return what all processes together may use for pages. Each has its own copy of the model."""
    weight_bytes = count_weight_bytes(architecture)
    other_bytes = workspace.count_workspace_bytes(architecture) + UPLOAD_BYTES + _RESERVED_BYTES
    needed_bytes = options.process_count * (weight_bytes + other_bytes + _CONTEXT_BYTES)
    limit_bytes, limit = free_bytes + _CONTEXT_BYTES, "are free"
    if options.max_gpu_memory_bytes is not None and options.max_gpu_memory_bytes < limit_bytes:
        limit_bytes, limit = options.max_gpu_memory_bytes, "is the limit on GPU memory"
    if needed_bytes > limit_bytes:
        raise ConfigError(
            f"the model needs {needed_bytes // 10**6} MB of GPU memory before any cache, with "
            f"{weight_bytes // 10**6} MB of weights, and {limit_bytes // 10**6} MB {limit}"
        )
    return limit_bytes - needed_bytes


def create_backend(architecture: Architecture, page_count: int) -> CudaBackend:
    backend = CudaBackend(architecture, page_count)
    length = min(min(page_count, _TEST_PAGE_COUNT) * PAGE_SIZE, architecture.context_length)
    row_counts = sorted(set(map(pad_row_count, range(1, workspace.MAX_ROW_COUNT + 1))))
    compare_row_counts(backend, architecture, length, row_counts)
    return backend


def compare_row_counts(
    backend: CudaBackend, architecture: Architecture, length: int, row_counts: list[int]
) -> None:
    """Raise `ConfigError` unless decoding with each row count reproduces a prefill.

    Row counts and the model's shape select among separately compiled kernels, of which the probe
    runs only some. This also moves their compilation out of the first steps.
    """
    backend.load_random_weights()
    token_ids, pages = np.arange(length) % architecture.vocabulary_size, range(_TEST_PAGE_COUNT)

    def compute_results(chunks: list[Chunk]) -> set[bytes]:
        step = create_step(chunks)
        samplings = [SamplingParameters(top_p=0.9)] * len(step.output_rows)
        draws = create_draws(0, np.zeros(len(samplings), int), samplings)
        return {row.tobytes() for row in backend.compute_step(step, draws)}

    # A call runs from a CUDA graph only when it is repeated.
    for last_token_id, counts in (0, row_counts), (1, row_counts[:_REPEATED_COUNT]):
        token_ids[-1] = last_token_id
        expected = compute_results([Chunk(token_ids, 0, pages, 1)])
        for row_count in counts:
            # The rows share a position, and write the same values to it.
            chunks = [
                Chunk(token_ids[-1:], length - 1, pages, int(row < workspace.MAX_OUTPUT_COUNT))
                for row in reversed(range(row_count))
            ]
            if compute_results(chunks) != expected:
                raise ConfigError(
                    f"its results for {row_count} rows differ from those of a prefill; "
                    "the GPU or this release of Triton is faulty"
                )
