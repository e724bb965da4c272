"""Starts or resumes an evaluation. Its only ledger command pins the weights for their download."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import asdict, replace

from rollex.admin.evaluation.directory import (
    PLAN_FILE_NAME,
    EvaluationDirectory,
    EvaluationSample,
    Inputs,
    Plan,
    SampleKey,
)
from rollex.admin.evaluation.evaluator import Evaluator, start_runners
from rollex.admin.evaluation.results import Results, compute_results
from rollex.admin.listing import find_set_range, get_run_view
from rollex.admin.runs import fetch_restart_points, find_version_route
from rollex.admin.samples import create_file_source, fetch_problems
from rollex.cluster.clients import ADMIN_TIMEOUT_S, Clients
from rollex.cluster.files import has_entry
from rollex.execution.pool import PoolOptions
from rollex.ledger.client.staging import pin_artifacts
from rollex.policies import load_policy
from rollex.policies.interface import Policy, check_sampling
from rollex.protocol.envelopes import check_same_run
from rollex.protocol.errors import ConfigError, RollexError
from rollex.protocol.manifests import Manifest, Weights
from rollex.protocol.queries import GetStatus, RunView
from rollex.protocol.records import Run
from rollex.protocol.run import MIX_ENVIRONMENT_NAME, PluginSpec, SamplingParameters, get_release
from rollex.storage.locks import lock_directory
from rollex.weights.cache.storage import SharedMemoryStorage
from rollex.weights.cache.store import WeightStore
from rollex.weights.files import attach_policy_file

DEFAULT_PARENT_DIRECTORY = Path("rollex-evaluations")
MAX_SAMPLE_COUNT = 10_000_000
# `SamplingParameters` excludes temperature 0. This nucleus has only the most probable token.
GREEDY_TOP_P = 1e-9
_PROGRESS_INTERVAL_S = 10.0


@dataclass(frozen=True)
class EvaluationRequest:
    set_name: str
    # None for the newest.
    version: int | None
    samples_per_problem: int
    # The keys of `SamplingParameters` that replace those in effect.
    sampling: dict[str, Any]
    seed: int
    pass_reward: float
    output_directory: Path | None
    # Its `slot_count` is the number of cores.
    pool_options: PoolOptions


async def run_evaluation(
    clients: Clients, request: EvaluationRequest, report_progress: Callable[[str], None]
) -> Results:
    view = await get_run_view(clients.ledger)
    indexes = find_set_range(view.run, request.set_name)
    if (sample_count := len(indexes) * request.samples_per_problem) > MAX_SAMPLE_COUNT:
        raise ConfigError(f"that is {sample_count} samples; the limit is {MAX_SAMPLE_COUNT}")
    inputs = _build_inputs(view, request, await _find_default_sampling(clients, view, request))
    run = await attach_policy_file(create_file_source(clients), view.run.description)
    policy = await asyncio.to_thread(_load_checked_policy, run.policy, inputs.sampling)
    default_path = DEFAULT_PARENT_DIRECTORY / inputs.compute_directory_name()
    directory = EvaluationDirectory(request.output_directory or default_path)
    if directory.find_plan(inputs) is None:
        # A version that is not kept must leave no directory behind.
        await _fetch_route(clients, inputs)
    with lock_directory(directory.path):
        plan = await _update_plan(clients, view, request, inputs, directory)
        if keys := await asyncio.to_thread(_list_unscored_keys, directory, plan):
            report_progress(
                f"Evaluating version {inputs.version} in {directory.path}. After an interruption, "
                f"the same command with --version {inputs.version} and this --output resumes."
            )
            weights = await _obtain_weights(clients, directory, plan)
            stored = await fetch_problems(clients, view)
            environment = _find_set_environment(view.run, inputs.set_name)
            problems = stored.problems[indexes.start : indexes.stop]
            async with start_runners(
                run, environment, problems, inputs.sampling, request.pool_options
            ) as runners:
                recorder = _Recorder(directory, sample_count, len(keys), report_progress)
                evaluator = Evaluator(inputs, stored, indexes, policy, runners)
                await evaluator.evaluate_samples(weights, keys, recorder.record_sample)
        await asyncio.to_thread(directory.rewrite_log)
        results = await asyncio.to_thread(compute_results, directory)
        if results.scored_count == sample_count:
            directory.delete_weights()
    return results


class _Recorder:
    def __init__(
        self,
        directory: EvaluationDirectory,
        total_count: int,
        pending_count: int,
        report_progress: Callable[[str], None],
    ) -> None:
        self._directory = directory
        self._total_count, self._finished_count = total_count, total_count - pending_count
        self._report_progress = report_progress
        self._reported_at = time.monotonic()

    def record_sample(self, sample: EvaluationSample) -> None:
        self._directory.append_sample(sample)
        self._finished_count += 1
        if time.monotonic() - self._reported_at >= _PROGRESS_INTERVAL_S:
            self._reported_at = time.monotonic()
            self._report_progress(f"{self._finished_count} of {self._total_count} samples")


async def _find_default_sampling(
    clients: Clients, view: RunView, request: EvaluationRequest
) -> SamplingParameters:
    """Return the parameters in effect or, to resume an evaluation, those with which it began."""
    if request.output_directory and has_entry(request.output_directory / PLAN_FILE_NAME):
        return EvaluationDirectory(request.output_directory).read_plan().inputs.sampling
    task = (await clients.ledger.query(GetStatus(), timeout_s=ADMIN_TIMEOUT_S)).task
    return task.sampling if task else view.run.description.sampling


def _build_inputs(
    view: RunView, request: EvaluationRequest, defaults: SamplingParameters
) -> Inputs:
    values = asdict(defaults) | request.sampling
    if values["temperature"] == 0:
        values |= {"temperature": 1.0, "top_p": GREEDY_TOP_P}
    try:
        sampling = msgspec.convert(values, SamplingParameters)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise ConfigError(f"the sampling parameters are invalid: {error}") from error
    version = view.manifest.version if request.version is None else request.version
    run_id = view.manifest.run_id.hex()
    return Inputs(run_id, get_release(), request.set_name, version, sampling, request.seed)


async def _update_plan(
    clients: Clients,
    view: RunView,
    request: EvaluationRequest,
    inputs: Inputs,
    directory: EvaluationDirectory,
) -> Plan:
    if (earlier := directory.find_plan(inputs)) is None:
        route = await _fetch_route(clients, inputs)
        weights_hash = route.artifacts[-1].weights_hash.hex()
    else:
        weights_hash = earlier.weights_hash
    plan = Plan(
        inputs=inputs,
        weights_hash=weights_hash,
        is_held_out=inputs.set_name in view.run.list_held_out_ranges(),
        problem_count=len(find_set_range(view.run, inputs.set_name)),
        samples_per_problem=request.samples_per_problem,
        pass_reward=request.pass_reward,
    )
    directory.write_plan(plan)
    return plan


def _list_unscored_keys(directory: EvaluationDirectory, plan: Plan) -> list[SampleKey]:
    samples = directory.iterate_samples(plan, EvaluationSample)
    scored = {(each.problem_index, each.sample_index) for each in samples if each.error is None}
    return [key for key in plan.iterate_keys() if key not in scored]


async def _fetch_route(clients: Clients, inputs: Inputs) -> Manifest:
    """Read the manifest again, since training may have replaced the artifacts of an earlier one."""
    view, restart_points = await fetch_restart_points(clients)
    check_same_run(bytes.fromhex(inputs.run_id), view.manifest.run_id if view else b"")
    return find_version_route(view, restart_points, inputs.version)


async def _obtain_weights(clients: Clients, directory: EvaluationDirectory, plan: Plan) -> Weights:
    """The directory keeps a copy, so that the ledger need not keep the version any longer."""
    if (weights := await asyncio.to_thread(directory.read_weights, plan)) is not None:
        return weights
    route = await _fetch_route(clients, plan.inputs)
    store = WeightStore(create_file_source(clients), SharedMemoryStorage())
    async with (
        pin_artifacts(clients.ledger, route.artifacts, ADMIN_TIMEOUT_S),
        store.use_version(route, plan.inputs.version) as weights,
    ):
        if weights.weights_hash.hex() != plan.weights_hash:
            raise RollexError(
                f"version {weights.version} has the hash {weights.weights_hash.hex()}, but the "
                f"samples in {directory.path} are of {plan.weights_hash}; choose another --output"
            )
    await asyncio.to_thread(directory.write_weights, weights)
    return weights


def _load_checked_policy(spec: PluginSpec, sampling: SamplingParameters) -> Policy:
    policy = load_policy(spec)
    try:
        check_sampling(policy, sampling)
    except ConfigError as error:
        if sampling.top_p == GREEDY_TOP_P:
            raise ConfigError(f"--temperature 0 needs top_p, and {error}") from error
        raise
    return policy


def _find_set_environment(run: Run, set_name: str) -> PluginSpec:
    """Return the one with which the set was created, so that all versions are scored alike."""
    for problem_set in run.problem_sets:
        if problem_set.name == set_name and problem_set.added is not None:
            return problem_set.added.environment
    spec = run.description.environment
    # This machine need not be able to load the environments of a mix's other sets.
    if spec.name == MIX_ENVIRONMENT_NAME and set_name in spec.options:
        return replace(spec, options={set_name: spec.options[set_name]})
    return spec
