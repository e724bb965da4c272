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

INTERVAL_PER_WORKER_S = 0.004
# Bounds the delay for the last worker when steps are short or workers are many.
MAX_SHARE_OF_STEP = 0.25
# A timer that is later than this shows an overloaded event loop. Announcements then pause for a
# multiple of the excess, for up to this share of a step in all (journal/registry.md).
MAX_LOOP_LAG_S = 0.005
PAUSE_PER_LAG = 4
MAX_PAUSED_SHARE_OF_STEP = 0.6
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
        interval_s = min(INTERVAL_PER_WORKER_S, max_interval_s)
        paused_s, max_paused_s = 0.0, MAX_PAUSED_SHARE_OF_STEP * self._step_s
        for count, worker in enumerate(workers, start=1):
            yield worker
            if count % _WORKERS_PER_BURST == 0:
                due_at = started_at + count * interval_s + paused_s
                await asyncio.sleep(due_at - time.monotonic())
                excess_lag_s = max(0.0, time.monotonic() - due_at - MAX_LOOP_LAG_S)
                paused_s = min(paused_s + PAUSE_PER_LAG * excess_lag_s, max_paused_s)
