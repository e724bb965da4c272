"""Group commit: collects items while the previous batch is being sent."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class Batcher(Generic[T]):
    """Passes items to `flush` in order, at most `max_count` at a time.

    An item that arrives after a pause is flushed at once. Under load, flushes start at least
    `interval_s` apart, which bounds their fixed cost. Callers bound `len(batcher)`.
    """

    def __init__(
        self, flush: Callable[[list[T]], Awaitable[None]], max_count: int, interval_s: float
    ) -> None:
        self._flush = flush
        self._max_count = max_count
        self._interval_s = interval_s
        self._items: list[T] = []
        self._has_items = asyncio.Event()

    def __len__(self) -> int:
        return len(self._items)

    def add_item(self, item: T) -> None:
        self._items.append(item)
        self._has_items.set()

    async def run(self) -> None:
        """Flush until cancelled. Running this n times keeps up to n flushes in progress."""
        loop = asyncio.get_running_loop()
        while True:
            while not self._items:
                self._has_items.clear()
                await self._has_items.wait()
            batch = self._items[: self._max_count]
            del self._items[: self._max_count]
            next_flush_at = loop.time() + self._interval_s
            await self._flush(batch)
            if len(self._items) < self._max_count:
                await asyncio.sleep(next_flush_at - loop.time())
