"""Changes of the task and of its problems. The root stores them, and every cell follows."""

from collections.abc import Container
from itertools import compress, zip_longest
from typing import Any

import msgspec
from msgspec.structs import replace

from rollex.exchange.disk_limit import check_added_set
from rollex.exchange.eviction import update_file_use
from rollex.exchange.hosting import update_host_cell
from rollex.exchange.root.idempotency import (
    find_edit_epoch,
    find_first_result,
    is_first_repeat,
    is_repeated_call,
    is_replayed_call,
    is_startup_call,
    is_weight_history_known,
    list_later_values,
    open_step_values,
    record_call,
    record_scheduled_change,
)
from rollex.exchange.root.learner import check_epoch
from rollex.exchange.root.state import RootState
from rollex.exchange.state import State
from rollex.exchange.uploads import check_uploads, pin_uploads
from rollex.protocol.commands import AddProblemSet, ChangeTask, SetProblemWeights
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.queries import SumWeightChanges
from rollex.protocol.run import INITIAL_SET_NAME, PluginSpec, ProblemSet
from rollex.protocol.task_changes import (
    CallResult,
    DefaultKey,
    IdempotencyKey,
    TaskChange,
    TaskSchedule,
    TaskSettings,
    check_none_held_out,
    compute_change_digests,
    list_setting_paths,
    merge_tables,
    quantize_weight,
    resolve_task_settings,
)

_MAX_CHANGE_COUNT = 256
# Each update of a cell has a copy of their descriptions.
_MAX_SET_COUNT = 128
# Each sample's record has a copy.
_MAX_ENVIRONMENT_BYTES = 2048


def change_task(state: State, command: ChangeTask) -> CallResult:
    root, change, key = state.root, command.change, command.key
    if command.epoch is not None:
        check_epoch(root, command.epoch)
    schedule = root.task_schedule.changes

    def has_effect() -> bool:
        changes = _merge_changes(root, (*schedule, command.change))
        return _resolve_schedule(root, changes) != _resolve_schedule(root, schedule)

    edit_epoch = find_edit_epoch(root, root.setting_edit_epochs, list_setting_paths(change))
    restated = _select_restated_settings(root, change, key, edit_epoch)
    if not restated and (result := find_first_result(root, key, edit_epoch, has_effect)):
        return result
    _check_change(root, change)
    effective_change = TaskChange(change.from_version, **restated) if restated else change
    new_values = _omit_later_settings(root, effective_change, key)
    is_overridden = not new_values and new_values != change.get_values()
    # A step may have overwritten a change for an earlier version, which leaves no trace.
    is_history_known = isinstance(key, DefaultKey) and change.from_version >= key.step
    if not (is_replayed := is_replayed_call(root, key, is_history_known) or is_overridden):
        change, key = _move_to_open_step(root, change, key)
        change = TaskChange(change.from_version, **new_values)
    changes = _merge_changes(root, (change, *schedule) if is_replayed else (*schedule, change))
    if len(changes) > _MAX_CHANGE_COUNT:
        raise RefusedError(Reason.OVERSIZED, f"at most {_MAX_CHANGE_COUNT} changes can be stored")
    tasks = _resolve_schedule(root, changes)
    _check_drawable(state, tasks)
    if change.environment_options or change.set_options:
        for task in tasks.values():
            _check_environment_sizes(root, task.list_environments(root.get_run()[0]))
    _update_schedule(state, changes, change.max_tokens or 0)
    if command.epoch is not None and not is_replayed:
        open_step_values(root, key).changes.append(change)
        record_scheduled_change(root, change)
        if is_startup_call(key):
            root.setting_edit_epochs |= dict.fromkeys(list_setting_paths(change), root.epoch)
    key = None if is_replayed else key
    return record_call(root, key, change.from_version, is_repeat=bool(restated))


def add_problem_set(state: State, command: AddProblemSet) -> None:
    root, new_set = state.root, command.problem_set
    if command.epoch is not None:
        check_epoch(root, command.epoch)
    run, _ = root.get_run()
    sets = run.problem_sets or (
        ProblemSet(INITIAL_SET_NAME, run.problem_count, 1.0, needs_tools=run.needs_tools(0)),
    )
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
    problem_count = run.problem_count + new_set.problem_count
    run = replace(run, problem_count=problem_count, problem_sets=(*sets, new_set))
    check_added_set(state, run)
    check_uploads(state.cell, command.uploads)
    pin_uploads(state.cell, command.uploads)
    root.run = run
    _update_schedule(state, root.task_schedule.changes, 0)
    update_file_use(state)


def set_problem_weights(state: State, command: SetProblemWeights) -> CallResult:
    root, key = state.root, command.key
    check_epoch(root, command.epoch)
    run, _ = root.get_run()
    if (last_index := max(command.weights, default=0)) >= run.problem_count:
        raise RefusedError(
            Reason.NOT_FOUND, f"problem index is {last_index}; expected below {run.problem_count}"
        )
    check_none_held_out(run, command.weights)
    weights, get_weight = _select_weights(root, command), state.cell.problem_weights.get_weight
    edit_epoch = find_edit_epoch(root, root.weight_edit_epochs, command.weights)
    if restated := _select_restated_weights(root, command, edit_epoch):
        weights = restated
    elif result := find_first_result(
        root,
        key,
        edit_epoch,
        lambda: any(get_weight(index) != new for index, new in weights.items()),
    ):
        return result
    tasks, changes = (
        _resolve_schedule(root, root.task_schedule.changes),
        _sum_changes(state, weights),
    )
    _check_drawable(state, tasks, changes)
    _check_drawable(state, tasks, changes, command.later_changes)
    is_replayed = _is_replayed_weight_call(root, command) or not weights
    store_problem_weights(root, weights)
    update_host_cell(state)
    if isinstance(key, DefaultKey) and key.is_replayed:
        key = None if is_replayed else replace(key, is_replayed=False)
    open_step_values(root, key).problem_indexes.update(dict.fromkeys(weights))
    if is_startup_call(key):
        root.weight_edit_epochs |= dict.fromkeys(weights, root.epoch)
    return record_call(root, key, root.version, is_repeat=bool(restated))


