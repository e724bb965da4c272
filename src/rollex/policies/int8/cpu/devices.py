"""Offers the CPU to the engine's selection of a device."""

from collections.abc import Iterator
from functools import partial

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.cpu.backend import CpuBackend
from rollex.policies.int8.cpu.instruction_sets import list_instruction_sets
from rollex.policies.int8.cpu.program import count_array_bytes, count_scratch_bytes
from rollex.policies.int8.device import Device, count_weight_bytes
from rollex.policies.interface import EngineOptions

# See journal/cpu-backend.md for the throughput at other sizes.
_BATCH_SIZE = 32
_PREFILL_ROW_COUNT = 256


def list_devices(architecture: Architecture, options: EngineOptions) -> Iterator[Device]:
    """The portable code is a fallback for a machine on which the fastest gives wrong results."""
    row_count = 2 * (options.batch_size or _BATCH_SIZE) + _PREFILL_ROW_COUNT
    cache_bytes = (
        (options.max_memory_bytes or 0)
        - count_weight_bytes(architecture)
        - count_array_bytes(architecture, row_count)
        - count_scratch_bytes(architecture) * options.thread_count
    )
    for name in dict.fromkeys([list_instruction_sets()[0], "portable"]):
        create_backend = partial(
            CpuBackend, thread_count=options.thread_count, instruction_set=name
        )
        yield Device(f"cpu ({name})", create_backend, cache_bytes, _BATCH_SIZE, _PREFILL_ROW_COUNT)
