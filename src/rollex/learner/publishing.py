"""Stores runs, versions and checkpoints, and commits them to the ledger."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable
from functools import cached_property, partial
from typing import Any, Protocol, runtime_checkable

from msgspec import Struct

from rollex.environments.references import SpooledProblems
from rollex.execution.episodes import list_tools
from rollex.learner.bases import BasePublisher
from rollex.learner.batches import CheckpointContent, ExternalCheckpoint, TrainerState
from rollex.learner.problems import describe_problem_sets, store_problems
from rollex.learner.scoring_cases import create_scoring_cases
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.ledger.client.staging import Uploader, submit_with_uploads
from rollex.policies import load_policy
from rollex.policies.interface import (
    Policy,
    StoringPolicy,
    ThreadedPolicy,
    ValidatingPolicy,
    check_sampling,
)
from rollex.protocol.blobs import Upload, compute_digest
from rollex.protocol.commands import (
    AddCheckpoint,
    Command,
    CreateRun,
    Publication,
    PublishVersion,
    ReserveSpace,
    StoredArtifact,
)
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Weights
from rollex.protocol.messages import MIN_WORKER_RELEASE
from rollex.protocol.records import Checkpoint, DiskReservation, RestartPoint, Run, RunDescription
from rollex.protocol.run import PluginSpec, encode_problems
from rollex.protocol.settings import RunSettings
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import store_file
from rollex.weights.parallel import Buffer
from rollex.weights.publisher import load_weights, store_delta, store_snapshot


@runtime_checkable
class SessionAwarePolicy(Protocol):
    """For a policy with a check that may refuse a new run, but must not stop an existing one."""

    def record_open_session(self) -> None:
        """A learner calls it on every rank, before `open_session` returns."""


class PublisherOptions(Struct, frozen=True):
    # The fewest versions from one snapshot or merged delta to the next.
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
        self.bases = BasePublisher(
            ledger,
            BlobSource(partial(blobs.get_blobs, is_bulk=True)),
            self._submit_with_uploads,
            self._reserve_space,
            interval=options.snapshot_every_versions,
            byte_scale=options.byte_scale,
        )
        self._policy_spec = policy
        self.declare_sizes(None, 0)

    def declare_sizes(self, checkpoint_bytes: int | None, delta_bytes: int) -> DiskReservation:
        """Return the reservation of a new session, which its larger files then raise."""
        interval = self._options.snapshot_every_versions
        self._reservation = DiskReservation(checkpoint_bytes, 0, delta_bytes, interval)
        return self._reservation

    async def create_run(
        self,
        settings: RunSettings,
        problems: SpooledProblems,
        initial: TrainerState,
        start: RestartPoint | None = None,
    ) -> Weights:
        """Store the problems and version 0, and return that version's weights."""
        await asyncio.to_thread(lambda: check_sampling(self._policy, settings.sampling))
        tools = await asyncio.to_thread(list_tools, self._policy, problems.listed)
        weights = await load_weights(0, initial.weights)
        await asyncio.to_thread(self._check_weights, weights)
        fingerprint = await asyncio.to_thread(self._policy.compute_fingerprint)
        policy_file_content = await asyncio.to_thread(self._create_policy_file)
        sets = await asyncio.to_thread(describe_problem_sets, settings.environment, problems)
        set_sizes = [problem_set.problem_count for problem_set in sets]
        cases = await create_scoring_cases(settings.environment, problems, set_sizes)
        sizes = self._reservation.merge_sizes(_measure_files(weights, _get_content(initial)))
        if settings.retention.disk_limit_mb:
            problem_bytes = await asyncio.to_thread(problems.count_stored_bytes)
            await self._ledger.submit(ReserveSpace(sizes, 0, settings, problem_bytes))

        async def build_command(uploader: Uploader) -> CreateRun:
            files = await store_problems(
                uploader, problems, is_private=settings.keep_references_private
            )
            policy_file, policy_uploads = None, list[Upload]()
            if policy_file_content is not None:
                stored = await store_file(uploader.put_public, policy_file_content)
                policy_file, policy_uploads = stored
            description = RunDescription(
                secrets.token_bytes(16),
                settings.policy,
                settings.environment,
                settings.sampling,
                fingerprint,
                files.public,
                policy_file,
                is_threaded=isinstance(self._policy, ThreadedPolicy),
                min_release=MIN_WORKER_RELEASE,
                tools=tools,
            )
            problems_hash, count = compute_digest(encode_problems(problems.listed)), len(problems)
            run = Run(
                description,
                files.problems,
                problems_hash,
                count,
                sets,
                cases,
                files.references,
                problems.source_digests,
            )
            publication = await self._store_version(
                uploader, self._store_snapshot(uploader, weights), weights, initial
            )
            secret = secrets.token_bytes(32)
            return CreateRun(
                run, files.uploads, settings, secret, publication, start, policy_uploads
            )

        await self._submit_with_uploads(build_command)
        return weights

    async def publish_version(
        self,
        epoch: int,
        seal_count: int,
        wait_ms: int,
        base: Weights,
        weights: Weights,
        state: TrainerState,
    ) -> None:
        await asyncio.to_thread(self._check_weights, weights)

        async def build_command(uploader: Uploader) -> PublishVersion:
            delta = self._store_delta(uploader, epoch, base, weights)
            publication = await self._store_version(uploader, delta, weights, state)
            return PublishVersion(epoch, seal_count, publication, wait_ms)

        async def submit_publication() -> None:
            await self._reserve_space(epoch, _measure_files(weights, _get_content(state)))
            await self._submit_with_uploads(build_command)

        try:
            await submit_publication()
        except RefusedError as error:
            if error.reason is not Reason.CONFLICT or not self._get_disk_limit_mb():
                raise
            await self.bases.release_step_deltas(epoch)
            await submit_publication()
        await self.bases.wait_until_file_is_unused()
        self.bases.follow_version(epoch, weights)

    async def add_checkpoint(
        self, epoch: int, weights: Weights, content: Buffer | ExternalCheckpoint
    ) -> None:
        """Commit a checkpoint of a published version, with its weights if those are deleted."""
        await self._reserve_space(epoch, _measure_files(weights, content))

        async def build_command(uploader: Uploader, has_snapshot: bool = False) -> AddCheckpoint:
            checkpoint, uploads = await self._store_checkpoint(uploader, weights.version, content)
            assert checkpoint is not None
            snapshot = await self._store_snapshot(uploader, weights) if has_snapshot else None
            return AddCheckpoint(epoch, checkpoint, uploads, snapshot)

        try:
            await self._submit_with_uploads(build_command)
        except RefusedError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise
            build_with_snapshot = partial(build_command, has_snapshot=True)
            await self._submit_with_uploads(build_with_snapshot)

    async def check_fingerprint(self, expected: bytes) -> None:
        fingerprint = await asyncio.to_thread(lambda: self._policy.compute_fingerprint())
        if fingerprint != expected:
            raise RefusedError(
                Reason.SELF_TEST_FAILED,
                f"run.policy has fingerprint {fingerprint.hex()} on this machine, but the run has "
                f"{expected.hex()}; restore the model files and library versions that it was "
                "created with, set run.policy.options.revision if the model's branch has moved, "
                "or use `rollex run new --from-version`",
            )

    def record_open_session(self) -> None:
        if isinstance(self._policy, SessionAwarePolicy):
            self._policy.record_open_session()

    async def close(self) -> None:
        await self.bases.close()

    @cached_property
    def _policy(self) -> Policy:
        return load_policy(self._policy_spec)

    def _create_policy_file(self) -> bytes | None:
        policy = self._policy
        return policy.create_policy_file() if isinstance(policy, StoringPolicy) else None

    def _check_weights(self, weights: Weights) -> None:
        if isinstance(self._policy, ValidatingPolicy):
            self._policy.check_weights(weights)

    async def _store_version(
        self,
        uploader: Uploader,
        upload: Awaitable[StoredArtifact],
        weights: Weights,
        state: TrainerState,
    ) -> Publication:
        artifact, (checkpoint, uploads) = await asyncio.gather(
            upload,
            self._store_checkpoint(uploader, weights.version, _get_content(state)),
        )
        metrics = {name: float(value) for name, value in state.metrics.items()}
        return Publication(
            weights.version, weights.weights_hash, [artifact], checkpoint, uploads, metrics
        )

    async def _store_snapshot(self, uploader: Uploader, weights: Weights) -> StoredArtifact:
        put, scale = uploader.put_public, self._options.byte_scale
        return StoredArtifact(*await store_snapshot(put, weights, byte_scale=scale))

    async def _store_delta(
        self, uploader: Uploader, epoch: int, base: Weights, weights: Weights
    ) -> StoredArtifact:
        stored = await store_delta(
            uploader.put_public,
            base,
            weights,
            byte_scale=self._options.byte_scale,
            reserve_bytes=lambda size: self._reserve_space(
                epoch, DiskReservation(delta_bytes=size)
            ),
        )
        return StoredArtifact(*stored)

    async def _reserve_space(self, epoch: int, sizes: DiskReservation) -> None:
        """Declare a file that exceeds the reservation, which could otherwise fill the disks."""
        reservation = self._reservation.merge_sizes(sizes)
        if self._get_disk_limit_mb() and reservation != self._reservation:
            await self._ledger.submit(ReserveSpace(reservation, epoch))
            # A background upload may have declared another size meanwhile.
            self._reservation = self._reservation.merge_sizes(sizes)

    async def _submit_with_uploads(
        self, build_command: Callable[[Uploader], Awaitable[Command[Any]]]
    ) -> None:
        is_announced = self._get_disk_limit_mb() is not None
        await submit_with_uploads(
            self._ledger, self._blobs, build_command, is_announced=is_announced
        )

    async def _store_checkpoint(
        self, uploader: Uploader, version: int, checkpoint: Buffer | ExternalCheckpoint | None
    ) -> tuple[Checkpoint | None, list[Upload]]:
        if checkpoint is None:
            return None, []
        if isinstance(checkpoint, ExternalCheckpoint):
            return Checkpoint(version, checkpoint.digest, checkpoint.uri), []
        # A view's length and slices count its elements, which need not be bytes.
        data = checkpoint.tobytes() if isinstance(checkpoint, memoryview) else checkpoint
        file, uploads = await store_file(uploader.put_private, data)
        return Checkpoint(version, file.index_digest, file), uploads


def _get_content(state: TrainerState) -> CheckpointContent | None:
    """Return the checkpoint that commits together with the version."""
    return None if callable(state.checkpoint) else state.checkpoint


def _measure_files(
    weights: Weights, checkpoint: Buffer | ExternalCheckpoint | None
) -> DiskReservation:
    if checkpoint is None or isinstance(checkpoint, ExternalCheckpoint):
        return DiskReservation(None, len(weights.buffer))
    return DiskReservation(memoryview(checkpoint).nbytes, len(weights.buffer))
