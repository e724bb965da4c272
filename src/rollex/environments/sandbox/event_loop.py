"""Lets a program run `asyncio` tasks and timers under the sandbox's system call filter.

A standard event loop needs `epoll`, and a socket pair through which threads and signals wake it.
The filter refuses both. A program has no sockets or signals, so its loop waits on a lock.
"""

import contextlib
from _thread import allocate_lock
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType

_MODULE_NAME = "asyncio.selector_events"


class _SleepingSelector:
    """A selector with which no descriptor can be registered."""

    def __init__(self) -> None:
        self._lock = allocate_lock()

    def select(self, timeout_s: float | None) -> list[object]:
        self._lock.acquire(timeout=-1 if timeout_s is None else timeout_s)
        return []

    def wake(self) -> None:
        with contextlib.suppress(RuntimeError):
            self._lock.release()

    def close(self) -> None:
        pass


class _EventLoopLoader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        # A copy, so that the program's own `selectors` is unchanged.
        selectors = ModuleType("selectors")
        vars(selectors).update(vars(module.selectors), DefaultSelector=_SleepingSelector)
        vars(module)["selectors"] = selectors
        loop_class = module.BaseSelectorEventLoop
        loop_class._make_self_pipe = loop_class._close_self_pipe = lambda _loop: None
        loop_class._write_to_self = lambda loop: loop._selector and loop._selector.wake()


class EventLoopFinder:
    """For `sys.meta_path`, so that only a program that imports `asyncio` spends time on it."""

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target) if name == _MODULE_NAME else None
        if spec is not None and isinstance(spec.loader, SourceFileLoader):
            spec.loader = _EventLoopLoader(name, spec.loader.path)
        return spec
