"""`CellLink`: a rank's calls to one of several cells, none of which waits long for it.

A call that times out gives an empty result, and goes on in the background. The cell is suspended
until that call has ended, its samples are released, and the root lists the cell as current.
While no cell's samples are sealed, repeated late answers double the cell's timeout.
"""

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, NamedTuple, TypeVar

from msgspec.structs import replace

from rollex.environments.stored import StoredProblems
from rollex.learner.batches import TrainingSample
from rollex.learner.reading import SampleReader
from rollex.learner.slow_cells import SlowCells
from rollex.ledger.client.cells import CellClients
from rollex.protocol.batches import BatchId, PreparedPart, SampleCounts, SampleRecord, StoredBatch
from rollex.protocol.cells import CELL_REPORT_INTERVAL_S
from rollex.protocol.commands import ClaimSamples, PrepareBatch, ReleaseSamples, SealRequest
from rollex.protocol.errors import Reason, RefusedError, RollexError
from rollex.protocol.queries import CountReadySamples, GetBatch

logger = logging.getLogger(__name__)

T = TypeVar("T")
# It gets an upper bound on a read's bytes per second, and the seconds since its start.
RateComparison = Callable[[float, float], Awaitable[bool]]

# Longer than an election.
CALL_TIMEOUT_S = 2.0
# A timeout that was doubled is halved again after this multiple of itself.
_TIMEOUT_LIFETIME_FACTOR = 15
# A slower read suspends a cell, even if its replicas answer, once no more data arrives from it.
_MIN_READ_BYTES_PER_S = 2e6
# The event loop's clock may count whole milliseconds.
_MIN_READ_DURATION_S = 0.001
_POLL_INTERVAL_S = 0.1
_WAIT_COUNT = 4


class Preparation(NamedTuple):
    request: SealRequest
    task: asyncio.Task[PreparedPart | None]


