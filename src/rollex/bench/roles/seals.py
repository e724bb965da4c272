"""Records one rank's seals, each of which may consist of calls to several cells."""

import time
from typing import Any

from rollex.bench.history.files import Recorder
from rollex.bench.history.records import Result, Seal
from rollex.protocol.batches import BatchId, CommittedBatch
from rollex.protocol.commands import CommitBatch, PrepareBatch, SealBatch
from rollex.protocol.queries import GetBatch, ListBatches


class SealRecorder:
    def __init__(self, recorder: Recorder, incarnation: int) -> None:
        self.incarnation = incarnation
        self._recorder = recorder
        # When each unfinished seal began.
        self._invocation_times: dict[BatchId, float] = {}
        # The sample IDs of each batch that is being sealed or read, by cell.
        self._parts: dict[BatchId, dict[int, list[int]]] = {}
        self._listed_batches: dict[BatchId, CommittedBatch] = {}
        self._last_returned_at = 0.0

    def record_request(self, request: object, result: Result) -> None:
        """Call with TIMEOUT before `request` is sent, and with REFUSED if it is refused."""
        if isinstance(request, SealBatch | PrepareBatch):
            batch_id = request.request.batch_id
        elif isinstance(request, CommitBatch):
            batch_id = request.batch.batch_id
        else:
            return
        invoked_at = self._invocation_times.setdefault(batch_id, time.monotonic())
        if not isinstance(request, PrepareBatch):
            # A batch may be prepared ahead, but is asked for only after the previous one.
            invoked_at = self._invocation_times[batch_id] = max(invoked_at, self._last_returned_at)
            self._append_seal(batch_id, invoked_at, [], result)

    def record_reply(self, cell_index: int, request: object, reply: Any, invoked_at: float) -> None:
        match request:
            case SealBatch(request=seal):
                self._finish_seal(seal.batch_id, reply.contents.sample_ids)
            case PrepareBatch(request=seal):
                self._parts.setdefault(seal.batch_id, {})[cell_index] = [*reply.sample_ids]
            # After the withdrawal of a batch that has parts, only the list tells the outcome.
            case CommitBatch(batch=batch) if (
                batch.cell_indexes or batch.batch_id not in self._parts
            ):
                self._finish_seal(batch.batch_id, self._join_parts(batch))
            case ListBatches():
                self._listed_batches = {batch.batch_id: batch for batch in reply}
                for key in (
                    self._listed_batches.keys() & self._invocation_times & self._parts.keys()
                ):
                    self._finish_seal(key, self._join_parts(self._listed_batches[key]))
            case GetBatch(batch_id=key):
                sample_ids = [record.sample_id for record in reply.records]
                self._parts.setdefault(key, {})[cell_index] = sample_ids
                if cell_index == (batch := self._listed_batches[key]).cell_indexes[-1]:
                    self._append_seal(key, invoked_at, self._join_parts(batch), Result.OK, True)

    def _join_parts(self, batch: CommittedBatch) -> list[int]:
        parts = self._parts.pop(batch.batch_id, {})
        return [sample_id for index in batch.cell_indexes for sample_id in parts[index]]

    def _finish_seal(self, batch_id: BatchId, sample_ids: list[int]) -> None:
        self._append_seal(batch_id, self._invocation_times.pop(batch_id), sample_ids, Result.OK)
        self._last_returned_at = time.monotonic()

    def _append_seal(
        self,
        batch_id: BatchId,
        invoked_at: float,
        sample_ids: list[int],
        result: Result,
        is_recovered: bool = False,
    ) -> None:
        epoch, step, rank, sequence = batch_id
        call = invoked_at, time.monotonic(), self.incarnation
        self._recorder.append(
            Seal(*call, step, sequence, sample_ids, result, is_recovered, epoch, rank)
        )
