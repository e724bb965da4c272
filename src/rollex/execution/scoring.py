"""A worker's scoring pool: the processes that run an environment's code beside the engines."""

import asyncio
import time
from collections.abc import Sequence

from msgspec.structs import replace

from rollex.execution import calls
from rollex.execution.interface import Failure, Job
from rollex.execution.pool import ChildPool, PoolOptions, run_jobs

# A scorer can take hundreds of megabytes, so another starts only after a wait this long.
MAX_SCORER_WAIT_S = 0.5
# Scoring is fast while a call takes less than this on average. One slow import stays below it.
MAX_FAST_CALL_S = 0.25
_SMOOTHING = 1 / 8


class ScoringPool:
    """It has no process until one is needed, and at most one for each of the worker's cores."""

    def __init__(self, setup: calls.Setup, options: PoolOptions, *, runs_code: bool) -> None:
        self._pool = ChildPool(replace(setup, engine=None), child_count=1, thread_count=1)
        self._options = options
        self._runs_code = runs_code
        self._mean_call_s = 0.0

    async def claim_scores(
        self, jobs: list[Job], payloads: list[bytes], idle_engine: ChildPool | None
    ) -> Sequence[bytes | Failure]:
        """Return `payloads` with scores. Fast scoring runs in `idle_engine`, which saves a process.

        Slow scoring never does, because the engine's next jobs would wait for it.
        """
        has_references = any(job.problem.reference is not None for job in jobs)
        if self._pool.setup.environment is None or not has_references:
            return payloads
        if not self._runs_code and self._mean_call_s < MAX_FAST_CALL_S:
            return await self._score_jobs(idle_engine or self._pool, jobs, payloads)
        pairs = zip(jobs, payloads, strict=True)
        results = await asyncio.gather(
            *(self._score_jobs(self._pool, [job], [payload]) for job, payload in pairs)
        )
        return [result for [result] in results]

    async def close(self) -> None:
        await self._pool.close()

    async def _score_jobs(
        self, pool: ChildPool, jobs: list[Job], payloads: list[bytes]
    ) -> list[bytes | Failure]:
        can_add, requested_at = pool is self._pool and pool.has_started, time.monotonic()
        async with pool.reserve_child() as child:
            started_at, is_timed = time.monotonic(), child.is_ready
            if can_add and started_at - requested_at > MAX_SCORER_WAIT_S:
                pool.add_child(self._options.slot_count * self._options.thread_count)
            results = await run_jobs(
                child,
                lambda part: calls.ClaimScores(jobs[part], payloads[part]),
                len(jobs),
                calls.bytes_decoder,
                self._options.score_timeout_s,
            )
        if is_timed:
            self._mean_call_s += _SMOOTHING * (time.monotonic() - started_at - self._mean_call_s)
        return results
