"""Interleaves long work with the requests that an event loop answers directly."""

import asyncio


class StepGate:
    """Admits one step of work per event-loop iteration, however many tasks have one ready."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    async def wait_for_step(self) -> None:
        async with self._lock:
            await asyncio.sleep(0)

GATE = StepGate()
