"""Divides a verifier's slots, so that samples which are slow to score delay only their own worker.

A completion decides how long its scoring takes: a program can sleep until the sandbox's timeout.
"""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Iterator
from weakref import WeakValueDictionary

from rollex.protocol.samples import Sample

# A batch of rescores is sized for this time, which amortizes its call to the scorer's process.
_TARGET_BATCH_S = 0.05
_MAX_BATCH_SIZE = 128
_MEAN_SMOOTHING = 1 / 8
# A batch that takes longer is cancelled, and samples are then scored one by one for a while: the
# longer time if one of its samples proves slow, since a pause of the machine has the same effect.
BATCH_TIMEOUT_S = 2.0
_MIN_UNBATCHED_S, _UNBATCHED_S = 2.0, 600.0
# Scoring a sample is slow if it takes this long, and this many times as long as usual.
MIN_SLOW_SCORING_S = 0.25
_SLOW_SCORING_FACTOR = 10
_MEDIAN_STEP = 1.05


class SplitBatchError(Exception):
    """The samples of the batch must be scored one by one."""


class VerifierSlots:
    """The slots of one pool, each of which runs up to `batch_size` audits at once."""

    def __init__(self, slot_count: int, batch_size: int = 1) -> None:
        self.slot_count = slot_count
        self.capacity = slot_count * batch_size
        # Rescores that wait because their worker already has its share of the slots.
        self.blocked_rescore_count = 0
        # Workers whose last sample was slow to score.
        self.slow_worker_ids: set[int] = set()
        # First come, first served. Few audits are taken beyond the free slots, so in a shared pool
        # a rescore waits for about one slot to finish.
        self.semaphore = asyncio.Semaphore(slot_count)
        self._slots_per_worker = (slot_count + 1) // 2
        self._worker_semaphores: WeakValueDictionary[int, asyncio.Semaphore] = WeakValueDictionary()
        self._unbatched_until = 0.0
        # Those of the last batches that timed out.
        self._split_sample_ids: set[int] = set()
        # It starts at the value that gives `batch_size`.
        self._mean_scoring_s = _TARGET_BATCH_S / (batch_size + 0.5)
        self._median_scoring_s = MIN_SLOW_SCORING_S / _SLOW_SCORING_FACTOR

    @property
    def is_scoring_slow(self) -> bool:
        """Whether most samples are, as those of an environment that runs tests."""
        return self._median_scoring_s > MIN_SLOW_SCORING_S

    def split_rescores(self, samples: list[Sample]) -> Iterator[slice]:
        """Divide `samples` into batches. Each sample of a slow worker is scored alone."""
        size = min(int(_TARGET_BATCH_S / self._mean_scoring_s), _MAX_BATCH_SIZE)
        if time.monotonic() < self._unbatched_until:
            size = 1
        start, slow_ids = 0, self.slow_worker_ids
        for index, sample in enumerate(samples):
            if index > start and (
                index - start >= size
                or sample.worker_id in slow_ids
                or samples[start].worker_id in slow_ids
            ):
                yield slice(start, index)
                start = index
        if samples:
            yield slice(start, None)

    def record_batch_time(self, sample_count: int, duration_s: float) -> None:
        self._mean_scoring_s += _MEAN_SMOOTHING * (duration_s / sample_count - self._mean_scoring_s)

    def record_split_time(self, sample_id: int, duration_s: float) -> None:
        """Note the time of a sample that was scored alone, perhaps after its batch timed out."""
        if duration_s > MIN_SLOW_SCORING_S and sample_id in self._split_sample_ids:
            self._unbatched_until = time.monotonic() + _UNBATCHED_S

    def record_scoring_time(self, worker_id: int, duration_s: float) -> bool:
        """Note the time of a sample that was scored alone, and return whether it was slow."""
        median_s = self._median_scoring_s
        self._median_scoring_s *= _MEDIAN_STEP if duration_s > median_s else 1 / _MEDIAN_STEP
        if duration_s > max(MIN_SLOW_SCORING_S, _SLOW_SCORING_FACTOR * median_s):
            self.slow_worker_ids.add(worker_id)
            return True
        self.slow_worker_ids.discard(worker_id)
        return False

    def reserve_for_scoring(
        self, samples: list[Sample]
    ) -> contextlib.AbstractAsyncContextManager[asyncio.Timeout | None]:
        """A batch gets the timeout of its scoring."""
        if len(samples) == 1:
            return self._reserve_for_worker(samples[0].worker_id)
        return self._reserve_for_batch(samples)

    @contextlib.asynccontextmanager
    async def _reserve_for_worker(self, worker_id: int) -> AsyncIterator[None]:
        worker_semaphore = self._worker_semaphores.setdefault(
            worker_id, asyncio.Semaphore(self._slots_per_worker)
        )
        self.blocked_rescore_count += 1
        try:
            await worker_semaphore.acquire()
        finally:
            self.blocked_rescore_count -= 1
        try:
            async with self.semaphore:
                yield
        finally:
            worker_semaphore.release()

    @contextlib.asynccontextmanager
    async def _reserve_for_batch(self, samples: list[Sample]) -> AsyncIterator[asyncio.Timeout]:
        async with self.semaphore:
            if time.monotonic() < self._unbatched_until:
                raise SplitBatchError
            try:
                async with asyncio.timeout(BATCH_TIMEOUT_S) as timeout:
                    yield timeout
            except TimeoutError:
                if (now := time.monotonic()) >= self._unbatched_until:
                    self._unbatched_until, self._split_sample_ids = now + _MIN_UNBATCHED_S, set()
                self._split_sample_ids.update(sample.sample_id for sample in samples)
                raise SplitBatchError from None
