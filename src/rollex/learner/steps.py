"""Decides which samples a rank seals next, and when its step is over."""

import asyncio
import logging
import math
import sys
import time
from collections.abc import Awaitable, Callable

from msgspec import Struct

from rollex.learner.batches import Claim, Rank
from rollex.learner.claims import POLL_S, ClaimBuffer
from rollex.learner.read_ahead import ReadAhead
from rollex.protocol.batches import compute_rank_share, compute_share_unit
from rollex.protocol.commands import ClaimScope
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.settings import RunSettings

logger = logging.getLogger(__name__)

# Incomplete groups in their last fresh step may yet complete. They are taken once the rest of the
# step has room only for them and for this share of its samples.
_FINAL_SHARE_OF_STEP = 1 / 4
# A trainer with time to spare takes them later: when the rest of the step has room for this many
# times the last step's (journal/groups-finish-together.md).
_FINAL_COUNT_MARGIN = 1.25
# Such a step ends only with a short claim, which a trainer above this utilization rarely gets.
_MAX_DEFERRING_UTILIZATION = 1 / 3
# In a step of fixed length. Small batches end the step on time, and frequent ones are fresh.
_MAX_BATCH_SHARE_OF_STEP = 1 / 16
_CLAIM_INTERVAL_SHARE_OF_STEP = 1 / 64
# With a backlog, the last batch shrinks to the time that is left, but not below this share.
# Expiring groups pass the backlog in the last few batches.
_MIN_LAST_BATCH_SHARE = 1 / 4
_PRIORITIZED_BATCH_COUNT = 3
_EXPIRING_POLL_S = 0.5
# A burst leaves unclaimed samples to the next step if they are at most this share of its own. It
# seals no later arrivals, unless they expire and its last claim of those is older than this.
_MAX_UNCLAIMED_SHARE_OF_BURST = 1 / 32
_MAX_EXPIRING_CLAIM_AGE_S = 2.0


class StepOptions(Struct, frozen=True):
    """The arguments of `LearnerClient.stream_batches`."""

    seal_size: int
    duration_s: float
    read_ahead_mb: float

    def __post_init__(self) -> None:
        for name, minimum in (("seal_size", 1), ("duration_s", 0), ("read_ahead_mb", 0)):
            if not minimum <= (value := getattr(self, name)) < math.inf:
                raise ValueError(f"{name} is {value}; expected a finite number, at least {minimum}")


