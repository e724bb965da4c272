"""Changes of the task and of its problems. The root stores them, and every cell follows."""

from collections.abc import Collection, Set
from itertools import compress
from typing import Any

import msgspec
from msgspec.structs import replace

from rollex.exchange.hosting import update_host_cell
from rollex.exchange.root.learner import check_epoch
from rollex.exchange.root.state import OpenStepCall, RootState, StartupWeightCall, TaskChangeCall
from rollex.exchange.state import State
from rollex.exchange.uploads import check_uploads, pin_uploads
from rollex.protocol.blobs import compute_digest
from rollex.protocol.commands import AddProblemSet, ChangeTask, SetProblemWeights
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.run import PluginSpec, ProblemSet
from rollex.protocol.task_changes import (
    TaskChange,
    TaskSchedule,
    TaskSettings,
    merge_tables,
    quantize_weight,
    resolve_task_settings,
)

_MAX_CHANGE_COUNT = 256
_MAX_STARTUP_WEIGHT_CALL_COUNT = 4096
_MAX_OPEN_STEP_CALL_COUNT = 4096
# Each update of a cell has a copy of their descriptions.
_MAX_SET_COUNT = 128
# Each sample's record has a copy.
_MAX_ENVIRONMENT_BYTES = 2048
# The name that the problems of a run without sets get once a set is added.
_INITIAL_SET_NAME = "initial"


def change_task(state: State, command: ChangeTask) -> None:
    root = state.root
    if command.epoch is not None:
        check_epoch(root, command.epoch)
    calls, keys = root.open_step_task_calls, _list_task_keys(command.change)
    digest = compute_digest(msgspec.msgpack.encode(command.change))
    if command.is_startup and command.is_immediate:
        command = replace(command, change=_find_original_change(root, command))
    change = command.change
    _check_change(root, change)
    schedule = root.task_schedule.changes
    repeated_call, later_changes = _find_repeated_call(root, command)
    # An operator's call and a replayed one repeat no call of the open step.
    step_epoch = None if command.is_replayed else command.epoch
    step_call = _find_open_step_call(calls, root.version, digest, step_epoch)
    applied_keys = set(_list_task_keys(change)).difference(step_call.keys if step_call else ())
    if repeated_call is not None and repeated_call.step < root.version:
        applied_keys -= _list_pending_keys(calls, root.version, step_epoch)
    applied_changes = [_select_keys(each, applied_keys) for each in (change, *later_changes)]
    if command.is_replayed:
        changes = _merge_changes(root, (change, *schedule))
    else:
        changes = _merge_changes(root, (*schedule, *applied_changes))
    if len(changes) > _MAX_CHANGE_COUNT:
        raise RefusedError(Reason.OVERSIZED, f"at most {_MAX_CHANGE_COUNT} changes can be stored")
    tasks = _resolve_schedule(root, changes)
    _check_drawable(state, tasks, {})
    if change.environment_options or change.set_options:
        for task in tasks.values():
            _check_environment_sizes(root, task.list_environments(root.get_run()[0]))
    _update_schedule(state, changes, change.max_tokens or 0)
    if step_epoch is not None:
        new_call = OpenStepCall(root.version, digest, step_epoch, sorted(keys))
        _record_open_step_call(calls, new_call, applied_keys)
    startup_epoch = (command.epoch or 0) if command.is_startup else 0
    if repeated_call is not None:
        repeated_call.startup_epoch = max(repeated_call.startup_epoch, startup_epoch)
    elif command.is_startup or not command.is_replayed:
        call = TaskChangeCall(
            root.version, command.epoch, change, startup_epoch, command.is_immediate
        )
        _record_call(root, call)


def add_problem_set(state: State, command: AddProblemSet) -> None:
    root, new_set = state.root, command.problem_set
    if command.epoch is not None:
        check_epoch(root, command.epoch)
    run, _ = root.get_run()
    sets = run.problem_sets or (ProblemSet(_INITIAL_SET_NAME, run.problem_count, 1.0),)
    if new_set in sets:
        return
    if new_set.added is None or new_set.problem_count < 1:
        raise RefusedError(Reason.MALFORMED, f"problem set {new_set.name!r} has no problems")
    if any(each.name == new_set.name for each in sets):
        raise RefusedError(Reason.CONFLICT, f"the run has another problem set {new_set.name!r}")
    if command.first_index != run.problem_count:
        raise RefusedError(Reason.CONFLICT, "another set was added meanwhile; repeat the call")
    if len(sets) >= _MAX_SET_COUNT:
        raise RefusedError(Reason.OVERSIZED, f"a run has at most {_MAX_SET_COUNT} problem sets")
    _check_environment_sizes(root, [new_set.added.environment])
    check_uploads(state.cell, command.uploads)
    pin_uploads(state.cell, command.uploads)
    problem_count = run.problem_count + new_set.problem_count
    root.run = replace(run, problem_count=problem_count, problem_sets=(*sets, new_set))
    _update_schedule(state, root.task_schedule.changes, 0)


