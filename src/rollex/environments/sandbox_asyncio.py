"""Lets a program run `asyncio` tasks and timers under the sandbox's system call filter.

A standard event loop needs `epoll`, and a socket pair through which threads and signals wake it.
The filter refuses both. A program has no sockets, threads or signals, so its loop only sleeps.
"""

import time
from collections.abc import Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType

_MODULE_NAME = "asyncio.selector_events"
# Without a timer the loop is deadlocked, and the sandbox's timeout ends the program.
_IDLE_SLEEP_S = 60


class _SleepingSelector:
    """A selector with which no descriptor can be registered."""

    def select(self, timeout_s: float | None) -> list[object]:
        if timeout_s != 0:
            time.sleep(_IDLE_SLEEP_S if timeout_s is None else timeout_s)
        return []

    def close(self) -> None:
        pass


class _EventLoopLoader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        # A copy, so that the program's own `selectors` is unchanged.
        selectors = ModuleType("selectors")
        vars(selectors).update(vars(module.selectors), DefaultSelector=_SleepingSelector)
        vars(module)["selectors"] = selectors
        for name in ("_make_self_pipe", "_close_self_pipe", "_write_to_self"):
            setattr(module.BaseSelectorEventLoop, name, lambda _loop: None)


class EventLoopFinder:
    """For `sys.meta_path`, so that only a program that imports `asyncio` spends time on it."""

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target) if name == _MODULE_NAME else None
        if spec is not None and isinstance(spec.loader, SourceFileLoader):
            spec.loader = _EventLoopLoader(name, spec.loader.path)
        return spec
