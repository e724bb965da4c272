"""The event loop, limits and signal handling that every process shares."""

import asyncio
import contextlib
import logging
import signal
import sys
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

T = TypeVar("T")

MAX_OPEN_FILES = 2**20
# macOS reports no hard limit but refuses more than this.
_FALLBACK_OPEN_FILES = 10_240
TASK_RESTART_DELAY_S = 1.0

_logger = logging.getLogger(__name__)


def run_event_loop(main: Coroutine[Any, Any, T]) -> T:
    """Run `main` on uvloop, with the open-file limit raised as far as it goes."""
    if sys.platform == "win32":
        return asyncio.run(main)
    import resource

    import uvloop

    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    for limit in (hard_limit, MAX_OPEN_FILES, _FALLBACK_OPEN_FILES):
        if limit > soft_limit:
            with contextlib.suppress(ValueError, OSError):
                resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))
                break
    return uvloop.run(main)


async def run_with_restarts(run: Callable[[], Awaitable[None]], name: str) -> None:
    """Call `run` until it returns, and log each exception. For a task that nothing awaits."""
    while True:
        try:
            return await run()
        except Exception:
            _logger.exception("%s failed, and restarts in %g s", name, TASK_RESTART_DELAY_S)
        await asyncio.sleep(TASK_RESTART_DELAY_S)


async def run_until_signal(main: Coroutine[Any, Any, T]) -> T | None:
    """Run `main`. The first SIGINT, SIGTERM or SIGHUP cancels it, and then the result is None.

    Later signals are ignored, so that they cannot interrupt the clean-up. Not for Windows.
    """
    task = asyncio.create_task(main)

    def cancel_once() -> None:
        if not task.cancelling():
            task.cancel()

    signal_numbers = [signal.SIGINT, signal.SIGTERM]
    # A closed terminal sends SIGHUP, which stays ignored under `nohup`.
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
        signal_numbers.append(signal.SIGHUP)
    for signal_number in signal_numbers:
        asyncio.get_running_loop().add_signal_handler(signal_number, cancel_once)
    await asyncio.wait([task])
    return None if task.cancelled() else task.result()
