"""Stores runs, versions and checkpoints, and commits them to the ledger."""

import asyncio
import logging
import math
import secrets
from collections.abc import Callable, Sequence
from functools import cached_property, partial

from msgspec import Struct

from rollex.learner.batches import ExternalCheckpoint, TrainerState
from rollex.learner.problems import describe_problem_sets, store_problems
from rollex.learner.scoring_cases import create_scoring_cases
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.staging import Uploader, submit_with_uploads
from rollex.policies import load_policy
from rollex.policies.interface import Policy, ValidatingPolicy, check_sampling
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.commands import (
    AddCheckpoint,
    AddSnapshot,
    CreateRun,
    Publication,
    PublishVersion,
    StoredArtifact,
)
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.limits import MAX_CHECKPOINT_SHARE_OF_DISK
from rollex.protocol.manifests import Manifest, Weights
from rollex.protocol.records import Checkpoint, RestartPoint, Run, RunDescription
from rollex.protocol.run import PluginSpec, Problem, encode_problems
from rollex.protocol.settings import RunSettings
from rollex.weights.files import store_file
from rollex.weights.parallel import Buffer
from rollex.weights.publisher import load_weights, store_delta, store_snapshot

_UNSTAGED_SHARE_OF_DISK = 0.01

logger = logging.getLogger(__name__)


class PublisherOptions(Struct, frozen=True):
    snapshot_every_versions: int = 16
    # Shrinks weight chunks for a benchmark's scaled-down model.
    byte_scale: float = 1.0


