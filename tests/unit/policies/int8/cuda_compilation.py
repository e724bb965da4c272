"""Compiles the CUDA backend's kernels for a GPU that need not be present."""

from types import SimpleNamespace
from unittest import mock

import torch
import triton
from triton.backends.compiler import GPUTarget

from rollex.policies.int8.cuda import forward, workspace
from rollex.policies.int8.cuda.weights import DeviceWeights


def compile_kernels(architecture, capability, hardware, shapes):
    """Return every compiled kernel that passes of `shapes` launch, with its options."""
    kernels, device = {}, torch.device("meta")
    driver = SimpleNamespace(
        get_current_device=lambda: capability,
        get_current_stream=lambda _: 0,
        get_current_target=lambda: GPUTarget("cuda", capability, 32),
    )

    def compile_kernel(kernel, *arguments, warmup, **options):
        compiled = run_kernel(kernel, *arguments, warmup=True, **options)
        kernels[compiled.hash] = compiled, options

    run_kernel = triton.JITFunction.run
    tensors = DeviceWeights(architecture, device).tensors
    buffers = workspace.allocate_workspace(architecture, 4, 256, device)
    launcher = forward.ForwardPass(architecture, hardware, tensors, buffers)
    triton.runtime.driver.set_active(driver)
    with mock.patch.object(triton.JITFunction, "run", compile_kernel):
        for shape in shapes:
            launcher.launch_layers(shape)
            output_count = min(shape.row_count, workspace.MAX_OUTPUT_COUNT)
            launcher.launch_sampler(shape.row_count, output_count, uses_top_p=True)
    return list(kernels.values())


def list_programs(architecture, capability, hardware, shapes):
    """Return each kernel's name, PTX and bytes of shared memory."""
    kernels = compile_kernels(architecture, capability, hardware, shapes)
    return [(each.name, each.asm["ptx"], each.metadata.shared) for each, _ in kernels]
