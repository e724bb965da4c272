"""Threads that run a program in native code, without the GIL.

Tasks have consecutive tickets. Any thread takes the next ticket of the open phase, and the thread
that completes a phase opens the next. So a step never waits for a thread that holds no task, and
the calling thread alone completes it if the others get no processor. An idle thread polls for some
tens of microseconds, and then blocks on one of CPython's own locks, which every platform has.
"""

import ctypes
import threading
import weakref
from collections.abc import Callable
from enum import IntEnum
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rollex.policies.int8.cpu.ir import (
    INT32,
    INT64,
    VOID,
    Pointer,
    Value,
    Variable,
    call_address,
    call_intrinsic,
    define_function,
    get_builder,
    loop,
    loop_while,
    make_constant,
    make_index,
    select,
    when,
)
from rollex.policies.int8.cpu.kernel import COLUMN_COUNT, KERNEL_COLUMN, TASK_COUNT_COLUMN
from rollex.policies.int8.cpu.memory import allocate_array, get_address

RUNNER_NAME = "run_tasks"
_MAX_POLL_COUNT = 1000
_ORDERING = "seq_cst"


class _Field(IntEnum):
    """Indices in the pool's int64 state. The first cache line has all that a task changes."""

    TAKEN_COUNT = 0
    COMPLETED_COUNT = 1
    OPENED_COUNT = 2
    # The address of the open phase, or 0 between programs.
    PHASE = 3
    IS_RUNNING = 8
    THREAD_COUNT = 9
    ACQUIRE_FUNCTION = 10
    RELEASE_FUNCTION = 11
    # For each thread, whether it is blocked and the address of its lock.
    THREADS = 12


def _load(pointer: Pointer) -> Value:
    return Value(get_builder().load_atomic(pointer.raw, _ORDERING, 8, typ=INT64))


def _update(operation: str, pointer: Pointer, operand: Value | int) -> Value:
    """Return the value from before the atomic `operation`."""
    raw = make_index(operand).raw
    return Value(get_builder().atomic_rmw(operation, pointer.raw, raw, _ORDERING))


def _take_ticket(state: Pointer, ticket: Value) -> Value:
    builder, counter = get_builder(), state + _Field.TAKEN_COUNT
    result = builder.cmpxchg(counter.raw, ticket.raw, (ticket + 1).raw, _ORDERING)
    return Value(builder.extract_value(result, 1))


def _wake_threads(state: Pointer) -> None:
    for thread_index in loop(0, state[_Field.THREAD_COUNT]):
        thread = state + _Field.THREADS + thread_index * 2
        with when(_load(thread).differs_from(0)), when(_update("xchg", thread, 0).equals(1)):
            call_address(state[_Field.RELEASE_FUNCTION], thread[1])


def _open_phase(state: Pointer, address: Value) -> None:
    """A row of zeros ends the program."""
    task_count = Pointer.from_address(address, INT64)[TASK_COUNT_COLUMN]
    _update("xchg", state + _Field.PHASE, select(task_count > 0, address, 0))
    _update("add", state + _Field.OPENED_COUNT, task_count)
    _wake_threads(state)


def _wait_while(state: Pointer, thread_index: Value, is_idle: Callable[[], Value]) -> None:
    poll_count = Variable(make_index(0))
    for _ in loop_while(lambda: is_idle() & (poll_count.value < _MAX_POLL_COUNT)):
        poll_count.value += 1
        triple = get_builder().module.triple
        if triple.startswith("x86"):
            call_intrinsic("llvm.x86.sse2.pause", VOID)
        elif triple.startswith(("aarch64", "arm64")):
            call_intrinsic("llvm.aarch64.isb", VOID, make_constant(15, INT32))
    with when(poll_count.value.equals(_MAX_POLL_COUNT)):
        thread = state + _Field.THREADS + thread_index * 2
        _update("xchg", thread, 1)
        # Whoever clears the flag, other than this thread, releases the lock exactly once.
        must_block = Variable(is_idle())
        with when(must_block.value.equals(0)):
            must_block.value = _update("xchg", thread, 0).equals(0)
        with when(must_block.value):
            call_address(state[_Field.ACQUIRE_FUNCTION], thread[1], make_constant(1, INT32))


