"""A priority queue of digests, for a store's garbage checks and repairs."""

import heapq
import itertools

DIGESTS_PER_BATCH = 256


class DigestSchedule:
    """Batches of digests, each due at some time."""

    def __init__(self) -> None:
        # The cyclic garbage collector stops visiting a tuple that holds no container.
        self._heap: list[tuple[float, int, tuple[bytes, ...]]] = []
        self._order = itertools.count()

    def add_digests(self, due_at: float, digests: list[bytes]) -> None:
        for offset in range(0, len(digests), DIGESTS_PER_BATCH):
            batch = tuple(digests[offset : offset + DIGESTS_PER_BATCH])
            heapq.heappush(self._heap, (due_at, next(self._order), batch))

    def limit_due_times(self, max_due_at: float) -> None:
        self._heap = [
            (min(due_at, max_due_at), order, batch) for due_at, order, batch in self._heap
        ]
        heapq.heapify(self._heap)

    def is_due(self, now: float) -> bool:
        return bool(self._heap) and self._heap[0][0] < now

    def pop_batch(self, now: float, max_count: int = DIGESTS_PER_BATCH) -> tuple[bytes, ...]:
        """Return a batch that was due before `now`, or an empty one."""
        if not self.is_due(now):
            return ()
        due_at, order, batch = self._heap[0]
        if len(batch) > max_count:
            self._heap[0] = (due_at, order, batch[max_count:])
        else:
            heapq.heappop(self._heap)
        return batch[:max_count]