def set_problem_weights(state: State, command: SetProblemWeights) -> None:
    root = state.root
    check_epoch(root, command.epoch)
    run, _ = root.get_run()
    if (last_index := max(command.weights, default=0)) >= run.problem_count:
        raise RefusedError(
            Reason.NOT_FOUND, f"problem index is {last_index}; expected below {run.problem_count}"
        )
    weights = {index: quantize_weight(weight) for index, weight in command.weights.items()}
    is_repeated = _is_repeated_weight_call(root, command)
    calls, digest = root.open_step_weight_calls, command.call_digest
    step_epoch = command.epoch if digest and not command.is_replayed else None
    step_call = _find_open_step_call(calls, root.version, digest, step_epoch)
    repeated_keys = set(step_call.keys if step_call else ())
    if command.is_replayed or is_repeated:
        # A learner may undo its own startup call.
        epochs = root.startup_weight_epochs
        own_keys = _list_own_keys(_list_calls_in_range(calls, weights), root.version, step_epoch)
        repeated_keys.update(
            index
            for index in weights
            if epochs.get(index, 0) != step_epoch and index not in own_keys
        )
    weights = {
        index: weight
        for index, weight in weights.items()
        if index not in root.problem_weights or index not in repeated_keys
    }
    _check_drawable(state, _resolve_schedule(root, root.task_schedule.changes), weights)
    _record_weight_call(
        root, replace(command, weights=weights) if step_call else command, is_repeated
    )
    if step_epoch is not None and (step_call or weights):
        keys = [*weights, *(step_call.keys if step_call else ())]
        new_call = OpenStepCall(root.version, digest, step_epoch, sorted(keys))
        _record_open_step_call(calls, new_call, set(weights))
    for index, weight in weights.items():
        root.weight_sequence += 1
        root.problem_weights.pop(index, None)
        root.problem_weights[index] = root.weight_sequence, weight
    update_host_cell(state)


def _update_schedule(state: State, changes: tuple[TaskChange, ...], max_tokens: int) -> None:
    root, schedule = state.root, state.root.task_schedule
    largest_max_tokens = max(schedule.largest_max_tokens, max_tokens)
    root.task_schedule = TaskSchedule(schedule.revision + 1, changes, largest_max_tokens)
    root.revision += 1
    update_host_cell(state)


def _check_change(root: RootState, change: TaskChange) -> None:
    run, _ = root.get_run()
    task = resolve_task_settings(run, root.settings, [change], change.from_version)
    if task.group_size > root.settings.group_size:
        raise RefusedError(
            Reason.CONFLICT,
            f"group_size is {task.group_size}; expected at most {root.settings.group_size}, "
            "which this run was created with; a larger one needs `rollex run new --from-version`",
        )
    names = [problem_set.name for problem_set in run.problem_sets]
    if unknown_names := sorted({*task.set_weights, *task.set_options}.difference(names)):
        raise RefusedError(
            Reason.NOT_FOUND, f"the change names {unknown_names}; the problem sets are {names}"
        )


def _check_environment_sizes(root: RootState, specs: list[PluginSpec]) -> None:
    for spec in specs:
        size = 0 if spec == root.settings.environment else len(msgspec.msgpack.encode(spec))
        if size > _MAX_ENVIRONMENT_BYTES:
            raise RefusedError(
                Reason.OVERSIZED,
                f"the environment's options take {size} bytes; limit {_MAX_ENVIRONMENT_BYTES}",
            )


def _find_open_step_call(
    calls: list[OpenStepCall], step: int, digest: bytes, epoch: int | None
) -> OpenStepCall | None:
    """Return an earlier learner's equal call in `step` that `epoch` has not repeated yet."""
    equal_calls = (call for call in calls if call.step == step and call.digest == digest)
    return next((call for call in equal_calls if call.last_epoch < (epoch or 0)), None)


def _list_calls_in_range(calls: list[OpenStepCall], keys: Collection[Any]) -> list[OpenStepCall]:
    """Return the calls that may have one of `keys`. The parts of a large call are sorted."""
    if not keys:
        return []
    min_key, max_key = min(keys), max(keys)
    return [
        call for call in calls if call.keys and min_key <= call.keys[-1] and max_key >= call.keys[0]
    ]


