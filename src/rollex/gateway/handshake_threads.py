"""Runs TLS handshakes beside the event loop, since OpenSSL releases the GIL for them.

With P-384 one takes 5 ms, and a lost gateway's workers need thousands within a few seconds
(journal/gateway-recovery.md).
"""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

THREAD_COUNT = 2


class HandshakeThreads:
    def __init__(self) -> None:
        # The time that the steps have taken, which may be at the expense of the event loop's core.
        self.busy_s = 0.0
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "handshake")
        self._step_count = 0
        self._has_free_thread = asyncio.Event()
        self._has_free_thread.set()

    async def wait_for_free_thread(self) -> None:
        """Call it before a connection is accepted, so that none waits here in order of arrival."""
        await self._has_free_thread.wait()

    def submit_step(self, run_step: Callable[[], T], on_result: Callable[[T], None]) -> None:
        """`on_result` is called on the event loop."""

        def measure_step() -> tuple[T, float]:
            started_at = time.monotonic()
            return run_step(), time.monotonic() - started_at

        def finish_step(future: asyncio.Future[tuple[T, float]]) -> None:
            self._step_count -= 1
            if self._step_count < THREAD_COUNT:
                self._has_free_thread.set()
            result, duration_s = future.result()
            self.busy_s += duration_s
            on_result(result)

        self._step_count += 1
        if self._step_count >= THREAD_COUNT:
            self._has_free_thread.clear()
        future = asyncio.get_running_loop().run_in_executor(self._executor, measure_step)
        future.add_done_callback(finish_step)
