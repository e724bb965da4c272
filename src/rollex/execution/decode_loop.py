"""Drives one engine: between two calls, jobs join and leave its batch and its weights change."""

import asyncio
import math
import sys
import time
from collections.abc import Coroutine, Sequence
from typing import NamedTuple, Protocol

from rollex.execution.interface import (
    DecodedSteps,
    Failure,
    Job,
    Output,
    TokenLimit,
    build_weights_failure,
)
from rollex.execution.progress import DecodeProgress, SequenceProgress
from rollex.protocol.manifests import Weights

# A call returns after the first decoding step that ends later than this, or with its last token.
DECODE_CALL_S = 0.02


class EngineHandle(Protocol):
    async def decode_steps(
        self, weights: Weights, kept_ids: list[int], added: list[Job], limits: dict[int, TokenLimit]
    ) -> DecodedSteps | Failure:
        """`limits` has those that changed, by sample ID. A `Failure` has ended all jobs."""

    async def report_scores(
        self, jobs: list[Job], payloads: list[bytes], *, is_idle: bool
    ) -> Sequence[bytes | Failure]:
        """Return `payloads` with scores. Unless `is_idle`, this must not delay `decode_steps`."""

    async def run_tool(self, job: Job, payload: bytes) -> list[int] | bytes | Failure:
        """Return the result of `Engine.continue_episode`. It must not delay `decode_steps`."""


class _TokenRun(NamedTuple):
    """A job's next tokens, up to position `stop`, are reserved on `version`."""

    version: int
    stop: int
    # It has the next token's seed, and waits for no tool.
    can_advance: bool


