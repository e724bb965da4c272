"""Run time, and the per-machine effects on time: freezes and wall-clock skew."""

import asyncio
import math
import time
import types
from collections.abc import Coroutine, Generator
from contextvars import Context, ContextVar
from typing import Any, TypeVar

T = TypeVar("T")

# Every task of a machine inherits these from the machine's first task.
AWAKE_EVENT: ContextVar[asyncio.Event | None] = ContextVar("awake_event", default=None)
CLOCK_SKEW_S: ContextVar[float] = ContextVar("clock_skew_s", default=0.0)


class RunClock:
    """Seconds from the start of the run: minus infinity until `start` sets time 0."""

    def __init__(self) -> None:
        self.started_at = math.inf
        self._is_set = asyncio.Event()

    def start(self, started_at: float) -> None:
        self.started_at = started_at
        self._is_set.set()

    def get_time_s(self) -> float:
        return time.monotonic() - self.started_at

    async def sleep_until(self, time_s: float) -> None:
        await self._is_set.wait()
        await asyncio.sleep(max(0.0, time_s - self.get_time_s()))


def install_clock_skew() -> None:
    """Make `time.time` in this process add the calling machine's `CLOCK_SKEW_S`."""
    read_clock = time.time
    time.time = lambda: read_clock() + CLOCK_SKEW_S.get()


def create_freezable_task(
    loop: asyncio.AbstractEventLoop, coroutine: Any, **options: Any
) -> asyncio.Task[Any]:
    """A task factory whose tasks take no step while their `AWAKE_EVENT` is clear."""
    context: Context | None = options.get("context")
    awake = AWAKE_EVENT.get() if context is None else context.get(AWAKE_EVENT)
    if awake is None:
        return asyncio.Task(coroutine, loop=loop, **options)
    task = asyncio.Task(_run_while_awake(coroutine, awake), loop=loop, **options)
    # A task that is cancelled before its first step never starts the inner coroutine.
    task.add_done_callback(lambda _: coroutine.close())
    return task


async def _run_while_awake(coroutine: Coroutine[Any, Any, T], awake: asyncio.Event) -> T:
    return await _step_while_awake(coroutine, awake)


@types.coroutine
def _step_while_awake(
    coroutine: Coroutine[Any, Any, T], awake: asyncio.Event
) -> Generator[Any, None, T]:
    error: BaseException | None = None
    while True:
        while not awake.is_set():
            try:
                yield from awake.wait().__await__()
            except asyncio.CancelledError as cancellation:
                # A timeout that expires during the freeze is delivered after it.
                error = cancellation
        try:
            future = coroutine.send(None) if error is None else coroutine.throw(error)
        except StopIteration as stop:
            result: T = stop.value
            return result
        try:
            yield future
            error = None
        except (asyncio.CancelledError, Exception) as thrown:
            error = thrown
