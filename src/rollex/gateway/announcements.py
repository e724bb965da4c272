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
_WORKERS_PER_BURST = 4


async def pace_workers(workers: Sequence[T], step_duration_s: float) -> AsyncIterator[T]:
    """Yield each of `workers` when its announcement is due."""
    started_at = time.monotonic()
    max_interval_s = MAX_SHARE_OF_STEP * step_duration_s / max(1, len(workers))
    interval_s = min(INTERVAL_PER_WORKER_S, max_interval_s)
    for count, worker in enumerate(workers, start=1):
        yield worker
        delay_s = started_at + count * interval_s - time.monotonic()
        # Even a sleep of 0 takes an iteration of the event loop, which an overload makes long.
        if count % _WORKERS_PER_BURST == 0 and delay_s > 0:
            await asyncio.sleep(delay_s)
