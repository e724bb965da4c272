"""`VersionChain`: the versions that a learner restores, recomputes and extends."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from rollex.environments.references import SpooledProblems
from rollex.learner.batches import ExternalCheckpoint, TrainerState
from rollex.learner.deferred_checkpoints import (
    DeferredCheckpoint,
    call_checkpoint_function,
    release_checkpoint,
)
from rollex.learner.publishing import Publisher
from rollex.learner.ranks import fetch_run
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
        # The versions that the session resumed with, or else the one that it published last.
        self._weights_hashes: dict[int, bytes] = {}
        # The base of the next delta, unless a new session has gone back to another version.
        self._held_weights: Weights | None = None
        self._last_inexact_version = 0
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

    def resume_session(self, resumption: Resumption) -> None:
        self._last_inexact_version = resumption.last_inexact_version
        first_version = resumption.checkpoint.version
        self._weights_hashes = dict(enumerate(resumption.weights_hashes, first_version))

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

    def confirm_weights(self, weights: Weights) -> None:
        if weights.weights_hash != self._weights_hashes[weights.version]:
            raise RefusedError(Reason.CONFLICT, self._describe_mismatch(weights))
        self._held_weights = weights

    async def is_checkpoint_due(self) -> bool:
        return await self._ledger.query(IsCheckpointDue(), wait_s=CELL_TIMEOUT_MS / 1000)

    async def order_checkpoint(self, state: TrainerState, needs_space: bool) -> TrainerState:
        """Wait for the checkpoints that must be committed no later than `state`'s version."""
        self.deferred_checkpoint.raise_error()
        if state.checkpoint is not None:
            await self.deferred_checkpoint.wait_for_commit()
        is_unfinished = callable(state.checkpoint) or self.deferred_checkpoint.is_pending
        if is_unfinished and needs_space and await self.is_checkpoint_due():
            await self.deferred_checkpoint.wait_for_commit()
            return await _write_checkpoint(state)
        return state

    async def replay_version(
        self, epoch: int, weights: Weights, state: TrainerState, allow_inexact: bool
    ) -> None:
        """A checkpoint is committed only if it has its version's published weights."""
        if weights.weights_hash == self._weights_hashes[weights.version]:
            self._held_weights = weights
            if callable(state.checkpoint):
                self._defer_checkpoint(epoch, weights, state)
            elif state.checkpoint is not None:
                await self._publisher.add_checkpoint(epoch, weights, state.checkpoint)
        elif allow_inexact or weights.version <= self._last_inexact_version:
            logger.warning("%s; the replay goes on", self._describe_mismatch(weights))
            await release_checkpoint(self._ledger, state.checkpoint)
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
        await self._publisher.publish_version(epoch, seal_count, wait_ms, base, weights, state)
        self._weights_hashes, self._held_weights = {weights.version: weights.weights_hash}, weights
        self._defer_checkpoint(epoch, weights, state)

    async def close(self) -> None:
        await self.deferred_checkpoint.close()
        await self._publisher.close()

    def _defer_checkpoint(self, epoch: int, weights: Weights, state: TrainerState) -> None:
        if callable(state.checkpoint):
            commit = partial(self._publisher.add_checkpoint, epoch, weights)
            self.deferred_checkpoint.start(state.checkpoint, commit)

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
