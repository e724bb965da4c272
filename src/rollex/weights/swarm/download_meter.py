"""Counts the bytes that a worker downloads from all sources, and caps their rate."""

import asyncio
import math
import time
from collections.abc import AsyncGenerator

# A reader pauses after this much traffic, so that its timeouts see steady progress.
_TURN_S = 0.05


class DownloadMeter:
    """A reader that pauses slows its sender down once the socket's buffers are full."""

    def __init__(self, max_bytes_per_s: float | None = None) -> None:
        self.byte_count = 0
        self.max_bytes_per_s = max_bytes_per_s or math.inf
        # When the bytes so far would have arrived at the capped rate.
        self._idle_at = 0.0
        self._is_resumed = asyncio.Event()
        self._is_resumed.set()

    def set_paused(self, is_paused: bool) -> None:
        """A pause suspends every reader of `pace_bytes`, whatever it downloads."""
        (self._is_resumed.clear if is_paused else self._is_resumed.set)()

    async def wait_until_resumed(self) -> None:
        await self._is_resumed.wait()

    def record_bytes(self, byte_count: int) -> float:
        """Return for how many seconds the reader must pause."""
        self.byte_count += byte_count
        if self.max_bytes_per_s == math.inf:
            return 0.0
        now = time.monotonic()
        self._idle_at = max(self._idle_at, now - _TURN_S) + byte_count / self.max_bytes_per_s
        return max(0.0, self._idle_at - now)

    async def pace_bytes(self, data: bytes) -> AsyncGenerator[bytes, None]:
        """Record `data`, and yield it in parts at the capped rate."""
        part_size = max(1, int(min(len(data), _TURN_S * self.max_bytes_per_s)))
        for start in range(0, len(data), part_size):
            part = data[start : start + part_size]
            if delay_s := self.record_bytes(len(part)):
                await asyncio.sleep(delay_s)
            await self.wait_until_resumed()
            yield part
