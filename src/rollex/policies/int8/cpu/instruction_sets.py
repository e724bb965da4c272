"""The integer dot products of each instruction set. All other code is the same for all of them."""

import ctypes
import sys
from dataclasses import dataclass
from functools import cache

from llvmlite import binding

from rollex.policies.int8.cpu.ir import (
    INT8,
    INT16,
    INT32,
    Value,
    call_intrinsic,
    make_constant,
    make_type,
)

_ARCH_PRCTL, _ARCH_REQ_XCOMP_PERM, _XFEATURE_XTILEDATA = 158, 0x1023, 18


@dataclass(frozen=True)
class InstructionSet:
    """The portable case. A subclass replaces `add_dot_products` with its own instructions."""

    name: str
    features: tuple[str, ...] = ()
    # The int32 lanes of one register.
    lane_count: int = 4
    # The rows of a product whose sums, in four registers each, stay in registers.
    tile_row_count: int = 2
    # If set, the first operand of `add_dot_products` is read as unsigned bytes.
    has_unsigned_operand: bool = False
    has_amx: bool = False

    @property
    def sign_mask(self) -> int:
        """XOR with this byte adds 128 to a signed first operand, if that must be unsigned."""
        return -128 if self.has_unsigned_operand else 0

    def add_nonnegative_products(self, sums: Value, first: Value, second: Value) -> Value:
        """Equals `add_dot_products` for a `first` in [0, 127]."""
        return self.add_dot_products(sums, first, second)

    def add_dot_products(self, sums: Value, first: Value, second: Value) -> Value:
        """Add to each int32 lane the products of its four bytes, none of which is -128."""
        products = first.convert(INT16) * second.convert(INT16)
        return sums + _add_pairs(_add_pairs(products).convert(INT32))


def _add_pairs(vector: Value) -> Value:
    even, odd = (vector.shuffle(range(start, vector.lane_count, 2)) for start in (0, 1))
    return even + odd


class _Ssse3(InstructionSet):
    """Also AVX2. Moving the sign to one operand keeps `pmaddubsw` from saturating."""

    def add_dot_products(self, sums: Value, first: Value, second: Value) -> Value:
        name = "llvm.x86.avx2.psign.b" if self.lane_count == 8 else "llvm.x86.ssse3.psign.b.128"
        operands = (call_intrinsic(name, first.raw.type, each, first) for each in (first, second))
        return self.add_nonnegative_products(sums, *operands)

    def add_nonnegative_products(self, sums: Value, first: Value, second: Value) -> Value:
        multiply_bytes, multiply_words = {
            4: ("llvm.x86.ssse3.pmadd.ub.sw.128", "llvm.x86.sse2.pmadd.wd"),
            8: ("llvm.x86.avx2.pmadd.ub.sw", "llvm.x86.avx2.pmadd.wd"),
        }[self.lane_count]
        ones = make_constant(1, INT16, 2 * self.lane_count)
        pairs = call_intrinsic(multiply_bytes, ones.raw.type, first, second)
        return sums + call_intrinsic(multiply_words, sums.raw.type, pairs, ones)


class _Vnni(InstructionSet):
    def add_dot_products(self, sums: Value, first: Value, second: Value) -> Value:
        name = f"llvm.x86.avx512.vpdpbusd.{32 * self.lane_count}"
        # LLVM upgrades this signature, which every supported release accepts.
        return call_intrinsic(name, sums.raw.type, sums, first.view(INT32), second.view(INT32))


class _NeonDotProduct(InstructionSet):
    def add_dot_products(self, sums: Value, first: Value, second: Value) -> Value:
        name = "llvm.aarch64.neon.sdot.v4i32.v16i8"
        return call_intrinsic(name, make_type(INT32, 4), sums, first.view(INT8), second.view(INT8))


_AVX512 = ("avx2", "avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vnni")
# Fastest first.
INSTRUCTION_SETS = {
    instruction_set.name: instruction_set
    for instruction_set in (
        _Vnni("amx", (*_AVX512, "amx-tile", "amx-int8"), 16, 4, True, has_amx=True),
        _Vnni("avx512-vnni", _AVX512, 16, 4, True),
        _Vnni("avx-vnni", ("avx2", "avxvnni"), 8, 3, True),
        _Ssse3("avx2", ("avx2",), 8, 2),
        _Ssse3("ssse3", ("ssse3",), 4, 2),
        _NeonDotProduct("neon-dotprod", ("dotprod",), 4, 4),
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
    if binding.get_process_triple().startswith("arm64-apple"):
        # LLVM reports no features on macOS, where every AArch64 processor has this one.
        return {"dotprod"}
    try:
        return {name for name, is_set in binding.get_host_cpu_features().items() if is_set}
    except RuntimeError:
        return set()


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
