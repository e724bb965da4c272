"""Stores snapshots and merged deltas in the background. See journal/long-lived-bases.md."""

import asyncio
import contextlib
import logging
import mmap
import tempfile
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from rollex.learner.ranks import fetch_run
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.staging import Uploader, pin_artifacts
from rollex.protocol.cells import AUDIT_GRACE_VERSIONS, get_oldest_kept_version
from rollex.protocol.commands import (
    AddMergedDelta,
    AddSnapshot,
    Command,
    ReserveSpace,
    StoredArtifact,
)
from rollex.protocol.errors import RefusedError, RollexError
from rollex.protocol.manifests import (
    Artifact,
    Manifest,
    Weights,
    estimate_step_delta_bytes,
    list_snapshots,
)
from rollex.protocol.queries import RunView
from rollex.protocol.records import DiskReservation
from rollex.weights.cache.routes import find_cheapest_route
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import fetch_weights, store_file
from rollex.weights.publisher import merge_route, store_snapshot

logger = logging.getLogger(__name__)

# A file is replaced once the step deltas since its version total this share of its size. No merged
# delta is larger than this share of a snapshot, so the slowest link gets it within one base's time.
_REPLACEMENT_SHARE = 0.5
_PIN_TIMEOUT_S = 60.0

Submit = Callable[[Callable[[Uploader], Awaitable[Command[Any]]]], Awaitable[None]]


class BasePublisher:
    """A base is a version with a snapshot. Merged deltas lead from each base to a recent version.

    It keeps no state that matters: every decision follows from the manifest.
    """

    def __init__(
        self,
        ledger: LedgerClient,
        source: BlobSource,
        submit: Submit,
        reserve_space: Callable[[int, DiskReservation], Awaitable[None]],
        *,
        interval: int,
        byte_scale: float,
    ) -> None:
        self._ledger = ledger
        self._source = source
        self._submit = submit
        self._reserve_space = reserve_space
        self._interval = interval
        self._byte_scale = byte_scale
        # Nothing is due before this version.
        self._next_version = 0
        self._task: asyncio.Task[None] | None = None
        self._is_file_unused = asyncio.Event()
        self._is_file_unused.set()

    def follow_version(self, epoch: int, weights: Weights) -> None:
        """Start storing what is due at the published `weights`, unless an upload is running."""
        if weights.version >= self._next_version and (self._task is None or self._task.done()):
            self._is_file_unused = is_file_unused = asyncio.Event()
            if weights.path is None:
                is_file_unused.set()
            self._task = asyncio.create_task(self._store_due_files(epoch, weights))
            self._task.add_done_callback(lambda _: is_file_unused.set())

    async def wait_until_file_is_unused(self) -> None:
        """Return once no upload reads a trainer's file, which the trainer may then rewrite."""
        await self._is_file_unused.wait()

    async def wait_for_uploads(self) -> None:
        if self._task is not None:
            await asyncio.wait([self._task])

    async def release_step_deltas(self, epoch: int) -> None:
        """Finish the running upload, and free the deltas that late or lost ones have left.

        The window moves only with a publication, so that takes a base of its oldest version.
        """
        await self.wait_for_uploads()
        manifest = (await fetch_run(self._ledger)).manifest
        version = get_oldest_kept_version(manifest.min_context_version)
        starts = [each.version for each in manifest.artifacts if not each.is_step_delta]
        start_version = max((each for each in starts if each <= version), default=version)
        # No space is reserved for a snapshot beside both an older and a newer one.
        has_space = list_snapshots(manifest.artifacts)[-1].version < version
        if has_space and version + 1 - start_version >= self._interval:
            weights = await fetch_weights(self._source, manifest, version)
            await self._submit(partial(self._build_snapshot_command, epoch, weights))

    async def close(self) -> None:
        if self._task is not None:
            self._task.cancel()
        await self.wait_for_uploads()
        self._next_version = 0

    async def _store_due_files(self, epoch: int, weights: Weights) -> None:
        try:
            view, version = await fetch_run(self._ledger), weights.version
            has_disk_limit = view.settings.retention.disk_limit_mb is not None
            base = list_snapshots(view.manifest.artifacts)[-1]
            base_due, merge_due = plan_versions(view.manifest, self._interval, has_disk_limit)
            self._next_version = min(base_due, merge_due)
            if version < self._next_version:
                return
            delay_versions = version - self._next_version
            is_late = has_disk_limit and delay_versions > 0
            if is_late and not await self._has_window_space(view, delay_versions):
                return
            # Without space for a copy, the next publication waits for the whole upload.
            with contextlib.suppress(OSError):
                weights = await copy_mapped_weights(weights)
                self._is_file_unused.set()
            is_merged = await self._add_merged_delta(epoch, base.version, weights)
            if is_merged and version < base_due:
                return
            if is_merged and is_late and not await self._has_window_space(view, delay_versions):
                return
            await self._submit(partial(self._build_snapshot_command, epoch, weights))
            if is_merged:
                await self._extend_old_deltas(epoch, base.version, weights)
        except (RollexError, OSError) as error:
            logger.warning("no snapshot or merged delta of version %d: %s", weights.version, error)

    async def _has_window_space(self, view: RunView, delay_versions: int) -> bool:
        """Return whether the step deltas fit that are added until the window starts at a new base.

        Otherwise that base would only take the space that `release_step_deltas` needs.
        """
        version_count = view.settings.context_lag_limit + AUDIT_GRACE_VERSIONS
        # Deltas vary in size, and sample records grow meanwhile. A slightly late base needs little
        # more space than a punctual one, and a full margin would skip every base after a recovery.
        version_count += min(version_count, delay_versions)
        byte_count = version_count * estimate_step_delta_bytes(view.manifest.artifacts)
        try:
            # With `problem_bytes`, the command only checks that so many more bytes fit.
            await self._ledger.submit(ReserveSpace(DiskReservation(), problem_bytes=byte_count))
        except RefusedError:
            return False
        return True

    async def _extend_old_deltas(self, epoch: int, base_version: int, weights: Weights) -> None:
        """Merge from each base before `base_version`, newest first, while the ledger lists one."""
        while True:
            artifacts = (await fetch_run(self._ledger)).manifest.artifacts
            bases = {each.base_version or 0 for each in artifacts if each.is_merged_delta}
            base_version = max((each for each in bases if each < base_version), default=-1)
            if base_version < 0 or not await self._add_merged_delta(epoch, base_version, weights):
                return

    async def _add_merged_delta(self, epoch: int, base_version: int, weights: Weights) -> bool:
        """Return False if the delta is too large to be worthwhile, or for `disk_limit_mb`."""
        manifest = (await fetch_run(self._ledger)).manifest
        max_bytes = _REPLACEMENT_SHARE * len(weights.buffer)
        if estimate_step_delta_bytes(manifest.artifacts) > _REPLACEMENT_SHARE * max_bytes:
            return False
        deltas = [each for each in manifest.artifacts if each.base_version is not None]
        bases = [
            each for each in list_snapshots(manifest.artifacts) if each.version == base_version
        ]
        try:
            route = find_cheapest_route(
                replace(manifest, artifacts=deltas), weights.version, [base_version], {}
            )
            if len(route) == 1:
                return True
            async with pin_artifacts(self._ledger, [*bases, *route], _PIN_TIMEOUT_S):
                delta = await merge_route(self._source, route, weights, next(iter(bases), None))
            if delta is None or len(delta) > max_bytes:
                return False
            await self._reserve_space(epoch, DiskReservation(merged_delta_bytes=len(delta)))
        except (RefusedError, OSError) as error:
            logger.info("no merged delta from version %d: %s", base_version, error)
            return False

        async def build_command(uploader: Uploader) -> AddMergedDelta:
            file, uploads = await store_file(
                uploader.put_public, delta, byte_scale=self._byte_scale
            )
            artifact = Artifact(weights.version, base_version, weights.weights_hash, file)
            return AddMergedDelta(epoch, StoredArtifact(artifact, uploads))

        await self._submit(build_command)
        return True

    async def _build_snapshot_command(
        self, epoch: int, weights: Weights, uploader: Uploader
    ) -> AddSnapshot:
        stored = await store_snapshot(uploader.put_public, weights, byte_scale=self._byte_scale)
        return AddSnapshot(epoch, StoredArtifact(*stored))


