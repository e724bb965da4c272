"""Gives a program what it expects of `python solution.py`, on every host and release of Python."""

import _sitebuiltins
import _thread
import builtins
import ctypes
import io
import os
import resource
import sys
from collections.abc import Callable
from typing import Any

from rollex.environments.sandbox.event_loop import EventLoopFinder
from rollex.environments.sandbox.restrictions import PROGRAM_STACK_BYTES, THREAD_STACK_BYTES

# The sandbox has no /proc, to which these paths are links.
_STANDARD_DESCRIPTORS = {
    path: descriptor
    for descriptor, name in enumerate(("stdin", "stdout", "stderr"))
    for path in (f"/dev/{name}", f"/dev/fd/{descriptor}", f"/proc/self/fd/{descriptor}")
}
# A level of recursion through a built-in, such as `functools.cache`, counts as several C calls.
_C_CALLS_PER_LEVEL = 4
_MAX_C_CALL_COUNT = 2**30
# The counters are among the first integers of a thread's state.
_STATE_INTEGER_COUNT = 16
_PROBE_RECURSION_LIMIT = 1_234_567


def run_on_program_stack(function: Callable[[], object]) -> None:
    """Call `function` in a thread. In a child that it forks, that thread is the main one.

    The stack of a process's first thread depends on the host's limits, and Python 3.14 cannot
    measure it without /proc.
    """
    finished = _thread.allocate_lock()

    def run_function() -> None:
        try:
            function()
        except BaseException:
            sys.excepthook(*sys.exc_info())
            os._exit(1)
        finished.release()

    finished.acquire()
    _thread.stack_size(PROGRAM_STACK_BYTES)
    _thread.start_new_thread(run_function, ())
    finished.acquire()


def prepare_interpreter(memory_bytes: int) -> None:
    exit_function = _sitebuiltins.Quitter("exit", "EOF")
    vars(builtins).update(exit=exit_function, quit=exit_function)
    sys.set_int_max_str_digits(0)
    sys.meta_path.insert(0, EventLoopFinder())
    _redirect_standard_paths()
    _limit_stack_sizes(memory_bytes // 4)
    if (3, 12) <= sys.version_info < (3, 14):
        _follow_recursion_limit()


def _redirect_standard_paths() -> None:
    open_file, open_descriptor = io.open, os.open

    def find_descriptor(path: object) -> int | None:
        is_path = isinstance(path, str | bytes | os.PathLike)
        return _STANDARD_DESCRIPTORS.get(os.fsdecode(path)) if is_path else None  # type: ignore[arg-type]

    def open_path(file: Any, *arguments: Any, **keywords: Any) -> object:
        if (descriptor := find_descriptor(file)) is not None:
            file, keywords["closefd"] = descriptor, False
        return open_file(file, *arguments, **keywords)

    def open_path_descriptor(path: Any, *arguments: Any, **keywords: Any) -> int:
        if (descriptor := find_descriptor(path)) is not None:
            return os.dup(descriptor)
        return open_descriptor(path, *arguments, **keywords)

    vars(builtins)["open"] = vars(io)["open"] = open_path
    vars(os)["open"] = open_path_descriptor


def _limit_stack_sizes(max_thread_stack_bytes: int) -> None:
    set_stack_size, set_limit = _thread.stack_size, resource.setrlimit

    def limit_stack_size(size: int = 0) -> int:
        # Programs ask for up to 1 GB and use little of it, but all of it is address space.
        return set_stack_size(min(size or THREAD_STACK_BYTES, max_thread_stack_bytes))

    def set_other_limit(kind: int, limits: tuple[int, int], /) -> None:
        # The program's stack does not depend on this limit, which the host's may not let rise.
        if kind != resource.RLIMIT_STACK:
            set_limit(kind, limits)

    limit_stack_size()
    _replace_thread_function("stack_size", limit_stack_size)
    vars(resource)["setrlimit"] = set_other_limit


def _replace_thread_function(name: str, replacement: object) -> None:
    """On some releases, `ctypes` has already imported `threading`, which has its own names."""
    original = vars(_thread)[name]
    for variables in map(vars, (_thread, sys.modules.get("threading", _thread))):
        variables.update(
            {key: replacement for key, value in variables.items() if value is original}
        )


def _follow_recursion_limit() -> None:
    """Python 3.12 and 3.13 limit the nested C calls of each thread to a constant, with no setting.

    Their `PyThreadState` has the remaining count right after `py_recursion_limit`.
    """
    set_recursion_limit, initial_limit = sys.setrecursionlimit, sys.getrecursionlimit()
    get_state = ctypes.PYFUNCTYPE(ctypes.POINTER(ctypes.c_int))(
        ("PyThreadState_Get", ctypes.pythonapi)
    )
    set_recursion_limit(_PROBE_RECURSION_LIMIT)
    index = get_state()[:_STATE_INTEGER_COUNT].index(_PROBE_RECURSION_LIMIT) + 1
    set_recursion_limit(initial_limit)

    def raise_c_call_limit() -> None:
        state, count = get_state(), _C_CALLS_PER_LEVEL * sys.getrecursionlimit()
        state[index] = max(state[index], min(count, _MAX_C_CALL_COUNT))

    def set_both_limits(limit: int, /) -> None:
        set_recursion_limit(limit)
        raise_c_call_limit()

    def wrap_start(start_thread: Callable[..., object]) -> Callable[..., object]:
        def start_with_limit(function: Any, *arguments: Any, **keywords: Any) -> object:
            def run_function(*arguments: Any, **keywords: Any) -> None:
                raise_c_call_limit()
                function(*arguments, **keywords)

            return start_thread(run_function, *arguments, **keywords)

        return start_with_limit

    vars(sys)["setrecursionlimit"] = set_both_limits
    for name in {"start_new_thread", "start_joinable_thread"} & vars(_thread).keys():
        _replace_thread_function(name, wrap_start(vars(_thread)[name]))
