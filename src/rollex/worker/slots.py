"""Runs leases on the slots of a runner, and stops those that can no longer be used."""

import asyncio
import math
import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Protocol

from rollex.execution.interface import Failure, GenerationRunner, Job, Output
from rollex.protocol.limits import MAX_LEASES_PER_SESSION
from rollex.protocol.run import Problem
from rollex.protocol.samples import Lease
from rollex.protocol.seeds import PositionSeeds
from rollex.protocol.segments import Segment


def count_slots(runner: GenerationRunner) -> int:
    """Return the `slot_count` of the protocol, which counts samples."""
    return min(runner.slot_count * runner.batch_size, MAX_LEASES_PER_SESSION)


def build_job(lease: Lease, problem: Problem) -> Job:
    return Job(
        lease.sample_id,
        lease.task_id,
        problem,
        lease.seed,
        lease.sampling,
        position_seeds=PositionSeeds(lease.seed, lease.token_count, lease.keys),
        reservations=(Segment(lease.version, lease.token_count),),
    )


@dataclass(slots=True)
class Assignment:
    lease: Lease
    job: Job
    max_tokens: int
    max_payload_bytes: int


@dataclass(slots=True, eq=False)
class _Batch:
    # Those of its assignments that have not been stopped, by sample ID.
    assignments: dict[int, Assignment]
    started_at: float
    # The sample IDs that the runner has not reported as generated.
    generating_ids: set[int]
    generated_at: float | None = None


class SlotListener(Protocol):
    def handle_batch_start(self, leases: Sequence[Lease]) -> None: ...

    def handle_generation_end(self, sample_ids: Iterable[int]) -> None:
        """The batch of `sample_ids` has left its slot, and is being scored."""

    def handle_batch_end(
        self, results: Sequence[tuple[Assignment, Output | Failure]], duration_s: float
    ) -> None:
        """`duration_s` is the time in the slot. `results` leaves out the stopped assignments."""


class Slots:
    """A batch is one call of the runner. Calls run as tasks of `task_group`.

    A stepwise runner has a slot for each sequence, so its batches have one lease.
    A batch leaves its slot for scoring, and keeps its leases. If more batches are being scored than
    there are slots, the excess still takes slots, so that generation cannot outrun the scorers.
    The same holds for episodes that wait for their tools, which may then overfill the slots.
    """

    def __init__(
        self, runner: GenerationRunner, listener: SlotListener, task_group: asyncio.TaskGroup
    ) -> None:
        self._runner = runner
        self._listener = listener
        self._task_group = task_group
        self.queued: dict[int, Assignment] = {}
        self._running: dict[int, _Batch] = {}
        # The sum of `max_payload_bytes` of the running assignments.
        self._reserved_bytes = 0
        # Oldest first.
        self._tasks: dict[_Batch, asyncio.Task[None]] = {}
        self._scoring_tasks: dict[_Batch, asyncio.Task[None]] = {}

    @property
    def free_slot_count(self) -> int:
        slot_count = self._runner.slot_count
        running_count = len(self._tasks) - min(len(self._runner.progress.suspended_ids), slot_count)
        return slot_count - running_count - max(0, len(self._scoring_tasks) - slot_count)

    @property
    def lease_count(self) -> int:
        return len(self.queued) + len(self._running)

    def list_assignments(self) -> list[Assignment]:
        scoring = (each for batch in self._scoring_tasks for each in batch.assignments.values())
        return [*scoring, *self.iterate_running(), *self.queued.values()]

    def iterate_running(self) -> Iterator[Assignment]:
        return (assignment for batch in self._tasks for assignment in batch.assignments.values())

    def iterate_start_times(self) -> Iterator[float]:
        return (batch.started_at for batch in self._tasks)

    def start_batches(self, free_bytes: int, *, is_outbox_empty: bool) -> None:
        """Spread the queue over the free slots, oldest leases first.

        The running leases' payloads must fit in `free_bytes`, but an empty outbox takes any one.
        """
        while self.queued and (free_slot_count := self.free_slot_count) > 0:
            size = min(self._runner.batch_size, math.ceil(len(self.queued) / free_slot_count))
            assignments = {}
            for sample_id, assignment in islice(self.queued.items(), size):
                reserved_bytes = self._reserved_bytes + assignment.max_payload_bytes
                if reserved_bytes > free_bytes and (self._reserved_bytes or not is_outbox_empty):
                    break
                assignments[sample_id], self._reserved_bytes = assignment, reserved_bytes
            if not assignments:
                return
            self._start_batch(assignments)

    def start_without_slot(self, assignment: Assignment) -> None:
        """Run a queued lease in addition to those that fill the slots."""
        self._reserved_bytes += assignment.max_payload_bytes
        self._start_batch({assignment.lease.sample_id: assignment})

    def stop_leases(self, sample_ids: Iterable[int]) -> list[Assignment]:
        """Remove those of the leases that are held. A batch is cancelled with its last lease."""
        stopped = []
        for sample_id in sample_ids:
            if sample_id in self.queued:
                stopped.append(self.queued.pop(sample_id))
            elif batch := self._running.pop(sample_id, None):
                stopped.append(batch.assignments.pop(sample_id))
                self._reserved_bytes -= stopped[-1].max_payload_bytes
                if not batch.assignments:
                    (self._tasks.pop(batch, None) or self._scoring_tasks.pop(batch)).cancel()
        return stopped

    def record_generated(self, sample_ids: Iterable[int]) -> None:
        for sample_id in sample_ids:
            if (batch := self._running.get(sample_id)) is None or batch not in self._tasks:
                continue
            batch.generating_ids.discard(sample_id)
            if not batch.generating_ids:
                batch.generated_at = time.monotonic()
                self._scoring_tasks[batch] = self._tasks.pop(batch)
                self._listener.handle_generation_end(batch.assignments)

    def _start_batch(self, assignments: dict[int, Assignment]) -> None:
        batch = _Batch(assignments, time.monotonic(), set(assignments))
        for sample_id in assignments:
            del self.queued[sample_id]
            self._running[sample_id] = batch
        self._tasks[batch] = self._task_group.create_task(self._run_batch(batch))

    async def _run_batch(self, batch: _Batch) -> None:
        started = list(batch.assignments.values())
        self._listener.handle_batch_start([assignment.lease for assignment in started])
        outputs = await self._runner.generate_payloads([assignment.job for assignment in started])
        self._tasks.pop(batch, None)
        self._scoring_tasks.pop(batch, None)
        results = [
            (assignment, output)
            for assignment, output in zip(started, outputs, strict=True)
            if self._running.pop(assignment.lease.sample_id, None)
        ]
        self._reserved_bytes -= sum(assignment.max_payload_bytes for assignment, _ in results)
        ended_at = batch.generated_at or time.monotonic()
        self._listener.handle_batch_end(results, ended_at - batch.started_at)
