"""Writes and commits a checkpoint after its version is published, while training goes on."""

import asyncio
from collections.abc import Awaitable, Callable

from rollex.learner.batches import CheckpointContent, check_checkpoint_type


async def call_checkpoint_function(function: Callable[[], CheckpointContent]) -> CheckpointContent:
    content = await asyncio.to_thread(function)
    check_checkpoint_type("the checkpoint function's result", content)
    return content


class DeferredCheckpoint:
    """At most one is pending, which bounds memory and commits checkpoints in order."""

    def __init__(self) -> None:
        self._task: asyncio.Task[None] | None = None

    @property
    def is_pending(self) -> bool:
        task = self._task
        return task is not None and not task.done()

    def start(
        self,
        function: Callable[[], CheckpointContent],
        commit: Callable[[CheckpointContent], Awaitable[None]],
    ) -> None:
        async def write_and_commit() -> None:
            await commit(await call_checkpoint_function(function))

        assert self._task is None
        self._task = asyncio.create_task(write_and_commit())

    def raise_error(self) -> None:
        """Raise, once, the exception of a checkpoint that has failed."""
        if self._task is not None and self._task.done():
            task, self._task = self._task, None
            task.result()

    async def wait_for_commit(self) -> None:
        if self._task is not None:
            await asyncio.wait([self._task])
        self.raise_error()

    async def close(self) -> None:
        """The function's thread runs to its end, but its result is not committed."""
        task, self._task = self._task, None
        if task is not None:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
