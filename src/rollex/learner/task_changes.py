"""Validates and submits changes of the task, for a trainer or an operator."""

import asyncio
import operator
import re
from collections.abc import Mapping
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from rollex.environments import load_environment
from rollex.environments.interface import ResumableEnvironment
from rollex.environments.mix import SetOptions, check_held_out_sets
from rollex.environments.stored import StoredProblems
from rollex.learner.problems import load_problems, store_problems
from rollex.learner.staging import Uploader, submit_with_uploads
from rollex.ledger.client.cells import CellClients
from rollex.ledger.client.replicas import LedgerClient
from rollex.policies import load_policy
from rollex.policies.interface import GenerationRequest, RequestCheckingPolicy, check_sampling
from rollex.protocol.commands import AddProblemSet, SetProblemWeights
from rollex.protocol.errors import ConfigError
from rollex.protocol.limits import MAX_SAMPLES_PER_COMMAND
from rollex.protocol.queries import RunView
from rollex.protocol.run import (
    MIX_ENVIRONMENT_NAME,
    AddedProblems,
    PluginSpec,
    Problem,
    ProblemSet,
    Weight,
    encode_problems,
)
from rollex.protocol.settings import RunSettings
from rollex.protocol.task_changes import TaskChange, resolve_task_settings

T = TypeVar("T")

# A dot would end the name in a key such as `set_weights.NAME`.
_SET_NAME = re.compile(r"[\w-]{1,64}")


async def build_task_change(
    values: Mapping[str, Any], view: RunView, stored: StoredProblems
) -> TaskChange:
    """Make the checks that need the run's plug-ins, which the ledger does not load."""
    change, run = _convert_values(values, TaskChange), view.run
    task = resolve_task_settings(run, view.settings, [change], change.from_version)
    if task.sampling.top_p < 1 or task.sampling.stop:
        check_sampling(await asyncio.to_thread(load_policy, view.settings.policy), task.sampling)
    if change.environment_options and task.environment.name == MIX_ENVIRONMENT_NAME:
        raise ConfigError(
            "environment_options cannot change a mix; use set_options, set_weights or a new set"
        )
    await stored.fetch_added_sets(run)
    first_specs = resolve_task_settings(run, view.settings, [], 0).list_environments(run)
    for indexes, spec, first_spec in zip(
        run.list_set_ranges(), task.list_environments(run), first_specs, strict=True
    ):
        if spec != first_spec:
            problems = stored.problems[indexes.start : indexes.stop]
            await asyncio.to_thread(_check_unchanged_problems, spec, problems)
    return change


async def submit_problem_set(
    cell: CellClients,
    stored: StoredProblems,
    view: RunView,
    set_name: str,
    values: Mapping[str, Any],
    epoch: int | None = None,
) -> None:
    """Load a set and add it to the run. `values` has the keys of a set in a mix."""
    entry, run = _convert_values(values, SetOptions), view.run
    if not _SET_NAME.fullmatch(set_name):
        raise ConfigError(
            f"the set's name is {set_name!r}; expected 1 to 64 letters, digits, _ or -"
        )
    if entry.name == MIX_ENVIRONMENT_NAME:
        raise ConfigError("an added set cannot be a mix; add each of its sets instead")
    spec = PluginSpec(entry.name, entry.options)
    if run.description.environment.name == MIX_ENVIRONMENT_NAME:
        spec = PluginSpec(MIX_ENVIRONMENT_NAME, {set_name: msgspec.structs.asdict(spec)})
    problems = await asyncio.to_thread(load_problems, spec)
    await asyncio.to_thread(_check_prompts, view.settings, problems)
    new_set = ProblemSet(set_name, len(problems), entry.weight, entry.is_held_out)
    await stored.fetch_added_sets(run)
    sets = run.problem_sets or (ProblemSet("", run.problem_count, 1.0),)
    await asyncio.to_thread(check_held_out_sets, (new_set, *sets), problems + stored.problems)

    async def build_command(uploader: Uploader) -> AddProblemSet:
        public_file, private_file, uploads = await store_problems(
            uploader, problems, is_private=True
        )
        added = AddedProblems(spec, private_file, public_file)
        return AddProblemSet(replace(new_set, added=added), run.problem_count, uploads, epoch)

    await submit_with_uploads(cell.ledger, cell.blobs, build_command)


async def submit_problem_weights(
    ledger: LedgerClient, epoch: int, weights: Mapping[int, float], problem_count: int
) -> None:
    numbers = {operator.index(index): float(weight) for index, weight in weights.items()}
    _convert_values(numbers, dict[int, Weight])
    for index in numbers:
        if not 0 <= index < problem_count:
            raise ConfigError(f"problem index is {index}; expected 0 to {problem_count - 1}")
    # Zeros come last, because the ledger refuses a command that leaves no problem to draw.
    items = sorted(numbers.items(), key=lambda item: item[1] == 0)
    for start in range(0, len(items), MAX_SAMPLES_PER_COMMAND):
        part = dict(items[start : start + MAX_SAMPLES_PER_COMMAND])
        await ledger.submit(SetProblemWeights(epoch, part))


def _check_prompts(settings: RunSettings, problems: list[Problem]) -> None:
    """Workers back off after repeated failures, so unusable prompts would stall every set."""
    if isinstance(policy := load_policy(settings.policy), RequestCheckingPolicy):
        for number, problem in enumerate(problems, start=1):
            try:
                policy.check_request(GenerationRequest(problem.prompt, 0, settings.sampling))
            except ValueError as error:
                raise ConfigError(
                    f"run.policy refuses problem {number} of the set: {error}"
                ) from error


def _check_unchanged_problems(spec: PluginSpec, stored: list[Problem]) -> None:
    environment = load_environment(spec)
    if isinstance(environment, ResumableEnvironment):
        problems = environment.reload_problems(stored)
    else:
        problems = environment.load_problems()
    if encode_problems(problems) != encode_problems(stored):
        raise ConfigError(
            f"the options {spec.options} would change the prompts or references, which needs a "
            "new problem set; only their scoring can change"
        )


def _convert_values(values: object, result_type: type[T]) -> T:
    try:
        return msgspec.convert(values, result_type)
    except msgspec.ValidationError as error:
        raise ConfigError(f"the change is invalid: {error}") from error
