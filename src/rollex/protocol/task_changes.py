"""The settings that can change during a run. A group keeps those under which it was opened."""

from collections.abc import Collection, Iterable, Iterator
from typing import Annotated, Any, TypeAlias

from msgspec import Meta, Struct, msgpack, structs

from rollex.protocol.blobs import compute_digest
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.limits import MAX_NAME_LENGTH, Natural
from rollex.protocol.records import Run
from rollex.protocol.run import (
    INITIAL_SET_NAME,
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


class NamedKey(Struct, frozen=True, tag=True):
    name: Annotated[str, Meta(min_length=1, max_length=MAX_NAME_LENGTH)]
    # That of the call's arguments.
    digest: bytes
    # That of the part, in a call that takes several commands.
    index: Natural = 0


class DefaultKey(Struct, frozen=True, tag=True):
    """Identifies a trainer's call by its arguments and its step."""

    # The digests of the arguments and of their scope. All but the first count only at startup.
    calls: Annotated[list[tuple[bytes, bytes]], Meta(min_length=1)]
    # How often the rank has returned to these arguments in this step, after another call.
    index: Natural = 0
    # The first steps of all launches count as one.
    is_startup: bool = False
    # A call in a replayed step overrides no stored value, unless it is a new startup call.
    is_replayed: bool = False
    step: Natural = 0


IdempotencyKey: TypeAlias = NamedKey | DefaultKey


class CallResult(Struct, frozen=True):
    """`version` is the one from which the first call with the key took effect."""

    version: int
    is_repeat: bool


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


def compute_change_digests(change: TaskChange, *, has_version: bool) -> tuple[bytes, bytes]:
    """Return the digests of the arguments and of their scope, which omits the values.

    Neither depends on the order of keys, or on how the initial set's options are spelled.
    """
    values = _normalize_values(change)
    version = change.from_version if has_version else None
    arguments, scope = (
        compute_digest(msgpack.encode((version, table), order="deterministic"))
        for table in (values, _omit_values(values))
    )
    return arguments, scope


def list_setting_paths(change: TaskChange) -> list[str]:
    """Return a name for each value of `change`, at any depth of its tables."""
    return [*_iterate_paths(_normalize_values(change), "")]


def _iterate_paths(table: dict[str, Any], prefix: str) -> Iterator[str]:
    for key, each in table.items():
        path = f"{prefix}{key!r}"
        yield from _iterate_paths(each, path) if isinstance(each, dict) else [path]


def _normalize_values(change: TaskChange) -> dict[str, Any]:
    set_options = dict(change.set_options or {})
    options = merge_tables(change.environment_options or {}, set_options.pop(INITIAL_SET_NAME, {}))
    return change.get_values() | {"environment_options": options, "set_options": set_options}


def _omit_values(table: dict[str, Any]) -> dict[str, Any]:
    return {key: _omit_values(each) if isinstance(each, dict) else 0 for key, each in table.items()}


def check_none_held_out(run: Run, indexes: Collection[int]) -> None:
    """Problem weights would bias the mean reward of a held-out set."""
    for name, held_out in run.list_held_out_ranges().items():
        if any(index in held_out for index in indexes):
            raise RefusedError(
                Reason.CONFLICT,
                f"problems {held_out[0]} to {held_out[-1]} are in the held-out set {name!r}, which "
                "is always drawn uniformly; omit them from the weights",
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
