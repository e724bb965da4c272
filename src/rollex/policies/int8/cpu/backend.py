"""Checks a step, and runs its program."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from rollex.policies.int8.architecture import Architecture
from rollex.policies.int8.arithmetic import Floats
from rollex.policies.int8.backend import PAGE_SIZE, Draws, Step
from rollex.policies.int8.cpu.attention import QUERY_BLOCK_SIZE
from rollex.policies.int8.cpu.compiler import compile_library
from rollex.policies.int8.cpu.instruction_sets import INSTRUCTION_SETS, list_instruction_sets
from rollex.policies.int8.cpu.matmul import PANEL_SIZE
from rollex.policies.int8.cpu.program import (
    ProgramBuilder,
    Shape,
    compute_stride,
    count_scratch_bytes,
)
from rollex.policies.int8.cpu.threads import ThreadPool
from rollex.policies.int8.rope import build_rope_table
from rollex.policies.int8.tensors import view_tensors
from rollex.protocol.manifests import Weights


class CpuBackend:
    """`instruction_set` defaults to the fastest that this machine supports."""

    def __init__(
        self,
        architecture: Architecture,
        page_count: int,
        thread_count: int = 1,
        instruction_set: str | None = None,
    ) -> None:
        supported = list_instruction_sets()
        instruction_set = instruction_set or supported[0]
        if instruction_set not in supported:
            raise ValueError(f"instruction_set is {instruction_set!r}; expected one of {supported}")
        if (size := architecture.vocabulary_size) < PANEL_SIZE:
            raise ValueError(f"vocabulary_size is {size}; expected at least {PANEL_SIZE}")
        library = compile_library(INSTRUCTION_SETS[instruction_set])
        self._architecture, self._page_count = architecture, page_count
        length = min(architecture.context_length, page_count * PAGE_SIZE)
        self._rope_table = build_rope_table(architecture, length)
        self._builder = ProgramBuilder(architecture, library, thread_count, page_count)
        scratch_bytes = count_scratch_bytes(architecture)
        self._pool = ThreadPool(library.run_tasks, thread_count, scratch_bytes)
        self._program_key: object = None
        self._program = np.zeros(0, np.int64)

    def load_weights(self, weights: Weights) -> None:
        self._program_key = None
        self._builder.load_tensors(view_tensors(self._architecture, weights.buffer))

    def compute_step(self, step: Step, draws: Draws) -> NDArray[np.int64]:
        count = len(step.output_rows)
        if any(len(values) != count for values in draws):
            raise ValueError(f"expected draws for {count} output rows")
        self._run_step(step, draws)
        return self._builder.arrays["results"][: 3 * count].reshape(count, 3).copy()

    def compute_logits(self, step: Step) -> Floats:
        self._run_step(step, None)
        count, size = len(step.output_rows), self._architecture.vocabulary_size
        stride = compute_stride(size)
        return self._builder.arrays["logits"][: count * stride].reshape(-1, stride)[:, :size].copy()

    def _run_step(self, step: Step, draws: Draws | None) -> None:
        architecture, builder = self._architecture, self._builder
        row_counts = step.row_starts[1:] - step.row_starts[:-1]
        self._check_step(step, row_counts)
        query_counts = row_counts * (architecture.head_count // architecture.kv_head_count)
        block_starts = np.zeros(len(step.row_starts), np.int32)
        block_starts[1:] = (-(-query_counts // QUERY_BLOCK_SIZE)).cumsum()
        sequences = np.arange(len(row_counts)).repeat(row_counts)
        row_pages = step.page_tables[sequences, step.positions // PAGE_SIZE]
        inputs = {**step._asdict(), "block_starts": block_starts, "row_pages": row_pages}
        addresses = [self._copy_input(name, values, np.int32) for name, values in inputs.items()]
        if draws is not None:
            addresses += [
                self._copy_input("noise_keys", draws.noise_keys, np.uint64),
                self._copy_input("logit_scales", draws.logit_scales, np.float32),
                self._copy_input("top_ps", draws.top_ps, np.float64),
            ]
        counts = len(sequences), len(step.output_rows), int(block_starts[-1])
        shape = Shape(*counts, step.page_tables.shape[1], returns_logits=draws is None)
        if self._program_key != (shape, addresses):
            self._program_key = None
            self._program = builder.build_program(shape, self._rope_table)
            self._program_key = shape, addresses
        self._pool.run_program(self._program)

    def _copy_input(self, name: str, values: NDArray[Any], dtype: type) -> int:
        address = self._builder.reserve_array(name, values.size, dtype)
        self._builder.arrays[name][: values.size] = values.ravel()
        return address

    def _check_step(self, step: Step, row_counts: NDArray[np.int32]) -> None:
        """The kernels check no bounds."""
        count = len(step.token_ids)
        if not (
            step.row_starts[0] == 0 < step.row_starts[-1] == count == len(step.positions)
            and len(step.page_tables) == len(row_counts)
            and row_counts.min() > 0
            and len(step.output_rows) <= count
        ):
            raise ValueError(
                f"row_starts {step.row_starts} does not divide the step's {count} rows"
            )
        length = min(self._rope_table.shape[1], step.page_tables.shape[1] * PAGE_SIZE)
        for name, limit in (
            ("token_ids", self._architecture.vocabulary_size),
            ("positions", length),
            ("page_tables", self._page_count),
            ("output_rows", count),
        ):
            values = getattr(step, name)
            if values.size and not 0 <= values.min() <= values.max() < limit:
                raise ValueError(
                    f"{name} has values from {values.min()} to {values.max()}; "
                    f"expected 0 to {limit - 1}"
                )
