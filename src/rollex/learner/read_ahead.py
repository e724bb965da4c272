"""Claims and reads samples while the trainer computes. It never seals."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from functools import partial

from rollex.learner.claims import POLL_S, ClaimBuffer
from rollex.protocol.commands import ClaimScope
from rollex.protocol.errors import RollexError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.settings import RunSettings

logger = logging.getLogger(__name__)

# A claim waits for this share of a step or this many samples. The rest is claimed on demand.
_CLAIM_SHARE_OF_STEP = 1 / 16
_MAX_AWAITED_COUNT = 256
_EMPTY_CLAIM_DELAY_S = 0.1
# The next step's expiring groups are claimed in this last share of the time to its publication, if
# this step's seals took at most twice as long. Earlier, more of their members would still arrive.
_EXPIRING_LEAD_SHARE = 1 / 8
_MAX_EXPIRING_LEAD_S = 4.0
# Small, paced claims divide those groups evenly among the ranks.
_EXPIRING_CLAIM_SIZE = 256
_EXPIRING_CLAIM_COUNT = 48


class ReadAhead:
    """`wait_until_filled` returns once every rank has sealed its minimum of the given step."""

    def __init__(
        self,
        buffer: ClaimBuffer,
        settings: RunSettings,
        rank_count: int,
        wait_until_filled: Callable[[int], Awaitable[None]],
    ) -> None:
        self._buffer = buffer
        self._group_size = settings.group_size
        self._rank_count = rank_count
        self._wait_until_filled = wait_until_filled
        claim_size = min(
            _CLAIM_SHARE_OF_STEP * settings.max_batch_samples / rank_count, _MAX_AWAITED_COUNT
        )
        self._min_claim_size = math.ceil(claim_size / self._group_size) * self._group_size
        self._sample_count = self._max_bytes = 0
        self._unfilled_step: int | None = None
        self._has_new_target = asyncio.Event()
        self._task: asyncio.Task[None] | None = None
        self._extra_claim: asyncio.Task[None] | None = None
        self._expiring_claims: asyncio.Task[None] | None = None
        # The end of the open step's seals, and the time from the last step's to its publication.
        self._sealed_at: float | None = None
        self._training_s = 0.0

    def set_target(self, sample_count: int, max_bytes: int, after_step: int | None = None) -> None:
        """Fill the buffer up to both limits, but take nothing that a rank needs in `after_step`."""
        self._sample_count, self._max_bytes, self._unfilled_step = (
            sample_count,
            max_bytes,
            after_step,
        )
        self._has_new_target.set()
        if max_bytes and (self._task is None or self._task.done()):
            self._task = asyncio.create_task(_run_until_error(self._run))

    def start_extra_claim(self, claim: Callable[[], Awaitable[None]]) -> None:
        """Run `claim` in the background, unless the previous one is still running."""
        if self._extra_claim is None or self._extra_claim.done():
            self._extra_claim = asyncio.create_task(_run_until_error(claim))

    def record_last_seal(self, sealing_s: float) -> None:
        """Call after the batches of a large step, which took the trainer `sealing_s` to receive."""
        self._cancel_expiring_claims()
        self._sealed_at, lead_s = time.monotonic(), _EXPIRING_LEAD_SHARE * self._training_s
        if sealing_s <= 2 * lead_s:
            claim = partial(self._claim_expiring_groups, min(lead_s, _MAX_EXPIRING_LEAD_S))
            self._expiring_claims = asyncio.create_task(_run_until_error(claim))

    def end_step(self) -> None:
        self._cancel_expiring_claims()
        self._training_s = 0.0 if self._sealed_at is None else time.monotonic() - self._sealed_at
        self._sealed_at = None

    def close(self) -> None:
        for task in filter(None, (self._task, self._extra_claim, self._expiring_claims)):
            task.cancel()

    def _cancel_expiring_claims(self) -> None:
        if self._expiring_claims is not None:
            self._expiring_claims.cancel()

    async def _claim_expiring_groups(self, lead_s: float) -> None:
        """The next step must take them, and would otherwise wait for their claims and reads."""
        await asyncio.sleep(self._training_s - lead_s)
        buffer, claim_size = self._buffer, max(_EXPIRING_CLAIM_SIZE, self._group_size)
        for _ in range(_EXPIRING_CLAIM_COUNT):
            free_bytes = self._max_bytes - buffer.byte_count
            if buffer.sample_count + claim_size > self._sample_count or free_bytes <= 0:
                return
            started_at = time.monotonic()
            count = await buffer.add_samples(claim_size, ClaimScope.EXPIRING_NEXT, free_bytes)
            if count <= claim_size - self._group_size:
                return
            await asyncio.sleep(started_at + lead_s / _EXPIRING_CLAIM_COUNT - time.monotonic())

    async def _run(self) -> None:
        while True:
            await self._approach_target()

    async def _approach_target(self) -> None:
        """Make one call, after which the target may have changed."""
        buffer = self._buffer
        free_count = min(self._sample_count - buffer.sample_count, MAX_SAMPLES_PER_COMMAND)
        free_bytes = self._max_bytes - buffer.byte_count
        # The ranks wait for a claim each and then all take one, which keeps their shares even.
        awaited_count = min(self._min_claim_size, free_count) * self._rank_count
        if free_count < self._group_size or free_bytes <= 0:
            self._has_new_target.clear()
            await self._has_new_target.wait()
        elif self._unfilled_step is not None:
            step, self._unfilled_step = self._unfilled_step, None
            await self._wait_until_filled(step)
        elif buffer.unclaimed.ready_count < awaited_count:
            await buffer.poll_ready_count(awaited_count, POLL_S)
        else:
            max_count = min(free_count, buffer.unclaimed.ready_count // self._rank_count)
            if not await buffer.add_samples(max_count, ClaimScope.COMPLETE, free_bytes):
                await asyncio.sleep(_EMPTY_CLAIM_DELAY_S)


async def _run_until_error(run: Callable[[], Awaitable[None]]) -> None:
    try:
        await run()
    except RollexError as error:
        # The trainer's next call meets the same error, and reports it.
        logger.debug("reading ahead has stopped: %s", error)