class StepPlanner:
    """Plans one rank's part of `step`, of which it has already sealed `sealed_count` samples.

    The trainer has taken `replay_s` to train on those again, which counts toward `duration_s`.
    `count_reserved_samples` returns what the other ranks lack for their minimum.
    """

    def __init__(
        self,
        buffer: ClaimBuffer,
        read_ahead: ReadAhead,
        settings: RunSettings,
        rank: Rank,
        options: StepOptions,
        step: int,
        sealed_count: int,
        replay_s: float,
        count_reserved_samples: Callable[[], Awaitable[int]],
    ) -> None:
        self._buffer = buffer
        self._read_ahead = read_ahead
        self._settings = settings
        self._step = step
        self._sealed_count = sealed_count
        self._min_count, self._max_count = (
            compute_rank_share(count, settings, rank.index, rank.count)
            for count in (settings.min_batch_samples, settings.max_batch_samples)
        )
        self._max_bytes = int(options.read_ahead_mb * 1e6)
        self._duration_s = options.duration_s
        self._started_at = self._claimed_at = time.monotonic()
        # Seals are paced, so those samples had their share of `duration_s` before the restart.
        elapsed_s = max(replay_s, options.duration_s * sealed_count / self._max_count)
        self._ends_at = self._claimed_at + options.duration_s - elapsed_s
        self._batch_size = min(options.seal_size, MAX_SAMPLES_PER_COMMAND)
        if options.duration_s:
            group_count = math.ceil(
                _MAX_BATCH_SHARE_OF_STEP * self._max_count / settings.group_size
            )
            self._batch_size = min(self._batch_size, group_count * settings.group_size)
        # Whether the last claim took all that it could, and whether that included expiring groups.
        self._is_drained = self._is_final = False
        self._last_claim_count = 0
        # What is left of the samples that were ready when the step reached its minimum.
        self._backlog_count = self._count_ready_samples()
        # When a claim last took all expiring groups.
        self._expiring_drained_at: float | None = None
        # Whether the trainer only collects batches, and whether the buffer has had all of them.
        self.is_trainer_collecting = self._has_buffered_step = False
        self._rank_count = rank.count
        # Whether the last claim left less than a batch for each rank, and room for over two.
        self._is_supply_limited = False
        # If so, the step must not end before a claim has taken the last of them.
        self._has_deferred_expiring_groups = False
        self._count_reserved_samples = count_reserved_samples
        # An upper bound of its result. In a step of fixed length, pacing divides the samples.
        others_min_count = settings.min_batch_samples - self._min_count
        self._reserved_count = 0 if options.duration_s else others_min_count
        self._share_unit = compute_share_unit(settings, rank.count)

    async def take_claim(self) -> Claim | None:
        """Return the samples to seal next, or None when the step is over."""
        end_margin_s, timely_count = self._compute_end_margin_s(), self._count_timely_samples()
        if self._is_drained:
            await self._sleep_until(
                self._claimed_at + _CLAIM_INTERVAL_SHARE_OF_STEP * self._duration_s
            )
        if self._is_complete(end_margin_s):
            self._read_next_step()
            await self._sleep_until(self._ends_at)
            if self._sealed_count > self._batch_size:
                self._read_ahead.record_last_seal(time.monotonic() - self._started_at)
            return None
        # A step that fills early would leave all later arrivals to age until the next one.
        free_share = 1 - self._sealed_count / self._max_count
        await self._sleep_until(self._ends_at - free_share * self._duration_s)
        buffer, free_count = self._buffer, self._max_count - self._sealed_count
        missing_count = max(0, self._min_count - self._sealed_count)
        is_due = time.monotonic() >= self._ends_at
        # At `max_lag = 0` every sample expires, and `ClaimScope.EXPIRING` has none.
        has_deferred = self._has_deferred_expiring_groups and self._settings.max_lag > 0
        if has_deferred and is_due and not missing_count:
            return await self._take_deferred_claim(min(free_count, self._batch_size))
        is_burst = self._update_burst()
        is_buffer_low = buffer.sample_count < 2 * self._batch_size
        if is_buffer_low and self._count_allowed_samples(missing_count) < free_count:
            self._reserved_count = await self._count_reserved_samples()
        target_count = min(free_count, self._count_allowed_samples(missing_count))
        self._read_ahead.set_target(0 if is_burst else target_count, self._max_bytes)
        await self._wait_for_samples()
        scope = ClaimScope.EXPIRING if is_burst else self._choose_scope()
        max_count = min(free_count, self._batch_size, timely_count)
        if (allowed_count := self._count_allowed_samples(missing_count)) < free_count:
            if allowed_count:
                max_count = min(max_count, allowed_count)
            else:
                scope = ClaimScope.EXPIRING
            self._read_ahead.set_target(allowed_count - max_count, self._max_bytes)
        self._claimed_at, self._is_final = time.monotonic(), scope is not ClaimScope.COMPLETE
        # Otherwise the buffer's own claim has room for the expiring groups, or a later one has.
        is_buffer_full = buffer.sample_count >= (1 if max_count == free_count else max_count)
        needs_no_claim = is_burst and self._has_expiring_groups()
        may_lack_expiring = not needs_no_claim if is_burst else buffer.unclaimed.expiring_count
        if self._is_final and is_buffer_full and may_lack_expiring:
            await self._claim_expiring_groups(max_count, free_count)
        is_near_end = timely_count < _PRIORITIZED_BATCH_COUNT * self._batch_size
        if buffer.sample_count > (max_count if is_near_end else free_count):
            buffer.prioritize_expiring_groups(self._step - self._settings.max_lag)
        # Only the step's last claim may end inside a group that a batch has room for.
        min_count = (
            missing_count
            if 0 < missing_count <= max_count
            else int(self._batch_size < self._settings.group_size)
        )
        count = min(max_count, buffer.sample_count) if needs_no_claim else max_count
        claim = await buffer.take_claim(min_count, count, scope)
        claimed_count = len(claim.samples) + len(claim.unreadable_sample_ids)
        self._last_claim_count = claimed_count
        self._is_drained = self._is_short_claim(claimed_count, max_count)
        left_count = buffer.sample_count + buffer.unclaimed.ready_count / self._rank_count
        self._is_supply_limited = left_count < self._batch_size < (free_count - claimed_count) / 2
        self._backlog_count = (
            self._count_ready_samples() if missing_count else self._backlog_count - claimed_count
        )
        allowed_count = self._count_allowed_samples(max(0, missing_count - claimed_count))
        target_count = min(free_count - claimed_count, allowed_count)
        self._read_ahead.set_target(0 if is_burst else target_count, self._max_bytes)
        return claim

    async def take_claim_ahead(self, unsealed_count: int) -> Claim | None:
        """Return a batch that is read already, if the step will take it in any case.

        `unsealed_count` samples of earlier claims are being sealed.
        """
        self._sealed_count += unsealed_count
        try:
            has_room = self._max_count - self._sealed_count >= self._batch_size
            is_needed = has_room and not self._duration_s and not self._is_complete()
            count = max(self._batch_size, self._count_awaited_samples())
            if self._update_burst() and self._has_expiring_groups():
                count = min(count, self._buffer.sample_count)
            if is_needed and self._buffer.has_read_samples(count):
                return await self.take_claim()
            return None
        finally:
            self._sealed_count -= unsealed_count

    def record_seal(self, sample_count: int) -> None:
        self._sealed_count += sample_count
        # The samples of a withdrawn batch are back in the buffer, and may be expiring.
        if not sample_count and self._buffer.sample_count:
            self._is_drained = False
        if self._is_complete():
            self._read_next_step()

    async def _take_deferred_claim(self, max_count: int) -> Claim:
        """Claim only expiring groups: with slow seals, no claim of others would be short."""
        buffer = self._buffer
        self._read_ahead.set_target(0, self._max_bytes)
        added_count = await buffer.add_samples(max_count, ClaimScope.EXPIRING)
        expiring_count = buffer.prioritize_expiring_groups(self._step - self._settings.max_lag)
        is_short = self._is_short_claim(added_count, max_count)
        self._is_final, self._is_drained = True, is_short and expiring_count <= max_count
        min_count = int(self._batch_size < self._settings.group_size)
        count = min(max_count, buffer.sample_count)
        claim = await buffer.take_claim(min_count, count, ClaimScope.EXPIRING)
        # The step may have no room for the next group.
        self._is_drained |= not (claim.samples or claim.unreadable_sample_ids)
        return claim

    def _count_allowed_samples(self, missing_count: int) -> int:
        """Return how many samples the rank may take without those that other ranks lack."""
        if not self._reserved_count:
            return sys.maxsize
        # A rank's minimum may end inside a group, which it then takes whole.
        own_count = missing_count and missing_count + self._share_unit - 1
        own_count = max(own_count, self._buffer.sample_count)
        surplus_count = self._count_ready_samples() - own_count - self._reserved_count
        # The other ranks may be claiming their part of it.
        group_count = max(0, surplus_count) // self._rank_count // self._settings.group_size
        return own_count + group_count * self._settings.group_size

    def _compute_end_margin_s(self) -> float:
        """Return how long before the end of the step no further batch may begin.

        That is the last batch's time to be claimed, read, sealed and trained on. It is 0 for a
        trainer with a backlog, which must not idle.
        """
        batch_duration_s = time.monotonic() - self._claimed_at if self._is_supply_limited else 0.0
        return min(batch_duration_s, _MAX_BATCH_SHARE_OF_STEP * self._duration_s)

    def _count_timely_samples(self) -> int:
        """Return how many samples a trainer with a backlog can still take within `duration_s`."""
        now, group_size = time.monotonic(), self._settings.group_size
        has_spare_time = self._is_supply_limited or self._has_deferred_expiring_groups
        has_backlog = self._last_claim_count and not (self._is_drained or has_spare_time)
        if not (self._duration_s and has_backlog and now > self._claimed_at):
            return sys.maxsize
        count = self._last_claim_count * (self._ends_at - now) / (now - self._claimed_at)
        missing_count = self._min_count - self._sealed_count
        count = max(count, missing_count, _MIN_LAST_BATCH_SHARE * self._batch_size)
        return math.ceil(count / group_size) * group_size

    def _is_complete(self, end_margin_s: float = 0.0) -> bool:
        is_due = time.monotonic() + end_margin_s >= self._ends_at
        must_drain = self._has_deferred_expiring_groups or not self._duration_s
        has_ended = (is_due or not self._duration_s) and (self._is_drained or not must_drain)
        return self._sealed_count >= (
            self._min_count if has_ended and self._is_final else self._max_count
        )

    def _update_burst(self) -> bool:
        """Return whether the trainer collects a step of several batches that the buffer has.

        Each further claim and read would then lengthen the step by more than its samples are worth.
        """
        buffer, size = self._buffer, MAX_SAMPLES_PER_COMMAND
        count = self._sealed_count + buffer.sample_count
        is_possible = self.is_trainer_collecting and self._batch_size == size
        if self._duration_s or not is_possible or count < max(self._min_count, 2 * size):
            return False
        unclaimed_count = buffer.unclaimed.ready_count / self._rank_count
        self._has_buffered_step |= unclaimed_count <= _MAX_UNCLAIMED_SHARE_OF_BURST * count
        return self._has_buffered_step

    def _has_expiring_groups(self) -> bool:
        """Return whether the buffer has all but the latest arrivals."""
        drained_at = self._expiring_drained_at
        return drained_at is not None and time.monotonic() - drained_at < _MAX_EXPIRING_CLAIM_AGE_S

    def _choose_scope(self) -> ClaimScope:
        """Return what to claim if the buffer lacks a whole batch."""
        can_end = not self._duration_s and self._sealed_count >= self._min_count
        # If a batch arrives during each claim and seal, claiming it would never end the step.
        if can_end and self._backlog_count <= self._buffer.sample_count < self._batch_size:
            return ClaimScope.EXPIRING
        return ClaimScope.EXPIRING_OR_COMPLETE if self._is_in_final_part() else ClaimScope.COMPLETE

    def _count_ready_samples(self) -> int:
        return self._buffer.sample_count + self._buffer.unclaimed.ready_count

    def _is_in_final_part(self) -> bool:
        unclaimed, free_count = self._buffer.unclaimed, self._max_count - self._sealed_count
        if self._duration_s:
            expected_count = self._max_count * (self._ends_at - time.monotonic()) / self._duration_s
        else:
            expected_count = self._count_ready_samples()
        remaining_count = min(free_count, max(expected_count, self._min_count - self._sealed_count))
        if remaining_count > self._count_final_samples() + unclaimed.expiring_count:
            return False
        # `expiring_count` includes unfinished samples, so it is only an upper bound.
        final_count = max(self._batch_size, _FINAL_COUNT_MARGIN * self._buffer.last_final_count)
        max_sealed_count = _MAX_DEFERRING_UTILIZATION * (self._max_count - expected_count)
        has_spare_time = self._is_supply_limited and self._sealed_count <= max_sealed_count
        if self._duration_s and has_spare_time and expected_count > final_count:
            self._has_deferred_expiring_groups = True
            return False
        return True

    def _count_final_samples(self) -> float:
        step_size = self._max_count if self._duration_s else self._min_count
        return max(self._batch_size, _FINAL_SHARE_OF_STEP * step_size)

    async def _claim_expiring_groups(self, max_count: int, free_count: int) -> None:
        """A step that will not be full seals meanwhile. Its last claim takes late arrivals."""

        async def add_samples() -> None:
            count = await self._buffer.add_samples(max_count, ClaimScope.EXPIRING)
            is_drained = self._is_short_claim(count, max_count)
            self._expiring_drained_at = time.monotonic() if is_drained else None

        if self._duration_s or self._count_ready_samples() + max_count > free_count:
            await add_samples()
        elif self._expiring_drained_at is None:
            self._read_ahead.start_extra_claim(add_samples)

    def _is_short_claim(self, count: int, max_count: int) -> bool:
        return count <= max(0, max_count - self._settings.group_size)

    def _count_awaited_samples(self) -> int:
        """Return a whole batch, or near the end all that the step lacks."""
        missing_count = max(0, self._min_count - self._sealed_count)
        return missing_count if missing_count <= self._count_final_samples() else self._batch_size

    async def _wait_for_samples(self) -> None:
        if time.monotonic() >= self._ends_at:
            count = self._count_awaited_samples()
            while not await self._poll_samples(count):
                logger.debug("step %d waits for %d samples in whole groups", self._step, count)

    async def _poll_samples(self, count: int) -> bool:
        """Groups that would go stale are part of this step anyway, so they count toward `count`.

        Not for a trainer that mostly waits: each step that they end makes more groups stale.
        """
        buffer = self._buffer
        if not (buffer.is_trainer_busy and self._settings.max_lag and self._is_in_final_part()):
            return await buffer.wait_for_samples(count, POLL_S)
        if (missing_count := count - self._count_ready_samples()) > 0:
            # A claim divides no group, so it needs room for one more.
            max_count = min(missing_count + self._settings.group_size, MAX_SAMPLES_PER_COMMAND)
            await buffer.add_samples(max_count, ClaimScope.EXPIRING)
        return await buffer.wait_for_samples(count, _EXPIRING_POLL_S)

    def _read_next_step(self) -> None:
        # With max_lag 0, no sample outlives this step.
        sample_count = self._max_count if self._settings.max_lag else 0
        self._read_ahead.set_target(sample_count, self._max_bytes, after_step=self._step)

    async def _sleep_until(self, deadline: float) -> None:
        # uvloop's timers may fire a millisecond early.
        while (delay_s := min(deadline, self._ends_at) - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
