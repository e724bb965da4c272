"""Compile the kernels for one instruction set. Shapes are arguments, so all models share them."""

import ctypes
from collections.abc import Sequence
from functools import cache
from typing import Any

from llvmlite import binding, ir

from rollex.policies.int8.cpu.attention import attend_queries
from rollex.policies.int8.cpu.cache import store_heads
from rollex.policies.int8.cpu.instruction_sets import InstructionSet
from rollex.policies.int8.cpu.kernel import Kernel, emit_kernel
from rollex.policies.int8.cpu.matmul import multiply_matrices
from rollex.policies.int8.cpu.rows import (
    embed_tokens,
    encode_gated_rows,
    encode_rows,
    normalize_rows,
)
from rollex.policies.int8.cpu.sampler import sample_tokens
from rollex.policies.int8.cpu.threads import RUNNER_NAME, emit_runner

_KERNELS: tuple[Kernel, ...] = (
    attend_queries,
    embed_tokens,
    encode_gated_rows,
    encode_rows,
    multiply_matrices,
    normalize_rows,
    sample_tokens,
    store_heads,
)


def build_module(
    instruction_set: InstructionSet, triple: str, kernels: Sequence[Kernel] = _KERNELS
) -> tuple[Any, Any]:
    """Return the optimized module and its target machine."""
    binding.initialize_all_targets()
    binding.initialize_all_asmprinters()
    source = ir.Module()
    source.triple = triple
    emit_runner(source)
    for kernel in kernels:
        emit_kernel(source, kernel, instruction_set)
    features = ",".join(f"+{feature}" for feature in instruction_set.features)
    machine = binding.Target.from_triple(triple).create_target_machine(features=features, jit=True)
    module = binding.parse_assembly(str(source), binding.create_context())
    module.data_layout = str(machine.target_data)
    module.verify()
    options = binding.create_pipeline_tuning_options(speed_level=1)
    options.loop_unrolling = options.loop_vectorization = options.slp_vectorization = False
    passes = binding.create_pass_builder(machine, options)
    passes.getModulePassManager().run(module, passes)
    return module, machine


class Library:
    """Machine code, which is valid while `run_tasks` exists."""

    def __init__(
        self, instruction_set: InstructionSet, kernels: Sequence[Kernel] = _KERNELS
    ) -> None:
        self.instruction_set = instruction_set
        module, machine = build_module(instruction_set, binding.get_process_triple(), kernels)
        engine = binding.create_mcjit_compiler(module, machine)
        engine.finalize_object()
        runner_type: Any = ctypes.CFUNCTYPE(None, *[ctypes.c_int64] * 4)
        self.run_tasks = runner_type(engine.get_function_address(RUNNER_NAME))
        self.run_tasks.engine = engine
        self.addresses: dict[Kernel, int] = {
            kernel: engine.get_function_address(kernel.__name__) for kernel in kernels
        }


@cache
def compile_library(instruction_set: InstructionSet) -> Library:
    return Library(instruction_set)
