"""The integer dot products of each instruction set. All other code is the same for all of them."""

import ctypes
import sys
from dataclasses import dataclass
from functools import cache
from typing import ClassVar

import numpy as np
from llvmlite import binding

from rollex.policies.int8.cpu.ir import (
    INT16,
    INT32,
    Value,
    call_intrinsic,
    make_constant,
)

_ARCH_PRCTL, _ARCH_REQ_XCOMP_PERM, _XFEATURE_XTILEDATA = 158, 0x1023, 18


@dataclass(frozen=True)
class InstructionSet:
    """The portable case. A subclass replaces `add_dot_products` with its own instructions."""

    name: str
    features: tuple[str, ...] = ()
    # The int32 lanes of one register.
    lane_count: int = 4
    # The registers that hold the sums of a product.
    sum_count: int = 8
    has_amx: bool = False
    # XOR with this byte adds 128 to a signed first operand, where that must be unsigned.
    sign_mask: ClassVar[int] = 0
    # If set, the sum of two adjacent products is clamped to int16.
    saturates: ClassVar[bool] = False

    def add_dot_products(self, sums: Value, first: Value, second: Value) -> Value:
        """Add to each int32 lane the products of its four bytes. No signed byte is -128."""
        products = first.convert(INT16) * second.convert(INT16)
        return sums + _add_pairs(_add_pairs(products).convert(INT32))

    def add_signed_products(self, sums: Value, first: Value, second: Value) -> Value:
        """Equals `add_dot_products` for any operands, if `first` was XORed with `key_mask`."""
        return self.add_dot_products(sums, first, second)

    @property
    def key_mask(self) -> int:
        """The byte that cached keys are XORed with."""
        return 0 if self.saturates else self.sign_mask


def _add_pairs(vector: Value) -> Value:
    even, odd = (vector.shuffle(range(start, vector.lane_count, 2)) for start in (0, 1))
    return even + odd


class _Ssse3(InstructionSet):
    """Also AVX2."""

    sign_mask, saturates = -128, True

    def add_dot_products(self, sums: Value, first: Value, second: Value) -> Value:
        multiply_bytes, multiply_words = {
            4: ("llvm.x86.ssse3.pmadd.ub.sw.128", "llvm.x86.sse2.pmadd.wd"),
            8: ("llvm.x86.avx2.pmadd.ub.sw", "llvm.x86.avx2.pmadd.wd"),
        }[self.lane_count]
        ones = make_constant(1, INT16, 2 * self.lane_count)
        pairs = call_intrinsic(multiply_bytes, ones.raw.type, first, second)
        return sums + call_intrinsic(multiply_words, sums.raw.type, pairs, ones)

    def add_signed_products(self, sums: Value, first: Value, second: Value) -> Value:
        """Moving both signs to one operand keeps the sums below 2**15."""
        name = "llvm.x86.avx2.psign.b" if self.lane_count == 8 else "llvm.x86.ssse3.psign.b.128"
        operands = (call_intrinsic(name, first.raw.type, each, second) for each in (second, first))
        return self.add_dot_products(sums, *operands)


class _Vnni(InstructionSet):
    sign_mask = -128

    def add_dot_products(self, sums: Value, first: Value, second: Value) -> Value:
        name = f"llvm.x86.avx512.vpdpbusd.{32 * self.lane_count}"
        return call_intrinsic(name, sums.raw.type, sums, first, second)


class _NeonDotProduct(InstructionSet):
    def add_dot_products(self, sums: Value, first: Value, second: Value) -> Value:
        name = "llvm.aarch64.neon.sdot.v4i32.v16i8"
        return call_intrinsic(name, sums.raw.type, sums, first, second)


_AVX512 = ("avx2", "avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vnni")
# Fastest first.
INSTRUCTION_SETS = {
    instruction_set.name: instruction_set
    for instruction_set in (
        _Vnni("amx", (*_AVX512, "amx-tile", "amx-int8"), 16, 16, has_amx=True),
        _Vnni("avx512-vnni", _AVX512, 16, 16),
        _Vnni("avx-vnni", ("avx2", "avxvnni"), 8, 12),
        _Ssse3("avx2", ("avx2",), 8, 8),
        _Ssse3("ssse3", ("ssse3",), 4, 8),
        _NeonDotProduct("neon-dotprod", ("dotprod",), 4, 24),
        InstructionSet("portable"),
    )
}


def _request_amx_permission() -> bool:
    """Linux delivers SIGILL to a process that uses AMX without this request."""
    if sys.platform != "linux":
        return False
    arguments = (_ARCH_PRCTL, _ARCH_REQ_XCOMP_PERM, _XFEATURE_XTILEDATA)
    return bool(ctypes.CDLL(None).syscall(*map(ctypes.c_long, arguments)) == 0)


def _read_host_features() -> set[str]:
    try:
        features = {name for name, is_set in binding.get_host_cpu_features().items() if is_set}
    except RuntimeError:
        features = set()
    # On AArch64, what LLVM detects depends on the operating system.
    extensions = np.show_config("dicts")["SIMD Extensions"]
    if "ASIMDDP" in [*extensions.get("baseline", ()), *extensions.get("found", ())]:
        features.add("dotprod")
    return features


@cache
def list_instruction_sets() -> tuple[str, ...]:
    """Return the names of the instruction sets that this machine supports, fastest first."""
    features = _read_host_features()
    return tuple(
        name
        for name, candidate in INSTRUCTION_SETS.items()
        if features.issuperset(candidate.features)
        and (not candidate.has_amx or _request_amx_permission())
    )
