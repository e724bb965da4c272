"""Divides an event loop's time between long steps, such as reads, and its other work."""

import asyncio
import time
from collections import deque

MAX_SLICE_S = 0.02


class TimeSlices:
    """In each iteration of the loop, admits steps for as long as the other work took, or one step.

    So a burst of steps hardly delays the other work, and that work cannot starve them.
    """

    def __init__(self) -> None:
        self._tickets: deque[object] = deque()
        self._ends_at = 0.0
        self._is_first_step = False
        self._is_slice_scheduled = False

    async def wait_for_slice(self) -> None:
        """Callers return in order. They poll, since a wake-up would take an iteration each."""
        self._tickets.append(ticket := object())
        try:
            while self._tickets[0] is not ticket or not self._has_time():
                if not self._is_slice_scheduled:
                    self._is_slice_scheduled = True
                    asyncio.get_running_loop().call_soon(self._start_slice, time.monotonic())
                await asyncio.sleep(0)
        finally:
            self._tickets.remove(ticket)
        self._is_first_step = False

    def _has_time(self) -> bool:
        return self._is_first_step or time.monotonic() < self._ends_at

    def _start_slice(self, scheduled_at: float) -> None:
        now = time.monotonic()
        self._ends_at = now + min(now - scheduled_at, MAX_SLICE_S)
        self._is_first_step = True
        self._is_slice_scheduled = False
