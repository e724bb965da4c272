"""The settings that can change during a run. A group keeps those under which it was opened."""

from collections.abc import Iterable
from typing import Annotated, Any

from msgspec import Meta, Struct, structs

from rollex.protocol.limits import Natural
from rollex.protocol.records import Run
from rollex.protocol.run import (
    MIX_ENVIRONMENT_NAME,
    MaxTokens,
    PluginSpec,
    ProblemSet,
    SamplingParameters,
    StopStrings,
    Temperature,
    TopP,
    Weight,
)
from rollex.protocol.settings import RunSettings

# Weights are stored as integers, so that their sums are exact. This one stands for 1.
UNIT_WEIGHT = 2**20


class TaskChange(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """New values for the groups that are opened from `from_version` on. None changes nothing.

    A table changes only the keys that it has, at any depth.
    """

    from_version: Natural
    max_tokens: MaxTokens | None = None
    temperature: Temperature | None = None
    top_p: TopP | None = None
    stop: StopStrings | None = None
    group_size: Annotated[int, Meta(ge=1)] | None = None
    environment_options: dict[str, Any] | None = None
    set_weights: dict[str, Weight] | None = None
    set_options: dict[str, dict[str, Any]] | None = None

    def get_values(self) -> dict[str, Any]:
        fields = structs.asdict(self) | {"from_version": None}
        return {name: value for name, value in fields.items() if value is not None}


class TaskSchedule(Struct, frozen=True):
    """The changes that are in effect or pending, in order of `from_version`."""

    revision: int = 0
    changes: tuple[TaskChange, ...] = ()
    # Over all changes, including superseded ones, whose groups may still be open.
    largest_max_tokens: int = 0


class TaskSettings(Struct, frozen=True):
    sampling: SamplingParameters
    environment: PluginSpec
    group_size: int
    # In the order of `Run.problem_sets`.
    set_weights: dict[str, float]
    # Only those that were changed.
    set_options: dict[str, dict[str, Any]] = {}

    def list_environments(self, run: Run) -> list[PluginSpec]:
        """Return the environment that scores each of `run.list_set_ranges()`."""
        return list(map(self.build_set_environment, run.problem_sets)) or [self.environment]

    def build_set_environment(self, problem_set: ProblemSet) -> PluginSpec:
        name, added = problem_set.name, problem_set.added
        spec = self.environment if added is None else added.environment
        if not (options := self.set_options.get(name)):
            return spec
        if spec.name != MIX_ENVIRONMENT_NAME:
            return PluginSpec(spec.name, merge_tables(spec.options, options))
        return PluginSpec(spec.name, {name: merge_tables(spec.options[name], {"options": options})})


class WeightUpdates(Struct, frozen=True):
    """The root's problem weights with sequence numbers from `base_sequence` + 1 to `sequence`."""

    base_sequence: int = 0
    sequence: int = 0
    # (problem index, integer weight)
    weights: tuple[tuple[int, int], ...] = ()


def resolve_task_settings(
    run: Run, settings: RunSettings, changes: Iterable[TaskChange], version: int
) -> TaskSettings:
    values: dict[str, Any] = {}
    for change in changes:
        if change.from_version <= version:
            values = merge_tables(values, change.get_values())
    sampling = {key: values[key] for key in SamplingParameters.__struct_fields__ if key in values}
    options = merge_tables(settings.environment.options, values.get("environment_options", {}))
    set_weights = {problem_set.name: problem_set.weight for problem_set in run.problem_sets}
    return TaskSettings(
        structs.replace(settings.sampling, **sampling),
        PluginSpec(settings.environment.name, options),
        values.get("group_size", settings.group_size),
        set_weights | values.get("set_weights", {}),
        values.get("set_options", {}),
    )


def merge_tables(base: dict[str, Any], overrides: dict[str, Any]) -> dict[str, Any]:
    merged = base | overrides
    for key, value in overrides.items():
        if isinstance(value, dict) and isinstance(base.get(key), dict):
            merged[key] = merge_tables(base[key], value)
    return merged


def quantize_weight(weight: float) -> int:
    """Only 0 gives 0."""
    return max(1, round(weight * UNIT_WEIGHT)) if weight else 0
