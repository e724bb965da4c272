"""Schedules the cyclic garbage collector so that its pauses are short, or else rare.

CPython collects when allocations exceed deallocations by a threshold. A server replaces its
connections' futures and timers without moving that count, so each young collection scans the
objects of every connection (journal/registry.md). A timer bounds their number instead.
"""

import asyncio
import gc
import sys
import time

YOUNG_COLLECTION_INTERVAL_S = 0.1
# A full collection frees the cycles that outlived a young one, such as those of closed connections.
# It runs when the heap has grown by this factor, and otherwise for this share of the time.
MAX_HEAP_GROWTH = 2.0
MAX_FULL_COLLECTION_TIME_SHARE = 0.0002
# Counting the heap's blocks visits each of its pools.
_YOUNG_COLLECTIONS_PER_HEAP_CHECK = 20
# CPython's own trigger remains for code that allocates without yielding to the event loop.
_FALLBACK_THRESHOLD = 100_000


def reduce_garbage_collection() -> None:
    """Collect less often, and never scan the objects that exist now. Call it after the imports."""
    gc.freeze()
    gc.set_threshold(_FALLBACK_THRESHOLD)


class GarbageCollector:
    def __init__(self) -> None:
        self._young_collection_count = 0
        self._max_block_count = 0.0
        self._full_collection_due_at = 0.0

    def start_timer(self) -> None:
        """Collect for as long as the current event loop runs."""
        self.collect_garbage()
        asyncio.get_running_loop().call_later(YOUNG_COLLECTION_INTERVAL_S, self.start_timer)

    def collect_garbage(self) -> None:
        gc.collect(generation=1)
        self._young_collection_count += 1
        if self._young_collection_count % _YOUNG_COLLECTIONS_PER_HEAP_CHECK == 0 and (
            time.monotonic() >= self._full_collection_due_at
            or sys.getallocatedblocks() > self._max_block_count
        ):
            self._collect_all_generations()

    def _collect_all_generations(self) -> None:
        # CPU time, because a pause of the whole process must not postpone the next collection.
        started_cpu_s = time.thread_time()
        gc.collect()
        interval_s = (time.thread_time() - started_cpu_s) / MAX_FULL_COLLECTION_TIME_SHARE
        self._full_collection_due_at = time.monotonic() + interval_s
        self._max_block_count = MAX_HEAP_GROWTH * sys.getallocatedblocks()
