"""Group commit: collects items while the previous batch is being sent."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class Batcher(Generic[T]):
    """Passes items to `flush` in order, at most `max_count` at a time.

    An item that arrives after a pause is flushed at once. Under load, flushes start at least
    `interval_s` apart, which bounds their fixed cost, unless the batch is full or has an urgent
    item. Callers bound `len(batcher)`.
    """

    def __init__(
        self, flush: Callable[[list[T]], Awaitable[None]], max_count: int, interval_s: float
    ) -> None:
        self.interval_s = interval_s
        self._flush = flush
        self._max_count = max_count
        self._items: list[T] = []
        self._is_due = asyncio.Event()
        self._next_flush_at = -math.inf
        self._timer: asyncio.TimerHandle | None = None

    def __len__(self) -> int:
        return len(self._items)

    def add_item(self, item: T, *, is_urgent: bool = False) -> None:
        self._items.append(item)
        if is_urgent or len(self._items) >= self._max_count:
            self._is_due.set()
        elif len(self._items) == 1:
            loop = asyncio.get_running_loop()
            delay_s = max(0.0, self._next_flush_at - loop.time())
            self._timer = loop.call_later(delay_s, self._is_due.set)

    async def run(self) -> None:
        """Flush until cancelled. Running this n times keeps up to n flushes in progress."""
        loop = asyncio.get_running_loop()
        while True:
            # Another call of `run` may take the items before this one resumes.
            while not self._is_due.is_set():
                await self._is_due.wait()
            batch = self._items[: self._max_count]
            del self._items[: self._max_count]
            if not self._items:
                self._is_due.clear()
            if self._timer is not None:
                self._timer.cancel()
            self._next_flush_at = loop.time() + self.interval_s
            await self._flush(batch)
