"""The gateway's path to the ledger: payloads go to the stores, then operations to the log."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple, TypeAlias

from prometheus_client import Histogram

from rollex.gateway.calls import CallTracker
from rollex.gateway.overload import MAX_LAG_S, SlownessDetector
from rollex.gateway.queue_delay import QueueDelayMeter
from rollex.gateway.reveal_window import RevealWindow
from rollex.gateway.write_interval import WriteInterval
from rollex.gateway.write_limit import WriteLimit
from rollex.ledger.client.blobs import BlobClient
from rollex.ledger.client.replicas import LedgerClient
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import Intake
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.messages import Refusal
from rollex.protocol.operations import (
    AttachSession,
    BundleResult,
    CheckCommit,
    IntakeDelay,
    IntakeStage,
    Operation,
    OperationResult,
    ReleaseLeases,
    RevealBundle,
    RevealSample,
    SessionUpdates,
    UpdateSessions,
)
from rollex.transport.batcher import Batcher

OnResult: TypeAlias = Callable[[OperationResult], None]
_PendingOperation: TypeAlias = tuple[Operation, OnResult]
# The result of a reveal whose sample was already acknowledged. That of a first one is None.
REPEAT = BundleResult({}, (0,))

# A command follows each write at once, so other operations usually share one with reveals.
_WRITE_INTERVALS_PER_COMMAND = 2
# A batch of this size amortizes the fixed cost, and does not wait for the interval.
_EFFICIENT_PAYLOAD_COUNT = 24
_EFFICIENT_OPERATION_COUNT = 128
_CONCURRENT_WRITES, _CONCURRENT_REVEAL_COMMANDS = 16, 8
# Beyond this latency, writes are spaced so that slots stay free. After a burst of small ones,
# reveals would otherwise wait for a slot, which the intake budget takes for a backlog.
_MAX_UNSPACED_LATENCY_S, _MAX_WRITE_SPACING_S = 1.0, 0.4
# While even small writes take longer than this, efficient batches are spaced too.
_MAX_EAGER_LATENCY_S = 2.0
_MAX_PAYLOADS_PER_WRITE = 256
# The ledger refuses an oversized command as a whole, and applies one without yielding.
_MAX_LISTED_IDS_PER_COMMAND = 32_768
# Each takes the ledger as long as this many listed IDs.
_IDS_PER_EXTENSION, _IDS_PER_REQUEST, _IDS_PER_REVEAL = 4, 16, 16
_MAX_QUEUED_OPERATIONS = 100_000
_MAX_QUEUED_PAYLOAD_BYTES = 256 * 1024 * 1024
# Leases are shed at this share of either limit, so that finished work is refused last.
_SHEDDING_SHARE = 0.25
# They are also shed after this long without any result of a reveal, and while reveals wait this
# much longer than twice the cell's latency. The intake budget controls a delay that all share.
_SHEDDING_STALL_S, _SHEDDING_DELAY_S = 10.0, 2.0
# The cell's latency arrives some measurements later.
_SHEDDING_MEASUREMENT_COUNT = 4
_UNREACHABLE_AFTER_S = 2.0

_STAGE_SECONDS = Histogram(
    "rollex_intake_stage_seconds",
    "Duration of a gateway's write to the blob stores, or of its command to the ledger",
    ["stage"],
    buckets=(0.002, 0.005, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.25, 0.5, 1, 2.5),
)


class _PendingReveal(NamedTuple):
    sample: RevealSample
    payload: bytes
    on_result: OnResult
    is_retry: bool


class IntakeQueue:
    """Submits operations in order, one command at a time, and retries until the ledger answers.

    A reveal depends only on reservations that are already applied, so it may use another command.
    """

    def __init__(self, ledger: LedgerClient, blobs: BlobClient, process_count: int = 1) -> None:
        self._write_interval = WriteInterval(process_count)
        interval_s = self._write_interval.duration_s
        self._ledger = ledger
        self._blobs = blobs
        self._operations = Batcher(
            self._submit_in_order,
            MAX_SAMPLES_PER_COMMAND,
            _WRITE_INTERVALS_PER_COMMAND * interval_s,
        )
        self._reveals = Batcher(self._store_payloads, _MAX_PAYLOADS_PER_WRITE, interval_s)
        self._write_slots = asyncio.Semaphore(_CONCURRENT_WRITES)
        self._stored_bundles = Batcher(self._submit_operations, _MAX_PAYLOADS_PER_WRITE, 0.0)
        self._window = RevealWindow()
        # From a reveal's arrival to the start of its write, and to its result.
        self._wait_meter, self._latency_meter = QueueDelayMeter(), QueueDelayMeter()
        self._waiting_reveals: deque[_PendingReveal] = deque()
        self._slow_measurement_count = 0
        self._loop_lag_s = 0.0
        self._payload_bytes = 0
        self._write_limit = WriteLimit()
        self._needs_small_bundles = False
        self._is_submitting_in_order = False
        # An operation may be changed until this changes.
        self.command_count = 0
        # As the ledger last gave them.
        self.cell_latency_s, self.apply_delay_s, self.min_context_version = 0.0, 0.0, 0
        self.slowness = SlownessDetector()
        self.ledger_calls = CallTracker(_STAGE_SECONDS.labels("ledger"))
        self.store_calls = CallTracker(_STAGE_SECONDS.labels("store"))

    @property
    def is_ledger_reachable(self) -> bool:
        return self.ledger_calls.get_stall_s() < _UNREACHABLE_AFTER_S

    @property
    def is_shedding_leases(self) -> bool:
        return (
            self._get_load() >= _SHEDDING_SHARE
            or self._slow_measurement_count >= _SHEDDING_MEASUREMENT_COUNT
            or self._latency_meter.get_stall_s(_get_loop_time()) >= _SHEDDING_STALL_S
        )

    def measure_delay(self, loop_lag_s: float) -> IntakeDelay | None:
        """Return the reveals' delays since the last call, or None if there was no reveal."""
        latency_s = self._latency_meter.measure_delay_s(now := _get_loop_time())
        wait_s = max(self._wait_meter.measure_delay_s(now) or 0.0, loop_lag_s)
        if wait_s < 2 * self.cell_latency_s + _SHEDDING_DELAY_S:
            self._slow_measurement_count = 0
        elif self._latency_meter.get_stall_s(now) < _SHEDDING_DELAY_S:
            self._slow_measurement_count += 1
        if latency_s is None:
            return None
        self._loop_lag_s = loop_lag_s
        stage = IntakeStage.LEDGER
        if loop_lag_s > MAX_LAG_S:
            stage = IntakeStage.GATEWAYS
        elif self.store_calls.get_latency_s() > self.ledger_calls.get_latency_s():
            stage = IntakeStage.STORES
        return IntakeDelay(round(1000 * latency_s), round(1000 * wait_s), stage)

    def record_cell_delays(self, updates: SessionUpdates, report: IntakeDelay | None) -> None:
        """`report` is of the operation that gave `updates`, so the two are of the same time."""
        self.cell_latency_s = updates.intake_latency_ms / 1000
        self.apply_delay_s = updates.apply_delay_ms / 1000
        if report is not None:
            self.slowness.record_measurement(
                report, self._loop_lag_s, self.cell_latency_s, self.apply_delay_s
            )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            self._tasks = tasks
            tasks.create_task(self._operations.run())
            tasks.create_task(self._reveals.run())
            for _ in range(_CONCURRENT_REVEAL_COMMANDS):
                tasks.create_task(self._stored_bundles.run())

    def check_capacity(self) -> None:
        if self._get_load() >= 1:
            raise RefusedError(Reason.UNAVAILABLE, "the gateway's queue to the ledger is full")

    def submit_operation(self, operation: Operation, on_result: OnResult) -> None:
        is_batch_ready = len(self._operations) + 1 >= _EFFICIENT_OPERATION_COUNT
        self._operations.add_item((operation, on_result), is_urgent=is_batch_ready)

    def submit_reveal(
        self, sample: RevealSample, payload: bytes, on_result: OnResult, *, is_retry: bool = False
    ) -> None:
        """Make `payload` durable on two stores, then submit `sample` with their receipts."""
        self._payload_bytes += len(payload)
        self._waiting_reveals.append(_PendingReveal(sample, payload, on_result, is_retry))
        self._wait_meter.record_arrival(now := _get_loop_time())
        self._latency_meter.record_arrival(now)
        self._start_reveals()

    def _start_reveals(self) -> None:
        for _ in range(self._window.take_slots(len(self._waiting_reveals))):
            sample = (reveal := self._waiting_reveals.popleft()).sample
            if sample.commit.version >= self.min_context_version:
                is_batch_ready = len(self._reveals) + 1 >= _EFFICIENT_PAYLOAD_COUNT
                is_spaced = self._write_limit.latency_s > _MAX_EAGER_LATENCY_S
                self._reveals.add_item(reveal, is_urgent=is_batch_ready and not is_spaced)
            else:
                operation = CheckCommit(sample.worker_id, sample.commit)
                self.submit_operation(operation, partial(self._finish_stale_check, reveal))

    def _finish_stale_check(self, reveal: _PendingReveal, result: OperationResult) -> None:
        """A stale payload is written only if the ledger may accept it, as when it is a repeat."""
        if isinstance(result, Refusal):
            self._wait_meter.record_departures(1, _get_loop_time())
            self._finish_bundle([reveal], result)
        else:
            self._reveals.add_item(reveal)

    def _get_load(self) -> float:
        return max(
            len(self._operations) / _MAX_QUEUED_OPERATIONS,
            self._payload_bytes / _MAX_QUEUED_PAYLOAD_BYTES,
        )

    async def _store_payloads(self, reveals: list[_PendingReveal]) -> None:
        latency_s = self.store_calls.get_latency_s()
        self._write_interval.record_write(len(reveals), time.monotonic(), latency_s)
        interval_s = self._write_interval.duration_s
        self._operations.interval_s = _WRITE_INTERVALS_PER_COMMAND * interval_s
        spacing_s = 2 * (latency_s - _MAX_UNSPACED_LATENCY_S) / _CONCURRENT_WRITES
        self._reveals.interval_s = max(interval_s, min(spacing_s, _MAX_WRITE_SPACING_S))
        has_waited = False
        while reveals:
            count = _count_fitting_reveals(reveals, self._write_limit.size_bytes)
            has_waited = has_waited or self._write_slots.locked()
            await self._write_slots.acquire()
            self._wait_meter.record_departures(count, _get_loop_time())
            self._tasks.create_task(self._write_payloads(reveals[:count], has_waited))
            reveals = reveals[count:]

    async def _write_payloads(self, reveals: list[_PendingReveal], has_waited: bool) -> None:
        """Write each retry as its own bundle: a refused payload stays with its bundle."""
        bundles = [[reveal] for reveal in reveals if reveal.is_retry]
        others, count = [reveal for reveal in reveals if not reveal.is_retry], len(reveals)
        if self._needs_small_bundles:
            count = self._write_interval.samples_per_small_bundle
        bundles += [others[start : start + count] for start in range(0, len(others), count)]
        blobs = [b"".join([reveal.payload for reveal in bundle]) for bundle in bundles]
        digests = [
            compute_digest(blob) if len(bundle) > 1 else bundle[0].sample.payload_digest
            for bundle, blob in zip(bundles, blobs, strict=True)
        ]
        limit_bytes, started_at = self._write_limit.size_bytes, time.monotonic()
        upload = await self.store_calls.track_call(self._blobs.put_blobs(blobs, digests=digests))
        self._write_slots.release()
        size, duration_s = sum(map(len, blobs)), time.monotonic() - started_at
        self._write_limit.record_write(size, duration_s, limit_bytes, has_waited=has_waited)
        commands = self._stored_bundles if self._is_submitting_in_order else self._operations
        for bundle, digest in zip(bundles, digests, strict=True):
            samples = [reveal.sample for reveal in bundle]
            operation = RevealBundle(upload.receipts, samples, digest if len(bundle) > 1 else b"")
            commands.add_item((operation, partial(self._finish_bundle, bundle)), is_urgent=True)

    def _finish_bundle(self, reveals: list[_PendingReveal], result: OperationResult) -> None:
        if isinstance(result, BundleResult):
            self._needs_small_bundles = result.needs_small_bundles
        if isinstance(result, Refusal) and result.reason is Reason.INVALID_RECEIPT:
            # A store restarted, or the receipt expired during an outage.
            for reveal in reveals:
                self._wait_meter.record_arrival(_get_loop_time())
                self._reveals.add_item(reveal)
            return
        self._latency_meter.record_departures(len(reveals), _get_loop_time())
        self._window.release_slots(
            len(reveals), self.apply_delay_s, self.ledger_calls.get_latency_s()
        )
        self._start_reveals()
        for index, (_, payload, on_result, _) in enumerate(reveals):
            self._payload_bytes -= len(payload)
            if not isinstance(result, BundleResult):
                on_result(result)
            else:
                on_result(
                    REPEAT if index in result.repeated_indexes else result.refusals.get(index)
                )

    async def _submit_in_order(self, queued: list[_PendingOperation]) -> None:
        self._is_submitting_in_order = True
        self.command_count += 1
        for batch in _split_by_size(queued):
            await self._submit_operations(batch)
        self._is_submitting_in_order = False

    async def _submit_operations(self, batch: list[_PendingOperation]) -> None:
        call = self._ledger.submit(Intake([operation for operation, _ in batch]))
        results = await self.ledger_calls.track_call(call)
        for (_, on_result), result in zip(batch, results, strict=True):
            on_result(result)


