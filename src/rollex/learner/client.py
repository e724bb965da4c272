"""`LearnerClient`: the whole interface between a trainer and rollex.

    resume = await client.open_session(create_initial_state)
    trainer.load(resume.checkpoint)
    while True:
        async for batch in client.stream_batches():
            trainer.accumulate(batch)
        trainer.step()
        await client.publish_version(TrainerState(trainer.weights, trainer.checkpoint))

Recovery needs no other code. After a restart the same loop receives the batches that were sealed
since the checkpoint, and `publish_version` checks each recomputed version instead of publishing it.
"""

import asyncio
import contextlib
import itertools
import logging
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace
from prometheus_client import Counter, Gauge

from rollex.environments.references import expand_problem
from rollex.environments.stored import StoredProblems
from rollex.learner.batches import (
    Batch,
    Claim,
    Rank,
    ResumePoint,
    TrainerState,
    TrainingSample,
    apply_seal,
    create_batch,
    create_replay_claim,
)
from rollex.learner.cells import MultiCellSupply
from rollex.learner.claims import POLL_S, ClaimBuffer
from rollex.learner.deferred_checkpoints import claim_checkpoint, release_when_fenced
from rollex.learner.error_reports import report_error
from rollex.learner.fencing import abort_when_fenced
from rollex.learner.group_comparison import GroupComparison
from rollex.learner.problems import check_problems, load_problems, reload_problems
from rollex.learner.publishing import Publisher, PublisherOptions
from rollex.learner.ranks import check_run, enter_session, fetch_run, wait_for_phase, wait_for_run
from rollex.learner.read_ahead import ReadAhead
from rollex.learner.replay import StepBatches
from rollex.learner.seal_queue import PendingSeal, SealQueue
from rollex.learner.steps import StepOptions, StepPlanner
from rollex.learner.supply import SampleSupply, SingleCellSupply, WithdrawnBatch
from rollex.learner.task_changes import TaskCalls, build_task_change, submit_problem_set
from rollex.learner.threads import LoopOwner, iterate_on_own_loop, run_on_own_loop
from rollex.learner.uncommitted import Origin, uncommitted_paths
from rollex.learner.versions import VersionChain
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.batches import BatchId, StepPhase
from rollex.protocol.commands import (
    ClaimScope,
    FinishStep,
    ForgetCheckpoints,
    SealRequest,
)
from rollex.protocol.errors import ConfigError, Reason, RefusedError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.queries import (
    GetRun,
    GetStepPhase,
    ListNeededCheckpoints,
    ListReleasedCheckpoints,
    RunView,
)
from rollex.protocol.records import UNKNOWN_CHECKPOINTS
from rollex.protocol.rewards import BaselineKind
from rollex.protocol.run import Problem
from rollex.protocol.settings import RunSettings
from rollex.weights.cache.sources import BlobSource
from rollex.weights.publisher import load_weights

logger = logging.getLogger(__name__)

T = TypeVar("T")
# Returns the IDs of the claimed samples that should be re-executed before they are trained on.
Screen = Callable[[list[TrainingSample]], Iterable[int]]

_WAIT_COUNT_INTERVAL_S = 1.0
_SEND_DELAY_S = 0.001
# A new session lists this many released checkpoints again, since a crash undoes deletions.
_RELISTED_URI_COUNT = 256
_WAIT_SECONDS = Counter("rollex_learner_wait_seconds", "Time spent waiting for claimed samples")
_SEALED_SAMPLES = Counter("rollex_learner_sealed_samples", "Samples sealed, without replayed ones")
_VERSION = Gauge("rollex_learner_version", "The base version of the step in progress")


