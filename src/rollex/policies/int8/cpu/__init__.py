"""The CPU backend of the int8 engine: kernels that llvmlite compiles for this machine."""

from rollex.policies.int8.cpu.backend import CpuBackend
from rollex.policies.int8.cpu.devices import list_devices
from rollex.policies.int8.cpu.instruction_sets import list_instruction_sets

__all__ = ["CpuBackend", "list_devices", "list_instruction_sets"]
