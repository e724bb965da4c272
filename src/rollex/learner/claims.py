"""`ClaimBuffer`: the samples that one rank has reserved and has not yet taken for a batch."""

import asyncio
import contextlib
import math
from collections import deque
from collections.abc import AsyncIterator
from itertools import count, groupby
from typing import Any, NamedTuple

from rollex.learner.batches import Claim, TrainingSample
from rollex.learner.supply import SampleSupply
from rollex.protocol.batches import SampleCounts, SampleRecord
from rollex.protocol.commands import ClaimSamples, ClaimScope
from rollex.protocol.queries import CountReadySamples

POLL_S = 5.0
MIN_BUSY_TRAINING_S = 1.0


class _Read:
    """The read of one claim's payloads. It starts at once, and again if it has failed."""

    def __init__(
        self, supply: SampleSupply, records: list[SampleRecord], samples: list[TrainingSample]
    ) -> None:
        """`samples` are those of `records`, or empty if they must be read."""
        self._supply = supply
        self._records = records
        self._samples = samples
        self.last_fresh_step = min(record.last_fresh_step for record in records)
        self.task = asyncio.create_task(self._index_samples())

    async def get_samples(self) -> dict[int, TrainingSample]:
        if self.task.done() and self.task.exception():
            self.task = asyncio.create_task(self._index_samples())
        return self.task.result() if self.task.done() else await asyncio.shield(self.task)

    async def _index_samples(self) -> dict[int, TrainingSample]:
        samples = self._samples or await self._supply.read_claimed_samples(self._records)
        return {sample.record.sample_id: sample for sample in samples}


class _Members(NamedTuple):
    """Claimed samples of one group."""

    records: list[SampleRecord]
    read: _Read


