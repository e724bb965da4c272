"""A call with an idempotency key takes effect once per run. See journal/idempotency-keys.md."""

from collections.abc import Callable, Iterable
from typing import TypeVar

from msgspec.structs import replace

from rollex.exchange.root.state import KeyRecord, RootState, StepValues
from rollex.protocol.errors import Reason, RefusedError
from rollex.protocol.task_changes import (
    CallResult,
    DefaultKey,
    IdempotencyKey,
    NamedKey,
    TaskChange,
)

_Name = TypeVar("_Name")

# No key is forgotten while a call can repeat it, so further ones are refused.
MAX_NAMED_KEY_COUNT = 250_000
# For the startup keys, and for those of the open step.
MAX_DEFAULT_KEY_COUNT = 250_000


def find_first_result(
    root: RootState, key: IdempotencyKey | None, edit_epoch: int, has_effect: Callable[[], bool]
) -> CallResult | None:
    """Return the result of the call that `key` repeats. Refuse a key that cannot be used.

    `edit_epoch` is from `find_edit_epoch`.
    `has_effect` returns whether the call would change a value.
    """
    if key is None:
        return None
    if isinstance(key, NamedKey):
        _check_named_key(root, key)
    if not (records := _find_records(root, key, edit_epoch)):
        _check_default_key_count(root, key)
        return None
    # In a replay, the stored values are those of a later step whatever the call means.
    may_be_change = isinstance(key, DefaultKey) and not key.is_replayed
    if may_be_change and all(record.is_scheduled for record in records) and has_effect():
        raise RefusedError(
            Reason.CONFLICT,
            f"the call repeats a startup call for version {records[0].version}, whose values a "
            "later step has set again, so it may be a repeat or a change; to apply it, pass an "
            "idempotency_key that names the step, and otherwise make the call only in step 0",
        )
    _store_key(root, key, records[0].version)
    return CallResult(records[0].version, is_repeat=True)


def is_repeated_call(root: RootState, key: IdempotencyKey | None, edit_epoch: int) -> bool:
    return key is not None and bool(_find_records(root, key, edit_epoch))


def is_first_repeat(root: RootState, key: IdempotencyKey | None, edit_epoch: int) -> bool:
    """Return whether `key` repeats a startup call that no rank of this launch has made yet."""
    if not (key and is_startup_call(key) and (records := _find_records(root, key, edit_epoch))):
        return False
    return all(key.index >= _count_launch_calls(root, record) for record in records)


def is_startup_call(key: IdempotencyKey | None) -> bool:
    return isinstance(key, DefaultKey) and key.is_startup


def find_edit_epoch(root: RootState, edit_epochs: dict[_Name, int], names: Iterable[_Name]) -> int:
    """Return the last earlier launch in which a startup call has set one of `names`, or 0."""
    epochs = (edit_epochs.get(name, 0) for name in names)
    return max((epoch for epoch in epochs if epoch < root.epoch), default=0)


def is_replayed_call(root: RootState, key: IdempotencyKey | None, is_history_known: bool) -> bool:
    """Return whether the call is part of a step's replay, and cannot be a new startup call.

    `is_history_known`: the root can tell whether steps from before the upgrade set its values.
    """
    if not (isinstance(key, DefaultKey) and key.is_replayed):
        return False
    return not key.is_startup or (key.step < root.first_recorded_step and not is_history_known)


def is_weight_history_known(root: RootState, key: IdempotencyKey | None) -> bool:
    """Return whether only a startup call can have set the call's problems before the upgrade."""
    if not (isinstance(key, DefaultKey) and key.is_replayed and key.is_startup):
        return False
    if not root.problem_weights:
        return True
    return not root.has_unrecorded_overwrites and any(
        record.scope == key.calls[0][1] for record in root.startup_keys.values()
    )


def infer_step_values(root: RootState) -> None:
    """Derive from a state of format 6 what its steps since the checkpoint may have set."""
    root.first_recorded_step = root.version + 1
    root.has_unrecorded_overwrites = root.weight_sequence > len(root.problem_weights)
    first_steps = {record.version for record in root.startup_keys.values()}
    for change in root.task_schedule.changes:
        record_scheduled_change(root, change)
        if (version := change.from_version) > root.version:
            continue
        if version not in first_steps:
            root.step_values.setdefault(version, StepValues()).changes.append(change)
        elif version:
            root.step_values.setdefault(version - 1, StepValues()).scheduled_changes.append(change)