def emit_runner(module: Any) -> None:
    """Thread 0 passes a program and returns at its end. The others return when the pool stops."""
    with define_function(module, RUNNER_NAME, 4) as (address, thread_index, scratch, program):
        state = Pointer.from_address(address, INT64)
        flag = state + select(thread_index.equals(0), make_index(_Field.PHASE), _Field.IS_RUNNING)

        def is_idle() -> Value:
            has_no_task = _load(state + _Field.TAKEN_COUNT) >= _load(state + _Field.OPENED_COUNT)
            return has_no_task & _load(flag).differs_from(0)

        with when(thread_index.equals(0)):
            _open_phase(state, program)
        for _ in loop_while(lambda: _load(flag).differs_from(0)):
            ticket = _load(state + _Field.TAKEN_COUNT)
            end = _load(state + _Field.OPENED_COUNT)
            with when(ticket < end), when(_take_ticket(state, ticket)):
                phase_address = _load(state + _Field.PHASE)
                phase = Pointer.from_address(phase_address, INT64)
                number = ticket - end + phase[TASK_COUNT_COLUMN]
                call_address(phase[KERNEL_COLUMN], phase_address, number, end, scratch)
                with when((_update("add", state + _Field.COMPLETED_COUNT, 1) + 1).equals(end)):
                    _open_phase(state, phase_address + 8 * COLUMN_COUNT)
            _wait_while(state, thread_index, is_idle)


_allocate_lock = ctypes.PYFUNCTYPE(ctypes.c_void_p)(("PyThread_allocate_lock", ctypes.pythonapi))
_acquire_lock, _release_lock, _free_lock = (
    ctypes.PYFUNCTYPE(None, ctypes.c_void_p, *extra_types)((name, ctypes.pythonapi))
    for name, extra_types in (
        ("PyThread_acquire_lock", [ctypes.c_int]),
        ("PyThread_release_lock", []),
        ("PyThread_free_lock", []),
    )
)


class ThreadPool:
    """`thread_count` includes the caller of `run_program`, of which there is one at a time."""

    def __init__(
        self, run_tasks: Callable[..., None], thread_count: int, scratch_bytes: int
    ) -> None:
        self._run_tasks = run_tasks
        state = allocate_array(_Field.THREADS + 2 * thread_count, np.int64)
        state[_Field.IS_RUNNING], state[_Field.THREAD_COUNT] = 1, thread_count
        state[_Field.ACQUIRE_FUNCTION] = ctypes.cast(_acquire_lock, ctypes.c_void_p).value
        state[_Field.RELEASE_FUNCTION] = ctypes.cast(_release_lock, ctypes.c_void_p).value
        locks = [_allocate_lock() for _ in range(thread_count)]
        for lock in locks:
            _acquire_lock(lock, 1)
        state[_Field.THREADS + 1 :: 2] = locks
        scratches = [allocate_array(scratch_bytes, np.int8) for _ in range(thread_count)]
        self._arguments, *other_arguments = (
            (get_address(state), index, get_address(each)) for index, each in enumerate(scratches)
        )
        threads = [
            threading.Thread(target=self._run_tasks, args=(*each, 0), name="int8-cpu", daemon=True)
            for each in other_arguments
        ]
        # It keeps the arrays alive until the threads have ended.
        stop = weakref.finalize(self, _stop_threads, self._run_tasks, state, threads, scratches)
        stop.atexit = False
        for thread in threads:
            thread.start()

    def run_program(self, program: NDArray[np.int64]) -> None:
        self._run_tasks(*self._arguments, get_address(program))


def _stop_threads(
    run_tasks: Callable[..., None],
    state: NDArray[np.int64],
    threads: list[threading.Thread],
    scratches: list[NDArray[np.int8]],
) -> None:
    state[_Field.IS_RUNNING] = 0
    # An empty program wakes every thread.
    program = np.zeros(COLUMN_COUNT, np.int64)
    run_tasks(get_address(state), 0, get_address(scratches[0]), get_address(program))
    for thread in threads:
        if thread.is_alive():
            thread.join()
    for lock in state[_Field.THREADS + 1 :: 2].tolist():
        _release_lock(lock)
        _free_lock(lock)