class Publisher:
    def __init__(
        self,
        ledger: LedgerClient,
        blobs: BlobClient,
        policy: PluginSpec,
        options: PublisherOptions,
        get_disk_limit_mb: Callable[[], float | None] = lambda: None,
    ) -> None:
        self._get_disk_limit_mb = get_disk_limit_mb
        self._ledger = ledger
        self._blobs = blobs
        self._options = options
        self._snapshot_version = 0
        self._snapshot_task: asyncio.Task[None] | None = None
        self._policy_spec = policy

    async def create_run(
        self,
        settings: RunSettings,
        problems: list[Problem],
        initial: TrainerState,
        start: RestartPoint | None = None,
    ) -> Weights:
        """Store the problems and version 0, and return that version's weights."""
        await asyncio.to_thread(lambda: check_sampling(self._policy, settings.sampling))
        weights = await load_weights(0, initial.weights)
        await asyncio.to_thread(self._check_weights, weights)
        fingerprint = await asyncio.to_thread(self._policy.compute_fingerprint)
        sets = await asyncio.to_thread(describe_problem_sets, settings.environment, problems)
        set_sizes = [problem_set.problem_count for problem_set in sets]
        cases = await create_scoring_cases(settings.environment, problems, set_sizes)

        async def build_command(uploader: Uploader) -> CreateRun:
            public_file, private_file, uploads = await store_problems(
                uploader, problems, is_private=settings.keep_references_private
            )
            description = RunDescription(
                secrets.token_bytes(16),
                settings.policy,
                settings.environment,
                settings.sampling,
                fingerprint,
                public_file,
            )
            problems_hash = compute_digest(encode_problems(problems))
            run = Run(description, private_file, problems_hash, len(problems), sets, cases)
            publication = await self._store_version(uploader, None, weights, initial)
            return CreateRun(run, uploads, settings, secrets.token_bytes(32), publication, start)

        await submit_with_uploads(self._ledger, self._blobs, build_command)
        return weights

    async def publish_version(
        self, epoch: int, seal_count: int, base: Weights, weights: Weights, state: TrainerState
    ) -> None:
        await asyncio.to_thread(self._check_weights, weights)

        async def build_command(uploader: Uploader) -> PublishVersion:
            return PublishVersion(
                epoch, seal_count, await self._store_version(uploader, base, weights, state)
            )

        await submit_with_uploads(self._ledger, self._blobs, build_command)

        is_due = weights.version - self._snapshot_version >= self._options.snapshot_every_versions
        if is_due and (self._snapshot_task is None or self._snapshot_task.done()):
            self._snapshot_task = asyncio.create_task(self._add_snapshot(epoch, weights))

    async def add_checkpoint(
        self, epoch: int, weights: Weights, content: Buffer | ExternalCheckpoint
    ) -> None:
        """Commit a checkpoint of a published version, with its weights if those are deleted."""

        async def build_command(uploader: Uploader, has_snapshot: bool = False) -> AddCheckpoint:
            checkpoint, uploads = await self._store_checkpoint(uploader, weights.version, content)
            assert checkpoint is not None
            snapshot = await self._store_artifact(uploader, None, weights) if has_snapshot else None
            return AddCheckpoint(epoch, checkpoint, uploads, snapshot)

        try:
            await submit_with_uploads(self._ledger, self._blobs, build_command)
        except RefusedError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
            build_with_snapshot = partial(build_command, has_snapshot=True)
            await submit_with_uploads(self._ledger, self._blobs, build_with_snapshot)

    async def check_fingerprint(self, expected: bytes) -> None:
        fingerprint = await asyncio.to_thread(lambda: self._policy.compute_fingerprint())
        if fingerprint != expected:
            raise RefusedError(
                Reason.SELF_TEST_FAILED,
                f"run.policy has fingerprint {fingerprint.hex()} on this machine, but the run has "
                f"{expected.hex()}; restore the model files and library versions that it was "
                "created with, or use `rollex run new --from-version`",
            )

    def record_last_snapshot(self, manifest: Manifest) -> None:
        snapshots = (artifact for artifact in manifest.artifacts if artifact.base_version is None)
        self._snapshot_version = max(snapshot.version for snapshot in snapshots)

    async def close(self) -> None:
        if self._snapshot_task is not None:
            self._snapshot_task.cancel()
            await asyncio.wait([self._snapshot_task])

    async def _add_snapshot(self, epoch: int, weights: Weights) -> None:
        async def build_command(uploader: Uploader) -> AddSnapshot:
            return AddSnapshot(epoch, await self._store_artifact(uploader, None, weights))

        try:
            await submit_with_uploads(self._ledger, self._blobs, build_command)
            self._snapshot_version = weights.version
        except RollexError as error:
            logger.warning("no snapshot of version %d: %s", weights.version, error)

    @cached_property
    def _policy(self) -> Policy:
        return load_policy(self._policy_spec)

    def _check_weights(self, weights: Weights) -> None:
        if isinstance(self._policy, ValidatingPolicy):
            self._policy.check_weights(weights)

    async def _store_version(
        self, uploader: Uploader, base: Weights | None, weights: Weights, state: TrainerState
    ) -> Publication:
        artifact, (checkpoint, uploads) = await asyncio.gather(
            self._store_artifact(uploader, base, weights),
            self._store_checkpoint(uploader, weights.version, state.checkpoint),
        )
        metrics = {name: float(value) for name, value in state.metrics.items()}
        return Publication(
            weights.version, weights.weights_hash, [artifact], checkpoint, uploads, metrics
        )

    async def _store_artifact(
        self, uploader: Uploader, base: Weights | None, weights: Weights
    ) -> StoredArtifact:
        put, scale = uploader.put_public, self._options.byte_scale
        if base is None:
            return StoredArtifact(*await store_snapshot(put, weights, byte_scale=scale))
        return StoredArtifact(*await store_delta(put, base, weights, byte_scale=scale))

    async def _store_checkpoint(
        self, uploader: Uploader, version: int, checkpoint: Buffer | ExternalCheckpoint | None
    ) -> tuple[Checkpoint | None, list[Upload]]:
        if checkpoint is None:
            return None, []
        if isinstance(checkpoint, ExternalCheckpoint):
            return Checkpoint(version, checkpoint.digest, checkpoint.uri), []
        # A view's length and slices count its elements, which need not be bytes.
        data = checkpoint.tobytes() if isinstance(checkpoint, memoryview) else checkpoint
        limit_mb = self._get_disk_limit_mb()
        _check_checkpoint_size(limit_mb, len(data))
        # After an interruption, the put in flight stays on the disks until its receipts expire.
        max_put_bytes = (limit_mb or math.inf) * 1e6 * _UNSTAGED_SHARE_OF_DISK

        async def put_chunks(chunks: Sequence[bytes]) -> Upload:
            await uploader.limit_unstaged_bytes(max_put_bytes / 2)
            return await uploader.put_private(chunks)

        file, uploads = await store_file(put_chunks, data, max_put_bytes=max_put_bytes)
        return Checkpoint(version, file.index_digest, file), uploads


def _check_checkpoint_size(limit_mb: float | None, checkpoint_bytes: int) -> None:
    """The ledger checks only finished uploads, and this one could fill the disks first."""
    required_mb = checkpoint_bytes / MAX_CHECKPOINT_SHARE_OF_DISK / 1e6
    if limit_mb is not None and required_mb > limit_mb:
        raise RefusedError(
            Reason.CONFLICT,
            f"run.retention.disk_limit_mb is {limit_mb:g}, but cell 0 needs at least "
            f"{math.ceil(required_mb)} MB for two checkpoints alone; raise it with a margin for "
            "weights and samples, and restart the learner",
        )
