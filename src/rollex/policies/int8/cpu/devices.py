"""Offers the CPU to the engine's selection of a device."""

import os
from collections.abc import Iterator
from functools import partial

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.cpu.backend import CpuBackend
from rollex.policies.int8.cpu.instruction_sets import list_instruction_sets
from rollex.policies.int8.cpu.program import count_array_bytes, count_scratch_bytes
from rollex.policies.int8.device import Device, count_weight_bytes
from rollex.policies.interface import EngineOptions

# Selects a slower instruction set than the fastest, to check that results are equal.
INSTRUCTION_SET_VARIABLE = "ROLLEX_INSTRUCTION_SET"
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
    names = list_instruction_sets()
    if (preferred := os.environ.get(INSTRUCTION_SET_VARIABLE, names[0])) not in names:
        raise ValueError(f"{INSTRUCTION_SET_VARIABLE} is {preferred!r}; expected one of {names}")
    for name in dict.fromkeys([preferred, "portable"]):
        create_backend = partial(
            CpuBackend, thread_count=options.thread_count, instruction_set=name
        )
        yield Device(f"cpu ({name})", create_backend, cache_bytes, _BATCH_SIZE, _PREFILL_ROW_COUNT)