def sum_weight_changes(state: State, query: SumWeightChanges) -> list[int]:
    edit_epoch = find_edit_epoch(state.root, state.root.weight_edit_epochs, query.weights)
    if is_repeated_call(state.root, query.key, edit_epoch):
        return _sum_changes(state, _select_restated_weights(state.root, query, edit_epoch))
    return _sum_changes(state, _select_weights(state.root, query))


def store_problem_weights(root: RootState, weights: dict[int, int]) -> None:
    for index, weight in weights.items():
        root.weight_sequence += 1
        root.problem_weights.pop(index, None)
        root.problem_weights[index] = root.weight_sequence, weight


def _move_to_open_step(
    root: RootState, change: TaskChange, key: IdempotencyKey | None
) -> tuple[TaskChange, IdempotencyKey | None]:
    """A new startup call has the same effect whether or not its launch replays."""
    if not (isinstance(key, DefaultKey) and key.is_replayed):
        return change, key
    if change.from_version == key.step:
        change = replace(change, from_version=root.version)
        key = replace(key, calls=[compute_change_digests(change, has_version=True), *key.calls])
    return change, replace(key, is_replayed=False)


def _is_replayed_weight_call(root: RootState, call: SetProblemWeights | SumWeightChanges) -> bool:
    return is_replayed_call(root, call.key, is_weight_history_known(root, call.key))


def _select_weights(root: RootState, call: SetProblemWeights | SumWeightChanges) -> dict[int, int]:
    kept: list[Container[int]] = [root.problem_weights]
    if not _is_replayed_weight_call(root, call):
        kept = [values.problem_indexes for values in list_later_values(root, call.key)]
    return {
        index: quantize_weight(new)
        for index, new in call.weights.items()
        if not any(index in indexes for indexes in kept)
    }


def _select_restated_weights(
    root: RootState, call: SetProblemWeights | SumWeightChanges, edit_epoch: int
) -> dict[int, int]:
    """Return the weights of a repeat that an earlier call of its launch has overwritten."""
    if not is_first_repeat(root, call.key, edit_epoch):
        return {}
    weights, edit_epochs = _select_weights(root, call), root.weight_edit_epochs
    return {index: new for index, new in weights.items() if edit_epochs.get(index) == root.epoch}


def _select_restated_settings(
    root: RootState, change: TaskChange, key: IdempotencyKey | None, edit_epoch: int
) -> dict[str, Any]:
    """Return the values of a repeat that an earlier call of its launch has overwritten."""
    if not is_first_repeat(root, key, edit_epoch):
        return {}
    version, restated = _move_to_open_step(root, change, key)[0].from_version, dict[str, Any]()
    stored_changes = (each for each in root.task_schedule.changes if each.from_version == version)
    stored_paths = {path for each in stored_changes for path in list_setting_paths(each)}
    for values in _split_values(change.get_values()):
        paths = stored_paths.intersection(list_setting_paths(TaskChange(version, **values)))
        if any(root.setting_edit_epochs.get(path) == root.epoch for path in paths):
            restated = merge_tables(restated, values)
    return restated


def _split_values(table: dict[str, Any]) -> list[dict[str, Any]]:
    """Return a table for each value of `table`, at any depth."""
    return [
        {key: part}
        for key, value in table.items()
        for part in (_split_values(value) if isinstance(value, dict) else [value])
    ]


def _omit_later_settings(
    root: RootState, change: TaskChange, key: IdempotencyKey | None
) -> dict[str, Any]:
    remaining, last_version = change.get_values(), max(change.from_version, root.version)
    for values in list_later_values(root, key):
        scheduled = (x for x in values.scheduled_changes if x.from_version > change.from_version)
        for later in (*values.changes, *scheduled):
            if change.from_version <= later.from_version <= last_version:
                remaining = _omit_overridden(remaining, later.get_values())
    return remaining


def _sum_changes(state: State, new_weights: dict[int, int]) -> list[int]:
    """Return by problem set what `new_weights` add to its total."""
    get_weight = state.cell.problem_weights.get_weight
    return [
        sum(new - get_weight(key) for key, new in new_weights.items() if key in indexes)
        for indexes in state.root.get_run()[0].list_set_ranges()
    ]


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


def _check_drawable(state: State, tasks: dict[int, TaskSettings], *changes: list[int]) -> None:
    """Each of `changes` has, by problem set, an amount to add to its total weight."""
    run, _ = state.root.get_run()
    current_totals = map(state.cell.problem_weights.sum_weights, run.list_set_ranges())
    has_weight = [sum(terms) > 0 for terms in zip_longest(current_totals, *changes, fillvalue=0)]
    for version, task in tasks.items():
        is_trained = [
            task.set_weights[problem_set.name] > 0 and not problem_set.is_held_out
            for problem_set in run.problem_sets
        ]
        if not any(compress(has_weight, is_trained or [True])):
            raise RefusedError(
                Reason.CONFLICT, f"every training problem would have weight 0 at version {version}"
            )
