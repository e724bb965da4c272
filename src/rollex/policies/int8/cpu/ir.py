"""Typed expressions and control flow over llvmlite's IR builder.

A kernel is a Python function that runs once and emits instructions. A Python `for` over a `range`
is therefore unrolled, whereas `for index in loop(...)` emits a loop. Float instructions carry no
fast-math flags, so LLVM neither fuses nor reorders them. LLVM splits a vector that is wider than
the target's registers.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

import numpy as np
from llvmlite import ir

Type = Any
BOOLEAN, INT8, INT16, INT32, INT64 = (ir.IntType(bit_count) for bit_count in (1, 8, 16, 32, 64))
FLOAT, DOUBLE, VOID, ADDRESS = ir.FloatType(), ir.DoubleType(), ir.VoidType(), ir.PointerType()
_FLOAT_BIT_COUNTS = {FLOAT: 32, DOUBLE: 64}

_builder: ContextVar[Any] = ContextVar("builder")
get_builder = _builder.get


def make_type(element_type: Type, lane_count: int) -> Type:
    return element_type if lane_count == 1 else ir.VectorType(element_type, lane_count)


def get_bit_count(element_type: Type) -> int:
    return _FLOAT_BIT_COUNTS.get(element_type) or int(element_type.width)


def make_constant(value: Any, element_type: Type, lane_count: int = 1) -> Value:
    """`value` is a number for all lanes, or a sequence with one number per lane."""
    number_type = float if element_type in _FLOAT_BIT_COUNTS else int
    if isinstance(value, Sequence):
        lanes = [ir.Constant(element_type, number_type(lane)) for lane in value]
        return Value(ir.Constant(make_type(element_type, len(lanes)), lanes))
    if lane_count > 1:
        return make_constant([value] * lane_count, element_type)
    return Value(ir.Constant(element_type, number_type(value)))


def _define_operator(integer_name: str, float_name: str = "") -> Callable[[Value, Operand], Value]:
    def emit(left: Value, right: Operand) -> Value:
        name = float_name if left.is_float else integer_name
        return Value(getattr(get_builder(), name)(*_unify_operands(left, right)))

    return emit


def _define_comparison(symbol: str) -> Callable[[Value, Operand], Value]:
    def emit(left: Value, right: Operand) -> Value:
        name = "fcmp_ordered" if left.is_float else "icmp_signed"
        return Value(getattr(get_builder(), name)(symbol, *_unify_operands(left, right)))

    return emit


def _unify_operands(left: Value, right: Operand) -> tuple[Any, Any]:
    """Give a Python number the type of `left`, and broadcast a scalar to the other's lanes."""
    if not isinstance(right, Value):
        right = make_constant(right, left.element_type, left.lane_count)
    lane_count = max(left.lane_count, right.lane_count)
    return left.broadcast(lane_count).raw, right.broadcast(lane_count).raw


