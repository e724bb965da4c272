"""A worker's scoring pool: the processes that run environments and tools beside the engines."""

import asyncio
import time
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager

from msgspec import msgpack
from msgspec.structs import replace

from rollex.execution import calls
from rollex.execution.interface import Failure, Job
from rollex.execution.pool import ChildPool, PoolOptions, run_call, run_jobs
from rollex.execution.process import STARTUP_TIMEOUT_S, ChildProcess
from rollex.protocol.run import PluginSpec

# A scorer can take hundreds of megabytes, so another starts only after a wait this long.
MAX_SCORER_WAIT_S = 0.5
# Scoring is fast while a call takes less than this on average. One slow import stays below it.
MAX_FAST_CALL_S = 0.25
_SMOOTHING = 1 / 8

_continuation_decoder = msgpack.Decoder(calls.Reply[list[int] | bytes])


class ScoringPool:
    """It has no process until one is needed, and at most one for each of the worker's cores."""

    def __init__(self, setup: calls.Setup, options: PoolOptions, *, runs_code: bool) -> None:
        self._pool = ChildPool(replace(setup, engine=None), child_count=1, thread_count=1)
        self._options = options
        self._runs_code = runs_code
        self._mean_call_s = 0.0
        self._may_run_tool_code = False

    async def report_scores(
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

    async def enable_tools(
        self, tools: tuple[PluginSpec, ...], *, may_run_code: bool
    ) -> bool | Failure:
        self._may_run_tool_code = may_run_code
        request = calls.CheckTools(tools, may_run_code)
        async with self._reserve_child(self._pool) as child:
            return await run_call(child, lambda: request, calls.bool_decoder, STARTUP_TIMEOUT_S)

    async def run_tool(self, job: Job, payload: bytes) -> list[int] | bytes | Failure:
        request = calls.ContinueEpisode(job, payload, self._may_run_tool_code)
        async with self._reserve_child(self._pool) as child:
            timeout_s = self._options.score_timeout_s
            return await run_call(child, lambda: request, _continuation_decoder, timeout_s)

    async def close(self) -> None:
        await self._pool.close()

    @asynccontextmanager
    async def _reserve_child(self, pool: ChildPool) -> AsyncIterator[ChildProcess]:
        can_add, requested_at = pool is self._pool and pool.has_started, time.monotonic()
        async with pool.reserve_child() as child:
            if can_add and time.monotonic() - requested_at > MAX_SCORER_WAIT_S:
                pool.add_child(self._options.slot_count * self._options.thread_count)
            yield child

    async def _score_jobs(
        self, pool: ChildPool, jobs: list[Job], payloads: list[bytes]
    ) -> list[bytes | Failure]:
        async with self._reserve_child(pool) as child:
            started_at, is_timed = time.monotonic(), child.is_ready
            results = await run_jobs(
                child,
                lambda part: calls.ReportScores(jobs[part], payloads[part]),
                len(jobs),
                calls.bytes_decoder,
                self._options.score_timeout_s,
            )
        if is_timed:
            self._mean_call_s += _SMOOTHING * (time.monotonic() - started_at - self._mean_call_s)
        return results
