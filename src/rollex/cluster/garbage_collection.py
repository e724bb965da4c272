"""Schedules the cyclic garbage collector so that its pauses are short, or else rare.

CPython collects when allocations exceed deallocations by a threshold. A server replaces its
connections' futures and timers without moving that count, so each young collection scans the
objects of every connection (journal/registry.md). A timer bounds their number instead.
"""

import asyncio
import gc
import math
import sys
import time
from collections.abc import Callable

YOUNG_COLLECTION_INTERVAL_S = 0.1
# Few cycles outlive a young collection, and a full one pauses a gateway for up to 0.2 ms per
# worker. So it runs only when the heap has grown by this factor, or after this interval.
MAX_HEAP_GROWTH = 2.0
MAX_FULL_COLLECTION_INTERVAL_S = 1800.0
# Counting the heap's blocks visits each of its pools.
_YOUNG_COLLECTIONS_PER_HEAP_CHECK = 20
# CPython's own trigger remains for code that allocates without yielding to the event loop.
_FALLBACK_THRESHOLD = 100_000


def reduce_garbage_collection() -> None:
    """Collect less often, and never scan the objects that exist now. Call it after the imports."""
    gc.freeze()
    gc.set_threshold(_FALLBACK_THRESHOLD)


class GarbageCollector:
    """Without `has_full_collections`, a cycle that outlives a young collection is never freed.

    `estimate_live_blocks` returns the heap blocks that the process's present load needs. Growth
    that it explains causes no full collection.
    """

    def __init__(
        self,
        estimate_live_blocks: Callable[[], int] = lambda: 0,
        *,
        has_full_collections: bool = True,
    ) -> None:
        self._estimate_live_blocks = estimate_live_blocks
        self._young_collection_count = 0
        # Both as of the last full collection.
        self._block_count = math.inf
        self._estimated_block_count = 0
        self._full_collection_due_at = -math.inf if has_full_collections else math.inf

    def start_timer(self) -> None:
        """Collect for as long as the current event loop runs."""
        self.collect_garbage()
        asyncio.get_running_loop().call_later(YOUNG_COLLECTION_INTERVAL_S, self.start_timer)

    def collect_garbage(self) -> None:
        gc.collect(generation=1)
        self._young_collection_count += 1
        if self._young_collection_count % _YOUNG_COLLECTIONS_PER_HEAP_CHECK == 0 and (
            time.monotonic() >= self._full_collection_due_at
            or sys.getallocatedblocks() > self._compute_max_block_count()
        ):
            gc.collect()
            self._full_collection_due_at = time.monotonic() + MAX_FULL_COLLECTION_INTERVAL_S
            self._block_count = sys.getallocatedblocks()
            self._estimated_block_count = self._estimate_live_blocks()

    def _compute_max_block_count(self) -> float:
        added_count = max(0, self._estimate_live_blocks() - self._estimated_block_count)
        return MAX_HEAP_GROWTH * (self._block_count + added_count)
