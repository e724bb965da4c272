"""A worker's `GenerationRunner`, whose engines and scorers are child processes."""

import asyncio
from collections.abc import Sequence
from typing import Self

import msgspec

from rollex.execution import calls
from rollex.execution.decode_loop import DecodeLoop
from rollex.execution.interface import DecodedSteps, Failure, Job, Output, TokenLimit
from rollex.execution.pool import ChildPool, PoolOptions, choose_batch_size, run_call
from rollex.execution.progress import DecodeProgress
from rollex.execution.scoring import ScoringPool
from rollex.protocol.errors import RollexError
from rollex.protocol.manifests import Weights
from rollex.protocol.run import PluginSpec, SamplingParameters

_results_decoder = msgspec.msgpack.Decoder(calls.Reply[DecodedSteps])


class EngineFaultError(RollexError):
    """The weights in memory may be damaged or gone, so the worker must load them again."""


class _ProcessEngine:
    """An `EngineHandle` on one child."""

    def __init__(self, pool: ChildPool, scorers: ScoringPool, options: PoolOptions) -> None:
        self._pool = pool
        self._scorers = scorers
        self._options = options

    async def decode_steps(
        self, weights: Weights, kept_ids: list[int], added: list[Job], limits: dict[int, TokenLimit]
    ) -> DecodedSteps | Failure:
        async with self._pool.reserve_child() as child:
            result = await run_call(
                child,
                lambda: calls.DecodeSteps(child.refer_to_weights(weights), kept_ids, added, limits),
                _results_decoder,
                self._options.policy_timeout_s,
            )
        if isinstance(result, Failure) and result.is_machine_fault:
            raise EngineFaultError(result.detail)
        return result

    async def report_scores(
        self, jobs: list[Job], payloads: list[bytes], *, is_idle: bool
    ) -> Sequence[bytes | Failure]:
        return await self._scorers.report_scores(jobs, payloads, self._pool if is_idle else None)

    async def run_tool(self, job: Job, payload: bytes) -> list[int] | bytes | Failure:
        return await self._scorers.run_tool(job, payload)


class ProcessGenerationRunner:
    """Each of `options.slot_count` engines has a batch of its own. Construct it with `start`."""

    def __init__(
        self, pools: list[ChildPool], capabilities: calls.Capabilities, options: PoolOptions
    ) -> None:
        self.runs_code = capabilities.runs_code
        self.device_name = capabilities.device_name
        self.can_run_tools = False
        self.is_stepwise = capabilities.can_switch_versions
        engine_batch_size = self._engine_batch_size = choose_batch_size(capabilities, options)
        self.batch_size = 1 if self.is_stepwise else engine_batch_size
        self._pools = pools
        self._scorers = ScoringPool(pools[0].setup, options, runs_code=self.runs_code)
        self.progress = DecodeProgress()
        engines = [_ProcessEngine(pool, self._scorers, options) for pool in pools]
        self._loops = [DecodeLoop(engine, self.progress) for engine in engines]

    @property
    def slot_count(self) -> int:
        """It falls while an engine's memory or speed suits fewer sequences than a batch."""
        size = self._engine_batch_size
        return sum(min(size, loop.capacity or size) for loop in self._loops) // self.batch_size

    @classmethod
    async def start(
        cls,
        policy: PluginSpec,
        environment: PluginSpec | None,
        sampling: SamplingParameters,
        options: PoolOptions,
        run_fingerprint: bytes | None = None,
    ) -> Self:
        """Start the engines, or raise `PluginError`. With no `environment`, nothing is scored."""
        engine = options.build_engine_options()
        setup = calls.Setup(policy, environment, sampling, None, run_fingerprint, engine)
        pools = [ChildPool(setup, 1, options.thread_count) for _ in range(options.slot_count)]
        return cls(pools, await ChildPool.start_children(pools), options)

    async def enable_tools(
        self, tools: tuple[PluginSpec, ...], *, may_run_code: bool
    ) -> bool | Failure:
        """Return whether any of `tools` runs code, or why this machine cannot use one."""
        result = await self._scorers.enable_tools(tools, may_run_code=may_run_code)
        self.can_run_tools = not isinstance(result, Failure)
        return result

    async def compute_fingerprint(self) -> bytes:
        return await self._pools[0].compute_fingerprint()

    def load_weights(self, weights: Weights) -> None:
        for loop in self._loops:
            loop.load_weights(weights)

    async def unload_weights(self, min_version: int) -> None:
        for loop in self._loops:
            loop.retire_weights(min_version)
        # Otherwise weights are never overwritten, and a batch may outlast many versions.
        if self.is_stepwise:
            await asyncio.gather(*(loop.unload_weights(min_version) for loop in self._loops))
        # A cancelled call still reads the weights, and the policy may cache them by their hash.
        for pool in self._pools:
            await pool.wait_for_recoveries()

    def update_job(self, job: Job) -> None:
        for loop in self._loops:
            loop.update_job(job)

    async def generate_payloads(self, jobs: Sequence[Job]) -> Sequence[Output | Failure]:
        return await min(self._loops, key=lambda loop: loop.job_count).generate_payloads(jobs)

    async def close(self) -> None:
        await asyncio.gather(*(loop.close() for loop in self._loops))
        await asyncio.gather(*(pool.close() for pool in self._pools), self._scorers.close())