def _list_pending_keys(calls: list[OpenStepCall], step: int, epoch: int | None) -> set[int | str]:
    """Return the keys of the calls in `step` that `epoch` has not repeated yet."""
    pending_calls = (call for call in calls if call.step == step and call.last_epoch != epoch)
    return {key for call in pending_calls for key in call.keys}


def _list_own_keys(calls: list[OpenStepCall], step: int, epoch: int | None) -> set[int | str]:
    """Return the keys for which `epoch` has made or repeated every call in `step`."""
    keys = {key for call in calls if call.step == step for key in call.keys}
    return keys - _list_pending_keys(calls, step, epoch)


def _record_open_step_call(
    calls: list[OpenStepCall], new_call: OpenStepCall, applied_keys: Set[int | str]
) -> None:
    """Once a learner has overridden a key, its return to an earlier value is no repeat."""
    step, epoch = new_call.step, new_call.last_epoch
    if repeated_call := _find_open_step_call(calls, step, new_call.digest, epoch):
        repeated_call.last_epoch, repeated_call.keys = epoch, new_call.keys
    for call in _list_calls_in_range(calls, applied_keys):
        if call.last_epoch != epoch and not applied_keys.isdisjoint(call.keys):
            call.keys = [key for key in call.keys if key not in applied_keys]
    calls[:] = [call for call in calls if call.step == step and call.keys]
    if repeated_call is None and len(calls) < _MAX_OPEN_STEP_CALL_COUNT:
        calls.append(new_call)


def _list_task_keys(change: TaskChange) -> list[str]:
    """Return a name for each value of `change`, made of `from_version` and the value's path."""
    return _list_paths(str(change.from_version), change.get_values())


def _list_paths(path: str, value: object) -> list[str]:
    if not isinstance(value, dict):
        return [path]
    return [each for key in value for each in _list_paths(f"{path}.{key}", value[key])]


def _select_keys(change: TaskChange, keys: Set[int | str]) -> TaskChange:
    """Return the part of `change` that `keys`, from `_list_task_keys`, name."""
    values = _select_values(str(change.from_version), change.get_values(), keys)
    return TaskChange(change.from_version, **values)


def _select_values(path: str, table: dict[str, Any], keys: Set[int | str]) -> dict[str, Any]:
    return {
        key: _select_values(f"{path}.{key}", value, keys) if isinstance(value, dict) else value
        for key, value in table.items()
        if isinstance(value, dict) or f"{path}.{key}" in keys
    }


def _is_repeated_weight_call(root: RootState, command: SetProblemWeights) -> bool:
    """Whether an earlier learner started with this call, and none since with other weights."""
    call = root.startup_weight_calls.get(command.call_digest)
    if not command.is_startup or call is None or call.applied_epoch == command.epoch:
        return False
    epochs = (root.startup_weight_epochs.get(key, 0) for key in command.weights)
    return not any(call.last_epoch < epoch < command.epoch for epoch in epochs)


def _record_weight_call(root: RootState, command: SetProblemWeights, is_repeated: bool) -> None:
    calls, key, epoch = root.startup_weight_calls, command.call_digest, command.epoch
    if not command.is_startup:
        return
    if is_repeated:
        calls[key] = StartupWeightCall(calls.pop(key).applied_epoch, epoch)
        return
    calls.pop(key, None)
    calls[key] = StartupWeightCall(epoch, epoch)
    root.startup_weight_epochs.update(dict.fromkeys(command.weights, epoch))
    if len(calls) > _MAX_STARTUP_WEIGHT_CALL_COUNT:
        del calls[next(iter(calls))]


def _record_call(root: RootState, new_call: TaskChangeCall) -> None:
    """At the limit, keep the open step's calls, and startup calls with their revisions."""
    calls = root.step_changes = [*root.step_changes, new_call]
    if len(calls) > _MAX_CHANGE_COUNT:
        startup_versions = {call.change.from_version for call in calls if call.startup_epoch}

        def rank_call(call: TaskChangeCall) -> int:
            if call.startup_epoch or call.step == root.version:
                return 2
            if call.change.from_version in startup_versions:
                return 2 if call.epoch is None else 1
            return 0

        ranks = list(map(rank_call, calls))
        del calls[ranks.index(min(ranks))]


def _get_startup_epoch(call: TaskChangeCall, command: ChangeTask) -> int:
    """A repeat by the learner of `command` itself is no start of a learner in between."""
    return (call.epoch or 0) if call.startup_epoch == command.epoch else call.startup_epoch


