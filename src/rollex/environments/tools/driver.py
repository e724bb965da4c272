"""The script that the `python` tool runs in the sandbox.

Its standard input is the model's program, after a digit that is 1 for the output of 0.7.0.

It fixes the usual sources of nondeterminism. A program can still reach others, and its episode is
then dropped as irreproducible.
"""

import _ast
import ctypes
import datetime
import os
import random
import sys
import time
from types import ModuleType
from typing import Any

# 2025-01-01 00:00:00 UTC.
_EPOCH_S = 1_735_689_600
_FILE_NAME = "<tool>"
# As in Python 3.12 and later.
_NONE_HASH = 0xFCA86420
_get_none_hash = ctypes.PYFUNCTYPE(ctypes.c_ssize_t, ctypes.c_void_p)(lambda _: _NONE_HASH)
# That of `tp_hash` among the pointers of a `PyTypeObject`.
_HASH_SLOT_INDEX = 15


class _FixedDateTime(datetime.datetime):
    """The original `now` reads the system clock directly."""

    @classmethod
    def now(cls, tz: Any = None) -> Any:
        return cls.fromtimestamp(time.time(), tz)

    @classmethod
    def utcnow(cls) -> Any:
        return cls.now()


def fix_clocks(is_earlier_release: bool) -> None:
    """Each reading advances every clock by 1 ms, so a loop that waits for a clock ends."""
    readings_ms = iter(range(_EPOCH_S * 1000, sys.maxsize))
    for name in ("time", "monotonic", "perf_counter", "process_time", "thread_time"):
        vars(time)[name] = lambda: next(readings_ms) / 1000
        vars(time)[f"{name}_ns"] = lambda: next(readings_ms) * 10**6
    # Without a time as an argument, the originals read the system clock.
    gmtime, localtime, asctime, strftime = time.gmtime, time.localtime, time.asctime, time.strftime
    vars(time).update(
        clock_gettime=lambda _: time.time(),
        clock_gettime_ns=lambda _: time.time_ns(),
        gmtime=lambda seconds=None: gmtime(time.time() if seconds is None else seconds),
        localtime=lambda seconds=None: localtime(time.time() if seconds is None else seconds),
        ctime=lambda seconds=None: asctime(time.localtime(seconds)),
        asctime=lambda value=None: asctime(value or time.localtime()),
        strftime=lambda pattern, value=None: strftime(pattern, value or time.localtime()),
    )
    # Like the originals, they must not become methods of a class such as `logging.Formatter`.
    for name in () if is_earlier_release else ("gmtime", "localtime", "time"):
        vars(time)[name] = staticmethod(vars(time)[name])
    # `repr` of an instance has this name.
    _FixedDateTime.__name__ = "datetime.datetime"
    # `pickle` finds the class by these.
    _FixedDateTime.__module__, _FixedDateTime.__qualname__ = "datetime", "datetime"
    vars(datetime)["datetime"] = _FixedDateTime


def fix_entropy() -> None:
    """NumPy, `secrets` and `uuid` draw their seeds from these functions."""
    entropy, seed_generator = random.Random(0), random.Random.seed

    def set_seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        seed_generator(self, entropy.getrandbits(64) if a is None else a, version)

    random.Random.seed = set_seed  # type: ignore[method-assign]
    vars(random).update(_urandom=entropy.randbytes, seed=set_seed.__get__(vars(random)["_inst"]))
    vars(os).update(urandom=entropy.randbytes, getpid=lambda: 2)
    random.seed()


def fix_hash_of_none() -> None:
    """Before Python 3.12 it is an address, which would decide the order of a set of tuples."""
    if hash(None) != _NONE_HASH:
        slots = ctypes.cast(id(type(None)), ctypes.POINTER(ctypes.c_void_p))
        slots[_HASH_SLOT_INDEX] = ctypes.cast(_get_none_hash, ctypes.c_void_p)


def run_source(source: str) -> None:
    """Print the value of a final expression, as a notebook does."""
    tree: Any = compile(source, _FILE_NAME, "exec", _ast.PyCF_ONLY_AST)
    last = tree.body.pop() if tree.body and isinstance(tree.body[-1], _ast.Expr) else None
    module = sys.modules["__main__"] = ModuleType("__main__")
    exec(compile(tree, _FILE_NAME, "exec"), vars(module))
    if last is not None:
        value = eval(compile(_ast.Expression(last.value), _FILE_NAME, "eval"), vars(module))
        if value is not None:
            print(value)


if __name__ == "__main__":
    is_earlier = sys.stdin.read(1) == "1"
    fix_clocks(is_earlier)
    fix_entropy()
    fix_hash_of_none()
    try:
        run_source(sys.stdin.read())
    except SystemExit as error:
        if not (is_earlier or isinstance(error.code, int | None)):
            print(error.code)
        raise
