"""Waiting for a condition without fixed sleeps."""

import asyncio
from collections.abc import Callable

POLL_INTERVAL_S = 0.01


async def wait_until(condition: Callable[[], object], timeout_s: float = 30.0) -> None:
    """Return once `condition()` is true. Raise TimeoutError after `timeout_s`."""
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(POLL_INTERVAL_S)