class Value:
    """A scalar or vector of floats or of signed integers. `>>` is a logical shift."""

    def __init__(self, raw: Any) -> None:
        self.raw = raw
        is_vector = isinstance(raw.type, ir.VectorType)
        self.lane_count: int = raw.type.count if is_vector else 1
        self.element_type: Type = raw.type.element if is_vector else raw.type
        self.is_float = self.element_type in _FLOAT_BIT_COUNTS

    __add__ = __radd__ = _define_operator("add", "fadd")
    __mul__ = __rmul__ = _define_operator("mul", "fmul")
    __sub__ = _define_operator("sub", "fsub")
    __truediv__ = _define_operator("", "fdiv")
    __floordiv__, __mod__ = _define_operator("udiv"), _define_operator("urem")
    __and__, __or__, __xor__ = map(_define_operator, ("and_", "or_", "xor"))
    __lshift__, __rshift__ = _define_operator("shl"), _define_operator("lshr")
    shift_signed = _define_operator("ashr")
    __lt__, __le__, __gt__, __ge__ = map(_define_comparison, ("<", "<=", ">", ">="))
    equals, differs_from = _define_comparison("=="), _define_comparison("!=")

    def __bool__(self) -> bool:
        raise TypeError("a Value has no truth value while code is emitted: use when() or select()")

    def convert(self, element_type: Type) -> Value:
        """Convert each lane numerically. A float is truncated towards zero."""
        if element_type == self.element_type:
            return self
        if self.is_float != (element_type in _FLOAT_BIT_COUNTS):
            name = "fptosi" if self.is_float else "sitofp"
        else:
            name = "sext" if element_type.width > self.element_type.width else "trunc"
        target = make_type(element_type, self.lane_count)
        return Value(getattr(get_builder(), name)(self.raw, target))

    def view(self, element_type: Type) -> Value:
        """Reinterpret the bits, like `numpy.ndarray.view`."""
        bit_count = self.lane_count * get_bit_count(self.element_type)
        target = make_type(element_type, bit_count // get_bit_count(element_type))
        return Value(get_builder().bitcast(self.raw, target))

    def broadcast(self, lane_count: int) -> Value:
        if lane_count == self.lane_count:
            return self
        if self.lane_count != 1:
            raise TypeError(f"cannot broadcast {self.lane_count} lanes to {lane_count}")
        vector = ir.Constant(ir.VectorType(self.element_type, 1), None)
        inserted = get_builder().insert_element(vector, self.raw, INT32(0))
        return Value(inserted).shuffle([0] * lane_count)

    def shuffle(self, indices: Iterable[int], other: Value | None = None) -> Value:
        """Select lanes by index from the concatenation of this vector and `other`."""
        second = self if other is None else other
        mask = make_constant(list(indices), INT32)
        return Value(get_builder().shuffle_vector(self.raw, second.raw, mask.raw))

    def collect_bits(self) -> Value:
        """Return an int32 with one bit for each lane of a comparison."""
        return Value(get_builder().zext(self.view(ir.IntType(self.lane_count)).raw, INT32))

    def has_true_lane(self) -> Value:
        return self.collect_bits().differs_from(0)

    def split(self, lane_count: int) -> list[Value]:
        starts = range(0, self.lane_count, lane_count)
        if lane_count == 1:
            return [Value(get_builder().extract_element(self.raw, INT32(i))) for i in starts]
        return [self.shuffle(range(start, start + lane_count)) for start in starts]


Operand = Value | float | np.float32


def make_index(value: Value | int) -> Value:
    return value.convert(INT64) if isinstance(value, Value) else make_constant(value, INT64)


class Pointer:
    """The address of an array. Offsets count elements, and vectors need no alignment."""

    def __init__(self, raw: Any, element_type: Type) -> None:
        self.raw, self.element_type = raw, element_type

    @classmethod
    def from_address(cls, address: Value, element_type: Type) -> Pointer:
        return cls(get_builder().inttoptr(address.raw, ADDRESS), element_type)

    def __add__(self, offset: Value | int) -> Pointer:
        raw = get_builder().gep(self.raw, [make_index(offset).raw], source_etype=self.element_type)
        return Pointer(raw, self.element_type)

    def __getitem__(self, index: Value | int) -> Value:
        return self.load(index, 1)

    def __setitem__(self, index: Value | int, value: Operand) -> None:
        """Store a scalar, or a vector whose first lane goes to `index`."""
        if not isinstance(value, Value):
            value = make_constant(value, self.element_type)
        if value.element_type != self.element_type:
            raise TypeError(f"cannot store {value.element_type} in an array of {self.element_type}")
        get_builder().store(value.raw, (self + index).raw, align=1)

    def load(self, index: Value | int, lane_count: int) -> Value:
        loaded_type = make_type(self.element_type, lane_count)
        return Value(get_builder().load((self + index).raw, align=1, typ=loaded_type))

    def view(self, element_type: Type) -> Pointer:
        return Pointer(self.raw, element_type)

    def is_present(self) -> Value:
        return Value(get_builder().ptrtoint(self.raw, INT64)).differs_from(0)

    def prefetch(self, index: Value | int) -> None:
        """Request a cache line for the L2 cache. An invalid address causes no fault."""
        is_write, locality, is_data = (make_constant(flag, INT32) for flag in (0, 2, 1))
        call_intrinsic("llvm.prefetch.p0", VOID, self + index, is_write, locality, is_data)


class Variable:
    """A mutable value, which LLVM keeps in a register."""

    def __init__(self, initial_value: Value) -> None:
        builder = get_builder()
        current_block = builder.block
        builder.position_at_start(builder.function.entry_basic_block)
        self._slot = builder.alloca(initial_value.raw.type)
        builder.position_at_end(current_block)
        self.value = initial_value

    @property
    def value(self) -> Value:
        return Value(get_builder().load(self._slot))

    @value.setter
    def value(self, value: Value) -> None:
        get_builder().store(value.raw, self._slot)

    def get_pointer(self) -> Pointer:
        return Pointer(get_builder().bitcast(self._slot, ADDRESS), self.value.element_type)


def call_intrinsic(name: str, result_type: Type, *arguments: Value | Pointer) -> Value:
    builder, operands = get_builder(), [argument.raw for argument in arguments]
    function = builder.module.globals.get(name)
    if function is None:
        signature = ir.FunctionType(result_type, [operand.type for operand in operands])
        function = ir.Function(builder.module, signature, name)
    return Value(builder.call(function, operands))


def call_address(address: Value, *arguments: Value | Pointer) -> None:
    """Call the C function at `address` and discard its result."""
    builder, operands = get_builder(), [argument.raw for argument in arguments]
    signature = ir.FunctionType(VOID, [operand.type for operand in operands])
    builder.call(builder.inttoptr(address.raw, ir.PointerType(signature)), operands)


def select(condition: Value, if_true: Value, if_false: Operand) -> Value:
    return Value(get_builder().select(condition.raw, *_unify_operands(if_true, if_false)))


def compute_maximum(left: Value, right: Operand) -> Value:
    return select(left > right, left, right)


def compute_minimum(left: Value, right: Operand) -> Value:
    return select(left < right, left, right)


def concatenate(vectors: Sequence[Value]) -> Value:
    """Join vectors of equal length, whose count is a power of two."""
    if len(vectors) == 1:
        return vectors[0]
    half = len(vectors) // 2
    first, second = concatenate(vectors[:half]), concatenate(vectors[half:])
    return first.shuffle(range(2 * first.lane_count), second)


@contextmanager
def when(condition: Value) -> Iterator[None]:
    with get_builder().if_then(condition.raw):
        yield


def loop_while(compute_condition: Callable[[], Value]) -> Iterator[None]:
    builder = get_builder()
    header, body, end = (builder.append_basic_block() for _ in range(3))
    builder.branch(header)
    builder.position_at_end(header)
    builder.cbranch(compute_condition().raw, body, end)
    builder.position_at_end(body)
    yield
    builder.branch(header)
    builder.position_at_end(end)


def loop(start: Value | int, stop: Value | int, step: Value | int = 1) -> Iterator[Value]:
    index = Variable(make_index(start))
    for _ in loop_while(lambda: index.value < make_index(stop)):
        yield index.value
        index.value += step


@contextmanager
def define_function(module: Any, name: str, argument_count: int) -> Iterator[list[Value]]:
    """Emit a C function of int64 arguments that returns nothing."""
    function = ir.Function(module, ir.FunctionType(VOID, [INT64] * argument_count), name)
    function.attributes.add("nounwind")
    token = _builder.set(ir.IRBuilder(function.append_basic_block()))
    try:
        yield [Value(argument) for argument in function.args]
        get_builder().ret_void()
    finally:
        _builder.reset(token)
