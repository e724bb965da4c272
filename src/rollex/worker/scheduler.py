"""Keeps the slots busy: decides the demand, and follows each lease until it yields a sample."""

import asyncio
import math
import os
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain

from rollex.execution.decode_loop import DECODE_CALL_S
from rollex.execution.interface import Failure, GenerationRunner, Output
from rollex.protocol.limits import (
    MAX_LEASES_PER_SESSION,
    MAX_PAYLOAD_BYTES,
    MAX_RELEASE_DETAIL_LENGTH,
    MAX_TOKENS_PER_SAMPLE,
)
from rollex.protocol.manifests import Manifest
from rollex.protocol.messages import Grant, Release, WaitReason
from rollex.protocol.run import Problem
from rollex.protocol.samples import Lease
from rollex.transport.backoff import Backoff
from rollex.worker.channel import Channel
from rollex.worker.demand import Demander
from rollex.worker.events import IdleReason, LeaseEnd, Observer
from rollex.worker.options import WorkerOptions
from rollex.worker.prefetch import Prefetcher
from rollex.worker.reservations import Reserver
from rollex.worker.slots import Assignment, Slots, build_job, count_slots
from rollex.worker.submitter import Submitter

# A broken machine must not use up the attempts of healthy tasks, so after this many failed
# batches in a row it backs off.
MAX_CONSECUTIVE_FAILURES = 3
MAX_FAILURE_DELAY_S = 60.0
_BYTES_PER_TOKEN, _PAYLOAD_OVERHEAD_BYTES = divmod(MAX_PAYLOAD_BYTES, MAX_TOKENS_PER_SAMPLE)

# Under these holds a lease would be returned or fail. Under the others one more does no harm.
_WITHDRAWAL_REASONS = (IdleReason.STOPPING, IdleReason.PAUSED, IdleReason.FAILING)


@dataclass(slots=True)
class Constraints:
    """What the rest of the worker tells the scheduler. Call `request_update` after a change."""

    problems: Sequence[Problem] | None = None
    # That of new leases and reservations. It may still be about to replace `loaded_version`.
    version: int | None = None
    loaded_version: int | None = None
    min_version: int = 0
    # A lease of a lower version cannot yield a sample for training.
    min_lease_version: int = 0
    is_paused: bool = False
    is_stopping: bool = False
    # Of a lease that has no sampling parameters of its own.
    default_max_tokens: int = MAX_TOKENS_PER_SAMPLE


