"""`VersionChain`: the versions that a learner restores, recomputes and extends."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from rollex.environments.references import SpooledProblems
from rollex.learner.bases import copy_mapped_weights
from rollex.learner.batches import CheckpointContent, ExternalCheckpoint, TrainerState
from rollex.learner.continuity import check_continuity, measure_weights_distance
from rollex.learner.deferred_checkpoints import (
    DeferredCheckpoint,
    call_checkpoint_function,
    refuse_reused_uri,
    release_checkpoint,
    release_superseded,
)
from rollex.learner.distances import MAX_EXPORT_DISTANCE, is_replay_plausible
from rollex.learner.publishing import Publisher
from rollex.learner.ranks import fetch_run
from rollex.learner.uncommitted import Origin
from rollex.ledger.client.replicas import LedgerClient
from rollex.plugins import check_option_types
from rollex.protocol.cells import CELL_TIMEOUT_MS
from rollex.protocol.commands import Resumption
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.manifests import Weights
from rollex.protocol.queries import IsCheckpointDue, ListRestartPoints
from rollex.protocol.records import Checkpoint, RestartPoint
from rollex.protocol.settings import RunSettings
from rollex.protocol.swarm import Priority
from rollex.weights.cache.sources import BlobSource
from rollex.weights.files import fetch_weights

logger = logging.getLogger(__name__)


class VersionChain:
    def __init__(self, ledger: LedgerClient, source: BlobSource, publisher: Publisher) -> None:
        self._ledger = ledger
        self._source = source
        self._publisher = publisher
        self.run_id = b""
        # The versions that the session resumed with, or else the one that it published last.
        self._weights_hashes: dict[int, bytes] = {}
        # The base of the next delta, unless a new session has gone back to another version.
        self._held_weights: Weights | None = None
        self._last_inexact_version = 0
        # The last version that the trainer is known to have exactly, and whether a later one that
        # differs has been measured.
        self._last_equal_version, self._has_measured_replay = 0, False
        self._is_start_confirmed = False
        # The checkpoint's version. Unless it is the latest, a replay checks the restored weights.
        self._restored_version = 0
        self.deferred_checkpoint = DeferredCheckpoint(ledger)

    @property
    def latest_version(self) -> int:
        return next(reversed(self._weights_hashes), 0)

    async def create_run(
        self,
        settings: RunSettings,
        problems: SpooledProblems,
        create_initial_state: Callable[[], TrainerState],
    ) -> None:
        """A restart point that the operator has chosen replaces `create_initial_state`."""
        await asyncio.to_thread(check_option_types, "rollex.policies", settings.policy)
        start = await self._fetch_start()
        while True:
            if start:
                weights = await fetch_weights(self._source, start.manifest, start.manifest.version)
                checkpoint = await self.fetch_checkpoint(start.checkpoint)
                initial = TrainerState(bytes(weights.buffer), checkpoint)
            else:
                initial = await _write_checkpoint(await asyncio.to_thread(create_initial_state))
            try:
                self._held_weights = await self._publisher.create_run(
                    settings, problems, initial, start
                )
                return
            except RefusedError:
                # The operator may have chosen another start meanwhile.
                refused_start, start = start, await self._fetch_start()
                if start == refused_start:
                    raise

    async def _fetch_start(self) -> RestartPoint | None:
        return (await self._ledger.query(ListRestartPoints())).start

    def resume_session(self, resumption: Resumption, run_id: bytes) -> None:
        self.run_id = run_id
        self._last_inexact_version = resumption.last_inexact_version
        first_version = resumption.checkpoint.version
        self._weights_hashes = dict(enumerate(resumption.weights_hashes, first_version))
        self._last_equal_version, self._has_measured_replay = first_version, False
        self._restored_version, self._is_start_confirmed = first_version, False

    async def fetch_checkpoint(self, checkpoint: Checkpoint) -> bytes | ExternalCheckpoint:
        if isinstance(checkpoint.location, str):
            return ExternalCheckpoint(checkpoint.location, checkpoint.digest)
        digest = checkpoint.location.index_digest
        index = await self._source.fetch_index(digest)
        # `index.size` is not used: 0.5.0 stored a typed `memoryview` with its element count there.
        runs = self._source.stream_chunks(digest, index, range(index.chunk_count), Priority.NEWEST)
        return b"".join([run async for run in runs])

    async def fetch_base_weights(self, version: int) -> Weights:
        held = self._held_weights
        if held and (held.version, held.weights_hash) == (version, self._weights_hashes[version]):
            return held
        return await fetch_weights(self._source, (await fetch_run(self._ledger)).manifest, version)

    async def confirm_weights(self, weights: Weights) -> None:
        if weights.weights_hash != self._weights_hashes[weights.version]:
            published = await self.fetch_base_weights(weights.version)
            distance = await measure_weights_distance(published, weights)
            if not distance <= MAX_EXPORT_DISTANCE:
                raise RefusedError(
                    Reason.CONFLICT,
                    f"the restored weights differ from published version {weights.version} by "
                    f"{distance:.3g} of its magnitude, which is more than rounding; restore the "
                    "whole checkpoint, into the model and adapter settings that wrote it",
                )
            weights = published
        self._held_weights, self._is_start_confirmed = weights, True

    async def check_first_version(
        self, base: Weights, weights: Weights, settings: RunSettings
    ) -> None:
        """Check a new version, if neither a replay nor `confirm_weights` has checked its start."""
        if self._is_start_confirmed or base.version == settings.unchecked_replay_version:
            return
        if 0 < base.version == self._restored_version:
            manifest = (await fetch_run(self._ledger)).manifest
            await check_continuity(self._source, manifest, base, weights)

    def record_training(self, step: int) -> None:
        """Call before the trainer receives samples of `step`."""
        if step >= self.latest_version:
            self.deferred_checkpoint.hold_commit(step)

    async def is_checkpoint_due(self) -> bool:
        return await self._ledger.query(IsCheckpointDue(), wait_s=CELL_TIMEOUT_MS / 1000)

    async def order_checkpoint(self, state: TrainerState, needs_space: bool) -> TrainerState:
        """Wait for the checkpoints that must be finished no later than `state`'s version."""
        self.deferred_checkpoint.raise_error()
        if state.checkpoint is not None:
            await self.deferred_checkpoint.wait_until_committed_or_held()
        is_unfinished = callable(state.checkpoint) or self.deferred_checkpoint.is_pending
        if is_unfinished and needs_space and await self.is_checkpoint_due():
            if state.checkpoint is None:
                await self.deferred_checkpoint.wait_for_commit()
            return await _write_checkpoint(state)
        return state

    async def replay_version(
        self, epoch: int, weights: Weights, state: TrainerState, settings: RunSettings
    ) -> None:
        """A checkpoint is committed only if it has its version's published weights."""
        if weights.weights_hash == self._weights_hashes[weights.version]:
            self._held_weights = weights
            self._last_equal_version, self._has_measured_replay = weights.version, False
            if callable(state.checkpoint):
                self._defer_checkpoint(epoch, weights, state)
            elif state.checkpoint is not None:
                await self._add_checkpoint(epoch, weights, state.checkpoint)
        elif settings.allow_inexact_replay or weights.version <= self._last_inexact_version:
            await release_checkpoint(self._ledger, state.checkpoint)
            # A replay of the steps before that version lacks the samples of an abandoned cell.
            is_complete = self._last_equal_version >= self._last_inexact_version
            if is_complete and self.latest_version != settings.unchecked_replay_version:
                await self._check_replay_error(weights)
            logger.warning("%s; the replay goes on", self._describe_mismatch(weights))
        else:
            raise RefusedError(
                Reason.CONFLICT,
                f"{self._describe_mismatch(weights)}; if the trainer is not deterministic, set "
                "run.allow_inexact_replay = true and restart it",
            )

    async def publish_version(
        self,
        epoch: int,
        seal_count: int,
        wait_ms: int,
        base: Weights,
        weights: Weights,
        state: TrainerState,
    ) -> None:
        origin = Origin(self.run_id, epoch, weights.version)
        release = release_superseded(self._ledger, state.checkpoint, origin)
        async with refuse_reused_uri(self._ledger, state.checkpoint), release:
            await self._publisher.publish_version(epoch, seal_count, wait_ms, base, weights, state)
            self._weights_hashes = {weights.version: weights.weights_hash}
            self._held_weights = weights
            self.deferred_checkpoint.allow_commit()
        if state.checkpoint is not None:
            await self.deferred_checkpoint.wait_for_commit()
        self._defer_checkpoint(epoch, weights, state)

    async def close(self) -> None:
        await self.deferred_checkpoint.close()
        await self._publisher.close()

    def _defer_checkpoint(self, epoch: int, weights: Weights, state: TrainerState) -> None:
        if callable(state.checkpoint):
            commit = partial(self._add_checkpoint, epoch, weights)
            self.deferred_checkpoint.start(weights.version, state.checkpoint, commit)

    async def _add_checkpoint(
        self, epoch: int, weights: Weights, content: CheckpointContent
    ) -> None:
        origin = Origin(self.run_id, epoch, weights.version)
        release = release_superseded(self._ledger, content, origin)
        async with refuse_reused_uri(self._ledger, content), release:
            await self._publisher.add_checkpoint(epoch, weights, content)

    async def _check_replay_error(self, weights: Weights) -> None:
        """Refuse a recomputed version that differs by more than rounding.

        Each check downloads a version, so only two are made: of the first differing version whose
        weights the ledger still has, and of the latest.
        """
        is_latest, held = weights.version == self.latest_version, self._held_weights
        if held and held.version == weights.version - 1 and not is_latest:
            try:
                self._held_weights = await copy_mapped_weights(held)
            except OSError:
                # The measurement holds two further versions in memory.
                self._held_weights = replace(held, buffer=bytes(held.buffer), path=None)
        if self._has_measured_replay and not is_latest:
            return
        try:
            published = await self.fetch_base_weights(weights.version)
        except RefusedError as refusal:
            if is_latest or refusal.reason is not Reason.NOT_FOUND:
                raise
            return
        start = await self.fetch_base_weights(self._last_equal_version)
        error, change = [
            await measure_weights_distance(published, each) for each in (weights, start)
        ]
        replayed_change = await measure_weights_distance(weights, start, published)
        is_confirmed = self._is_start_confirmed
        if not is_replay_plausible(error, change, replayed_change, is_confirmed, is_latest):
            raise RefusedError(
                Reason.CONFLICT,
                f"the recomputed version {weights.version} differs from the published one by "
                f"{error:.3g} of its magnitude, and training since version {start.version} changed "
                f"it by {change:.3g}; run.allow_inexact_replay allows only rounding and noise. "
                "Restore the whole checkpoint, and the settings of those steps. If the difference "
                f"is intended, set run.unchecked_replay_version = {self.latest_version}",
            )
        self._held_weights = published if is_latest else start
        self._has_measured_replay = True

    def _describe_mismatch(self, weights: Weights) -> str:
        return (
            f"version {weights.version} was recomputed as {weights.weights_hash.hex()} but "
            f"published as {self._weights_hashes[weights.version].hex()}"
        )


async def _write_checkpoint(state: TrainerState) -> TrainerState:
    """Replace a checkpoint function with its result."""
    if callable(state.checkpoint):
        return replace(state, checkpoint=await call_checkpoint_function(state.checkpoint))
    return state
