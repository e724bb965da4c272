"""Spreads the announcement of a version over time.

Every worker that hears of a version requests it at once. Unpaced, those requests delay a second's
worth of acknowledgements, although the downloads then queue for bandwidth anyway
(journal/publication-burst.md).
"""

import asyncio
import time
from collections.abc import AsyncIterator, Sequence
from typing import TypeVar

T = TypeVar("T")

INTERVAL_PER_WORKER_S = 0.003
# Bounds the delay for the last worker when steps are short or workers are many.
MAX_SHARE_OF_STEP = 0.25
# While the event loop is busier than this, acknowledgements queue, so announcements slow down by up
# to a factor that keeps them within a step (journal/registry.md).
MAX_BUSY_SHARE = 0.7
MAX_SLOWDOWN = 4
# The time over which the busy share is averaged.
_BUSY_WINDOW_S = 0.1
_WORKERS_PER_BURST = 4


class Announcer:
    def __init__(self) -> None:
        self._version = -1
        self._version_seen_at = time.monotonic()
        self._step_s = 0.0

    async def pace_workers(self, version: int, workers: Sequence[T]) -> AsyncIterator[T]:
        """Yield each of `workers` when it is due to hear of `version`."""
        started_at = time.monotonic()
        if version > self._version:
            self._step_s = started_at - self._version_seen_at
            self._version, self._version_seen_at = version, started_at
        max_interval_s = MAX_SHARE_OF_STEP * self._step_s / max(1, len(workers))
        burst_s = _WORKERS_PER_BURST * min(INTERVAL_PER_WORKER_S, max_interval_s)
        # Each second of CPU time moves `paid_at` by 1 / `MAX_BUSY_SHARE` seconds.
        due_at, paid_at, cpu_s = started_at, started_at - _BUSY_WINDOW_S, time.thread_time()
        for count, worker in enumerate(workers, start=1):
            yield worker
            if count % _WORKERS_PER_BURST == 0:
                now, previous_cpu_s, cpu_s = time.monotonic(), cpu_s, time.thread_time()
                paid_at = max(paid_at, now - _BUSY_WINDOW_S)
                paid_at += (cpu_s - previous_cpu_s) / MAX_BUSY_SHARE
                due_at = min(max(due_at + burst_s, paid_at), due_at + MAX_SLOWDOWN * burst_s)
                paid_at = min(paid_at, due_at + _BUSY_WINDOW_S)
                await asyncio.sleep(due_at - now)
