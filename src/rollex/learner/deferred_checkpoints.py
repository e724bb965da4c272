"""Writes and commits a checkpoint after its version is published, while training goes on."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Awaitable, Callable

from rollex.learner.batches import CheckpointContent, ExternalCheckpoint, check_checkpoint_type
from rollex.learner.checkpoints import WritingMarker, call_keeping_marker
from rollex.learner.ranks import fetch_run
from rollex.learner.uncommitted import (
    Origin,
    delete_record,
    list_superseded_uris,
    uncommitted_paths,
)
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.commands import ReleaseCheckpoint
from rollex.protocol.errors import ConfigError, Reason, RefusedError, RollexError
from rollex.protocol.queries import ListNeededCheckpoints

logger = logging.getLogger(__name__)

# For the ledger calls of a trainer that is exiting, which must not wait through an outage.
_EXIT_TIMEOUT_S = 10.0


async def call_checkpoint_function(function: Callable[[], CheckpointContent]) -> CheckpointContent:
    content = await asyncio.to_thread(function)
    check_checkpoint_type("the checkpoint function's result", content)
    return content


async def release_checkpoint(ledger: LedgerClient, checkpoint: object) -> None:
    """Have `list_released_checkpoints` list an external checkpoint that will not be committed."""
    if isinstance(checkpoint, ExternalCheckpoint):
        try:
            await ledger.submit(ReleaseCheckpoint(checkpoint.uri), timeout_s=_EXIT_TIMEOUT_S)
        except RollexError as error:
            logger.warning("checkpoint %s may never be released: %s", checkpoint.uri, error)
        else:
            delete_record(checkpoint.uri)


async def claim_checkpoint(checkpoint: object) -> None:
    """Keep the record of `checkpoint` until its commit, and delete those of other new paths."""
    if isinstance(checkpoint, ExternalCheckpoint):
        uncommitted_paths.unclaimed_uris.discard(checkpoint.uri)
    if uncommitted_paths.unclaimed_uris:
        await asyncio.to_thread(uncommitted_paths.delete_unclaimed_records)


@contextlib.asynccontextmanager
async def release_superseded(
    ledger: LedgerClient, checkpoint: object, origin: Origin
) -> AsyncIterator[None]:
    """After the block has committed `checkpoint`, release what earlier sessions did not commit."""
    await claim_checkpoint(checkpoint)
    yield
    if isinstance(checkpoint, ExternalCheckpoint):
        delete_record(checkpoint.uri)
        for uri in await asyncio.to_thread(list_superseded_uris, checkpoint.uri, origin):
            await release_checkpoint(ledger, ExternalCheckpoint(uri, bytes(32)))


@contextlib.asynccontextmanager
async def release_when_fenced(ledger: LedgerClient, checkpoint: object) -> AsyncIterator[None]:
    try:
        yield
    except RefusedError as error:
        if error.reason is Reason.FENCED:
            await release_checkpoint(ledger, checkpoint)
        raise


@contextlib.asynccontextmanager
async def refuse_reused_uri(ledger: LedgerClient, checkpoint: object) -> AsyncIterator[None]:
    """Raise after the block has committed a checkpoint that overwrote a needed one.

    A refusal before the commit would leave the run with no checkpoint that matches its file.
    """
    overwritten_versions = []
    if isinstance(checkpoint, ExternalCheckpoint):
        overwritten_versions = [
            needed.version
            for needed in await ledger.query(ListNeededCheckpoints())
            if needed.location == checkpoint.uri and needed.digest != checkpoint.digest
        ]
    yield
    if overwritten_versions:
        raise ConfigError(
            f"{checkpoint} is committed, but has overwritten the checkpoint of version "
            f"{overwritten_versions[-1]}, which the run or a backup needed; use a new URI for each "
            "checkpoint, as create_checkpoint_path does"
        )


class DeferredCheckpoint:
    """At most one is pending, which bounds memory and commits checkpoints in order.

    A function that runs after the trainer has received the next step's samples may read that
    step's update. Its commit is then held until the next version is published, so that a restart
    from it recomputes and checks that version, instead of training on the samples twice.
    """

    def __init__(self, ledger: LedgerClient) -> None:
        self._ledger = ledger
        self._write_task: asyncio.Task[tuple[CheckpointContent, WritingMarker | None]] | None = None
        self._task: asyncio.Task[None] | None = None
        # The URI of the last function's result, and those released since that function's start.
        self._uri: str | None = None
        self._released_uris: set[str] = set()
        self._version = 0
        self._is_written, self._may_commit = asyncio.Event(), asyncio.Event()

    @property
    def is_pending(self) -> bool:
        task = self._task
        return task is not None and not task.done()

    @property
    def is_held(self) -> bool:
        """Whether the function has returned, and the commit waits for the next version."""
        return self.is_pending and self._is_written.is_set() and not self._may_commit.is_set()

    def start(
        self,
        version: int,
        function: Callable[[], CheckpointContent],
        commit: Callable[[CheckpointContent], Awaitable[None]],
    ) -> None:
        async def write_and_commit() -> None:
            try:
                content, marker = await write_task
            finally:
                is_written.set()
            try:
                await commit_content(content, marker)
            finally:
                if marker is not None:
                    marker.release_lock()

        async def commit_content(content: CheckpointContent, marker: WritingMarker | None) -> None:
            check_checkpoint_type("the checkpoint function's result", content)
            if isinstance(content, ExternalCheckpoint):
                if content.uri in self._released_uris:
                    raise ConfigError(
                        f"the checkpoint function returned {content.uri}, which was released for "
                        "deletion while it ran; use a new URI, as create_checkpoint_path does"
                    )
                self._uri = content.uri
            await self._may_commit.wait()
            async with release_when_fenced(self._ledger, content):
                if marker is not None:
                    # After the run's end the ledger refuses a release, so the marker must stay.
                    await fetch_run(self._ledger)
                    await asyncio.to_thread(marker.remove_files)
                await commit(content)

        assert self._task is None
        self._version, self._uri, self._released_uris = version, None, set()
        self._is_written = is_written = asyncio.Event()
        self._may_commit.set()
        write = asyncio.to_thread(call_keeping_marker, function)
        self._write_task = write_task = asyncio.create_task(write)
        self._task = asyncio.create_task(write_and_commit())

    def hold_commit(self, step: int) -> None:
        """Call before the trainer receives samples of `step`, if its version is not published."""
        if step == self._version and not self._is_written.is_set():
            self._may_commit.clear()

    def allow_commit(self) -> None:
        self._may_commit.set()

    def select_deletable_uris(self, released_uris: set[str]) -> set[str]:
        """A function may reuse a released URI, which must not be both deleted and committed."""
        self._released_uris |= released_uris
        return released_uris - {self._uri}

    def raise_error(self) -> None:
        """Raise, once, the exception of a checkpoint that has failed."""
        if self._task is not None and self._task.done():
            task, self._task = self._task, None
            task.result()

    async def wait_until_committed_or_held(self) -> None:
        if self._task is not None:
            await self._is_written.wait()
        if not self.is_held:
            await self.wait_for_commit()

    async def wait_for_commit(self) -> None:
        self.allow_commit()
        if self._task is not None:
            await asyncio.wait([self._task])
        self.raise_error()

    async def close(self) -> None:
        """Commit a pending checkpoint, or release a held one. Its thread cannot be stopped."""
        task, self._task = self._task, None
        if task is None or self._write_task is None:
            return
        try:
            await asyncio.wait([self._write_task])
            if self._may_commit.is_set():
                await asyncio.wait_for(task, _EXIT_TIMEOUT_S)
            else:
                task.cancel()
                await release_checkpoint(self._ledger, self._write_task.result()[0])
        except Exception as error:
            logger.warning("checkpoint %s may not be committed: %r", self._uri or "data", error)
        finally:
            task.cancel()