class CellLink:
    def __init__(
        self,
        index: int,
        clients: CellClients,
        problems: StoredProblems,
        epoch: int,
        list_current_cells: Callable[[], Awaitable[list[int]]],
        report_unreachable_cell: Callable[[int], Coroutine[Any, Any, None]],
        slow_cells: SlowCells | None = None,
    ) -> None:
        self.index = index
        self.reader = SampleReader(clients.ledger, clients.blobs, problems)
        # As of the cell's last answer, and 0 while it is suspended.
        self.unclaimed = SampleCounts()
        # The rate of the last read, or an upper bound on that of a read in progress.
        self.read_bytes_per_s = math.inf
        # The samples of the reads in progress, and those of all finished reads.
        self.pending_count = self.delivered_count = 0
        self._ledger = clients.ledger
        self._blobs = clients.blobs
        self._epoch = epoch
        self._list_current_cells = list_current_cells
        self._report_unreachable_cell = report_unreachable_cell
        self._slow_cells = slow_cells or SlowCells(index + 1)
        self._claim_indexes = itertools.count()
        # Samples whose read has finished without a payload, as opposed to timing out.
        self._lost_ids: set[int] = set()
        self._suspension_count = 0
        self._timeout_s, self._timeout_changed_at = CALL_TIMEOUT_S, 0.0
        # Calls that were answered after their timeout, since any cell's samples were last sealed.
        self._late_answer_count = 0
        self._count_tasks: dict[bool, asyncio.Task[int]] = {}
        self._tasks: set[asyncio.Task[Any]] = set()

    @property
    def is_left_out(self) -> bool:
        return self._slow_cells.compute_debt_s(self.index) > 0

    async def count_ready_samples(self, allow_partial: bool = False) -> int:
        return await asyncio.shield(self.start_count(allow_partial))

    def start_count(self, allow_partial: bool) -> asyncio.Task[int]:
        """The call and its timeout outlast a cancelled caller, and the next caller shares them."""

        async def update_counts() -> int:
            query = CountReadySamples(self._epoch, 0, allow_partial)
            self.unclaimed = await self._call(lambda: self._ledger.query(query)) or SampleCounts()
            return self.unclaimed.ready_count

        if (task := self._count_tasks.get(allow_partial)) is None or task.done():
            task = self._count_tasks[allow_partial] = self._start_task(update_counts())
        return task

    async def claim_samples(self, command: ClaimSamples) -> list[SampleRecord]:
        command = replace(command, claim_index=next(self._claim_indexes))
        started_at = asyncio.get_running_loop().time()
        claimed = await self._call(
            lambda: self._ledger.submit(command), lambda late: self._release_records(late.records)
        )
        self.unclaimed = claimed.unclaimed if claimed else SampleCounts()
        if claimed:
            self._record_wait(started_at, len(claimed.records))
        return claimed.records if claimed else []

    async def read_claimed_samples(
        self, records: list[SampleRecord], are_others_faster: RateComparison
    ) -> list[TrainingSample]:
        """An overdue read goes on while it makes progress, unless `are_others_faster`."""
        self.pending_count += len(records)
        try:
            samples = await self._read_samples(records, are_others_faster)
        finally:
            self.pending_count -= len(records)
        self.delivered_count += len(samples)
        return samples

    async def prepare_batch(self, request: SealRequest) -> PreparedPart | None:
        """After None, this cell's part of the batch must not be committed."""
        lost_ids = [key for key in request.unreadable_sample_ids if key in self._lost_ids]
        self._lost_ids.difference_update(lost_ids)
        command = PrepareBatch(replace(request, unreadable_sample_ids=lost_ids))
        started_at = asyncio.get_running_loop().time()
        contents = await self._call(
            lambda: self._ledger.submit(command), lambda _: self.abort_batch(request)
        )
        if contents is None:
            self.abort_batch(request)
        else:
            self._record_wait(started_at, 0)
        return contents

    def start_prepare(self, request: SealRequest) -> Preparation:
        return Preparation(request, self._start_task(self.prepare_batch(request)))

    def abort_prepare(self, preparation: Preparation) -> None:
        """The release must not overtake the prepare."""

        async def abort_part() -> None:
            # A refusal leaves the samples claimed. Without a result, they are released already.
            with contextlib.suppress(RollexError):
                if await preparation.task is None:
                    return
            self.abort_batch(preparation.request)

        self._start_task(abort_part())

    async def reopen_part(self, request: SealRequest, part: PreparedPart) -> list[int]:
        """Abort a prepared part, and return the samples that the rank can seal again."""

        async def abort_part() -> list[int]:
            await self._ledger.submit(ReleaseSamples(self._epoch, [], request.batch_id))
            return part.sample_ids

        if (sample_ids := await self._call(abort_part)) is None:
            self.abort_batch(request)
        return sample_ids or []

    def abort_batch(self, request: SealRequest) -> None:
        self._release_samples(request.sample_ids, request.batch_id)

    async def get_batch(self, batch_id: BatchId) -> StoredBatch:
        """Wait for as long as the cell is down: no other has the samples."""
        while True:
            query = self._start_task(self._ledger.query(GetBatch(batch_id), wait_s=CALL_TIMEOUT_S))
            while not (await asyncio.wait([query], timeout=5 * CALL_TIMEOUT_S))[0]:
                logger.warning("replaying step %d needs cell %d", batch_id.step, self.index)
            if (stored := _get_result(query)) is not None:
                return stored

    def record_seal(self) -> None:
        """Call when samples of any cell are sealed."""
        self._late_answer_count = 0
        age_s = asyncio.get_running_loop().time() - self._timeout_changed_at
        if age_s > _TIMEOUT_LIFETIME_FACTOR * self._timeout_s:
            self._set_timeout(self._timeout_s / 2)

    def suspend_until_current(self) -> None:
        if not self._suspension_count:
            self._suspend(None)

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()

    async def _read_samples(
        self, records: list[SampleRecord], are_others_faster: RateComparison
    ) -> list[TrainingSample]:
        loop, byte_count = asyncio.get_running_loop(), sum(each.payload_size for each in records)
        started_at = loop.time()
        deadline = due_at = started_at + 2 * CALL_TIMEOUT_S + byte_count / _MIN_READ_BYTES_PER_S
        progress_count = self._blobs.read_progress_count
        reading = self._start_task(self.reader.read_claimed_samples(records))
        checked_at = started_at
        while not (await asyncio.wait([reading], timeout=CALL_TIMEOUT_S / 4))[0]:
            # A pause of this process is no lack of progress.
            deadline += max(0.0, loop.time() - checked_at - CALL_TIMEOUT_S / 2)
            await self.count_ready_samples()
            checked_at = loop.time()
            if self._blobs.read_progress_count > progress_count:
                progress_count = self._blobs.read_progress_count
                deadline = max(deadline, loop.time() + 2 * CALL_TIMEOUT_S)
            elapsed_s = loop.time() - started_at
            max_bytes_per_s = byte_count / elapsed_s
            self.read_bytes_per_s = min(self.read_bytes_per_s, max_bytes_per_s)
            is_too_slow = loop.time() > deadline or (
                loop.time() > due_at and await are_others_faster(max_bytes_per_s, elapsed_s)
            )
            if not reading.done() and (self._suspension_count or is_too_slow):
                self._release_records(records)
                self._suspend(reading)
                return []
        self.read_bytes_per_s = byte_count / max(loop.time() - started_at, _MIN_READ_DURATION_S)
        if len(samples := reading.result()) < len(records):
            read_ids = {sample.record.sample_id for sample in samples}
            self._lost_ids |= {record.sample_id for record in records} - read_ids
        return samples

    async def _call(
        self,
        send: Callable[[], Coroutine[Any, Any, T]],
        undo: Callable[[T], None] = lambda _: None,
    ) -> T | None:
        """Return None if the cell is unavailable. `undo` gets a result that comes too late."""
        if self._suspension_count:
            return None
        call, timeout_s = self._start_task(send()), self._timeout_s
        started_at = asyncio.get_running_loop().time()

        def handle_late_result(result: T) -> None:
            undo(result)
            self._late_answer_count += 1
            # One late answer may follow an outage. Repeated ones without a seal stop training.
            if self._late_answer_count > 1:
                self._set_timeout(max(self._timeout_s, 2 * timeout_s))

        # A pause of this process uses up only one of the intervals.
        for _ in range(_WAIT_COUNT):
            if (await asyncio.wait([call], timeout=timeout_s / _WAIT_COUNT))[0]:
                break
        if (result := _get_result(call) if call.done() else None) is None:
            # The concurrent calls of one outage count as one late answer.
            self._suspend(call, undo if self._suspension_count else handle_late_result)
        else:
            latency_s = asyncio.get_running_loop().time() - started_at
            self._slow_cells.record_latency(self.index, latency_s)
        return result

    def _record_wait(self, started_at: float, sample_count: int) -> None:
        self._slow_cells.record_wait(self.index, started_at, sample_count)
        if self._slow_cells.compute_debt_s(self.index) > CALL_TIMEOUT_S:
            self._start_task(self._report_unreachable_cell(self.index))

    def _set_timeout(self, timeout_s: float) -> None:
        self._timeout_s = max(CALL_TIMEOUT_S, timeout_s)
        self._timeout_changed_at = asyncio.get_running_loop().time()

    def _suspend(
        self, call: asyncio.Task[T] | None, undo: Callable[[T], None] = lambda _: None
    ) -> None:
        async def resume_cell() -> None:
            try:
                if call is not None:
                    with contextlib.suppress(RollexError):
                        while not (await asyncio.wait([call], timeout=CELL_REPORT_INTERVAL_S))[0]:
                            await self._report_unreachable_cell(self.index)
                        undo(await call)
                await asyncio.sleep(_POLL_INTERVAL_S)
                while self.index not in await self._list_current_cells():
                    await asyncio.sleep(_POLL_INTERVAL_S)
            finally:
                self._suspension_count -= 1
            if not self._suspension_count:
                logger.info("cell %d is available again", self.index)

        if not self._suspension_count:
            logger.warning("cell %d is unavailable; taking samples from the others", self.index)
        self._suspension_count += 1
        self._slow_cells.record_suspension(self.index)
        self._start_task(resume_cell())

    def _release_records(self, records: list[SampleRecord]) -> None:
        self._release_samples([record.sample_id for record in records], None)

    def _release_samples(self, sample_ids: list[int], batch_id: BatchId | None) -> None:
        self._start_task(self._ledger.submit(ReleaseSamples(self._epoch, sample_ids, batch_id)))

    def _start_task(self, coroutine: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._forget_task)
        return task

    def _forget_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.remove(task)
        # The rank's next call meets a refusal again, and reports it.
        if not task.cancelled() and not isinstance(task.exception(), RollexError):
            task.result()


def _get_result(call: asyncio.Task[T]) -> T | None:
    """Return None if the cell has refused the call because it is behind the root."""
    try:
        return call.result()
    except RefusedError as error:
        if error.reason is not Reason.UNAVAILABLE:
            raise
        return None
