"""How long the calls to one service have gone unanswered."""

import math
import time
from collections.abc import Awaitable
from typing import TypeVar

from prometheus_client import Histogram

T = TypeVar("T")


class CallTracker:
    def __init__(self, durations: Histogram | None = None) -> None:
        self._durations = durations
        # Of the unanswered calls.
        self._start_times: list[float] = []
        self._answered_at = -math.inf
        self._last_duration_s = 0.0

    async def track_call(self, call: Awaitable[T]) -> T:
        """Await `call`, which retries until it succeeds."""
        self._start_times.append(started_at := time.monotonic())
        result = await call
        self._start_times.remove(started_at)
        self._answered_at = time.monotonic()
        self._last_duration_s = self._answered_at - started_at
        if self._durations is not None:
            self._durations.observe(self._last_duration_s)
        return result

    def get_stall_s(self) -> float:
        """Return how long the oldest call in progress has been unanswered."""
        now = time.monotonic()
        return now - min(self._start_times, default=now)

    def get_latency_s(self) -> float:
        return max(self._last_duration_s, self.get_stall_s())

    def get_answer_age_s(self) -> float:
        return time.monotonic() - self._answered_at
