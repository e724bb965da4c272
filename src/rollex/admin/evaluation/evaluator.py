"""Generates an evaluation's samples with a worker's engine, and scores them like a verifier."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from itertools import islice

from msgspec.structs import asdict, replace

from rollex.admin.evaluation.directory import EvaluationSample, Inputs, SampleKey
from rollex.admin.samples import describe_generation
from rollex.environments import load_environment
from rollex.environments.stored import StoredProblems
from rollex.execution.generation import ProcessGenerationRunner
from rollex.execution.interface import Failure, Job, Output
from rollex.execution.pool import PoolOptions, ProcessRunner
from rollex.policies.interface import Policy
from rollex.protocol.errors import RollexError
from rollex.protocol.manifests import Weights
from rollex.protocol.payloads import decode_payload
from rollex.protocol.records import RunDescription
from rollex.protocol.run import PluginSpec, Problem, SamplingParameters
from rollex.protocol.seeds import ALL_POSITIONS, build_position_seeds
from rollex.protocol.segments import Segment

# A scorer can take hundreds of megabytes, and one that runs no generated code is usually fast.
_CORES_PER_FAST_SCORER = 8


@contextlib.asynccontextmanager
async def start_runners(
    run: RunDescription,
    environment: PluginSpec,
    problems: Sequence[Problem],
    sampling: SamplingParameters,
    options: PoolOptions,
) -> AsyncIterator[tuple[ProcessGenerationRunner, ProcessRunner]]:
    """Yield a generator and a scorer. `options.slot_count` is the number of cores."""
    core_count = options.slot_count
    tools = (*{each.tool.name: each.tool for each in problems if each.tool}.values(),)
    runs_code = (await asyncio.to_thread(load_environment, environment)).runs_code
    scorer_options = PoolOptions(
        slot_count=core_count if runs_code else 1 + (core_count - 1) // _CORES_PER_FAST_SCORER,
        device=None,
        min_rescore_timeout_s=options.score_timeout_s,
    )
    if run.is_threaded:
        options = replace(options, slot_count=1, thread_count=core_count)
    async with contextlib.AsyncExitStack() as stack:
        generator = await ProcessGenerationRunner.start(
            run.policy, None, sampling, options, run.fingerprint
        )
        stack.push_async_callback(generator.close)
        if await generator.compute_fingerprint() != run.fingerprint:
            raise RollexError(
                f"the fingerprint of policy {run.policy.name!r} on this machine is not the run's; "
                "use the run's model files and library releases"
            )
        result = await generator.enable_tools(tools, may_run_code=True) if tools else None
        if isinstance(result, Failure):
            raise RollexError(f"this machine cannot run the set's tools: {result.detail}")
        scorer = await ProcessRunner.start(run.policy, environment, sampling, scorer_options)
        stack.push_async_callback(scorer.close)
        yield generator, scorer


class Evaluator:
    """`policy` only decodes tokens."""

    def __init__(
        self,
        inputs: Inputs,
        stored: StoredProblems,
        problem_indexes: range,
        policy: Policy,
        runners: tuple[ProcessGenerationRunner, ProcessRunner],
    ) -> None:
        self._inputs = inputs
        self._stored = stored
        self._problem_indexes = problem_indexes
        self._policy = policy
        self._generator, self._scorer = runners
        self._generating_count = 0
        self._slot_freed = asyncio.Condition()

    async def evaluate_samples(
        self,
        weights: Weights,
        keys: Sequence[SampleKey],
        record_sample: Callable[[EvaluationSample], None],
    ) -> None:
        self._generator.load_weights(weights)
        numbered_keys = enumerate(keys, start=1)
        async with asyncio.TaskGroup() as tasks:
            # The engines stay full while as many samples are being scored.
            for _ in range(2 * self._generator.slot_count):
                tasks.create_task(self._evaluate_batches(numbered_keys, record_sample))

    async def _evaluate_batches(
        self,
        numbered_keys: Iterator[tuple[int, SampleKey]],
        record_sample: Callable[[EvaluationSample], None],
    ) -> None:
        while batch := dict(islice(numbered_keys, self._generator.batch_size)):
            jobs = [self._build_job(sample_id, key) for sample_id, key in batch.items()]
            outputs = await self._generate_payloads(jobs)
            for key, job, output in zip(batch.values(), jobs, outputs, strict=True):
                record_sample(await self._score_output(key, job, output))

    def _build_job(self, sample_id: int, key: SampleKey) -> Job:
        seed, noise_key = self._inputs.derive_seeds(key)
        problem = self._stored.problems[self._problem_indexes[key.problem_index]]
        return Job(
            sample_id,
            sample_id,
            replace(problem, reference=None),
            seed,
            position_seeds=build_position_seeds(seed, noise_key),
            reservations=(Segment(self._inputs.version, ALL_POSITIONS),),
            is_trusted=True,
        )

    async def _generate_payloads(self, jobs: list[Job]) -> Sequence[Output | Failure]:
        async with self._slot_freed:
            # An engine's `slot_count` falls while its memory suits fewer sequences.
            await self._slot_freed.wait_for(
                lambda: self._generating_count < self._generator.slot_count
            )
            self._generating_count += 1
        outputs = await self._generator.generate_payloads(jobs)
        async with self._slot_freed:
            self._generating_count -= 1
            self._slot_freed.notify(self._generator.slot_count - self._generating_count)
        return outputs

    async def _score_output(
        self, key: SampleKey, job: Job, output: Output | Failure
    ) -> EvaluationSample:
        sample = EvaluationSample(
            set_name=self._inputs.set_name,
            version=self._inputs.version,
            problem_index=key.problem_index,
            sample_index=key.sample_index,
            seed=job.seed,
            prompt=job.problem.prompt,
        )
        if isinstance(output, Failure):
            return replace(sample, error=f"the generation failed: {output.detail}")
        generation = decode_payload(output.payload).generation
        content = asdict(describe_generation(generation, self._policy))
        sample = replace(sample, token_count=len(generation.token_ids), **content)
        index = self._problem_indexes[key.problem_index]
        [score] = await self._stored.run_with_references(
            [index],
            lambda problems, _: self._scorer.score_payloads(
                [replace(job, problem=problems[index])], [output.payload]
            ),
        )
        if isinstance(score, Failure):
            return replace(sample, error=f"the scorer failed: {score.detail}")
        sample.reward, sample.score_status = score.value, score.status.value
        # JSON has no NaN or infinity.
        sample.reward_components = {k: v for k, v in score.components.items() if math.isfinite(v)}
        return sample
