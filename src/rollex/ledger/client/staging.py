"""Keeps blobs in the stores during a long transfer: an upload's finished parts, or a download."""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from typing import Any

from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.blobs import BULK_RECEIPT_LIFETIME_MS, Upload, compute_digest
from rollex.protocol.commands import Command, EndStaging, StageUploads
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.manifests import Artifact
from rollex.protocol.records import RestartPoint
from rollex.transport.backoff import Backoff

# An upload that is faster than this costs no extra command.
STAGING_INTERVAL_S = BULK_RECEIPT_LIFETIME_MS / 1000 / 10
_END_TIMEOUT_S = 2.0
_MAX_PUT_DURATION_S = BULK_RECEIPT_LIFETIME_MS / 1000 - 2 * STAGING_INTERVAL_S
# Well within the lifetime of the first two receipts.
_SPARE_RECEIPT_WAIT_S = STAGING_INTERVAL_S

logger = logging.getLogger(__name__)


class Uploader:
    def __init__(
        self,
        blobs: BlobClient,
        spare_wait_s: float,
        stage_uploads: Callable[[list[bytes]], Awaitable[None]],
        is_announced: bool,
    ) -> None:
        self._is_announced = is_announced
        self._put_blobs = partial(blobs.put_blobs, is_bulk=True, spare_wait_s=spare_wait_s)
        self._stage_uploads = stage_uploads
        self._is_link_slow = False
        self.unstaged_uploads: list[Upload] = []

    async def put_public(self, blobs: Sequence[bytes]) -> Upload:
        return await self._upload_blobs(blobs, is_public=True)

    async def put_private(self, blobs: Sequence[bytes]) -> Upload:
        return await self._upload_blobs(blobs, is_public=False)

    async def _upload_blobs(self, blobs: Sequence[bytes], *, is_public: bool) -> Upload:
        """Once a put has outlasted the receipt of its first blob, stage each blob separately."""
        if not self._is_link_slow or len(blobs) <= 1:
            if self._is_announced:
                await self._stage_uploads([compute_digest(blob) for blob in blobs])
            started_at = time.monotonic()
            upload = await self._put_blobs(blobs, is_public=is_public)
            if time.monotonic() - started_at < _MAX_PUT_DURATION_S or len(blobs) <= 1:
                self.unstaged_uploads.append(upload)
                return upload
            self._is_link_slow = True
        staged_blobs = []
        for blob in blobs:
            upload = await self._upload_blobs([blob], is_public=is_public)
            await self._stage_uploads([])
            staged_blobs += upload.blobs
        # No receipt covers all of them, so the ledger accepts them only while they are staged.
        return Upload(staged_blobs, [])


@contextlib.asynccontextmanager
async def open_uploader(
    ledger: LedgerClient, blobs: BlobClient, spare_wait_s: float, is_announced: bool
) -> AsyncIterator[Uploader]:
    """Submit the command that pins the uploads inside the block."""
    staging_id, is_staged = secrets.randbits(63), False

    async def stage_uploads(digests: list[bytes]) -> None:
        nonlocal is_staged
        uploads: list[Upload] = []
        # Staged uploads make the ledger measure all files, which is too slow for every put.
        if not digests:
            uploads, uploader.unstaged_uploads = uploader.unstaged_uploads, []
        is_staged = True
        await ledger.submit(StageUploads(staging_id, uploads, announced_digests=digests))

    uploader = Uploader(blobs, spare_wait_s, stage_uploads, is_announced)
    task = asyncio.create_task(_renew_staging(lambda: stage_uploads([])))
    try:
        yield uploader
    finally:
        task.cancel()
        if is_staged:
            await _end_staging(ledger, staging_id)


@contextlib.asynccontextmanager
async def pin_artifacts(
    ledger: LedgerClient, artifacts: list[Artifact], timeout_s: float
) -> AsyncIterator[None]:
    """Keep `artifacts` in the stores until the block or the run ends."""
    staging_id = secrets.randbits(63)
    await ledger.submit(StageUploads(staging_id, [], artifacts), timeout_s=timeout_s)
    async with keep_staging(ledger, staging_id):
        yield


@contextlib.asynccontextmanager
async def pin_restart_point(
    ledger: LedgerClient, point: RestartPoint, timeout_s: float
) -> AsyncIterator[None]:
    """Let an `EndRun` in the block start from `point`, however far training has advanced."""
    staging_id = secrets.randbits(63)
    async with keep_staging(ledger, staging_id):
        await ledger.submit(StageUploads(staging_id, [], restart_point=point), timeout_s=timeout_s)
        yield


@contextlib.asynccontextmanager
async def keep_staging(ledger: LedgerClient, staging_id: int) -> AsyncIterator[None]:
    """Renew a staging that exists, and end it with the block."""
    task = asyncio.create_task(_renew_staging(lambda: ledger.submit(StageUploads(staging_id, []))))
    try:
        yield
    finally:
        task.cancel()
        await _end_staging(ledger, staging_id)


async def _renew_staging(stage_uploads: Callable[[], Awaitable[None]]) -> None:
    # After a refusal here, the operation that needs the staging is refused too.
    with contextlib.suppress(RollexError):
        while True:
            await asyncio.sleep(STAGING_INTERVAL_S)
            await stage_uploads()


async def _end_staging(ledger: LedgerClient, staging_id: int) -> None:
    with contextlib.suppress(RollexError):
        await ledger.submit(EndStaging(staging_id), timeout_s=_END_TIMEOUT_S)


async def submit_with_uploads(
    ledger: LedgerClient,
    blobs: BlobClient,
    build_command: Callable[[Uploader], Awaitable[Command[Any]]],
    *,
    is_announced: bool = False,
) -> None:
    """Submit a command, and upload again if a store restarted before it committed.

    With `is_announced`, the ledger learns of each put first, so that it can release an interrupted
    upload before its receipts expire. That costs a log entry for each put.
    """
    backoff, spare_wait_s = Backoff(), 0.0
    while True:
        try:
            async with open_uploader(ledger, blobs, spare_wait_s, is_announced) as uploader:
                await ledger.submit(await build_command(uploader))
            return
        except RefusedError as error:
            if error.reason is not Reason.INVALID_RECEIPT:
                raise
            logger.warning("repeating an upload: %s", error)
            # With only two receipts, each attempt would depend on the same restarting store.
            spare_wait_s = _SPARE_RECEIPT_WAIT_S
            await backoff.sleep()
