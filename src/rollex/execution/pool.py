"""Pools of child processes that can be killed, and the verifier's `Runner` on one."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from typing import Self, TypeVar

import msgspec
from msgspec.structs import replace

from rollex.environments.interface import Score
from rollex.execution import calls
from rollex.execution.interface import Failure, Job, ScorePendingError, UseVersion
from rollex.execution.process import (
    STARTUP_TIMEOUT_S,
    ChildError,
    ChildProcess,
    ChildTimeoutError,
    FingerprintChangedError,
)
from rollex.execution.replay import replay_segments
from rollex.plugins import PluginError, PluginProcessError
from rollex.policies.interface import Comparison, EngineOptions
from rollex.protocol.devices import DeviceKind
from rollex.protocol.manifests import Weights
from rollex.protocol.run import PluginSpec, SamplingParameters
from rollex.protocol.segments import Segment

T = TypeVar("T")

# Builds the request for a range of a call's jobs.
_RequestBuilder = Callable[[slice], calls.Request]

_score_decoder = msgspec.msgpack.Decoder(calls.Reply[Score])
_comparison_decoder = msgspec.msgpack.Decoder(calls.Reply[Comparison])

_MAX_REMEMBERED_TIMEOUTS = 4096

logger = logging.getLogger(__name__)


class PoolOptions(msgspec.Struct, frozen=True):
    slot_count: int = 1
    # Jobs that a child takes at once; None takes the policy's own figure.
    batch_size: int | None = None
    # BLAS and OpenMP threads of each child.
    thread_count: int = 1
    # For one call of the policy.
    policy_timeout_s: float = 3600.0
    # For scoring one job.
    score_timeout_s: float = 60.0
    # `score_payloads` starts with this timeout, and raises it as slow scores require.
    min_rescore_timeout_s: float = 3.0
    # These three are for a `ThreadedPolicy`. With no `device`, the children only score.
    device: DeviceKind | None = DeviceKind.AUTO
    # For all children together.
    max_memory_bytes: int | None = None
    max_gpu_memory_bytes: int | None = None

    def build_engine_options(self, *, is_auditing: bool = False) -> EngineOptions | None:
        if self.device is None:
            return None
        return EngineOptions(
            device=self.device,
            thread_count=self.thread_count,
            batch_size=self.batch_size,
            max_memory_bytes=self.max_memory_bytes,
            max_gpu_memory_bytes=self.max_gpu_memory_bytes,
            process_count=self.slot_count,
            is_auditing=is_auditing,
        )


def choose_batch_size(capabilities: calls.Capabilities, options: PoolOptions) -> int:
    """An engine has already fitted `options.batch_size` to its memory."""
    return (None if capabilities.device_name else options.batch_size) or capabilities.batch_size


class ChildPool:
    """A child that is not running is started by its next call."""

    def __init__(self, setup: calls.Setup, child_count: int, thread_count: int) -> None:
        self.setup = setup
        self._children = [ChildProcess(setup, thread_count) for _ in range(child_count)]
        # Last in, first out: the child that ran last is running and has the newest weights loaded.
        self._idle_children: asyncio.LifoQueue[ChildProcess] = asyncio.LifoQueue()
        for child in self._children:
            self._idle_children.put_nowait(child)
        self._recoveries: set[asyncio.Task[None]] = set()
        self._is_closed = False

    @staticmethod
    async def start_children(pools: Sequence["ChildPool"]) -> calls.Capabilities:
        """Start every child of `pools`, or none of them and raise `PluginError`."""
        children = [child for pool in pools for child in pool._children]
        starts = [asyncio.create_task(child.start()) for child in children]
        try:
            return (await asyncio.gather(*starts))[0]
        except BaseException:
            await _cancel_and_kill(starts, children)
            raise

    @property
    def has_started(self) -> bool:
        return all(child.has_started for child in self._children)

    def add_child(self, max_child_count: int) -> None:
        """Add a child with one thread, unless there are enough or the last one has not started."""
        if self.has_started and len(self._children) < max_child_count:
            self._children.append(ChildProcess(self.setup, 1))
            self._idle_children.put_nowait(self._children[-1])

    @contextlib.asynccontextmanager
    async def reserve_child(self) -> AsyncIterator[ChildProcess]:
        child = await self._idle_children.get()
        try:
            yield child
        finally:
            if child.is_ready:
                self._idle_children.put_nowait(child)
            elif not self._is_closed:
                recovery = asyncio.create_task(self._recover_child(child))
                self._recoveries.add(recovery)
                recovery.add_done_callback(self._recoveries.discard)

    async def wait_for_recoveries(self) -> None:
        """Return once no child is running a call that was cancelled."""
        if self._recoveries:
            await asyncio.wait(self._recoveries)

    async def compute_fingerprint(self) -> bytes:
        async with self.reserve_child() as child:
            result = await run_call(
                child, calls.ComputeFingerprint, calls.bytes_decoder, STARTUP_TIMEOUT_S
            )
        if isinstance(result, Failure):
            # The child computed the fingerprint when it started, so a retry may succeed.
            raise PluginProcessError(f"the policy's self-test failed: {result.detail}")
        return result

    async def close(self) -> None:
        """Kill the children. Cancel the running calls first."""
        self._is_closed = True
        await _cancel_and_kill(list(self._recoveries), self._children)

    async def _recover_child(self, child: ChildProcess) -> None:
        try:
            await child.recover()
        except (PluginError, FingerprintChangedError) as error:
            logger.warning("a child process did not restart: %s", error)
        self._idle_children.put_nowait(child)


class ProcessRunner:
    """One child process per slot. Construct it with `start`."""

    def __init__(
        self, pool: ChildPool, capabilities: calls.Capabilities, options: PoolOptions
    ) -> None:
        self.slot_count = options.slot_count
        self.batch_size = choose_batch_size(capabilities, options)
        self.runs_code = capabilities.runs_code
        self.device_name = capabilities.device_name
        self.is_stepwise = capabilities.is_stepwise
        self._options = options
        self._pool = pool
        self._rescore_timeout_s = options.min_rescore_timeout_s
        self._runs_code_by_environment = {b"": self.runs_code}
        self._probe = ChildProcess(replace(pool.setup, engine=None), options.thread_count)
        self._probe_task: asyncio.Task[None] | None = None
        # By sample ID, the longest timeout that each job has exceeded.
        self._exceeded_timeouts_s: dict[int, float] = {}

    @classmethod
    async def start(
        cls,
        policy: PluginSpec,
        environment: PluginSpec | None,
        sampling: SamplingParameters,
        options: PoolOptions,
        run_fingerprint: bytes | None = None,
    ) -> Self:
        """Start the children, or raise `PluginError`. With no `environment`, nothing is scored."""
        engine = options.build_engine_options(is_auditing=True)
        setup = calls.Setup(policy, environment, sampling, None, run_fingerprint, engine)
        pool = ChildPool(setup, options.slot_count, options.thread_count)
        return cls(pool, await ChildPool.start_children([pool]), options)

    async def compute_fingerprint(self) -> bytes:
        return await self._pool.compute_fingerprint()

    async def score_payloads(
        self, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Score | Failure]:
        """Time out a job at twice the longest successful call, so that a hang costs little.

        That failure is provisional until the job has also exceeded the full timeout in the probe, a
        process outside the slots. If it was only slow, the probe raises the timeout for its retry:
        journal/hung-scorers.md.
        """
        full_timeout_s = self._options.score_timeout_s
        async with self._pool.reserve_child() as child:
            timeout_s = await self._select_rescore_timeout(child, jobs)
            for job, payload in zip(jobs, payloads, strict=True):
                exceeded_s = self._exceeded_timeouts_s.get(job.sample_id, 0.0)
                if timeout_s <= exceeded_s < full_timeout_s:
                    self._start_probe(job, payload)
                    raise ScorePendingError
            results = await self._rescore_jobs(child, jobs, payloads, timeout_s)
        for index, result in enumerate(results):
            if isinstance(result, Failure) and result.has_timed_out:
                job, payload = jobs[index], payloads[index]
                if self._record_timeout(job, timeout_s) < full_timeout_s:
                    results[index] = replace(result, is_provisional=True)
                    self._start_probe(job, payload)
        return results

    async def score_cases(
        self, jobs: Sequence[Job], completions: Sequence[str]
    ) -> Sequence[Score | Failure]:
        async with self._pool.reserve_child() as child:
            return await run_jobs(
                child,
                lambda part: calls.ScoreCases([*jobs[part]], [*completions[part]]),
                len(jobs),
                _score_decoder,
                self._options.score_timeout_s,
            )

    async def generate_probe(self, weights: Weights, job: Job) -> bytes | Failure:
        async with self._pool.reserve_child() as child, _kill_if_cancelled(child):
            return await run_call(
                child,
                lambda: calls.GenerateProbe(child.refer_to_weights(weights), job),
                calls.bytes_decoder,
                self._options.policy_timeout_s,
            )

    async def verify_payloads(
        self, weights: Weights, jobs: Sequence[Job], payloads: Sequence[bytes]
    ) -> Sequence[Comparison | Failure]:
        async with self._pool.reserve_child() as child, _kill_if_cancelled(child):
            return await _run_batch(
                child,
                lambda part: calls.VerifyPayloads(
                    child.refer_to_weights(weights), [*jobs[part]], [*payloads[part]]
                ),
                range(len(jobs)),
                _comparison_decoder,
                self._options.policy_timeout_s,
            )

    async def replay_payload(
        self, use_version: UseVersion, job: Job, payload: bytes, segments: Sequence[Segment]
    ) -> Comparison | Failure:
        async def check_segment(weights: Weights, segment: Segment) -> Comparison | Failure:
            sample = (job, payload) if segment is segments[0] else None
            async with _kill_if_cancelled(child):
                return await run_call(
                    child,
                    lambda: calls.CheckSegment(
                        child.refer_to_weights(weights), segment.token_count, sample
                    ),
                    _comparison_decoder,
                    self._options.policy_timeout_s,
                )

        async with self._pool.reserve_child() as child:
            return await replay_segments(use_version, segments, check_segment)

    async def close(self) -> None:
        """Kill the children. Cancel the running calls first."""
        tasks = [self._probe_task] if self._probe_task else []
        await asyncio.gather(self._pool.close(), _cancel_and_kill(tasks, [self._probe]))

    async def _select_rescore_timeout(self, child: ChildProcess, jobs: Sequence[Job]) -> float:
        """A sandbox enforces its own timeout, and a program that reaches it must score 0."""
        full_timeout_s, runs_code = self._options.score_timeout_s, self._runs_code_by_environment
        environments = {job.encoded_environment for job in jobs}
        for environment in environments - runs_code.keys():
            build_request = partial(calls.GetRunsCode, environment)
            result = await run_call(child, build_request, calls.bool_decoder, full_timeout_s)
            # If the environment does not load, scoring its jobs reports the error.
            if not isinstance(result, Failure):
                runs_code[environment] = result
        if any(map(runs_code.get, environments)) or any(job.problem.tool for job in jobs):
            return full_timeout_s
        return min(self._rescore_timeout_s, full_timeout_s)

    async def _rescore_jobs(
        self, child: ChildProcess, jobs: Sequence[Job], payloads: Sequence[bytes], timeout_s: float
    ) -> list[Score | Failure]:
        started_at = time.monotonic()
        results = await run_jobs(
            child,
            lambda part: calls.ScorePayloads([*jobs[part]], [*payloads[part]]),
            len(jobs),
            _score_decoder,
            timeout_s,
        )
        if not any(isinstance(result, Failure) for result in results):
            self._raise_rescore_timeout(started_at)
        return results

    def _raise_rescore_timeout(self, started_at: float) -> None:
        self._rescore_timeout_s = max(self._rescore_timeout_s, 2 * (time.monotonic() - started_at))

    def _record_timeout(self, job: Job, timeout_s: float) -> float:
        """Return the longest one that the job has exceeded."""
        timeouts_s, key = self._exceeded_timeouts_s, job.sample_id
        timeouts_s[key] = max(timeouts_s.pop(key, 0.0), timeout_s)
        if len(timeouts_s) > _MAX_REMEMBERED_TIMEOUTS:
            del timeouts_s[next(iter(timeouts_s))]
        return timeouts_s[key]

    def _start_probe(self, job: Job, payload: bytes) -> None:
        """If the probe is busy, a repeat of the job starts it later."""
        if self._probe_task is None or self._probe_task.done():
            self._probe_task = asyncio.create_task(self._run_probe(job, payload))

    async def _run_probe(self, job: Job, payload: bytes) -> None:
        """A slow error raises the timeout too, so that the job's retry reports it."""
        timeout_s, started_at, result = self._options.score_timeout_s, time.monotonic(), None
        # The child that timed out restarts too, and its next call raises this error.
        with contextlib.suppress(FingerprintChangedError):
            [result] = await self._rescore_jobs(self._probe, [job], [payload], timeout_s)
        if isinstance(result, Failure) and result.has_timed_out:
            self._record_timeout(job, timeout_s)
        else:
            if isinstance(result, Failure):
                self._raise_rescore_timeout(started_at)
            self._exceeded_timeouts_s.pop(job.sample_id, None)
        await self._probe.kill()