def _get_loop_time() -> float:
    return asyncio.get_running_loop().time()


def _count_fitting_reveals(reveals: list[_PendingReveal], limit_bytes: float) -> int:
    """The first is counted even if it exceeds `limit_bytes`."""
    for index, reveal in enumerate(reveals):
        if (limit_bytes := limit_bytes - len(reveal.payload)) < 0:
            return max(index, 1)
    return len(reveals)


def _split_by_size(queued: list[_PendingOperation]) -> Iterator[list[_PendingOperation]]:
    """Bound the lists of sample IDs in one command. All other fields are short."""
    start = id_count = 0
    for index, (operation, _) in enumerate(queued):
        if id_count >= _MAX_LISTED_IDS_PER_COMMAND:
            yield queued[start:index]
            start, id_count = index, 0
        if isinstance(operation, AttachSession):
            id_count += len(operation.held_sample_ids)
        elif isinstance(operation, ReleaseLeases):
            id_count += len(operation.release.sample_ids)
        elif isinstance(operation, RevealBundle):
            id_count += _IDS_PER_REVEAL * len(operation.reveals)
        elif isinstance(operation, UpdateSessions):
            id_count += _IDS_PER_EXTENSION * len(operation.extensions) + len(operation.increments)
            id_count += _IDS_PER_REQUEST * len(operation.requests)
    yield queued[start:]