def _find_original_change(root: RootState, command: ChangeTask) -> TaskChange:
    """Return the change of an immediate startup call with the `from_version` of its first launch.

    The call is new if a learner in between started with other values. If this learner has set some
    of its keys in a later step, it is a new change of only those.
    """
    own_values: dict[str, Any] = {}
    own_keys = _list_own_keys(root.open_step_task_calls, root.version, command.epoch)
    values, other_startup_epoch = command.change.get_values(), 1
    for call in reversed(root.step_changes):
        if not call.is_immediate:
            continue
        call_values = call.change.get_values()
        if call_values == values and call.startup_epoch >= other_startup_epoch:
            own_values = _omit_overridden(values, _omit_overridden(values, own_values))
            if own_values and call.change != command.change:
                return TaskChange(command.change.from_version, **own_values)
            return call.change
        if _omit_overridden(values, call_values) != values:
            if call.epoch == command.epoch:
                own_values = merge_tables(own_values, call_values)
            elif call.step == root.version and call.startup_epoch == command.epoch:
                own_change = _select_keys(call.change, own_keys)
                own_values = merge_tables(own_values, own_change.get_values())
            else:
                other_startup_epoch = max(other_startup_epoch, _get_startup_epoch(call, command))
    return command.change


def _find_repeated_call(
    root: RootState, command: ChangeTask
) -> tuple[TaskChangeCall | None, list[TaskChange]]:
    """Return the earlier learner's call that `command` repeats, and the revisions of it since.

    A restart repeats the calls of the open step, so revisions by learners in that step are omitted.
    It also repeats startup calls, unless a learner in between started with other values.
    """
    later_changes: list[TaskChange] = []
    values, other_startup_epoch = command.change.get_values(), 0
    for call in reversed(root.step_changes):
        if call.change.from_version != command.change.from_version:
            continue
        is_earlier_learner = call.epoch is not None and call.epoch < (command.epoch or 0)
        if is_earlier_learner and call.change == command.change:
            is_startup = command.is_startup and call.startup_epoch >= max(other_startup_epoch, 1)
            if is_startup or call.step == root.version:
                return call, later_changes
        if call.epoch is None or (is_earlier_learner and call.step < root.version):
            later_changes.insert(0, call.change)
        if is_earlier_learner and _omit_overridden(values, call.change.get_values()) != values:
            other_startup_epoch = max(other_startup_epoch, _get_startup_epoch(call, command))
    return None, []


def _merge_changes(root: RootState, changes: tuple[TaskChange, ...]) -> tuple[TaskChange, ...]:
    """Return their schedule, without the values that can no longer take effect.

    Of two values for one key and `from_version`, the later one in `changes` wins.
    """
    values_by_version: dict[int, dict[str, Any]] = {}
    for change in changes:
        earlier = values_by_version.get(change.from_version, {})
        values_by_version[change.from_version] = merge_tables(earlier, change.get_values())
    in_effect: dict[str, Any] = {}
    merged = []
    for version, values in sorted(values_by_version.items(), reverse=True):
        if remaining := _omit_overridden(values, in_effect):
            merged.append(TaskChange(version, **remaining))
        if version <= root.version:
            in_effect = merge_tables(remaining, in_effect)
    return tuple(reversed(merged))


def _omit_overridden(values: dict[str, Any], overrides: dict[str, Any]) -> dict[str, Any]:
    remaining = {
        key: _omit_overridden(value, overrides.get(key, {})) if isinstance(value, dict) else value
        for key, value in values.items()
        if isinstance(overrides.get(key, {}), dict)
    }
    return {key: value for key, value in remaining.items() if value != {}}


def _resolve_schedule(root: RootState, changes: tuple[TaskChange, ...]) -> dict[int, TaskSettings]:
    """Return the settings at the current version, and at each later one that changes them."""
    run, _ = root.get_run()
    later = (change.from_version for change in changes if change.from_version > root.version)
    return {
        version: resolve_task_settings(run, root.settings, changes, version)
        for version in (root.version, *later)
    }


def _check_drawable(
    state: State, tasks: dict[int, TaskSettings], new_weights: dict[int, int]
) -> None:
    root, weights = state.root, state.cell.problem_weights
    run, _ = root.get_run()
    totals = [
        weights.sum_weights(indexes)
        + sum(new - weights.get_weight(key) for key, new in new_weights.items() if key in indexes)
        for indexes in run.list_set_ranges()
    ]
    for version, task in tasks.items():
        is_trained = [
            task.set_weights[problem_set.name] > 0 and not problem_set.is_held_out
            for problem_set in run.problem_sets
        ]
        if not any(compress(totals, is_trained or [True])):
            raise RefusedError(
                Reason.CONFLICT, f"every training problem would have weight 0 at version {version}"
            )
