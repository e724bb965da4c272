"""Limits on a cache's concurrent fetches, so that no worker and no file takes all of them."""

import asyncio
from collections.abc import Hashable
from weakref import WeakValueDictionary

MAX_CONCURRENT_FETCHES = 32
MAX_FETCHES_PER_FILE = 16
MAX_FETCHES_PER_WORKER = 4


class KeyedSemaphores:
    """One semaphore for each key, which exists while a caller holds a reference to it."""

    def __init__(self, slot_count: int) -> None:
        self._slot_count = slot_count
        self._semaphores: WeakValueDictionary[Hashable, asyncio.Semaphore] = WeakValueDictionary()

    def get_semaphore(self, key: Hashable) -> asyncio.Semaphore:
        return self._semaphores.setdefault(key, asyncio.Semaphore(self._slot_count))