@contextlib.asynccontextmanager
async def _kill_if_cancelled(child: ChildProcess) -> AsyncIterator[None]:
    """The caller may then overwrite the weights, which the child would cache by their old hash."""
    try:
        yield
    except asyncio.CancelledError:
        await child.kill()
        raise


async def _collect_replies(
    child: ChildProcess,
    build_request: _RequestBuilder,
    indices: range,
    decoder: "msgspec.msgpack.Decoder[calls.Reply[T]]",
    timeout_s: float,
) -> tuple[list[T | Failure], Failure | None]:
    """Return the replies to one request and, if some are missing, the cause."""
    results: list[T | Failure] = []
    try:
        if not child.is_ready:
            await child.start()
        child.send_request(build_request(slice(indices.start, indices.stop)), len(indices))
        for _ in indices:
            results.append(await child.read_reply(decoder, timeout_s))
    except ChildError as error:
        return results, Failure(str(error), has_timed_out=isinstance(error, ChildTimeoutError))
    except PluginError as error:
        return [Failure(str(error))] * len(indices), None
    return results, None


async def run_call(
    child: ChildProcess,
    build_request: Callable[[], calls.Request],
    decoder: "msgspec.msgpack.Decoder[calls.Reply[T]]",
    timeout_s: float,
) -> T | Failure:
    """Run a request that gives one reply."""
    return (await run_jobs(child, lambda _: build_request(), 1, decoder, timeout_s))[0]