class ClaimBuffer:
    """Calls may overlap and be cancelled: what the ledger has reserved stays in the buffer."""

    def __init__(self, supply: SampleSupply, epoch: int, rank: int) -> None:
        self.sample_count = 0
        self.byte_count = 0
        # As of the ledger's last answer.
        self.unclaimed = SampleCounts()
        # The open step's time in `wait_for_samples`.
        self.waited_s = 0.0
        # Whether one of the last two steps took longer to train than to wait, and the last.
        self.is_trainer_busy = self._was_last_step_busy = False
        # The samples that were taken together with expiring groups, in this step and in the last.
        self._final_count = 0
        self.last_final_count = math.inf
        self._step_started_at = asyncio.get_running_loop().time()
        self._supply = supply
        self._epoch = epoch
        self._rank = rank
        self._groups: deque[_Members] = deque()
        self._claim_indexes = count()
        self._claim_lock = asyncio.Lock()
        self._unanswered_claim: ClaimSamples | None = None
        # By sample ID, for `restore_claim`: a claim has only the IDs of its unreadable samples.
        self._unreadable_records: dict[int, SampleRecord] = {}
        self._next_addition: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def wait_for_samples(
        self, sample_count: int, wait_s: float, allow_partial: bool = False
    ) -> bool:
        """Return whether the buffer and the ledger come to hold `sample_count`."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + wait_s
        while (missing_count := sample_count - self.sample_count) > 0:
            addition: asyncio.Future[Any] = self._next_addition
            polling = asyncio.create_task(
                self.poll_ready_count(missing_count, deadline - loop.time(), allow_partial)
            )
            started_at = loop.time()
            try:
                await asyncio.wait([polling, addition], return_when=asyncio.FIRST_COMPLETED)
            finally:
                self.waited_s += loop.time() - started_at
                polling.cancel()
            if polling.done():
                return polling.result() >= missing_count
        return True

    def end_step(self) -> None:
        now = asyncio.get_running_loop().time()
        training_s = now - self._step_started_at - self.waited_s
        is_busy = training_s >= max(self.waited_s, MIN_BUSY_TRAINING_S)
        self.is_trainer_busy = is_busy or self._was_last_step_busy
        self._was_last_step_busy = is_busy
        self.waited_s, self._step_started_at = 0.0, now
        self.last_final_count, self._final_count = self._final_count, 0

    async def poll_ready_count(
        self, min_count: int, wait_s: float, allow_partial: bool = False
    ) -> int:
        # A cancelled claim may have reserved the samples that the poll would wait for.
        async with self._serialize_claims():
            query = CountReadySamples(self._epoch, min_count, allow_partial)
        self.unclaimed = await self._supply.count_ready_samples(query, wait_s)
        return self.unclaimed.ready_count

    async def add_samples(
        self, max_count: int, scope: ClaimScope, max_bytes: int | None = None
    ) -> int:
        """Claim undivided groups, start their read, and return the number of samples."""
        async with self._serialize_claims():
            return await self._submit_claim(self._create_claim(0, max_count, scope, max_bytes))

    async def report_wait(self, sample_count: int) -> None:
        """Tell every cell that the trainer waits for `sample_count` samples."""
        async with self._serialize_claims():
            await self._submit_claim(self._create_claim(sample_count, 0, ClaimScope.COMPLETE))

    async def take_claim(self, min_count: int, max_count: int, scope: ClaimScope) -> Claim:
        """Remove up to `max_count` samples, and claim those that the buffer lacks.

        A group is divided only to reach `min_count`.
        """
        if self.sample_count < max_count:
            async with self._serialize_claims():
                if (free_count := max_count - self.sample_count) > 0:
                    missing_count = max(0, min_count - self.sample_count)
                    command = self._create_claim(missing_count, free_count, scope)
                    await self._submit_claim(command)
        groups = self._remove_groups(min_count, max_count)
        # A sample that was re-executed after its claim may have been claimed twice.
        samples: dict[int, TrainingSample | None] = {}
        try:
            for records, read in groups:
                by_id = await read.get_samples()
                for record in records:
                    samples[record.sample_id] = by_id.get(record.sample_id)
                    if record.sample_id not in by_id:
                        self._unreadable_records[record.sample_id] = record
        except BaseException:
            self._restore_groups(groups)
            raise
        if scope is not ClaimScope.COMPLETE:
            self._final_count += len(samples)
        return Claim(
            [sample for sample in samples.values() if sample is not None],
            [sample_id for sample_id, sample in samples.items() if sample is None],
            allow_partial=scope is ClaimScope.ALL,
        )

    def has_read_samples(self, sample_count: int) -> bool:
        """Return whether a claim of `sample_count` would wait for no call."""
        for records, read in self._groups:
            if not read.task.done():
                break
            if (sample_count := sample_count - len(records)) <= 0:
                return True
        return False

    def restore_claim(self, claim: Claim) -> None:
        """Put the samples of a claim that is not sealed back at the front."""
        records = [sample.record for sample in claim.samples]
        records += filter(None, map(self._unreadable_records.get, claim.unreadable_sample_ids))
        if records:
            samples = [] if claim.unreadable_sample_ids else [*claim.samples]
            self._restore_groups(self._start_read(records, samples))

    def discard_stale_samples(self, step: int) -> None:
        unreadable = self._unreadable_records.items()
        self._unreadable_records = {key: r for key, r in unreadable if r.last_fresh_step >= step}
        groups, self._groups = self._groups, deque()
        for group in groups:
            if group.read.last_fresh_step < step:
                self._count_records(group.records, -1)
                group.records[:] = [each for each in group.records if each.last_fresh_step >= step]
                self._count_records(group.records, 1)
            if group.records:
                self._groups.append(group)

    def prioritize_expiring_groups(self, last_fresh_version: int) -> int:
        """Move them to the front, and return the number of their samples."""

        def can_wait(group: _Members) -> bool:
            return all(record.version > last_fresh_version for record in group.records)

        self._groups = deque(sorted(self._groups, key=can_wait))
        return sum(len(group.records) for group in self._groups if not can_wait(group))

    def close(self) -> None:
        for group in self._groups:
            group.read.task.cancel()

    @contextlib.asynccontextmanager
    async def _serialize_claims(self) -> AsyncIterator[None]:
        """The ledger repeats only a rank's last claim, so that one must be answered first."""
        async with self._claim_lock:
            if self._unanswered_claim is not None:
                await self._submit_claim(self._unanswered_claim)
            yield

    def _create_claim(
        self, min_count: int, max_count: int, scope: ClaimScope, max_bytes: int | None = None
    ) -> ClaimSamples:
        index = next(self._claim_indexes)
        return ClaimSamples(self._epoch, self._rank, index, min_count, max_count, scope, max_bytes)

    async def _submit_claim(self, command: ClaimSamples) -> int:
        self._unanswered_claim = command
        claimed = await self._supply.claim_samples(command)
        self._unanswered_claim, self.unclaimed = None, claimed.unclaimed
        if claimed.records:
            self._groups += self._start_read(claimed.records, [])
            self._count_records(claimed.records, 1)
            self._signal_addition()
        return len(claimed.records)

    def _start_read(
        self, records: list[SampleRecord], samples: list[TrainingSample]
    ) -> list[_Members]:
        read = _Read(self._supply, records, samples)
        groups = groupby(records, lambda record: record.group_id)
        return [_Members(list(members), read) for _, members in groups]

    def _restore_groups(self, groups: list[_Members]) -> None:
        self._groups.extendleft(reversed(groups))
        self._count_records([record for group in groups for record in group.records], 1)
        self._signal_addition()

    def _signal_addition(self) -> None:
        self._next_addition.set_result(None)
        self._next_addition = asyncio.get_running_loop().create_future()

    def _remove_groups(self, min_count: int, max_count: int) -> list[_Members]:
        groups: list[_Members] = []
        removed: list[SampleRecord] = []
        while self._groups and (free_count := max_count - len(removed)):
            records, read = self._groups[0]
            if len(records) <= free_count:
                self._groups.popleft()
            elif len(removed) < min_count:
                self._groups[0] = _Members(records[free_count:], read)
            else:
                break
            groups.append(_Members(records[:free_count], read))
            removed += groups[-1].records
        self._count_records(removed, -1)
        return groups

    def _count_records(self, records: list[SampleRecord], sign: int) -> None:
        self.sample_count += sign * len(records)
        self.byte_count += sign * sum(record.payload_size for record in records)
