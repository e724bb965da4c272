"""Runs work that no acknowledgement waits for in slices, between the event loop's other work."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

SLICE_S = 0.0002
# An overloaded event loop makes few iterations, so slices alone would not keep up with the calls.
MAX_DELAY_S = 0.01


class DeferredCalls:
    """Makes calls in order (journal/acknowledgement-latency.md)."""

    def __init__(self) -> None:
        # Each with its deadline.
        self._calls: deque[tuple[Callable[[], None], float]] = deque()

    def add_call(self, call: Callable[[], None]) -> None:
        if not self._calls:
            asyncio.get_running_loop().call_soon(self._run_slice)
        self._calls.append((call, time.monotonic() + MAX_DELAY_S))

    def _run_slice(self) -> None:
        calls, ends_at = self._calls, time.monotonic() + SLICE_S
        try:
            while calls:
                call, _ = calls.popleft()
                call()
                if calls and ends_at <= time.monotonic() < calls[0][1]:
                    break
        finally:
            if calls:
                asyncio.get_running_loop().call_soon(self._run_slice)
