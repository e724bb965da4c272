"""Ends a learner's wait once its session or its run has ended."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable

from rollex.protocol.errors import RollexError

POLL_INTERVAL_S = 2.0


@contextlib.asynccontextmanager
async def abort_when_fenced(check_session: Callable[[], Awaitable[object]]) -> AsyncIterator[None]:
    """Raise the refusal of `check_session` if the block waits or fails after the session's end.

    A newer learner or run may have freed the data that the block reads. The read then fails, or
    waits for a store or a cell that is down. After any error but FENCED a supervisor restarts this
    learner, and so fences the newer one.
    """
    deadline = asyncio.timeout(None)

    async def poll_session() -> None:
        with contextlib.suppress(RollexError):
            while True:
                await asyncio.sleep(POLL_INTERVAL_S)
                await check_session()
        deadline.reschedule(0)

    try:
        async with deadline:
            polling = asyncio.create_task(poll_session())
            try:
                yield
            finally:
                polling.cancel()
    except (RollexError, TimeoutError):
        await check_session()
        raise