class Scheduler:
    """`submit_payload` takes over each finished sample, so submission never occupies a slot."""

    def __init__(
        self,
        runner: GenerationRunner,
        submitter: Submitter,
        submit_payload: Callable[[Lease, Output, float], None],
        constraints: Constraints,
        options: WorkerOptions,
        observer: Observer,
        task_group: asyncio.TaskGroup,
    ) -> None:
        self._batch_size = runner.batch_size
        self._is_stepwise = runner.is_stepwise
        self._manifest: Manifest | None = None
        self._submitter = submitter
        self._submit_payload = submit_payload
        self._constraints = constraints
        self._options = options
        self._observer = observer
        self._slots = Slots(runner, self, task_group)
        self._prefetcher = Prefetcher(runner.slot_count, options.max_prefetch_batches)
        self._reserver = Reserver(runner)
        self._progress = runner.progress
        self._progress.on_change = self._handle_progress
        self._progress.on_generated = self._slots.record_generated
        self._loop = asyncio.get_running_loop()
        self._has_updated = asyncio.Event()
        self._channel: Channel | None = None
        self._pending_update: asyncio.Handle | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due_at = math.inf
        self._wait_reason: WaitReason | None = None
        self._reported_reason: IdleReason | WaitReason | None = None
        self._failure_count = 0
        self._failure_backoff = Backoff(1.0, MAX_FAILURE_DELAY_S)
        self._failing_until = 0.0
        self._is_closed = False
        # Of the returned leases since the last manifest. Demand waits for its set.
        self._max_problem_index = 0
        # Of the newest lease. A task change can raise it.
        self._max_tokens = constraints.default_max_tokens
        self.demander = Demander(
            self._reserver.list_requests, self._count_first_tokens, partial(count_slots, runner)
        )
        # Set once the worker is stopping and no lease is left.
        self.drained = asyncio.Event()
        # Clear while no lease is missing and no sample is unacknowledged. Seeds count only once
        # they have run out, or all of a lost gateway's workers would reconnect at once.
        self.needs_gateway = asyncio.Event()

    @property
    def _max_payload_bytes(self) -> int:
        return _BYTES_PER_TOKEN * self._max_tokens + _PAYLOAD_OVERHEAD_BYTES

    def list_sample_ids(self) -> list[int]:
        return [assignment.lease.sample_id for assignment in self._slots.list_assignments()]

    def attach_channel(self, channel: Channel, lost_sample_ids: Sequence[int]) -> None:
        self._channel = channel
        self._end_leases(lost_sample_ids, LeaseEnd.LOST)
        self._update_demand()
        self.demander.attach_channel(channel)

    def detach_channel(self) -> None:
        self._channel = None
        self.demander.detach_channel()
        self.request_update()

    def handle_grant(self, grant: Grant) -> None:
        self._wait_reason = grant.wait_reason
        for reserved in grant.reserved:
            self._reserver.accept_seeds(reserved)
        if grant.cancelled_sample_ids:
            self._end_leases(grant.cancelled_sample_ids, LeaseEnd.CANCELLED)
        for lease in self.demander.accept_grant(grant):
            self._observer.on_lease_granted(lease)
            self._queue_lease(lease)
        self.request_update()

    def handle_manifest(self, manifest: Manifest) -> None:
        """Stop the leases that `manifest` makes stale."""
        self._prefetcher.step_duration_s = manifest.step_duration_s
        self._reserver.forecast.record_manifest(manifest, time.monotonic())
        self._manifest, self._max_problem_index = manifest, 0
        constraints = self._constraints
        constraints.min_version = max(manifest.min_version, constraints.min_version)
        min_version = manifest.min_context_version if self._is_stepwise else manifest.min_version
        constraints.min_lease_version = max(min_version, constraints.min_lease_version)
        leases = [assignment.lease for assignment in self._slots.list_assignments()]
        old_leases = (lease for lease in leases if lease.version < min_version)
        stale_ids = [lease.sample_id for lease in old_leases if not self._is_fresh_held_out(lease)]
        self._end_leases(stale_ids, LeaseEnd.STALE)

    def _is_fresh_held_out(self, lease: Lease) -> bool:
        manifest = self._manifest
        return bool(manifest and manifest.is_fresh_held_out(lease.problem_index, lease.version))

    def set_version(self, version: int) -> None:
        """Demand leases and reserve tokens on `version` from now on."""
        self._constraints.version = version
        self.request_update()

    def record_download(self, version: int) -> None:
        self._reserver.forecast.record_download(version, time.monotonic())

    async def wait_for_old_leases(self, version: int) -> None:
        """Return once every lease below `version`, which must have been set, has started."""
        self.request_update()
        while not self._is_closed:
            self._has_updated.clear()
            await self._has_updated.wait()
            lease_version = self._reserver.lease_version
            is_demanding = lease_version is not None and lease_version < version
            if not (
                is_demanding or self.demander.may_get_old_lease or self._list_queued_below(version)
            ):
                return

    def return_leases(self, *, includes_running: bool) -> None:
        sample_ids = self.list_sample_ids() if includes_running else list(self._slots.queued)
        self._end_leases(sample_ids, LeaseEnd.RETURNED)
        self._send_release(sample_ids)

    def request_update(self) -> None:
        """Fill the slots and revise the demand, once for all changes of this loop iteration."""
        if self._pending_update is None and not self._is_closed:
            self._pending_update = self._loop.call_soon(self._update_demand)

    def close(self) -> None:
        self._is_closed = True
        # A reference cycle would keep the runner's weights in memory.
        self._progress.on_change = lambda: None
        self._progress.on_generated = lambda _: None
        self._has_updated.set()
        self._end_leases(self.list_sample_ids(), LeaseEnd.RETURNED)
        for handle in (self._pending_update, self._timer):
            if handle is not None:
                handle.cancel()

    def handle_batch_start(self, leases: Sequence[Lease]) -> None:
        self._observer.on_generation_started(leases)

    def handle_generation_end(self, sample_ids: Iterable[int]) -> None:
        for sample_id in sample_ids:
            self._reserver.remove_lease(sample_id)
        self.request_update()

    def handle_batch_end(
        self, results: Sequence[tuple[Assignment, Output | Failure]], duration_s: float
    ) -> None:
        for assignment, _ in results:
            self._reserver.remove_lease(assignment.lease.sample_id)
        results = self._return_leases_without_weights(results)
        failed_ids: dict[Failure, list[int]] = {}
        for assignment, output in results:
            lease = assignment.lease
            # A gateway closes the connection on an oversized frame, so it would be sent for ever.
            if isinstance(output, Output) and (size := len(output.payload)) > MAX_PAYLOAD_BYTES:
                output = Failure(f"the payload has {size} bytes; limit {MAX_PAYLOAD_BYTES}")
            if isinstance(output, Failure):
                self._observer.on_lease_ended(lease, LeaseEnd.FAILED, output.detail)
                failed_ids.setdefault(output, []).append(lease.sample_id)
            else:
                self._submit_payload(lease, output, duration_s)
        for failure, sample_ids in failed_ids.items():
            self._send_release(sample_ids, failure)
        if sum(map(len, failed_ids.values())) < len(results):
            self._prefetcher.record_duration(duration_s)
            self._failure_count = 0
            self._failure_backoff.reset()
        # A prompt that the policy refuses fails on every machine, so a delay would not help.
        elif not all(isinstance(output, Failure) and output.is_impossible for _, output in results):
            self._failure_count += 1
            if self._failure_count >= MAX_CONSECUTIVE_FAILURES:
                self._failing_until = time.monotonic() + self._failure_backoff.draw_delay()
        self.request_update()

    def _return_leases_without_weights(
        self, results: Sequence[tuple[Assignment, Output | Failure]]
    ) -> list[tuple[Assignment, Output | Failure]]:
        """Return the other results."""
        others, returned_ids = [], []
        for assignment, output in results:
            if isinstance(output, Failure) and output.lacks_weights:
                self._observer.on_lease_ended(assignment.lease, LeaseEnd.RETURNED, output.detail)
                returned_ids.append(assignment.lease.sample_id)
            else:
                others.append((assignment, output))
        self._send_release(returned_ids)
        return others

    def _queue_lease(self, lease: Lease) -> None:
        constraints = self._constraints
        problems = constraints.problems or ()
        sampling = lease.sampling
        self._max_tokens = sampling.max_tokens if sampling else constraints.default_max_tokens
        if lease.version < constraints.min_lease_version and not self._is_fresh_held_out(lease):
            self._observer.on_lease_ended(lease, LeaseEnd.STALE, "")
            return
        is_usable = (
            not (constraints.is_paused or constraints.is_stopping)
            and constraints.version is not None
            and lease.version <= constraints.version
            and 0 <= lease.problem_index < len(problems)
            and self._slots.lease_count < MAX_LEASES_PER_SESSION
        )
        if not is_usable:
            self._max_problem_index = max(self._max_problem_index, lease.problem_index)
            self._observer.on_lease_ended(lease, LeaseEnd.RETURNED, "")
            self._send_release([lease.sample_id])
            return
        problem = problems[lease.problem_index]
        if lease.has_changed_rewards:
            problem = Problem(problem.prompt, None, problem.tool)
        assignment = Assignment(
            lease, build_job(lease, problem), self._max_tokens, self._max_payload_bytes
        )
        self._slots.queued[lease.sample_id] = assignment
        self._reserver.add_lease(assignment)

    def _end_leases(self, sample_ids: Iterable[int], cause: LeaseEnd) -> None:
        for assignment in self._slots.stop_leases(sample_ids):
            self._reserver.remove_lease(assignment.lease.sample_id)
            self._observer.on_lease_ended(assignment.lease, cause, "")
        self.request_update()

    def _send_release(self, sample_ids: list[int], failure: Failure | None = None) -> None:
        # Without a connection, the next `Hello` reopens the leases by omitting them.
        if sample_ids and self._channel is not None:
            release = Release(sample_ids, is_failure=failure is not None)
            if failure is not None:
                # The home directory's name is usually the volunteer's.
                home = os.path.expanduser("~") + os.sep  # noqa: PTH111
                release.detail = failure.detail.replace(home, "~" + os.sep)[
                    :MAX_RELEASE_DETAIL_LENGTH
                ]
                release.exceeds_memory = failure.exceeds_memory
            self._channel.send(release)

    def _update_demand(self) -> None:
        if self._pending_update is not None:
            self._pending_update.cancel()
            self._pending_update = None
        now = time.monotonic()
        # A grant may answer a demand that assumed a lower `max_tokens`.
        free_bytes = self._options.max_outbox_bytes - self._submitter.outbox_bytes
        self._slots.start_batches(free_bytes, is_outbox_empty=not self._submitter.entries)
        has_new_reservations = self._extend_reservations(now)
        idle_reason = self._find_idle_reason(now)
        count = 0 if idle_reason else self._count_missing_leases(now)
        is_withdrawal = idle_reason in _WITHDRAWAL_REASONS
        self.demander.set_demand(
            self._reserver.lease_version,
            count,
            is_withdrawal=is_withdrawal,
            has_new_reservations=has_new_reservations,
        )
        self._has_updated.set()
        if idle_reason or count or self._submitter.entries or self._reserver.is_out_of_seeds:
            self.needs_gateway.set()
        else:
            self.needs_gateway.clear()
        reason = idle_reason or (self._wait_reason if self._slots.free_slot_count > 0 else None)
        if reason is not self._reported_reason:
            self._reported_reason = reason
            self._observer.on_waiting(reason)
        if idle_reason is IdleReason.FAILING:
            self._schedule_update(self._failing_until, now)
        elif idle_reason is IdleReason.STOPPING and not self._slots.lease_count:
            self.drained.set()

    def _extend_reservations(self, now: float) -> bool:
        """Return whether there are new reservations to send."""
        constraints, slots, reserver = self._constraints, self._slots, self._reserver
        version, latency_s = constraints.version, self.demander.latency_s
        leases = chain(slots.iterate_running(), slots.queued.values())
        self._schedule_update(reserver.follow_version(leases, version, latency_s, now), now)
        if version is None or not self._is_stepwise:
            return False
        self._start_old_leases(version, now)
        # A stale version is skipped on the way to a fresh one.
        will_be_loaded = version == constraints.loaded_version or version >= constraints.min_version
        if not (will_be_loaded and reserver.has_partial_leases):
            return False
        is_extended, due_at = reserver.extend_leases(
            slots.iterate_running(), version, latency_s, now
        )
        self._schedule_update(due_at, now)
        return is_extended

    def _start_old_leases(self, version: int, now: float) -> None:
        """Running leases that need `version` would keep their slots while they wait for these."""
        if old_leases := self._list_queued_below(version):
            versions = [each.job.reservations[-1].version for each in self._slots.iterate_running()]
            if self._reserver.has_partial_leases or max(versions, default=-1) >= version:
                for assignment in old_leases:
                    deadline = self._reserver.compute_start_deadline(assignment)
                    if deadline <= now + DECODE_CALL_S:
                        self._slots.start_without_slot(assignment)
                    else:
                        self._schedule_update(deadline - DECODE_CALL_S / 2, now)

    def _list_queued_below(self, version: int) -> list[Assignment]:
        return [each for each in self._slots.queued.values() if each.lease.version < version]

    def _count_first_tokens(self) -> int:
        starts_now = self._slots.free_slot_count > 0 and self._wait_reason is None
        return self._reserver.count_first_tokens(
            self.demander.latency_s, time.monotonic(), starts_now=starts_now
        )

    def _handle_progress(self) -> None:
        if self._reserver.has_partial_leases or self._progress.suspended_ids:
            self.request_update()

    def _find_idle_reason(self, now: float) -> IdleReason | None:
        constraints = self._constraints
        if constraints.is_stopping:
            return IdleReason.STOPPING
        if constraints.is_paused:
            return IdleReason.PAUSED
        if constraints.version is None or constraints.version < constraints.min_version:
            return IdleReason.NO_WEIGHTS
        if self._max_problem_index >= len(constraints.problems or ()):
            return IdleReason.NO_PROBLEMS
        if len(self._submitter.entries) >= self._options.max_unacknowledged_samples or (
            self._submitter.entries and self._count_outbox_capacity() <= 0
        ):
            return IdleReason.OUTBOX_FULL
        # Further samples would be stale by the time of their upload.
        if self._submitter.estimate_upload_s() > self._prefetcher.step_duration_s / 2:
            return IdleReason.OUTBOX_FULL
        return IdleReason.FAILING if now < self._failing_until else None

    def _count_missing_leases(self, now: float) -> int:
        slots = self._slots
        batch_count = slots.free_slot_count
        # While the ledger rations leases, one that waits here is denied to an idle slot elsewhere.
        if self._wait_reason is None:
            prefetch_count, due_at = self._prefetcher.plan_batches(
                self.demander.latency_s, slots.iterate_start_times(), now
            )
            batch_count += prefetch_count
            self._schedule_update(due_at, now)
        # `Hello` must be able to list every lease and every submission.
        remaining_lease_count = (
            MAX_LEASES_PER_SESSION - slots.lease_count - len(self._submitter.entries)
        )
        storable_count = self._count_outbox_capacity() - slots.lease_count
        missing_count = batch_count * self._batch_size - len(slots.queued)
        return max(0, min(missing_count, remaining_lease_count, storable_count))

    def _count_outbox_capacity(self) -> int:
        """Return how many more payloads of `_max_tokens` fit. An empty outbox takes any one."""
        free_bytes = self._options.max_outbox_bytes - self._submitter.outbox_bytes
        count = free_bytes // self._max_payload_bytes
        return count if self._submitter.entries else max(1, count)

    def _schedule_update(self, due_at: float, now: float) -> None:
        if due_at < self._timer_due_at:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_due_at = due_at
            self._timer = self._loop.call_later(due_at - now, self._handle_timer)

    def _handle_timer(self) -> None:
        self._timer_due_at = math.inf
        self.request_update()