async def run_jobs(
    child: ChildProcess,
    build_request: _RequestBuilder,
    job_count: int,
    decoder: "msgspec.msgpack.Decoder[calls.Reply[T]]",
    timeout_s: float,
) -> list[T | Failure]:
    """Run jobs that the child takes one by one: the first without a reply is at fault."""
    results: list[T | Failure] = []
    while len(results) < job_count:
        remaining = range(len(results), job_count)
        replies, failure = await _collect_replies(
            child, build_request, remaining, decoder, timeout_s
        )
        results += replies if failure is None else [*replies, failure]
    return results


async def _run_batch(
    child: ChildProcess,
    build_request: _RequestBuilder,
    indices: range,
    decoder: "msgspec.msgpack.Decoder[calls.Reply[T]]",
    timeout_s: float,
) -> list[T | Failure]:
    """Run jobs that the child takes together: bisection finds the one at fault."""
    if not indices:
        return []
    results, failure = await _collect_replies(child, build_request, indices, decoder, timeout_s)
    if failure is None:
        return results
    if len(indices) == 1:
        return [failure]
    middle = len(indices) // 2
    first = await _run_batch(child, build_request, indices[:middle], decoder, timeout_s)
    return first + await _run_batch(child, build_request, indices[middle:], decoder, timeout_s)


async def _cancel_and_kill(
    tasks: Sequence["asyncio.Task[object]"], children: Sequence[ChildProcess]
) -> None:
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    await asyncio.gather(*(child.kill() for child in children))
