"""The benchmark's learner: the loop of training.md, which sleeps instead of training."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from typing import Any

from rollex.bench.history.files import Recorder, read_history
from rollex.bench.history.records import Propagation, Restore, Starvation, Train
from rollex.bench.roles.conditions import NodeConditions
from rollex.bench.roles.model import build_initial_weights, compute_next_weights
from rollex.bench.roles.ranks import Gradient, Launch, RankGroup, exit_when_session_ends
from rollex.bench.workload.events import LargeUpdate
from rollex.bench.workload.faults import Trigger
from rollex.bench.workload.schema import ClaimMode, Workload
from rollex.cluster.config.schema import Config
from rollex.cluster.roles import run_role
from rollex.learner.batches import Batch, TrainerState
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import AddCheckpoint, Command, PublishVersion
from rollex.protocol.roles import Role

# Bounds the delay with which the learner notices the start and the end of the run.
POLL_INTERVAL_S = 0.05
TRIGGER_POLL_INTERVAL_S = 0.001
# `during_checkpoint` comes this long into the upload, or at its end if that is sooner.
CHECKPOINT_UPLOAD_S = 0.003
# Near its end, each step of the history before time 0 takes this share of the next one's time.
_HISTORY_PACE_RATIO = 0.4
_HISTORY_CHECKPOINT_STEPS = 16
# `step_interval_s` ends with the publication, so it includes the computation of the new weights.
_UPDATE_SHARE_OF_STEP = 0.01


class BenchLearner:
    """Rank 0 of one incarnation of the learner. Its checkpoint is its weights."""

    def __init__(self, launch: Launch, conditions: NodeConditions) -> None:
        self._launch = launch
        self._workload = workload = launch.workload
        self._options = workload.learner
        self._conditions = conditions
        self._incarnation = launch.incarnation
        self._recorder = Recorder(launch.history_directory, "learner")
        self._large_updates = sorted(workload.get_events(LargeUpdate), key=lambda e: e.at_s)
        # A replayed step must change as many weights as it did the first time.
        earlier_steps = (
            read_history(launch.history_directory, "learner").get_records(Train)
            if self._large_updates
            else []
        )
        self._changed_shares = {step.step: step.changed_share for step in earlier_steps}
        # The start of the unrecorded part of the current wait for a batch.
        self._waiting_since: float | None = None
        # When all ranks had sealed their shares of the latest step.
        self._sealed_at = 0.0

    async def run(self) -> None:
        """Run steps until the conditions ask for the end, and publish the last one."""
        async with self._launch.connect_learner(self._stop_before_commit) as self._client:
            with contextlib.closing(RankGroup(self._launch)) as self._ranks:
                await self._train_until_finish()
            with contextlib.closing(RankGroup(self._launch)) as self._ranks:
                await self._publish_sealed_samples()

    async def _train_until_finish(self) -> None:
        invoked_at = time.monotonic()
        weights = await self._restore_weights()
        self._recorder.append(
            Restore(
                invoked_at,
                time.monotonic(),
                self._incarnation,
                self._client.step,
                compute_digest(weights),
                self._options.max_lag,
                self._options.max_context_lag,
            )
        )
        training = asyncio.create_task(self._run_steps(weights))
        try:
            while not (training.done() or self._conditions.is_finishing):
                self._ranks.check_processes()
                await asyncio.wait([training], timeout=POLL_INTERVAL_S)
                # A wait that ends in a kill is recorded too.
                self._set_waiting(self._waiting_since is not None)
        finally:
            training.cancel()
            await asyncio.wait([training])
        self._set_waiting(False)
        if not training.cancelled():
            training.result()

    async def _publish_history(self, weights: bytes) -> bytes:
        """Publish the versions before time 0, without samples."""
        while (remaining_count := self._workload.first_version - self._client.step) > 0:
            # The ledger's estimate of a step's duration can only rise gradually.
            await asyncio.sleep(
                self._options.step_interval_s * _HISTORY_PACE_RATIO ** max(0, remaining_count - 2)
            )
            weights = await self._take_step(weights, await self._compute_gradient(None))
            await self._publish_weights(weights)
            await self._client.wait_for_uploads()
        return weights

    async def _run_steps(self, weights: bytes) -> None:
        weights = await self._publish_history(weights)
        while not 0 < self._conditions.started_at <= time.monotonic():
            await asyncio.sleep(POLL_INTERVAL_S)
        while True:
            interval_s = self._workload.get_step_interval_s(self._get_run_time_s())
            gradient = await self._compute_gradient(interval_s)
            is_timed = (
                self._options.claim_mode is ClaimMode.PER_STEP and not self._client.is_replaying
            )
            trained_at = self._sealed_at + interval_s * is_timed
            await asyncio.sleep(trained_at - _UPDATE_SHARE_OF_STEP * interval_s - time.monotonic())
            weights = await self._take_step(weights, gradient)
            await asyncio.sleep(trained_at - time.monotonic())
            await self._publish_weights(weights)

    async def _publish_sealed_samples(self) -> None:
        """Recover from the cancelled step, so that every consumed sample is in the lineage."""
        weights = await self._restore_weights()
        is_last_step = False
        while not is_last_step:
            is_last_step = not self._client.is_replaying
            weights = await self._take_step(weights, await self._compute_gradient(None))
            await self._publish_weights(weights)

    async def _restore_weights(self) -> bytes:
        def create_initial_state() -> TrainerState:
            weights = build_initial_weights(self._workload)
            return TrainerState(weights, weights)

        resume = await self._client.open_session(create_initial_state, self._ranks.rank)
        if not isinstance(resume.checkpoint, bytes):
            raise TypeError(f"checkpoint {resume.checkpoint} is not the benchmark's")
        await self._client.confirm_weights(resume.checkpoint)
        return resume.checkpoint

    async def _compute_gradient(self, interval_s: float | None) -> Gradient:
        self._ranks.begin_step(interval_s)
        self._set_waiting(True)
        gradient = await self._launch.compute_gradient(
            self._client, interval_s, self._wait_for_seals, self._observe_batches
        )
        await self._ranks.gather_gradients(gradient)
        return gradient

    async def _wait_for_seals(self) -> None:
        await self._ranks.wait_for_seals()
        self._set_waiting(False)
        self._sealed_at = time.monotonic()

    async def _observe_batches(self, batches: AsyncIterator[Batch]) -> AsyncIterator[Batch]:
        async for batch in batches:
            self._set_waiting(False)
            if not self._client.is_replaying:
                self._stop_at_trigger(Trigger.AFTER_BATCH_READ)
            yield batch
            self._set_waiting(True)

    def _set_waiting(self, is_waiting: bool) -> None:
        now = time.monotonic()
        if self._waiting_since is not None:
            wait = Starvation(self._waiting_since, now, self._incarnation, self._client.step)
            self._recorder.append(wait)
        self._waiting_since = now if is_waiting else None

    async def _take_step(self, base_weights: bytes, gradient: Gradient) -> bytes:
        invoked_at = time.monotonic()
        changed_share = self._choose_changed_share()
        weights = await asyncio.to_thread(
            compute_next_weights, base_weights, gradient.payload_digests, changed_share
        )
        self._recorder.append(
            Train(
                invoked_at,
                time.monotonic(),
                self._incarnation,
                self._client.step,
                compute_digest(base_weights),
                gradient.sample_ids,
                gradient.payload_digests,
                compute_digest(weights),
                changed_share,
                gradient.member_counts,
                gradient.context_counts,
            )
        )
        return weights

    async def _publish_weights(self, weights: bytes) -> None:
        """A checkpoint commits with its version, so a trigger stops at the nearest moment."""
        client, cadence = self._client, self._options.checkpoint_every_steps
        if client.is_replaying:
            await client.publish_version(TrainerState(weights))
            return
        step_count = client.step + 1 - self._workload.first_version
        has_checkpoint = (
            step_count % (cadence if step_count > 0 else _HISTORY_CHECKPOINT_STEPS) == 0
        )
        state = TrainerState(weights, weights if has_checkpoint else None)
        if has_checkpoint and step_count > 0 and self._options.checkpoint_duration_s:
            state = TrainerState(weights, partial(self._write_checkpoint, weights))
        invoked_at = time.monotonic()
        publication = asyncio.create_task(client.publish_version(state))
        if has_checkpoint and self._is_armed(Trigger.DURING_CHECKPOINT):
            await asyncio.wait([publication], timeout=CHECKPOINT_UPLOAD_S)
            self._stop_at_trigger(Trigger.DURING_CHECKPOINT)
        version = await publication
        self._recorder.append(Propagation(invoked_at, time.monotonic(), version))
        if cadence == 1 or not has_checkpoint:
            self._stop_at_trigger(Trigger.AFTER_PUBLISH_BEFORE_CHECKPOINT)

    def _write_checkpoint(self, weights: bytes) -> bytes:
        time.sleep(self._options.checkpoint_duration_s)
        return weights

    def _stop_before_commit(self, command: Command[Any]) -> None:
        if isinstance(command, AddCheckpoint) or (
            isinstance(command, PublishVersion) and command.publication.checkpoint is not None
        ):
            self._stop_at_trigger(Trigger.DURING_CHECKPOINT)
            self._stop_at_trigger(Trigger.AFTER_CHECKPOINT)

    def _is_armed(self, trigger: Trigger) -> bool:
        return self._conditions.armed_trigger == 1 + list(Trigger).index(trigger)

    def _stop_at_trigger(self, trigger: Trigger) -> None:
        """Block the whole event loop, so that nothing moves until the fault is in force."""
        if self._is_armed(trigger):
            self._conditions.is_at_trigger = 1
            while self._conditions.is_at_trigger and self._is_armed(trigger):
                time.sleep(TRIGGER_POLL_INTERVAL_S)

    def _choose_changed_share(self) -> float:
        step, usual_share = self._client.step, self._workload.model.changed_share
        if step < self._workload.first_version:
            return usual_share
        if step not in self._changed_shares:
            done_count = sum(share != usual_share for share in self._changed_shares.values())
            shares = [
                event.changed_share
                for event in self._large_updates
                if event.at_s <= self._get_run_time_s() and event.changed_share != usual_share
            ]
            self._changed_shares[step] = [*shares[done_count:], usual_share][0]
        return self._changed_shares[step]

    def _get_run_time_s(self) -> float:
        return time.monotonic() - self._conditions.started_at


def run_learner_process(
    config: Config,
    workload: Workload,
    conditions: NodeConditions,
    history_directory: Path,
    rank_server_addresses: list[str],
) -> None:
    incarnation = secrets.randbits(32)
    launch = Launch(config, workload, history_directory, incarnation, rank_server_addresses)
    learner = BenchLearner(launch, conditions)
    with exit_when_session_ends():
        run_role(config, Role.LEARNER, config.admin.learner_port, lambda _: learner.run())