def list_later_values(root: RootState, key: IdempotencyKey | None) -> list[StepValues]:
    """Return what the steps that a startup call's launch replays have set. They override it."""
    if not (isinstance(key, DefaultKey) and key.is_replayed):
        return []
    return [values for step, values in root.step_values.items() if step >= key.step]


def open_step_values(root: RootState, key: IdempotencyKey | None) -> StepValues:
    """Return the record for the values of a trainer's call. That of a startup call is discarded."""
    if key is None or is_startup_call(key):
        return StepValues()
    checkpoint_version = root.get_run()[1].version
    root.step_values = {k: v for k, v in root.step_values.items() if k >= checkpoint_version}
    return root.step_values.setdefault(root.version, StepValues())


def record_scheduled_change(root: RootState, change: TaskChange) -> None:
    """Record `change` for the step before its `from_version`, if that is a future version."""
    if change.from_version > root.version:
        values = root.step_values.setdefault(change.from_version - 1, StepValues())
        if change not in values.scheduled_changes:
            values.scheduled_changes.append(change)


def record_call(
    root: RootState, key: IdempotencyKey | None, version: int, *, is_repeat: bool = False
) -> CallResult:
    """Record a call that took effect. A new one retires earlier launches' keys of its scope."""
    if isinstance(key, DefaultKey) and not is_repeat:
        for table, _, scope in _list_entries(root, key):
            for identifier in [k for k, record in table.items() if record.scope == scope]:
                if count := _count_launch_calls(root, table[identifier]):
                    table[identifier] = replace(table[identifier], count=count)
                else:
                    del table[identifier]
        if not key.is_startup:
            _record_step_call(root, key)
    if key is not None:
        _store_key(root, key, version)
    return CallResult(version, is_repeat=False)


def _count_launch_calls(root: RootState, record: KeyRecord) -> int:
    return (record.launch_count or record.count) if record.epoch >= root.epoch else 0


def _record_step_call(root: RootState, key: DefaultKey) -> None:
    scopes = [scope for _, scope in key.calls]
    root.startup_keys |= {
        identifier: replace(record, is_scheduled=True)
        for identifier, record in root.startup_keys.items()
        if record.scope in scopes
    }


def _find_records(root: RootState, key: IdempotencyKey, edit_epoch: int) -> list[KeyRecord]:
    """A launch that has set a startup call's values, and did not repeat it, has replaced it."""
    min_epoch = edit_epoch if is_startup_call(key) else 0
    records = (table.get(identifier) for table, identifier, _ in _list_entries(root, key))
    return [each for each in records if each and key.index < each.count and each.epoch >= min_epoch]


def _store_key(root: RootState, key: IdempotencyKey, version: int) -> None:
    for table, identifier, scope in _list_entries(root, key):
        record = table.get(identifier, KeyRecord(0, version, scope, root.epoch))
        count = max(record.count, key.index + 1)
        launch_count = max(_count_launch_calls(root, record), key.index + 1)
        table[identifier] = KeyRecord(
            count, version, scope, root.epoch, record.is_scheduled, launch_count
        )


def _check_default_key_count(root: RootState, key: IdempotencyKey) -> None:
    for table, identifier, _ in _list_entries(root, key) if isinstance(key, DefaultKey) else ():
        if identifier not in table and len(table) >= MAX_DEFAULT_KEY_COUNT:
            raise RefusedError(
                Reason.OVERSIZED,
                f"a step, or all launches' first steps together, can have {MAX_DEFAULT_KEY_COUNT} "
                "different calls without an idempotency key; set more weights in each call",
            )


def _list_entries(
    root: RootState, key: IdempotencyKey
) -> list[tuple[dict[bytes, KeyRecord], bytes, bytes]]:
    """Return each table that holds `key`, with its identifier and `KeyRecord.scope` there."""
    if isinstance(key, NamedKey):
        return [(root.named_keys, key.name.encode(), key.digest)]
    entries = [(root.startup_keys, *call) for call in key.calls if key.is_startup]
    return entries if key.is_replayed else [*entries, (root.open_step_keys, *key.calls[0])]


def _check_named_key(root: RootState, key: NamedKey) -> None:
    record = root.named_keys.get(key.name.encode())
    if record is not None and record.scope != key.digest:
        raise RefusedError(
            Reason.CONFLICT,
            f"the idempotency key {key.name!r} was used with other arguments for version "
            f"{record.version}; a new change needs a new key",
        )
    if record is None and len(root.named_keys) >= MAX_NAMED_KEY_COUNT:
        raise RefusedError(
            Reason.OVERSIZED,
            f"a run has at most {MAX_NAMED_KEY_COUNT} idempotency keys; omit the key in calls "
            "that every step makes",
        )