class LearnerClient(LoopOwner):
    """One rank's session. Calls retry through any outage of the ledger.

    Once a newer learner has opened a session, calls raise `RefusedError` with reason FENCED.
    Get one from `connect_learner`.
    """

    def __init__(
        self,
        settings: RunSettings,
        ledger: LedgerClient,
        blobs: BlobClient,
        options: PublisherOptions | None = None,
        remote_cells: Sequence[CellClients] = (),
    ) -> None:
        super().__init__()
        self.settings = settings
        self.problems: list[Problem] = []
        # The base version of the step in progress.
        self.step = 0
        self.epoch = 0
        self._rank = Rank(0, 1, 0)
        self._released_uris: set[str] = set()
        self._ledger = ledger
        self._cells = [CellClients(ledger, blobs), *remote_cells]
        self._source = BlobSource(partial(blobs.get_blobs, is_bulk=True))
        self._publisher = Publisher(
            ledger,
            blobs,
            settings.policy,
            options or PublisherOptions(),
            lambda: self.settings.retention.disk_limit_mb,
        )
        self._versions = VersionChain(ledger, self._source, self._publisher)
        self._buffer: ClaimBuffer | None = None
        self._seal_sequences = itertools.count()
        # Set for a call of `seal_batch` that may prepare the batches after its own.
        self._seal_planner: StepPlanner | None = None
        self._comparison = GroupComparison()
        # For each resumed step after `step`. See `Resumption`.
        self._seal_counts: dict[int, int] = {}

    @property
    def is_replaying(self) -> bool:
        """Whether the step in progress was published before, and so takes no new samples."""
        return self.step < self._versions.latest_version

    @property
    def is_checkpoint_pending(self) -> bool:
        """Whether a checkpoint function is running, or its result is being committed."""
        deferred = self._versions.deferred_checkpoint
        return deferred.is_pending and not deferred.is_held

    @run_on_own_loop
    async def open_session(
        self,
        create_initial_state: Callable[[], TrainerState] | None,
        rank: Rank | None = None,
        *,
        max_checkpoint_mb: float | None = None,
        max_delta_mb: float = 0,
    ) -> ResumePoint:
        """Fence earlier learners and return the last checkpoint. Other ranks wait for rank 0.

        `create_initial_state` runs in a thread, only on rank 0 and only if the run is new. Its
        result is version 0 and must have a checkpoint. Under `disk_limit_mb`, space is reserved for
        files of `max_checkpoint_mb` and `max_delta_mb`, or for the session's largest so far.
        """
        for name, size_mb in {"checkpoint": max_checkpoint_mb, "delta": max_delta_mb}.items():
            if not 0 <= (size_mb or 0) <= 1e12:
                raise ConfigError(f"max_{name}_mb is {size_mb}; expected 0 to 1e12")
        await self.close()
        self.epoch = 0
        checkpoint_bytes = None if max_checkpoint_mb is None else int(max_checkpoint_mb * 1e6)
        reservation = self._publisher.declare_sizes(checkpoint_bytes, int(max_delta_mb * 1e6))
        self._rank = rank or Rank(0, 1, secrets.randbits(63))
        if self.settings.min_batch_samples < self._rank.count:
            raise ConfigError(
                f"run.min_batch_samples is {self.settings.min_batch_samples}, which is less than "
                f"one sample for each of {self._rank.count} ranks"
            )
        enter = partial(
            enter_session, self._ledger, self.settings, self._rank, len(self._cells), reservation
        )
        if self._rank.index == 0:
            view = await self._load_run(create_initial_state)
            resumption = await enter()
        else:
            resumption = await enter()
            view = await self._load_run(None)
            # The ranks must divide each step alike, whatever their own configuration says.
            self.settings = replace(
                view.settings, policy=self.settings.policy, environment=self.settings.environment
            )
        checkpoint = resumption.checkpoint
        self.epoch = resumption.epoch
        self._task_calls = TaskCalls(self._ledger, self.epoch, checkpoint.version)
        self._seal_counts = dict(enumerate(resumption.seal_counts, checkpoint.version))
        self._versions.resume_session(resumption, view.run.description.run_id)
        self._publisher.record_open_session()
        self._supply = self._create_supply()
        self._begin_step(checkpoint.version)
        if self._rank.index == 0:
            uncommitted_paths.sessions.append(self._get_origin)
        self._buffer = ClaimBuffer(self._supply, self.epoch, self._rank.index)
        self._seal_queue = SealQueue(self._supply, self._buffer)
        self._wait_for_phase = partial(wait_for_phase, self._ledger, self._rank, self.epoch)
        wait_until_filled = partial(self._wait_for_phase, StepPhase.FILLED)
        self._read_ahead = ReadAhead(
            self._buffer, self.settings, self._rank.count, wait_until_filled
        )
        async with self._abort_when_fenced():
            content = await self._versions.fetch_checkpoint(checkpoint)
        await self._supply.wait_for_cells()
        start_step = await self._supply.find_max_lag_start_step()
        if start_step > self.step:
            logger.warning("run.max_lag has changed, and holds from step %d on", start_step)
        if self.settings.group_size == 1 and self.settings.baseline is BaselineKind.GROUP:
            logger.warning("run.group_size is 1, so every advantage is 0 and gives no gradient")
        return ResumePoint(self.step, self._versions.latest_version, content, start_step)

    @run_on_own_loop
    async def confirm_weights(self, weights: bytes | Path) -> None:
        """Refuse restored weights unless they are those of version `step`, to within rounding.

        Optional. It saves the weaker check of the first new version, which downloads another one,
        and if the weights are equal, the download for the first delta.
        """
        async with self._abort_when_fenced():
            await self._versions.confirm_weights(await load_weights(self.step, weights))

    @iterate_on_own_loop
    async def stream_batches(
        self,
        screen: Screen | None = None,
        *,
        seal_size: int = MAX_SAMPLES_PER_COMMAND,
        duration_s: float = 0.0,
        read_ahead_mb: float = 1000.0,
    ) -> AsyncIterator[Batch]:
        """Yield this rank's batches of one step, each of up to `seal_size` samples.

        It waits until groups make up the rank's share of `min_batch_samples`, and takes up
        to its share of `max_batch_samples`: what is ready, or what arrives within `duration_s`.
        Up to `read_ahead_mb` of payloads are read ahead, also for the next step. Each batch is
        sealed only when it is asked for. `screen` runs in a thread.
        """
        options, sample_count = StepOptions(seal_size, duration_s, read_ahead_mb), 0
        started_at = time.monotonic()
        async for batch in self.read_sealed_batches():
            sample_count += len(batch.samples)
            yield batch
        await self._get_buffer().poll_ready_count(0, wait_s=0)
        planner = StepPlanner(
            self._get_buffer(),
            self._read_ahead,
            self.settings,
            self._rank,
            options,
            self.step,
            sample_count,
            time.monotonic() - started_at,
            self._batches.count_missing_samples,
        )
        queue = self._seal_queue
        planner.is_trainer_collecting = queue.is_trainer_collecting and not screen
        while not self.is_replaying and (
            claim := queue.get_first_claim() or await self._wait_for_samples(planner.take_claim())
        ):
            if claim.samples or claim.unreadable_sample_ids:
                withheld_ids = await asyncio.to_thread(screen, claim.samples) if screen else ()
                self._seal_planner = None if screen else planner
                batch = await self.seal_batch(claim, withheld_ids)
                planner.record_seal(len(batch.samples))
                if batch.samples:
                    with queue.time_trainer():
                        yield batch
                    planner.is_trainer_collecting = queue.is_trainer_collecting and not screen

    @iterate_on_own_loop
    async def read_sealed_batches(self) -> AsyncIterator[Batch]:
        """Yield this rank's batches that are already sealed for the step in progress."""
        self._abort_queued_seals()
        batches = self._batches
        for index, assignment in (await batches.list_assignments()).items():
            async with self._abort_when_fenced():
                batch = await batches.read_batch(index, *assignment)
            self._versions.record_training(self.step)
            yield batches.record_delivery(batch)

    @run_on_own_loop
    async def claim_samples(
        self, max_count: int, *, min_count: int = 0, wait_s: float = 0, allow_partial: bool = False
    ) -> Claim:
        """Reserve verified samples, waiting up to `wait_s` for `min_count` of them.

        Whole groups come first; `allow_partial` lets incomplete ones make up `min_count`. A claim
        has at most 2,048 samples. Several may be open at once; each nonempty one must be sealed.
        If the call is cancelled, its samples go to the next claims. After a restart, the first
        claims of a step are its sealed batches, whatever the arguments.
        """
        buffer = self._get_buffer()
        self._abort_queued_seals()
        self._read_ahead.set_target(0, 0)
        async with self._abort_when_fenced():
            if batch := await self._batches.claim_undelivered_batch():
                return create_replay_claim(batch)
        max_count = min(max_count, MAX_SAMPLES_PER_COMMAND)
        min_count = min(min_count, max_count)
        if wait_s > 0:
            await self._wait_for_samples(self._wait_for_min_count(min_count, wait_s, allow_partial))
        scope = ClaimScope.ALL if allow_partial else ClaimScope.EXPIRING_OR_COMPLETE
        claim = await self._wait_for_samples(buffer.take_claim(min_count, max_count, scope))
        if not (claim.samples or claim.unreadable_sample_ids):
            await self._wait_for_samples(self._report_wait(max(1, min_count)))
        return claim

    @run_on_own_loop
    async def seal_batch(self, claim: Claim, withheld_sample_ids: Iterable[int] = ()) -> Batch:
        """Consume the claimed samples that are fresh, from unbanned workers and not withheld.

        A withheld sample is re-executed first, unless it already was, and its group waits for it.
        So is one whose log-probabilities contradict those of its group. A rank's seals must not
        overlap each other or `publish_version`.
        """
        self._get_buffer()
        planner, self._seal_planner = self._seal_planner, None
        if seal := self._seal_queue.take_seal(claim):
            return await self._finish_seal(seal, planner)
        batches = self._batches
        self._versions.record_training(self.step)
        if claim.sealed_batch:
            return batches.deliver_claimed_batch(claim.sealed_batch)
        if await batches.must_defer_seal():
            # The claim was taken ahead, in an earlier step. Its samples go to later claims.
            self._get_buffer().restore_claim(claim)
            return Batch(self.step, batches.seal_count, [], {})
        if self.is_replaying:
            raise RefusedError(
                Reason.CONFLICT,
                f"step {self.step} is published, and takes no new samples; while is_replaying, "
                "train only on read_sealed_batches()",
            )
        return await self._finish_seal(self._create_seal(claim, withheld_sample_ids), planner)

    @run_on_own_loop
    async def publish_version(self, state: TrainerState | None) -> int:
        """End the step with `state` as the next version, and return that version's number.

        Every rank calls this, and only rank 0's `state` is used. A checkpoint commits together
        with its version, and a checkpoint function's result later. A restart replays the steps
        since the last commit. It is refused if the rank has not received one of the step's sealed
        batches, and raises the exception of an earlier checkpoint function.
        """
        buffer = self._get_buffer()
        self._abort_queued_seals()
        await self._batches.check_delivery()
        if self._rank.index == 0:
            if state is None:
                raise TypeError("state is None, but rank 0 must pass a TrainerState")
            await claim_checkpoint(state.checkpoint)
            release = release_when_fenced(self._ledger, state.checkpoint)
            async with release, self._abort_when_fenced():
                await self._publish_state(state)
        else:
            await self._finish_step()
            await self._wait_for_phase(StepPhase.PUBLISHED, self.step)
        self._begin_step(self.step + 1)
        buffer.discard_stale_samples(self.step)
        buffer.end_step()
        self._read_ahead.end_step()
        await self._supply.wait_for_cells()
        return self.step

    @run_on_own_loop
    async def change_task(self, /, *, idempotency_key: str | None = None, **values: object) -> int:
        """Schedule a change, and return its `from_version`, which defaults to `step`.

        The keys of `values` are those of `TaskChange`. An `idempotency_key` takes effect once per
        run, and is refused with other arguments. By default it is the arguments and the step, where
        the first steps of all launches count as one.
        """
        async with self._abort_when_fenced():
            view, defaults = await fetch_run(self._ledger), {"from_version": self.step}
            change = await build_task_change(defaults | values, view, self._stored)
        return await self._task_calls.submit_change(
            change, idempotency_key, "from_version" in values
        )

    @run_on_own_loop
    async def add_problem_set(self, set_name: str, /, **values: object) -> None:
        """Append a set to `problems`. The keys are those of a set in a mix.

        A repeated call with the same problems has no effect.
        """
        async with self._abort_when_fenced():
            cell, view = self._cells[0], await fetch_run(self._ledger)
            await submit_problem_set(cell, self._stored, view, set_name, values, self.epoch)
            await self._stored.fetch_added_sets((await fetch_run(self._ledger)).run)

    @run_on_own_loop
    async def set_problem_weights(
        self, weights: Mapping[int, float], *, idempotency_key: str | None = None
    ) -> None:
        """Set, by problem index, how often new groups get a training problem. The default is 1.

        `idempotency_key` is as in `change_task`.
        """
        async with self._abort_when_fenced():
            await self._stored.fetch_missing(weights)
            run = (await fetch_run(self._ledger)).run
        await self._task_calls.submit_weights(run, weights, idempotency_key)
        await self._supply.wait_for_cells()

    @run_on_own_loop
    async def is_checkpoint_due(self) -> bool:
        """Return whether `disk_limit_mb` calls for a checkpoint with the next version.

        Ask once the step's batches are sealed.
        """
        return await self._versions.is_checkpoint_due()

    @run_on_own_loop
    async def list_released_checkpoints(self) -> set[str]:
        """Return the URIs of the external checkpoints to delete, except those of the last call.

        Call it after `publish_version`. An earlier session may already have deleted some.
        """
        deferred = self._versions.deferred_checkpoint
        was_pending = deferred.is_pending
        listed = await self._ledger.query(ListReleasedCheckpoints())
        handled = [uri for uri in listed[:-_RELISTED_URI_COUNT] if uri in self._released_uris]
        if len(handled) >= _RELISTED_URI_COUNT:
            await self._ledger.submit(ForgetCheckpoints(handled))
        uris = set(listed)
        new_uris, self._released_uris = uris - self._released_uris, uris
        return deferred.select_deletable_uris(new_uris) if was_pending else new_uris

    @run_on_own_loop
    async def list_needed_checkpoints(self) -> set[str]:
        """Return the URIs of the external checkpoints that the run or a recent backup names.

        Raise `RefusedError` if the ledger was restored without the list of the later backups.
        """
        checkpoints = await self._ledger.query(ListNeededCheckpoints())
        if UNKNOWN_CHECKPOINTS in checkpoints:
            raise RefusedError(
                Reason.NOT_FOUND,
                "the ledger was restored without two nodes' backup-checkpoints-INDEX.json, so "
                "later backups may need any checkpoint; delete only those of "
                "list_released_checkpoints()",
            )
        return {
            checkpoint.location
            for checkpoint in checkpoints
            if isinstance(checkpoint.location, str)
        }

    @run_on_own_loop
    async def wait_for_checkpoint(self) -> None:
        """Return once a checkpoint function's result is committed, or raise its exception.

        If the function reads the trainer's live state, call this before that state changes.
        """
        await self._versions.deferred_checkpoint.wait_for_commit()

    @run_on_own_loop
    async def report_error(self, error: Exception) -> None:
        """Show `error` in `rollex status`. `connect_learner` reports one that ends its block."""
        await report_error(self._ledger, self.epoch, self._rank.index, error)

    @run_on_own_loop
    async def wait_for_uploads(self) -> None:
        """Return once the snapshot and merged deltas that are being stored are listed. Optional."""
        await self._publisher.bases.wait_for_uploads()

    @run_on_own_loop
    async def close(self) -> None:
        """Stop reading samples and writing a snapshot, and finish a pending checkpoint."""
        if self._buffer is not None:
            self._seal_queue.close()
            self._read_ahead.close()
            self._buffer.close()
            self._supply.close()
        await self._versions.close()
        if self._get_origin in uncommitted_paths.sessions:
            uncommitted_paths.sessions.remove(self._get_origin)
            # A path that was never passed to `publish_version` has another purpose.
            with contextlib.suppress(OSError):
                await claim_checkpoint(None)

    def _get_origin(self) -> Origin:
        return Origin(self._versions.run_id, self.epoch, self.step + 1)

    def _get_buffer(self) -> ClaimBuffer:
        if self._buffer is None:
            raise RuntimeError("call open_session first")
        return self._buffer

    def _abort_queued_seals(self) -> None:
        """The trainer may have left the loop over `stream_batches`."""
        self._get_buffer()
        self._seal_queue.abort_seals()

    def _create_seal(self, claim: Claim, withheld_sample_ids: Iterable[int]) -> PendingSeal:
        by_id = {sample.record.sample_id: sample for sample in claim.samples}
        withheld_ids = [int(sample_id) for sample_id in withheld_sample_ids]
        compared = claim.samples if self.settings.verification.max_audit_rate else []
        suspect_ids, contested_ids = self._comparison.find_contradictions(compared)
        request = SealRequest(
            BatchId(self.epoch, self.step, self._rank.index, next(self._seal_sequences)),
            list(by_id),
            [*dict.fromkeys(withheld_ids + suspect_ids)],
            claim.unreadable_sample_ids,
            claim.allow_partial,
            contested_ids,
        )
        return PendingSeal(claim, by_id, request)

    async def _finish_seal(self, seal: PendingSeal, planner: StepPlanner | None) -> Batch:
        """With `planner`, prepare the next batches while waiting for the ledger."""
        batches, queue = self._batches, self._seal_queue
        sealing = asyncio.create_task(self._supply.seal_batch(seal.request))
        try:
            async with self._abort_when_fenced():
                while planner and queue.has_room:
                    # The requests are sent during this wait.
                    await asyncio.wait([sealing], timeout=_SEND_DELAY_S)
                    count = len(seal.samples) + queue.count_samples()
                    if sealing.done() or not (claim := await planner.take_claim_ahead(count)):
                        break
                    queue.add_seal(self._create_seal(claim, ()))
                sealed = await sealing
        finally:
            sealing.cancel()
        batches.seal_count += 1
        if isinstance(sealed, WithdrawnBatch):
            claimed = [seal.samples[sample_id] for sample_id in sealed.claimed_ids]
            self._get_buffer().restore_claim(Claim(claimed, [], allow_partial=False))
        contents = sealed.contents
        samples = apply_seal(seal.samples, contents)
        _SEALED_SAMPLES.inc(len(samples))
        batch = create_batch(
            self.step, sealed.index, samples, contents.statistics, contents.baselines
        )
        return batches.record_delivery(batch)

    def _reclaim_result(self, result: object) -> None:
        match result:
            case (Batch() as batch) | Claim(sealed_batch=Batch() as batch):
                self._batches.revoke_delivery(batch)
            case Claim():
                self._get_buffer().restore_claim(result)

    def _begin_step(self, step: int) -> None:
        self.step, seal_count = step, self._seal_counts.pop(step, 0)
        self._batches = StepBatches(
            self._ledger,
            self._supply,
            self.settings,
            self._rank,
            self.epoch,
            step,
            seal_count,
            self.is_replaying,
        )
        self._task_calls.begin_step(step, is_replayed=self.is_replaying)
        _VERSION.set(step)

    async def fetch_reference(self, problem_index: int) -> object:
        """Return a problem's reference, also if it is stored separately from `problems`."""
        await self._stored.fetch_missing([problem_index])
        problem = await self._stored.fetch_problem(problem_index)
        return (await asyncio.to_thread(expand_problem, problem)).reference

    def _create_supply(self) -> SampleSupply:
        if len(self._cells) == 1:
            return SingleCellSupply(self._cells[0], self._stored)
        return MultiCellSupply(
            self._cells, self._stored, self.epoch, self._rank.index, self.settings.group_size
        )

    async def _load_run(self, create_initial_state: Callable[[], TrainerState] | None) -> RunView:
        environment, view = self.settings.environment, await self._ledger.query(GetRun())
        if view is None and create_initial_state:
            problems = await asyncio.to_thread(load_problems, environment)
            await self._versions.create_run(self.settings, problems, create_initial_state)
            self.problems = problems.listed
            view = await fetch_run(self._ledger)
        else:
            view = view or await (fetch_run if self._rank.index else wait_for_run)(self._ledger)
            # `OpenSession` refuses another policy on rank 0, with a more precise error.
            policy, run_policy = self.settings.policy, view.settings.policy
            if self._rank.index or policy.omit_revision() == run_policy.omit_revision():
                await self._publisher.check_fingerprint(view.run.description.fingerprint)
            async with abort_when_fenced(partial(check_run, self._ledger, view)):
                self.problems = await reload_problems(environment, view.run, self._source)
        check_problems(self.problems, view.run)
        self._stored = StoredProblems(self._ledger, self._source, view.run, self.problems)
        async with abort_when_fenced(partial(check_run, self._ledger, view)):
            await self._stored.fetch_added_sets(view.run)
        return view

    def _abort_when_fenced(self) -> AbstractAsyncContextManager[None]:
        self._get_buffer()
        return abort_when_fenced(partial(self._ledger.query, GetStepPhase(self.epoch, self.step)))

    async def _publish_state(self, state: TrainerState) -> None:
        weights = await load_weights(self.step + 1, state.weights)
        base = None if self.is_replaying else await self._versions.fetch_base_weights(self.step)
        if base is not None:
            await self._versions.check_first_version(base, weights, self.settings)
        seal_count = self._batches.seal_count
        # A checkpoint may name files that the other ranks write before their calls.
        await self._wait_for_phase(StepPhase.FINISHED, self.step)
        has_disk_limit = self.settings.retention.disk_limit_mb is not None
        # A replayed version takes no space, and its checkpoint may be dropped.
        state = await self._versions.order_checkpoint(state, has_disk_limit and base is not None)
        if base is None:
            await self._versions.replay_version(self.epoch, weights, state, self.settings)
            if self._rank.count > 1:
                await self._finish_step()
            return
        wait_ms = int(1000 * self._get_buffer().waited_s)
        await self._versions.publish_version(self.epoch, seal_count, wait_ms, base, weights, state)

    async def _finish_step(self) -> None:
        await self._ledger.submit(
            FinishStep(self.epoch, self.step, self._rank.index, self._batches.seal_count)
        )

    async def _wait_for_min_count(self, min_count: int, wait_s: float, allow_partial: bool) -> None:
        buffer, loop = self._get_buffer(), asyncio.get_running_loop()
        deadline = loop.time() + wait_s
        while (remaining_s := deadline - loop.time()) > 0:
            if await buffer.wait_for_samples(min_count, min(remaining_s, POLL_S), allow_partial):
                return
            await self._report_wait(min_count)

    async def _report_wait(self, sample_count: int) -> None:
        if self.settings.retention.disk_limit_mb is not None:
            await self._get_buffer().report_wait(sample_count)

    async def _wait_for_samples(self, call: Awaitable[T]) -> T:
        async with self._abort_when_fenced():
            return await _measure_wait(call)


async def _measure_wait(call: Awaitable[T]) -> T:
    """Count the wait while it lasts, since a starved learner's may never end."""
    counted_until = time.monotonic()

    def count_wait() -> None:
        nonlocal counted_until
        previous, counted_until = counted_until, time.monotonic()
        _WAIT_SECONDS.inc(counted_until - previous)

    async def count_periodically() -> None:
        while True:
            await asyncio.sleep(_WAIT_COUNT_INTERVAL_S)
            count_wait()

    task = asyncio.create_task(count_periodically())
    try:
        return await call
    finally:
        task.cancel()
        count_wait()