class DecodeLoop:
    """Its public methods are those of a `GenerationRunner`."""

    def __init__(self, engine: EngineHandle, progress: DecodeProgress) -> None:
        self._engine = engine
        self._progress = progress
        self._weights: dict[int, Weights] = {}
        # Lower versions are retired.
        self._min_version = 0
        # All three by sample ID. A job that is in neither of the last two is being scored.
        self._results: dict[int, asyncio.Future[Output | Failure]] = {}
        self._waiting: dict[int, Job] = {}
        self._running: dict[int, Job] = {}
        # The jobs of a failed call, until one of them fails alone or all have ended.
        self._suspect_ids: set[int] = set()
        self._max_suspect_batch_size = 0
        # Running jobs that wait for memory. Those that hold it may wait for the next version, so
        # these keep no version loaded.
        self._blocked_ids: set[int] = set()
        # The engine's last `estimate_capacity`.
        self.capacity: int | None = None
        self._call_lock = asyncio.Lock()
        self._has_dropped_weights = asyncio.Event()
        self._decode_task: asyncio.Task[None] | None = None
        self._tasks: set[asyncio.Task[None]] = set()

    @property
    def job_count(self) -> int:
        """Without those that are being scored."""
        return len(self._waiting) + len(self._running)

    def load_weights(self, weights: Weights) -> None:
        self._weights[weights.version] = weights
        self._resume_decoding()

    def retire_weights(self, min_version: int) -> None:
        """Drop each lower version as soon as no job has reserved tokens left on it."""
        self._min_version = max(self._min_version, min_version)
        self._drop_retired_weights()
        self._resume_decoding()

    async def unload_weights(self, min_version: int) -> None:
        self.retire_weights(min_version)
        while min(self._weights, default=min_version) < min_version:
            self._has_dropped_weights.clear()
            await self._has_dropped_weights.wait()
        async with self._call_lock:
            pass

    def update_job(self, job: Job) -> None:
        for jobs in (self._waiting, self._running):
            if job.sample_id in jobs:
                jobs[job.sample_id] = job
                self._resume_decoding()

    async def generate_payloads(self, jobs: Sequence[Job]) -> list[Output | Failure]:
        for job in jobs:
            self._waiting[job.sample_id] = job
            self._results[job.sample_id] = asyncio.get_running_loop().create_future()
            self._progress.sequences[job.sample_id] = SequenceProgress()
        self._resume_decoding()
        try:
            return [await self._results[job.sample_id] for job in jobs]
        finally:
            for job in jobs:
                self._remove_job(job.sample_id)

    async def close(self) -> None:
        self._weights, self._min_version, self._decode_task = {}, 0, None
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _remove_job(self, sample_id: int) -> None:
        del self._results[sample_id], self._progress.sequences[sample_id]
        self._waiting.pop(sample_id, None)
        self._suspect_ids.discard(sample_id)
        self._progress.suspended_ids.discard(sample_id)
        if self._running.pop(sample_id, None) and not self._running and self._decode_task:
            # Nobody needs the current call, which may be long.
            self._decode_task.cancel()
            self._decode_task = None
        was_blocked, self._blocked_ids = bool(self._blocked_ids), set()
        self._drop_retired_weights()
        if self._waiting or was_blocked:
            self._resume_decoding()

    def _resume_decoding(self) -> None:
        if self._decode_task is None or self._decode_task.done():
            self._decode_task = self._start_task(self._decode_jobs())

    async def _decode_jobs(self) -> None:
        while True:
            async with self._call_lock:
                self._fail_jobs_without_weights(runs := self._list_next_runs())
                if (version := self._choose_version(runs)) is None:
                    return
                ended = await self._call_engine(version, runs)
                self._drop_retired_weights()
            if ended:
                self._start_task(self._score_outputs(ended, is_idle=not self._running))
                # An idle engine scores these jobs before it takes others.
                await asyncio.sleep(0)

    def _list_next_runs(self) -> dict[int, _TokenRun]:
        """Leave out the jobs that have generated all their reserved tokens."""
        runs, sequences = {}, self._progress.sequences
        for sample_id, job in (self._running | self._waiting).items():
            sequence = sequences[sample_id]
            token_count, stop = sequence.token_count, 0
            for segment in job.reservations:
                if (stop := stop + segment.token_count) > token_count:
                    seeds = job.position_seeds
                    stop = min(stop, seeds.token_count) if seeds else stop
                    can_advance = stop > token_count and not sequence.is_waiting_for_tool
                    runs[sample_id] = _TokenRun(segment.version, stop, can_advance)
                    break
        return runs

    def _drop_retired_weights(self) -> None:
        if not (versions := {key for key in self._weights if key < self._min_version}):
            return
        for sample_id, run in self._list_next_runs().items():
            if sample_id in self._blocked_ids:
                continue
            job = self._running.get(sample_id) or self._waiting[sample_id]
            versions -= {each.version for each in job.reservations if each.version >= run.version}
        for version in versions:
            del self._weights[version]
            self._has_dropped_weights.set()

    def _fail_jobs_without_weights(self, runs: dict[int, _TokenRun]) -> None:
        for sample_id, run in list(runs.items()):
            if run.version >= self._min_version or run.version in self._weights:
                continue
            self._waiting.pop(sample_id, None)
            self._running.pop(sample_id, None)
            self._set_result(sample_id, build_weights_failure(runs.pop(sample_id).version))

    def _choose_version(self, runs: dict[int, _TokenRun]) -> int | None:
        """Return the lowest loaded version on which a job can advance."""
        can_admit = not self._suspect_ids or self._count_active(runs) < self._max_suspect_batch_size
        versions = {
            run.version
            for sample_id, run in runs.items()
            if run.can_advance
            and (can_admit or sample_id in self._running)
            and sample_id not in self._blocked_ids
        }
        return min(versions & self._weights.keys(), default=None)

    def _count_active(self, runs: dict[int, _TokenRun]) -> int:
        """Suspended jobs may wait for those that are not admitted yet, so they do not count."""
        return sum(
            run.can_advance and run.version in self._weights
            for sample_id, run in runs.items()
            if sample_id in self._running
        )

    async def _call_engine(
        self, version: int, runs: dict[int, _TokenRun]
    ) -> list[tuple[Job | None, Output | Failure]]:
        """Decode on `version`, and return the jobs that have ended."""
        kept_ids, added = list(self._running), self._admit_jobs(version, runs)
        sequences = {key: self._progress.sequences[key] for key in self._running}
        started_at, limits = time.monotonic(), {}
        for sample_id, sequence in sequences.items():
            if sequence.is_waiting_for_tool:
                continue
            run = runs.get(sample_id)
            limit = run.stop if run and run.version == version else sequence.token_count
            if limit != sequence.token_limit or sequence.observation_ids is not None:
                seeds = self._running[sample_id].position_seeds
                limits[sample_id] = TokenLimit(limit, seeds, sequence.observation_ids)
                sequence.observation_ids = None
            sequence.token_limit, sequence.call_started_at = limit, started_at
        steps = await self._engine.decode_steps(self._weights[version], kept_ids, added, limits)
        self._blocked_ids = set()
        if isinstance(steps, Failure):
            self._isolate_failure(steps, len(sequences))
            return []
        self.capacity = steps.capacity or self.capacity
        # A job that was cancelled during the call frees its memory in the next one.
        if steps.waiting_ids and sequences.keys() <= self._running.keys():
            self._blocked_ids = set(steps.waiting_ids)
        added_count = 0
        for sample_id, token_count in steps.token_counts.items():
            sequence = sequences[sample_id]
            added_count = max(added_count, token_count - sequence.token_count)
            sequence.token_count, sequence.call_started_at = token_count, math.inf
        ended = []
        for sample_id, result in steps.results.items():
            if (
                (job := self._running.get(sample_id))
                and job.problem.tool
                and isinstance(result, Output)
            ):
                self._suspend_episode(job, result)
            else:
                ended.append((self._running.pop(sample_id, None), result))
        self._progress.record_call(added_count, time.monotonic() - started_at)
        return ended

    def _suspend_episode(self, job: Job, turn: Output) -> None:
        sequence = self._progress.sequences[job.sample_id]
        sequence.is_waiting_for_tool = True
        # It keeps its attention cache, so its slot is of use only if another sequence fits.
        if self.capacity is None or self.job_count < self.capacity:
            self._progress.suspended_ids.add(job.sample_id)
        self._start_task(self._answer_turn(job, turn, sequence))

    async def _answer_turn(self, job: Job, turn: Output, sequence: SequenceProgress) -> None:
        result, sample_id = await self._engine.run_tool(job, turn.payload), job.sample_id
        # The job may have been cancelled or restarted meanwhile.
        if sample_id not in self._running or self._progress.sequences[sample_id] is not sequence:
            return
        self._progress.suspended_ids.discard(sample_id)
        self._resume_decoding()
        if isinstance(result, list):
            sequence.observation_ids, sequence.is_waiting_for_tool = result, False
            return
        del self._running[sample_id]
        # The engine's next call frees the episode's memory.
        self._blocked_ids = set()
        self._drop_retired_weights()
        output = result if isinstance(result, Failure) else Output(turn.version, result)
        await self._score_outputs([(job, output)], is_idle=False)

    def _admit_jobs(self, version: int, runs: dict[int, _TokenRun]) -> list[Job]:
        sample_ids = [key for key in self._waiting if key in runs and runs[key].version == version]
        if self._suspect_ids:
            del sample_ids[self._count_active(runs) < self._max_suspect_batch_size :]
        added = {sample_id: self._waiting.pop(sample_id) for sample_id in sample_ids}
        self._running |= added
        return list(added.values())

    def _isolate_failure(self, failure: Failure, batch_size: int) -> None:
        """Fail a job that ran alone. Restart the jobs of a larger batch one by one, newest first.

        That finds a job that fails at its start. For any other, each repeat halves the batch.
        """
        running, self._running = self._running, {}
        for sample_id in running:
            self._progress.sequences[sample_id] = SequenceProgress()
            self._progress.suspended_ids.discard(sample_id)
        if batch_size == 1:
            self._suspect_ids.clear()
            for sample_id in running:
                self._set_result(sample_id, failure)
        else:
            self._max_suspect_batch_size = batch_size // 2 if self._suspect_ids else sys.maxsize
            self._suspect_ids = set(running)
            self._waiting = dict(reversed(running.items())) | self._waiting

    async def _score_outputs(
        self, ended: list[tuple[Job | None, Output | Failure]], *, is_idle: bool
    ) -> None:
        """A job is None if it was cancelled during its last call."""
        jobs, outputs = [], []
        for job, result in ended:
            if job is not None and isinstance(result, Output):
                jobs.append(job)
                outputs.append(result)
            elif job is not None:
                self._set_result(job.sample_id, result)
        payloads = [output.payload for output in outputs]
        self._progress.on_generated([job.sample_id for job in jobs])
        scored = await self._engine.report_scores(jobs, payloads, is_idle=is_idle)
        for job, output, payload in zip(jobs, outputs, scored, strict=True):
            result = payload if isinstance(payload, Failure) else Output(output.version, payload)
            self._set_result(job.sample_id, result)

    def _set_result(self, sample_id: int, result: Output | Failure) -> None:
        if (future := self._results.get(sample_id)) is not None and not future.done():
            future.set_result(result)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.remove(task)
        if not task.cancelled() and (error := task.exception()):
            for future in self._results.values():
                if not future.done():
                    future.set_exception(error)