async def copy_mapped_weights(weights: Weights) -> Weights:
    """Return weights that outlast a rewrite of their file, which would raise SIGBUS in a reader.

    The copy is a file without a name, beside the original. Raise `OSError` without space for it.
    """

    def copy_file(directory: Path) -> Weights:
        with tempfile.TemporaryFile(dir=directory) as file:
            file.write(weights.buffer)
            file.flush()
            buffer = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
        # With a path, an upload still checks the hash: the file may have changed before the copy.
        return replace(weights, buffer=buffer)

    if weights.path is None:
        return weights
    return await asyncio.to_thread(copy_file, weights.path.parent)


def plan_versions(manifest: Manifest, interval: int, has_disk_limit: bool) -> tuple[int, int]:
    """Return the versions from which the next snapshot and the next merged delta are due.

    The reservation of a disk limit covers `interval` step deltas, so merging then waits no longer.
    """
    step_bytes = estimate_step_delta_bytes(manifest.artifacts)

    def compute_due_version(artifact: Artifact) -> int:
        step_count = int(_REPLACEMENT_SHARE * artifact.file.size / step_bytes)
        return artifact.version + max(interval, step_count)

    newest = base = list_snapshots(manifest.artifacts)[-1]
    for artifact in manifest.artifacts:
        if artifact.is_merged_delta and artifact.base_version == base.version:
            newest = max(newest, artifact, key=lambda each: each.version)
    if newest is base or has_disk_limit:
        return compute_due_version(base), newest.version + interval
    return compute_due_version(base), compute_due_version(newest)
